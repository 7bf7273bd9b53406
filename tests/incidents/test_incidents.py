"""The short part of the benchmark of real incidents, and its grading."""

import json
import os
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import dues
import hosts
import marks
import pytest
import signs
from control_groups import group_path
from faults import FAULTS
from local_cluster import ROOT, Json

pytestmark = pytest.mark.xdist_group("incidents")

BEFORE, DURING = range(100, 110), range(110, 120)
VICTIMS = [{"worker": 4, "process": "p2", "host": "m2"}]
THROTTLED = {"kind": "slow_worker", "process": "p2", "cause": "cpu_quota", "restart_helps": False, "incident": "a"}
# Each fault's own sign, and the least that it shows.
SHOWN = {"quota": ("throttled_ns", 20), "pauses": ("stopped_ns", 30)}
MOST_STRANGERS = 0.03  # of a core, the hypervisor's part included


def known_of(directory: Path, records_in_fault: int) -> Json:
    lines = [f"progress {w * dues.SECOND_NS} {records_in_fault if w in DURING else 100} 5\n" for w in range(100, 120)]
    (directory / "0.log").write_text("".join(lines))
    progress = dues.Progress(directory)
    progress.refresh()
    return dues.work_out(FAULTS["quota"], VICTIMS, progress, BEFORE, DURING)


def verdicts(during: Json) -> dict[int, Json]:
    return {window: during if window in DURING else {"kind": "none"} for window in range(100, 120)}


def test_only_harm_is_owed_an_answer(tmp_path: Path) -> None:
    assert marks.grade(verdicts(THROTTLED), known_of(tmp_path, 95))["owed"] == 0
    counts = marks.grade(verdicts(THROTTLED), known_of(tmp_path, 50))
    assert +counts == {"owed": 7, "culprit": 7, "cause": 7, "restart": 7, "healthy": 7, "incidents": 1}
    assert marks.passes(counts)


@pytest.mark.parametrize(
    "change", [{"kind": "none"}, {"process": "p1"}, {"cause": "unknown"}, {"restart_helps": True}, {"incident": "b"}]
)
def test_one_bad_window_fails(tmp_path: Path, change: Json) -> None:
    assert not marks.passes(marks.grade(verdicts(THROTTLED) | {118: THROTTLED | change}, known_of(tmp_path, 50)))


@pytest.mark.parametrize("confirmed, strangers, mistakes", [(False, 0.02, 0), (True, 0.02, 1), (False, 0, 1)])
def test_a_wait_for_a_core_in_a_healthy_window_is_excused_only_as_a_lead_beside_other_work(
    tmp_path: Path, confirmed: bool, strangers: float, mistakes: int
) -> None:
    stranger = {"kind": "slow_worker", "worker": 1, "cause": "cpu_contention", "confirmed": confirmed}
    known = known_of(tmp_path, 50) | {"strangers": strangers}
    assert marks.grade(verdicts(THROTTLED) | {106: stranger}, known)["false alarm"] == mistakes


def assert_shows_only_its_own_sign(fault: str, folder: Path, known: Json) -> None:
    (sign, least), shown = SHOWN[fault], signs.measure(folder, known)
    assert shown[sign][0] > least > shown[sign][1], shown
    assert all(max(shown[other]) < limit for other, limit in SHOWN.values() if other != sign), shown


@pytest.mark.parametrize("fault", SHOWN)
def test_recorded_faults_are_explained_in_every_window_with_no_mistake(fault: str) -> None:
    """The fixture below recorded them on quiet cores."""
    folder = ROOT / "tests/data/incidents" / fault
    known = json.loads((folder / "truth.json").read_text())
    assert_shows_only_its_own_sign(fault, folder, known)
    counts = marks.grade(marks.verdicts_of(folder), known)
    assert counts["cause"] == counts["restart"] == counts["owed"] > 0, counts
    assert not any(counts[mistake] for mistake in marks.MISTAKES), counts


@dataclass(frozen=True)
class Benchmark:
    done: subprocess.CompletedProcess[str]
    out: Path

    def recording(self, fault: str) -> tuple[Path, Json]:
        folder = self.out / f"pipeline-headroom-1-{fault}"
        return folder, json.loads((folder / "truth.json").read_text())


@pytest.fixture(scope="module")
def benchmark(tmp_path_factory: pytest.TempPathFactory) -> Benchmark:
    if reason := hosts.why_unavailable():
        pytest.skip(reason)
    if len(os.sched_getaffinity(0)) < 3:
        pytest.skip("impossible here: it needs three cores")
    if not os.access(group_path("cpu", ""), os.W_OK):
        pytest.skip("it needs to make cgroups")
    out = tmp_path_factory.mktemp("incidents")
    options = ["--jobs=pipeline", "--loads=headroom", "--calm=8", "--seconds=7", "--attempts=1", f"--out={out}"]
    run = [sys.executable, str(ROOT / "bench/incidents/run.py"), *options, "--faults", *SHOWN]
    done = subprocess.run(run, stdout=subprocess.PIPE, text=True, timeout=600)
    print(done.stdout)
    return Benchmark(done, out)


@pytest.mark.soak
def test_real_faults_show_their_own_signs_and_are_explained(benchmark: Benchmark) -> None:
    total: Counter[str] = Counter()
    for fault in SHOWN:
        folder, known = benchmark.recording(fault)
        assert_shows_only_its_own_sign(fault, folder, known)
        if not dues.disturbed(known):
            counts = marks.grade(marks.verdicts_of(folder), known)
            assert counts["cause"] >= counts["owed"] / 2, counts
            total += counts
    assert benchmark.done.stdout.endswith(f"{marks.summary(total)}\n"), "the benchmark did not finish"
    assert benchmark.done.returncode == (0 if marks.passes(total) else 1)


def skip_if_disturbed(benchmark: Benchmark) -> None:
    """Other work on the machines' cores would be a second fault, so scripts/soak gives this cores of its own."""
    if (taken := max(benchmark.recording(fault)[1]["strangers"] for fault in SHOWN)) > MOST_STRANGERS:
        pytest.skip(f"impossible here: other work took {taken:.0%} of a core")


@pytest.mark.soak
def test_real_faults_are_explained_in_every_window(benchmark: Benchmark) -> None:
    skip_if_disturbed(benchmark)
    for fault in SHOWN:
        folder, known = benchmark.recording(fault)
        counts = marks.grade(marks.verdicts_of(folder), known)
        assert counts["cause"] == counts["restart"] == counts["owed"] > 0, counts


@pytest.mark.soak
def test_real_faults_draw_no_mistake_in_any_window(benchmark: Benchmark) -> None:
    skip_if_disturbed(benchmark)
    for fault in SHOWN:
        folder, known = benchmark.recording(fault)
        counts = marks.grade(marks.verdicts_of(folder), known)
        assert not any(counts[mistake] for mistake in marks.MISTAKES), counts
    assert benchmark.done.returncode == 0
