"""A job with more workers than a report has rows for."""

import json
import time
from pathlib import Path

from browser import sees
from local_cluster import Cluster
from selenium import webdriver

WORKERS = 1100
JOB = ("--job=j", "--virtual", "--shape=sharded", f"--workers={WORKERS}", "--rate=100")


def test_every_view_counts_all_workers_and_their_rows_come_on_request(cluster: Cluster, page: webdriver.Chrome) -> None:
    cluster.start("synth", *JOB)
    report = cluster.wait_for_report("j", lambda report: report["complete"] and report["previous"])
    assert (report["focus"], len(report["workers"])) == ({"of": WORKERS}, 1024)

    lines = cluster.run("workers", "--job=j", "--at", report["window"], "--json").stdout.splitlines()
    rows = {row["worker"]: row for row in map(json.loads, lines)}
    assert sorted(rows) == list(range(WORKERS))
    assert sum(row["events"] for row in rows.values()) == report["events"]
    assert all(rows[row["worker"]] == row for row in report["workers"])
    assert len(cluster.run("workers", "--job=j").stdout.splitlines()) == 1 + WORKERS

    assert f"all {WORKERS} workers" in cluster.run("why", "--from", report["window"], "--to", report["window"]).stdout
    page.get(f"{cluster.peers[0].url}/#job=j&at={report['window']}")
    sees(page, "#verdict", "All 1,100 workers")
    sees(page, "#workers", "This report has 1,024 of the job’s 1,100 workers")


def test_workers_that_fall_silent_are_listed_with_their_host_and_replay(cluster: Cluster, tmp_path: Path) -> None:
    job = (*JOB, "--at", int(time.time()) + 3, "--seed=1")
    cluster.start("synth", *job, "--only=0-1091")
    last = cluster.start("synth", *job, "--only=1092-1099")
    whole = cluster.wait_for_report("j", lambda report: report["complete"] and report["previous"])
    last.kill()
    first = cluster.wait_for_report("j", lambda report: report["window"] > whole["window"] and report["missing"])
    report = cluster.wait_for_report("j", lambda report: report["window"] > first["window"])
    assert [entry["worker"] for entry in report["missing"]] == list(range(1092, WORKERS))
    assert all("host" in row for row in report["workers"] if row["worker"] >= 1092)

    bundle = tmp_path / "j.bundle"
    cluster.run("export", "--job=j", "--format=bundle", f"--to={report['window']}", f"--out={bundle}")
    assert "byte-identical" in cluster.run("replay", bundle).stdout
