"""The Dask adapter, on real Dask. Verdicts are asked only of faults that are far larger than any noise."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
from conda_forge import conda
from holdup.dask._labels import partition_in
from holdup.dask._threads import Threads
from local_cluster import BINARY, Cluster, Json, free_ports, wait_for
from local_dask import FROM_CHECKOUT, START_S, Dask
from matching import match, wait_for_event

EVERY_KIND_OF_WORK = Path(__file__).with_name("dask_work.py")
# The scheduler records some work, and its event loop then runs no timer for four seconds.
BUSY_LOOP = """
import gc, time
loop, = filter(lambda each: type(each).__name__ == "EventLoop", gc.get_objects())
op = loop.begin(); time.sleep(4); loop.end(op)
"""


@contextlib.contextmanager
def dask_with(environment: dict[str, str], directory: Path) -> Iterator[Dask]:
    with Dask(conda("dask"), directory / "dask", FROM_CHECKOUT | environment) as dask:
        yield dask


def accused(report: Json) -> tuple[str, str | None]:
    return report["verdict"]["kind"], report["verdict"].get("process")


def lost(report: Json) -> set[str]:
    missing = {entry["worker"] for entry in report["missing"] if not entry.get("terminated")}
    return {row.get("process") for row in report["workers"] if row["worker"] in missing}


def do_every_kind_of_work(dask: Dask, *arguments: str) -> list[str]:
    """Returns what holdup said."""
    assert dask.start("client", EVERY_KIND_OF_WORK, *arguments).wait(3 * START_S) == 0, dask.log("client")
    return [line for line in dask.log("client").splitlines() if line.startswith("holdup:")]


def test_the_installed_adapter_names_a_slow_worker_and_a_lost_one_but_not_a_retired_one(
    shared_cluster: Cluster, tmp_path: Path, live: bool
) -> None:
    subprocess.run(["cmake", "--install", BINARY.parent, "--prefix", tmp_path, "--component", "client"], check=True)
    installed = {"PYTHONPATH": str(tmp_path / "lib/python3/dist-packages"), "HOLDUP_LIBRARY": ""}
    with dask_with(shared_cluster.environment | installed, tmp_path) as dask:
        dask.start_scheduler()
        pids = {name: dask.add_worker(name) for name in ("slow", "retired", "lost", "steady")}
        processes = {name: f"dask-worker-{pid}" for name, pid in pids.items()}
        dask.wait_for_workers(len(pids))
        dask.run_program("lookups")
        wait_for(lambda: len(shared_cluster.reports("dask")) > 8 and len(dask.steps()) > 20, "the job to have a past")

        dask.slow_down("slow", 10)
        wait_for_event(shared_cluster, "dask", lambda event: "look_up (programs.py:" in str(event.get("stack")))
        if live:
            shared_cluster.wait_for_report("dask", lambda report: accused(report) == ("slow_worker", processes["slow"]))
            shared_cluster.wait_for_report(
                "dask", lambda one: "look_up (programs.py:" in one["verdict"].get("line", "")
            )
        dask.slow_down("slow", 1)

        dask.ask("client.retire_workers(names=['retired'])")
        assert dask.processes["retired"].wait(START_S) == 0
        os.kill(pids["lost"], signal.SIGKILL)
        shared_cluster.wait_for_report("dask", lambda report: lost(report) == {processes["lost"]})


def test_every_kind_of_work_is_recorded_on_a_local_cluster(shared_cluster: Cluster, tmp_path: Path) -> None:
    with dask_with(shared_cluster.environment | {"HOLDUP_JOB": "kinds"}, tmp_path) as dask:
        assert [line for line in do_every_kind_of_work(dask, "processes") if "not recording" in line] == []
    shared_cluster.wait_for_report("kinds", lambda report: any(op["op"] == "last" for op in report["operators"]))
    matching = match(shared_cluster, "kinds", trace := tmp_path / "kinds.jsonl")
    assert matching.matched >= 0.95 * matching.waking > 100
    assert {(0, 1000), (1000, 0), (1000, 1001), (1002, 1000), (1000, 2000), (2000, 1000)} <= matching.links
    assert matching.records["measure"] == matching.records["read_shard"] == sum(range(1, 5)) * 1024
    events = [json.loads(line) for line in trace.read_text().splitlines()[1:]]
    assert {"spill to disk", "read spilled data", "event loop", "schedule", "update graph"} <= set(matching.records)
    running: dict[int, str] = {}
    labels = set()
    for event in events:
        running[event["worker"]] = event.get("op", running.get(event["worker"]))
        if "partition" in event and running[event["worker"]] == "measure":
            labels.add((event["partition"], event["round"]))
    assert sorted(labels) == [(partition, min(labels)[1]) for partition in range(4)]


@pytest.mark.parametrize(
    "case, settings, complaint",
    [
        ("absent", {}, None),
        ("turned-off", {"HOLDUP_DISABLE": "1"}, None),
        ("no-library", {"HOLDUP_LIBRARY": "/nonexistent/libholdup.so"}, "Install libholdup"),
        ("unknown-version", {}, "this is Dask 2099.1.0"),
        ("broken-hook", {}, "ZeroDivisionError"),
    ],
)
def test_the_job_is_unharmed(tmp_path: Path, case: str, settings: dict[str, str], complaint: str | None) -> None:
    environment = {"PATH": os.environ["PATH"], "HOLDUP_CLUSTER": f"127.0.0.1:{free_ports(1)}"} | settings
    with dask_with(environment, tmp_path) as dask:
        said = [line for line in do_every_kind_of_work(dask, case) if "not recording" in line]
    assert [complaint in line for line in said] == [True] if complaint else said == []


def test_the_job_is_unharmed_by_a_cluster_that_hangs(cluster: Cluster, tmp_path: Path) -> None:
    with dask_with(cluster.environment, tmp_path) as dask, contextlib.ExitStack() as paused:
        for peer in cluster.peers:
            peer.pause()
            paused.callback(peer.resume)
        do_every_kind_of_work(dask, "hung")


@pytest.mark.parametrize("on_scheduler", [True, False])
def test_servers_with_and_without_the_adapter_work_together(tmp_path: Path, on_scheduler: bool) -> None:
    with dask_with({"PATH": os.environ["PATH"], "HOLDUP_CLUSTER": f"127.0.0.1:{free_ports(1)}"}, tmp_path) as dask:
        dask.start_scheduler(recorded=on_scheduler)
        dask.add_worker("with")
        dask.add_worker("without", recorded=False)
        dask.wait_for_workers(2)
        assert dask.run_program("lookups", 2).wait(START_S) == 0
        assert [result for _, result in dask.steps()] == ["1200000"] * 2
        wait_for(lambda: "--preload holdup.dask" in dask.log("scheduler" if on_scheduler else "with"), "advice")


def test_no_report_is_complete_beside_a_worker_that_is_not_recorded(shared_cluster: Cluster, tmp_path: Path) -> None:
    with dask_with(shared_cluster.environment | {"HOLDUP_JOB": "mixed"}, tmp_path) as dask:
        dask.start_scheduler()
        dask.add_worker("with")
        dask.add_worker("without", recorded=False)
        dask.wait_for_workers(2)
        first = int(time.time()) + 2
        dask.run_program("lookups")
        shared_cluster.wait_for_report("mixed", lambda report: report["window"] >= first + 3)
        assert not any(report["complete"] for report in shared_cluster.reports("mixed", first))
        shared_cluster.wait_for_report("mixed", lambda one: {0, 999} <= {each["worker"] for each in one["missing"]})

        dask.ask(f"client.run_on_scheduler(exec, {BUSY_LOOP!r})")
        last = int(time.time())
        shared_cluster.wait_for_report("mixed", lambda report: report["window"] >= last)
        assert not any(report["complete"] for report in shared_cluster.reports("mixed", first))

        dask.ask("client.retire_workers(names=['without'])")
        shared_cluster.wait_for_report("mixed", lambda report: report["window"] > last and report["complete"])


def test_tasks_that_have_no_worker_wait_for_one(shared_cluster: Cluster, tmp_path: Path) -> None:
    with dask_with(shared_cluster.environment | {"HOLDUP_JOB": "unstaffed"}, tmp_path) as dask:
        dask.start_scheduler()
        dask.ask("distributed.fire_and_forget(client.submit(abs, -1)); client.scheduler_info()")
        wait = wait_for_event(shared_cluster, "unstaffed", lambda event: event.get("for") == "a free worker")
        dask.add_worker("worker")
        wait_for_event(shared_cluster, "unstaffed", lambda event: event.get("backlog") == 0, wait["t"] / 1e9)


def test_an_idle_worker_has_events_only_while_its_scheduler_answers(shared_cluster: Cluster, tmp_path: Path) -> None:
    """So a scheduler that is cut off from the peers is not taken for a lost one, nor a frozen one for a cut one."""
    with dask_with(shared_cluster.environment | {"HOLDUP_JOB": "idle", "HOLDUP_SHOULD_RUN": "1"}, tmp_path) as dask:
        dask.start_scheduler()
        dask.add_worker("only")
        dask.wait_for_workers(1)
        wait_for_event(shared_cluster, "idle", lambda event: event["ev"] == "wait" and event["worker"], time.time() + 6)
        dask.processes["scheduler"].send_signal(signal.SIGSTOP)
        shared_cluster.wait_for_report("idle", lambda report: report.get("fate") == "down", START_S)
        dask.processes["scheduler"].send_signal(signal.SIGCONT)


def test_graphs_that_keep_failing_are_no_rest(shared_cluster: Cluster, tmp_path: Path) -> None:
    settings = {"HOLDUP_JOB": "failing", "HOLDUP_OBJECTIVES": "progress=3s"}
    with dask_with(shared_cluster.environment | settings, tmp_path) as dask:
        dask.start_scheduler()
        dask.add_worker("worker")
        dask.wait_for_workers(1)
        dask.ask("for text in '1', 'x', 'y': distributed.wait(client.submit(int, text))")
        owing = shared_cluster.wait_for_report("failing", lambda report: report["measures"].get("progress", 0) > 8)
        assert owing["objectives"][0]["met"] is False and owing["verdict"]["kind"] != "none"
        dask.ask("client.submit(int, '2').result()")
        shared_cluster.wait_for_report(
            "failing", lambda one: one["window"] > owing["window"] and one["objectives"][0].get("note") == "idle"
        )


def test_a_server_whose_adapter_has_failed_is_listed_while_it_runs(shared_cluster: Cluster, tmp_path: Path) -> None:
    """The workers that it abandons are listed only for a minute."""
    with dask_with(shared_cluster.environment | {"HOLDUP_JOB": "failed"}, tmp_path) as dask:
        dask.start_scheduler()
        dask.add_worker("worker")
        dask.wait_for_workers(1)
        shared_cluster.wait_for_report("failed", lambda report: report["complete"] and len(report["workers"]) > 1)
        dask.ask("client.run(exec, 'import holdup.dask._hooks as hooks; hooks.guard.stay_out(\"a test\")')")
        later = time.time() + 2
        report = shared_cluster.wait_for_report("failed", lambda report: report["window"] > later)
        assert {"worker": 1999, "reason": "dropped"} in report["missing"]


def test_the_workers_take_the_run_that_the_scheduler_is_given(shared_cluster: Cluster, tmp_path: Path) -> None:
    with dask_with(shared_cluster.environment | {"HOLDUP_JOB": "named"}, tmp_path) as dask:
        dask.start_scheduler(HOLDUP_RUN="deploy-17")
        dask.add_worker("worker")
        dask.wait_for_workers(1)
        shared_cluster.wait_for_report(
            "named", lambda report: report["complete"] and {0, 1000} <= {row["worker"] for row in report["workers"]}
        )


@pytest.mark.parametrize(
    "key, partition",
    [
        (("sum-1f", 7), 7),
        (("sum-1f", 2, 5), 2005),
        ("load-12", 12),
        ("load-7d3e0c52-8a41-4f0e-9b57-123456789012", None),
        (("sum-1f", -1), None),
        (("sum-1f", *[999] * 9), None),
        (3.5, None),
    ],
)
def test_a_key_gives_its_partition(key: object, partition: int | None) -> None:
    assert partition_in(key) == partition


def last_tasks_mib(monkeypatch: pytest.MonkeyPatch, tasks: list[tuple[list[int], int, float]]) -> float:
    """Its records. Each task has its inputs and its result in MiB, and its time."""
    threads, clock = Threads(loop := Mock(number=1000), "worker"), Mock(return_value=0.0)
    monkeypatch.setattr("holdup.dask._threads.time", Mock(monotonic=clock))
    worker = loop.job.worker.return_value
    for inputs, result, seconds in tasks:
        worker.reset_mock()
        task = Mock(prefix="fit", run_spec=None, dependencies=[Mock(nbytes=each << 20) for each in inputs])
        assert (thread := threads.begin_task(task, (0, 0)))
        clock.return_value += seconds
        threads.end_task(thread, result << 20)
    return float(sum(call.args[-1] for call in worker.run.call_args_list + worker.add_records.call_args_list) / 1024)


@pytest.mark.parametrize(
    "usual, later, mib",
    [
        (([15, 1], 0, 1), ([15, 4], 0, 4), 64),  # beside a shared input
        (([16], 1, 1), ([16], 4, 4), 64),  # which reads its own shard
        (([1], 16, 1), ([4], 16, 4), 64),  # beside a constant result
        (([1], 16, 1), ([2], 16, 8), 32),  # on a worker that is also slow
        (([1], 16, 1), ([1], 16, 4), 16),  # only the worker is slow
        (([16], 1, 1), ([16], 4, 1), 16),  # the result takes no time
        (([16], 0, 1), ([16], 1, 4), 16),  # a slow worker returns a log of its retries
    ],
)
def test_a_shard_that_grows_counts_as_far_as_its_task_takes_longer(
    monkeypatch: pytest.MonkeyPatch, usual: Any, later: Any, mib: int
) -> None:
    assert last_tasks_mib(monkeypatch, 5 * [usual] + 20 * [later]) == mib


@pytest.mark.parametrize("seconds", [1, 2])
def test_a_part_that_grew_earlier_does_not_excuse_a_slow_worker(monkeypatch: pytest.MonkeyPatch, seconds: int) -> None:
    tasks = 5 * [([64], 1, 1.0)] + 5 * [([64], 32, float(seconds))] + [([64], 32, 8.0)]
    assert last_tasks_mib(monkeypatch, tasks) == 64 * seconds


def test_results_that_have_always_varied_do_not_excuse_a_slow_worker(monkeypatch: pytest.MonkeyPatch) -> None:
    assert last_tasks_mib(monkeypatch, 5 * [([16], 4, 1.0), ([16], 1, 1.0)] + [([16], 4, 4.0)]) == 16


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a worker that has seen no smaller shard counts only the larger size"
)
@pytest.mark.parametrize("growing", ["input", "result"])
def test_a_larger_shard_shows_beside_something_constant_that_is_larger_still(growing: str) -> None:
    def records(shard_bytes: int) -> int:
        sizes = {"input": 2**24, "result": 2**24, growing: shard_bytes}
        threads = Threads(loop := Mock(number=1000), "worker")
        task = Mock(prefix="fit", run_spec=None, dependencies=[Mock(nbytes=sizes["input"])])
        if thread := threads.begin_task(task, (0, 0)):
            threads.end_task(thread, sizes["result"])
        worker = loop.job.worker.return_value
        return sum(call.args[-1] for call in worker.run.call_args_list + worker.add_records.call_args_list)

    assert records(2**22) > 2 * records(2**20)


def test_a_program_that_fails_after_closing_its_own_cluster_has_not_ended(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    program = """import dask, distributed, time
dask.config.set({f"distributed.{server}.preload": ["holdup.dask"] for server in ("scheduler", "worker")})
with distributed.Client(n_workers=1, host="127.0.0.1", dashboard_address="127.0.0.1:0") as client:
    client.submit(time.sleep, 1).result()
    client.submit(divmod, 1, 0).result()
"""
    with dask_with(shared_cluster.environment | {"HOLDUP_JOB": "fails"}, tmp_path) as dask:
        assert dask.start("client", "-c", program).wait(3 * START_S) == 1 and "ZeroDivisionError" in dask.log("client")
    shared_cluster.wait_for_report("fails", lambda report: {"worker": 0, "reason": "silent"} in report["missing"], 30)


@pytest.mark.parametrize(
    "name, trouble",
    [
        ("hung", "dask_worker.periodic_callbacks['heartbeat'].stop()"),
        ("broken", "setattr(dask_worker, '_update_latency', None)"),
    ],
    ids=["hung", "broken"],
)
def test_a_worker_that_is_closed_for_its_heartbeats_is_lost(
    shared_cluster: Cluster, tmp_path: Path, name: str, trouble: str
) -> None:
    program = f"""import dask, distributed, sys, time
dask.config.set({{f"distributed.{{server}}.preload": ["holdup.dask"] for server in ("scheduler", "worker")}})
client = distributed.Client(n_workers=1, host="127.0.0.1", dashboard_address="127.0.0.1:0")
client.submit(time.sleep, 1).result()
(first,) = client.cluster.scheduler.workers
client.cluster.scheduler.worker_ttl = 1
client.run(lambda dask_worker: {trouble})
while first in client.cluster.scheduler.workers:
    client.sync(client.cluster.scheduler.check_worker_ttl)
    time.sleep(0.5)
print("gone", file=sys.stderr, flush=True)
time.sleep(3600)
"""
    with dask_with(shared_cluster.environment | {"HOLDUP_JOB": name}, tmp_path) as dask:
        dask.start("client", "-c", program)
        wait_for(lambda: "gone" in dask.log("client"), "the worker to be closed", 3 * START_S)
        shared_cluster.wait_for_report(name, lambda report: 1000 in (row["worker"] for row in report["missing"]))
