"""What `status` and `why` say is in the way of a late report."""

from pathlib import Path

from local_cluster import Cluster, wait_for


def test_a_full_budget_is_named_and_the_workers_are_not(tmp_path: Path) -> None:
    with Cluster(tmp_path, options=["--segment-bytes", "8MB"]) as cluster:
        cluster.start("synth", "--virtual", "--seed=1", "--job=j", "--workers=16", "--rate=100000")
        wait_for(lambda: sum(not report["complete"] for report in cluster.reports("j")) >= 3, "partial reports")
        assert "Degraded" in cluster.run("status").stdout
        for command in ("status", "why"):
            said = " ".join(cluster.run(command).stdout.split())
            assert "room for its events on peer" in said, said
            assert "workers 0" not in said and "all 16 workers" not in said, said


def test_a_disk_that_fails_unused_is_not_healthy_until_it_works(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        failed, other = cluster.peers[:2]

        def says(words: str) -> bool:
            return words in " ".join(cluster.run("status", "--cluster", other.url).stdout.split())

        wait_for(lambda: says("Healthy"), "Healthy")
        away = failed.directory.rename(tmp_path / "away")
        wait_for(lambda: says(f"{failed.address} is not ready: a test write"), "the failure to show", 20)
        assert not says("Healthy")
        away.rename(failed.directory)
        wait_for(lambda: says("Healthy"), "Healthy again")
