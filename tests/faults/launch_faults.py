"""Launches of one job meet while peers fail, which must not decide who has the job, or begin at a window's edge."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

from history import History
from limit_faults import run_once
from load_faults import Outage, all_killed, all_paused
from scenario import LIVE, SAFE, WORKERS, Load, scenario
from source_faults import early_in_a_second, one_process
from testbed import Bed, Setup

OUTAGE_S = 8  # longer than the grace
PAIRS = [range(worker, worker + 2) for worker in range(0, WORKERS, 2)]


def fail_in_every_way(bed: Bed) -> None:
    bed.kill(victim := bed.leader())
    bed.go_on(2)
    bed.start(victim)
    bed.wait_healthy()
    for outage in (all_paused, all_killed):
        with outage(bed):
            time.sleep(OUTAGE_S)
        bed.wait_ready()
        bed.go_on(3)


def keeps_the_job(bed: Bed, workers: int, only: range) -> None:
    early_in_a_second()
    second = bed.recorder.start_source(workers, only)
    bed.go_on(3)
    settled = bed.newest_window()
    fail_in_every_way(bed)
    reports = [report for report in History.load([bed.directory]).reports.values() if report["window"] >= settled]
    second.terminate()
    second.wait()
    assert (generations := {report["generation"] for report in reports}) == {1}, f"generations are {generations}"
    assert not (mixed := [r["window"] for r in reports if "conflicts" in r]), f"windows {mixed} hold both launches"


@scenario(SAFE)
def second_launch_stays_out_while_peers_fail(bed: Bed) -> None:
    keeps_the_job(bed, WORKERS, range(WORKERS))


@scenario(SAFE)
def stray_stays_out_while_peers_fail(bed: Bed) -> None:
    keeps_the_job(bed, WORKERS + 1, range(WORKERS, WORKERS + 1))


@scenario(SAFE)
def one_process_restarts_while_the_peers_are_away(bed: Bed) -> None:
    """It has no run, and must rejoin the other process."""
    source = bed.recorder.sources[0]
    for outage in (all_paused, all_killed):
        with outage(bed):
            source.send_signal(signal.SIGUSR1)
            source.wait()
            source = bed.recorder.start_source(WORKERS, LIVE)
            time.sleep(OUTAGE_S)
        bed.wait_ready()
        bed.go_on(4)
    reports = sorted(History.load([bed.directory]).reports.values(), key=lambda report: int(report["window"]))
    assert reports[-1]["complete"] and reports[-1]["generation"] == 1, "the process did not rejoin its job"


def in_pairs(**run: int) -> Load:
    def load(bed: Bed) -> None:
        for pair in PAIRS:
            bed.recorder.start_source(WORKERS, pair, **run)

    return load


def come_and_go(bed: Bed, **run: int) -> None:
    """Workers end, crash and return late, in and around outages. The last to leave has finished for good."""
    parts, sources = PAIRS[1:], bed.recorder.sources[1:]
    outages: list[Outage] = [all_paused, all_killed, lambda bed: bed.paused(bed.leader()), lambda _: nullcontext()]
    for _ in range(5):
        place = bed.random.randrange(len(parts))
        outage = bed.random.choice(outages)
        sources[place].send_signal(bed.random.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGUSR1]))
        time.sleep(bed.random.uniform(0, 3))
        with outage(bed):
            time.sleep(bed.random.uniform(1, 4))
            late = {"paced_from_s": int(time.time()) + 1, "delay_s": bed.random.randint(1, 5)}
            options = run | (late if bed.random.random() < 0.5 else {})
            sources[place] = bed.recorder.start_source(WORKERS, parts[place], **options)
            time.sleep(bed.random.uniform(1, 6))
        bed.wait_ready()
        bed.go_on(8)
    sources[0].terminate()
    bed.go_on(10)
    latest = max(History.load([bed.directory]).reports.values(), key=lambda report: int(report["window"]))
    assert latest["complete"], f"after the faults, {latest['missing']} are still missing"
    assert all(
        entry["events"] for entry in latest["workers"] if entry["worker"] not in parts[0]
    ), "a worker is shut out"


@scenario(SAFE, load=in_pairs(run=1))
def lives_come_and_go_while_peers_fail(bed: Bed) -> None:
    come_and_go(bed, run=1)


@scenario(SAFE, load=in_pairs())
def lives_with_no_run_come_and_go_while_peers_fail(bed: Bed) -> None:
    come_and_go(bed)


@scenario(SAFE, load=one_process)
def job_restarts_as_the_leader_dies(bed: Bed) -> None:
    for run in range(4):
        victim = bed.leader()
        early_in_a_second()
        bed.recorder.stop_sources()
        bed.kill(victim)
        bed.recorder.start_source(WORKERS, range(WORKERS), run=run)
        bed.go_on(2)
        bed.start(victim)
        bed.wait_healthy()


@scenario(SAFE, Setup(hosts=True))
def jobs_open_just_before_a_second_ends(bed: Bed) -> None:
    """With TLS, they first reach the cluster in the window after that of their event."""
    with ThreadPoolExecutor(8) as pool:
        for phase in (0.85, 0.9, 0.93, 0.96, 0.98, 0.995):
            time.sleep((phase - time.time()) % 1)
            list(pool.map(lambda number: run_once(bed, f"job {number} at {phase}"), range(8)))
