"""Programs in C++ print the same, and die of SIGTERM in the same way, with the library as with it turned off."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, Json
from on_and_off import assert_fails_alike
from test_python_harmless import FROM_CHECKOUT

pytestmark = pytest.mark.xdist_group("stops")


def compiled(source: str, directory: Path) -> Path:
    built, library = directory / Path(source).stem, ROOT / "build/libholdup.so.0"
    options = ["-std=c++20", f"-I{ROOT}/include", f"-Wl,-rpath,{library.parent}"]
    subprocess.run(["g++", *options, ROOT / "tests/data/client" / source, library, "-o", built], check=True)
    return built


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return compiled("stopped.cpp", tmp_path_factory.mktemp("stopped"))


def stop(command: list[object], environment: dict[str, str], number: int = signal.SIGTERM) -> tuple[int, list[str]]:
    """Signals all its processes, as systemd does. Returns its status and what it printed."""
    words = list(map(str, command))
    with subprocess.Popen(words, env=environment, stdout=subprocess.PIPE, text=True, start_new_session=True) as job:
        try:
            assert job.stdout
            lines = [job.stdout.readline()]
            while lines[-1] not in ("ready\n", ""):
                lines.append(job.stdout.readline())
            os.killpg(job.pid, number)
            job.wait(30)
            return job.returncode, lines + job.stdout.readlines()
        finally:
            job.kill()


def listed_from_now(cluster: Cluster, job: str) -> list[Json]:
    now = time.time()
    return list(cluster.wait_for_report(job, lambda report: report["window"] > now)["missing"])


@pytest.mark.parametrize(
    "case",
    ["pipeline", "forking", "coroutine", "look-around", "subreaper", "no-files", "raise-again", "kill-again"]
    + ["await-and-raise", "await-and-unblock", "no-streams", "no-streams-later"]
    + ["exit", "exit-with-statics", "exit-with-one-arena", "exit-after-close"],
)
def test_a_stop_is_the_same_and_is_no_crash(shared_cluster: Cluster, program: Path, case: str) -> None:
    plain = stop([program, case, case], shared_cluster.environment | {"HOLDUP_DISABLE": "1"})
    assert plain[0] == (143 if case.startswith("exit") else -signal.SIGTERM) and plain[1][-1] == "ready\n"
    assert stop([program, case, case], shared_cluster.environment) == plain
    (missing,) = listed_from_now(shared_cluster, case)
    assert missing.get("terminated", False) == (case != "no-files")


KEEPS_A_PLACEHOLDER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a placeholder keeps the number")


@pytest.mark.parametrize(
    "switch", [{"HOLDUP_DISABLE": "1"}, pytest.param({}, marks=KEEPS_A_PLACEHOLDER)], ids=["off", "on"]
)
def test_a_closed_stream_is_reopened_under_its_number(shared_cluster: Cluster, switch: dict[str, str]) -> None:
    script = "import holdup, os; os.close(0); job = holdup.Job('reopened', 1); print(os.open(os.devnull, os.O_RDONLY))"
    environment = shared_cluster.environment | FROM_CHECKOUT | switch
    assert subprocess.check_output([sys.executable, "-c", script], env=environment, text=True, timeout=60) == "0\n"


def test_a_failing_exit_decides_for_a_library_with_a_deep_stack(shared_cluster: Cluster, tmp_path: Path) -> None:
    library, engine = ROOT / "build/libholdup.so.0", tmp_path / "libengine.so"
    options = ["-std=c++20", "-shared", "-fPIC", f"-I{ROOT}/include", f"-Wl,-rpath,{library.parent}"]
    subprocess.run(["g++", *options, ROOT / "tests/data/client/failing_engine.cpp", library, "-o", engine], check=True)
    (tmp_path / "main.c").write_text("void fail(void); int main(void) { fail(); }")
    subprocess.run(["gcc", tmp_path / "main.c", engine, "-o", tmp_path / "main"], check=True)
    assert subprocess.run(tmp_path / "main", env=shared_cluster.environment).returncode == 1
    assert shared_cluster.wait_for_report("failing-engine", lambda _: True)["missing"]


CONTAINER = ["unshare", "--pid", "--kill-child", "--mount-proc"]
STOP = "os.kill(os.getpid(), signal.SIGTERM)"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for a PID namespace")


def launched(cluster: Cluster, job: str, ending: str, under: list[str], workers: int = 1) -> str:
    """A subreaper forks a worker, prints whether the first child that it collects is that one, and exits at once."""
    launcher = f"""
import ctypes, holdup, os, signal, time
ctypes.CDLL(None).prctl(36, 1)
if (child := os.fork()) == 0:
    job = holdup.Job({job!r}, {workers})
    worker = job.worker(0)
    worker.output()
    while job.counters().buffered: time.sleep(0.01)
    {ending}
    time.sleep(1)
    os._exit(0)
print(os.wait()[0] == child, flush=True)
os._exit(0)
"""
    command = [*under, sys.executable, "-c", launcher]
    return subprocess.check_output(command, env=cluster.environment | FROM_CHECKOUT, text=True, timeout=60)


@pytest.mark.parametrize("under", [[], pytest.param(CONTAINER, marks=needs_root)])
def test_a_launcher_collects_only_its_own_children(shared_cluster: Cluster, under: list[str]) -> None:
    assert launched(shared_cluster, f"launched-{len(under)}", "job.close()", under) == "True\n"


@needs_root
def test_a_stop_in_a_container_is_no_crash(shared_cluster: Cluster) -> None:
    launched(shared_cluster, "stopped-inside", STOP, CONTAINER)
    assert listed_from_now(shared_cluster, "stopped-inside")[0].get("terminated")


def test_a_stop_is_told_of_a_worker_just_opened_and_though_a_child_lives_on(shared_cluster: Cluster) -> None:
    outlive = "os.fork() or (os.close(1), os.close(2), time.sleep(15), os._exit(0))"
    launched(shared_cluster, "outlived", f"{outlive}; new = job.worker(1); {STOP}", [], workers=2)
    assert [each.get("terminated") for each in listed_from_now(shared_cluster, "outlived")] == [True, True]


def test_a_stop_is_told_though_a_child_has_kept_the_connection(shared_cluster: Cluster) -> None:
    """As one does that was forked during the handshake. `_Fork` runs none of the library's handlers."""
    outlive = "ctypes.PyDLL(None)._Fork() or (os.close(1), os.close(2), time.sleep(20), os._exit(0))"
    launched(shared_cluster, "kept", f"time.sleep(0.5); {outlive}; {STOP}", [])
    assert listed_from_now(shared_cluster, "kept")[0].get("terminated")


def test_a_coordinators_stop_does_not_hide_a_loss_that_it_had_yet_to_state(shared_cluster: Cluster) -> None:
    steps = "job.vouch(100); time.sleep(2.4 - time.time() % 1); job.dismiss(100, lost=True)"
    launched(shared_cluster, "lost", f"{steps}; {STOP}", [], workers=0)
    report = shared_cluster.wait_for_report("lost", lambda report: "terminated" in str(report["missing"]))
    assert {each["worker"]: "terminated" in each for each in report["missing"]} == {0: True, 100: False}


def test_a_dismissal_that_is_ignored_does_not_keep_a_stop_from_releasing_the_others(shared_cluster: Cluster) -> None:
    steps = "job.vouch(100); time.sleep(2.4 - time.time() % 1); job.dismiss(200, lost=True)"
    launched(shared_cluster, "ignored", f"{steps}; {STOP}", [], workers=0)
    report = shared_cluster.wait_for_report("ignored", lambda report: "terminated" in str(report["missing"]))
    assert {each["worker"]: "terminated" in each for each in report["missing"]} == {0: True, 100: True}


def test_stops_are_told_though_a_peer_stalls_with_them(cluster: Cluster, program: Path) -> None:
    with contextlib.ExitStack() as running:
        jobs = {}
        for name in "abcdefghij":
            job = subprocess.Popen([program, "plain", name], env=cluster.environment, stdout=subprocess.PIPE)
            jobs[name] = running.enter_context(job)
            running.callback(job.terminate)
        assert all(job.stdout and job.stdout.readline() for job in jobs.values())
        time.sleep(1)
        cluster.peers[0].pause()
    now = time.time()
    cluster.peers[0].kill()
    for name in jobs:
        assert cluster.wait_for_report(name, lambda report: report["window"] > now)["missing"][0].get("terminated")


def test_a_stop_just_after_a_sigterm_that_was_handled_is_no_crash(shared_cluster: Cluster) -> None:
    """The first signal stays pending for a moment, as it does on busy cores."""
    mask = "signal.pthread_sigmask(signal.SIG_{}, [signal.SIGTERM])".format
    action = "signal.signal(signal.SIGTERM, {})".format
    handled = [action("lambda *_: None"), mask("BLOCK"), STOP, "time.sleep(0.01)", mask("UNBLOCK")]
    launched(shared_cluster, "handled", "; ".join([*handled, action("signal.SIG_DFL"), STOP]), [])
    assert listed_from_now(shared_cluster, "handled")[0].get("terminated")


def test_a_sigterm_that_the_job_raises_itself_is_no_crash(shared_cluster: Cluster) -> None:
    launched(shared_cluster, "raised", "signal.raise_signal(signal.SIGTERM)", [])
    assert listed_from_now(shared_cluster, "raised")[0].get("terminated")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other thread sees a signal that is sent to one")
def test_a_sigterm_to_one_thread_is_no_crash(shared_cluster: Cluster) -> None:
    ending = "import threading; signal.pthread_kill(threading.get_ident(), signal.SIGTERM)"
    launched(shared_cluster, "one-thread", ending, [])
    assert listed_from_now(shared_cluster, "one-thread")[0].get("terminated")


def test_a_crash_just_after_the_job_took_its_own_sigterm_is_no_stop(shared_cluster: Cluster) -> None:
    ending = (
        "signal.pthread_sigmask(signal.SIG_BLOCK, {15}); signal.raise_signal(15); signal.sigwait({15}); os._exit(1)"
    )
    launched(shared_cluster, "awaited", ending, [])
    assert not listed_from_now(shared_cluster, "awaited")[0].get("terminated")


def test_nor_is_one_after_it_woke_its_waiting_thread_with_kill(shared_cluster: Cluster, program: Path) -> None:
    assert subprocess.run([program, "wake-and-crash", "woken"], env=shared_cluster.environment).returncode == 1
    assert listed_from_now(shared_cluster, "woken") == [{"worker": 0, "reason": "silent"}]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the note of a stop lasts a moment, unless cores stall")
@pytest.mark.parametrize(
    "job, sending",
    [
        ("restored", "signal.signal(15, print); signal.signal(15, signal.SIG_DFL); signal.raise_signal(15)"),
        ("told", f"{STOP}; time.sleep(0.02)"),  # which the library sees only as it would see another process's
    ],
    ids=["its-own-with-a-restored-action", "a-real-stop"],
)
def test_a_crash_just_after_sigwait_is_never_a_stop(shared_cluster: Cluster, job: str, sending: str) -> None:
    block = "signal.pthread_sigmask(signal.SIG_BLOCK, {15})"
    launched(shared_cluster, job, f"{block}; {sending}; signal.sigwait({{15}}); os._exit(1)", [])
    assert not listed_from_now(shared_cluster, job)[0].get("terminated")


@pytest.mark.parametrize("sanitizer", [[], ["-fsanitize=address"]], ids=["plain", "sanitized"])
def test_raise_and_kill_do_the_same_wherever_the_library_is_linked(
    shared_cluster: Cluster, tmp_path: Path, sanitizer: list[str]
) -> None:
    library, watcher = ROOT / "build/libholdup.so.0", tmp_path / "libwatcher.so"
    gcc = ["gcc", f"-I{ROOT}/include", f"-Wl,--no-as-needed,-rpath,{library.parent}"]
    gcc.append(f"{ROOT}/tests/data/client/own_signals.c")
    subprocess.run([*gcc, "-shared", "-fPIC", "-o", watcher], check=True)

    def output(*libraries: object) -> str:
        subprocess.run([*gcc, *sanitizer, "-DPROGRAM", *map(str, libraries), "-o", tmp_path / "main"], check=True)
        environment = shared_cluster.environment | {"ASAN_OPTIONS": "detect_leaks=0"}
        return subprocess.check_output(tmp_path / "main", env=environment, text=True)

    plain = output(watcher, "-lc", library)  # the C library comes first, so holdup's own are not called
    assert "kill 15\nhandled 15\n0, errno 33\n" in plain
    assert output(library, watcher) == output(watcher, library) == plain


def test_the_bindings_raise_signal_can_be_sent_to_another_process(shared_cluster: Cluster) -> None:
    ending = "import pickle; print(pickle.loads(pickle.dumps(signal.raise_signal)) is signal.raise_signal, flush=True)"
    assert launched(shared_cluster, "pickled", ending, []) == "True\nTrue\n"


@needs_root
@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_stop_under_an_entrypoint_script_that_lives_on_is_no_crash(
    shared_cluster: Cluster, program: Path, tmp_path: Path, shell: str
) -> None:
    job, script = f"under-{shell}", tmp_path / "entrypoint.sh"
    steps = [f"{program} plain {job} >said &", "until grep -qs ready said; do sleep 0.1; done", "kill $!", "sleep 600"]
    script.write_text("\n".join([f"#!/bin/{shell}", *steps, "exit"]))
    script.chmod(0o755)
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", str(script)]
    with subprocess.Popen(command, env=shared_cluster.environment, cwd=tmp_path) as container:
        try:
            report = shared_cluster.wait_for_report(job, lambda report: report["missing"])
        finally:
            container.kill()
    assert report["missing"][0].get("terminated")


def test_a_crash_while_sigterm_stays_blocked_is_a_crash(shared_cluster: Cluster) -> None:
    block = "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])"
    launched(shared_cluster, "blocked", f"{block}; {STOP}; time.sleep(1); os.kill(os.getpid(), signal.SIGKILL)", [])
    assert listed_from_now(shared_cluster, "blocked") == [{"worker": 0, "reason": "silent"}]


def test_so_is_one_long_after_a_raise(shared_cluster: Cluster, program: Path) -> None:
    assert stop([program, "raise-and-crash", "unraised"], shared_cluster.environment)[0] == -signal.SIGKILL
    assert listed_from_now(shared_cluster, "unraised") == [{"worker": 0, "reason": "silent"}]


def test_a_kill_is_a_crash(shared_cluster: Cluster, program: Path) -> None:
    stop([program, "plain", "killed"], shared_cluster.environment, signal.SIGKILL)
    assert listed_from_now(shared_cluster, "killed") == [{"worker": 0, "reason": "silent"}]


def test_output_files_and_status_are_the_same(shared_cluster: Cluster, tmp_path: Path) -> None:
    program = compiled("ordinary.cpp", tmp_path)
    assert_fails_alike(shared_cluster, "ordinary-cpp", [program], tmp_path)
