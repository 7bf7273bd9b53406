"""The drills' wrong answers that are still open, each on a part of its recording."""

import json
import statistics
import subprocess

import pytest
from dues import HEALTHY
from local_cluster import BINARY, ROOT, Json
from marks import fits


def open_bug(number: int) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {number}")


def verdicts(recording: str, first: int, last: int) -> list[Json]:
    (trace,) = (ROOT / "tests/data/open-drills").glob(f"{recording}.*")
    reports = map(json.loads, subprocess.check_output([BINARY, "analyze", trace, "--json"]).splitlines())
    by_window = {report["window"]: report["verdict"] for report in reports}
    return [by_window[window] for window in range(first, last + 1)]


@pytest.mark.parametrize(
    "recording, first, last",
    [
        pytest.param("dips-41002", 1799590810, 1799590817, marks=open_bug(1652)),
        pytest.param("dips-41004", 1799592673, 1799592676, marks=open_bug(1657)),
        pytest.param("scans-16602", 1799589760, 1799589770, marks=open_bug(1661)),
        pytest.param("triage-16603", 1799590100, 1799590126, marks=open_bug(1663)),
    ],
)
def test_a_healthy_job_has_no_finding(recording: str, first: int, last: int) -> None:
    assert [verdict for verdict in verdicts(recording, first, last) if not fits(verdict, HEALTHY)] == []


@open_bug(1864)
def test_a_stream_whose_input_pauses_has_no_slow_link() -> None:
    assert "slow_link" not in [verdict["kind"] for verdict in verdicts("paused-input", 1799602632, 1799602707)]


@pytest.mark.parametrize(
    "recording, first, last",
    [
        ("triage-16603", 1799590396, 1799590406),
        pytest.param("throttled-from-the-start", 1799550138, 1799550188, marks=open_bug(2105)),
    ],
)
def test_a_harmed_job_has_no_all_clear(recording: str, first: int, last: int) -> None:
    assert "none" not in [verdict["kind"] for verdict in verdicts(recording, first, last)]


@pytest.mark.parametrize(
    "recording, first, last", [pytest.param("boilers-16604", 1799590800, 1799590816, marks=open_bug(1664))]
)
def test_no_restart_is_advised_for_a_healthy_machine(recording: str, first: int, last: int) -> None:
    assert [verdict for verdict in verdicts(recording, first, last) if verdict.get("restart_helps")] == []


@pytest.mark.parametrize(
    "recording, first, last, gain", [pytest.param("boilers-16604", 1799590781, 1799590789, 1.48, marks=open_bug(1665))]
)
def test_the_gain_is_near_the_true_one(recording: str, first: int, last: int, gain: float) -> None:
    given = statistics.median(verdict["gain"] for verdict in verdicts(recording, first, last))
    assert given == pytest.approx(gain, rel=0.15)
