"""What reports say of workers that end, reopen and move. With HOLDUP_CONTROL=1 each lacks its trigger."""

import os
import signal
import time
from collections.abc import Iterator

import pytest
from local_cluster import Cluster, Json
from steering import Start, listed, starter

TRIGGER = "HOLDUP_CONTROL" not in os.environ
AWAITED_S = 9  # the limit for a report that waits out the grace for a worker to return


@pytest.fixture
def start(cluster: Cluster) -> Iterator[Start]:
    with starter(cluster) as one:
        yield one


def report_of(cluster: Cluster, window: int) -> Json:
    return cluster.wait_for_report("job", lambda report: report["window"] >= window)


def next_window(offset_s: float = 0.1) -> int:
    """Sleeps until that far into the next window, and returns it."""
    window = int(time.time()) + 1
    time.sleep(window + offset_s - time.time())
    return window


def all_running(cluster: Cluster) -> None:
    cluster.wait_for_report("job", lambda report: all(worker["events"] for worker in report["workers"]))


def test_a_killed_process_that_reopens_its_worker_for_each_task_is_silent(cluster: Cluster, start: Start) -> None:
    start().do("open 0")
    doomed = start().do("tasks 1" if TRIGGER else "open 1")
    all_running(cluster)
    window = next_window(0.39)
    doomed.child.kill()
    assert listed(report_of(cluster, window + 1)) == [1]


def test_a_worker_that_returns_as_the_peers_restart_is_listed(cluster: Cluster, start: Start) -> None:
    start().do("open 0")
    process = start().do("open 1")
    all_running(cluster)
    if TRIGGER:
        process.do("end 1")
    next_window()
    window = next_window(0.3)
    for peer in cluster.peers:
        peer.kill()
    if TRIGGER:
        process.do("open 1")
    opened_in = int(time.time())
    for peer in cluster.peers:
        peer.restart()
    report_of(cluster, window + 8)
    reports = cluster.reports("job", window)
    runs = process.windows_of_runs(1)
    assert runs.count(opened_in + 1) > 20
    for index, report in enumerate(reports[:3]):
        has_all = report["workers"][1]["events"] >= runs.count(report["window"])
        assert has_all or 1 in listed(report) or any("missed" in each for each in reports[index + 1 :])


def test_a_reopened_worker_whose_process_exits_in_an_outage_is_listed(cluster: Cluster, start: Start) -> None:
    start().do("open 0")
    process = start().do("open 1")
    all_running(cluster)
    if TRIGGER:
        process.do("end 1")
    next_window()
    window = next_window(0.2)
    for peer in cluster.peers:
        peer.kill()
    if time.time() > window + 0.7:  # a peer was slow to die
        window = next_window(0.2)
    if TRIGGER:
        process.do("open 1")
    time.sleep(3)
    process.finish()
    for peer in cluster.peers:
        peer.restart()
    assert all(1 in listed(report_of(cluster, each)) for each in range(window, window + 4))


def test_an_old_end_that_arrives_late_does_not_hide_a_dead_successor(cluster: Cluster, start: Start) -> None:
    start().do("open 0")
    first, second, third = start().do("open 1"), start(), start()
    all_running(cluster)
    ended = next_window(0.02)
    first.do("end 1")
    time.sleep(0.04)  # the end is recorded, and its slice is not yet sent
    first.child.send_signal(signal.SIGSTOP)
    second.do("open 1")
    report_of(cluster, ended + 1)
    window = next_window(0.5)
    second.child.kill()
    time.sleep(1)
    if TRIGGER:
        first.child.send_signal(signal.SIGCONT)
    time.sleep(6)
    third.do("open 1")
    assert [listed(report_of(cluster, each)) for each in range(window, window + 7)] == [[1]] * 7


def test_a_move_does_not_cut_the_grace_of_the_last_process(cluster: Cluster, start: Start) -> None:
    other, slow = start().do("open 0"), start().do("open 1")
    all_running(cluster)
    window = next_window(0.9)
    slow.child.send_signal(signal.SIGSTOP)
    time.sleep(2)
    if TRIGGER:
        other.do("open 1")
    time.sleep(1)
    slow.do("end 1").child.send_signal(signal.SIGCONT)
    assert listed(report_of(cluster, window)) == []


def test_a_worker_may_move_and_move_back_while_reports_wait(cluster: Cluster, start: Start) -> None:
    here, there, brief = start(3, "").do("open 0", "open 1"), start(3, ""), start(3, "").do("open 2")
    all_running(cluster)
    if TRIGGER:
        brief.finish()
    window = next_window()
    for _ in range(2):
        here.do("end 1")
        time.sleep(0.3)
        there.do("open 1")
        time.sleep(2.2)
        here, there = there, here
    assert listed(report_of(cluster, window + 1)) == []


def test_a_successor_is_let_in_once_its_forerunner_has_exited(cluster: Cluster, start: Start) -> None:
    start(run="").do("open 0")
    old, new = start(run="").do("open 1"), start(run="")
    all_running(cluster)
    if TRIGGER:
        new.do("open 1")
    time.sleep(3)
    window = next_window(0.3)
    old.finish()
    if not TRIGGER:
        new.do("open 1")
    assert report_of(cluster, window + 4)["workers"][1]["events"] > 0


def test_a_replacement_that_finished_unheard_is_not_silent_for_ever(cluster: Cluster, start: Start) -> None:
    start().do("open 0")
    doomed = start().do("open 1")
    all_running(cluster)
    doomed.child.kill()
    assert listed(report_of(cluster, int(time.time()) + 1)) == [1]
    seed = cluster.peers[2]
    seed.pause()
    heir = start(seeds=seed.address if TRIGGER else cluster.address).do("open 1")
    time.sleep(1)
    heir.do("end 1")
    report_of(cluster, int(time.time()) + 1)  # so the heir's whole life is in sealed windows
    seed.resume()
    assert listed(report_of(cluster, int(time.time()) + 3)) == []
    assert not TRIGGER or any(report.get("missed") == [1] for report in cluster.reports("job"))


@pytest.mark.soak
def test_reports_after_a_rest_come_within_ten_seconds(cluster: Cluster, start: Start) -> None:
    one, other = start().do("open 0"), start().do("open 1")
    all_running(cluster)
    one.do("end 0")
    if TRIGGER:
        other.do("end 1")
    time.sleep(9)
    last = cluster.reports("job")[-1]["window"]
    one.do("open 0")
    assert report_of(cluster, last + 1)["window"] + 1 + 10 > time.time()


def test_a_worker_may_move_between_a_pools_processes_several_times_a_second(cluster: Cluster, start: Start) -> None:
    start(run="").do("open 0")
    here, there = start(run="").do("open 1"), start(run="")
    all_running(cluster)
    window = next_window()
    for _ in range(16):
        here.do("end 1")
        time.sleep(0.03)
        there.do("open 1")
        time.sleep(0.2 if TRIGGER else 1)
        here, there = there, here
    assert [listed(report_of(cluster, each)) for each in range(window, window + 4)] == [[]] * 4


@pytest.mark.parametrize("returns", [False, True])
def test_a_jobs_last_report_waits_the_grace_and_no_longer(
    cluster: Cluster, start: Start, returns: bool, live: bool
) -> None:
    """The two cases are the same to the cluster for 4 s after the window's close."""
    old, seed = start(1).do("open 0"), cluster.peers[2]
    all_running(cluster)
    seed.pause()
    new = start(1, seeds=seed.address)
    window = next_window()
    old.finish()
    if returns:
        new.do("open 0")
    time.sleep(window + 5 - time.time())
    seed.resume()
    report = report_of(cluster, window)
    assert not live or time.time() < window + 1 + AWAITED_S
    assert report["complete"]
    assert report["workers"][0].get("ended", False) != returns


def test_a_replaced_run_with_a_finished_process_has_reports_again(cluster: Cluster, start: Start, live: bool) -> None:
    start().do("open 0")
    finished = start().do("open 1")
    all_running(cluster)
    finished.finish()
    stray = start(run="stray").do("open 0", "open 1")
    cluster.wait_for_report("job", lambda report: report["generation"] == 2)
    stray.finish()
    window = next_window() + 8
    report = report_of(cluster, window)
    assert not live or time.time() < window + 1 + AWAITED_S
    assert report["complete"] and report["workers"][0]["events"] > 0
