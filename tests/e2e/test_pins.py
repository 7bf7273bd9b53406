"""Pinned incidents stay within their quota, and on two disks."""

import contextlib
import json
from collections import Counter
from pathlib import Path

from local_cluster import Cluster, Json, Peer, job_path, wait_for

SMALL_JOB = ("--virtual", "--seed=1", "--workers", 8, "--rate", 5000)
QUOTA_BYTES = 400_000


def own_pins(peer: Peer) -> list[Json]:
    reply = peer.get(job_path("night", "pins?local=1"))
    return list(reply.json()["pins"]) if reply.status == 200 else []


def copies(peers: list[Peer]) -> Counter[int]:
    """By first window."""
    return Counter(pin["from"] for peer in peers for pin in own_pins(peer))


def bytes_on_disk(peer: Peer) -> int:
    with contextlib.suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in peer.directory.glob("incidents/bundles/*"))
    return bytes_on_disk(peer)


def test_the_latest_pins_outlive_every_disk(tmp_path: Path) -> None:
    options = ["--segment-bytes", "64MB", "--incident-bytes", str(QUOTA_BYTES)]
    with Cluster(tmp_path / "cluster", options=options) as cluster:
        # These workers share a host, so faults that followed each other more closely would be one incident.
        faults = [f"--fault=straggler:worker={n},factor=4,at={3 + 7 * n}s,until={6 + 7 * n}s" for n in range(5)]
        cluster.play("--job", "night", *SMALL_JOB, "--duration", "37s", *faults)
        cluster.wait_for_report("night", lambda report: all(worker.get("ended") for worker in report["workers"]))
        onsets = sorted(json.loads(line)["from"] for line in cluster.run("incidents", "--json").stdout.splitlines())
        assert len(onsets) == len(faults)
        wait_for(lambda: copies(cluster.peers)[onsets[-1]] == 2, "the last onset to be pinned")
        assert sum(copies(cluster.peers).values()) < 2 * len(onsets), "nothing was evicted"

        # A larger job of another name would give up its own events first.
        cluster.start("synth", "--job", "night", "--virtual", "--seed=1", "--workers", 12)
        unpinned = ("--job", "night", "--from", onsets[-1] + 2, "--out", tmp_path / "late.bundle")
        wait_for(lambda: "aged out" in cluster.run("export", *unpinned).stderr, "raw events to age out", 120)

        emptied, dead = [peer for peer in cluster.peers if copies([peer])[onsets[-1]]]
        emptied.restart(wipe=True)
        emptied.wait_ready()
        assert copies(cluster.peers)[onsets[-1]] >= 2, "the emptied peer is ready, and the pin has one copy"
        dead.kill()
        living = [peer for peer in cluster.peers if peer is not dead]
        wait_for(lambda: copies(living)[onsets[-1]] == 2, "another peer to take the dead one's place")

        for peer in living:
            bundle = tmp_path / "onset.bundle"
            onset = ("--job=night", "--from", onsets[-1], "--to", onsets[-1], "--out", bundle)
            assert cluster.run("export", "--cluster", peer.url, *onset).returncode == 0
            assert cluster.run("replay", bundle).returncode == 0
            wait_for(lambda: bytes_on_disk(peer) <= QUOTA_BYTES, "a pin that has made way to be deleted", 10)
