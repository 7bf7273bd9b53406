"""The Java binding, and its example."""

import json
import os
import shutil
import subprocess
import time
import zipfile
from collections.abc import Mapping
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, free_ports
from matching import records_by_worker
from on_and_off import assert_fails_alike

pytestmark = pytest.mark.xdist_group("java")
JAR = ROOT / "build/holdup.jar"
PROGRAMS = ROOT / "tests/data/java"


@pytest.fixture(scope="module", autouse=True)
def jar() -> None:
    subprocess.run([ROOT / "adapters/java/build"], check=True)


def java(environment: Mapping[str, str], *arguments: object) -> str:
    command = ["java", "-Dfile.encoding=UTF-8", "-Xcheck:jni", "-cp", str(JAR), *map(str, arguments)]
    return subprocess.check_output(command, env=environment, text=True, timeout=300)


def test_example_is_diagnosed(shared_cluster: Cluster, live: bool) -> None:
    java(shared_cluster.environment, ROOT / "examples/Pipeline.java", "pipeline", 8)
    assert records_by_worker(shared_cluster, "pipeline", "parse")[2] > 0
    if live:
        wanted = {"kind": "slow_worker", "worker": 2, "op": "parse"}
        shared_cluster.wait_for_report("pipeline", lambda report: wanted.items() <= report["verdict"].items())


@pytest.mark.parametrize("job", ["clocked", "paced"])
def test_every_kind_of_event_arrives_as_it_was_given(shared_cluster: Cluster, tmp_path: Path, job: str) -> None:
    start = [time.time_ns()] if job == "paced" else []
    printed = java(shared_cluster.environment, PROGRAMS / "EveryEvent.java", job, *start)
    assert printed == "recorded 10 events here: 10 acknowledged, 0 dropped, 0 refused, 0 never sent\n"
    report = shared_cluster.wait_for_report(job, lambda report: all(row.get("ended") for row in report["workers"]))
    assert {"name": "erste 💳", "process": "pod-1", "host": "rack-4"}.items() <= report["workers"][0].items()

    shared_cluster.run("export", "--job", job, "--out", tmp_path / "trace.jsonl").check_returncode()
    events = [{"seq": None} | json.loads(line) for line in (tmp_path / "trace.jsonl").read_text().splitlines()]
    wanted: list[dict[str, object]] = [
        {"ev": "run", "op": "größe", "records": 3},
        {"partition": 2**40, "round": 2},
        {"ev": "send", "to": 1, "ch": 5, "seq": 2**41},
        {"ev": "records", "records": 4},
        {"ev": "output", "records": 64},
        {"from": 1, "ch": 5, "seq": None},
        {"ev": "recv", "from": 1, "ch": 5, "seq": 6},
        {"ev": "send", "worker": 1, "to": 0, "ch": 5, "seq": 6},
        {"ev": "wait", "for": "postgres"},
        {"ev": "wait", "on": 1},
        {"ev": "wait", "group": 7, "seq": 8},
        {"ev": "lost", "events": 9},
        {"backlog": 10},
        {"input_ms": 77},
        {"frame": "Sink.flush"},
        {"planned": "savepoint", "limit_ms": 1500},
        *({"ev": "output", "t": t, "input_t": t - 10**9} for t in start),
    ]
    assert [fields for fields in wanted if not any(fields.items() <= event.items() for event in events)] == []


def test_no_misuse_harms_the_jvm() -> None:
    nobody = {"HOLDUP_CLUSTER": f"127.0.0.1:{free_ports(1)}"}
    assert java(os.environ | nobody, PROGRAMS / "Misuse.java") == "refused\n"


@pytest.mark.parametrize("setting", [{"HOLDUP_CREDENTIALS": "/absent"}, {"HOLDUP_CLUSTER": "host:port"}])
def test_a_job_with_a_malformed_setting_runs_as_if_turned_off(setting: dict[str, str]) -> None:
    example = ROOT / "examples/Pipeline.java", "pipeline", 1
    assert java(os.environ | setting, *example) == java(os.environ | {"HOLDUP_DISABLE": "1"}, *example)


def test_every_event_is_counted_beside_a_reader_of_the_time_and_after_a_stack_overflow() -> None:
    nobody = {"HOLDUP_CLUSTER": f"127.0.0.1:{free_ports(1)}"}
    assert java(os.environ | nobody, PROGRAMS / "Mishaps.java").split() == ["100000", "0", "100000"]


def test_a_close_waits_only_for_its_own_jobs_readers_that_are_under_way(tmp_path: Path) -> None:
    binding, program = ROOT / "adapters/java", tmp_path / "clock_readers"
    jni = Path(str(shutil.which("javac"))).resolve().parents[1] / "include"
    subprocess.run(["javac", "-h", tmp_path, "-d", tmp_path, binding / "src/holdup/Native.java"], check=True)
    headers = [f"-I{path}" for path in (ROOT / "include", binding / "native", tmp_path, jni, jni / "linux")]
    sources = binding / "native/clock.c", PROGRAMS / "clock_readers.c"
    subprocess.run(["gcc", "-pthread", *headers, *sources, "-o", program], check=True)
    assert subprocess.check_output([program], text=True, timeout=30).split() == ["idle", "read", "busy"]


def test_output_files_and_status_are_the_same(shared_cluster: Cluster, tmp_path: Path) -> None:
    assert_fails_alike(shared_cluster, "ordinary-java", ["java", "-cp", JAR, PROGRAMS / "Ordinary.java"], tmp_path)


def test_it_loads_no_library_when_turned_off() -> None:
    assert java(os.environ | {"HOLDUP_DISABLE": "1"}, "-Djava.io.tmpdir=/nonexistent", PROGRAMS / "Misuse.java") == ""


def test_it_has_every_call_of_the_library(tmp_path: Path) -> None:
    def calls(library: str) -> set[str]:
        with zipfile.ZipFile(JAR) as packed:
            symbols = subprocess.check_output(["nm", "-D", packed.extract(f"holdup/{library}", tmp_path)], text=True)
        return {word.partition("@")[0] for word in symbols.split() if word.startswith("holdup_")}

    assert calls("libholdup_jni.so") == calls("libholdup.so") > {"holdup_open"}
