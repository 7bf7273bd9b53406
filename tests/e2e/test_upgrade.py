"""A cluster of the last release is upgraded one peer at a time, under jobs on the old library and on the new."""

import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, Peer, wait_for
from test_failures import acknowledged, assert_whole_chain, reports_holding


@pytest.fixture
def previous() -> Path:
    built = subprocess.run([ROOT / "scripts/build-previous"], stdout=subprocess.PIPE, text=True)
    if built.returncode == 3:
        pytest.skip("this clone does not have the last release's commit")
    built.check_returncode()
    return Path(built.stdout.strip())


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
