"""Open bugs that need real peers."""

import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from endings import HOLDUP_RUN, alert_for, await_work, parent_of, started
from local_cluster import Cluster, wait_for
from test_cells import LOAD, count_fresh, listed
from test_default_names import await_worker, launched, names_of_jobs_with
from test_open_drills import open_bug
from test_run import SUPERVISOR, environment, next_line, program

pytestmark = pytest.mark.soak

UNRELATED = """
import holdup, time
jobs = [holdup.Job("train", 1, run=str(each), program=f"/home/{each}/train.py", quiet=True) for each in range(16)]
workers = [job.worker(0) for job in jobs]
while True:
    for worker in workers:
        worker.output()
    time.sleep(0.2)
"""
FAILS_AFTER_ITS_CLOSE = """
import holdup, os
with holdup.Job("late", 1) as job, job.worker(0) as worker:
    worker.output()
os._exit(1)
"""


@pytest.fixture
def two_cells(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, 3, ["--segment-bytes", "200MB"], cells=2) as cluster:
        wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "the cells to join")
        yield cluster


@open_bug(1808)
def test_a_kill_for_memory_by_yarn_pages(cluster: Cluster) -> None:
    """YARN sends SIGTERM, and SIGKILL 250 ms later."""
    command = [*HOLDUP_RUN, *program("greedy", "signal.signal(signal.SIGTERM, lambda *_: None)")]
    with started(command, environment(cluster), stdout=subprocess.PIPE) as container:
        processes = [int(next_line(container)), container.pid]
        await_work(cluster, "greedy", 1)
        for number in (signal.SIGTERM, signal.SIGKILL):
            for process in processes:
                os.kill(process, number)
            time.sleep(0.25)
        assert alert_for(cluster, "greedy") == "page"


@open_bug(1810)
def test_a_stop_that_only_a_supervisor_within_a_script_sees_does_not_page(cluster: Cluster) -> None:
    supervisor = [sys.executable, "-c", SUPERVISOR, "SIGTERM", *program("wrapped")]
    command = [*HOLDUP_RUN, "sh", "-c", 'echo | "$@"; exit', "sh", *supervisor]
    with started(command, environment(cluster), stdout=subprocess.PIPE) as script:
        await_work(cluster, "wrapped", 1)
        os.kill(parent_of(int(next_line(script))), signal.SIGTERM)
        script.wait(60)
    ended = time.time()
    assert cluster.wait_for_report("wrapped", lambda report: report["window"] > ended + 2)["fate"] == "stopped"


@open_bug(1064)
def test_a_failure_after_the_close_pages_with_no_launcher(cluster: Cluster) -> None:
    subprocess.run([sys.executable, "-c", FAILS_AFTER_ITS_CLOSE], env=environment(cluster), timeout=60)
    cluster.wait_for_report("late")
    assert alert_for(cluster, "late") == "page"


@open_bug(1844)
def test_programs_with_one_default_name_are_spread_over_the_cells(two_cells: Cluster) -> None:
    peer = two_cells.peers[0]
    with started([sys.executable, "-c", UNRELATED], environment(two_cells)):
        wait_for(lambda: count_fresh(peer) == 16, "all the jobs", 120)
        assert {job["cell"] for job in listed(peer).values()} == {1, 2}


@open_bug(1844)
def test_launches_that_run_alone_share_a_name_after_one_overlap(cluster: Cluster) -> None:
    def name_of(launch: str) -> str:
        with launched(cluster, f"/uploads/{launch}", launch, []):
            name = wait_for(lambda: names_of_jobs_with(cluster, launch), "its report")[0]
        cluster.wait_for_report(name, lambda report: report["events"] == 0)
        return name

    with launched(cluster, "/uploads/first", "first", []):
        await_worker(cluster, "train", "first")
        name_of("second")
    cluster.wait_for_report("train", lambda report: report["events"] == 0)
    assert name_of("third") == name_of("fourth")


@open_bug(1845)
def test_a_reader_follows_a_job_that_begins_in_another_cell(two_cells: Cluster, tmp_path: Path) -> None:
    peer, outputs = two_cells.peers[0], {f"job-{number}": tmp_path / f"job-{number}" for number in range(10)}
    for job, output in outputs.items():
        with output.open("w") as out:
            two_cells.start("reports", "--follow", "--json", "--cluster", peer.address, "--job", job, stdout=out)
    for job in outputs:
        two_cells.start("synth", "--job", job, *LOAD)
    wait_for(lambda: all(len(two_cells.reports(job)) > 20 for job in outputs), "twenty reports of each job", 120)
    assert [listed(peer)[job]["cell"] for job, output in outputs.items() if not output.read_text()] == []


@open_bug(2081)
def test_another_cell_takes_the_give_up_that_status_advises(tmp_path: Path) -> None:
    with Cluster(tmp_path, 5, ["--segment-bytes", "200MB"], cells=2) as cluster:
        wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "the cells to join")
        for number in range(10):
            cluster.start("synth", "--job", f"job-{number}", *LOAD)
        wait_for(lambda: count_fresh(cluster.peers[0]) == 10, "all the jobs")
        lost = cluster.peers[-2:]
        for peer in lost:
            peer.kill()
        for peer in lost:
            wait_for(lambda: cluster.run("admin", "remove", peer.address).returncode == 0, "the removal")
        time.sleep(12)  # for the other cell to hear of the removals
        advised = wait_for(lambda: re.search(r"admin\s+give-up\s+([\d.:]+)", cluster.run("status").stdout), "advice")
        order = cluster.run("admin", "give-up", advised[1], "--cluster", cluster.peers[0].address)
        assert order.returncode == 0, order.stderr
