"""`holdup accept`, from the command to the report and its replay."""

from pathlib import Path

from local_cluster import Cluster, Json

SMALL_JOB = ("--virtual", "--seed=1", "--workers", 8, "--rate", 5000)


def is_harmed(report: Json) -> bool:
    return bool(report["health"]["state"] == "slower" and report["verdict"].get("confirmed"))


def test_an_accepted_pace_is_the_usual_and_replays_the_same(cluster: Cluster, tmp_path: Path) -> None:
    refused = cluster.run("accept", "--job", "dearer")
    assert refused.returncode == 2 and "no job" in refused.stderr

    cluster.start("synth", "--job", "dearer", *SMALL_JOB, "--fault", "straggler:worker=5,factor=4,at=6s")
    harmed = cluster.wait_for_report("dearer", is_harmed)
    done = cluster.run("accept", "--job", "dearer")
    assert done.returncode == 0 and "now its usual" in done.stdout, done.stderr

    accepted = cluster.wait_for_report("dearer", lambda report: report.get("accepted", False))
    later = cluster.wait_for_report("dearer", lambda report: report["window"] >= accepted["window"] + 6)
    assert later["verdict"]["standing"] and later["verdict"]["incident"] != harmed["verdict"]["incident"]
    assert "accepted" not in later

    for name in ("job.bundle", "job.jsonl"):
        span = ("--from", harmed["window"], "--to", later["window"])
        assert cluster.run("export", "--job", "dearer", *span, "--out", tmp_path / name).returncode == 0
        analyzed = cluster.run("analyze", tmp_path / name, "--json").stdout
        assert analyzed.count('"accepted":true') == 1 and later["digest"] in analyzed
