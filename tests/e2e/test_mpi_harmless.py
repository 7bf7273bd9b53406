"""With the library, a program has the results, errors and exit status that it has without it."""

import os
import re
import signal
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from conda_forge import conda
from local_cluster import ROOT, Cluster
from local_mpi import LIBRARY, SETTINGS, build

pytestmark = pytest.mark.xdist_group("mpi")
UCX = {
    "OMPI_MCA_pml": "ucx",
    "UCX_TLS": "self,sm",
    "UCX_LOG_LEVEL": "error",  # its warnings go to the output, with times
    # These two let Open MPI choose UCX on a machine with no InfiniBand card.
    "OMPI_MCA_pml_ucx_tls": "any",
    "OMPI_MCA_pml_ucx_devices": "any",
}


def launch(words: list[str], environment: dict[str, str]) -> subprocess.CompletedProcess[str]:
    """Kills a launcher that hangs, and fails if a rank hangs with it."""
    with subprocess.Popen(words, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as mpirun:
        try:
            output, errors = mpirun.communicate(timeout=60)
        except subprocess.TimeoutExpired:
            alive = subprocess.run(["pgrep", "--runstates=D,R,S,T", f"--parent={mpirun.pid}"], stdout=subprocess.PIPE)
            for pid in [*map(int, alive.stdout.split()), mpirun.pid]:
                os.kill(pid, signal.SIGKILL)
            output, errors = mpirun.communicate()
            assert not alive.stdout, f"a rank hangs: {words}\n{output}{errors}"
    return subprocess.CompletedProcess(words, mpirun.returncode, output, errors)


@dataclass
class Mpi:
    launcher: Path
    environment: dict[str, str]
    cluster: str
    attempts: int = 1

    def run(self, ranks: int, command: Sequence[object], recorded: bool) -> tuple[int, str, set[str]]:
        """The exit status, the output, and the classes of fatal errors."""
        library = ["-x", f"LD_PRELOAD={LIBRARY}", "-x", f"HOLDUP_CLUSTER={self.cluster}"] if recorded else []
        words = list(map(str, [self.launcher, "--oversubscribe", "--bind-to", "none", "-n", ranks, *library, *command]))
        # The launcher, which does not have the library, can crash or hang as it cleans up after a rank's abort.
        # Such a run has lost the status that is to be compared.
        for _ in range(self.attempts):
            if (done := launch(words, self.environment)).returncode >= 0:
                break
        assert done.returncode != -signal.SIGKILL or self.attempts == 1, f"the launcher keeps hanging: {done}"
        assert done.returncode != 0 or ("holdup: recording" in done.stderr) == recorded, done.stderr
        return done.returncode, done.stdout, set(re.findall(r"MPI_ERR_[A-Z_]+", done.stderr))

    def compare(self, *arguments: str) -> tuple[int, str]:
        plain, recorded = (self.run(2, [ROOT / "build/mpi_errors", *arguments], on) for on in (False, True))
        # Open MPI 5's launcher, which does not have the library, can crash as a rank aborts, and so lose its status.
        statuses = {plain[0], recorded[0]}
        has_crashed = self.launcher.name == "mpirun" and -signal.SIGSEGV in statuses
        assert len(statuses) == 1 or (all(statuses) and (has_crashed or (self.attempts == 1 and min(statuses) < 0)))
        # A rank that aborts may be gone before the launcher has printed why.
        assert recorded[1] == plain[1] and (recorded[2] == plain[2] or not recorded[2] or not plain[2])
        return plain[:2]


@pytest.fixture(scope="module", autouse=True)
def library() -> None:
    build("mpi_programs")


def open_mpi_5() -> tuple[Path, dict[str, str]]:
    prefix = conda("openmpi5", "mpi4py", "openmpi=5")
    return prefix / "bin/mpirun", {"LD_LIBRARY_PATH": str(prefix / "lib")}


@pytest.fixture(params=["4", "4-ucx", "5", "5-ucx"])
def mpi(request: pytest.FixtureRequest, shared_cluster: Cluster) -> Mpi:
    launcher, own = open_mpi_5() if request.param.startswith("5") else (Path("mpirun.openmpi"), {})
    transport = UCX if request.param.endswith("ucx") else {}
    environment = os.environ | SETTINGS | {"OMPI_MCA_mpi_yield_when_idle": "1"} | own | transport
    return Mpi(launcher, environment, shared_cluster.address)


@pytest.mark.parametrize("handling", ["return", "throw", "jump"])
def test_errors_are_the_programs_own(mpi: Mpi, handling: str) -> None:
    status, output = mpi.compare(handling)
    assert status == 0 and output.count("slow 0, disturbed 0") == len(output.splitlines()) == 80


def test_fatal_errors_end_the_program(mpi: Mpi, live: bool) -> None:
    mpi.attempts = 3 if live else 1
    for case in ["Recv-late", "Sendrecv-late", "Waitall-early-ignoring-persistent", "Waitany-early-persistent"]:
        status, _ = mpi.compare("fatal", case)
        assert status != 0 or "persistent" in case


@pytest.mark.parametrize("case", ["beside-large", "beside-large-probed"])
def test_a_large_receive_changes_no_error_beside_it(mpi: Mpi, case: str) -> None:
    mpi.environment["OMPI_MCA_mpi_yield_when_idle"] = "0"
    status, output = mpi.compare("return", case)
    assert status == 0 and output.startswith("code")


def test_the_loaders_pending_error_is_kept(mpi: Mpi) -> None:
    assert mpi.compare("fatal", "dlerror")[1].startswith("libabsent.so")


def test_many_receives_take_no_quadratic_time(mpi: Mpi) -> None:
    assert float(mpi.run(2, [ROOT / "build/mpi_errors", "fatal", "many"], recorded=True)[1]) < 1


def test_sends_that_need_no_receive_still_need_none(mpi: Mpi) -> None:
    size = 65536 if mpi.environment["OMPI_MCA_pml"] == "ucx" else 200
    assert mpi.compare("fatal", f"send-first-{size}") == (0, "sent first\n")


def test_results_are_the_programs_own(mpi: Mpi, tmp_path: Path) -> None:
    seen = []
    for recorded in False, True:
        directory = tmp_path / str(recorded)
        directory.mkdir()
        assert mpi.run(4, [ROOT / "build/mpi_calls", "everything", directory], recorded)[0] == 0
        seen.append([(directory / str(rank)).read_text() for rank in range(4)])
    assert seen[0] == seen[1]


def test_launches_without_mpirun_are_jobs_of_their_own(shared_cluster: Cluster) -> None:
    library = {"LD_PRELOAD": str(LIBRARY), "HOLDUP_CLUSTER": shared_cluster.address}
    environment = os.environ | SETTINGS | open_mpi_5()[1] | library

    def job_name(_: int) -> list[str]:
        command = [str(ROOT / "build/mpi_errors"), "fatal", "none"]
        said = subprocess.run(command, env=environment, capture_output=True, text=True, check=True, timeout=60).stderr
        return re.findall(r"as job (\S+)", said)

    with ThreadPoolExecutor() as pool:
        (first,), (second,) = pool.map(job_name, range(2))
    assert first != second
