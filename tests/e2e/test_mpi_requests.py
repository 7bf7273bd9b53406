"""MPI programs that test their requests between pieces of work, have very many, or are stopped."""

import os
import subprocess
from pathlib import Path

import pytest
from endings import HOLDUP_RUN
from local_cluster import Cluster
from local_mpi import SETTINGS, build, recording
from mpi_bench import ON_THIS_MACHINE, OPEN_MPI, Bench
from on_and_off import SECRET, assert_keeps_no_secret

pytestmark = pytest.mark.xdist_group("mpi")


@pytest.fixture
def bench(shared_cluster: Cluster, tmp_path: Path) -> Bench:
    build()
    bench = Bench(shared_cluster, tmp_path)
    bench.compile("mpicc.openmpi", "overlap.c", "-o", "overlap")
    return bench


def test_a_test_that_completes_nothing_begins_no_run(bench: Bench) -> None:
    bench.run(OPEN_MPI, "./overlap", "tests")
    assert sum(event["ev"] == "run" for event in bench.events()) < 20


@pytest.mark.parametrize("case", ["probes", "buckets", "rounds"])
def test_polls_that_succeed_begin_runs_only_as_the_program_comes_round(bench: Bench, case: str) -> None:
    bench.run(OPEN_MPI, "./overlap", case)
    runs = sum(event["ev"] == "run" for event in bench.events())
    assert runs >= 200 if case == "rounds" else runs < 20


def test_collectives_divide_the_work_of_a_rank_that_does_not_test_them(bench: Bench) -> None:
    bench.run(OPEN_MPI, "./overlap", "starts")
    times = [event["t"] for event in bench.events() if event["ev"] == "run" and event["worker"] == 0]
    assert sum(later - time >= 45_000_000 for time, later in zip(times, times[1:])) >= 5


def test_a_test_of_all_of_many_requests_does_not_look_at_each(bench: Bench) -> None:
    assert bench.run(OPEN_MPI, "./overlap", "all")[0] == "quick\n" * 2
    assert sum(event["ev"] == "recv" for event in bench.events()) == 2 * 10_000


def test_a_wait_for_any_of_many_requests_does_not_look_at_each(bench: Bench) -> None:
    assert bench.run(OPEN_MPI, "./overlap", "many", ranks=1)[0] == "quick\n"


def test_no_argument_is_kept(bench: Bench) -> None:
    bench.run(OPEN_MPI, "./overlap", "starts", f"--password={SECRET}")
    assert bench.events()
    assert_keeps_no_secret(bench.cluster, bench.job)


def test_a_rank_that_is_stopped_has_not_crashed(bench: Bench) -> None:
    environment = os.environ | SETTINGS | ON_THIS_MACHINE | recording(bench.job, bench.cluster.address)
    command = [*OPEN_MPI, "-n", "1", *HOLDUP_RUN, "./overlap", "stop"]
    subprocess.run(command, env=environment, cwd=bench.directory, timeout=100)
    bench.cluster.wait_for_report(
        bench.job, lambda report: any(each.get("terminated") for each in report["missing"]), 30
    )


@pytest.mark.parametrize("how", ["beside", "afterwards", "multiple", "pool", "alone", "undeclared"])
def test_polls_beside_another_threads_work_are_not_called_waits(bench: Bench, how: str) -> None:
    bench.compile("mpicc.openmpi", "funneled.c", "-pthread", "-o", "funneled")
    bench.run(OPEN_MPI, "./funneled", how)
    assert any(event["ev"] == "lost" for event in bench.events()) == (how not in ("afterwards", "alone"))


@pytest.mark.parametrize(
    "case",
    ["probe collective", "probe receive", "test wait", "test work", "probe long-work", "probe same", "test same"],
)
def test_polls_are_waits_only_if_the_rank_needs_what_it_polled_for(bench: Bench, case: str) -> None:
    bench.compile("mpicc.openmpi", "after_polls.c", "-o", "after_polls")
    bench.run(OPEN_MPI, "./after_polls", *case.split())
    assert any(event["ev"] == "lost" for event in bench.events()) == ("same" not in case)
