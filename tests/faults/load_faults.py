"""Scenarios that measure: faults at full load, backlogs, overload, and what a failed analyzer costs a job."""

import contextlib
import errno
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from operator import itemgetter

from history import History, Json
from local_cluster import BINARY, cpu_seconds, wait_for
from scenario import PROMPT, SAFE, UNNOTICED, Load, scenario
from soak import Samples
from testbed import FOUNDERS, PATIENCE_S, Bed, Setup

PEAK_WORKERS = int(os.environ.get("PEAK_WORKERS", 400))  # what this machine can take with one peer down
RATE, QUEUED_PERCENT = 150_000, 25
WORKERS_PER_PROCESS = 80
BIG = Setup(options=["--segment-bytes=1900MB"])
AGING = replace(SAFE, events_age_out=True)
FAULT_S, AWAY_S, WHOLE_AGAIN_S = 10, 60, 15
OVERLOAD, OVERLOAD_WORKERS = 3, 240  # the load is so many times capacity


def heavy_load(workers: int, buffer_bytes: int = 3 << 30, queued_percent: int = QUEUED_PERCENT) -> Load:
    """The last worker has a process of its own. Sources are paced, so a busy machine cannot make their rings drop."""

    def load(bed: Bed) -> None:
        options = {"rate": RATE, "paced_from_s": int(time.time()) + 1, "queued_percent": queued_percent}
        others = range(workers - 1)
        for only in [others[index:][:WORKERS_PER_PROCESS] for index in others[::WORKERS_PER_PROCESS]]:
            bed.recorder.start_source(workers, only, buffer_bytes=buffer_bytes, **options)
        bed.recorder.start_source(workers, range(workers)[-1:], **options)

    return load


LOCK_STEP = heavy_load(100, queued_percent=0)  # every message wakes its receiver, so no two paths ever merge
at_peak = scenario(replace(UNNOTICED, events_age_out=True), BIG, heavy_load(PEAK_WORKERS), alone=True)


@at_peak
def peak_leader_killed(bed: Bed) -> None:
    bed.kill(victim := bed.leader())
    bed.go_on(FAULT_S)
    bed.start(victim)


@at_peak
def peak_leader_paused(bed: Bed) -> None:
    with bed.paused(bed.leader()):
        bed.go_on(FAULT_S)


@at_peak
def peak_leader_ten_times_slower(bed: Bed) -> None:
    with bed.ten_times_slower(bed.leader()):
        bed.go_on(FAULT_S)


@scenario(replace(UNNOTICED, events_age_out=True), replace(BIG, hosts=True), heavy_load(PEAK_WORKERS), alone=True)
def peak_leader_cut_off(bed: Bed) -> None:
    bed.network.cut(victim := bed.leader())
    bed.go_on(FAULT_S)
    bed.network.heal(victim)


@scenario(
    replace(PROMPT, events_age_out=True), Setup(options=["--segment-bytes=3GB"]), heavy_load(PEAK_WORKERS), alone=True
)
def peak_leader_killed_and_a_worker_silent(bed: Bed) -> None:
    bed.kill(victim := bed.leader())
    bed.gone.add(victim)
    bed.recorder.sources[-1].send_signal(signal.SIGUSR1)
    bed.go_on(FAULT_S)


@contextlib.contextmanager
def all_killed(bed: Bed) -> Iterator[None]:
    bed.kill(*FOUNDERS)
    yield
    bed.start(*FOUNDERS)


@contextlib.contextmanager
def all_refusing(bed: Bed) -> Iterator[None]:
    for number in FOUNDERS:
        bed.shim(number, sync_errno=errno.EIO)
    yield
    for number in FOUNDERS:
        bed.shim(number)
    bed.start(*FOUNDERS)


def all_paused(bed: Bed) -> contextlib.AbstractContextManager[None]:
    return bed.paused(*FOUNDERS)


Outage = Callable[[Bed], contextlib.AbstractContextManager[None]]


def seconds_to_catch_up(bed: Bed) -> float:
    """Until a report appears within 3 s of its window's close again."""
    began = time.monotonic()
    wait_for(lambda: time.time() - (bed.newest_window() + 1) < 3, "the backlog to clear", 120)
    return round(time.monotonic() - began, 1)


def clear_backlog(bed: Bed, outage: Outage, within_s: float) -> Json:
    with outage(bed):
        time.sleep(AWAY_S)
    cleared_s = seconds_to_catch_up(bed)
    assert cleared_s <= within_s, f"the backlog took {cleared_s} s to clear"
    return {"cleared_s": cleared_s}


@scenario(replace(AGING, complete=True), BIG, heavy_load(PEAK_WORKERS), alone=True)
def peak_paused_for_a_minute(bed: Bed) -> Json:
    return clear_backlog(bed, all_paused, 60)


@scenario(AGING, BIG, heavy_load(PEAK_WORKERS), alone=True)
def peak_dead_for_a_minute(bed: Bed) -> Json:
    return clear_backlog(bed, all_killed, 60)


@scenario(replace(AGING, complete=True), BIG, heavy_load(PEAK_WORKERS // 4), alone=True)
def quarter_paused_for_a_minute(bed: Bed) -> Json:
    return clear_backlog(bed, all_paused, 15)


@scenario(replace(AGING, complete=True), BIG, LOCK_STEP, alone=True)
def quarter_in_lock_step_paused_for_a_minute(bed: Bed) -> Json:
    return clear_backlog(bed, all_paused, 15)


@scenario(AGING, BIG, LOCK_STEP, alone=True)
def quarter_in_lock_step_dead_for_a_minute(bed: Bed) -> Json:
    return clear_backlog(bed, all_killed, 15)


@scenario(replace(UNNOTICED, events_age_out=True), BIG, LOCK_STEP, alone=True)
def quarter_in_lock_step_leader_killed(bed: Bed) -> None:
    peak_leader_killed(bed)


@scenario(replace(UNNOTICED, events_age_out=True), BIG, heavy_load(PEAK_WORKERS, queued_percent=0), alone=True)
def peak_in_lock_step_leader_killed(bed: Bed) -> None:
    peak_leader_killed(bed)


@scenario(AGING, BIG, heavy_load(PEAK_WORKERS // 4), alone=True)
def quarter_dead_for_a_minute(bed: Bed) -> Json:
    return clear_backlog(bed, all_killed, 15)


@scenario(AGING, BIG, heavy_load(PEAK_WORKERS // 4), alone=True)
def quarter_killed_again_and_again_in_a_backlog(bed: Bed) -> None:
    """Each kill finds the peers in the same few windows, which did nothing to deserve being left unanalysed."""
    with all_paused(bed):
        time.sleep(FAULT_S)
    for _ in range(8):
        with all_killed(bed):
            pass
        wait_for(lambda: any(is_analysing(bed, number) for number in FOUNDERS), "the analysis to resume", PATIENCE_S)


def is_analysing(bed: Bed, number: int) -> bool:
    reply = bed.peers[number].get("/api/v1/status")
    return reply.status == 200 and bool(reply.json()["counters"]["slices_loaded"])


def confine_peers(bed: Bed, cores: set[int]) -> None:
    for pid in [pid for number in FOUNDERS for pid in bed.processes(number)]:
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


def cores_in_use(bed: Bed, over_s: float) -> float:
    """By all peers and their ledger members."""

    def used_s() -> float:
        return sum(cpu_seconds(pid) for number in FOUNDERS for pid in bed.processes(number))

    before_s = used_s()
    time.sleep(over_s)
    return (used_s() - before_s) / over_s


def recover_from_overload(bed: Bed, figures: Json) -> list[Json]:
    """Call it as the overload ends. Returns all the reports."""
    whole_by = time.time() + WHOLE_AGAIN_S
    figures["cleared_s"] = seconds_to_catch_up(bed)
    bed.go_on(max(3, whole_by - time.time()))
    reports = sorted(History.load([bed.directory]).reports.values(), key=itemgetter("window"))
    assert figures["behind_s"] <= 10, f"the present was not reported in time: {figures}"
    assert all(each["complete"] for each in reports if each["window"] + 2 > whole_by), f"still partial: {figures}"
    return reports


@scenario(replace(AGING, overloaded=True), BIG, heavy_load(OVERLOAD_WORKERS, buffer_bytes=128 << 20), alone=True)
def overload(bed: Bed) -> Json:
    """For a minute the peers get a third of the CPU time that they were just seen to need, and one core at most."""
    cores, needed = os.sched_getaffinity(0), cores_in_use(bed, 8)
    given = min(1, needed / OVERLOAD)
    confine_peers(bed, {max(cores)})
    first = bed.newest_window()
    with Samples(bed) as samples, bed.slowed(*FOUNDERS, share=given):
        time.sleep(AWAY_S)
    last = bed.newest_window()
    figures = {"cores_needed": round(needed, 2), "cores_given": round(given, 2), "behind_s": round(time.time() - last)}
    confine_peers(bed, cores)
    reports = recover_from_overload(bed, figures)
    figures |= samples.peaks_mb("memory")
    analysed_s = sum(1 - report.get("shed_ms", 0) / 1000 for report in reports if first < report["window"] <= last)
    figures["analysed_share"] = round(analysed_s / AWAY_S, 2)
    assert figures["analysed_share"] <= 1 / OVERLOAD, f"the load was under {OVERLOAD} times capacity: {figures}"
    assert not all(report["complete"] for report in reports), f"the load was no overload: {figures}"
    assert samples.is_flat("memory"), f"memory keeps growing: {figures}"
    return figures


@scenario(replace(AGING, overloaded=True), BIG, heavy_load(OVERLOAD_WORKERS, buffer_bytes=128 << 20), alone=True)
def overload_on_one_core(bed: Bed) -> Json:
    """All three peers share one core for a minute, whatever the load needs."""
    cores = os.sched_getaffinity(0)
    with Samples(bed) as samples:
        confine_peers(bed, {max(cores)})
        time.sleep(AWAY_S)
    behind_s = round(time.time() - bed.newest_window())
    confine_peers(bed, cores)
    figures = {"behind_s": behind_s} | samples.peaks_mb("memory")
    recover_from_overload(bed, figures)
    assert samples.is_flat("memory"), f"memory keeps growing: {figures}"
    return figures


@scenario(SAFE)
def cost_to_the_job(bed: Bed) -> Json:
    """Runs busy_job.cpp for long enough to fill its buffer."""
    buffer_bytes, other_bytes = 1 << 20, 8 << 20  # the ring, the open slice, a thread and the library's own pages
    figures = {}
    outages: dict[str, Outage] = {"hung": all_paused, "dead": all_killed, "refusing": all_refusing}
    for name, outage in outages.items():
        with outage(bed):
            command = [str(BINARY.with_name("fault_busy_job")), "20", str(buffer_bytes)]
            job = figures[name] = json.loads(subprocess.check_output(command, env=bed.recorder.environment))
        bed.wait_ready()
        accounted = job["acknowledged"] + job["dropped"] + job["refused"] + job["buffered"]
        assert job["made"] == job["recorded"] == accounted and job["dropped"], f"{name}: the counts are wrong: {job}"
        assert job["slowdown_percent"] <= 2, f"{name}: the job was slowed: {job}"
        assert job["waits"] == 0 and job["open_s"] <= 0.2, f"{name}: the job waited: {job}"
        assert buffer_bytes <= job["grew_bytes"] <= buffer_bytes + other_bytes, f"{name}: over budget: {job}"
        assert job["close_s"] <= 1, f"{name}: slow to exit: {job}"
    return figures
