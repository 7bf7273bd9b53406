"""Scenarios that go to the limits in docs/guarantees.md, and demand that they lie where it says."""

import contextlib
import http.client
import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import holdup
from checker import AWAITED_S, GRACE_S, REACH_BACK_S
from history import History, Json, of_kind
from load_faults import all_paused, clear_backlog, confine_peers
from local_cluster import BINARY, job_path, wait_for
from scenario import PROMPT, SAFE, UNNOTICED, scenario
from testbed import FOUNDERS, Bed, Setup

SILENT_WINDOWS_TO_CLOSE = 60
MOST_JOBS, REMEMBERED_JOBS = 256, 1024  # the first with the least memory


def reports(bed: Bed) -> dict[int, Json]:
    return {report["window"]: report for report in History.load([bed.directory]).reports.values()}


@scenario(PROMPT)
def dead_worker_delays_reports_by_the_grace_and_no_more(bed: Bed) -> None:
    """Its successor could be on its way at any time, so every window waits."""
    bed.recorder.sources[0].send_signal(signal.SIGUSR1)
    bed.go_on(10)
    for _ in range(5):
        bed.go_on(1)
        delay_s = time.time() - (bed.newest_window() + 1)
        assert GRACE_S <= delay_s < AWAITED_S, f"a report came {delay_s:.2f} s after its close"


@scenario(SAFE)
def two_holders_restart_at_once(bed: Bed) -> None:
    for away_s in (0, 1, 8):
        first = int(time.time()) - 1
        bed.kill(0, 1)
        time.sleep(away_s)
        bed.start(0, 1)
        bed.wait_ready()
        bed.go_on(5)
        partial = [window for window, report in reports(bed).items() if window >= first and not report["complete"]]
        assert not partial, f"after {away_s} s away, windows {partial} are partial"


@scenario(UNNOTICED, Setup(peers=5))
def second_holder_lost_after_repair(bed: Bed) -> None:
    """Neither comes back, and every report must still replay."""
    bed.go_on(24)
    for number in (3, 4):
        bed.kill(number)
        bed.gone.add(number)
        bed.go_on(12)
        bed.wait_repaired()


@scenario(UNNOTICED)
def third_peer_cannot_be_removed(bed: Bed) -> None:
    for order in ("drain", "remove"):
        assert bed.try_admin(order, 0), f"admin {order} went below three peers"
    bed.go_on()


def one_event(bed: Bed, name: str, worker: int = 0, workers: int = 1) -> holdup.Job:
    """Opens a handle beside the recorded job, and records an event."""
    os.environ["HOLDUP_LIBRARY"] = str(BINARY.with_name("libholdup.so"))
    cluster = bed.recorder.environment["HOLDUP_CLUSTER"]
    credentials = str(bed.directory / "credentials" / "job") if bed.setup.hosts else None
    job = holdup.Job(name, workers, cluster=cluster, credentials=credentials, ring_events=16)
    job.worker(worker).output()
    return job


@scenario(PROMPT, Setup(options=["--memory-bytes=256MB"]), alone=True)
def one_job_too_many(bed: Bed) -> None:
    """It is told so, and keeps its events until there is room. The recorded job is one of the others."""

    def running() -> int:
        return sum(job["running"] for job in bed.peers[0].get("/api/v1/status").json()["jobs"])

    with contextlib.ExitStack() as stack:
        others = [stack.enter_context(one_event(bed, f"job {number}")) for number in range(MOST_JOBS - 1)]
        wait_for(lambda: running() == MOST_JOBS, "all jobs to run")
        bed.go_on(15)
        extra = stack.enter_context(one_event(bed, "extra"))
        wait_for(lambda: str(MOST_JOBS) in extra.problem(), "the library to name the limit")
        assert extra.counters().buffered == 1, f"the job did not keep its event: {extra.counters()}"
        with ThreadPoolExecutor(len(others)) as pool:
            list(pool.map(holdup.Job.close, others))
        wait_for(lambda: extra.counters().acknowledged, "the job's event to be acknowledged")
    wait_for(lambda: any(report["events"] for report in bed.peers[0].reports("extra")), "its report")


@scenario(replace(SAFE, complete=True), alone=True)
def many_jobs_make_up_for_a_pause(bed: Bed) -> Json:
    """A cluster that can keep up with the most jobs clears the backlog of half as many as fast as it formed."""
    pause_s = 15

    def all_on_time() -> bool:
        jobs = bed.peers[0].get("/api/v1/jobs").json()["jobs"]
        return len(jobs) == MOST_JOBS // 2 and all(time.time() - ((job["last"] or 0) + 1) < 3 for job in jobs)

    with contextlib.ExitStack() as stack:
        others = [stack.enter_context(one_event(bed, f"job {number}")) for number in range(MOST_JOBS // 2 - 1)]
        bed.go_on(10)
        wait_for(all_on_time, "all jobs to be on time")
        with all_paused(bed):
            time.sleep(pause_s)
        began = time.monotonic()
        wait_for(all_on_time, "all jobs to catch up")
        cleared_s = round(time.monotonic() - began, 1)
        with ThreadPoolExecutor(len(others)) as pool:
            list(pool.map(holdup.Job.close, others))
    assert cleared_s <= pause_s, f"the backlog took {cleared_s} s to clear"
    return {"cleared_s": cleared_s}


@scenario(PROMPT, alone=True)
def many_jobs_and_one_peer_failing(bed: Bed) -> None:
    """The more jobs there are, the longer peers wait before they take each other's turns."""
    with contextlib.ExitStack() as stack:
        others = [stack.enter_context(one_event(bed, f"job {number}")) for number in range(MOST_JOBS // 2 - 1)]
        bed.go_on(8)
        faults: list[Callable[[int], contextlib.AbstractContextManager[None]]] = [bed.paused, bed.ten_times_slower]
        for fault in faults:
            with fault(bed.leader()):
                bed.go_on(12)
            bed.wait_ready()
        with ThreadPoolExecutor(len(others)) as pool:
            list(pool.map(holdup.Job.close, others))


def run_once(bed: Bed, name: str) -> None:
    assert one_event(bed, name).close(flush_s=30).acknowledged == 1, f"{name} lost its event"


def forget_a_job(bed: Bed) -> None:
    """Runs `forgotten` first and `remembered` last."""
    run_once(bed, "forgotten")
    with ThreadPoolExecutor(8) as pool:
        for first in range(0, REMEMBERED_JOBS, 8):
            list(pool.map(lambda number: run_once(bed, f"job {number}"), range(first, first + 8)))
            time.sleep(0.6)
    run_once(bed, "remembered")
    bed.go_on(15)


def demand_second_generation(bed: Bed, name: str) -> None:
    run_once(bed, name)
    bed.go_on(9)  # a last report waits for the worker to return
    generations = [report["generation"] for report in bed.peers[0].reports(name) if report["events"]]
    assert generations == [1, 2], f"{name} has generations {generations}"


@scenario(PROMPT, alone=True)
def more_finished_jobs_than_are_remembered(bed: Bed) -> None:
    """One that is forgotten goes on with its next generation, and keeps its reports."""
    forget_a_job(bed)
    for name in ("remembered", "forgotten"):
        demand_second_generation(bed, name)


@scenario(replace(PROMPT, events_age_out=True), Setup(hosts=True), alone=True)
def forgotten_job_outlives_every_disk(bed: Bed) -> None:
    """Each peer must serve its reports as soon as it is ready. It then runs again while one is away."""
    forget_a_job(bed)
    served = bed.peers[0].report_lines("forgotten")
    assert served, "the job has no reports"
    for number in FOUNDERS:
        bed.wipe(number)
        bed.start(number)
        bed.wait_ready()
        assert bed.peers[number].report_lines("forgotten") == served, f"peer {number} is ready without its reports"
    bed.kill(1)
    demand_second_generation(bed, "forgotten")
    bed.start(1)


@scenario(replace(PROMPT, events_age_out=True), alone=True)
def forgotten_job_outlives_damage(bed: Bed) -> None:
    def is_served_whole() -> bool:
        with contextlib.suppress(http.client.HTTPException):
            reply = bed.peers[0].get(job_path("forgotten", "reports"))
            assert reply.status == 503 or reply.body == served, "a damaged peer serves less than it did"
            return reply.status == 200
        return False

    forget_a_job(bed)
    served = bed.peers[0].get(job_path("forgotten", "reports")).body
    assert bed.peers[0].report_lines("forgotten"), "the job has no reports"
    files = [path for path in bed.files(0, "reports/reports-*") if b"forgotten" in path.read_bytes()]
    assert files, "no file names the job"
    for path in files:
        with path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"F", path.read_bytes().index(b"forgotten"))
    assert not is_served_whole(), "the peer noticed no damage"
    wait_for(is_served_whole, "the job's reports", 25)


def crowd_out(bed: Bed) -> list[holdup.Job]:
    """With 256 files a peer takes 172 connections from jobs. The rest are told so."""
    for number in FOUNDERS:
        bed.peers[number].argv[:0] = ["prlimit", "--nofile=256"]
        bed.start(number)
        bed.wait_ready()
    bed.go_on(2)
    handles = [one_event(bed, "crowd", worker, 200) for worker in range(200)]
    wait_for(lambda: any("connections" in handle.problem() for handle in handles), "a job to be told of the limit")
    return handles


@scenario(PROMPT, Setup(hosts=True), alone=True)
def more_connections_than_files(bed: Bed) -> None:
    """The peers keep their own."""
    handles = crowd_out(bed)
    bed.go_on(2)
    with ThreadPoolExecutor(len(handles)) as pool:
        closed = list(pool.map(holdup.Job.close, handles))
    acknowledged = sum(counters.acknowledged for counters in closed)
    assert acknowledged >= 150, f"only {acknowledged} handles were served"
    wait_for(lambda: sum(int(r["events"]) for r in bed.peers[0].reports("crowd")) >= acknowledged, "their events")


@scenario(PROMPT, alone=True)
def more_connections_than_files_without_credentials(bed: Bed) -> None:
    """Peers and jobs then greet alike. A peer that restarts must still find a place at the others."""
    crowd = crowd_out(bed)
    try:
        bed.kill(0)
        time.sleep(2)  # for the crowd to take the places that it left
        bed.start(0)
        bed.wait_ready()
        bed.go_on(2)
    finally:
        with ThreadPoolExecutor(len(crowd)) as pool:
            list(pool.map(holdup.Job.close, crowd))


@scenario(PROMPT, alone=True, breaks="late")
def shippers_share_the_peers_core(bed: Bed) -> None:
    """Expected to be late: the kernel gives each of a job's idle shippers as much time as a peer's thread."""
    cores = os.sched_getaffinity(0)
    confine_peers(bed, {min(cores)})
    os.sched_setaffinity(0, {min(cores)})
    crowd = [one_event(bed, "crowd", worker, 400) for worker in range(400)]
    os.sched_setaffinity(0, cores)
    time.sleep(20)
    with ThreadPoolExecutor(len(crowd)) as pool:
        list(pool.map(holdup.Job.close, crowd, [0] * len(crowd)))
    confine_peers(bed, cores)


def uneven_processes(bed: Bed) -> None:
    start = int(time.time())
    for only in (range(1), range(1, 4), range(4, 16)):
        bed.recorder.start_source(16, only, rate=100_000, paced_from_s=start)


@scenario(replace(SAFE, complete=True, events_age_out=True), Setup(options=["--segment-bytes=64MB"]), uneven_processes)
def backlog_larger_than_the_budget(bed: Bed) -> Json:
    """The quickest process must not take the room that the next report needs for the others."""
    return clear_backlog(bed, all_paused, 60)


@scenario(SAFE)
def job_silent_until_it_is_closed(bed: Bed) -> None:
    for source in bed.recorder.sources:
        source.send_signal(signal.SIGSTOP)
    time.sleep(SILENT_WINDOWS_TO_CLOSE + 15)
    silent = sum(not report["events"] for report in reports(bed).values())
    for source in bed.recorder.sources:
        source.send_signal(signal.SIGCONT)
    bed.go_on(5)
    first, last = (reports(bed)[window] for window in (min(reports(bed)), bed.newest_window()))
    assert silent == SILENT_WINDOWS_TO_CLOSE, f"{silent} windows were reported silent"
    assert last["generation"] == first["generation"] + 1 and last["complete"], "the job did not return"


@scenario(SAFE)
def analyzer_away_past_five_minutes(bed: Bed) -> Json:
    bed.kill(*FOUNDERS)
    time.sleep(REACH_BACK_S + 20)
    bed.start(*FOUNDERS)
    bed.wait_ready()
    back = int(time.time())
    bed.go_on(5)
    found = reports(bed)
    wanting = [window for window in range(back - REACH_BACK_S, back) if not found.get(window, {}).get("complete")]
    assert not wanting, f"windows of the last five minutes have no complete report: {wanting}"
    for source in History.load([bed.directory]).sources:
        unreported = [sent for sent in of_kind(source.records, "sent") if sent["window"] < back]
        events = sum(sent["events"] for sent in unreported if {sent["window"], sent["latest"]}.isdisjoint(found))
        assert 0 < events <= of_kind(source.records, "counters")[-1]["refused"], f"{events} events are not all refused"
    return {"without_a_report": max(found) - min(found) + 1 - len(found)}
