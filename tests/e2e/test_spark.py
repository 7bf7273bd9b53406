"""The plugin in real Spark applications. The first run installs Java and Spark."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest
from conda_forge import conda
from endings import HOLDUP_RUN
from local_cluster import BINARY, ROOT, Cluster, Json, wait_for
from local_spark import PLUGIN, THREE_EXECUTORS, Spark
from matching import wait_for_event
from slow_service import places_with

pytestmark = pytest.mark.xdist_group("spark")
OLDER, NEWEST = "3.5.5", "4.1.2"
PATIENCE_S = 240
ORDERS = 24_000
HASHED = (order % 5003 * 6364136223846793005 + 1442695040888963407 for order in range(ORDERS))
TOTAL = str(sum((state ^ state >> 29) & 0xFFFF for state in HASHED))  # what Orders.java should print


@pytest.fixture(scope="module", autouse=True)
def plugin() -> None:
    for version in OLDER, NEWEST:
        conda(f"spark-{version}")
    subprocess.run([ROOT / "adapters/spark/build"], check=True)


def next_report(cluster: Cluster, job: str, wanted: Callable[[Json], object]) -> Json:
    since = int(time.time())
    return cluster.wait_for_report(job, lambda report: report["window"] >= since and wanted(report), PATIENCE_S)


def says(**fields: object) -> Callable[[Json], bool]:
    return lambda report: bool(fields.items() <= report["verdict"].items())


def totals(spark: Spark, job: str) -> list[str]:
    return re.findall(r"^total (\d+)$", spark.log(job), re.MULTILINE)


def await_queries(spark: Spark, job: str, count: int) -> None:
    due = len(totals(spark, job)) + count
    wait_for(lambda: len(totals(spark, job)) >= due, f"{count} more queries", PATIENCE_S)


def events_so_far(cluster: Cluster, job: str, trace: Path) -> list[Json]:
    next_report(cluster, job, lambda _: True)
    cluster.run("export", "--job", job, "--out", trace).check_returncode()
    return [json.loads(line) for line in trace.read_text().splitlines()]


def test_the_packaged_plugin_names_a_straggler_a_partition_and_a_lost_executor(
    shared_cluster: Cluster, tmp_path: Path, live: bool
) -> None:
    subprocess.run(["cmake", "--install", BINARY.parent, "--prefix", tmp_path, "--component", "client"], check=True)
    with Spark(tmp_path / "spark", shared_cluster.environment | {"HOLDUP_JOB": "faults"}, NEWEST) as spark:
        installed = tmp_path / "share/holdup/holdup-spark.jar"
        driver = spark.submit("orders", THREE_EXECUTORS, spark.orders(), {"spark.locality.wait": 0}, installed)
        report = next_report(shared_cluster, "faults", lambda report: len(report["workers"]) == 7)
        slot = {"worker": 1001, "name": "executor 1 slot 1", "process": "executor-1"}
        assert any(slot.items() <= row.items() for row in report["workers"])
        await_queries(spark, "orders", 10)

        if live:
            spark.set_faults("slow-1")
            next_report(shared_cluster, "faults", says(kind="slow_worker", process="executor-1"))
            spark.set_faults("hot-key", "count-keys")
            verdict = next_report(shared_cluster, "faults", says(kind="skew", partition=1))["verdict"]
            assert re.fullmatch(r"stage first at Orders.java:\d+ #2", verdict["op"]) and not verdict["restart_helps"]
            leads_to_fix = says(kind="skew", partition=1, more_workers_help=False)
            verdict = next_report(
                shared_cluster,
                "faults",
                lambda one: leads_to_fix(one) and "Orders.score(" in one["verdict"].get("line", ""),
            )["verdict"]
            assert verdict["keys"][0]["key"] == "key #1"
        spark.set_faults("hot-key", "count-keys")
        keys = wait_for_event(shared_cluster, "faults", lambda event: event.get("keys", {}).get("heavy"))["keys"]
        assert re.match(r"stage first at Orders.java:\d+", keys["op"]) and "key" not in keys["heavy"][0]
        wait_for_event(shared_cluster, "faults", lambda event: "Orders.score(" in str(event.get("stack")))
        spark.set_faults("retries")
        await_queries(spark, "orders", 2)
        spark.set_faults()
        os.kill(spark.executors()["2"], signal.SIGKILL)
        next_report(shared_cluster, "faults", lambda report: {"worker": 2001, "reason": "silent"} in report["missing"])
        assert any(event.get("failures") for event in events_so_far(shared_cluster, "faults", tmp_path / "trace.jsonl"))

        spark.set_faults("stop")
        assert driver.wait(PATIENCE_S) == 0 and totals(spark, "orders")[-1] == TOTAL
        assert "the plugin is off" not in spark.log("orders")


@pytest.mark.parametrize("version", [OLDER, NEWEST])
def test_a_fetch_waits_for_the_executor_with_the_blocks(shared_cluster: Cluster, tmp_path: Path, version: str) -> None:
    def waits_throughout(report: Json) -> bool:
        return any(row["worker"] == 1 and row.get("outside") == 1 for row in report["workers"])

    with Spark(tmp_path, shared_cluster.environment, version) as spark:
        remote = {"spark.shuffle.readHostLocalDisk": "false", "spark.locality.wait": 0}
        spark.submit(version, "local-cluster[2,1,1024]", [ROOT / "tests/data/spark/frozen_sender.py"], remote)
        window = next_report(shared_cluster, version, waits_throughout)["window"]
        trace = tmp_path / "trace.jsonl"
        shared_cluster.run("export", "--job", version, "--from", window, "--out", trace).check_returncode()
    assert "shuffle fetch from or to executor-1" in trace.read_text()


def test_a_stage_of_pyspark_keeps_its_name_and_the_job_its_objectives(shared_cluster: Cluster, tmp_path: Path) -> None:
    environment = shared_cluster.environment | {"HOLDUP_OBJECTIVES": "latency=9s", "HOLDUP_LABELS": "tier=1"}
    program, settings = [ROOT / "tests/data/spark/repeated_count.py"], {"spark.holdup.objectives": "latency=1m"}
    with Spark(tmp_path, environment, OLDER) as spark:
        assert spark.submit("counts", "local[1]", program, settings).wait(PATIENCE_S) == 0
    last = shared_cluster.wait_for_report("counts", lambda report: all(row.get("ended") for row in report["workers"]))
    assert last["objectives"] == [{"name": "latency", "limit": 60, "value": None, "met": None, "note": "ended"}]
    assert last["labels"] == {"tier": "1"}
    ops = {row["op"] for report in shared_cluster.reports("counts") for row in report["operators"]}
    assert {op for op in ops if op.startswith("stage ")} == {"stage count at <unknown>:0"}


def test_a_query_that_a_later_one_has_overtaken_tells_its_age(shared_cluster: Cluster, tmp_path: Path) -> None:
    with Spark(tmp_path, shared_cluster.environment, OLDER) as spark:
        spark.submit("overtaken", "local[2]", [ROOT / "tests/data/spark/overtaken.py"])
        next_report(shared_cluster, "overtaken", lambda _: True)
        wait_for_event(shared_cluster, "overtaken", lambda event: event.get("held_ns", 0) >= 5e9)
        wait_for_event(shared_cluster, "overtaken", lambda event: event.get("stuck_ns", 0) >= 5e9)


@pytest.mark.parametrize("version", [OLDER, NEWEST])
def test_a_stream_that_hangs_as_it_asks_for_offsets_waits_for_its_source(
    shared_cluster: Cluster, tmp_path: Path, version: str
) -> None:
    job, program = f"asking-{version}", [ROOT / "tests/data/spark/blocked_stream.py", tmp_path / "stream"]
    with Spark(tmp_path, shared_cluster.environment, version) as spark:
        spark.submit(job, "local[1]", program, {"spark.holdup.objectives": "progress=8s"})
        next_report(shared_cluster, job, lambda _: True)
        wait_for_event(shared_cluster, job, lambda event: event.get("stuck_ns", 0) >= 10e9)
        waiting = next_report(shared_cluster, job, lambda report: "a stream's source" in report["verdict"]["text"])
        assert waiting["objectives"][0]["met"] is False


def test_an_idle_executor_has_events_while_its_driver_speaks(shared_cluster: Cluster, tmp_path: Path) -> None:
    """So a driver that is cut off from the peers is not taken for a lost one."""
    program = tmp_path / "idle.py"
    program.write_text("import pyspark, time; context = pyspark.SparkContext(); time.sleep(9999)")
    with Spark(tmp_path, shared_cluster.environment, OLDER) as spark:
        spark.submit("idle", "local-cluster[1,1,1024]", [program])
        next_report(shared_cluster, "idle", lambda report: len(report["workers"]) == 3)
        wait_for_event(shared_cluster, "idle", lambda event: event["ev"] == "wait" and event["worker"], time.time() + 3)


def test_queries_that_keep_failing_are_no_rest(shared_cluster: Cluster, tmp_path: Path) -> None:
    program, settings = ROOT / "tests/data/spark/failing_queries.py", {"spark.holdup.objectives": "progress=3s"}
    with Spark(tmp_path, shared_cluster.environment, OLDER) as spark:
        spark.submit("failing", "local[1]", [program, tmp_path / "mended"], settings)
        next_report(shared_cluster, "failing", lambda _: True)
        wait_for_event(shared_cluster, "failing", lambda event: event.get("held_ns", 0) >= 8e9)
        owing = next_report(shared_cluster, "failing", lambda report: report["objectives"][0]["met"] is False)
        assert owing["verdict"]["kind"] != "none"
        (tmp_path / "mended").touch()
        next_report(shared_cluster, "failing", lambda report: report["objectives"][0].get("note") == "idle")


@pytest.mark.parametrize("version", [OLDER, NEWEST])
def test_a_stream_that_leaves_files_unread_tells_its_lag(shared_cluster: Cluster, tmp_path: Path, version: str) -> None:
    job = f"capped-{version}"
    with Spark(tmp_path, shared_cluster.environment, version) as spark:
        spark.submit(job, "local[1]", [ROOT / "tests/data/spark/capped_stream.py", tmp_path / "stream"])
        next_report(shared_cluster, job, lambda _: True)
        late = wait_for_event(shared_cluster, job, lambda event: event.get("held_ns", 0) >= 10e9)
        wait_for_event(shared_cluster, job, lambda event: event.get("held_ns") == 0, late["t"] / 1e9)


@pytest.mark.parametrize(
    "trigger_ms, batch_ms, most, lag_ms",
    [
        (5000, 700, 10**6, 0),
        (0, 700, 10**6, 1400),
        (500, 900, 10**6, 1800),
        (1000, 200, 500, 300_000),
        (0, 2000, 500, 900_000),
    ],
)
def test_a_streams_lag_is_the_age_of_its_oldest_offset(
    tmp_path: Path, trigger_ms: int, batch_ms: int, most: int, lag_ms: int
) -> None:
    home = subprocess.check_output([ROOT / "adapters/spark/find-spark"], text=True).strip()
    path = f"{PLUGIN}:{home}/jars/*:{tmp_path}"
    source = ROOT / "tests/data/spark/Batches.java"
    subprocess.run(["javac", "-proc:none", "-cp", path, "-d", tmp_path, source], check=True)
    command = ["java", "-cp", path, "holdup.spark.Batches", *map(str, (trigger_ms, batch_ms, most))]
    *_, last, rested = map(int, subprocess.check_output(command).split())
    assert last == pytest.approx(lag_ms, rel=0.02) and rested == 0


@pytest.mark.parametrize("version", [OLDER, NEWEST])
def test_queries_that_differ_only_in_values_share_a_stage(
    shared_cluster: Cluster, tmp_path: Path, version: str
) -> None:
    job = f"tenants-{version}"
    with Spark(tmp_path, shared_cluster.environment, version) as spark:
        spark.submit(job, "local[1]", [ROOT / "tests/data/spark/tenants.py", tmp_path / "out"])
        wait_for(lambda: "\nrests\n" in spark.log(job), "its queries", PATIENCE_S)
        events = events_so_far(shared_cluster, job, tmp_path / "trace.jsonl")
    rounds = {event["round"]: event["op"] for event in events if {"op", "round"} < set(event)}
    stages = [op for _, op in sorted(rounds.items())]
    assert len(set(stages)) == 13 and stages == 3 * stages[:13]


def test_every_task_record_and_message_of_a_query_is_recorded(shared_cluster: Cluster, tmp_path: Path) -> None:
    with Spark(tmp_path, shared_cluster.environment, OLDER) as spark:
        spark.set_faults("rest")
        spark.submit("one query", "local[3]", spark.orders())
        wait_for(lambda: totals(spark, "one query"), "the query", PATIENCE_S)

        def through_its_output() -> list[Json]:
            so_far = events_so_far(shared_cluster, "one query", tmp_path / "trace.jsonl")
            return so_far if any(event["ev"] == "output" for event in so_far) else []

        events = wait_for(through_its_output, "the query's output", PATIENCE_S)
    tasks = {(event["round"], event["partition"]) for event in events if "partition" in event}
    assert sorted(Counter(stage for stage, _ in tasks).values()) == [1, 6, 12]
    (output,) = [event for event in events if event["ev"] == "output"]
    assert (output["worker"], output["records"]) == (0, ORDERS)
    assert output["input_t"] < min(event["t"] for event in events if event["ev"] == "send")
    assert sum(event["records"] for event in events if event["ev"] == "records") == 2 * ORDERS + 12
    sent = sorted((event["worker"], event["to"], event["seq"]) for event in events if event["ev"] == "send")
    taken = sorted((event["from"], event["worker"], event["seq"]) for event in events if event["ev"] == "recv")
    assert sent == taken and len(sent) == 4 * len(tasks)


def test_a_streams_batches_share_their_stages_and_are_outputs(shared_cluster: Cluster, tmp_path: Path) -> None:
    with Spark(tmp_path, shared_cluster.environment, NEWEST) as spark:
        spark.submit("stream", "local[3]", spark.orders("stream"))
        wait_for(lambda: spark.log("stream").count("(12/12)") >= 5, "five batches", PATIENCE_S)
        events = events_so_far(shared_cluster, "stream", tmp_path / "trace.jsonl")
    assert sum(event["ev"] == "output" and event.get("records", 0) >= ORDERS / 2 for event in events) >= 2
    rounds = Counter(
        op for op, _ in {(event["op"], event["round"]) for event in events if {"op", "round"} < set(event)}
    )
    assert sum(count >= 2 for count in rounds.values()) >= 2


def test_a_stages_name_has_no_secret_and_no_session(shared_cluster: Cluster, tmp_path: Path) -> None:
    with Spark(tmp_path, shared_cluster.environment, NEWEST) as spark:
        spark.submit("names", "local[2]", [ROOT / "tests/data/spark/eventful.py"])
        wait_for(lambda: "\nrests\n" in spark.log("names"), "its queries", PATIENCE_S)
        events = events_so_far(shared_cluster, "names", tmp_path / "trace.jsonl")
        assert b"swordfish" not in shared_cluster.peers[0].get("/metrics").body
    assert places_with("swordfish", shared_cluster, "names", shared_cluster.directory) == set()
    stages = {event["op"].removeprefix("stage ") for event in events if event.get("op", "").startswith("stage ")}
    assert {name for name in stages if not name.startswith(("collect", "count"))} == {
        "Spark Connect",
        "Spark Connect #2",
    }


def test_an_application_rests_though_its_listener_missed_events(shared_cluster: Cluster, tmp_path: Path) -> None:
    with Spark(tmp_path, shared_cluster.environment, NEWEST) as spark:
        short_queue = {"spark.scheduler.listenerbus.eventqueue.holdup.capacity": 1}
        spark.submit("missed", "local[2]", [ROOT / "tests/data/spark/eventful.py"], short_queue)
        wait_for(lambda: "\nrests\n" in spark.log("missed"), "its queries", PATIENCE_S)

        def once_it_rests() -> list[Json]:
            events = events_so_far(shared_cluster, "missed", tmp_path / "trace.jsonl")
            return events if [event["backlog"] for event in events if "backlog" in event][-1] == 0 else []

        assert any(event["ev"] == "lost" for event in wait_for(once_it_rests, "no backlog"))


def test_the_driver_learns_what_its_listener_missed(shared_cluster: Cluster, tmp_path: Path) -> None:
    with Spark(tmp_path, shared_cluster.environment, NEWEST) as spark:
        spark.submit("deafened", "local-cluster[2,1,1024]", [ROOT / "tests/data/spark/deafened.py"])
        wait_for(lambda: "hears again\n" in spark.log("deafened"), "the gap to pass", PATIENCE_S)
        # A dead executor that is still vouched for is listed for good.
        next_report(shared_cluster, "deafened", lambda report: "dropped" not in str(report["missing"]))
        next_report(shared_cluster, "deafened", lambda report: report["complete"])
        events = events_so_far(shared_cluster, "deafened", tmp_path / "trace.jsonl")
    assert [event["backlog"] for event in events if "backlog" in event][-1] == 3
    assert any(event.get("op") == "stage without a name" for event in events)


@pytest.mark.parametrize("status, how", [(0, "at-once"), (0, "slowly"), (1, "at-once"), (1, "stopped"), (1, "slowly")])
def test_a_python_program_that_starts_spark_ends_only_if_it_succeeds(
    shared_cluster: Cluster, tmp_path: Path, status: int, how: str
) -> None:
    ended: dict[int, bool] = {}

    # The slot ends before the driver, which waits for Python, and a report has no row for one that ended earlier.
    def is_over(report: Json) -> bool:
        ended.update({row["worker"]: row.get("ended", False) for row in report["workers"]})
        # Only a program that stops Spark itself has ended the driver before it fails.
        assert status == 0 or how == "stopped" or not ended.get(0)
        is_known = report["missing"] or (status == 0 and ended.get(0))
        return bool(is_known) and {is_ended for worker, is_ended in ended.items() if worker != 0} == {True}

    with Spark(tmp_path, shared_cluster.environment, OLDER) as spark:
        # It is not collected meanwhile, as older kernels then forget its status.
        spark.python(name := f"{how}-{status}", ROOT / "tests/data/spark/standalone.py", name, PLUGIN, status, how)
        last = shared_cluster.wait_for_report(name, is_over, PATIENCE_S)
    assert last["missing"] == [{"worker": 0, "reason": "silent"}] * status


def test_the_launcher_tells_of_a_python_program_that_fails_long_after_it_has_stopped_spark(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    with Spark(tmp_path, shared_cluster.environment, OLDER) as spark:
        spark.python("late", ROOT / "tests/data/spark/standalone.py", "late", PLUGIN, 1, "late", on=HOLDUP_RUN)
        last = shared_cluster.wait_for_report("late", lambda report: report["missing"], PATIENCE_S)
    assert {"worker": 0, "reason": "silent"} in last["missing"]


@pytest.mark.parametrize(
    "trouble, said",
    [
        ("hung cluster", ""),
        ("bad address", "java.lang.IllegalArgumentException"),
        ("unknown version", "it supports Spark 3.4 to 4.1, and this is 9.0.0"),
    ],
)
def test_the_job_runs_as_usual(tmp_path: Path, trouble: str, said: str) -> None:
    if trouble == "unknown version":
        (tmp_path / "spark-version-info.properties").write_text("version=9.0.0\n")
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        address = "nonsense:port" if trouble == "bad address" else f"127.0.0.1:{deaf.getsockname()[1]}"
        with Spark(tmp_path, os.environ | {"HOLDUP_CLUSTER": address}, NEWEST) as spark:
            spark.set_faults("stop")
            driver = spark.submit("harmless", "local[2]", spark.orders(), {"spark.driver.extraClassPath": tmp_path})
            assert driver.wait(PATIENCE_S) == 0
    assert totals(spark, "harmless") == [TOTAL]
    reasons = re.findall("holdup: the plugin is off: (.*)", spark.log("harmless"))
    assert [reason[: len(said)] for reason in reasons] == ([said] if said else [])
