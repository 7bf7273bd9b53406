"""What came of each test and each command, as files under build/test-results/."""

import csv
import itertools
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
LATEST = ROOT / "build/test-results/latest"


class Outcome(NamedTuple):
    stage: str
    test: str  # as -k and --failed choose it; empty for a step that the whole stage needs
    case: str  # of a GoogleTest program, or the step
    result: str  # passed, failed, skipped, or unchanged since it last passed
    seconds: float = 0
    note: str = ""  # why it was skipped, or where its log is

    def __str__(self) -> str:
        return " ".join(filter(None, [self.stage, self.test, self.case])) + (f": {self.note}" if self.note else "")


class Usage(NamedTuple):
    stage: str
    command: str
    began_s: float
    seconds: float
    cpu_s: float
    largest_process_mb: int


class Results:
    def __init__(self) -> None:
        self.outcomes: list[Outcome] = []
        self.usages: list[Usage] = []
        self.directory = LATEST.with_name(time.strftime("%Y-%m-%dT%H.%M.%S"))
        self.directory.mkdir(parents=True, exist_ok=True)
        LATEST.unlink(missing_ok=True)
        LATEST.symlink_to(self.directory.name)

    def having(self, *results: str, stage: str | None = None) -> list[Outcome]:
        return [each for each in self.outcomes if each.result in results and stage in (None, each.stage)]

    def counts(self, stage: str | None = None) -> str:
        passed, failed = self.having("passed", "unchanged", stage=stage), self.having("failed", stage=stage)
        return f"{len(passed)} passed, {len(failed)} failed"

    def print_lists(self) -> None:
        for result, heading in ("skipped", "These were skipped:"), ("failed", "These failed:"):
            if outcomes := sorted(self.having(result)):
                print(heading, *outcomes, sep="\n  ")

    def save(self) -> None:
        write_table(self.directory / "tests.tsv", Outcome._fields, sorted(self.outcomes))
        write_table(self.directory / "commands.tsv", Usage._fields, self.usages)
        stages = []
        for stage, group in itertools.groupby(sorted(self.usages), lambda usage: usage.stage):
            usages = list(group)
            began, ended = min(each.began_s for each in usages), max(each.began_s + each.seconds for each in usages)
            stages.append((stage, began, ended, sum(each.cpu_s for each in usages)))
        write_table(self.directory / "stages.tsv", ["stage", "began_s", "ended_s", "cpu_s"], stages)


def write_table(path: Path, columns: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    with path.open("w", newline="") as file:
        rounded = ([round(cell, 2) if isinstance(cell, float) else cell for cell in row] for row in rows)
        csv.writer(file, "excel-tab", lineterminator="\n").writerows([list(columns), *rounded])


def read_table(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file, dialect="excel-tab"))
