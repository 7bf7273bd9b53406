"""What a cluster of each release left on its disks as it lost its power, and what it had served until then.

Run this file with a release's commit to add that release to tests/data/releases/.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from local_cluster import PORTS_PER_PEER, ROOT, Cluster, Peer, job_path, wait_for
from test_failures import acknowledged, reports_holding
from test_upgrade import RELEASES, program_of, start_old_job, stop

SAMPLES = ROOT / "tests/data/releases"
LEFT_OUT = {"etcd.log", "0.tmp", "fixtures"}  # etcd makes these again, and the last has its private key
TINY_JOB = ("--virtual", "--workers=4", "--rate=400", "--json")


def read(peer: Peer, resource: str) -> bytes:
    reply = peer.get(job_path("past", resource))
    assert reply.status == 200, reply
    return reply.body


def served(peer: Peer) -> dict[str, bytes]:
    """By a file's name: the reports of the finished job, all its events, and its pinned incidents."""
    pins = [f"from={pin['from']}&to={pin['to']}" for pin in json.loads(read(peer, "pins"))["pins"]]
    bundles = {f"{query or 'all'}.bundle": read(peer, f"bundle?{query}") for query in ["", *pins]}
    return {"past.jsonl": read(peer, "reports"), **bundles}


def write_sample(release: str, directory: Path) -> None:
    old = program_of(release)
    port = 9000 + 3 * PORTS_PER_PEER * RELEASES.index(release)  # the peers' addresses are in their directories
    with Cluster(directory / "cluster", port=port, binary=old) as cluster:
        first = cluster.peers[0]
        fault = "--fault=straggler:worker=3,factor=6,at=4s"
        past = start_old_job(cluster, old, "--job=past", *TINY_JOB, "--duration=10s", fault)
        reports_holding(first, "past", acknowledged(past))
        wait_for(lambda: bool(json.loads(read(first, "pins"))["pins"]), "the pin")
        live = start_old_job(cluster, old, "--job=live", *TINY_JOB)
        wait_for(lambda: len(first.reports("live")) > 2, "reports of the running job")
        files = served(first) | {"live.jsonl": first.get(job_path("live", "reports")).body}
        time.sleep(0.5)  # so that acknowledged events are in a window that is not sealed
        for peer in cluster.peers:
            peer.kill()
        version = subprocess.check_output([old, "--version"], text=True).strip()
        facts = {"version": version, "port": port, "killed_at": time.time(), "live": stop(live)}
    (directory / "served").mkdir()
    for name, content in files.items():
        (directory / "served" / name).write_bytes(content)
    tops = [directory / "served", *(peer.directory for peer in cluster.peers)]
    paths = [path for top in tops for path in top.rglob("*")]
    with tarfile.open(SAMPLES / f"{release}.tar.xz", "x:xz") as archive:
        for path in sorted(paths, key=lambda each: each.stat().st_size):  # copies compress best side by side
            if not LEFT_OUT & set(path.parts):
                archive.add(path, path.relative_to(directory), recursive=False)
    (SAMPLES / f"{release}.json").write_text(json.dumps(facts) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_sample(sys.argv[1], Path(scratch))
