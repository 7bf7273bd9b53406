"""A command has the same signals, terminal and job control under `holdup run` as it has alone."""

import contextlib
import os
import pty
import select
import shlex
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from endings import HOLDUP_RUN, LAUNCHER, lose_host, signal_all, started
from local_cluster import BINARY, descendants, wait_for
from test_python_harmless import FROM_CHECKOUT
from test_run import CONTAINER, needs_root, next_line, program

# The kernel merges no two real-time signals, and delivers the lower first.
COUNTED, LAST = signal.SIGRTMIN, signal.SIGRTMIN + 1
COUNTS = """
import os, signal, sys
wanted = {signal.SIGINT, signal.SIGRTMIN, signal.SIGRTMIN + 1}
signal.pthread_sigmask(signal.SIG_BLOCK, wanted)
exec(sys.argv[1])
print(os.getpid(), flush=True)
while (taken := signal.sigwaitinfo(wanted)).si_signo != signal.SIGRTMIN + 1:
    print(taken.si_signo, flush=True)
"""


def is_suspended(pid: int) -> bool:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].startswith(" T")


def started_at(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])


def await_suspended(wanted: bool, *pids: int) -> None:
    wait_for(lambda: all(is_suspended(pid) == wanted for pid in pids), f"suspended to be {wanted}")


@contextlib.contextmanager
def counter(setup: str = "", marker: str = "") -> Iterator[tuple[subprocess.Popen[str], int]]:
    """It is given once a signal has gone through the launcher, which has then started all its processes."""
    command = [*HOLDUP_RUN, sys.executable, "-c", COUNTS, setup, marker]
    with started(command, os.environ, stdout=subprocess.PIPE) as launcher:
        own = int(next_line(launcher))
        launcher.send_signal(signal.SIGINT)
        assert int(next_line(launcher)) == signal.SIGINT
        yield launcher, own


def count(launcher: subprocess.Popen[str]) -> int:
    launcher.send_signal(LAST)
    return len(launcher.communicate(timeout=60)[0].split())


def test_a_signal_to_the_group_arrives_once() -> None:
    with counter() as (launcher, _):
        for _ in range(3):
            os.killpg(launcher.pid, COUNTED)
        launcher.send_signal(COUNTED)
        assert count(launcher) == 4


@pytest.mark.parametrize("setup", ["", "os.setpgrp()", "os.setsid()"])
def test_a_signal_to_each_process_arrives_once(setup: str) -> None:
    """As from systemd or Slurm. The launcher is suspended meanwhile, so that the test need not be quick."""
    with counter(setup) as (launcher, own):
        launcher.send_signal(signal.SIGSTOP)
        await_suspended(True, launcher.pid, own)
        signal_all([launcher.pid, *descendants(launcher.pid)], COUNTED)
        launcher.send_signal(signal.SIGCONT)
        assert count(launcher) == 1


@pytest.mark.parametrize("by_own_words", [False, True])
def test_a_signal_by_name_arrives_once(tmp_path: Path, by_own_words: bool) -> None:
    """As from `pkill -f`."""
    pattern = (f"{BINARY} run" if by_own_words else str(tmp_path)).encode()
    with counter(marker=str(tmp_path)) as (launcher, own):
        launcher.send_signal(signal.SIGSTOP)
        await_suspended(True, launcher.pid, own)
        family = [launcher.pid, *descendants(launcher.pid)]
        words = {pid: Path(f"/proc/{pid}/cmdline").read_bytes().replace(b"\0", b" ") for pid in family}
        signal_all([pid for pid in family if pattern in words[pid]], COUNTED)
        launcher.send_signal(signal.SIGCONT)
        assert count(launcher) == 1


def test_a_signal_by_the_launchers_executable_arrives_once() -> None:
    """As from `pidof`."""
    with counter() as (launcher, _):
        family = [launcher.pid, *descendants(launcher.pid)]
        signal_all([pid for pid in reversed(family) if Path(f"/proc/{pid}/exe").samefile(BINARY)], COUNTED)
        assert count(launcher) == 1


def test_the_command_is_the_newest_process_with_its_words(tmp_path: Path) -> None:
    """So `pkill -n -f` finds it. Ids wrap around."""
    ids = int(Path("/proc/sys/kernel/pid_max").read_text())
    with counter(marker=str(tmp_path)) as (launcher, own):
        assert max(descendants(launcher.pid), key=lambda pid: (started_at(pid), (pid - launcher.pid) % ids)) == own


@pytest.mark.parametrize("suspended, continued", [(0, 0), (0, 1), (1, 0), (1, 1)])
def test_the_launcher_and_the_command_are_suspended_together(suspended: int, continued: int) -> None:
    with counter() as (launcher, own):
        both = launcher.pid, own
        os.kill(both[suspended], signal.SIGSTOP)
        await_suspended(True, *both)
        os.kill(both[continued], signal.SIGCONT)
        await_suspended(False, *both)
        assert count(launcher) == 0


def test_a_suspended_command_that_is_killed_ends_the_launcher() -> None:
    with counter() as (launcher, own):
        os.kill(own, signal.SIGSTOP)
        await_suspended(True, launcher.pid)
        os.kill(own, signal.SIGKILL)
        assert launcher.wait(60) == -signal.SIGKILL


class Shell:
    """An interactive one, on a terminal."""

    def __init__(self, keyboard: int) -> None:
        self._keyboard, self._shown = keyboard, ""

    def type(self, keys: str) -> None:
        os.write(self._keyboard, keys.encode())

    def until(self, text: str) -> str:
        while text not in self._shown:
            assert select.select([self._keyboard], [], [], 60)[0], f"no {text!r} in {self._shown!r}"
            self._shown += os.read(self._keyboard, 4096).decode()
        before, _, self._shown = self._shown.partition(text)
        return before

    def start(self, line: str) -> int:
        self.type(line + "\n")
        self.until("pid<")
        return int(self.until(">"))


@pytest.fixture
def shell() -> Iterator[Shell]:
    keyboard, terminal = pty.openpty()
    command = ["setsid", "--ctty", "env", "--default-signal", "HISTFILE=", "bash", "--norc", "--noediting", "-bi"]
    with subprocess.Popen(command, stdin=terminal, stdout=terminal, stderr=terminal) as process:
        yield Shell(keyboard)
        lose_host(process.pid)
    os.close(keyboard)
    os.close(terminal)


def echoing(directory: Path, wrapper: str = "", setup: str = "") -> str:
    script = directory / "echo.py"
    script.write_text(
        f"import os, signal, sys\n{setup}\nsignal.signal(signal.SIGINT, signal.SIG_DFL)\n"
        "print(f'pid<{os.getpid()}>', flush=True)\nwhile True: print(input().upper(), flush=True)"
    )
    return f"{shlex.join(HOLDUP_RUN)} {wrapper} {sys.executable} {script}"


@pytest.mark.parametrize("pipe", ["", "| (cat; sleep 600)"])
@pytest.mark.parametrize("wrapper, setup", [("", ""), ("timeout 600", ""), ("", "os.setpgrp()")])
def test_a_shells_job_reads_and_is_suspended_and_interrupted(
    shell: Shell, tmp_path: Path, wrapper: str, setup: str, pipe: str
) -> None:
    own = shell.start(echoing(tmp_path, wrapper, setup) + pipe)
    shell.type("first\n")
    shell.until("FIRST")
    shell.type("\x1a")
    shell.until("Stopped")
    await_suspended(True, own)
    shell.type("fg\n")
    await_suspended(False, own)
    shell.type("second\n")
    shell.until("SECOND")
    shell.type("\x03")
    wait_for(lambda: not Path(f"/proc/{own}").exists(), "the command to end")
    shell.type("echo over $((40 + 2))\n")
    shell.until("over 42")


def test_a_background_job_is_suspended_by_its_id(shell: Shell, tmp_path: Path) -> None:
    own = shell.start(echoing(tmp_path, setup="input = signal.pause") + " &")
    shell.type("kill -TSTP $!\n")
    shell.until("Stopped")
    assert is_suspended(own)
    shell.type("bg\n")
    await_suspended(False, own)


def test_a_terminals_interrupt_arrives_once() -> None:
    keyboard, terminal = pty.openpty()
    command = ["setsid", "--ctty", *HOLDUP_RUN, sys.executable, "-c", COUNTS, ""]
    with subprocess.Popen(command, stdin=terminal, stdout=subprocess.PIPE, text=True) as launcher:
        next_line(launcher)
        launcher.send_signal(COUNTED)
        assert int(next_line(launcher)) == COUNTED
        os.write(keyboard, b"\x03")
        assert int(next_line(launcher)) == signal.SIGINT
        assert count(launcher) == 0
    os.close(keyboard)
    os.close(terminal)


@pytest.mark.parametrize("ending", ["os._exit(7)", "os.kill(os.getpid(), 9)"])
def test_a_crash_does_not_wait_for_a_cluster_that_hangs(ending: str, live: bool) -> None:
    """mpirun blames the rank that exits first."""
    with socket.create_server(("127.0.0.1", 0)) as hung:
        settings = os.environ | FROM_CHECKOUT | {"HOLDUP_CLUSTER": f"127.0.0.1:{hung.getsockname()[1]}"}
        command = [*HOLDUP_RUN, *program("hung", f"worker.output(); time.sleep(1); {ending}")]
        done = subprocess.run(command, env=settings, capture_output=True, text=True, timeout=25)
    assert done.returncode in (7, -9)
    assert not live or "has not answered yet" not in done.stderr


@needs_root
@pytest.mark.soak
def test_it_leaves_no_process_in_a_container_that_collects_none() -> None:
    """The reporter has 2 s to answer."""
    script = (
        "import os, subprocess, sys; subprocess.run(sys.argv[1:]); print(sum(map(str.isdigit, os.listdir('/proc'))))"
    )
    assert subprocess.check_output([*CONTAINER, sys.executable, "-c", script, *HOLDUP_RUN, "true"]) == b"1\n"


def test_the_program_that_comes_with_the_library_does_the_same() -> None:
    for words in ["--", "sh", "-c", "exit 7"], ["sh", "-c", "exit 7"]:
        assert subprocess.run([LAUNCHER, *words]).returncode == 7
    for line in "", "--", "--quiet true":
        done = subprocess.run([LAUNCHER, *line.split()], capture_output=True, text=True)
        assert done.returncode == 2 and "COMMAND" in done.stderr
