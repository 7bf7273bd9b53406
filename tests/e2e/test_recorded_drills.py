"""Grades recorded drills in every window. bench/drills/record-for-gate makes them again."""

import math
from pathlib import Path

import pytest
import scoring
from local_cluster import ROOT
from losses import allowance_s, is_costly, span, windows_in
from marks import fits, reports_of, verdicts_of, windows_of

RECORDINGS = sorted((ROOT / "tests/data/drills").iterdir())
pytestmark = pytest.mark.parametrize("folder", RECORDINGS, ids=[folder.name for folder in RECORDINGS])


def test_every_window_of_a_fault_has_the_right_answer(folder: Path) -> None:
    truth, verdicts = scoring.read_truth(folder), verdicts_of(folder)
    owed = [interval for interval in truth["intervals"] if not interval["healthy"]]
    assert owed, "every fault was too mild or was disturbed, so the recording proves nothing"
    for interval in owed:
        for window in windows_of(interval):
            assert fits(verdicts[window], interval["accept"]), (interval["fault"], window, verdicts[window])


def test_no_healthy_window_has_a_confirmed_finding_and_no_restart_is_wrong(folder: Path) -> None:
    marks = scoring.grade(folder)
    assert marks.healthy["all"] >= 20
    assert (marks.healthy["confirmed"], marks.wrong_restarts) == (0, []), scoring.lines(marks)


def test_the_first_suspect_is_right_from_the_last_window_that_closes_in_time(folder: Path) -> None:
    reports = reports_of(folder)
    for fault in (mark.fault for mark in scoring.Grader(scoring.read_truth(folder), reports).marks().faults):
        start, end = span(fault)
        due = start + allowance_s(scoring.SUSPECTED_S, fault["step_s"])
        for window in range(int(due) - 1, int(end)) if is_costly(fault) else ():
            suspects = reports[window]["suspects"]
            assert suspects and fits(suspects[0], fault["places"]), (fault["name"], window, suspects)


def test_a_job_that_gains_on_its_backlog_is_not_falling_behind(folder: Path) -> None:
    for report in reports_of(folder).values():
        health = report["health"]
        if health.get("records", 0) > 1.25 * health.get("demand", math.inf):
            assert "falling behind" not in report["verdict"]["text"], (report["window"], health)


def test_a_frozen_machine_stays_confirmed(folder: Path) -> None:
    verdicts = verdicts_of(folder)
    for fault in (fault for fault in scoring.read_truth(folder)["faults"] if fault["name"] == "frozen"):
        confirmed = [verdicts[window].get("confirmed", False) for window in windows_in(*span(fault))]
        assert confirmed[-1] and confirmed == sorted(confirmed)


def test_records_that_pile_up_behind_a_slow_card_are_a_harm(folder: Path) -> None:
    reports = reports_of(folder)
    for fault in (fault for fault in scoring.read_truth(folder)["faults"] if fault["name"] == "slow-card"):
        healths = [reports[window]["health"] for window in windows_in(*span(fault))[2:]]
        behind = [health for health in healths if health.get("records", math.inf) < 0.9 * health.get("demand", 0)]
        assert all(health["state"] != "fine" for health in behind), behind
