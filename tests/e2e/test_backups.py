"""Backups that were taken one peer at a time, in any order, are restored as the manual says."""

import re
import shutil
import subprocess
import time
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
        assert cluster.run("restore", "--dir", *(peer.directory for peer in cluster.peers)).returncode == 0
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

        # The restore is over, so a power cut leaves nobody waiting for a dead peer.
        for peer in cluster.peers:
            peer.kill()
        for peer in cluster.peers[:-1]:
            peer.restart()
        members[0].wait_ready()
        assert "reports wait for" not in cluster.run("status").stdout


def restore_old_copies(cluster: Cluster) -> None:
    for peer in cluster.peers:
        peer.kill()
    for peer in cluster.peers:
        shutil.rmtree(peer.directory)
        shutil.move(f"{peer.directory}.old", peer.directory)
        assert cluster.run("restore", "--dir", peer.directory).returncode == 0
    for peer in cluster.peers:
        peer.restart()
    wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "Healthy", 180)


def test_members_that_were_copied_in_turn_need_no_other_order(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster") as cluster:
        job = cluster.start("synth", "--job=j", "--virtual", "--workers=2", "--rate=100")
        cluster.wait_for_report("j")
        for peer in cluster.peers:
            published = peer.reports("j")
            peer.kill()
            subprocess.run(["cp", "-a", peer.directory, f"{peer.directory}.old"], check=True)
            peer.restart()
            peer.wait_ready()
        job.kill()

        restore_old_copies(cluster)
        for peer in cluster.peers:
            assert peer.reports("j")[: len(published)] == published


def test_running_jobs_go_on_though_no_copy_has_all_of_their_last_events(tmp_path: Path) -> None:
    """The first window after the restore has messages that were sent in the window before it."""
    jobs = ["a", "b", "c", "d"]
    with Cluster(tmp_path / "cluster") as cluster:

        def await_complete_reports(after: float) -> None:
            for job in jobs:
                cluster.wait_for_report(job, lambda report: report["window"] > after and report["complete"], 90)

        for job in jobs:
            cluster.start("synth", f"--job={job}", "--workers=2", "--rate=100", "--fault=network:worker=1,delay=300ms")
        for peer in cluster.peers:
            await_complete_reports(time.time() + 2)
            published = {job: peer.reports(job) for job in jobs}
            peer.kill()
            subprocess.run(["cp", "-a", peer.directory, f"{peer.directory}.old"], check=True)
            peer.restart()
            peer.wait_ready()

        restore_old_copies(cluster)
        await_complete_reports(time.time())
        for job in jobs:
            assert cluster.peers[0].reports(job)[: len(published[job])] == published[job]

        # An export of all has the first window, or says that it has not.
        done = cluster.run("export", "--job=a", "--out", tmp_path / "all.bundle")
        assert done.returncode == 0, done.stderr
        begins = int(re.findall(r"windows? (\d+)", done.stderr)[0])
        assert begins == published["a"][0]["window"] or "export again with --to" in done.stderr, done.stderr


def test_only_the_directories_of_stopped_peers_are_restored(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster") as cluster:
        stopped, running = cluster.peers[:2]
        stopped.kill()
        for wrong, reason in (running.directory, "is in use"), (tmp_path / "absent", "is not a peer's directory"):
            refused = cluster.run("restore", "--dir", stopped.directory, wrong)
            assert refused.returncode != 0 and reason in refused.stderr
        assert not list(tmp_path.glob("**/restored")) and not (tmp_path / "absent").exists()
