#!/usr/bin/env python3
"""Plays fault scenarios on real processes, and checks each history. Exits with 1 if any fails."""

import argparse
import importlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "tests" / "e2e"), str(ROOT / "adapters" / "python")]
from history import Json  # noqa: E402
from hosts import ISOLATE, shell, why_unavailable  # noqa: E402
from scenario import SCENARIOS  # noqa: E402

for subject in "peer membership change source launch ledger pin limit busy load memory kept upgrade zone cell".split():
    importlib.import_module(f"{subject}_faults")
importlib.import_module("soak")


def why_skipped(name: str) -> str:
    return why_unavailable() if SCENARIOS[name].setup.hosts else ""


def is_for_samples(name: str) -> bool:
    scenario = SCENARIOS[name]
    return not (scenario.quick or scenario.alone) and scenario.script.__module__ not in (
        "soak",
        "upgrade_faults",
        "cell_faults",
    )


def play_apart(name: str, directory: Path, seed: int, timed: bool) -> Json:
    """Plays a scenario in a process of its own, isolated if possible. Only a failure leaves `directory` behind."""
    directory.mkdir(parents=True)
    command = [sys.executable, __file__, name, f"--inside={directory}", f"--seed={seed}"] + ["--untimed"] * (not timed)
    done = subprocess.run(([] if why_unavailable() else ISOLATE) + command, stdout=subprocess.PIPE)
    result: Json = json.loads(done.stdout) if done.returncode == 0 else {"failures": ["the harness itself failed"]}
    if result["failures"]:
        subprocess.run("rm -rf peer-? peer-?.old peer-?.img", shell=True, cwd=directory, check=True)
    else:
        shutil.rmtree(directory)
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default=".*", help="a regular expression for whole names")
    parser.add_argument("--list", action="store_true")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4), help="how many at once")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sample", type=int, help="only so many, of the short ones that pytest does not play")
    parser.add_argument("--sample-seed", type=int, default=1, help="which of them")
    parser.add_argument("--untimed", action="store_true", help="do not check how soon reports appear")
    parser.add_argument("--out", type=Path, help="where to work, and to leave failures' recordings and logs")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    names = [name for name in SCENARIOS if re.fullmatch(arguments.pattern, name)]
    if arguments.sample:
        names = [name for name in names if is_for_samples(name)]
        names = random.Random(arguments.sample_seed).sample(names, min(arguments.sample, len(names)))
    if not names:
        parser.error("no scenario has such a name")
    if arguments.list:
        print(*names, sep="\n")
        return 0
    if arguments.inside:
        if os.getpid() == 1:
            shell("ip link set lo up")
        print(json.dumps(SCENARIOS[names[0]].play(arguments.inside, arguments.seed, not arguments.untimed)))
        return 0
    out = (arguments.out or Path(tempfile.mkdtemp(prefix="holdup-faults-"))).resolve()

    def play(name: str) -> str:
        if reason := why_skipped(name):
            print(f"skipped {name}: {reason}", flush=True)
            return "skipped"
        result = play_apart(name, out / name, arguments.seed, not arguments.untimed)
        failures = result.pop("failures")
        outcome = "failed" if failures else "passed"
        lines = [f"{outcome} {name} {json.dumps(result)}", *failures] + [f"see {out / name}"] * bool(failures)
        print("\n    ".join(lines), flush=True)
        return outcome

    with ThreadPoolExecutor(arguments.jobs) as pool:
        outcomes = list(pool.map(play, [name for name in names if not SCENARIOS[name].alone]))
    outcomes += [play(name) for name in names if SCENARIOS[name].alone]
    print(", ".join(f"{outcomes.count(outcome)} {outcome}" for outcome in ("passed", "failed", "skipped")))
    return 1 if "failed" in outcomes else 0


if __name__ == "__main__":
    sys.exit(main())
