"""Installs what is missing, then builds and runs every test and check. tests/README.md describes the stages."""

import argparse
import asyncio
import os
import subprocess
import sys
from collections.abc import Awaitable, Callable

import builds
import ctests
import lengths
import pytests
from pool import jobs_that_fit
from results import LATEST, ROOT, read_table
from runner import IDLE, Runner, regex

FAULTS = "tests/faults/test_faults.py"
FAULT_PRIORITY, FAULT_CORES = 10_000, 1
LINT_PRIORITY = "100"


async def lint(runner: Runner) -> None:
    checks = subprocess.check_output([ROOT / "scripts/lint", "--list"], text=True).split()
    settings = {"HOLDUP_SLOT_PRIORITY": LINT_PRIORITY}
    wanted = [check for check in checks if runner.wanted("lint", check)]
    await asyncio.gather(*(runner.check("lint", check, [*IDLE, "scripts/lint", check], settings) for check in wanted))


async def unit(runner: Runner) -> None:
    # The tests that need it will skip themselves if it cannot be had.
    fetch = "tests/ledger/with-newer-etcd build/newer-etcd true || true"
    await builds.configure(runner, "build")
    await asyncio.gather(builds.everything(runner), runner.step("fetch a newer etcd", ["sh", "-c", fetch]))
    await ctests.run(runner, "unit", "build")


async def e2e(runner: Runner) -> None:
    settings = await builds.for_real_processes(runner)
    tests = await pytests.collect(runner, "e2e", "--suite=gate", f"--ignore={FAULTS}")
    await pytests.run(runner, "e2e", tests, settings)


async def faults(runner: Runner) -> None:
    """They hold reports to the promised delay, so they go before other real processes, and get more of the cores."""

    async def play(test: str) -> None:
        async with runner.real_time.take(FAULT_PRIORITY + lengths.length_of(test).seconds, FAULT_CORES):
            await pytests.run_batch(runner, "faults", [test], "gate", {})

    await builds.programs(runner)
    await asyncio.gather(*map(play, await pytests.collect(runner, "faults", "--suite=gate", FAULTS)))


async def killed_cluster(runner: Runner, stage: str) -> None:
    tests = await pytests.collect(runner, stage, "tests/e2e/test_failures.py", "-k", "killed")
    await pytests.run(runner, stage, tests, {"HOLDUP_BIN": f"build-{stage}/holdup"})


async def asan(runner: Runner) -> None:
    await builds.build(runner, "build-asan")
    await asyncio.gather(ctests.run(runner, "asan", "build-asan"), killed_cluster(runner, "asan"))


async def tsan(runner: Runner) -> None:
    await builds.build(runner, "build-tsan", "threaded_tests", "holdup")
    await asyncio.gather(ctests.run(runner, "tsan", "build-tsan", ctests.is_threaded), killed_cluster(runner, "tsan"))


STAGES: dict[str, Callable[[Runner], Awaitable[None]]] = {
    stage.__name__: stage for stage in (lint, unit, e2e, faults, asan, tsan)
}
PACKAGES: dict[str, list[str]] = {
    "lint": ["lint"],
    "unit": [],
    "e2e": builds.FOR_REAL_PROCESSES,
}  # the other stages start clusters
# The minutes that each would take as one job, from a clean clone.
MINUTES = {"lint": 50, "unit": 90, "e2e": 130, "faults": 40, "asan": 140, "tsan": 50}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/test", description=__doc__)
    parser.add_argument("stages", nargs="*", metavar="STAGE", help=f"some of: {' '.join(STAGES)}")
    parser.add_argument("-k", default="", metavar="REGEX", type=regex, help="only the tests whose names have a match")
    parser.add_argument("--failed", action="store_true", help="only the tests that failed in the last run")
    parser.add_argument("--all", action="store_true", help="also those that have passed with the same inputs")
    parser.add_argument("-j", "--jobs", type=int, default=jobs_that_fit(), help="how many cores to keep busy")
    parser.add_argument("--save-lengths", action="store_true", help="note the tests' lengths, to order later runs")
    arguments = parser.parse_args()
    if unknown := set(arguments.stages) - set(STAGES):
        parser.error(f"there is no stage {unknown.pop()}")
    if arguments.jobs < 1:
        parser.error("--jobs must be at least 1")
    if arguments.failed and not (LATEST / "tests.tsv").exists():
        parser.error("there has been no run yet")
    return arguments


def conclude(runner: Runner) -> int:
    """In CI, a test that is skipped for want of a program or a right is a failure."""
    results = runner.results
    if os.environ.get("CI") == "true":
        results.outcomes = [
            each._replace(result="failed", note=f"CI must run it, but it was skipped: {each.note}")
            if each.result == "skipped" and not each.note.startswith("impossible here:")
            else each
            for each in results.outcomes
        ]
        results.save()
    results.print_lists()
    if unchanged := results.having("unchanged"):
        print(f"{len(unchanged)} did not run again, as they have passed with the same inputs. --all runs them.")
    if results.having("failed"):
        print("scripts/test --failed runs the failed tests again.")
    if not results.outcomes:
        print("No test was chosen.")
    print(results.counts())
    return 1 if results.having("failed") or not results.outcomes else 0


def main() -> int:
    arguments = parse_arguments()
    stages, failed = arguments.stages or list(STAGES), set()
    if arguments.failed:
        failed = {(row["stage"], row["test"]) for row in read_table(LATEST / "tests.tsv") if row["result"] == "failed"}
        stages = [stage for stage in stages if stage in dict(failed)]

    def wanted(stage: str, test: str) -> bool:
        return bool(arguments.k.search(test) and (not arguments.failed or {(stage, test), (stage, "")} & failed))

    minutes = max(3, round(sum(MINUTES[stage] for stage in stages) / arguments.jobs))
    print(f"== {' '.join(stages)}: with {arguments.jobs} jobs, about {minutes} minutes from a clean clone", flush=True)
    builds.install_packages(*(purpose for stage in stages for purpose in PACKAGES.get(stage, ["e2e"])))
    runner = Runner(arguments.jobs, wanted, reuses_passes=not arguments.all)
    runner.environment["HOLDUP_TEST_UNTIMED"] = "1"
    runner.execute(lambda: asyncio.gather(*(runner.stage(stage, STAGES[stage]) for stage in dict.fromkeys(stages))))
    if arguments.save_lengths:
        lengths.save(drops_others=arguments.all and not (arguments.stages or arguments.k.pattern or arguments.failed))
    return conclude(runner)


if __name__ == "__main__":
    sys.exit(main())
