"""Wrong figures and all-clears, and a report that is wrongly complete."""

import statistics

import pytest
from local_cluster import Json
from test_open_drills import open_bug
from written_trace import Trace, instant


def training(seconds: int, step: float, slowness: float = 1, log_every: int = 0) -> list[Json]:
    """Four ranks. From 35 s, rank 2 has this slowness, and rank 0's log takes as long as the steps between logs."""
    trace, now, number = Trace(4), 0.0, 0
    while now < seconds:
        number, is_ill, ends = number + 1, now > 35, []
        for rank in range(4):
            begin = now
            if rank == 0 and log_every and number % log_every == 0:
                trace.add(now, rank, "wait", op="log", **{"for": "tracker"})
                begin += log_every * step if is_ill else 0.02
            ends.append(trace.run(begin, rank, "train", step * (slowness if is_ill and rank == 2 else 1), 2048))
            trace.add(ends[-1], rank, "wait", op="all_reduce", group=0, seq=number)
        now = max(ends) + 0.001
        for rank in range(4):
            trace.run(now, rank, "update", 0, 0)
            trace.add(now, rank, "output", records=2048)
    return trace.reports()


@pytest.mark.parametrize("step", [0.2, pytest.param(1.1, marks=open_bug(1866))])
def test_slowed_training_does_not_have_its_usual_throughput(step: float) -> None:
    assert max(report["health"]["throughput"] for report in training(100, step, slowness=1.4)[50:95]) < 0.95


def test_there_is_no_all_clear_between_the_stalls_of_one_fault() -> None:
    assert "none" not in [report["verdict"]["kind"] for report in training(125, 0.25, log_every=20)[67:120]]


@open_bug(1866)
def test_a_small_topic_that_falls_behind_does_not_set_the_whole_jobs_throughput() -> None:
    """The job reads 15,000 clicks and 120 orders a second. From 30 s, it can score only 50 orders a second."""
    trace = Trace(4)
    for reader, topic, records in [(0, "clicks", 1500), (2, "orders", 12)]:
        scorer, free = reader + 1, 0.0
        trace.add(0, scorer, "wait")
        for due in (turn / 10 for turn in range(800)):
            read = trace.run(due, reader, f"read {topic}", 0.002, records)
            trace.hand_over(read, reader, scorer, taken := max(free, read + 0.0002))
            trace.add(read, reader, "wait")
            free = trace.run(taken, scorer, f"score {topic}", 0.24 if topic == "orders" and due > 30 else 0.04, records)
            trace.add(free, scorer, "output", records=records, input_t=instant(due))
            trace.add(free, scorer, "wait")
    told = statistics.median(report["measures"]["throughput"] for report in trace.reports()[45:75])
    assert told == pytest.approx(15_050, rel=0.1)


@pytest.mark.parametrize("lost", [0, pytest.param(50, marks=open_bug(2088))])
def test_a_successors_messages_list_it_though_its_predecessors_last_were_lost(lost: int) -> None:
    """Worker 0 ends at 20 s. From 25 s, a successor that is not recorded sends a message a second."""
    trace = Trace(2)
    for seq in range(600):
        now = seq / 10
        if now < 20:
            trace.add(trace.run(now, 0, "read", 0.01, 10), 0, "send", to=1, ch=0, seq=seq)
            trace.add(now + 0.02, 0, "wait")
        if seq < 200 - lost or (now >= 25 and seq % 10 == 0):
            trace.add(now + 0.02, 1, "recv", ch=0, seq=seq, **{"from": 0})
        trace.add(trace.run(now + 0.02, 1, "write", 0.01, 10), 1, "wait")
    trace.add(19.99, 0, "end")
    assert not any(report["complete"] for report in trace.reports()[35:55])
