"""One peer fails in mid-run, and nobody notices; and jobs that share a cluster or restart."""

import json
import subprocess

import pytest
from local_cluster import Cluster, Json, Peer, wait_for


def start_job(cluster: Cluster, job: str, seconds: int, workers: int = 6) -> "subprocess.Popen[str]":
    options = ("--virtual", "--workers", workers, "--rate", 2000, "--duration", f"{seconds}s", "--json")
    return cluster.start("synth", "--job", job, *options, stdout=subprocess.PIPE)


def acknowledged(job: "subprocess.Popen[str]") -> int:
    """Waits for the job, none of whose events may have been turned away."""
    events = json.loads(job.communicate(timeout=120)[0])["events"]
    assert events["recorded"] == events["acknowledged"] > 0
    return int(events["acknowledged"])


def reports_holding(peer: Peer, job: str, events: int) -> list[Json]:
    wait_for(lambda: sum(int(report["events"]) for report in peer.reports(job)) == events, "every event to be reported")
    return peer.reports(job)


def assert_whole_chain(reports: list[Json]) -> None:
    assert all(report["complete"] for report in reports)
    for earlier, later in zip(reports, reports[1:]):
        assert later["previous"] == earlier["digest"]
        assert later["window"] == earlier["window"] + 1 or later["generation"] == earlier["generation"] + 1
        assert later["window"] > earlier["window"]


@pytest.mark.parametrize("victim", range(3))
@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_reports_go_on_without_one_peer(cluster: Cluster, fault: str, victim: int) -> None:
    job = start_job(cluster, "j", 7)
    cluster.wait_for_report("j")
    failed = cluster.peers[victim]
    failed.kill() if fault == "killed" else failed.pause()

    events = acknowledged(job)
    survivor = cluster.peers[victim - 1]
    assert_whole_chain(reports_holding(survivor, "j", events))

    failed.restart(wipe=True) if fault == "killed" else failed.resume()
    failed.wait_ready()
    reports_holding(failed, "j", events)
    wait_for(lambda: failed.report_lines("j") == survivor.report_lines("j"), "both peers to serve the same bytes")


def test_jobs_share_a_cluster_and_keep_their_names_across_restarts(cluster: Cluster) -> None:
    other = start_job(cluster, "other/job", 6)
    events = sum(acknowledged(start_job(cluster, "j", 2, workers)) for workers in (4, 4, 8))

    reports = reports_holding(cluster.peers[0], "j", events)
    assert_whole_chain(reports)
    assert {report["generation"]: len(report["workers"]) for report in reports} == {1: 4, 2: 4, 3: 8}
    assert_whole_chain(reports_holding(cluster.peers[1], "other/job", acknowledged(other)))
