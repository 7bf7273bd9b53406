"""The Java agent in a real Flink cluster. The first run installs Java and Flink, unless FLINK_HOME names one."""

import os
import shutil
import subprocess
import time
import zipfile
from collections import Counter
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, Json, wait_for
from local_flink import AGENT, Flink, worker_named
from matching import match, wait_for_event

pytestmark = pytest.mark.xdist_group("flink")
JOB = "Betrugsprüfung 💳"


@pytest.fixture(scope="module", autouse=True)
def agent() -> None:
    if not (os.environ.get("FLINK_HOME") or shutil.which("micromamba")):
        pytest.skip("set FLINK_HOME to a release of Flink, or install micromamba")
    subprocess.run([ROOT / "adapters/flink/build"], check=True)


def subtasks_in_ui(flink: Flink, job_id: str) -> dict[str, str]:
    """Each subtask's TaskManager, by the subtask's name."""
    return {
        f"{vertex['name']} ({subtask['subtask'] + 1}/{vertex['parallelism']})": subtask["taskmanager-id"]
        for vertex in flink.vertices(job_id)
        for subtask in flink.rest(f"/jobs/{job_id}/vertices/{vertex['id']}")["subtasks"]
    }


def check_events(cluster: Cluster, report: Json, trace: Path) -> None:
    def stage(op: str) -> list[int]:
        return [worker["worker"] for worker in report["workers"] if worker["name"].startswith(op)]

    events = match(cluster, JOB, trace)
    assert events.matched == events.waking > 100
    all_to_all = [("Source: payments", "enrich"), ("enrich", "join"), ("Source: merchants", "join"), ("join", "score")]
    links = {(a, b) for x, y in [*all_to_all, ("Source: rules", "score")] for a in stage(x) for b in stage(y)}
    assert events.links == links | set(zip(stage("score"), stage("alerts")))
    assert "checkpoint of enrich" in events.records
    assert [worker for worker, kind in sorted(events.kinds) if kind == "output"] == stage("alerts")


def check_odd_shapes(cluster: Cluster, flink: Flink, trace: Path) -> None:
    flink.submit("odd", "OddShapes")
    cluster.wait_for_report("odd", all_ended)
    events = match(cluster, "odd", trace)
    assert events.unpaired == 0 and len(events.links) == 7 + 7 + 2 * 4 + 4 * 2 + 2 * 2
    kinds = Counter(kind for _, kind in events.kinds.elements())
    assert kinds["recv"] == kinds["send"]
    millions = {"Source: Sequence Source": 1, "Map": 1, "Map #2": 1, "Co-Map": 2, "Sink: Writer": 3}
    assert +events.records == {op: count * 10**6 for op, count in millions.items()}


def all_ended(report: Json) -> bool:
    return bool(report["workers"]) and all(worker.get("ended") for worker in report["workers"])


def test_channels_match_a_straggler_is_named_and_a_restart_is_a_new_generation(
    cluster: Cluster, tmp_path: Path, live: bool
) -> None:
    settings = {"restart-strategy.fixed-delay.delay": "0s", "holdup.objectives": "progress=5m", "holdup.labels": "a=1"}
    with Flink(tmp_path / "flink", cluster.address, settings) as flink:
        check_odd_shapes(cluster, flink, tmp_path / "odd.jsonl")

        job_id = flink.submit(JOB, "FraudScoring", flink.faults)
        running = time.time()
        first = cluster.wait_for_report(JOB, lambda report: report["complete"] and report["window"] > running + 3)
        assert {worker["name"]: worker["process"] for worker in first["workers"]} == subtasks_in_ui(flink, job_id)
        assert {worker["host"] for worker in first["workers"]} == {"127.0.0.11", "127.0.0.12"}

        flink.set_faults(slow_subtask=1)
        truth = {"kind": "slow_worker", "worker": worker_named(first, "enrich (2/4)"), "op": "enrich"}
        held_up = {"ev": "wait", "on": truth["worker"], "op": "Source: payments"}
        waited = wait_for_event(cluster, JOB, lambda event: held_up.items() <= event.items(), since=time.time())
        cluster.wait_for_report(JOB, lambda report: report["window"] > waited["t"] / 1e9 + 5)  # past a checkpoint
        if live:
            found = cluster.wait_for_report(JOB, lambda report: truth.items() <= report["verdict"].items())
            assert found["verdict"]["evidence"][0]["measure"] in ("ns_per_record", "pause_us")
            cluster.wait_for_report(
                JOB,
                lambda report: any(
                    w["on"] == truth["worker"] and w["op"] == "Source: payments" for w in report["blocked"]
                ),
            )
        check_events(cluster, first, tmp_path / "events.jsonl")

        flink.set_faults()
        flink.task_managers[2].kill()
        flink.start_task_manager(3)  # Flink 2.2 at times ends the survivor too, when it frees the dead one's buffers
        resumed = cluster.wait_for_report(JOB, lambda report: report["generation"] > 1 and report["complete"], 120)
        assert [worker["name"] for worker in resumed["workers"]] == [worker["name"] for worker in first["workers"]]
        assert {worker["process"] for worker in resumed["workers"]} <= {"tm-1", "tm-3"}
        assert resumed["objectives"][0]["limit"] == 300 and resumed["labels"] == {"a": "1"}

        flink.cancel(job_id)
        cluster.wait_for_report(JOB, all_ended)
        wait_for(lambda: flink.log("tm-1").count(" acknowledged, ") >= 2, "the earlier runs' handles to be closed")


@pytest.mark.parametrize(
    "version, reason", [("1.19.1", "this is 1.19.1"), ("2.5.0", "this is 2.5.0"), ("2.4.0", "Cannot resolve type")]
)
def test_unknown_flink_gets_one_line_and_runs(tmp_path: Path, version: str, reason: str) -> None:
    with zipfile.ZipFile(tmp_path / "flink.jar", "w") as jar:
        jar.writestr(".flink-runtime.version.properties", f"project.version={version}\n")
    command = ["java", f"-javaagent:{AGENT}", "-cp", str(tmp_path / "flink.jar"), "--version"]
    result = subprocess.run(command, capture_output=True, text=True)
    (line,) = result.stderr.splitlines()
    assert line.startswith("holdup: the agent is off: ") and reason in line
    assert result.returncode == 0
