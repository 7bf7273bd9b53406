"""Launches of one job meet while peers fail, which must not decide who has the job, or begin at a window's edge."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from history import History
from limit_faults import run_once
from load_faults import all_killed, all_paused
from scenario import LIVE, SAFE, WORKERS, scenario
from source_faults import early_in_a_second, one_process
from testbed import Bed, Setup

OUTAGE_S = 8  # longer than the grace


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
