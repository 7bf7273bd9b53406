"""Elastic traces and `synth --elastic`, through every view."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import gzip
import json
import subprocess
from pathlib import Path

import pytest
from browser import sees
from local_cluster import BINARY, ROOT, Cluster, Json, wait_for
from selenium import webdriver
from selenium.webdriver.common.by import By

ELASTIC = {"ev": "job", "elastic": True}
START = 1_800_000_000 * 10**9
STRAGGLER = 2_000_000_042


def holdup(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(BINARY), *map(str, arguments)], capture_output=True, text=True, timeout=120)


def write(path: Path, *lines: Json) -> Path:
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


def analyze(path: Path) -> list[Json]:
    return [json.loads(line) for line in holdup("analyze", path, "--json").stdout.splitlines()]


def life(worker: int, first_s: float, last_s: float, last: str = "end") -> list[Json]:
    return [
        {"t": START + int(first_s * 1e9), "worker": worker, "ev": "run", "op": "work"},
        {"t": START + int(last_s * 1e9), "worker": worker, "ev": last},
    ]


def numbers(report: Json) -> list[int]:
    return [row["worker"] for row in report["workers"]]


@pytest.fixture
def sparse(tmp_path: Path) -> Path:
    """A recording with a straggler, whose worker w is now 2,000,000,000 + 7w."""
    with gzip.open(ROOT / "tests/data/traces/flink-straggler/trace.jsonl.gz") as recording:
        events = [json.loads(line) for line in recording]
    for event in events:
        event.update({key: 2_000_000_000 + 7 * event[key] for key in ("worker", "to", "from", "on") if key in event})
    return write(tmp_path / "sparse.jsonl", ELASTIC, *events)


def test_a_worker_exists_only_from_its_first_event_until_its_end(tmp_path: Path) -> None:
    year = 365 * 24 * 3600
    lives = [*life(7, 0.1, 1.5), *life(2**31 - 1, 1.2, 2.5), *life(7, year, year + 0.5)]
    trace = write(tmp_path / "trace.jsonl", ELASTIC, *lives)
    reports = analyze(trace)
    assert list(map(numbers, reports)) == [[7], [7, 2**31 - 1], [2**31 - 1], [7]]
    assert all(report["complete"] and report["elastic"] for report in reports)
    assert holdup("export", "--trace", trace, "--out", tmp_path / "export.jsonl").returncode == 0
    assert analyze(tmp_path / "export.jsonl") == reports


def test_windows_in_which_a_worker_is_lost_are_reported_though_nobody_runs(tmp_path: Path) -> None:
    reports = analyze(write(tmp_path / "trace.jsonl", ELASTIC, *life(7, 0.1, 1.5, "wait"), *life(9, 4.2, 4.5)))
    assert [[gap["worker"] for gap in report["missing"]] for report in reports] == [[], [7], [7], [7], [7]]


@pytest.mark.parametrize(
    "lines, complaint",
    [
        (life(20_000, 0, 1), 'unless the first line is {"ev":"job","elastic":true}'),
        ([ELASTIC, *life(2**31, 0, 1)], "numbered 0 to 2147483647"),
        ([*life(0, 0, 1), ELASTIC], ":3: a job can only be called elastic in the first line"),
        ([{"ev": "job", "elastic": "yes"}], "must be true or false"),
        ([ELASTIC, *life(0, 0, 9000)], "nothing happens for 150 minutes"),
    ],
)
def test_a_bad_elastic_trace_is_refused(tmp_path: Path, lines: list[Json], complaint: str) -> None:
    result = holdup("analyze", write(tmp_path / "trace.jsonl", *lines))
    assert result.returncode == 2 and complaint in result.stderr


def test_exports_keep_the_numbers(sparse: Path, tmp_path: Path) -> None:
    export, bundle, perfetto = (tmp_path / f"export.{extension}" for extension in ("jsonl", "bundle", "json"))
    for source, target in (sparse, export), (sparse, export), (export, bundle):
        assert holdup("export", "--trace", source, "--out", target).returncode == 0
    assert json.loads(export.read_text().partition("\n")[0]) == ELASTIC
    assert analyze(export) == analyze(sparse)
    assert f"worker {STRAGGLER} (enrich)" in holdup("analyze", export).stdout
    assert "All 9 reports are byte-identical" in holdup("replay", bundle).stdout
    assert holdup("export", "--trace", bundle, "--out", perfetto, "--workers", STRAGGLER).returncode == 0
    events = json.loads(perfetto.read_text())["traceEvents"]
    tracks = [event["args"]["name"] for event in events if event["name"] == "thread_name"]
    assert tracks == ["verdict", "critical path", f"worker {STRAGGLER}: enrich 3/4"]


def test_the_page_finds_workers_by_their_numbers(sparse: Path, tmp_path: Path, page: webdriver.Chrome) -> None:
    holdup("analyze", sparse, "--html", tmp_path / "page.html")
    page.get(f"file://{tmp_path}/page.html#at=1800000006")
    sees(page, "#evidence", f"Worker {STRAGGLER} beside comparable ones")
    page.find_element(By.CSS_SELECTOR, '[data-worker="2000000007"]').click()
    sees(page, "#workers", "Worker 2000000007 · source")


def test_a_fed_trace_is_judged_as_analyze_judges_it(sparse: Path, shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster = shared_cluster
    offline = analyze(sparse)
    feed = cluster.start("feed", sparse, "--job", "fed")
    # The gauge is left out once the last report is old.
    wait_for(lambda: b'holdup_workers{job_name="fed"} 12\n' in cluster.peers[0].get("/metrics").body, "the gauge")
    assert feed.wait(120) == 0
    wait_for(lambda: all(len(peer.reports("fed")) == len(offline) for peer in cluster.peers), "all the reports")
    for live, wanted in zip(cluster.reports("fed"), offline):
        for field in "elastic", "missing", "events", "path", "workers", "health":
            assert live[field] == wanted[field]
        assert live["verdict"]["text"] == wanted["verdict"]["text"]
    assert f"worker {STRAGGLER}" in cluster.run("incidents", "--job", "fed").stdout
    first = cluster.reports("fed")[0]["window"]
    assert cluster.run("export", "--job", "fed", "--from", first, "--out", tmp_path / "fed.bundle").returncode == 0
    assert holdup("replay", tmp_path / "fed.bundle").returncode == 0


@pytest.mark.parametrize("options", [(), ("--coordinator",)])
def test_synth_scales_and_loses_an_executor(shared_cluster: Cluster, options: tuple[str, ...]) -> None:
    job = "tasks" + "".join(options)
    script = ("--workers", 2, "--scale", "4@2s,1@12s", "--fault", "lost:worker=3000,at=4s")
    synth = shared_cluster.start("synth", "--job", job, "--elastic", *script, *options)
    shared_cluster.wait_for_report(job, lambda report: numbers(report) == [0, 1000, 2000, 3000, 4000])
    named = shared_cluster.wait_for_report(job, lambda report: report["verdict"]["kind"] == "silent_worker")
    assert (named["verdict"]["worker"], named["verdict"]["process"]) == (3000, "executor-3")
    last = shared_cluster.wait_for_report(
        job, lambda report: report["window"] > named["window"] and 2000 not in numbers(report)
    )
    assert last["generation"] == 1 and {gap["worker"] for gap in last["missing"]} <= {3000}
    synth.terminate()
    assert synth.wait(60) == 0
