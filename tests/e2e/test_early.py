"""While a report waits for someone, `why`, `top` and the page answer from what has arrived."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import json
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from browser import sees
from local_cluster import BINARY, Cluster, Json, free_ports, job_path, wait_for
from scripted_peer import ScriptedPeer
from selenium import webdriver

SMALL_JOB = ("--virtual", "--seed=1", "--workers", 8, "--rate", 5000)


def why(cluster: Cluster, *options: str) -> Json:
    """What it printed, and its exit code."""
    result = cluster.run("why", "--job", "j", "--json", *options)
    return dict(json.loads(result.stdout or "{}")) | {"code": result.returncode}


def early_answer(cluster: Cluster, wanted: Callable[[Json], bool], *options: str) -> Json:
    def probe() -> Json | None:
        answer = why(cluster, *options)
        assert answer["code"] != 0 or answer["complete"]
        return answer if answer.get("early") and wanted(answer) else None

    return wait_for(probe, "an early answer")


def names(kind: str, worker: int) -> Callable[[Json], bool]:
    return lambda answer: {"kind": kind, "worker": worker}.items() <= dict(answer["verdict"]).items()


def test_every_view_names_a_straggler_beside_late_telemetry(cluster: Cluster, page: webdriver.Chrome) -> None:
    job = (*SMALL_JOB, "--at", int(time.time()) + 2, "--fault", "straggler:worker=1,factor=4,at=6s")
    cluster.start("synth", "--job", "j", *job, "--only", "0-6")
    cluster.start("synth", "--job", "j", *job, "--only", 7, "--delay", "4s")
    for peer in cluster.peers:
        answer = early_answer(cluster, names("slow_worker", 1), "--cluster", peer.address)
        assert answer["code"] == 1 and [entry["worker"] for entry in answer["missing"]] == [7]
    for command in ("why", "top"):
        wait_for(lambda: "EARLY: " in (text := cluster.run(command).stdout) and "worker 1" in text, command)
    page.get(cluster.peers[0].url)
    sees(page, "#verdict", "This is an early answer")
    sees(page, "h1", "Worker 1 on host-0 is slow")

    report = cluster.wait_for_report("j", lambda report: report["window"] == answer["window"])
    assert report["complete"] and "early" not in report
    final = why(cluster, "--final")
    assert final == cluster.reports("j", final["window"])[0] | {"code": final["code"]}


def test_a_frozen_process_is_named_before_its_report(cluster: Cluster) -> None:
    job = ("--job", "j", "--workers", 4, "--rate", 1000, "--load", 0.01, "--port", free_ports(4))
    cluster.start("synth", *job, "--only", "0-2")
    last = cluster.start("synth", *job, "--only", 3)
    cluster.wait_for_report("j", lambda report: report["complete"])
    last.send_signal(signal.SIGSTOP)
    answer = early_answer(cluster, names("silent_worker", 3))
    assert answer["code"] == 1 and not answer["complete"]


def test_a_relaunch_is_told_while_the_windows_of_the_crash_still_wait(cluster: Cluster) -> None:
    first = cluster.start("synth", "--job", "j", *SMALL_JOB)
    cluster.wait_for_report("j", lambda report: report["complete"])
    first.kill()
    time.sleep(3)
    cluster.start("synth", "--job", "j", *SMALL_JOB)
    answer = early_answer(cluster, lambda answer: bool(answer["generation"] == 2))
    assert answer["verdict"]["kind"] != "silent_worker"
    assert why(cluster, "--final")["generation"] == 1


def test_an_elastic_job_gets_an_all_clear_while_its_reports_wait(cluster: Cluster) -> None:
    cluster.start("synth", "--job", "j", "--elastic", "--workers", 3)
    answer = early_answer(cluster, lambda answer: answer["code"] == 0 and len(answer["workers"]) == 4)
    report = cluster.wait_for_report("j", lambda report: report["window"] == answer["window"])
    assert answer["events"] == report["events"]


def test_they_can_be_switched_off(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", options=["--early-answers", "off"]) as cluster:
        cluster.start("synth", "--job", "j", "--elastic", "--workers", 3)
        cluster.wait_for_report("j")
        assert "digest" in why(cluster)
        reply = cluster.peers[0].get(job_path("j", "early"))
        assert (reply.status, reply.body) == (200, b"")
        assert cluster.peers[0].get(job_path("other", "early")).status == 404


def test_why_waits_for_no_peer_that_falls_silent_between_two_requests(live: bool) -> None:
    with ScriptedPeer() as first, ScriptedPeer() as second:
        first.hangs_on = "early"
        began = time.monotonic()
        result = subprocess.run([BINARY, "why", "--cluster", f"{first.url},{second.url}"], capture_output=True)
        assert result.returncode == 1 and second.windows_asked and not first.windows_asked
        assert not live or time.monotonic() - began < 3  # the patience with one peer
