"""No command takes reports that have aged out for reports of a healthy job."""

from pathlib import Path

from local_cluster import Cluster, wait_for


def test_a_range_that_begins_among_aged_out_reports_gets_no_all_clear(tmp_path: Path) -> None:
    def first_kept() -> int:
        return min(int(peer.get("/api/v1/jobs").json()["jobs"][0]["first"]) for peer in cluster.peers)

    with Cluster(tmp_path, options=["--report-bytes=64KB"]) as cluster:
        cluster.start("synth", "--virtual", "--seed=1", "--job=j", "--workers=32", "--rate=300")
        began: int = cluster.wait_for_report("j")["window"]
        wait_for(lambda: all(peer.reports("j") for peer in cluster.peers), "every peer to have a report")
        wait_for(lambda: first_kept() > began, "a report to age out", 120)
        why, incidents = (cluster.run(command, "--job=j", "--from", began) for command in ("why", "incidents"))
        assert why.returncode in (1, 3) and "aged out" in " ".join(why.stdout.split()), why
        assert incidents.returncode == 2 and "aged out" in incidents.stderr, incidents
        assert "aged out" not in cluster.run("why", "--job=j", "--last=2s").stdout

        of_all_jobs = cluster.run("incidents", "--json", "--from", began, "--to", began)
        assert of_all_jobs.returncode == 2 and "aged out" in of_all_jobs.stderr, of_all_jobs


def test_a_job_that_began_after_a_range_has_lost_none_of_it(cluster: Cluster) -> None:
    cluster.start("synth", "--virtual", "--seed=1", "--job=j", "--workers=2", "--rate=300")
    began = cluster.wait_for_report("j")["window"]
    done = cluster.run("incidents", "--json", "--from", began - 20, "--to", began - 10)
    assert (done.returncode, done.stdout) == (0, "") and "aged out" not in done.stderr
