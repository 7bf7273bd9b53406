"""The examples in docs/your-own-engine.md, and the Python binding."""

import json
import os
import subprocess
import sys
from pathlib import Path

import holdup
import pytest
from local_cluster import BINARY, ROOT, Cluster, free_ports, wait_for
from matching import records_by_worker

LIBRARY = BINARY.parent / "libholdup.so.0"


@pytest.fixture(autouse=True)
def library(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HOLDUP_LIBRARY", str(LIBRARY))


@pytest.mark.parametrize(
    "command, op",
    [([BINARY.parent / "example_steps"], "update"), ([sys.executable, ROOT / "examples/scoring.py"], "score")],
    ids=["c++", "python"],
)
def test_example_is_diagnosed(shared_cluster: Cluster, command: list[str], op: str, live: bool) -> None:
    binding = {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": str(LIBRARY)}
    subprocess.run([*command, op, "6"], env=shared_cluster.environment | binding, check=True, timeout=120)
    records = records_by_worker(shared_cluster, op, op)
    assert list(records.values()) == [records[2]] * 4 and records[2] > 0
    if live:
        report = shared_cluster.wait_for_report(op, lambda report: report["verdict"]["kind"] == "slow_worker")
        assert (report["verdict"]["worker"], report["verdict"]["op"], report["complete"]) == (2, op, True)


def test_binding_delivers_every_kind_of_event(shared_cluster: Cluster) -> None:
    with holdup.Job("Prüfung", 2, cluster=shared_cluster.address) as job:
        sender = job.worker(1)
        op, worker = job.op("größe"), job.worker(0, "first", "pod-1", "rack-4")
        sender.send(0, 5, 6)
        worker.run(op, 3)
        worker.add_records(4)
        worker.send(1, 5, 2**40)
        worker.wait(op)
        worker.recv(1, 5, 6)
        worker.wait_on(op, 1)
        worker.wait_group(op, 7, 8)
        worker.output()
        worker.lost(9)
        sender.end()
        assert job.counters().recorded == 8
        assert job.close(flush_s=30) == holdup.Counters(8, 8, 0, 0, 0)
    worker.run(op)  # after the close, this does nothing
    report = shared_cluster.wait_for_report("Prüfung", lambda each: any("events" in one for one in each["missing"]))
    assert report["missing"] == [{"worker": 0, "reason": "dropped", "events": 9}]
    assert {"name": "first", "process": "pod-1", "host": "rack-4"}.items() <= report["workers"][0].items()


def test_binding_tells_results_tasks_and_awaited_messages(shared_cluster: Cluster, tmp_path: Path) -> None:
    with holdup.Job("told", 1, cluster=shared_cluster.address) as job, job.worker(0) as worker:
        worker.run(job.op("map"))
        worker.task(partition=0)
        worker.task(2**40, round=3)
        worker.output(64, job.now() - 10**9)
        worker.wait()
        worker.awaits(0, 5, 6)
        worker.awaits(0, 5)
    shared_cluster.wait_for_report("told", lambda report: report["workers"][0].get("ended"))

    def told(name: str) -> list[dict[str, int]]:
        trace = tmp_path / f"{name}.jsonl"
        assert shared_cluster.run("export", "--job", name, "--out", trace).returncode == 0
        events = [json.loads(line) for line in trace.read_text().splitlines()]
        for event in events:
            if "input_t" in event:
                event["age"] = event["t"] - event["input_t"]
        keys = ["partition", "round", "records", "age", "from", "ch", "seq"]
        return [fields for event in events if (fields := {key: event[key] for key in keys if key in event})]

    recorded = told("told")
    assert recorded == [
        {"partition": 0},
        {"partition": 2**40, "round": 3},
        {"records": 64, "age": recorded[2]["age"]},
        {"from": 0, "ch": 5, "seq": 6},
        {"from": 0, "ch": 5},
    ]
    assert 10**9 <= recorded[2]["age"] < 60 * 10**9
    assert shared_cluster.run("feed", tmp_path / "told.jsonl", "--job", "told-again").returncode == 0
    shared_cluster.wait_for_report("told-again", lambda report: report["workers"][0].get("ended"))
    assert told("told-again") == recorded


def test_binding_keeps_time_in_a_paced_job(shared_cluster: Cluster, tmp_path: Path) -> None:
    with holdup.Job("clock", 1, cluster=shared_cluster.address) as clock:
        t = (clock.now() // 10**9 + 1) * 10**9
    with holdup.Job("paced", 1, cluster=shared_cluster.address, paced_from_ns=t, quiet=True) as job:
        op, worker = job.op("map"), job.worker(0)
        assert worker.room() > 0
        job.vital(0, holdup.Sign.RECORDS_OUT, 12, at=t + 1)
        job.frame(0, "Parser.parse", at=t + 1)
        with job.relay() as relay:
            relay.send(0, 0, 1, 2, at=t + 3)
        worker.run(op, 3, at=t + 1)
        worker.task(4, at=t + 1)
        worker.send(0, 1, 1, at=t + 2)
        worker.wait(op, at=t + 4)
        worker.recv(0, 1, 1, at=t + 5)
        worker.output(at=t + 6)
        worker.end(at=t + 7)
        assert job.close(flush_s=30) == holdup.Counters(6, 6, 0, 0, 0)
    shared_cluster.wait_for_report("paced", lambda report: report["workers"][0].get("ended"))
    assert shared_cluster.run("export", "--job", "paced", "--out", tmp_path / "paced.jsonl").returncode == 0
    events = [json.loads(line) for line in (tmp_path / "paced.jsonl").read_text().splitlines()]
    timed = [(event["t"] - t, event["ev"]) for event in events if event["ev"] not in ("name", "vitals", "task")]
    assert timed == list(enumerate(["run", "send", "send", "wait", "recv", "output", "end"], start=1))
    assert any({"records_out": 12, "frame": "Parser.parse"}.items() <= event.items() for event in events)


def test_the_path_leads_to_the_producer_that_kept_a_consumer_waiting(shared_cluster: Cluster, tmp_path: Path) -> None:
    with holdup.Job("clock", 1, cluster=shared_cluster.address) as clock:
        t, ms = (clock.now() // 10**9 + 1) * 10**9, 10**6
    with holdup.Job("taken", 4, cluster=shared_cluster.address, paced_from_ns=t) as job:
        *producers, consumer = (job.worker(number) for number in range(4))
        made = [t + 5 * ms, t + 800 * ms, t + 300 * ms]
        consumer.wait(job.op("join"), at=t + 10 * ms)
        for number, producer in enumerate(producers):
            producer.run(job.op("make"), at=t)
            producer.wait(at=made[number])
            producer.end(at=t + 990 * ms)
            consumer.take(number, made[number], at=t + 810 * ms)
        consumer.run(job.op("join"), at=t + 810 * ms)
        consumer.output(at=t + 990 * ms)
        consumer.end(at=t + 990 * ms)
        job.close(flush_s=30)
    report = shared_cluster.wait_for_report("taken", lambda report: report["events"])
    assert {"worker": 1, "op": "make", "share": 0.8}.items() <= report["path"][0].items()
    assert [(entry["worker"], entry["on"]) for entry in report["blocked"]] == [(3, 1)]
    assert shared_cluster.run("export", "--job", "taken", "--out", tmp_path / "taken.jsonl").returncode == 0
    analysed = shared_cluster.run("analyze", tmp_path / "taken.jsonl", "--json").stdout.splitlines()
    assert report["path"] in [json.loads(line)["path"] for line in analysed]


def test_binding_explains_refusals_and_can_be_turned_off(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(ValueError, match="at most 16384 workers"):
        holdup.Job("job", 16385)
    with holdup.Job("job", 1, cluster=f"127.0.0.1:{free_ports(1)}") as job:
        with pytest.raises(ValueError, match="worker"):
            job.worker(1)
        assert wait_for(job.problem, "the library to notice that nobody listens")
    monkeypatch.setenv("HOLDUP_DISABLE", "1")
    with holdup.Job("job", 1) as job, job.worker(0) as worker:
        worker.run(job.op("work"))
        assert job.counters().recorded == 0


def test_binding_needs_no_library_when_turned_off() -> None:
    program = "import holdup; job = holdup.Job('j', 1); job.worker(0).run(job.op('x')); print(job.close().recorded)"
    absent = {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": "/nonexistent/libholdup.so.0"}
    command = [sys.executable, "-c", program]
    assert subprocess.check_output(command, env=absent | {"HOLDUP_DISABLE": "1"}, text=True) == "0\n"
    assert "HOLDUP_DISABLE=1" in subprocess.run(command, env=absent, capture_output=True, text=True).stderr


def test_a_parents_job_is_harmless_after_a_fork(shared_cluster: Cluster) -> None:
    with holdup.Job("forked", 2, cluster=shared_cluster.address) as job:
        inherited = job.worker(0)
        if (child := os.fork()) == 0:
            status = 1
            try:
                with job.worker(1) as worker:
                    worker.run(job.op("work"))
                inherited.output()
                told = "open it again" in job.problem()
                status = 0 if told and job.close().recorded == 0 else 2
            finally:
                os._exit(status)
        assert os.waitpid(child, 0)[1] == 0
        inherited.output()
        assert job.close(flush_s=30).acknowledged == 1
