"""A zone, or two peers, fail at once; and a job that is split into ranges of workers loses a holder."""

import json
import subprocess
import threading
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import pytest
from local_cluster import BINARY, Cluster, Json, Peer, wait_for
from scripted_peer import ScriptedPeer
from test_failures import acknowledged, assert_whole_chain, reports_holding, start_job


def status(peer: Peer) -> Json:
    reply = peer.get("/api/v1/status")
    return reply.json() if reply.status == 200 else {}


def await_margin(at: Sequence[Peer], peers: int, zone: bool) -> None:
    def says_so(peer: Peer) -> bool:
        return {"peers": peers, "zone": zone}.items() <= dict(status(peer).get("survives", {})).items()

    wait_for(lambda: all(map(says_so, at)), f"the cluster to survive {peers} peers, and a zone: {zone}", 120)


def lose_together(cluster: Cluster, lost: Sequence[Peer]) -> Peer:
    """Kills them under a job, whose reports must all be whole and replay from what is left. Returns a survivor."""
    job = start_job(cluster, "j", 6)
    cluster.wait_for_report("j")
    for peer in lost:
        peer.pause()
    for peer in lost:
        peer.kill()
    survivor = next(peer for peer in cluster.peers if peer not in lost)
    events = acknowledged(job) + acknowledged(start_job(cluster, "j", 2))
    reports = reports_holding(survivor, "j", events)
    assert_whole_chain(reports)
    assert_replays(cluster, reports)
    return survivor


def assert_replays(cluster: Cluster, reports: list[Json]) -> None:
    bundle = cluster.directory / "all.bundle"
    exported = cluster.run(
        "export", "--job=j", "--from", reports[0]["window"], "--to", reports[-1]["window"], "--out", bundle
    )
    assert exported.returncode == 0, exported.stderr
    replayed = cluster.run("replay", bundle, "--json")
    assert [json.loads(line) for line in replayed.stdout.splitlines()] == reports, replayed.stderr


def test_a_zone_of_three_is_lost(tmp_path: Path) -> None:
    with Cluster(tmp_path, 6, ["--zones", "3"]) as cluster:
        zones = [entry["zone"] for entry in json.loads((tmp_path / "cluster.json").read_text())["peers"]]
        assert sorted(Counter(zones).values()) == [2, 2, 2]
        await_margin(cluster.peers, 1, True)
        wait_for(lambda: "any one peer, or of any one zone" in cluster.run("status").stdout, "status to say so")

        survivor = lose_together(cluster, [peer for peer, zone in zip(cluster.peers, zones) if zone == zones[0]])
        await_margin([survivor], 0, False)


def test_two_peers_of_five_are_lost_with_their_disks(tmp_path: Path) -> None:
    with Cluster(tmp_path, 5, ["--tolerate", "2"]) as cluster:
        await_margin(cluster.peers, 2, False)
        assert "needs five peers" in cluster.run("admin", "drain", cluster.peers[4].address).stderr
        lost = cluster.peers[:2]
        survivor = lose_together(cluster, lost)

        for peer in lost:
            peer.restart(wipe=True)
        await_margin(cluster.peers, 2, False)
        wait_for(lambda: all(peer.report_lines("j") == survivor.report_lines("j") for peer in lost), "the same bytes")


def test_a_running_cluster_is_given_zones_and_then_a_tolerance_of_two(tmp_path: Path) -> None:
    with Cluster(tmp_path, 6) as cluster:
        for peer, zone in zip(cluster.peers, "aaabbc"):
            peer.restart("--zone", zone)
        await_margin(cluster.peers, 1, True)
        peers = status(cluster.peers[0])["peers"]
        assert sorted(peer["zone"] for peer in peers if peer["ledger_member"]) == ["a", "b", "c"]

        cluster.peers[5].restart("--zone", "c", "--tolerate", "2")
        await_margin(cluster.peers, 2, True)
        lose_together(cluster, cluster.peers[:3])


def test_a_split_job_loses_a_holder(tmp_path: Path) -> None:
    with Cluster(tmp_path, 6, ["--split-bytes", "64KB"]) as cluster:
        job = start_job(cluster, "j", 12, workers=200)
        survivor = cluster.peers[0]
        wait_for(lambda: any(each["shards"] > 1 for each in status(survivor)["jobs"]), "the job to be split")
        wait_for(lambda: len(survivor.reports("j")) > 4, "reports of split windows")
        wait_for(lambda: int(status(survivor)["counters"]["pulls"]) > 0, "a walk that pulls")
        cluster.peers[4].kill()
        reports = reports_holding(survivor, "j", acknowledged(job))
        assert_whole_chain(reports)
        assert_replays(cluster, reports)


def test_why_soon_leaves_a_peer_that_freezes_in_the_middle_of_it() -> None:
    answered = threading.Event()

    class Freezing(ScriptedPeer):
        def answer(self, resource: str, query: dict[str, str]) -> Json:
            answered.wait(2.9 if resource == "reports" else 0)  # other commands would wait for that
            return super().answer(resource, query)

    with Freezing() as frozen, ScriptedPeer() as other:
        asked = subprocess.run([BINARY, "why", "--json", f"--cluster={frozen.url},{other.url}"], capture_output=True)
        answered.set()
    assert other.windows_asked == {json.loads(asked.stdout)["window"]}


@pytest.mark.parametrize(
    "arguments, complaint",
    [
        (["up", "--peers", "4", "--tolerate", "2"], "needs five peers"),
        (["up", "--peers", "3", "--zones", "4"], "--zones cannot be more than --peers"),
        (["up", "--tolerate", "3"], "--tolerate"),
        (["peer", "--address=127.0.0.1:1", "--founders=127.0.0.1:1", "--zone", "a b"], "a zone's name"),
    ],
)
def test_impossible_layouts_are_refused(tmp_path: Path, arguments: list[str], complaint: str) -> None:
    refused = subprocess.run([BINARY, *arguments, "--dir", tmp_path], capture_output=True, text=True, timeout=60)
    assert refused.returncode != 0 and complaint in refused.stderr
