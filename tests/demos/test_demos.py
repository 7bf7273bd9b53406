"""Every demo that the README names, as a user types it."""

import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster

ONSET = "is now a straggler"


def engines_in_readme() -> list[str]:
    sentence = re.search(r"Try `scripts/demo` with (.+)", (ROOT / "README.md").read_text())
    assert sentence
    return re.findall(r"`(\w+)`", sentence[1])


@contextlib.contextmanager
def demo(command: str, settings: Mapping[str, str] = {}) -> Iterator["subprocess.Popen[str]"]:
    if command.split()[-1] not in ("scripts/demo", "mpi") and not shutil.which("micromamba"):
        pytest.skip("needs micromamba")
    environment = {name: value for name, value in os.environ.items() if not re.match("HOLDUP_(?!BUILT)", name)}
    # Unlike Python's own time limit, `timeout` lets the demo stop what it has started.
    typed = ["timeout", "600", *command.split()]
    with subprocess.Popen(typed, cwd=ROOT, env={**environment, **settings}, stdout=subprocess.PIPE, text=True) as run:
        try:
            yield run
        finally:
            run.terminate()


@pytest.mark.soak
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="impossible here: it needs four cores")
@pytest.mark.parametrize("command", ["scripts/demo", *(f"scripts/demo {engine}" for engine in engines_in_readme())])
def test_the_demo_finds_its_straggler(command: str) -> None:
    with demo(command) as run:
        shown = run.communicate()[0]
    assert run.returncode == 0 and ">>> Found" in shown, shown


def test_the_demo_starts_a_cluster_and_exits_with_its_outcome() -> None:
    with demo("scripts/demo --duration 15s") as run:
        shown = run.communicate()[0]
    assert "The live page is at http://127.0.0.1:" in shown and ONSET in shown, shown
    assert {0: ">>> Found", 1: ">>> holdup did not name worker 3"}[run.returncode] in shown, shown


@pytest.mark.parametrize("engine", ["synth", *engines_in_readme()])
def test_the_demos_job_starts_and_its_events_arrive(engine: str, tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster, demo(f"scripts/demo {engine}", {"HOLDUP_CLUSTER": cluster.address}) as run:
        assert run.stdout and any(ONSET in line for line in run.stdout)
        cluster.wait_for_report(
            f"{engine}-demo", lambda report: sum(row["events"] > 0 for row in report["workers"]) > 1
        )
