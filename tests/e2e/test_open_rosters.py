"""Open bugs in who is listed as missing."""

import subprocess
import sys
import time
from collections.abc import Iterator

import pytest
from endings import started
from local_cluster import ROOT, Cluster, Json, free_ports
from steering import BINDING, Start, listed, starter
from test_open_drills import open_bug

pytestmark = pytest.mark.soak


@pytest.fixture
def start(cluster: Cluster) -> Iterator[Start]:
    with starter(cluster) as one:
        yield one


def await_events_of(cluster: Cluster, worker: int) -> None:
    now = time.time()
    cluster.wait_for_report(
        "job",
        lambda report: report["window"] > now
        and any(row["worker"] == worker and row["events"] for row in report["workers"]),
    )


def report_after(cluster: Cluster, seconds: int, job: str = "job") -> Json:
    due = time.time() + seconds
    return cluster.wait_for_report(job, lambda report: report["window"] >= due, 60 + seconds)


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=open_bug(1826))])
def test_a_finished_worker_is_not_listed_after_its_coordinator_restarts(
    cluster: Cluster, start: Start, restarts: bool
) -> None:
    orders = ("open 0", "vouch 100", "coordinate 0")
    coordinator, executor = start(0).do(*orders), start(0).do("open 100")
    await_events_of(cluster, 100)
    if restarts:
        coordinator.child.kill()
        start(0).do(*orders)
    report_after(cluster, 8)
    executor.finish()
    assert listed(report_after(cluster, 2)) == []


@pytest.mark.parametrize("run", ["another", pytest.param("r", marks=open_bug(1302))])
def test_a_relaunch_with_other_numbers_lists_none_of_the_old(cluster: Cluster, start: Start, run: str) -> None:
    """In its own namespace of processes, as in a container, nothing can prove the old one's exit."""
    command = ["unshare", "--pid", "--kill-child", sys.executable, ROOT / "tests/e2e/steered_job.py", "job", 0, "r"]
    with started(command, cluster.environment | BINDING, stdin=subprocess.PIPE) as old:
        print("open 0", file=old.stdin, flush=True)
        await_events_of(cluster, 0)
    start(0, run).do("open 10")
    await_events_of(cluster, 10)
    assert listed(report_after(cluster, 70)) == []  # the replaced are listed for a minute


@pytest.mark.parametrize("orders", [["vouch 10", "coordinate 0"], pytest.param([], marks=open_bug(2104))])
def test_a_process_that_was_never_heard_is_listed(cluster: Cluster, start: Start, orders: list[str]) -> None:
    start(0).do("open 0", *orders)
    start(0, seeds=f"127.0.0.1:{free_ports(1)}").do("open 10")
    await_events_of(cluster, 0)
    assert not report_after(cluster, 10)["complete"]
