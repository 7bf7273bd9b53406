"""Programs in C++ print the same, and die of SIGTERM in the same way, with the library as with it turned off."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, Json, wait_for

pytestmark = pytest.mark.xdist_group("stops")


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    built, library = tmp_path_factory.mktemp("stopped") / "stopped", ROOT / "build/libholdup.so.0"
    options = ["-std=c++20", f"-I{ROOT}/include", f"-Wl,-rpath,{library.parent}"]
    subprocess.run(["g++", *options, ROOT / "tests/data/client/stopped.cpp", library, "-o", built], check=True)
    return built


def witnesses_of(pid: int) -> list[int]:
    found = subprocess.run(["pgrep", "-f", f"^holdup-witness .* {pid}$"], capture_output=True).stdout
    return list(map(int, found.split()))


def stop(command: list[object], environment: dict[str, str], number: int = signal.SIGTERM) -> tuple[int, list[str]]:
    """Signals all its processes, as systemd does. Returns its status and what it printed."""
    words = list(map(str, command))
    with subprocess.Popen(words, env=environment, stdout=subprocess.PIPE, text=True, start_new_session=True) as job:
        try:
            assert job.stdout
            lines = [job.stdout.readline()]
            while lines[-1] not in ("ready\n", ""):
                lines.append(job.stdout.readline())
            for witness in witnesses_of(job.pid):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(witness, signal.SIGTERM)
            os.killpg(job.pid, number)
            job.wait(30)
            wait_for(lambda: not witnesses_of(job.pid), "its witness to end")
            return job.returncode, lines + job.stdout.readlines()
        finally:
            job.kill()


def listed_from_now(cluster: Cluster, job: str) -> list[Json]:
    now = time.time()
    return list(cluster.wait_for_report(job, lambda report: report["window"] > now)["missing"])


@pytest.mark.parametrize(
    "case",
    "pipeline forking coroutine look-around exit exit-with-statics exit-with-one-arena subreaper no-files".split(),
)
def test_a_stop_is_the_same_and_is_no_crash(shared_cluster: Cluster, program: Path, case: str) -> None:
    plain = stop([program, case, case], shared_cluster.environment | {"HOLDUP_DISABLE": "1"})
    assert plain[0] == (143 if case.startswith("exit") else -signal.SIGTERM) and plain[1][-1] == "ready\n"
    assert stop([program, case, case], shared_cluster.environment) == plain
    (missing,) = listed_from_now(shared_cluster, case)
    assert missing.get("terminated", False) == (case not in ("subreaper", "no-files"))


def test_a_kill_is_a_crash(shared_cluster: Cluster, program: Path) -> None:
    stop([program, "plain", "killed"], shared_cluster.environment, signal.SIGKILL)
    assert listed_from_now(shared_cluster, "killed") == [{"worker": 0, "reason": "silent"}]
