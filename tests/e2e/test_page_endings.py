"""What the page says of a job that ends or loses a process."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import re
import time

from browser import sees, text_of
from local_cluster import Cluster, Json, wait_for
from selenium import webdriver

SMALL_JOB = ("--job=j", "--virtual", "--seed=1", "--workers=8", "--rate=1000")


def job_of(cluster: Cluster) -> Json:
    return dict(cluster.peers[0].get("/api/v1/jobs").json()["jobs"][0])


def test_a_job_that_ends_with_a_straggler_is_shown_as_ended(cluster: Cluster, page: webdriver.Chrome) -> None:
    job = cluster.start("synth", *SMALL_JOB, "--duration=14s", "--fault=straggler:worker=3,factor=6,at=4s")
    page.get(cluster.peers[0].url)
    sees(page, "#verdict", "worker 3")
    job.wait()
    labels = [""]
    while job_of(cluster)["running"]:
        if (label := text_of(page, "#verdict .label").lower()) != labels[-1]:
            labels.append(label)
        time.sleep(0.05)
    assert "report overdue" not in labels and labels.index("ended") == len(labels) - 1, labels
    assert not text_of(page, "#jobs")


def test_a_lost_process_stays_named_and_the_job_is_not_called_fine(cluster: Cluster, page: webdriver.Chrome) -> None:
    start = f"--at={int(time.time()) + 2}"
    processes = [cluster.start("synth", *SMALL_JOB, start, f"--only={only}") for only in ("0-3", "4-5", "6-7")]
    name = cluster.wait_for_report("j", lambda report: report["complete"])["workers"][4]["process"]
    page.get(cluster.peers[0].url)
    processes[1].kill()
    killed = int(time.time())
    wait_for(lambda: int(job_of(cluster)["last"]) > killed + 3, "reports without the process")
    sees(page, "#verdict h1", name)
    assert not re.search(r"Health\s+Fine", text_of(page, "#verdict"))


def test_a_job_that_has_ended_is_never_overdue(cluster: Cluster) -> None:
    cluster.play(*SMALL_JOB, "--duration=9s")
    while (job := job_of(cluster))["running"]:
        assert not job["overdue"], job
        time.sleep(0.1)


def test_a_killed_job_is_never_said_to_be_starting(cluster: Cluster) -> None:
    process = cluster.start("synth", *SMALL_JOB)
    cluster.wait_for_report("j", lambda report: report["complete"])
    process.kill()
    wait_for(lambda: job_of(cluster).get("silent"), "the silence to be reported")
    while (job := job_of(cluster))["running"]:
        assert not job.get("starting"), job
        time.sleep(0.1)
