#!/usr/bin/env python3
"""Plays plans of bench/machines in virtual time, among noisy machines, and grades them as a real run is graded."""

import argparse
import gc
import json
import subprocess
import sys
import zlib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path
from statistics import median

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "bench" / "machines"))
from grade import LINGERS_S, Run  # noqa: E402
from plan import KINDS, Plan, draw  # noqa: E402
from records import Json, Records  # noqa: E402
from witness import HARMED  # noqa: E402

FIRST_WINDOW = 1_800_000_000
NEVER_S = 99.0


class Played(Records):
    """The records that the machines would have left."""

    def __init__(self, plan: Plan, lines: list[Json], delay_s: float) -> None:
        self.plan, self.start = plan, FIRST_WINDOW
        self.workers = range(plan.peers + 1, len(plan.hosts))
        reports = [line for line in lines if "report" in line]
        seen = [{"at": self.start + line["sealed_ms"] / 1000 + delay_s, "report": line["report"]} for line in reports]
        self.lines = {plan.peers: seen}
        self._seconds = [line for line in lines if "outputs" in line]

    def progress(self, field: str) -> list[Json]:
        unmeasured = dict.fromkeys(("held_off_ms", "flight_ms", "idle_ms", "from"), 0)
        return [
            unmeasured
            | {"worker": worker, "at_ms": second["at_ms"], "steal_ms": steal_ms}
            | {"outputs": second["outputs"] if worker == 0 else []}
            for second in self._seconds
            for worker, steal_ms in enumerate(second["steal_ms"])
        ]


def play(plan: Plan, seed: int, options: argparse.Namespace) -> list[Json]:
    faults = [asdict(fault) | {"spec": fault.spec()} for fault in plan.faults]
    given = asdict(plan) | {"faults": faults, "seed": seed, "noise": options.noise, "workers": options.workers}
    text = json.dumps(given)
    tape = [options.tapes / f"{seed}-{zlib.crc32(text.encode()):08x}"] if options.tapes else []
    done = subprocess.run([options.program, *tape], input=text, stdout=subprocess.PIPE, text=True, check=True)
    if options.keep:
        (options.keep / f"{seed}.jsonl").write_text(done.stdout)
    return list(map(json.loads, done.stdout.splitlines()))


def grade(options: argparse.Namespace, seed: int) -> Json:
    gc.disable()  # which would spend most of the time on the reports
    options.seed = seed
    plan = draw(options, ["machine"] * (options.peers + 1 + options.workers))
    run = Run(Played(plan, play(plan, seed, options), options.delay))
    calm = [
        report.body["verdict"]
        for report in run.during
        if not any(each.onset_s - 1 < report.second < each.end_s + LINGERS_S for each in plan.faults)
    ]
    return {
        "faults": [run.grade_fault(fault) | {"seed": seed, "strength": fault.strength} for fault in plan.faults],
        "others": [each | {"seed": seed} for each in run.other_accusations()],
        "calm": Counter(" ".join([each["kind"], *filter(each.get, ("confirmed", "saturated"))]) for each in calm),
        "latency_s": run.witness.usual_latency_s,
    }


def times_s(faults: list[Json], field: str) -> list[float]:
    return [NEVER_S if each[field] is None else each[field] for each in faults]


def print_row(name: str, faults: list[Json]) -> None:
    cells = [
        f"{median(times):8.1f}{sum(each <= 3 for each in times):7}{sum(each <= 10 for each in times):8}"
        for times in (times_s(faults, "verdict_s"), times_s(faults, "suspect_s"))
    ]
    print(f"{name:10}{len(faults):6}", *cells, sep="   ")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "noisy_job")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--plans", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=4, help="plans that are played at once")
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--noise", type=float, default=1, help="times what real hosts took")
    parser.add_argument("--delay", type=float, default=0.35, help="seconds from a window's close to its report")
    parser.add_argument("--healthy", type=int, default=40, help="seconds before the first fault")
    parser.add_argument("--faults", type=int, default=7, help="in each plan")
    parser.add_argument("--fault-seconds", type=int, default=12, help="that each lasts, and that follow it")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=[kind for kind in KINDS if kind != "frozen"])
    parser.add_argument("--list", action="store_true", help="list each fault, and each confirmed other accusation")
    parser.add_argument("--keep", type=Path, help="a directory for each plan's reports")
    parser.add_argument("--tapes", type=Path, help="a directory in which plans are kept, to be judged again quickly")
    parser.add_argument("--all-within", type=float, help="exit with 1 unless each verdict is right for good by then")
    parser.set_defaults(peers=3, peer_losses=0, rate=150_000, load=0.2)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = list(pool.map(partial(grade, options), range(options.first_seed, options.first_seed + options.plans)))
    faults = [fault for run in runs for fault in run["faults"]]
    harmful = [fault for fault in faults if fault["harm"] >= HARMED]
    confirmed = [other for run in runs for other in run["others"] if other["confirmed"]]
    for row in faults + confirmed if options.list else []:
        print(json.dumps(row))
    print("right for good     verdict: median in 3 s in 10 s   suspect: median in 3 s in 10 s")
    for kind in [*options.kinds, "all"]:
        if some := [each for each in harmful if kind in ("all", each["fault"].split()[0])]:
            print_row(kind, some)
    restarts = sum(other["restart"] for other in confirmed)
    print(f"other machines were confirmed in {len(confirmed)} spells, and {restarts} advised a restart")
    print("calm windows:", dict(sum((run["calm"] for run in runs), Counter()).most_common()))
    print(f"usual latency: {1000 * median(run['latency_s'] for run in runs):.0f} ms")
    is_late = options.all_within and max(times_s(harmful, "verdict_s"), default=NEVER_S) > options.all_within
    return 1 if is_late else 0


if __name__ == "__main__":
    sys.exit(main())
