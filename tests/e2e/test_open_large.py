"""Wrong answers that only a large job gets. Each story is also told of a smaller job, whose answer is right."""

import statistics
from collections.abc import Callable

import pytest
from local_cluster import Json
from test_open_drills import open_bug
from written_trace import Trace, instant

HOP = 0.0002


def sizes(right: int, wrong: int, bug: int) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("workers", [right, pytest.param(wrong, marks=open_bug(bug))])


def pipelines(workers: int, seconds: int, period: Callable[[int], float], hot: int | None = None) -> Trace:
    """Each has a reader, two workers that enrich, and a writer. From 12 s, the worker `hot` also gets a hot key."""
    trace = Trace(workers)
    for reader in range(0, workers, 4):
        writer, gap = reader + 3, period(reader // 4)
        for worker in range(reader, reader + 4):
            trace.add(0, worker, "wait")
        for turn in range(int((seconds - 0.5) / gap - 1)):
            due, enricher = (turn + reader * 0.618 % 1) * gap, reader + 1 + turn % 2
            extra = 900 if enricher == hot and due > 12 else 0
            records = 100 + extra
            trace.add(due, reader, "backlog", records=0)
            read = trace.run(due, reader, "read", 0.002, records)
            trace.hand_over(read, reader, enricher, read + HOP)
            trace.add(read, reader, "wait")
            enriched = trace.run(read + HOP, enricher, "enrich", 0.0003 * records, records)
            if extra:
                keys = {"op": "enrich", "records": records, "heavy": [{"key": "hot", "records": extra}]}
                trace.add(enriched, enricher, "vitals", keys=keys)
            trace.hand_over(enriched, enricher, writer, enriched + HOP)
            trace.add(enriched, enricher, "wait")
            written = trace.run(enriched + HOP, writer, "write", 0.005, records)
            trace.add(written, writer, "output", records=records, input_t=instant(due))
            trace.add(written, writer, "wait")
        for worker in range(reader, reader + 4):
            trace.add(seconds, worker, "wait")
    return trace


def rounds(executors: int, seconds: int, plan: Callable[[float], tuple[range, float]], elastic: bool = False) -> Trace:
    """Worker 0 deals out rounds of tasks. The plan of a time gives the executors that get one, and a task's length."""
    trace, now, number = Trace(executors + 1, elastic), 0.0, 0
    for worker in range(1, executors + 1):
        trace.add(0, worker, "wait")
    while now < seconds:
        (chosen, length), number = plan(now), number + 1
        now = trace.run(now, 0, "plan", 0.005, 0)
        ends = []
        for partition, worker in enumerate(chosen):
            trace.hand_over(now, 0, worker, now + HOP)
            end = trace.run(now + HOP, worker, "task", length, round(100 * length), partition=partition, round=number)
            ends.append((end, worker))
        trace.add(now, 0, "wait")
        for end, worker in sorted(ends):
            trace.hand_over(end, worker, 0, now := end + HOP)
            trace.add(end, worker, "wait")
            trace.add(now, 0, "wait")
        trace.add(now, 0, "output", records=round(100 * length * len(ends)))
    for worker in range(executors + 1):
        trace.add(now, worker, "wait")
    return trace


def is_confirmed_harm(report: Json) -> bool:
    return report["health"]["state"] in ("slower", "stopped") and bool(report["verdict"].get("confirmed"))


@sizes(200, 500, bug=1872)
def test_a_stage_that_costs_twice_as_much_needs_as_many_workers_again(workers: int) -> None:
    trace = Trace(workers)
    for worker in range(workers):
        now = 0.0
        while now < 28:
            now = trace.run(now, worker, "work", 0.2 if now < 15 else 0.4, 100)
            trace.add(now, worker, "output", records=100)
    advised = statistics.median(report["verdict"]["more_workers"] for report in trace.reports()[22:27])
    assert advised == pytest.approx(workers, rel=0.3)


@sizes(800, 2000, bug=1871)
def test_a_stage_with_too_few_tasks_is_named_for_that(workers: int) -> None:
    few = workers * 3 // 10
    trace = rounds(workers, 34, lambda now: (range(1, workers + 1), 1) if now < 16 else (range(1, few + 1), 10 / 3))
    evidence = [each for report in trace.reports()[26:34] for each in report["verdict"].get("evidence", [])]
    assert {(each["value"], each["typical"]) for each in evidence if each["measure"] == "tasks"} == {(few, workers)}


@sizes(800, 2400, bug=1871)
def test_a_lost_rack_is_named_by_its_hosts_and_then_left_behind(workers: int) -> None:
    kept = workers * 2 // 3
    trace = rounds(workers, 30, lambda now: (range(1, (workers if now < 15 else kept) + 1), 0.7), elastic=True)
    trace.cut_off(range(kept + 1, workers + 1), at=15.02)
    verdicts = [report["verdict"] for report in trace.reports()[:30]]
    assert [v["worker"] for v in verdicts if v["kind"] == "silent_worker" and "host" not in v] == []
    assert "silent_worker" not in [verdict["kind"] for verdict in verdicts[23:]]


@sizes(1024, 2048, bug=1871)
def test_a_hot_keys_share_is_of_its_whole_stage(workers: int) -> None:
    reports = pipelines(workers, 24, lambda _: 0.5, hot=341).reports()[18:22]
    share = statistics.median(report["verdict"]["keys"][0]["share"] for report in reports)
    assert share == pytest.approx(900 / (workers // 2 * 100 + 900), rel=0.3)


@sizes(1024, 2560, bug=1871)
def test_pipelines_that_have_always_been_quiet_are_healthy(workers: int) -> None:
    reports = pipelines(workers, 40, lambda pipeline: 4.8 if pipeline % 2 else 0.4).reports()
    assert [report["verdict"]["kind"] for report in reports[:30] if is_confirmed_harm(report)] == []
