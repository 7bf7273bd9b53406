"""A job's versions, their marks on the timeline, and `holdup compare`."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import json
import random
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from browser import sees
from local_cluster import BINARY, Cluster, Json, job_path
from selenium import webdriver

Costs = Callable[[float], dict[str, float]]  # each operator's milliseconds for a batch, by the job's age in seconds
USUAL = {"parse": 4.0, "score": 8.0, "log": 0.1}


def write_trace(path: Path, costs: Costs, seconds: int = 10, workers: int = 2, records: int = 100) -> Path:
    """Each worker takes a batch every 50 ms. Costs swing by a fifth."""
    chance, start = random.Random(path.name), 1_800_000_000 * 10**9
    lines: list[Json] = []
    for worker in range(workers):
        for batch in range(20 * seconds):
            now = start + batch * 50 * 10**6
            for op, cost in costs(batch / 20).items():
                lines.append({"t": now, "worker": worker, "ev": "run", "op": op, "records": records})
                now += int(cost * chance.uniform(0.8, 1.2) * 10**6)
            lines += [{"t": now, "worker": worker, "ev": ev} for ev in ("output", "wait")]
        lines.append({"t": now, "worker": worker, "ev": "end"})
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


@pytest.mark.parametrize(
    "costs, changes",
    [
        pytest.param(lambda _: USUAL, [], id="equal"),
        pytest.param(lambda _: USUAL | {"log": 0.3}, [], id="slight"),
        pytest.param(lambda age: USUAL | ({"score": 35} if 4 <= age < 6 else {}), [], id="passing"),
        pytest.param(lambda _: USUAL | {"parse": 8}, [("parse", "cost")], id="dearer"),
        pytest.param(lambda _: USUAL | {"parse": 1, "score": 24}, [("score", "cost"), ("parse", "cost")], id="two"),
        pytest.param(lambda _: USUAL | {"audit": 5}, [("audit", "new")], id="new"),
    ],
)
def test_only_a_lasting_change_that_matters_counts(tmp_path: Path, costs: Costs, changes: list[object]) -> None:
    sides = write_trace(tmp_path / "a.jsonl", lambda _: USUAL), write_trace(tmp_path / "b.jsonl", costs)
    comparison = json.loads(subprocess.check_output([BINARY, "compare", *sides, "--json"]))
    assert [(change["op"], change["what"]) for change in comparison["changes"]] == changes
    said = subprocess.check_output([BINARY, "compare", *sides], text=True)
    assert said.startswith("What changed most" if changes else "Nothing that matters has changed")


@pytest.mark.parametrize("before_ns, after_ns", [(1.9, 2.1), (0.95, 1.05), (1.1, 1.8), (0.2, 0.6)])
def test_records_of_a_few_nanoseconds_are_compared_truly(tmp_path: Path, before_ns: float, after_ns: float) -> None:
    def side(name: str, record_ns: float) -> Path:
        return write_trace(tmp_path / name, lambda _: {"scan": 10 * record_ns}, records=10**7)

    command: list[str | Path] = [BINARY, "compare", side("a.jsonl", before_ns), side("b.jsonl", after_ns), "--json"]
    factors = [change["factor"] for change in json.loads(subprocess.check_output(command))["changes"]]
    assert factors == ([pytest.approx(after_ns / before_ns, rel=0.1)] if after_ns > 1.25 * before_ns else [])


def test_a_deploy_is_marked_compared_and_replayed(cluster: Cluster, tmp_path: Path, page: webdriver.Chrome) -> None:
    def deploy(version: str, costs: dict[str, float]) -> None:
        cluster.environment["HOLDUP_VERSION"] = version
        fed = cluster.run("feed", write_trace(tmp_path / "trace.jsonl", lambda _: costs, 6), "--job", "shop")
        assert fed.returncode == 0, fed.stderr
        cluster.wait_for_report(
            "shop", lambda one: one.get("job_version") == version and one["workers"][0].get("ended")
        )

    def changes(*sides: str) -> list[Json]:
        compared = cluster.run("compare", "--json", *sides)
        assert compared.returncode == 0, compared.stderr
        return list(json.loads(compared.stdout)["changes"])

    deploy("v1", USUAL)
    assert "only one version and one run" in cluster.run("compare").stderr
    deploy("v2", USUAL | {"score": 16})
    first, second = cluster.peers[0].get(job_path("shop", "timeline")).json()["periods"]
    assert [(one["job_version"], one.get("change")) for one in (first, second)] == [("v1", None), ("v2", "deploy")]
    for sides in [(), ("v1", "v2"), ("run:1", "run:2"), (f"..{first['to']}", f"{second['from']}..")]:
        assert [(one["op"], round(one["factor"])) for one in changes(*sides)] == [("score", 2)]
    assert "'v2', 'v1'" in cluster.run("compare", "v1", "v3").stderr

    for name in ("shop.bundle", "shop.jsonl"):
        assert cluster.run("export", "--last", "1h", "--out", tmp_path / name).returncode == 0
        assert cluster.run("analyze", tmp_path / name, "--json").stdout == cluster.run("reports", "--json").stdout
    page.get(cluster.peers[0].url)
    sees(page, "#timeline .legend", "deploy, rescale or relaunch")
    assert page.execute_script("return document.querySelector('.change text').textContent") == "deploy v2"
