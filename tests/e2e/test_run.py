"""A command behaves under `holdup run` as it does alone, and its end pages only if it is a failure."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from endings import (
    HOLDUP_RUN,
    PATIENCE_S,
    STOPS,
    alert_for,
    await_work,
    lose_host,
    parent_of,
    started,
    state_of,
    was_stopped,
)
from local_cluster import BINARY, Cluster, descendants, make_credentials, wait_for
from test_python_harmless import FROM_CHECKOUT
from test_renewal import await_healthy, logged, with_new_eyes

PROGRAM = """
import holdup, os, signal, sys, time
job = holdup.Job(sys.argv[1], 1)
worker = job.worker(0)
exec(sys.argv[2])
print(os.getpid(), flush=True)
while True:
    worker.output()
    time.sleep(0.01)
"""
CONTAINER = ["unshare", "--pid", "--kill-child", "--mount-proc"]
KEEPS_STATUSES = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 15)
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for a PID namespace")


def program(job: str, setup: str = "") -> list[str]:
    return [sys.executable, "-c", PROGRAM, job, setup]


def environment(cluster: Cluster) -> dict[str, str]:
    return cluster.environment | FROM_CHECKOUT


def next_line(process: subprocess.Popen[str]) -> str:
    assert process.stdout
    return process.stdout.readline()


def test_arguments_streams_and_signal_settings_are_the_commands_own() -> None:
    script = 'printf "<%s>" "$@"; cat; ls /proc/self/fd; echo warned >&2; exit 7'
    shows_signals = ["grep", "-E", "^Sig(Blk|Ign)", "/proc/self/status"]
    shell = ["sh", "-c", script, "sh", "", "[a,b]", "--", "-h", "--help", "%%", "{}", "~", "a b", "status", "++"]

    def outcome(command: list[str]) -> tuple[int, str, str]:
        words = ["env", "--ignore-signal=HUP", "--block-signal=USR1", *command]
        done = subprocess.run(words, input="input", capture_output=True, text=True, timeout=60)
        return done.returncode, done.stdout, done.stderr

    for command in shell, shows_signals:
        assert outcome([*HOLDUP_RUN, *command]) == outcome(command)


@pytest.mark.parametrize("number", [*STOPS, signal.SIGSEGV, signal.SIGKILL])
def test_it_ends_by_the_commands_signal(number: int) -> None:
    command = ["env", "--default-signal", *HOLDUP_RUN, "sh", "-c", f"ulimit -c 0; kill -{number} $$"]
    assert subprocess.run(command, timeout=60).returncode == -number


@pytest.mark.parametrize("words, status", [(["/absent"], 127), (["/"], 126), ([], 2)])
def test_a_command_that_cannot_run_is_refused(words: list[str], status: int) -> None:
    done = subprocess.run([*HOLDUP_RUN, *words], capture_output=True, text=True, timeout=60)
    assert done.returncode == status and (words[0] if words else "COMMAND") in done.stderr


TAKES_SIGNALS = """
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
print("ready", flush=True)
while (taken := signal.sigwaitinfo(signal.valid_signals())).si_signo != signal.SIGUSR2:
    print(taken.si_signo, flush=True)
"""


def test_signals_are_passed_on() -> None:
    with started([*HOLDUP_RUN, sys.executable, "-c", TAKES_SIGNALS], os.environ, stdout=subprocess.PIPE) as process:
        assert next_line(process) == "ready\n"
        for number in [*STOPS, signal.SIGQUIT, signal.SIGUSR1, signal.SIGWINCH]:
            process.send_signal(number)
            assert int(next_line(process)) == number
        process.send_signal(signal.SIGUSR2)
        assert process.wait(60) == 0


def test_a_cluster_that_hangs_does_not_keep_the_command_or_its_pipes(live: bool) -> None:
    with socket.create_server(("127.0.0.1", 0)) as hung:
        settings = os.environ | FROM_CHECKOUT | {"HOLDUP_CLUSTER": f"127.0.0.1:{hung.getsockname()[1]}"}
        command = [*HOLDUP_RUN, *program("hung", "worker.output(); time.sleep(1); sys.exit(3)")]
        began = time.monotonic()
        done = subprocess.run(command, env=settings, capture_output=True, text=True, timeout=25)
    assert done.returncode == 3 and "may not learn how the job ended" in done.stderr
    assert not live or time.monotonic() - began < 6


@pytest.mark.parametrize(
    "launched, number, alert",
    [
        *((True, number, "none") for number in STOPS),
        (True, signal.SIGKILL, "page"),
        (True, signal.SIGSEGV, "page"),
        (False, signal.SIGINT, "none"),  # Python's binding hears of it
        (False, signal.SIGHUP, "warning"),
        (False, signal.SIGTERM, "warning"),
        (False, signal.SIGKILL, "warning"),
    ],
)
def test_a_death_by_a_signal(shared_cluster: Cluster, launched: bool, number: int, alert: str) -> None:
    job = f"signal-{launched}-{int(number)}"
    with started(
        [*HOLDUP_RUN * launched, *program(job)], environment(shared_cluster), stdout=subprocess.PIPE
    ) as process:
        await_work(shared_cluster, job, 1)
        os.kill(int(next_line(process)), number)
        assert process.wait(60) == -number
    assert alert_for(shared_cluster, job) == alert


ON_SIGUSR1 = "signal.signal(signal.SIGUSR1, lambda *_: ({}))".format
ENDINGS = {
    "fails-when-stopped": ("signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))", signal.SIGTERM, "none"),
    "exits-with-no-goodbye": (ON_SIGUSR1("os._exit(0)"), signal.SIGUSR1, "none"),
    "fails-with-no-goodbye": (ON_SIGUSR1("os._exit(1)"), signal.SIGUSR1, "page"),
    "fails-after-its-close": (ON_SIGUSR1("job.close(), os._exit(1)"), signal.SIGUSR1, "page"),
    "crashes-when-stopped": (
        "signal.signal(15, lambda *_: os.kill(os.getpid(), signal.SIGSEGV))",
        signal.SIGTERM,
        "page",
    ),
    "launcher-is-killed": ("", signal.SIGKILL, "page"),
    "has-a-child": ("os.fork() or (os.close(1), time.sleep(40), os._exit(0))", signal.SIGHUP, "none"),
}


@pytest.mark.parametrize("job", ENDINGS)
def test_an_end_that_only_the_launcher_knows(shared_cluster: Cluster, job: str) -> None:
    setup, number, alert = ENDINGS[job]
    with started([*HOLDUP_RUN, *program(job, setup)], environment(shared_cluster)) as process:
        await_work(shared_cluster, job, 1)
        process.send_signal(number)
        process.wait(60)
    if alert == "page":
        shared_cluster.wait_for_report(job, lambda report: report["missing"] and not report["events"])
    assert alert_for(shared_cluster, job) == alert


RANK = """
import holdup, signal, sys, time
worker = holdup.Job("half", 2, run=sys.argv[1]).worker(int(sys.argv[2]))
signal.signal(signal.SIGUSR1, lambda *_: sys.exit(0))
while True:
    worker.output()
    time.sleep(0.01)
"""


def test_a_crash_pages_though_the_job_is_then_launched_in_part_and_cancelled(shared_cluster: Cluster) -> None:
    """So does Flink until it notices that a TaskManager is dead."""

    def rank(run: str, number: int) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
        return started([sys.executable, "-c", RANK, run, number], environment(shared_cluster))

    def cancel(process: subprocess.Popen[str]) -> None:
        process.send_signal(signal.SIGUSR1)
        assert process.wait(60) == 0

    with rank("first", 0) as survivor, rank("first", 1) as victim:
        await_work(shared_cluster, "half", 2)
        victim.kill()
        cancel(survivor)
    with rank("second", 0) as survivor:
        began = shared_cluster.wait_for_report("half", lambda report: report["generation"] == 2)["window"]
        shared_cluster.wait_for_report("half", lambda report: report["window"] > began + 1)
        cancel(survivor)
    wait_for(lambda: not state_of(shared_cluster, "half")["running"], "the job to close", PATIENCE_S)
    assert alert_for(shared_cluster, "half") == "page"


def test_a_shell_that_succeeds_does_not_hide_a_crash(shared_cluster: Cluster) -> None:
    command = [*HOLDUP_RUN, "sh", "-c", '"$@" | cat', "sh", *program("piped")]
    with started(command, environment(shared_cluster), stdout=subprocess.PIPE) as process:
        await_work(shared_cluster, "piped", 1)
        os.kill(int(next_line(process)), signal.SIGKILL)
        assert process.wait(60) == 0
    assert alert_for(shared_cluster, "piped") in (["page"] if KEEPS_STATUSES else ["page", "warning"])


# As torchrun, it stops its child, waits for a line, writes down why and fails. At SIGTERM it has been stopped itself.
SUPERVISOR = """
import json, os, signal, subprocess, sys
def stop(number, _):
    child.terminate()
    os.waitpid(child.pid, 0)
    input()
    why = f"SignalException: Process {os.getpid()} got signal: 15" if number == 15 else "RendezvousConnectionError: "
    with open(os.environ["TORCHELASTIC_ERROR_FILE"], "w") as file:
        json.dump({"message": {"message": why}}, file)
    os._exit(1)
for name in sys.argv[1].split():
    signal.signal(signal.Signals[name], stop)
child = subprocess.Popen(sys.argv[2:])
signal.pause()
"""
ON_SIGTERM = "signal.signal(signal.SIGTERM, lambda *_: ({}))".format


def await_fate(cluster: Cluster, job: str, fate: str) -> None:
    cluster.wait_for_report(job, lambda report: report.get("fate") == fate, PATIENCE_S)


def send_line(process: subprocess.Popen[str]) -> None:
    assert process.stdin
    print(file=process.stdin, flush=True)


@pytest.mark.skipif(not KEEPS_STATUSES, reason="needs Linux 6.15")
@pytest.mark.parametrize(
    "job, handled, setup, at_first, alert",
    [
        ("supervised", "SIGTERM", "", "stopped", "none"),
        ("parent-crashes", "SIGUSR1", "", None, "page"),
        ("supervisor-crashes", "SIGUSR1 SIGTERM", "", "stopped", "page"),
        ("child-saves", "SIGUSR1 SIGTERM", ON_SIGTERM("sys.exit(0)"), None, "page"),
        ("child-says-goodbye", "SIGUSR1 SIGTERM", ON_SIGTERM("sys.exit(143)"), "stopped", "page"),
        ("has-to-be-killed", "SIGTERM", ON_SIGTERM("os.kill(os.getpid(), 9)"), "down", "none"),
    ],
)
def test_a_supervisor_that_fails_after_stopping_its_child(
    shared_cluster: Cluster, tmp_path: Path, job: str, handled: str, setup: str, at_first: str | None, alert: str
) -> None:
    command = [*HOLDUP_RUN, sys.executable, "-c", SUPERVISOR, handled, *program(job, setup)]
    settings = environment(shared_cluster) | {"TMPDIR": str(tmp_path)}
    with started(command, settings, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        await_work(shared_cluster, job, 1)
        os.kill(parent_of(int(next_line(process))), signal.Signals[handled.split()[0]])
        if at_first:
            await_fate(shared_cluster, job, at_first)
        send_line(process)
        assert process.wait(60) == 1
    await_fate(shared_cluster, job, "down" if alert == "page" else "stopped")
    assert alert_for(shared_cluster, job) == alert
    wait_for(lambda: not any(tmp_path.iterdir()), "the error file to be removed")


# Each is given the job's command, and goes on at a line of input.
SCRIPTS_THAT_FAIL = {
    "trap": "set -e; trap 'kill $(jobs -p); wait' EXIT; \"$@\" & read -r; sh -c 'kill -9 $$'",
    "trap-of-the-group": "trap 'kill 0' EXIT; \"$@\" & read -r; exit 3",
    "timeout": '(read -r; kill -ALRM $$) <&0 & exec timeout 600 "$@"',
    "timeout-with-status": '(read -r; kill -ALRM $$) <&0 & exec timeout --preserve-status 600 "$@"',
    "timeout-in-a-script": 'timeout 600 "$@" & read -r; kill -ALRM $!; wait $!',
}


@pytest.mark.parametrize("job", SCRIPTS_THAT_FAIL)
def test_a_script_that_stops_its_job_as_it_fails_pages(shared_cluster: Cluster, job: str) -> None:
    command = [*HOLDUP_RUN, "bash", "-c", SCRIPTS_THAT_FAIL[job], "bash", *program(job)]
    with started(command, environment(shared_cluster), stdin=subprocess.PIPE) as process:
        await_work(shared_cluster, job, 1)
        send_line(process)
        assert process.wait(60) != 0
    await_fate(shared_cluster, job, "down")
    assert alert_for(shared_cluster, job) == "page"


@pytest.mark.parametrize("job", ["finishes", "is-stopped"])
def test_a_script_that_sweeps_its_group_at_its_exit_does_not_page(shared_cluster: Cluster, job: str) -> None:
    script = "trap 'kill 0' EXIT; \"$@\""
    command = [*HOLDUP_RUN, "bash", "-c", script, "bash", *program(job, ON_SIGUSR1("sys.exit(0)"))]
    with started(command, environment(shared_cluster), stdout=subprocess.PIPE) as process:
        own = int(next_line(process))
        await_work(shared_cluster, job, 1)
        os.kill(*(own, signal.SIGUSR1) if job == "finishes" else (process.pid, signal.SIGTERM))
        process.wait(60)
    assert alert_for(shared_cluster, job) == "none"


@pytest.mark.skipif(not KEEPS_STATUSES, reason="needs Linux 6.15")
def test_a_stop_is_told_while_the_command_goes_on(shared_cluster: Cluster) -> None:
    """As when torchrun stops its ranks to take in another node."""
    command = [*HOLDUP_RUN, "sh", "-c", 'trap : TERM; "$@"; sleep 600', "sh", *program("regrouped")]
    with started(command, environment(shared_cluster), stdout=subprocess.PIPE) as process:
        await_work(shared_cluster, "regrouped", 1)
        os.kill(int(next_line(process)), signal.SIGTERM)
        assert alert_for(shared_cluster, "regrouped") == "none"


def test_an_interrupt_counts_though_the_launcher_began_by_ignoring_it(shared_cluster: Cluster) -> None:
    """As in the background of a script."""
    setup = "signal.signal(signal.SIGINT, lambda *_: sys.exit(1))"
    command = ["env", "--ignore-signal=INT", *HOLDUP_RUN, *program("background", setup)]
    with started(command, environment(shared_cluster), stdout=subprocess.PIPE) as process:
        next_line(process)
        await_work(shared_cluster, "background", 1)
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == 1
    assert alert_for(shared_cluster, "background") == "none"


def test_an_interrupt_and_then_a_kill_of_every_process_does_not_page(shared_cluster: Cluster) -> None:
    """As from srun."""
    command = [*HOLDUP_RUN, *program("step", "signal.signal(signal.SIGINT, lambda *_: None)")]
    with started(command, environment(shared_cluster)) as process:
        await_work(shared_cluster, "step", 1)
        process.send_signal(signal.SIGINT)
        asked = time.time()
        shared_cluster.wait_for_report("step", lambda report: report["window"] > asked + 2)
        lose_host(process.pid)
    assert alert_for(shared_cluster, "step") == "warning"


def test_a_stop_is_told_though_the_only_peer_that_the_job_was_given_has_gone(cluster: Cluster) -> None:
    first = cluster.peers[-1]
    with started([*HOLDUP_RUN, *program("moved")], environment(cluster) | {"HOLDUP_CLUSTER": first.address}) as process:
        await_work(cluster, "moved", 1)
        first.kill()
        gone = time.time()
        cluster.wait_for_report("moved", lambda report: report["complete"] and report["window"] > gone + 2)
        process.send_signal(signal.SIGHUP)
        process.wait(60)
    cluster.wait_for_report("moved", lambda report: was_stopped([report]))


def test_a_stop_is_told_though_the_whole_group_is_then_killed(shared_cluster: Cluster) -> None:
    setup = "signal.signal(signal.SIGTERM, lambda *_: os.killpg(0, signal.SIGKILL))"
    with started([*HOLDUP_RUN, *program("group", setup)], environment(shared_cluster)) as process:
        await_work(shared_cluster, "group", 1)
        process.terminate()
        assert process.wait(60) == -signal.SIGKILL
    assert alert_for(shared_cluster, "group") == "none"


@pytest.mark.parametrize(
    "job, launcher, setup",
    [
        ("lost-launched", HOLDUP_RUN, ""),
        ("lost-by-setting", ["env", "HOLDUP_SHOULD_RUN=1"], ""),
        ("lost-by-call", [], "job.should_run()"),
    ],
)
def test_a_lost_host_pages_if_the_job_should_be_running(
    shared_cluster: Cluster, job: str, launcher: list[str], setup: str
) -> None:
    with started([*launcher, *program(job, setup)], environment(shared_cluster)) as process:
        await_work(shared_cluster, job, 1)
        lose_host(process.pid)
    assert alert_for(shared_cluster, job) == "page"


@needs_root
@pytest.mark.parametrize("is_slow", [False, True])
def test_a_containers_stop_does_not_page(shared_cluster: Cluster, is_slow: bool) -> None:
    """A container that is slow to stop is killed whole, and the launcher with it."""
    job = f"container-{is_slow}"
    command = [*CONTAINER, *HOLDUP_RUN, *program(job, "signal.signal(signal.SIGTERM, signal.SIG_IGN)" * is_slow)]
    with started(command, environment(shared_cluster)) as container:
        await_work(shared_cluster, job, 1)
        first = descendants(container.pid)[0]
        os.kill(first, signal.SIGTERM)
        if is_slow:
            asked = time.time()
            shared_cluster.wait_for_report(job, lambda report: report["window"] > asked + 2)
            os.kill(first, signal.SIGKILL)
        else:
            assert container.wait(60) == 128 + signal.SIGTERM
    assert alert_for(shared_cluster, job) == ("warning" if is_slow else "none")


@needs_root
@pytest.mark.soak
def test_nor_does_it_if_a_shell_keeps_the_signal_from_the_job(shared_cluster: Cluster) -> None:
    """The job has under 2 s to state that it is released."""
    command = [*CONTAINER, *HOLDUP_RUN, "sh", "-c", '"$@"; exit', "sh", *program("wrapped")]
    with started(command, environment(shared_cluster)) as container:
        await_work(shared_cluster, "wrapped", 1)
        os.kill(descendants(container.pid)[0], signal.SIGTERM)
        container.wait(60)
    assert alert_for(shared_cluster, "wrapped") == "warning"


def test_stops_are_told_though_a_peer_stalls(cluster: Cluster) -> None:
    with contextlib.ExitStack() as running:
        jobs = {
            job: running.enter_context(started([*HOLDUP_RUN, *program(job)], environment(cluster))) for job in "abcde"
        }
        for job in jobs:
            await_work(cluster, job, 1)
        cluster.peers[0].pause()
        for process in jobs.values():
            process.terminate()
        assert {process.wait(60) for process in jobs.values()} == {-signal.SIGTERM}
    cluster.peers[0].kill()
    for job in jobs:
        cluster.wait_for_report(job, lambda report: was_stopped([report]))


def test_a_clean_exit_while_the_peers_restart_does_not_page(cluster: Cluster) -> None:
    setups = {"plain": "", "promised": "job.should_run()", "launched": "", "survivor": "job.should_run()"}
    processes = {}
    for job, setup in setups.items():
        command = [*HOLDUP_RUN * (job == "launched"), *program(job, f"{setup}\n{ON_SIGUSR1('sys.exit(0)')}")]
        processes[job] = subprocess.Popen(command, env=environment(cluster))
    survivor = processes.pop("survivor")
    try:
        for job in setups:
            await_work(cluster, job, 1)
        for peer in cluster.peers:
            peer.kill()
        for process in processes.values():
            process.send_signal(signal.SIGUSR1)
        assert [process.wait(60) for process in processes.values()] == [0, 0, 0]
        for peer in cluster.peers:
            peer.restart()
        back = time.time()
        cluster.wait_for_report("survivor", lambda report: report["complete"] and report["window"] > back + 8)
    finally:
        for process in [survivor, *processes.values()]:
            process.kill()
            process.wait()
    assert [alert_for(cluster, job) for job in setups] == ["warning", "warning", "none", "page"]


def test_a_job_that_misses_a_new_authority_does_not_page_and_why_says_so(tmp_path: Path) -> None:
    credentials = make_credentials(tmp_path / "credentials")
    forgotten = shutil.copytree(credentials / "job", tmp_path / "forgotten")
    rotate = [str(BINARY), "credentials", f"--out={credentials}", "--rotate", "all"]
    with Cluster(tmp_path / "cluster", credentials=credentials) as cluster:
        settings = environment(cluster) | {"HOLDUP_CREDENTIALS": str(forgotten)}
        with started(program("forgotten", "job.should_run()"), settings):
            await_work(cluster, "forgotten", 1)
            subprocess.run(rotate, check=True)
            for peer in cluster.peers:
                wait_for(lambda: logged(peer, "the authorities have changed"), "etcd to restart", 120)
            cluster.peers = [with_new_eyes(peer, credentials / "peer") for peer in cluster.peers]
            await_healthy(cluster)
            subprocess.run(rotate, check=True)
            for peer in cluster.peers:
                peer.restart()
                await_healthy(cluster)
            wait_for(lambda: state_of(cluster, "forgotten").get("vanished"), "the job to fall silent")
            assert alert_for(cluster, "forgotten") == "warning"
            answer = " ".join(cluster.run("why", "--job", "forgotten").stdout.split())
    assert "refuses a process of this job" in answer and "does not trust" in answer and "crashed" not in answer


def test_a_job_that_the_cluster_refuses_does_not_page_and_why_says_so(tmp_path: Path) -> None:
    """The token changes as the peers restart in turn, so the cluster is never away."""
    credentials = make_credentials(tmp_path / "credentials")
    with Cluster(tmp_path / "cluster", credentials=credentials) as cluster:
        settings = environment(cluster) | {"HOLDUP_CREDENTIALS": str(credentials / "job")}
        with started(program("refused", "job.should_run()"), settings):
            await_work(cluster, "refused", 1)
            for path in [credentials / "peer/source.token", *cluster.directory.rglob("source.token")]:
                path.write_text("0123456789abcdef" * 4)
            for peer in cluster.peers:
                peer.restart()
                for each in cluster.peers:
                    each.wait_ready()
            wait_for(lambda: state_of(cluster, "refused").get("vanished"), "the job to fall silent")
            assert alert_for(cluster, "refused") == "warning"
            answer = cluster.run("why", "--job", "refused").stdout
    assert "refuses a process of this job" in answer and "token" in answer and "crashed" not in answer
