"""Readers leave a peer its cores, and get what they ask for compressed."""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, cpu_seconds, job_path

GZIP = {"Accept-Encoding": "gzip"}
READERS = 16


def test_many_readers_of_a_history_take_little_more_than_one_core(cluster: Cluster) -> None:
    cluster.play("--job=j", "--virtual", "--seed=1", "--workers=400", "--rate=200", "--duration=3s")
    cluster.wait_for_report("j", lambda report: report["workers"][0].get("ended"))
    peer = cluster.peers[0]
    assert peer.pid and peer.get(job_path("j", "latest"), GZIP).body.startswith(b"\x1f\x8b")

    def read_until(deadline: float) -> None:
        while time.monotonic() < deadline:
            assert peer.get(job_path("j", "reports"), GZIP).status == 200

    began, used = time.monotonic(), cpu_seconds(peer.pid)
    with ThreadPoolExecutor(READERS) as readers:
        list(readers.map(read_until, [began + 3] * READERS))
    assert (cpu_seconds(peer.pid) - used) / (time.monotonic() - began) < 1.5
