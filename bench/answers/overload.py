#!/usr/bin/env python3
"""The table's rows for an overload: a large job that is too much for the cluster, and a small one beside it.

A new straggler begins in each job every few seconds, the first in the same second as the overload. The peers have a
third of the cores. It needs root, for a network of its own. Exits with 1 if a goal is missed, if the small job
loses anything, or if the reports count fewer events than were acknowledged.
"""

import argparse
import json
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TESTS = Path(__file__).resolve().parents[2] / "tests"
sys.path += [str(TESTS / "e2e"), str(TESTS / "faults"), str(TESTS.parent / "bench" / "incidents")]
from asking import NO_FINDING, sleep_until  # noqa: E402
from hosts import ISOLATE, shell  # noqa: E402
from local_cluster import BINARY, Json  # noqa: E402
from run import percentile, spread  # noqa: E402
from shortages import SHORTAGES  # noqa: E402
from testbed import Bed, Setup  # noqa: E402

SETTLED_AT_S, OVERLOAD_AT_S, WATCH_AFTER_S = 9, 14, 25
ONSET_EVERY_S, FAULT_S = 6, 4
ASK_EVERY_S = 0.1
LARGE_GOAL_S, SMALL_GOAL_S, WHOLE_GOAL_S = 10, 3, 15


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("short_of", choices=SHORTAGES)
    parser.add_argument("--load", type=float, default=1.5, help="times the cluster's capacity")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--workers", type=int, default=400, help="of the large job")
    parser.add_argument("--synth", default="", help="further options for it, such as --shape=shuffle")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--windows", action="store_true", help="also tell of each window and each onset")
    parser.add_argument("--logs", type=Path, help="a directory to copy the peers' logs to")
    return parser.parse_args()


class Job:
    """A virtual job with its stragglers, and all that `holdup why` has said of it."""

    def __init__(self, bed: Bed, name: str, workers: int, start: int, seconds: int, options: list[str]) -> None:
        self.bed, self.name = bed, name
        first = start + OVERLOAD_AT_S
        self.end = first + seconds + WATCH_AFTER_S
        times = [second + bed.random.random() for second in range(first, first + seconds, ONSET_EVERY_S)]
        culprit = bed.random.randrange(workers)
        self.onsets = [(at, (culprit + 3 * turn) % workers) for turn, at in enumerate(times)]
        self.answers: list[tuple[float, int, Json]] = []  # when, of which window, and the verdict
        command = [str(BINARY), "synth", f"--job={name}", "--virtual", f"--workers={workers}", f"--at={start}"]
        command += [f"--duration={self.end - start}s", "--json", f"--threads={math.ceil(workers / 20)}", *options]
        for at, worker in self.onsets:
            since = at - start
            command += [f"--fault=straggler:worker={worker},factor=3,at={since:.3f}s,until={since + FAULT_S:.3f}s"]
        self.process = subprocess.Popen(
            command, env=bed.recorder.environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )

    def ask(self, *arguments: str) -> list[Json]:
        command = [str(BINARY), *arguments, f"--job={self.name}", "--json"]
        printed = subprocess.run(command, env=self.bed.recorder.environment, capture_output=True).stdout
        return [json.loads(line) for line in printed.splitlines()]

    def watch(self, pause_s: float) -> None:
        while time.time() < self.end:
            self.answers += [(time.time(), each["window"], each["verdict"]) for each in self.ask("why")]
            time.sleep(pause_s)

    def answer_s(self, onset: float, culprit: int) -> float:
        """Until the first answer that names the culprit, and goes on doing so for as long as the fault lasts."""
        found = math.inf
        earlier = {worker for at, worker in self.onsets if onset - 2 * ONSET_EVERY_S < at < onset}
        for at, window, verdict in self.answers:
            is_right = verdict["kind"] == "slow_worker" and verdict.get("worker") == culprit
            # The window in which it ends need not name it.
            if not int(onset) <= window < onset + FAULT_S - (0 if is_right else 1):
                continue
            if not is_right and verdict["kind"] not in NO_FINDING and verdict.get("worker") not in earlier:
                return math.inf
            found = min(found, at - onset) if is_right else math.inf
        return found

    def seen_at(self, window: int) -> float:
        return next((at for at, shown, _ in self.answers if shown >= window), math.inf)

    def finish(self) -> tuple[list[Json], bool]:
        """Returns the reports, and whether they count all that was acknowledged. They may count more than that."""
        counters = json.loads(self.process.communicate()[0])
        while time.time() < self.end + 60 and not any(
            each["workers"][0].get("ended") for each in self.ask("why", "--final")
        ):
            time.sleep(1)
        if not counters["kept_pace"]:
            print(f"The {self.name} job itself fell {counters['worst_lag_ms']:.0f} ms behind, for want of CPU.")
        reports = self.ask("reports", "--from=1")
        counted = sum(report["events"] for report in reports)
        if counted != counters["events"]["acknowledged"]:
            print(f"The reports of the {self.name} job count {counted} events, and it has {counters['events']}.")
        return reports, counted >= counters["events"]["acknowledged"]


def tell_of_windows(job: Job, reports: list[Json], first: int) -> None:
    print(
        f"\n{job.name}, as window:seconds late/slices shed and verdict, with ! if a worker is silent", file=sys.stderr
    )
    for report in reports:
        window, verdict = report["window"], report["verdict"]
        found = "" if verdict["kind"] in NO_FINDING else f"={verdict['kind']}{verdict.get('worker', '')}"
        found += "!" if any(gap["reason"] == "silent" for gap in report["missing"]) else ""
        shed = report.get("shed_ms", 0) // 100
        print(f"{window - first}:{job.seen_at(window) - window - 1:.1f}/{shed}{found}", end=" ", file=sys.stderr)
    print("\nanswers:", *(f"{job.answer_s(*onset):.1f}" for onset in job.onsets), file=sys.stderr)


def play(bed: Bed, options: argparse.Namespace) -> bool:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: (len(cores) + 1) // 3])
    for _ in range(bed.setup.peers):
        bed.add_peer()
    os.sched_setaffinity(0, cores[(len(cores) + 1) // 3 :])
    bed.wait_ready()
    start = int(time.time()) + 2
    first, last = start + OVERLOAD_AT_S, start + OVERLOAD_AT_S + options.seconds
    large = Job(bed, "large", options.workers, start, options.seconds, options.synth.split())
    small = Job(bed, "small", 8, start, options.seconds, ["--rate=5000"])
    with ThreadPoolExecutor() as pool:
        watchers = [pool.submit(large.watch, 3 * ASK_EVERY_S), pool.submit(small.watch, ASK_EVERY_S)]
        sleep_until(start + SETTLED_AT_S)
        shortage = SHORTAGES[options.short_of](bed, 1 / options.load)
        sleep_until(first + random.Random(options.seed).random())
        with shortage:
            sleep_until(last)
    for watcher in watchers:
        watcher.result()

    passed = True
    print("| while a straggler begins | goal | answer | slices analysed | whole again after |\n|---|---|---|---|---|")
    load = f"{options.load:.0%} of the {options.short_of} for {options.seconds} s"
    for job, about, goal_s in ((large, load, LARGE_GOAL_S), (small, "a small job beside that", SMALL_GOAL_S)):
        reports, counted = job.finish()
        answers = [job.answer_s(*onset) for onset in job.onsets]
        shed_ms = sum(report.get("shed_ms", 0) for report in reports if first <= report["window"] < last)
        partial = [report["window"] for report in reports if not report["complete"]]
        whole_s = max(0, job.seen_at(partial[-1] + 1) - last) if partial else 0
        print(
            f"| {about} | {goal_s} | {spread(answers)} | {1 - shed_ms / 1000 / options.seconds:.0%} | {whole_s:.1f} |"
        )
        if options.windows:
            tell_of_windows(job, reports, first)
        passed &= counted and percentile(answers, 0.95) <= goal_s and whole_s <= WHOLE_GOAL_S
        passed &= job is large or not partial
    return passed


def main() -> int:
    options = parse_options()
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    shell("ip link set lo up")
    print(f"Seconds from the onset, as median / 95th percentile / worst; seed {options.seed}.\n")
    setup = Setup(options=[f"--segment-bytes={max(600, 6 * options.workers)}MB", "--incident-bytes=0"])
    with tempfile.TemporaryDirectory(prefix="holdup-overload-") as directory:
        with Bed(Path(directory), setup, options.seed) as bed:
            passed = play(bed, options)
        for log in Path(directory).glob("*.log") if options.logs else []:
            shutil.copy(log, options.logs)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
