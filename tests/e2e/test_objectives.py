"""Objectives and labels, from the command and the job to a real Prometheus's alerts."""

import json
import re
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from local_cluster import Cluster, Json, job_path, wait_for
from local_prometheus import RULES, ask, scraping

SMALL_JOB = ("--virtual", "--seed=1", "--workers", 8, "--rate", 5000)
OWNER = 'pay "ments" {{ $value }} \\ é'


def limits(report: Json) -> dict[str, float]:
    return {each["name"]: each["limit"] for each in report.get("objectives", [])}


def has_limits(generation: int, **wanted: float) -> Callable[[Json], bool]:
    return lambda report: report["generation"] == generation and limits(report) == wanted


def test_a_slowdown_within_the_objectives_does_not_page_and_a_breach_does(cluster: Cluster, tmp_path: Path) -> None:
    cluster.environment |= {"HOLDUP_OBJECTIVES": "throughput=1,for=3s", "HOLDUP_LABELS": f"tier=1,owner={OWNER}"}
    cluster.start("synth", "--job=orders", *SMALL_JOB, "--fault=straggler:worker=5,factor=4,at=6s")
    with scraping(cluster, tmp_path) as prometheus:

        def pages() -> list[Json]:
            return [each["metric"] for each in ask(prometheus, 'ALERTS{severity="critical",alertstate="firing"}')]

        slower = cluster.wait_for_report(
            "orders", lambda report: report["health"]["state"] == "slower" and report["verdict"].get("confirmed")
        )
        cluster.wait_for_report("orders", lambda report: report["window"] >= slower["window"] + 5)
        harm = wait_for(lambda: ask(prometheus, "max(max_over_time(holdup_harmed_seconds[5m]))"), "a scrape")
        assert harm[0]["value"][1] == "0" and pages() == []
        assert "throughput at least 1 records/s: met" in cluster.run("why").stdout

        assert cluster.run("objectives", "throughput=1e9", "for=3s").returncode == 0
        (page,) = wait_for(pages, "a page")
        wanted = {"job_name": "orders", "tier": "1", "owner": OWNER, "kind": "slow_worker", "host": "host-0"}
        assert page.items() >= wanted.items() and "instance" not in page
        assert "BREACHED for" in cluster.run("why").stdout

        metrics = wait_for(lambda: re.search("(?s).*paging.*", cluster.peers[0].get("/metrics").body.decode()), "it")[0]
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
        used = set(re.findall(r"\bholdup_\w+", RULES.read_text()))
        assert used and used <= set(re.findall(r"(?m)^holdup_\w+", metrics))

        assert cluster.run("objectives", "--clear").returncode == 0
        wait_for(lambda: pages() == [], "the page to end")


def test_objectives_outlast_crashes_and_relaunches_and_replay_the_same(cluster: Cluster, tmp_path: Path) -> None:
    cluster.environment |= {"HOLDUP_OBJECTIVES": "progress=1m,latency=soon\x1b[2J", "HOLDUP_LABELS": "tier=1,job=x"}
    job = cluster.start("synth", "--job=orders", *SMALL_JOB)
    first = cluster.wait_for_report("orders")
    assert limits(first) == {"progress": 60} and first["labels"] == {"tier": "1"}
    said = cluster.run("why", "--from", first["window"]).stdout
    assert "Ignored in HOLDUP_OBJECTIVES: latency=soon\\x1b[2J" in said and "Ignored in HOLDUP_LABELS: job=x" in said

    done = cluster.run("objectives", "--job=orders", "backlog=10000", "latency=2s", "for=30s")
    assert done.returncode == 0 and "latency at most 2 s" in done.stdout, done.stderr
    cluster.wait_for_report("orders", has_limits(1, backlog=10000, latency=2))
    cluster.peers[0].restart(wipe=True)
    job.send_signal(signal.SIGINT)
    job.wait()
    cluster.start("synth", "--job=orders", *SMALL_JOB)
    assert limits(cluster.wait_for_report("orders", lambda report: report["generation"] == 2)) == {
        "backlog": 10000,
        "latency": 2,
    }
    cluster.peers[0].wait_ready()
    terms = cluster.peers[0].get(job_path("orders", "objectives")).json()
    assert terms == json.loads(cluster.run("objectives", "--json").stdout) and terms["for_s"] == 30

    assert "no objectives" in cluster.run("objectives", "none").stdout
    cluster.wait_for_report("orders", has_limits(2))
    cluster.run("objectives", "--clear")
    last = cluster.wait_for_report("orders", has_limits(2, progress=60))
    for name in ("job.bundle", "job.jsonl"):
        span = ("--from", first["window"], "--to", last["window"])
        assert cluster.run("export", "--job=orders", *span, "--out", tmp_path / name).returncode == 0
        assert last["digest"] in cluster.run("analyze", tmp_path / name, "--json").stdout
    assert cluster.run("replay", tmp_path / "job.bundle").returncode == 0


def test_the_command_refuses_a_bad_value_before_it_asks_the_cluster(cluster: Cluster) -> None:
    for items, complaint in (
        (["latency=2x"], "'2x' is not a duration"),
        (["speed=3"], "the names are latency"),
        (["for=30s"], "needs an objective"),
        (["latency=1s", "--clear"], "excludes"),
        ([""], "empty"),
        (["latency=1s"], "no job"),
    ):
        refused = cluster.run("objectives", "--job=orders", *items)
        assert refused.returncode == 2 and complaint in refused.stderr, refused.stderr
