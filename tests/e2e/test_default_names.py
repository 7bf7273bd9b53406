"""Unrelated programs whose adapters give them one default name."""

import contextlib
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conda_forge import conda
from endings import HOLDUP_RUN, alert_for, started
from local_cluster import Cluster, Json, wait_for
from local_torch import ADAPTER, Torchrun, on_loopback, recording
from test_python_harmless import FROM_CHECKOUT

PROGRAM = """
import holdup, os, sys, time
job = holdup.Job("train", 1, run=os.urandom(8).hex(), program=sys.argv[1] or None)
worker = job.worker(0, sys.argv[2])
while True:
    worker.output()
    time.sleep(0.01)
"""
RANK = """
import holdup, sys, time
worker = holdup.Job("train", 2, run=sys.argv[1], program="/a").worker(int(sys.argv[2]), sys.argv[1])
while True:
    worker.output()
    time.sleep(0.01)
"""
TRAINER = """
import time, torch, torch.distributed as dist
dist.init_process_group("gloo")
while True:
    dist.all_reduce(torch.ones(1))
    time.sleep(0.05)
"""


def launched(
    cluster: Cluster, program: str, worker: str, launcher: list[str]
) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
    command = [*launcher, sys.executable, "-c", PROGRAM, program, worker]
    return started(command, cluster.environment | FROM_CHECKOUT, stderr=subprocess.PIPE)


def await_worker(cluster: Cluster, job: str, worker: str) -> Json:
    return cluster.wait_for_report(job, lambda report: report["complete"] and report["workers"][0]["name"] == worker)


def test_both_are_recorded_and_each_keeps_its_name_through_a_relaunch(cluster: Cluster) -> None:
    with launched(cluster, "/a", "a", []):
        await_worker(cluster, "train", "a")
        with launched(cluster, "/b", "b", []) as second:
            began = await_worker(cluster, "train~2", "b")["window"]
            cluster.wait_for_report("train", lambda report: report["window"] > began + 1)
            assert all(report["complete"] for report in cluster.reports("train"))
            second.kill()
            assert "this one is recorded as 'train~2'" in second.communicate()[1]
    with launched(cluster, "/b", "b again", []):
        await_worker(cluster, "train~2", "b again")


def test_a_name_that_was_given_is_still_taken_over(cluster: Cluster) -> None:
    with launched(cluster, "", "blue", []):
        await_worker(cluster, "train", "blue")
        with launched(cluster, "", "green", []):
            cluster.wait_for_report("train", lambda report: report["workers"][0]["name"] == "green")


def test_the_launcher_tells_of_a_failure_under_the_name_that_the_cluster_gave(cluster: Cluster) -> None:
    with launched(cluster, "/a", "a", []):
        await_worker(cluster, "train", "a")
        with launched(cluster, "/b", "b", HOLDUP_RUN) as second:
            await_worker(cluster, "train~2", "b")
            second.send_signal(signal.SIGUSR1)  # which it does not handle
            assert alert_for(cluster, "train~2") == "page"


def names_of_jobs_with(cluster: Cluster, worker: str) -> list[str]:
    jobs = [job["job"] for job in cluster.peers[0].get("/api/v1/jobs").json()["jobs"]]
    return [job for job in jobs for report in cluster.reports(job) if report["workers"][0].get("name") == worker]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a launch that is not heard is taken to have ended")
def test_a_paused_launch_is_not_displaced_by_an_unrelated_one(cluster: Cluster) -> None:
    with launched(cluster, "/a", "a", []) as first:
        await_worker(cluster, "train", "a")
        first.send_signal(signal.SIGSTOP)
        cluster.wait_for_report("train", lambda report: report["events"] == 0)
        with launched(cluster, "/b", "b", []):
            assert wait_for(lambda: names_of_jobs_with(cluster, "b"), "the second's report")[0] == "train~2"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one process that is heard keeps its launch's name")
def test_a_relaunch_keeps_its_name_beside_a_leftover_process(cluster: Cluster) -> None:
    def rank(run: str, number: int) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
        return started([sys.executable, "-c", RANK, run, str(number)], cluster.environment | FROM_CHECKOUT)

    with rank("old", 0) as crashing, rank("old", 1):
        await_worker(cluster, "train", "old")
        crashing.kill()
        with rank("new", 0), rank("new", 1):
            assert wait_for(lambda: names_of_jobs_with(cluster, "new"), "the relaunch's report")[0] == "train"


@pytest.mark.xdist_group("torch")
def test_two_training_scripts_called_train_are_both_watched(cluster: Cluster, tmp_path: Path) -> None:
    conda("torch")
    with contextlib.ExitStack() as running:
        for ranks, job in ((2, "train"), (3, "train~2")):
            script = tmp_path / f"team-{ranks}" / "train.py"
            script.parent.mkdir()
            script.write_text(TRAINER)
            running.enter_context(Torchrun([*on_loopback(ranks), *ADAPTER, script], recording("", cluster.address)))
            report = cluster.wait_for_report(job, lambda each: each["complete"], 180)
            assert len(report["workers"]) == ranks
        later = wait_for(lambda: cluster.reports("train", report["window"] + 2), "the first job's next reports")
        assert {len(each["workers"]) for each in later} == {2}
        assert not [each for each in later if "refused" in str(each["missing"])]
