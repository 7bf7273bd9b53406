"""Backups that were taken one peer at a time, in any order, are restored as the manual says."""

import shutil
import subprocess
from pathlib import Path

from local_cluster import Cluster, Json, Peer, job_path, wait_for


def test_peers_that_were_copied_after_the_members_keep_their_events_and_reports(tmp_path: Path) -> None:
    def run_job(name: str, *options: str) -> None:
        cluster.run("synth", f"--job={name}", "--virtual", "--workers=4", "--rate=500", "--duration=4s", *options)

    def back_up(peers: list[Peer]) -> None:
        for peer in peers:
            peer.kill()
        for peer in peers:
            subprocess.run(["cp", "-a", peer.directory, f"{peer.directory}.old"], check=True)
            peer.restart()
        wait_healthy()

    def wait_healthy() -> None:
        wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "Healthy", 90)

    def whole_history() -> list[Json]:
        wait_for(lambda: not members[0].get("/api/v1/status").json()["jobs"][0]["running"], "the job to close")
        head = members[0].get("/api/v1/status").json()["jobs"][0]["published"]
        wait_for(lambda: all(peer.reports("j", head) for peer in cluster.peers), "the last report on every peer")
        return cluster.reports("j")

    def export() -> str:
        done = cluster.run("export", "--job=j", "--from", first, "--to", last, "--format=jsonl", "--out=-")
        assert done.returncode == 0, done.stderr
        return done.stdout

    with Cluster(tmp_path / "cluster", peers=5) as cluster:
        members, others = cluster.peers[:3], cluster.peers[3:]
        run_job("j")
        last: int = cluster.wait_for_report("j", lambda report: report["workers"][0].get("ended"))["window"]
        first: int = cluster.reports("j")[0]["window"]
        history, events = whole_history(), export()
        back_up(members)
        run_job("j", "--fault=straggler:worker=1,factor=6")
        cluster.wait_for_report("j", lambda each: each["window"] > last and each["workers"][0].get("ended"))
        published = whole_history()
        assert published[: len(history)] == history
        back_up(others)

        for peer in cluster.peers:
            peer.kill()
        for peer in cluster.peers:
            shutil.rmtree(peer.directory)
            shutil.move(f"{peer.directory}.old", peer.directory)
        for peer in members:
            peer.restart()
        wait_for(lambda: f"reports wait for {others[0].address}" in cluster.run("status").stdout, "a word on the wait")
        for peer in others:
            peer.restart()
        wait_healthy()
        assert export() == events
        for peer in cluster.peers:
            assert peer.reports("j") == published
            assert peer.get(job_path("j", "incidents")).json()["incidents"][0]["from"] > last

        # The copies are the originals now, so a power cut leaves nobody waiting for a dead peer.
        for peer in cluster.peers:
            peer.kill()
        for peer in cluster.peers[:-1]:
            peer.restart()
        members[0].wait_ready()
        assert "reports wait for" not in cluster.run("status").stdout
