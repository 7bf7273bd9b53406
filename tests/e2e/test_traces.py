"""Trace files and the cluster give one analysis: feed, analyze, export and replay."""

import ctypes
import gzip
import json
import os
import re
import struct
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, Json, free_ports

TRACES = ROOT / "tests" / "data" / "traces"
EXAMPLES = ROOT / "tests" / "data" / "examples"
RECORDED = [
    "flink-straggler",
    "flink-hot-key",
    "flink-healthy",
    "lammps-straggler",
    "lammps-skew",
    "lammps-slow-link",
    "lammps-healthy",
]
# What a report says of where and when it stands in its job's chain.
PLACE = {"job", "generation", "window", "start_ms", "end_ms", "previous", "digest", "state"}


def trace(name: str) -> Path:
    return TRACES / name / "trace.jsonl.gz"


def holdup(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(BINARY), *map(str, arguments)], capture_output=True, text=True, timeout=300)


def analyze(path: Path) -> list[Json]:
    result = holdup("analyze", path, "--json")
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def analysis(reports: list[Json]) -> list[Json]:
    """An incident is named after its first window, so each name gives way to its rank."""
    text = json.dumps([{field: value for field, value in report.items() if field not in PLACE} for report in reports])
    for rank, incident in enumerate(dict.fromkeys(re.findall(r'"incident": "\d+"', text))):
        text = text.replace(incident, f'"incident": {rank}')
    return list(json.loads(text))


def published(cluster: Cluster, job: str, first: int, count: int) -> list[Json]:
    cluster.wait_for_report(job, lambda report: report["window"] >= first + count - 1)
    return cluster.reports(job, first)[:count]


def assert_true_verdicts(name: str, reports: list[Json]) -> None:
    (truth,) = json.loads((TRACES / name / "truth.json").read_text())["intervals"]
    expected = {field: value for field, value in truth.items() if not field.endswith("_ns")}
    for report in reports[3:8]:
        if expected["kind"] == "none":
            assert report["verdict"]["kind"] in ("none", "slow_operator"), name
        else:
            assert {field: report["verdict"].get(field) for field in expected} == expected, name


@pytest.mark.parametrize("peers, delay", [(3, "0s"), (5, "3s")])
def test_fed_traces_get_the_true_verdict_and_the_analysis_of_the_file(tmp_path: Path, peers: int, delay: str) -> None:
    expected = {name: analyze(trace(name)) for name in RECORDED}
    with Cluster(tmp_path / "cluster", peers=peers) as cluster:
        at = int(time.time()) + 3
        feeders = []
        for name in RECORDED:
            workers = len(expected[name][0]["workers"])
            feed = ["feed", trace(name), "--job", name, "--at", at, "--acks", tmp_path / name, "--only"]
            feeders.append(cluster.start(*feed, f"0-{workers // 2 - 1}"))
            feeders.append(cluster.start(*feed, f"{workers // 2}-{workers - 1}", "--delay", delay))
        assert [feeder.wait(120) for feeder in feeders] == [0] * len(feeders)

        for name in RECORDED:
            reports = published(cluster, name, at, len(expected[name]))
            assert analysis(reports) == analysis(expected[name]), name
            assert_true_verdicts(name, reports)
            acknowledged: Counter[tuple[int, int]] = Counter()
            for line in map(json.loads, (tmp_path / name).read_text().splitlines()):
                acknowledged[line["window"], line["worker"]] += line["events"]
            reported = Counter({(r["window"], w["worker"]): w["events"] for r in reports for w in r["workers"]})
            assert acknowledged == reported, name


def write_awkward_trace(path: Path) -> None:
    """LAMMPS for three seconds, with a clock that is off, a restart, a gap, and a worker that falls silent."""
    origin = 1_800_000_000 * 10**9
    events = [json.loads(line) for line in gzip.open(trace("lammps-healthy"))]
    kept = [e for e in events if e["t"] < origin + (1_950_000_000 if e["worker"] == 5 else 3 * 10**9)]
    kept.append({"t": origin + 1_250_000_000, "worker": 2, "ev": "end"})
    kept.append({"t": origin + 1_500_000_000, "worker": 3, "ev": "lost", "events": 7})
    kept += [{"t": origin + 3 * 10**9, "worker": worker, "ev": "end"} for worker in range(8) if worker != 5]
    for event in kept:
        event["t"] += 40_000_000 * (event["worker"] == 1)
    names: list[Json] = [{"worker": 0, "ev": "name", "name": 'rank "0"', "process": "lmp-é", "host": "a\\b"}]
    path.write_text("".join(json.dumps(line) + "\n" for line in names + sorted(kept, key=lambda e: int(e["t"]))))


@pytest.fixture(scope="module")
def fed_twice(shared_cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> list[Json]:
    """The reports of job `twice`, whose first generation is the awkward trace and whose second is an example."""
    awkward = tmp_path_factory.mktemp("traces") / "awkward.jsonl"
    write_awkward_trace(awkward)
    expected = analyze(awkward)
    assert not any("fate" in report for report in expected)
    expected[-1]["fate"] = "down"  # only a cluster sees that the silent worker's process is still there
    assert shared_cluster.run("feed", awkward, "--job", "twice").returncode == 0
    first = shared_cluster.wait_for_report("twice")["window"]
    assert analysis(published(shared_cluster, "twice", first, len(expected))) == analysis(expected)

    assert shared_cluster.run("feed", EXAMPLES / "lost-send.jsonl", "--job", "twice").returncode == 0
    shared_cluster.wait_for_report(
        "twice", lambda r: r["generation"] == 2 and all(w.get("ended") for w in r["workers"])
    )
    return shared_cluster.reports("twice")


@pytest.mark.parametrize("skipped", [0, 2])
def test_exports_give_the_published_reports(
    shared_cluster: Cluster, fed_twice: list[Json], tmp_path: Path, skipped: int
) -> None:
    time_range = ["--from", fed_twice[skipped]["window"]] if skipped else []
    for form, name in [("bundle", "kept.bundle"), ("jsonl", "kept.jsonl.gz")]:
        result = shared_cluster.run("export", "--job", "twice", "--format", form, "--out", tmp_path / name, *time_range)
        assert result.returncode == 0, result.stderr
        assert analyze(tmp_path / name) == fed_twice[skipped:]
    assert holdup("replay", tmp_path / "kept.bundle").returncode == 0


def test_perfetto_export_shows_the_chosen_workers(shared_cluster: Cluster, fed_twice: list[Json]) -> None:
    second = fed_twice[1]["window"]
    choice = ["--workers", "0,4", "--from", second, "--to", second]
    result = shared_cluster.run("export", "--job", "twice", "--format", "perfetto", "--out", "-", *choice)
    events = json.loads(result.stdout)["traceEvents"]
    threads = {event["args"]["name"] for event in events if event["name"] == "thread_name"}
    assert threads == {"verdict", "critical path", 'worker 0: rank "0"', "worker 4"}
    leaving, arriving = ({e["bind_id"] for e in events if e.get(end)} for end in ("flow_out", "flow_in"))
    assert leaving and leaving == arriving


def test_perfetto_export_is_the_same_from_a_file_and_a_pipe() -> None:
    bundle = ROOT / "tests" / "data" / "formats" / "version-1.bundle"
    export = [str(BINARY), "export", "--format=perfetto", "--out=-", "--trace"]
    from_file = subprocess.check_output([*export, str(bundle)], timeout=60)
    assert any(event["name"] == "enrich" for event in json.loads(from_file)["traceEvents"])
    assert subprocess.check_output([*export, "-"], input=bundle.read_bytes(), timeout=60) == from_file


def test_a_failed_export_leaves_the_old_file(shared_cluster: Cluster, fed_twice: list[Json], tmp_path: Path) -> None:
    out = tmp_path / "kept.bundle"
    precious = (ROOT / "tests/data/formats/version-1.bundle").read_bytes()
    out.write_bytes(precious)
    result = shared_cluster.run("export", "--job", "other", "--out", out)
    assert result.returncode == 2 and "twice" in result.stderr
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [precious]


@pytest.mark.parametrize(
    "first",
    [{"ev": "output"}, {"ev": "send", "to": 0, "ch": 0, "seq": 0}, {"ev": "recv", "from": 0, "ch": 0, "seq": 0}],
)
def test_a_worker_that_restarts_with_any_event_is_not_listed(tmp_path: Path, first: Json) -> None:
    run, end = {"ev": "run", "op": "work"}, {"ev": "end"}
    events = [(0, run), (1440, end), (1441, first), (1700, run), (3500, end)]
    lines = [json.dumps({"t": (1_800_000_000_000 + ms) * 10**6, "worker": 0, **event}) for ms, event in events]
    (tmp_path / "job.jsonl").write_text("\n".join(lines))
    assert [report["missing"] for report in analyze(tmp_path / "job.jsonl")] == [[]] * 4


def test_feeding_sealed_windows_says_so(shared_cluster: Cluster, fed_twice: list[Json]) -> None:
    result = shared_cluster.run("feed", EXAMPLES / "lost-send.jsonl", "--job", "twice", "--at", fed_twice[0]["window"])
    assert result.returncode == 1 and " 0 acknowledged" in result.stdout and "not every event" in result.stderr


def test_feeding_with_no_cluster_fails_at_once() -> None:
    result = holdup("feed", EXAMPLES / "ping-pong.jsonl", "--job", "j", "--cluster", f"127.0.0.1:{free_ports(1)}")
    assert result.returncode == 2 and "cannot reach the cluster" in result.stderr
    assert result.stderr.count("127.0.0.1") == 1


def test_replay_refuses_a_damaged_bundle(tmp_path: Path) -> None:
    bundle = tmp_path / "a.bundle"
    assert holdup("export", "--trace", EXAMPLES / "ping-pong.jsonl", "--out", bundle).returncode == 0
    assert "byte-identical" in holdup("replay", bundle).stdout
    bundle.write_bytes(bundle.read_bytes()[:-20])
    result = holdup("replay", bundle)
    assert result.returncode == 2 and "truncated" in result.stderr


def doctored(bundle: bytes, old: bytes, new: bytes) -> bytes:
    """The bundle with some text replaced by as much other text, and with checksums that match it."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
    head = struct.Struct("<BIQ")
    result, checksum = bundle[:12], 0
    while len(result) < len(bundle):
        kind, size, _ = head.unpack_from(bundle, len(result))
        start = len(result) + head.size
        payload = bundle[start:][:size].replace(old, new)
        checksum = xxh3(payload, size, checksum + kind)
        result += head.pack(kind, size, checksum) + payload
    return result


@pytest.mark.parametrize(
    "old, new, said",
    [(b'"events":80', b'"events":81', "differs in: events"), (b'"engine":9', b'"engine":8', "Engine 8")],
)
def test_replay_says_what_differs(tmp_path: Path, old: bytes, new: bytes, said: str) -> None:
    bundle = tmp_path / "a.bundle"
    assert holdup("export", "--trace", EXAMPLES / "ping-pong.jsonl", "--out", bundle).returncode == 0
    bundle.write_bytes(doctored(bundle.read_bytes(), old, new))
    result = holdup("replay", bundle)
    assert result.returncode == 1 and said in result.stdout, result


@pytest.mark.parametrize(
    "head, name",
    [
        ('{\n  "data": [\n    {"traceID": "1", "spans": []}\n  ]\n}', "a Jaeger trace"),
        ('[\n{"name": "a", "ph": "X", "ts": 1},\n', "a Chrome trace"),
        ('{"traceEvents": []}', "a Chrome trace"),
        ('{\n  "schemaVersion": 1,\n  "deviceProperties": [],\n  "traceEvents": []\n}', "a Kineto"),
        ("\x03BOTF2\x00\x03\x02", "an OTF2 archive"),
        ('{"t":1,"worker":0,"ev":"run","op":"traceEvents"', "cut short"),
    ],
)
def test_another_tools_trace_is_refused_by_name(tmp_path: Path, head: str, name: str) -> None:
    (tmp_path / "trace").write_text(head)
    result = holdup("analyze", tmp_path / "trace")
    assert result.returncode == 2 and name in result.stderr


def test_a_short_trace_of_the_most_workers_takes_little_memory_on_many_threads(tmp_path: Path) -> None:
    events = [{"t": (1_800_000_000 + second) * 10**9, "worker": 16383, "ev": "output"} for second in (0, 15)]
    (tmp_path / "trace").write_text("".join(json.dumps(event) + "\n" for event in events))
    with subprocess.Popen([BINARY, "analyze", tmp_path / "trace", "--threads=16"], stdout=subprocess.DEVNULL) as run:
        _, status, usage = os.wait4(run.pid, 0)
    assert status == 0 and usage.ru_maxrss < 1536 * 1024
