"""A cluster of an earlier release is upgraded one peer at a time, under jobs on the old library and on the new."""

import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, Peer, job_path, wait_for
from test_failures import acknowledged, assert_whole_chain, reports_holding


def release_of_format(number: int) -> Path:
    built = subprocess.run([ROOT / "scripts/build-previous", str(number)], stdout=subprocess.PIPE, text=True)
    if built.returncode == 3:
        pytest.skip("impossible here: this clone does not have that release's commit")
    built.check_returncode()
    return Path(built.stdout.strip())


@pytest.fixture
def previous() -> Path:
    return release_of_format(1)


@pytest.fixture
def old_cluster(previous: Path, tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path / "cluster", binary=previous) as started:
        yield started


def switch(peer: Peer, binary: Path) -> None:
    peer.argv[0] = str(binary)
    peer.restart()


def has_vitals(cluster: Cluster, job: str) -> bool:
    """In a window that begins a little later than now."""
    window = int(time.time()) + 3
    wait_for(lambda: cluster.peers[0].reports(job, window), f"a report of window {window}")
    export = cluster.run("export", "--job", job, "--from", window, "--to", window, "--format=jsonl", "--out=-")
    assert '"ev":"run"' in export.stdout, export.stderr
    return '"ev":"vitals"' in export.stdout


def test_the_new_format_waits_for_every_peer(old_cluster: Cluster, previous: Path, tmp_path: Path) -> None:
    cluster, last = old_cluster, old_cluster.peers[2]
    options = ("--workers", 6, "--rate", 1000, "--json")
    straggling = ("--virtual", "--fault", "straggler:worker=3,factor=6")
    jobs = {
        "old": cluster.start("synth", "--job=old", *options, *straggling, stdout=subprocess.PIPE, binary=previous),
        "new": cluster.start("synth", "--job=new", *options, "--load", 0.02, stdout=subprocess.PIPE),
    }
    assert not has_vitals(cluster, "new")
    for peer in cluster.peers[:2]:
        switch(peer, BINARY)
        peer.wait_ready()
    assert not has_vitals(cluster, "new")
    last.kill()
    assert not has_vitals(cluster, "new"), "a peer that is down may come back old"
    last.restart()
    last.wait_ready()
    assert not has_vitals(cluster, "new")

    switch(last, BINARY)
    last.wait_ready()
    upgraded = int(time.time()) + 1
    assert has_vitals(cluster, "new")
    switch(last, previous)
    log = Path(f"{last.directory}.log")
    wait_for(lambda: "its format 2 is newer than 1" in log.read_text(), "the old release to refuse the ledger")
    assert last.get("/readyz").status != 200
    assert has_vitals(cluster, "new")
    switch(last, BINARY)
    last.wait_ready()

    cluster.wait_for_report("old", lambda report: report["window"] > upgraded and report["verdict"].get("worker") == 3)
    for job in jobs.values():
        job.send_signal(signal.SIGINT)
    for name, job in jobs.items():
        assert_whole_chain(reports_holding(last, name, acknowledged(job)))
        bundle = tmp_path / f"{name}.bundle"
        cluster.run("export", "--job", name, "--from", upgraded, "--out", bundle).check_returncode()
        cluster.run("replay", bundle).check_returncode()


def test_all_that_format_2_stored_outlives_an_upgrade_and_a_lost_disk(tmp_path: Path) -> None:
    def healthy() -> bool:
        replies = [peer.get("/api/v1/status") for peer in cluster.peers]
        return all(reply.status == 200 and not reply.json()["problems"] for reply in replies)

    def stored(peer: Peer) -> list[bytes]:
        """A finished job's reports, all its events as the older release reads them from a bundle, and its pins."""
        replies = [peer.get(job_path("past", resource)) for resource in ("reports", "bundle", "pins")]
        assert {reply.status for reply in replies} == {200}, replies
        reports, bundle, pins = (reply.body for reply in replies)
        (saved := tmp_path / "past.bundle").write_bytes(bundle)
        subprocess.run([old, "replay", saved], check=True)
        subprocess.run([old, "export", "--trace", saved, "--out", trace := tmp_path / "past.jsonl"], check=True)
        return [reports, trace.read_bytes(), pins]

    old = release_of_format(2)
    options = ("--virtual", "--workers", 6, "--rate", 1000, "--json")
    with Cluster(tmp_path / "cluster", binary=old) as cluster:
        jobs = {
            name: cluster.start("synth", "--job", name, *options, stdout=subprocess.PIPE, binary=binary)
            for name, binary in (("old", old), ("new", BINARY))
        }
        fault = "straggler:worker=3,factor=6,at=4s"
        events = acknowledged(
            cluster.start("synth", "--job=past", *options, "--duration=10s", "--fault", fault, stdout=subprocess.PIPE)
        )
        reports_holding(cluster.peers[0], "past", events)
        wait_for(lambda: bool(cluster.peers[0].get(job_path("past", "pins")).json()["pins"]), "the pin")
        before = stored(cluster.peers[0])

        for peer in cluster.peers:
            switch(peer, BINARY)
            peer.wait_ready()
        wait_for(healthy, "Healthy")
        cluster.peers[0].restart(wipe=True)
        cluster.peers[0].wait_ready()
        wait_for(healthy, "Healthy")
        cluster.peers[1].kill()

        for job in jobs.values():
            job.send_signal(signal.SIGINT)
        for name, job in jobs.items():
            assert_whole_chain(reports_holding(cluster.peers[0], name, acknowledged(job)))
        assert stored(cluster.peers[0]) == before


@pytest.mark.parametrize("older", ["heir", "small"])
def test_healthy_beside_an_older_peer_means_two_copies_of_what_a_small_peer_evicts(tmp_path: Path, older: str) -> None:
    def wait_healthy() -> None:
        wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "Healthy")

    def oldest_kept() -> float:
        status = small.get("/api/v1/status").json()
        return float(status["time_ms"] / 1000 - status["retained_seconds"]) if status["segments"]["bytes"] else 0

    def first_windows() -> int:
        return cluster.peers[0].get(job_path("j", f"bundle?from={began}&to={began + 3}")).status

    with Cluster(tmp_path / "cluster", binary=release_of_format(2)) as cluster:
        heir, small, lost = cluster.peers
        small.argv.append("--segment-bytes=12MB")
        for peer in (heir, small, lost):
            switch(peer, release_of_format(2) if peer is {"heir": heir, "small": small}[older] else BINARY)
            peer.wait_ready()
        wait_healthy()
        job = cluster.start("synth", "--job=j", "--virtual", "--workers=4", "--rate=100000")
        began: int = cluster.wait_for_report("j")["window"]
        wait_for(lambda: oldest_kept() > began + 6, "the small peer to evict the first windows", 120)
        job.send_signal(signal.SIGINT)
        job.wait()
        wait_healthy()
        wait_for(lambda: first_windows() == 200, "the first windows to be there before the loss")
        lost.restart(wipe=True)
        lost.wait_ready()
        wait_healthy()
        assert first_windows() == 200
