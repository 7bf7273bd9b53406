"""However a program comes by its MPI, the preloaded library uses that one or stands aside, and changes nothing."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from conda_forge import conda
from endings import HOLDUP_RUN
from local_cluster import Cluster, Json
from local_mpi import LIBRARY, SETTINGS, build, recording
from mpi_bench import ON_THIS_MACHINE, OPEN_MPI, Bench

pytestmark = pytest.mark.xdist_group("mpi")
PYTHON = "/usr/bin/python3"
MPICH = ["mpirun.mpich", "-hosts", "localhost"]
LOAD_SOLVER = "import ctypes; solver = ctypes.CDLL('./libsolver.so'); solver.start(); solver.solve()"
# Prints the MPI's version, and then every library in the process, with OpenSSL loaded after MPI.
MPI4PY = """
from mpi4py import MPI
world = MPI.COMM_WORLD
got = world.sendrecv(world.rank, 1 - world.rank)
total = world.allreduce(got)
import ssl
if world.rank == 0:
    print(MPI.Get_library_version().splitlines()[0], got, total)
    paths = {line.split()[-1] for line in open("/proc/self/maps") if ".so" in line}
    print(*(path for path in paths if not any(n in path for n in ("libholdup_", "libgcc_s"))), sep="\\n")
"""


@pytest.fixture(scope="module", autouse=True)
def library() -> None:
    build(packages=["mpi-others"])


@pytest.fixture
def bench(shared_cluster: Cluster, tmp_path: Path) -> Bench:
    return Bench(shared_cluster, tmp_path)


def solver_command(bench: Bench, compiler: str, how: str) -> list[str]:
    bench.compile(compiler, "solver.c")
    if how == "loaded":
        return [PYTHON, "-c", LOAD_SOLVER]
    bench.compile("gcc", "host.c", "-o", "host", "-lsolver")
    return ["./host"]


@pytest.mark.parametrize("how", ["linked", "loaded"])
def test_mpich_behind_a_library_is_left_alone(bench: Bench, how: str) -> None:
    output, said = bench.run(MPICH, *solver_command(bench, "mpicc.mpich", how))
    assert output == "MPICH got 1 sum 4\n"
    assert said.count("holdup:") == 1 and said.endswith("libmpich.so.12 is not Open MPI 3 to 6")


@pytest.mark.parametrize("how", ["linked", "loaded"])
def test_open_mpi_behind_a_library_is_recorded(bench: Bench, how: str) -> None:
    output, said = bench.run(OPEN_MPI, *solver_command(bench, "mpicc.openmpi", how))
    assert output == "Open  got 1 sum 4\n"
    bench.assert_recorded(said)


def test_mpi4py_on_the_systems_open_mpi_is_recorded(bench: Bench) -> None:
    bench.assert_recorded(bench.run(OPEN_MPI, PYTHON, "-c", MPI4PY)[1])


def test_mpi4py_on_open_mpi_5_is_recorded_and_keeps_its_own_libraries(bench: Bench) -> None:
    prefix = conda("openmpi5", "mpi4py", "openmpi=5")
    output, said = bench.run([prefix / "bin/mpirun", *OPEN_MPI[1:]], prefix / "bin/python", "-c", MPI4PY)
    assert output.startswith("Open MPI v5")
    bench.assert_recorded(said)


def test_mpi4py_on_mpich_is_left_alone(bench: Bench) -> None:
    prefix = conda("mpich", "mpi4py", "mpich")
    output, said = bench.run([prefix / "bin/mpirun", *MPICH[1:]], prefix / "bin/python", "-c", MPI4PY)
    assert output.startswith("MPICH") and said.endswith("is not Open MPI 3 to 6")


def test_a_plugin_with_stand_ins_keeps_them_beside_a_real_mpi(bench: Bench) -> None:
    bench.compile("gcc", "serial.c")
    script = "import ctypes; plugin = ctypes.CDLL('./libserial.so'); from mpi4py import MPI\n"
    script += "assert plugin.serial() == 42; MPI.COMM_WORLD.Barrier(); MPI.COMM_SELF.sendrecv(0, 0)"
    bench.assert_recorded(bench.run(OPEN_MPI, PYTHON, "-c", script)[1])


def test_another_profiler_keeps_its_calls(bench: Bench) -> None:
    bench.compile("mpicc.openmpi", "solver.c")
    bench.compile("mpicc.openmpi", "profiler.c")
    bench.compile("gcc", "host.c", "-o", "host", "-lsolver", "-Wl,--no-as-needed", "-lprofiler")
    output, said = bench.run(OPEN_MPI, "./host")
    assert output.count("profile written") == 2 and said.endswith("libprofiler.so wraps MPI already")


def test_fortran_is_told_that_it_is_not_recorded(bench: Bench) -> None:
    bench.compile("mpif90.openmpi", "barrier.f90", "-o", "barrier")
    output, said = bench.run(OPEN_MPI, "./barrier")
    assert output == "done\n" * 2 and said.count("Fortran cannot be seen") == 1


@pytest.mark.parametrize("bindings", ["mpi", "mpi_f08"])
@pytest.mark.parametrize("version", [4, 5])
def test_a_tag_that_fortran_shares_matches_no_wrong_send(bench: Bench, bindings: str, version: int) -> None:
    """Open MPI 5 runs what was built for 4."""
    communicator = "integer" if bindings == "mpi" else "type(MPI_Comm)"
    bench.compile("mpif90.openmpi", "send.f90", "-cpp", f"-DBINDINGS={bindings}", f"-DCOMMUNICATOR={communicator}")
    bench.compile("mpicc.openmpi", "mixed.c", "-o", "mixed", "-lsend")
    if version == 4:
        bench.run(OPEN_MPI, "./mixed")
    else:
        prefix = conda("openmpi5", "mpi4py", "openmpi=5")
        bench.run([prefix / "bin/mpirun", *OPEN_MPI[1:]], "env", f"LD_LIBRARY_PATH={prefix}/lib", "./mixed")
    events = bench.events()

    def of(worker: int, kind: str) -> list[Json]:
        return [event for event in events if event["worker"] == worker and event["ev"] == kind]

    (sent,) = of(0, "send")  # the one before Fortran's
    assert [(taken["ch"], taken["seq"]) for taken in of(1, "recv")] == [(sent["ch"], sent["seq"] + i) for i in range(3)]
    assert not of(0, "recv")
    assert [[wait["seq"] for wait in of(rank, "wait") if "group" in wait] for rank in (0, 1)] == [[2], [1, 2]]


@pytest.mark.parametrize("how", ["linked", "loaded"])
def test_a_plugins_constructor_may_wait_for_a_thread_that_calls_mpi(bench: Bench, how: str) -> None:
    bench.compile("mpicc.openmpi", "constructor.c")
    bench.compile("mpicc.openmpi", "constructor.c", "-DPROGRAM", "-o", "program")
    loading = [PYTHON, "-c", "import ctypes; ctypes.CDLL('./libconstructor.so').finish()"]
    output, said = bench.run(OPEN_MPI, *(["./program"] if how == "linked" else loading))
    assert sorted(output.splitlines()) == ["got 0", "got 1"]
    bench.assert_recorded(said)


def test_threads_may_use_sessions_beside_a_world_of_one_thread(bench: Bench) -> None:
    prefix = conda("openmpi5", "mpi4py", "openmpi=5")
    mpi = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi"]
    bench.compile("gcc", "sessions.c", "-o", "sessions", *mpi)
    output, said = bench.run([prefix / "bin/mpirun", *OPEN_MPI[1:]], "./sessions")
    assert len(output.splitlines()) == 8 and said.startswith("holdup: recording")


FINALIZINGS = {
    "all-raise": "1 / 0",
    "one-fails": "sys.exit(3 * MPI.COMM_WORLD.rank)",
    "fails-after-it": "MPI.Finalize(); time.sleep(2); sys.exit(3)",
    "in-an-exit-handler": "ctypes.CDLL(None).on_exit(ctypes.CDLL(None).MPI_Finalize, None); ctypes.CDLL(None).exit(3)",
    "succeeds": "",
    "child-fails": "MPI.Finalize(); os.wait() if os.fork() else sys.exit(3)",
    "leaves-at-once": "MPI.Finalize(); os._exit(0)",
}


@pytest.mark.parametrize("how", FINALIZINGS)
def test_a_job_that_finalizes_has_ended_only_if_it_succeeds(bench: Bench, how: str) -> None:
    script = "import ctypes, os, sys, time; from mpi4py import MPI; sys.stdin.read(); MPI.COMM_WORLD.Barrier(); "
    environment = os.environ | SETTINGS | ON_THIS_MACHINE | recording(bench.job, bench.cluster.address)
    command = ["timeout", "-k", "5", "100", *OPEN_MPI, "-n", "2", *HOLDUP_RUN, PYTHON, "-c", script + FINALIZINGS[how]]
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE) as job:
        bench.cluster.wait_for_report(bench.job, lambda report: report["complete"])
    assert (job.returncode == 0) == (how in ("succeeds", "child-fails", "leaves-at-once"))
    if job.returncode != 0:
        over = time.time()
        assert bench.cluster.wait_for_report(bench.job, lambda report: report["window"] > over)["missing"]
    else:
        last = bench.cluster.wait_for_report(bench.job, lambda report: all(w.get("ended") for w in report["workers"]))
        assert not last["missing"]


def test_a_program_that_embeds_python_outlives_its_traceback(bench: Bench) -> None:
    python = subprocess.check_output(["pkg-config", "--cflags", "--libs", "python3-embed"], text=True).split()
    bench.compile("mpicc.openmpi", "embeds_python.c", "-o", "embeds", *python)
    environment = os.environ | SETTINGS | ON_THIS_MACHINE | recording(bench.job, bench.cluster.address)
    command = ["timeout", "-k", "5", "100", *OPEN_MPI, "-n", "2", str(bench.directory / "embeds")]
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE) as job:
        bench.cluster.wait_for_report(bench.job, lambda report: report["complete"])
    assert job.returncode == 0
    last = bench.cluster.wait_for_report(bench.job, lambda report: all(w.get("ended") for w in report["workers"]))
    assert not last["missing"]


@pytest.mark.parametrize(
    "failing, succeeding",
    [
        ("1 / 0", "pass"),
        ("1 / 0", "keeps_an_error()"),
        ("1 / 0", "list(keeps_an_error_in_a_generator())"),
        ("atexit.register(MPI.Finalize); 1 / 0", "atexit.register(MPI.Finalize)"),
        ("sys.exit(1)", "thinks_again()"),
        ("raise SystemExit('no input')", "MPI.Finalize()"),
    ],
    ids=["traceback", "kept", "generator", "atexit", "status", "message"],
)
def test_a_rank_that_raises_is_missing_while_the_others_go_on(bench: Bench, failing: str, succeeding: str) -> None:
    script = f"""import atexit, sys
from mpi4py import MPI
def thinks_again():
    try:
        sys.exit(2)
    except SystemExit as caught:
        raise SystemExit(caught.code - 2)
def keeps_an_error():  # as pytest does
    try:
        1 / 0
    except ZeroDivisionError:
        sys.last_type, sys.last_value, sys.last_traceback = sys.exc_info()
def keeps_an_error_in_a_generator():  # whose frame has no caller afterwards
    try:
        yield 1 / 0
    except ZeroDivisionError:
        sys.last_type, sys.last_value, sys.last_traceback = sys.exc_info()
if MPI.COMM_WORLD.rank == 2:
    {failing}
if MPI.COMM_WORLD.rank == 1:
    {succeeding}
sys.stdin.read()  # rank 0's is open
"""
    environment = os.environ | SETTINGS | ON_THIS_MACHINE | recording(bench.job, bench.cluster.address)
    (renamed := bench.directory / "interpreter").symlink_to(PYTHON)
    command = ["timeout", "-k", "5", "100", *OPEN_MPI, "-n", "3", str(renamed), "-c", script]
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE):
        first = bench.cluster.wait_for_report(bench.job, lambda report: any(w.get("ended") for w in report["workers"]))
        later = bench.cluster.wait_for_report(bench.job, lambda report: report["window"] > first["window"] + 1)
    assert later["missing"] == [{"worker": 2, "reason": "silent"}]


@pytest.mark.parametrize("clause, listed", [("finally", [{"worker": 2, "reason": "silent"}]), ("except Exception", [])])
def test_a_rank_that_finalizes_amid_an_exception_ends_only_if_it_survives_that(
    bench: Bench, clause: str, listed: list[dict[str, object]]
) -> None:
    script = f"""import sys
from mpi4py import MPI
if MPI.COMM_WORLD.rank == 2:
    try: 1 / 0
    {clause}: MPI.Finalize()
sys.stdin.read()  # rank 0's is open
"""
    environment = os.environ | SETTINGS | ON_THIS_MACHINE | recording(bench.job, bench.cluster.address)
    command = ["timeout", "-k", "5", "100", *OPEN_MPI, "-n", "3", PYTHON, "-c", script]
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE):
        first = bench.cluster.wait_for_report(bench.job, lambda report: any(w.get("ended") for w in report["workers"]))
        later = bench.cluster.wait_for_report(bench.job, lambda report: report["window"] > first["window"] + 1)
    exited = time.time()
    assert not later["missing"] and [w["worker"] for w in later["workers"] if w.get("ended")] == [1]
    # A failure takes the rank's end back as its process exits, which may be in the next window.
    last = bench.cluster.wait_for_report(
        bench.job, lambda report: report["missing"] or (not listed and all(w.get("ended") for w in report["workers"]))
    )
    assert last["missing"] == listed and (not listed or last["window"] <= exited)


def test_job_runs_without_the_recorder(bench: Bench) -> None:
    alone = Path(shutil.copy(LIBRARY, bench.directory))
    _, said = bench.run(OPEN_MPI, *solver_command(bench, "mpicc.openmpi", "linked"), library=alone)
    assert said.startswith("holdup: not recording:") and "libholdup_openmpi.so" in said


def test_both_libraries_export_the_same_functions_and_need_none_that_a_program_may_bring() -> None:
    def listed(*command: object) -> list[str]:
        return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=True).stdout.splitlines()

    def needed(path: Path) -> set[str]:
        names = {line.split()[1].split(".")[0] for line in listed("objdump", "-p", path) if "NEEDED" in line}
        return {name for name in names if name not in ("libc", "libm") and not name.startswith("ld-linux")}

    recorder = LIBRARY.with_name("libholdup_openmpi.so")
    assert (needed(LIBRARY), needed(recorder)) == (set(), {"libmpi", "libgcc_s"})
    assert listed("nm", "-Dj", "--defined-only", LIBRARY) == listed("nm", "-Dj", "--defined-only", recorder) != []
