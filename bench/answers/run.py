#!/usr/bin/env python3
"""Times the answer to a fault that begins in the same second as some other failure, on real processes.

The answer is the first from `holdup why` that stays right, early or final. If any is wrong, it never came. Each round
has a new cluster and a few jobs, whose onsets are spread over one second. Exits with 1 if a row's 95th percentile
misses its goal, or if a report lacks events that should have counted.
"""

import argparse
import contextlib
import functools
import itertools
import math
import random
import re
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

TESTS = Path(__file__).resolve().parents[2] / "tests"
sys.path += [str(TESTS / "e2e"), str(TESTS / "faults")]
from asking import Answer, lasting_answer_s, partial_reports, sleep_until, watch  # noqa: E402
from rows import ROWS, Row  # noqa: E402
from testbed import Bed  # noqa: E402

# A job's first report waits 6 s, and the judge needs a few healthy windows.
SETTLE_AT_S, ONSET_AT_S = 4, 10


@dataclass
class Outcome:
    answer_s: float
    final_s: float
    partial_reports: int
    story: str


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("rows", nargs="?", default=".*", help=f"a regular expression for some of: {', '.join(ROWS)}")
    parser.add_argument("--onsets", type=int, default=20, help="for each row")
    parser.add_argument("--at-once", type=int, default=4, help="jobs in a round")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--misses", action="store_true", help="tell what was said in each onset that missed the goal")
    parser.add_argument("--logs", action="store_true", help="show what the peers logged from the onsets on")
    return parser.parse_args()


def tell(onset: float, answers: list[Answer]) -> str:
    since = [answer for answer in answers if answer.after_s > 0]
    changes = itertools.groupby(since, lambda answer: (answer.report.get("window"), answer.report.get("early")))
    return f"  onset at {onset % 1:.2f}: " + "; ".join(next(same).describe(onset).strip() for _, same in changes)


def show_logs(bed: Bed, second: int) -> None:
    since = time.strftime("[%Y-%m-%d %H:%M:%S", time.localtime(second))
    lines = [line for peer in bed.peers for line in Path(f"{peer.directory}.log").read_text().splitlines()]
    print(
        f"The onsets are in window {second}.",
        *sorted(line for line in lines if line > since),
        sep="\n",
        file=sys.stderr,
    )


def play_round(row: Row, turn: int, phases: list[float], options: argparse.Namespace) -> list[Outcome]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="holdup-answers-")))
        bed = stack.enter_context(Bed(directory, row.setup, options.seed + turn))
        for _ in range(row.setup.peers):
            bed.add_peer()
        bed.wait_ready()
        upset = row.upset(bed, stack, turn)
        upset.prepare()
        start = int(time.time()) + 1
        second = start + ONSET_AT_S
        jobs = [
            stack.enter_context(row.incident(bed, f"job-{number}", start, second + phase, bed.random))
            for number, phase in enumerate(phases)
        ]
        plan: list[tuple[float, Callable[[], None]]] = [
            (start + SETTLE_AT_S, upset.settle),
            (second + bed.random.random(), upset.strike),
            *((at, functools.partial(to.send_signal, sent)) for job in jobs for at, to, sent in job.signals),
        ]
        with ThreadPoolExecutor(2 * len(jobs)) as pool:
            asked = [[pool.submit(watch, job, row.watch_s, final) for final in (False, True)] for job in jobs]
            for at, action in sorted(plan, key=lambda step: step[0]):
                sleep_until(at)
                action()
        if options.logs:
            show_logs(bed, second)
        outcomes = [
            Outcome(
                lasting_answer_s(job, answers.result()),
                lasting_answer_s(job, finals.result()),
                partial_reports(job),
                tell(job.onset, answers.result()),
            )
            for job, (answers, finals) in zip(jobs, asked)
        ]
    return outcomes


def play_row(row: Row, options: argparse.Namespace) -> list[Outcome]:
    """The time depends most on where in its window the onset falls, so the onsets cover a window evenly."""
    chance = random.Random(options.seed)
    phases = [(part + chance.random()) / options.onsets for part in range(options.onsets)]
    rounds = math.ceil(options.onsets / min(options.at_once, row.upset.most_jobs))
    return [outcome for turn in range(rounds) for outcome in play_round(row, turn, phases[turn::rounds], options)]


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def spread(values: list[float]) -> str:
    return " / ".join(f"{percentile(values, share):.2f}" for share in (0.5, 0.95, 1)).replace("inf", "never")


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    print(f"Seconds from the onset, as median / 95th percentile / worst of {options.onsets}; seed {options.seed}.\n")
    print("| while a straggler or freeze begins | goal | answer | final report | wrongly partial reports |")
    print("|---|---|---|---|---|")
    passed = True
    for row in (row for name, row in ROWS.items() if re.fullmatch(options.rows, name)):
        outcomes = play_row(row, options)
        answers, finals = [one.answer_s for one in outcomes], [one.final_s for one in outcomes]
        partial = sum(one.partial_reports for one in outcomes)
        print(f"| {row.about} | {row.goal_s:g} | {spread(answers)} | {spread(finals)} | {partial} |", flush=True)
        passed &= percentile(answers, 0.95) <= row.goal_s and partial == 0
        for missed in (one for one in outcomes if options.misses and one.answer_s > row.goal_s):
            print(missed.story, file=sys.stderr)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
