"""How the drills measure a fault's harm and grade the answers to it, on made-up counters and reports."""

import math
import re
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import losses
import program
import pytest
import scoring
from counters import Counters
from dues import SECOND_NS
from injections import drills_of
from local_cluster import ROOT, Json

FIRST, WARM, ONSET, OVER, LAST = (1_800_000_000 + second for second in (0, 10, 80, 160, 200))
DELAY_S = 0.25
VICTIM = [{"host": ["m2"]}]
RIGHT = {"kind": "slow_worker", "host": "m2", "confirmed": True, "gain": 2.2}
WRONG = RIGHT | {"host": "m1"}
NONE = {"kind": "none"}


def counted(directory: Path, step_s: float = 0.1, **rates: Callable[[float], float]) -> Counters:
    times = [FIRST + step * step_s for step in range(round((LAST - FIRST) / step_s) + 1)]
    lines = [
        f"drill {name} {round(at * SECOND_NS)} {round(rate(at - step_s / 2) * step_s)}\n"
        for at in times
        for name, rate in rates.items()
    ]
    (directory / "job.log").write_text("".join(lines))
    counters = Counters(directory)
    counters.refresh()
    return counters


def losing(loss: float) -> Callable[[float], float]:
    return lambda at: 1000 * (1 - loss if ONSET < at < OVER else 1)


def truth_of(counters: Counters, harmed: range = range(0), steal: float = 0) -> Json:
    """The alert's clock gains a second with each window in `harmed`."""
    fault = {
        "name": "quota",
        "lasting": True,
        "accept": [{"kind": "slow_worker", "host": ["m2"]}],
        "places": VICTIM,
        "machine": VICTIM,
        "calm_from_ns": WARM * SECOND_NS,
        "from_ns": ONSET * SECOND_NS,
        "to_ns": OVER * SECOND_NS,
        "recovered_ns": (OVER + 5) * SECOND_NS,
    }
    clock = [sum(second <= window for second in harmed) for window in range(FIRST, LAST)]
    plan = {"from_ns": FIRST * SECOND_NS, "warm_ns": WARM * SECOND_NS, "to_ns": LAST * SECOND_NS, "faults": [fault]}
    live = {"delay_s": [DELAY_S] * (LAST - FIRST), "harmed_seconds": clock}
    return losses.completed(plan | {"live": live}, counters, dict.fromkeys(range(ONSET, OVER), steal))


def marks_of(known: Json, changed: dict[int, Json], **fields: object) -> scoring.Marks:
    """The verdicts are right but for those that are `changed`. Every report has `fields` too."""
    verdicts = {window: RIGHT if ONSET <= window < OVER else NONE for window in range(FIRST, LAST)} | changed
    reports = {window: {"verdict": verdict, **fields} for window, verdict in verdicts.items()}
    return scoring.Grader(known, reports).marks()


def missed(marks: scoring.Marks) -> list[str]:
    return [row.what for row in scoring.table(marks) if not row.is_met]


@pytest.fixture
def known(tmp_path: Path) -> Json:
    return truth_of(counted(tmp_path, done=losing(0.55)), harmed=range(ONSET, OVER))


def test_right_answers_meet_every_goal(known: Json) -> None:
    marks = marks_of(known, {})
    assert missed(marks) == []
    assert (marks.faults[0].fault["loss"], marks.faults[0].named_s) == (0.55, 1 + DELAY_S)
    assert marks.healthy["all"] == (ONSET - FIRST) + (LAST - OVER - 5 - losses.SETTLING_S)


def test_an_answer_counts_from_the_last_wrong_one(known: Json) -> None:
    assert marks_of(known, {ONSET + 7: WRONG}).faults[0].is_named
    assert not marks_of(known, {ONSET + 8: WRONG}).faults[0].is_named
    assert marks_of(known, {OVER - 1: WRONG}).faults[0].named_s == math.inf


def test_suspects_are_graded_in_place_of_the_verdict(known: Json) -> None:
    late = dict.fromkeys(range(ONSET, ONSET + 5), NONE)
    assert not marks_of(known, late).faults[0].is_suspected
    assert marks_of(known, late, suspects=[{"host": "m2"}, {"host": "m1"}]).faults[0].is_suspected
    assert not marks_of(known, {}, suspects=[{"host": "m1"}, {"host": "m2"}]).faults[0].is_suspected
    assert not marks_of(known, {}, suspects=[]).faults[0].is_suspected


def test_an_early_answer_counts_if_the_reports_bear_it_out(known: Json) -> None:
    known["live"]["delay_s"] = [6] * (LAST - FIRST)
    assert not marks_of(known, {}).faults[0].is_suspected
    known["live"]["early"] = {str(ONSET + 1): {"delay_s": 0.5, "suspects": [{"host": "m2"}]}}
    assert marks_of(known, {}).faults[0].suspected_s == 2.5
    assert not marks_of(known, {ONSET + 2: WRONG}).faults[0].is_suspected
    known["live"]["early"][str(ONSET + 3)] = {"delay_s": 0.5, "suspects": [{"host": "m1"}]}
    assert not marks_of(known, {}).faults[0].is_suspected


def test_long_steps_get_two_steps_and_two_seconds(tmp_path: Path) -> None:
    known = truth_of(counted(tmp_path, step_s=5, done=losing(0.5)))
    assert marks_of(known, {ONSET + 9: NONE}).faults[0].is_named
    assert not marks_of(known, {ONSET + 10: NONE}).faults[0].is_named


@pytest.mark.parametrize(
    "changed, goal",
    [
        ({ONSET + 5: NONE}, "all-clear"),
        ({ONSET + 5: WRONG | {"restart_helps": True}}, "restart"),
        ({ONSET + 5: RIGHT | {"second": WRONG | {"restart_helps": True}}}, "restart"),
        ({OVER + 4: RIGHT | {"restart_helps": True}}, "restart"),
        ({FIRST + 2: WRONG}, "confirmed finding"),
        (dict.fromkeys(range(WARM, WARM + 6), {"kind": "unknown"}), "lead or unknown"),
        (dict.fromkeys(range(ONSET, OVER), RIGHT | {"confirmed": False}), "confirmed and page"),
        (dict.fromkeys(range(ONSET, OVER), RIGHT | {"gain": 2.4}), "at the median"),
        (dict.fromkeys(range(ONSET, OVER), {"kind": "slow_worker", "host": "m2"}), "gain is given"),
    ],
)
def test_each_mistake_misses_its_goal(known: Json, changed: dict[int, Json], goal: str) -> None:
    assert any(goal in what for what in missed(marks_of(known, changed)))


def test_the_victim_may_be_restarted_until_its_fault_is_seen_to_be_over(known: Json) -> None:
    assert not marks_of(known, dict.fromkeys(range(ONSET, OVER + 3), RIGHT | {"restart_helps": True})).wrong_restarts


def test_a_page_takes_a_minute_of_the_faults_own_or_of_health(tmp_path: Path) -> None:
    counters = counted(tmp_path, done=losing(0.5))
    marks = marks_of(truth_of(counters, harmed=range(ONSET - 59, ONSET + 59)), {})
    assert (marks.faults[0].paged, marks.false_pages) == (False, 0)
    marks = marks_of(truth_of(counters, harmed=range(ONSET - 60, ONSET + 60)), {})
    assert (marks.faults[0].paged, marks.false_pages) == (True, 1)


@pytest.mark.parametrize("loss, steal", [(0.15, 0), (0.5, 0.3)])
def test_a_mild_or_disturbed_fault_is_owed_nothing(tmp_path: Path, loss: float, steal: float) -> None:
    known = truth_of(counted(tmp_path, done=losing(loss)), steal=steal)
    assert all(interval["healthy"] for interval in known["intervals"])
    assert missed(marks_of(known, dict.fromkeys(range(ONSET, OVER), NONE))) == []


def test_a_paced_job_loses_only_what_it_is_offered_and_leaves_undone(tmp_path: Path) -> None:
    assert truth_of(counted(tmp_path, offered=losing(0.6), done=losing(0.6)))["faults"][0]["loss"] == 0
    known = truth_of(counted(tmp_path, offered=losing(-1), read=losing(-1), done=losing(0)))
    assert known["faults"][0]["loss"] == 0.5
    assert all(interval["to_ns"] <= ONSET * SECOND_NS for interval in known["intervals"] if interval["healthy"])


@pytest.mark.parametrize("name", program.names())
def test_every_program_is_described_and_has_faults(name: str) -> None:
    described = program.read(name)
    assert "{" in described.source or (described.path.parent / described.source).exists()
    assert all({"quota", *described.faults} <= set(drills_of(described, load)) for load in described.loads)


@pytest.mark.parametrize(
    "text, reason",
    [("rat = 5", "rat"), ('loads = ["paced"]', "needs a rate"), ('[faults.a]\nkinds = ["skew"]', "needs a place")],
)
def test_a_bad_description_is_refused(tmp_path: Path, text: str, reason: str) -> None:
    (path := tmp_path / "mine.toml").write_text(f'about = "Mine."\nengine = "torch"\nsource = "mine.py"\n{text}\n')
    with pytest.raises(ValueError, match=reason):
        program.read(str(path))


def test_no_other_output_can_come_between_a_count_and_its_newline() -> None:
    settings = {"PYTHONPATH": str(ROOT / "bench/drills/kit"), "DRILL_DATA": "", "DRILL_SERVER": "", "DRILL_RATE": "0"}
    log, writes = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with log, writes:
        command = [sys.executable, "-uBc", "import drill; drill.done(7); drill.offered(9)"]
        subprocess.run(command, stdout=log.fileno(), env=settings, check=True)
        assert re.fullmatch(rb"drill done \d+ 7\n", writes.recv(100))
        assert re.fullmatch(rb"drill offered \d+ 9\n", writes.recv(100))
