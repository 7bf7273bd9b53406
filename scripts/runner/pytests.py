"""Runs the Python tests in many processes, each with a few neighbouring tests of one file and a network of its own."""

import asyncio
import itertools
import json
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import lengths
from results import Outcome
from runner import LEAST_CORES, Done, Runner, StepFailed, own_network

PYTEST = [sys.executable, *"-m pytest -p scripts.runner.pytest_plugin -p no:cacheprovider -q -ra --tb=short".split()]
BATCH_S = 40  # longer batches start fewer clusters, and shorter ones leave less of the machine idle at the end
OWN_SETUP_S = 3  # a longer setup is of a fixture that the whole batch shares
numbers = itertools.count()


async def invoke(
    runner: Runner, stage: str, name: str, command: Sequence[object], settings: Mapping[str, str] = {}
) -> tuple[Done, list[Any]]:
    """Also returns the lines that the plugin wrote."""
    (lines := runner.scratch / f"outcomes-{next(numbers)}").touch()
    done = await runner.run(stage, name, command, {"HOLDUP_TEST_OUTCOMES": str(lines), **settings})
    return done, [json.loads(line) for line in lines.read_text().splitlines()]


async def collect(runner: Runner, stage: str, *arguments: str) -> list[str]:
    done, lines = await invoke(runner, stage, "list the tests", [*PYTEST, "--collect-only", "-q", *arguments])
    if done.status:
        print(done.output(), flush=True)
        raise StepFailed("pytest could not list the tests")
    return [name for (name,) in lines if runner.wanted(stage, name)]


def file_of(test: str) -> str:
    return test.partition("::")[0]


def batches_of(tests: Iterable[str]) -> Iterator[list[str]]:
    for _, neighbours in itertools.groupby(tests, file_of):
        batch: list[str] = []
        for test in neighbours:
            if batch and length_of([*batch, test]).seconds > BATCH_S:
                yield batch
                batch = []
            batch.append(test)
        yield batch


def length_of(batch: list[str]) -> lengths.Length:
    each = [lengths.length_of(test) for test in batch]
    return lengths.Length(sum(one.seconds for one in each), max(LEAST_CORES, *(one.cores for one in each)))


async def run_batch(
    runner: Runner, stage: str, batch: list[str], suite: str, settings: Mapping[str, str], prefix: Sequence[str] = ()
) -> None:
    (names := runner.scratch / f"names-{next(numbers)}").write_text(json.dumps(batch))
    command = [*prefix, *own_network(), *PYTEST, f"--suite={suite}", file_of(batch[0])]
    title = batch[0].removeprefix("tests/") + (f" and {len(batch) - 1} more" if batch[1:] else "")
    done, lines = await invoke(runner, stage, title, command, {"HOLDUP_TEST_NAMES": str(names), **settings})
    phases = defaultdict(list)  # of setting up, running and tearing down
    for test, *phase in lines:
        phases[test].append(Outcome(stage, test, "", *phase))
    outcomes = []
    for test in batch:
        has_ended = len(phases[test]) == 3 or any(each.result != "passed" for each in phases[test])
        known = phases[test] if has_ended else [Outcome(stage, test, "", "failed")]
        worst = min(known, key=lambda each: ["failed", "skipped", "passed"].index(each.result))
        outcomes.append(worst._replace(seconds=sum(each.seconds for each in known)))
        if worst.result == "passed" and "HOLDUP_BIN" not in settings:
            setup_s, *others_s = (each.seconds for each in known)
            own_s = min(setup_s, OWN_SETUP_S) + sum(others_s)
            lengths.note(test, lengths.Length(own_s, done.cpu_s / done.seconds))
    if done.status and not any(each.result == "failed" for each in outcomes):
        outcomes = [each._replace(result="failed") for each in outcomes]  # as for a sanitizer's report
    runner.record(outcomes, done)


async def run(runner: Runner, stage: str, tests: list[str], settings: Mapping[str, str], suite: str = "gate") -> None:
    """The longest batches go first. Those that keep several cores busy also take long to set up."""

    async def take_turn(batch: list[str]) -> None:
        seconds, cores = length_of(batch)
        async with runner.real_time.take(seconds * max(1, cores), cores):
            await run_batch(runner, stage, batch, suite, settings)

    await asyncio.gather(*map(take_turn, batches_of(tests)))
