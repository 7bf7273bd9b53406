"""Runs a build's CTest tests one by one. A pass is kept, and stands until the test's program or any input changes."""

import asyncio
import functools
import hashlib
import json
import re
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import lengths
from results import ROOT, Outcome
from runner import IDLE, LEAST_CORES, Done, Runner, own_network

Test = dict[str, Any]
RESULTS = {"OK": "passed", "SKIPPED": "skipped", "FAILED": "failed"}


@functools.cache
def digest_of(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


@functools.cache
def common_inputs() -> bytes:
    """The installed packages, and every file of the tests but the sources, whose programs stand for them."""
    files = [path for path in sorted((ROOT / "tests").rglob("*")) if path.is_file()]
    data = [path for path in files if path.suffix not in (".cpp", ".hpp", ".py", ".pyc", ".md") or "data" in path.parts]
    return b"".join(bytes(path) + digest_of(path) for path in [Path("/var/lib/dpkg/status"), *data])


def record_of_pass(directory: str, test: Test) -> Path:
    inputs = hashlib.sha256(common_inputs() + json.dumps([test["name"], test["command"], test["properties"]]).encode())
    for path in [ROOT / directory / "libholdup.so", *(Path(word) for word in test["command"] if word.startswith("/"))]:
        if path.is_file():
            inputs.update(digest_of(path))
    return ROOT / directory / "passed" / inputs.hexdigest()


def is_threaded(test: Test) -> bool:
    return any(each["name"] == "LABELS" and "threaded" in each["value"] for each in test["properties"])


def outcomes_of(stage: str, name: str, done: Done) -> list[Outcome]:
    """One for each GoogleTest case. Any other test is one case, and so is a failure outside the cases."""
    output = done.output()
    ends = re.findall(r"\[ +(OK|SKIPPED|FAILED) +\] ([^\s,]+)(?:, where .*)? \((\d+) ms\)$", output, re.MULTILINE)
    outcomes = [Outcome(stage, name, case, RESULTS[word], int(ms) / 1000) for word, case, ms in ends]
    if done.status and not any(each.result == "failed" for each in outcomes):
        outcomes.append(Outcome(stage, name, "", "failed", done.seconds))
    if "***Skipped" in output:
        return [Outcome(stage, name, "", "skipped", note="what it needs cannot be had here")]
    return outcomes or [Outcome(stage, name, "", "passed", done.seconds)]


async def run_one(runner: Runner, stage: str, directory: str, test: Test) -> list[Outcome]:
    name, passed = test["name"], record_of_pass(directory, test)
    if runner.reuses_passes and passed.exists():
        earlier = [Outcome(*fields) for fields in json.loads(passed.read_text())]
        runner.record(kept := [each._replace(result=each.result.replace("passed", "unchanged")) for each in earlier])
        return kept
    length = lengths.length_of(f"{stage} {name}")
    if is_threaded(test):
        place, prefix = runner.real_time.take(length.seconds, max(length.cores, LEAST_CORES)), own_network()
    else:
        place, prefix = runner.slots.take(length.seconds), IDLE
    async with place:
        command = [*prefix, "ctest", "--test-dir", directory, "-V", "--no-tests=error", "-R", f"^{re.escape(name)}$"]
        done = await runner.run(stage, name, command, timeout_s=None)  # CTest has a limit of its own
    runner.record(outcomes := outcomes_of(stage, name, done), done)
    passed.unlink(missing_ok=True)
    if done.status == 0 and any(each.result == "passed" for each in outcomes):
        usual = (done.seconds, done.cpu_s / done.seconds) if is_threaded(test) else (done.cpu_s, 1)
        lengths.note(f"{stage} {name}", lengths.Length(*usual))
        passed.parent.mkdir(exist_ok=True)
        passed.write_text(json.dumps(outcomes))
    return outcomes


async def run(runner: Runner, stage: str, directory: str, chosen: Callable[[Test], bool] = lambda _: True) -> None:
    listing = subprocess.check_output(["ctest", "--test-dir", ROOT / directory, "--show-only=json-v1"])
    tests = [test for test in json.loads(listing)["tests"] if chosen(test) and runner.wanted(stage, test["name"])]
    outcomes = sum(await asyncio.gather(*(run_one(runner, stage, directory, test) for test in tests)), list[Outcome]())
    # A case for the newer etcd is skipped with the older, and a few cases cannot run under a sanitizer.
    passed = {each.case for each in outcomes if each.result in ("passed", "unchanged")}
    for each in outcomes:
        if each.result == "skipped" and each.case and (each.case in passed or directory != "build"):
            runner.results.outcomes.remove(each)
