"""Every demo that the README names, as a user types it. Each needs quiet cores, so scripts/test runs these alone."""

import os
import re
import subprocess

import pytest
from local_cluster import ROOT


def engines_in_readme() -> list[str]:
    sentence = re.search(r"Try `scripts/demo` with (.+)", (ROOT / "README.md").read_text())
    assert sentence
    return re.findall(r"`(\w+)`", sentence[1])


@pytest.fixture
def own_cores() -> str:
    """This pytest process's share of the cores."""
    cores = sorted(os.sched_getaffinity(0))
    number = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    each = len(cores) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    if each < 4:
        pytest.skip("impossible here: it needs four cores")
    return ",".join(map(str, cores[number * each : (number + 1) * each]))


@pytest.mark.parametrize("command", ["scripts/demo", *(f"scripts/demo {engine}" for engine in engines_in_readme())])
def test_the_demo_finds_its_straggler(command: str, own_cores: str) -> None:
    environment = {name: value for name, value in os.environ.items() if not name.startswith("HOLDUP_")}
    # Unlike Python's own time limit, `timeout` lets the demo stop what it has started.
    typed = ["taskset", "-c", own_cores, "timeout", "600", *command.split()]
    done = subprocess.run(typed, cwd=ROOT, env=environment, stdout=subprocess.PIPE, text=True)
    assert done.returncode == 0 and ">>> Found" in done.stdout, done.stdout
