"""Programs in C++ print the same, and die of SIGTERM in the same way, with the library as with it turned off."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from endings import HOLDUP_RUN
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
def test_a_stop_is_the_same(shared_cluster: Cluster, program: Path, case: str) -> None:
    plain = stop([program, case, case], shared_cluster.environment | {"HOLDUP_DISABLE": "1"})
    assert plain[0] == (143 if case.startswith("exit") else -signal.SIGTERM) and plain[1][-1] == "ready\n"
    assert stop([program, case, case], shared_cluster.environment) == plain
    (missing,) = listed_from_now(shared_cluster, case)
    assert missing.get("terminated", False) == (case in ("exit", "exit-with-statics"))


def test_the_launcher_tells_of_a_failure_that_destructors_hide(shared_cluster: Cluster, program: Path) -> None:
    command = [*HOLDUP_RUN, str(program), "fail-with-statics", "statics"]
    assert subprocess.run(command, env=shared_cluster.environment, timeout=60).returncode == 3
    assert listed_from_now(shared_cluster, "statics") == [{"worker": each, "reason": "silent"} for each in (0, 1)]


KEEPS_A_PLACEHOLDER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a placeholder keeps the number")


@pytest.mark.parametrize(
    "switch", [{"HOLDUP_DISABLE": "1"}, pytest.param({}, marks=KEEPS_A_PLACEHOLDER)], ids=["off", "on"]
)
def test_a_closed_stream_is_reopened_under_its_number(shared_cluster: Cluster, switch: dict[str, str]) -> None:
    script = "import holdup, os; os.close(0); job = holdup.Job('reopened', 1); print(os.open(os.devnull, os.O_RDONLY))"
    environment = shared_cluster.environment | FROM_CHECKOUT | switch
    assert subprocess.check_output([sys.executable, "-c", script], env=environment, text=True, timeout=60) == "0\n"


CONTAINER = ["unshare", "--pid", "--kill-child", "--mount-proc"]
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for a PID namespace")


def launched(cluster: Cluster, job: str, ending: str, under: list[str]) -> str:
    """A subreaper forks a worker, prints whether the first child that it collects is that one, and exits at once."""
    launcher = f"""
import ctypes, holdup, os, signal, time
ctypes.CDLL(None).prctl(36, 1)
if (child := os.fork()) == 0:
    job = holdup.Job({job!r}, 1)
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


def test_a_kill_is_a_crash(shared_cluster: Cluster, program: Path) -> None:
    stop([program, "plain", "killed"], shared_cluster.environment, signal.SIGKILL)
    assert listed_from_now(shared_cluster, "killed") == [{"worker": 0, "reason": "silent"}]


def test_output_files_and_status_are_the_same(shared_cluster: Cluster, tmp_path: Path) -> None:
    program = compiled("ordinary.cpp", tmp_path)
    assert_fails_alike(shared_cluster, "ordinary-cpp", [program], tmp_path)
