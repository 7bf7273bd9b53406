"""What reports say of a real Flink job's subtasks as they finish, fail over, are lost and come back."""

import json
import re
import signal
import subprocess
import time
from collections import Counter
from itertools import dropwhile
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, Json, wait_for
from local_flink import Flink
from slow_service import places_with
from test_flink import agent  # noqa: F401 (a fixture)

pytestmark = pytest.mark.xdist_group("flink-lives")
JOB = "shipments"


class LoneFlink(Flink):
    first_task_managers = 1


def named(report: Json, prefix: str) -> list[Json]:
    return [worker for worker in report["workers"] if worker.get("name", "").startswith(prefix)]


def is_at_work(worker: Json) -> bool:
    return worker.get("records", 0) > 0 and not worker.get("ended")


def runs_beside_its_finished_backfill(report: Json) -> bool:
    working = [w for w in named(report, "Source: parcels") if is_at_work(w)]
    finished = [w for w in named(report, "Source: history") if w.get("ended")]
    return bool(report["complete"]) and len(working) == len(finished) == 2


def is_down(report: Json) -> bool:
    return len(report["missing"]) == sum(not worker.get("ended") for worker in report["workers"])


def is_harmed(cluster: Cluster) -> bool:
    return bool(re.search(rb"^holdup_harmed_seconds\S* [1-9]", cluster.peers[0].get("/metrics").body, re.MULTILINE))


def events_since(cluster: Cluster, since: float, trace: Path) -> list[Json]:
    if cluster.run("export", "--job", JOB, "--from", int(since), "--out", trace).returncode != 0:
        return []
    return [e for e in map(json.loads, trace.read_text().splitlines()) if e.get("t", 0) > since * 1e9]


def test_an_attempt_is_recorded_though_the_last_is_still_closing(cluster: Cluster, tmp_path: Path) -> None:
    flink = LoneFlink(tmp_path, cluster.address, {"parallelism.default": 2, "heartbeat.timeout": "8s"})
    flink.own_settings[1] = {"heartbeat.timeout": "5min"}
    with flink:
        flink.submit(JOB, "Shipments", flink.faults, "backfill")  # its finished part keeps the run the same
        flink.set_faults(stuck_close_0=1, stuck_close_1=1)
        cluster.wait_for_report(JOB, runs_beside_its_finished_backfill)

        def scheduled() -> list[str]:
            return re.findall(r"parcels.*_(\d)_1\) switched from CREATED to SCHEDULED", flink.log("jobmanager"))

        # A slot counts as the job's until its task has closed. The one that is freed goes to the first to ask.
        flink.task_managers[1].send_signal(signal.SIGSTOP)
        first = int(wait_for(scheduled, "Flink to give up the TaskManager")[0])
        flink.set_faults(**{f"stuck_close_{first}": 1})
        flink.task_managers[1].send_signal(signal.SIGCONT)
        subtask = f"Source: parcels -> weigh -> Sink: Writer ({first + 1}/2)"
        wait_for(lambda: f"Received task {subtask}#1" in flink.log("tm-1"), "its next attempt")
        back = time.time()
        cluster.wait_for_report(JOB, lambda r: r["window"] > back and any(map(is_at_work, named(r, subtask))))

        freed = f"Freeing task resources for {subtask}#0"
        assert freed not in flink.log("tm-1")
        flink.set_faults()
        wait_for(lambda: freed in flink.log("tm-1"), "its first attempt to close")
        closed = time.time()
        cluster.wait_for_report(JOB, lambda r: r["window"] > closed + 1 and runs_beside_its_finished_backfill(r))


def test_finished_subtasks_are_still_ended_after_a_long_failover(cluster: Cluster, tmp_path: Path) -> None:
    delay_s = 15  # in which the generation closes, as no worker runs
    settings = {"parallelism.default": 2, "restart-strategy.fixed-delay.delay": f"{delay_s}s"}
    with LoneFlink(tmp_path, cluster.address, settings) as flink:
        flink.submit(JOB, "Shipments", flink.faults, "backfill")
        cluster.wait_for_report(JOB, runs_beside_its_finished_backfill)
        back = time.time() + delay_s
        flink.set_faults(failing_attempt=0)
        cluster.wait_for_report(JOB, lambda r: r["window"] > back and runs_beside_its_finished_backfill(r), 90)


def test_a_lost_task_manager_is_not_listed_for_the_subtasks_that_had_finished_on_it(
    cluster: Cluster, tmp_path: Path
) -> None:
    """On another machine nothing would prove its exit, and it would be listed for good."""
    settings = {"parallelism.default": 2, "taskmanager.numberOfTaskSlots": 1, "heartbeat.timeout": "8s"}
    with Flink(tmp_path, cluster.address, settings) as flink:
        flink.submit(JOB, "Shipments", flink.faults, "backfill")
        cluster.wait_for_report(JOB, runs_beside_its_finished_backfill)
        flink.start_task_manager(3)
        flink.task_managers[2].kill()
        killed = time.time()

        def has_moved(report: Json) -> bool:
            return bool(report["window"] > killed and sum(map(is_at_work, named(report, "Source: parcels"))) == 2)

        moved = cluster.wait_for_report(JOB, has_moved, 120)
        whole = cluster.wait_for_report(JOB, lambda r: has_moved(r) and "silent" not in str(r["missing"]), 120)
        assert whole["window"] - moved["window"] < 30, "it was waited for until its exit counted"


def test_a_task_manager_that_is_told_to_stop_leaves_its_subtasks_missing(cluster: Cluster, tmp_path: Path) -> None:
    settings = {"taskmanager.numberOfTaskSlots": 2}
    with Flink(tmp_path, cluster.address, settings) as flink:
        flink.submit(JOB, "Shipments", flink.faults)
        running = time.time()
        before = cluster.wait_for_report(JOB, lambda report: report["complete"] and report["window"] > running)
        flink.task_managers[2].terminate()
        flink.task_managers[2].wait(60)
        stopped = time.time()
        after = cluster.wait_for_report(JOB, lambda report: report["window"] > stopped)
        lost = {worker["worker"]: "silent" for worker in before["workers"] if worker["process"] == "tm-2"}
        assert len(lost) == 2
        assert {worker["worker"]: worker["reason"] for worker in after["missing"]} == lost
        assert all(worker.get("terminated") for worker in after["missing"])


class FailingFlink(Flink):
    """Its JobManager exits as after a fatal error once the file `fatal` exists."""

    def java_for(self, name: str) -> list[str]:
        if name != "jobmanager":
            return super().java_for(name)
        (self.directory / "manifest").write_text("Premain-Class: FatalExit\n")
        subprocess.run(["javac", "-d", self.directory, ROOT / "tests/data/flink/FatalExit.java"], check=True)
        subprocess.run(["jar", "cfm", "fatal.jar", "manifest", "FatalExit.class"], cwd=self.directory, check=True)
        return [*super().java_for(name), f"-javaagent:{self.directory}/fatal.jar={self.directory}/fatal"]


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGHUP, None])
def test_a_job_manager_that_exits_ends_no_job_and_pages_unless_it_was_told_to_stop(
    cluster: Cluster, tmp_path: Path, stop: signal.Signals | None
) -> None:
    """It cancels the tasks, as for a user."""
    with FailingFlink(tmp_path, cluster.address, {"taskmanager.numberOfTaskSlots": 2}) as flink:
        flink.submit(JOB, "Shipments", flink.faults)
        running = time.time()
        cluster.wait_for_report(JOB, lambda report: report["complete"] and report["window"] > running)
        flink.job_manager.send_signal(stop) if stop else (tmp_path / "fatal").touch()
        flink.job_manager.wait(60)
        stopped = time.time()
        last = cluster.wait_for_report(
            JOB, lambda r: (is_down(r) and r["window"] > stopped) or any(w.get("ended") for w in r["workers"])
        )
        assert not any(worker.get("ended") for worker in last["workers"]), "the job seems to have ended"
        assert {worker.get("terminated", False) for worker in last["missing"]} == {bool(stop)}
        wait_for(lambda: is_harmed(cluster) != bool(stop), "the metric on which the alert pages")


def test_a_job_that_fails_for_its_checkpoints_has_not_ended(cluster: Cluster, tmp_path: Path) -> None:
    settings = {"parallelism.default": 1, "execution.checkpointing.interval": "1s", "restart-strategy.type": "none"}
    (tmp_path / "storage").mkdir()
    (tmp_path / "checkpoints").symlink_to("storage")
    with LoneFlink(tmp_path, cluster.address, settings) as flink:
        flink.submit(JOB, "Shipments", flink.faults, "keyed")
        cluster.wait_for_report(JOB, lambda report: report["complete"])
        (tmp_path / "file").touch()
        (tmp_path / "file").replace(tmp_path / "checkpoints")
        cluster.wait_for_report(JOB, lambda report: report["verdict"]["kind"] == "restarting")


def test_a_job_that_fails_several_times_a_second_is_never_fine(cluster: Cluster, tmp_path: Path) -> None:
    settings = {"restart-strategy.fixed-delay.delay": "100ms", "restart-strategy.fixed-delay.attempts": 10**5}
    with Flink(tmp_path, cluster.address, settings | {"taskmanager.numberOfTaskSlots": 2}) as flink:
        flink.submit(JOB, "Shipments", flink.faults, "keyed")
        cluster.wait_for_report(JOB, lambda report: report["complete"])
        flink.set_faults(failing_attempt=0, unopenable_subtask=0)
        known = int(time.time()) + 8
        cluster.wait_for_report(JOB, lambda report: report["window"] > known + 10)
    assert {report["verdict"]["kind"] for report in cluster.reports(JOB, known)[:10]} == {"restarting"}


def test_a_querys_literals_stay_in_the_job(cluster: Cluster, tmp_path: Path) -> None:
    with LoneFlink(tmp_path, cluster.address, {"parallelism.default": 1}) as flink:
        flink.run_client("SqlSelect")
        (job,) = flink.rest("/jobs/overview")["jobs"]
        assert "swordfish" in job["name"]
        cluster.wait_for_report(name := f"query-{job['jid']}", lambda report: "where=" in str(report["workers"]))
        assert b"swordfish" not in cluster.peers[0].get("/metrics").body
    assert places_with("swordfish", cluster, name, cluster.directory) == set()


def test_a_cluster_that_is_stopped_pages_nobody(cluster: Cluster, tmp_path: Path) -> None:
    with Flink(tmp_path, cluster.address, {"taskmanager.numberOfTaskSlots": 2}) as flink:
        flink.submit(JOB, "Shipments", flink.faults, "keyed")
        running = time.time()
        cluster.wait_for_report(JOB, lambda report: report["complete"] and report["window"] > running)
        for process in (*flink.task_managers.values(), flink.job_manager):  # as bin/stop-cluster.sh does
            process.terminate()
            process.wait(60)
        stopped = time.time()
        last = cluster.wait_for_report(JOB, lambda report: is_down(report) and report["window"] > stopped)
        assert all(worker.get("terminated") for worker in last["missing"]) and last["verdict"]["kind"] != "restarting"
        wait_for(lambda: not is_harmed(cluster), "the metric on which the alert pages")


def test_records_that_were_in_flight_are_work_and_not_part_of_the_restore(cluster: Cluster, tmp_path: Path) -> None:
    settings = {
        "parallelism.default": 2,
        "execution.checkpointing.interval": "1s",
        "execution.checkpointing.unaligned.enabled": "true",
    }
    with LoneFlink(tmp_path, cluster.address, settings) as flink:
        job_id = flink.submit(JOB, "Shipments", flink.faults, "keyed")
        flink.set_faults(slow_subtask=0, slow_factor=25)

        def in_flight_bytes() -> int:
            latest = flink.rest(f"/jobs/{job_id}/checkpoints").get("latest", {}).get("completed") or {}
            return int(latest.get("persisted_data", 0))

        wait_for(lambda: in_flight_bytes() > 100_000, "a checkpoint with many records in flight", 90)
        failed = time.time()
        flink.set_faults(slow_subtask=0, slow_factor=25, failing_attempt=0)

        def first_work() -> list[Json]:
            """The straggler's events from its restore to the first records that are counted."""
            events = [e for e in events_since(cluster, failed, tmp_path / "trace.jsonl") if e["worker"] == 2]
            since = list(dropwhile(lambda e: not e.get("op", "").startswith("restore of"), events))
            return next((since[:i] for i, event in enumerate(since) if event.get("records")), [])

        work = wait_for(first_work, "records", 90)
        assert [e["op"] for e in work if e["ev"] == "run"][-1] == "weigh -> Sink: Writer"
        assert "recv" not in {e["ev"] for e in work}, "it got through the records in flight, and none was counted"
        marks = [e["planned"] for e in work if e.get("elapsed_ns") == 0]
        assert marks[-1] == "", "the restore is planned work only until the records in flight are taken"

        def planned() -> set[str]:
            return {e["planned"] for e in events_since(cluster, failed, tmp_path / "trace.jsonl") if "planned" in e}

        wait_for(lambda: planned() == {"restore", "checkpoint", ""}, "a restore and a checkpoint as planned work", 90)


def test_a_wait_in_a_chain_is_for_the_system_of_the_operator_that_waits(
    cluster: Cluster, tmp_path: Path, live: bool
) -> None:
    with LoneFlink(tmp_path, cluster.address, {"parallelism.default": 1}) as flink:
        flink.submit(JOB, "Shipments", flink.faults, "keyed", "async")
        began = time.time()

        def shares(since: float) -> dict[str, float]:
            """Of 3 s or more of the chain's time, by outside system, "run" or "wait"."""
            events = events_since(cluster, since, tmp_path / "trace.jsonl")
            steps = [e for e in events if e["worker"] == 1 and e["ev"] in ("run", "wait")]
            spent: Counter[str] = Counter()
            for step, following in zip(steps, steps[1:]):
                spent[step.get("for", step["ev"])] += following["t"] - step["t"]
            return {what: ns / spent.total() for what, ns in spent.items()} if spent.total() > 3e9 else {}

        for slow, expected in [("customs", "customs"), ("tariff", "tariff"), ("depot", "run")]:
            flink.set_faults(**{f"{slow}_ms": 300})
            since = time.time() + 1
            found = wait_for(lambda: shares(since), "the chain's events")
            assert not live or found.get(expected, 0) > 0.6, (slow, found)
            wait_for(lambda: shares(since).get(expected, 0) > 0.6, f"most of the time to go to {expected}")
        replies = [e["reply_ns"] for e in events_since(cluster, began, tmp_path / "trace.jsonl") if "reply_ns" in e]
        assert max(replies) > 100e6, "half of the requests took 300 ms"
