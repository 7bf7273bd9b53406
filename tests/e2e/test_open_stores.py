"""Open bugs of restores and replaced peers."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import Cluster, Peer, wait_for
from test_backups import restore_old_copies
from test_cells import LOAD
from test_open_drills import open_bug

pytestmark = pytest.mark.soak


def is_healthy(cluster: Cluster) -> bool:
    return cluster.run("status").stdout.startswith("Healthy")


def await_healthy(cluster: Cluster) -> None:
    wait_for(lambda: is_healthy(cluster), "Healthy", 120)


def give_order(cluster: Cluster, order: str, peer: Peer, through: Peer) -> None:
    wait_for(lambda: cluster.run("admin", order, peer.address, "--cluster", through.address).returncode == 0, order)


def back_up(peers: list[Peer]) -> None:
    for peer in peers:
        peer.kill()
    for peer in peers:
        subprocess.run(["cp", "-a", peer.directory, f"{peer.directory}.old"], check=True)
        peer.restart()


def move(peer: Peer, beside: Peer) -> None:
    """Starts the peer on an empty disk, with the other's founders and cell."""
    own = {beside.address: peer.address, str(beside.directory): str(peer.directory)}
    peer.argv = [own.get(word, word) for word in beside.argv]
    peer.restart(wipe=True)


@open_bug(1835)
def test_an_export_has_the_windows_on_both_sides_of_a_hole(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start("synth", "--job", "j", *LOAD)
    first = cluster.wait_for_report("j", lambda report: report["complete"])["window"]
    cluster.wait_for_report("j", lambda report: report["window"] > first + 3)
    for peer in cluster.peers:
        back_up([peer])
        peer.wait_ready()
        copied = time.time()
        cluster.wait_for_report("j", lambda report: report["window"] > copied + 5)
    restore_old_copies(cluster)
    restored = time.time()
    cluster.wait_for_report("j", lambda report: report["window"] > restored + 3 and report["complete"], 90)
    cluster.run("export", "--job", "j", "--out", tmp_path / "all.bundle").check_returncode()
    assert f'"window":{first + 1},' in cluster.run("analyze", tmp_path / "all.bundle", "--json").stdout


@open_bug(2084)
def test_a_restore_waits_for_a_peer_that_was_added_after_the_other_copies(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster") as cluster, Cluster(tmp_path / "spare") as spare:
        cluster.play("--job", "j", *LOAD, "--duration=3s")
        last = cluster.wait_for_report("j", lambda report: report["workers"][0].get("ended"))["window"]
        back_up(cluster.peers)
        for peer in spare.peers:
            peer.kill()
        move(added := spare.peers[0], beside=cluster.peers[0])
        added.wait_ready()
        await_healthy(cluster)
        cluster.play("--job", "j", *LOAD, "--duration=3s")
        wait_for(lambda: added.reports("j", last + 1), "a later report on the new peer")
        added.kill()

        for peer in cluster.peers:
            peer.kill()
            shutil.rmtree(peer.directory)
            shutil.move(f"{peer.directory}.old", peer.directory)
        cluster.run("restore", "--dir", *(peer.directory for peer in cluster.peers)).check_returncode()
        for peer in cluster.peers:
            peer.restart()
        waits = f"reports wait for {added.address}"
        wait_for(lambda: waits in cluster.run("status").stdout or is_healthy(cluster), "the restore", 120)
        assert waits in cluster.run("status").stdout


@open_bug(2080)
def test_a_replaced_peer_joins_its_own_cell_though_a_founder_has_moved(tmp_path: Path) -> None:
    """It is a race, so peers are replaced ten times."""
    with Cluster(tmp_path, 4, ["--segment-bytes", "100MB"], cells=2) as cluster:
        (moved, *staying), others = cluster.peers[:4], cluster.peers[4:]
        await_healthy(cluster)
        for peer, through in (moved, staying[0]), (others[3], others[0]):
            give_order(cluster, "drain", peer, through)
            give_order(cluster, "remove", peer, through)
            peer.kill()
        move(moved, beside=others[0])
        moved.wait_ready()
        await_healthy(cluster)
        others[2].kill()
        give_order(cluster, "remove", others[2], others[0])
        for peer in staying[:2] * 5:
            await_healthy(cluster)
            peer.restart(wipe=True)
            peer.wait_ready()
            assert peer.get("/api/v1/status").json()["cell"] == 1
