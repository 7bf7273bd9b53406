"""Scenarios in which the job's own processes fail, or its telemetry is late or lost."""

import signal
import time

from history import History
from scenario import LIVE, PACED, PROMPT, SAFE, WORKERS, Load, scenario
from testbed import FOUNDERS, Bed


def reasons(bed: Bed) -> set[str]:
    """Why workers have been missing so far."""
    reports = History.load([bed.directory]).reports.values()
    return {entry["reason"] for report in reports for entry in report["missing"]}


def load_with(live: dict[str, int] = {}, paced: dict[str, int] = {}) -> Load:
    def load(bed: Bed) -> None:
        start = int(time.time())
        bed.recorder.start_source(WORKERS, PACED, paced_from_s=start, **paced)
        bed.recorder.start_source(WORKERS, LIVE, **live)

    return load


@scenario(PROMPT, quick=True)
def workers_crash_and_restart(bed: Bed) -> None:
    bed.recorder.sources[0].send_signal(signal.SIGUSR1)
    bed.go_on(3)
    bed.recorder.start_source(WORKERS, LIVE)
    bed.go_on(3)


@scenario(PROMPT)
def workers_restart_within_a_second(bed: Bed) -> None:
    source = bed.recorder.sources[0]
    for _ in range(8):
        time.sleep(bed.random.random())
        source.send_signal(signal.SIGUSR1)
        source.wait()
        source = bed.recorder.start_source(WORKERS, LIVE)
        bed.go_on(1)


def early_in_a_second() -> int:
    time.sleep(1.15 - time.time() % 1)
    return int(time.time())


@scenario(PROMPT)
def workers_end_and_return_within_a_second(bed: Bed) -> None:
    """Twice in one window, so that it holds three lives of each. Nothing is missing, and no number is shared."""
    source = bed.recorder.sources[0]
    for _ in range(4):
        early_in_a_second()
        for _ in range(2):
            source.terminate()
            source.wait()
            source = bed.recorder.start_source(WORKERS, LIVE)
            time.sleep(0.3)
        bed.go_on(1)
    history = History.load([bed.directory])
    assert any(int(each.since) == int(each.until) for each in history.sources[:-1]), "no life fitted in one window"
    assert all(each.whole for each in history.sources if each.fate == "ended"), "events were not acknowledged"
    assert not reasons(bed), f"workers are missing as {reasons(bed)}"
    assert not any(report.get("conflicts") for report in history.reports.values()), "a conflict is reported"


def one_process(bed: Bed) -> None:
    bed.recorder.start_source(WORKERS, range(WORKERS))


@scenario(PROMPT, load=one_process, quick=True)
def job_restarts_within_a_second(bed: Bed) -> None:
    """The new run's events in the window of the old one's end are set aside and listed, and no others."""
    for run in range(4):
        early_in_a_second()
        bed.recorder.stop_sources()
        bed.recorder.start_source(WORKERS, range(WORKERS), run=run)
        bed.go_on(2)


@scenario(PROMPT, load=load_with(*2 * [{"run": 1}]), quick=True)
def worker_number_shared(bed: Bed) -> None:
    """All say that they are of one run. The second process ends; then a third comes, and outlives the first."""
    second = bed.recorder.start_source(WORKERS, LIVE[2:], run=1)
    bed.go_on(3)
    second.terminate()
    bed.recorder.start_source(WORKERS, LIVE[:1], run=1)
    bed.go_on(2)
    bed.recorder.sources[0].send_signal(signal.SIGUSR1)


@scenario(SAFE)
def replaced_process_runs_on(bed: Bed) -> None:
    """A paced process is paused and replaced. When it wakes, it records the seconds that it slept through."""
    old = bed.recorder.sources[1]
    old.send_signal(signal.SIGSTOP)
    bed.recorder.start_source(WORKERS, PACED, paced_from_s=int(time.time()) + 1)
    bed.go_on(12)
    old.send_signal(signal.SIGCONT)
    bed.go_on(3)


@scenario(SAFE)
def job_launched_twice(bed: Bed) -> None:
    """With no run to tell them apart. The first launch's live process crashes, and the second's takes its place."""
    early_in_a_second()
    bed.recorder.start_source(WORKERS, range(WORKERS))
    bed.go_on(4)
    latest = max(History.load([bed.directory]).reports.values(), key=lambda report: int(report["window"]))
    assert [entry["reason"] for entry in latest["missing"]] == ["refused"] * WORKERS and "conflicts" not in latest
    bed.recorder.sources[0].send_signal(signal.SIGUSR1)
    bed.go_on(3)


@scenario(PROMPT)
def stray_with_another_count(bed: Bed) -> None:
    stray = bed.recorder.start_source(WORKERS + 1, range(WORKERS, WORKERS + 1))
    bed.go_on(2)
    stray.terminate()
    bed.go_on(3)
    assert reasons(bed) == {"refused"}, f"workers are missing as {reasons(bed)}"
    assert {report["generation"] for report in History.load([bed.directory]).reports.values()} == {1}


@scenario(PROMPT)
def job_restarts(bed: Bed) -> None:
    for run, workers in enumerate((WORKERS, 3, 12)):
        bed.recorder.stop_sources()
        time.sleep(1)
        bed.recorder.start_source(workers, range(workers), run=run)
        bed.go_on(3)


@scenario(PROMPT, load=load_with(paced={"delay_s": 4}))
def telemetry_late_within_the_grace(bed: Bed) -> None:
    bed.go_on(8)


@scenario(PROMPT, load=load_with(paced={"delay_s": 9}))
def telemetry_later_than_the_grace(bed: Bed) -> None:
    bed.go_on(12)
    assert reasons(bed) == {"silent"}, f"workers are missing as {reasons(bed)}"


@scenario(SAFE)
def source_paused_past_the_grace(bed: Bed) -> None:
    bed.recorder.sources[0].send_signal(signal.SIGSTOP)
    bed.go_on(3)
    bed.recorder.sources[0].send_signal(signal.SIGCONT)


@scenario(SAFE, load=load_with(live={"ring_events": 16}), quick=True)
def rings_overflow(bed: Bed) -> None:
    bed.go_on()
    assert reasons(bed) == {"dropped"}, f"workers are missing as {reasons(bed)}"


@scenario(SAFE, load=load_with(*2 * [{"buffer_bytes": 1 << 20, "rate": 30_000}]), quick=True)
def buffers_overflow(bed: Bed) -> None:
    with bed.paused(*FOUNDERS):
        time.sleep(8)
    bed.go_on(0)
    assert "dropped" in reasons(bed), "no report tells of the drops"
