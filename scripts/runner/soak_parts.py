"""Runs the tests that are too long or too sensitive to timing for scripts/test. tests/README.md describes the parts."""

import argparse
import asyncio
import re
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

import builds
import ctests
import pytests
from pool import cores, jobs_that_fit
from results import ROOT, Outcome, write_table
from runner import IDLE, Runner, regex

NEEDS_A_RELEASE = re.compile(r"test_upgrade\.py|test_version\.py|_last_release")
LIVE_CORES = 8
# The kinds of run that scripts/test plays from fixed seeds.
SEED_KINDS = ["", *"--upkeep --lives --elastic --placed --overload --placed-upkeep --chores --stalled --outage".split()]
SEED_KINDS += [f"--fleet {kind}" for kind in ("", "--placed", "--upkeep", "--chores", "--elastic", "--overload")]
SEED_KINDS += ["--fleet --outage", "--restarts", "--fleet --restarts"]
SEEDS_AT_ONCE = 10


@dataclass(frozen=True)
class Size:
    seeds: int  # of each kind
    fuzz_s: int
    rounds: int  # of the live tests
    scenarios: list[str]  # options of run_faults.py
    drills: list[str]
    first_seed: int


async def old_releases(runner: Runner) -> None:
    """Outside a clone that has a release's commit, the script exits with 3, and the tests skip themselves."""
    names = subprocess.check_output([ROOT / "scripts/build-previous"], text=True).split()
    await asyncio.gather(
        *(runner.step(f"make {name}", ["sh", "-c", f"scripts/build-previous {name} || [ $? = 3 ]"]) for name in names)
    )


async def releases(runner: Runner, _: Size) -> None:
    settings = (await asyncio.gather(builds.for_real_processes(runner), old_releases(runner)))[0]
    tests = list(filter(NEEDS_A_RELEASE.search, await pytests.collect(runner, "releases", "--suite=soak")))
    await pytests.run(runner, "releases", tests, settings, suite="soak")


async def seeds(runner: Runner, size: Size) -> None:
    async def play(kind: str, first: int) -> None:
        async with runner.slots.take(0):
            command = [*IDLE, "build/simulate", *kind.split(), first, SEEDS_AT_ONCE]
            done = await runner.run("seeds", f"{kind} {first}", command)
        # A crash leaves the later seeds unplayed, and they count as failed.
        failed = {int(seed) for seed in re.findall(r"^seed (\d+): ", done.output(), re.MULTILINE)}
        crashed_at = max(failed, default=first) if "seeds passed" not in done.output() else first + SEEDS_AT_ONCE
        results = {seed: seed in failed or seed >= crashed_at for seed in range(first, first + SEEDS_AT_ONCE)}
        name = " ".join(["simulate", *kind.split()])
        runner.record(
            [Outcome("seeds", name, str(seed), "failed" if bad else "passed") for seed, bad in results.items()], done
        )

    await builds.programs(runner)
    await builds.build(runner, "build", "simulate", name="simulate")
    firsts = range(size.first_seed, size.first_seed + size.seeds, SEEDS_AT_ONCE)
    await asyncio.gather(
        *(play(kind, first) for first in firsts for kind in SEED_KINDS if runner.wanted("seeds", kind))
    )


async def tsan(runner: Runner, _: Size) -> None:
    await builds.build(runner, "build-tsan")
    await ctests.run(runner, "tsan", "build-tsan", lambda test: not ctests.is_threaded(test))


async def files(runner: Runner, _: Size) -> None:
    await builds.build(runner, "build-by-file")
    runner.record([Outcome("files", "every file compiles by itself", "", "passed")])


async def fuzz(runner: Runner, size: Size) -> None:
    await runner.check("fuzz", "all targets", [*IDLE, "scripts/fuzz", size.fuzz_s])


async def live(runner: Runner, size: Size) -> None:
    """Other work on a job's cores would be a second fault, so each process of tests has cores to itself."""
    settings = await builds.for_real_processes(runner)
    tests = [test for test in await pytests.collect(runner, "live", "--suite=soak") if not NEEDS_A_RELEASE.search(test)]
    batches = sorted(pytests.batches_of(tests), key=pytests.length_of) * size.rounds

    async def work_through(own: list[int]) -> None:
        while batches:
            pinned = ["taskset", "-c", ",".join(map(str, own))]
            await pytests.run_batch(runner, "live", batches.pop(), "soak", settings, pinned)

    groups = max(1, len(cores()) // LIVE_CORES)
    await asyncio.gather(*(work_through(cores()[group * LIVE_CORES :][:LIVE_CORES]) for group in range(groups)))


async def timed(runner: Runner, _: Size) -> None:
    """The GoogleTest programs that use real clocks, with the limits on time that scripts/test leaves out."""
    await builds.build(runner, "build", "threaded_tests", name="threaded tests")
    await ctests.run(runner, "timed", "build", ctests.is_threaded)


async def faults(runner: Runner, size: Size) -> None:
    await builds.programs(runner)
    command = [sys.executable, "tests/faults/run_faults.py", *size.scenarios]
    done = await runner.run("faults", "scenarios", command, timeout_s=None)
    lines = re.findall(r"^(passed|failed|skipped) (\w+)(?:: (.*))?", done.output(), re.MULTILINE)
    outcomes = [Outcome("faults", name, "", result, note=reason) for result, name, reason in lines]
    if done.status and "failed" not in {each.result for each in outcomes}:
        outcomes.append(Outcome("faults", "run_faults.py", "", "failed"))
    runner.record(outcomes, done)


async def drills(runner: Runner, size: Size) -> None:
    """They compare their own rates with their goals."""
    settings = await builds.for_real_processes(runner)
    command = [sys.executable, "bench/drills/run.py", f"--seed={size.first_seed}", *size.drills]
    done = await runner.check("drills", "the goals", command, settings)
    if done.status == 0:
        print(done.output(), flush=True)


class Part(NamedTuple):
    run: Callable[[Runner, Size], Awaitable[None]]
    threshold: float  # the share of its tests that must pass
    wants_quiet: bool
    is_in_short: bool


PARTS = {
    "releases": Part(releases, 1, wants_quiet=False, is_in_short=True),
    "seeds": Part(seeds, 0.995, wants_quiet=False, is_in_short=True),
    "tsan": Part(tsan, 1, wants_quiet=False, is_in_short=False),
    "files": Part(files, 1, wants_quiet=False, is_in_short=False),
    "fuzz": Part(fuzz, 1, wants_quiet=False, is_in_short=False),
    "timed": Part(timed, 1, wants_quiet=True, is_in_short=False),
    "live": Part(live, 0.95, wants_quiet=True, is_in_short=True),
    "faults": Part(faults, 1, wants_quiet=True, is_in_short=True),
    "drills": Part(drills, 1, wants_quiet=True, is_in_short=False),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/soak", description=__doc__)
    add = parser.add_argument
    add("parts", nargs="*", metavar="PART", help=f"some of: {' '.join(PARTS)}")
    add("--short", action="store_true", help="fewer parts, unless some are named, and less of each")
    add("-k", default="", metavar="REGEX", type=regex, help="only the tests and scenarios whose names have a match")
    add("--rounds", type=int, help="how often to run each live test")
    add("--seed", type=int, default=int(time.time()) * 1000, help="the first fresh seed; by default from the clock")
    arguments = parser.parse_args()
    if unknown := set(arguments.parts) - set(PARTS):
        parser.error(f"there is no part {unknown.pop()}")
    return arguments


def size_of(arguments: argparse.Namespace) -> Size:
    scenarios = [f".*(?:{arguments.k.pattern}).*"]
    if arguments.short:
        sample = [*scenarios, "--sample=24", f"--sample-seed={arguments.seed}"]
        return Size(60, 60, arguments.rounds or 1, sample, ["--count=2", "--lasting=0"], arguments.seed)
    return Size(600, 600, arguments.rounds or 3, scenarios, [], arguments.seed)


def conclude(runner: Runner, parts: list[str]) -> int:
    results, rows = runner.results, []
    results.print_lists()
    for name in parts:
        passed, failed = (len(results.having(result, stage=name)) for result in ("passed", "failed"))
        rate = passed / max(1, passed + failed)
        tests = {result: {each.test for each in results.having(result, stage=name)} for result in ("passed", "failed")}
        # A rate allows for chance, and not for a test that fails in every round.
        never_passes = name == "live" and not tests["failed"] <= tests["passed"]
        has_met = "met" if rate >= PARTS[name].threshold and not never_passes else "MISSED"
        rows.append((name, f"{passed}/{passed + failed}", f"{rate:.2%}", f"{PARTS[name].threshold:.1%}", has_met))
    columns = ("part", "passed", "rate", "threshold", "")
    write_table(results.directory / "rates.tsv", columns, rows)
    print(*("".join(f"{cell:12}" for cell in row).rstrip() for row in [columns, *rows]), sep="\n")
    return 0 if all(row[-1] == "met" for row in rows) else 1


def main() -> int:
    arguments = parse_arguments()
    usual = [name for name, part in PARTS.items() if part.is_in_short or not arguments.short]
    parts, size = [name for name in PARTS if name in (arguments.parts or usual)], size_of(arguments)
    print(f"== {' '.join(parts)}, with --seed {size.first_seed}", flush=True)
    builds.install_packages(*builds.FOR_REAL_PROCESSES, "fuzz", "drills")
    runner = Runner(jobs_that_fit(), lambda _, test: bool(arguments.k.search(test)), reuses_passes=False)

    def take(name: str) -> Awaitable[None]:
        return runner.stage(name, lambda own: PARTS[name].run(own, size))

    async def take_all() -> None:
        await asyncio.gather(*(take(name) for name in parts if not PARTS[name].wants_quiet))
        for name in parts:
            if PARTS[name].wants_quiet:
                await take(name)

    runner.execute(take_all)
    return conclude(runner, parts)


if __name__ == "__main__":
    sys.exit(main())
