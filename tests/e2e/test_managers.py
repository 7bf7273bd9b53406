"""Flink's JobManager and Spark's driver say whether a job should be running. The soak waits for a real alert."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from endings import PATIENCE_S, SURELY_DOWN_S, await_work, started, state_of
from local_cluster import ROOT, Cluster, make_credentials, wait_for
from local_flink import Flink
from local_prometheus import ask, scraping
from local_spark import Spark
from test_python_harmless import FROM_CHECKOUT

JOB = "orders"
STREAM = """
import os, time
from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()

def write(batch, _):
    batch.count()
    if os.path.exists("poison"):
        raise ValueError("a bad row")

while True:
    query = spark.readStream.format("rate").load().writeStream.queryName("settle").foreachBatch(write).start()
    while query.isActive or os.path.exists("poison"):
        time.sleep(0.2)
"""
# The first query fails. A file then starts another query, and a second file starts the first again.
UNNAMED = """
import os, sys, time
from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()

def start(table, fails=False):
    def write(batch, number):
        assert not fails or number < 2
        batch.count()
        if not fails:
            open(f"runs-{table}", "w").close()

    writer = spark.readStream.format("rate").load().selectExpr(f"value as {table if sys.argv[1] == 'plan' else 'v'}")
    options = {"checkpointLocation": table} if sys.argv[1] == "checkpoint" else {}
    return writer.writeStream.options(**options).foreachBatch(write).start()

start("orders", fails=True)
for table in "returns", "orders":
    while not os.path.exists(f"start-{table}"):
        time.sleep(0.2)
    start(table)
time.sleep(9999)
"""
SERVICE = """
import contextlib, os, time
from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
while True:
    with contextlib.suppress(Exception):
        spark.sql(f"SELECT assert_true(id >= {9 * os.path.exists('poison')}) FROM range(4)").collect()
    time.sleep(0.5)
"""
PROGRAM = """
import holdup, sys, time
names = {"run": sys.argv[1], "program": sys.argv[1]}
if sys.argv[2:]:
    sys.exit(holdup.tell_status("train", holdup.Status.DOWN, sys.argv[2], **names) or 0)
worker = holdup.Job("train", 1, **names).worker(0)
while True:
    worker.output()
    time.sleep(0.01)
"""


class Pager:
    def __init__(self, cluster: Cluster, is_firing: Callable[[], bool] | None) -> None:
        self.cluster, self.is_firing = cluster, is_firing

    def harmed(self) -> float:
        return float(state_of(self.cluster, JOB).get("holdup_harmed_seconds", -1))

    def await_page(self, words: str) -> None:
        self.cluster.wait_for_report(JOB, lambda report: words in report["verdict"].get("text", ""), PATIENCE_S)
        wait_for(lambda: self.harmed() >= SURELY_DOWN_S, "the job to be harmed", PATIENCE_S)
        assert self.cluster.run("why", "--job", JOB).returncode != 0
        if self.is_firing:
            wait_for(self.is_firing, "the page", PATIENCE_S)

    def await_quiet(self) -> None:
        wait_for(lambda: self.harmed() == 0 and not (self.is_firing and self.is_firing()), "the page's end", PATIENCE_S)


@pytest.fixture
def pager(cluster: Cluster, tmp_path: Path, live: bool) -> Iterator[Pager]:
    with scraping(cluster, tmp_path) if live else contextlib.nullcontext("") as prometheus:
        firing = 'ALERTS{alertname="HoldupPersistentCulprit",alertstate="firing"}'
        yield Pager(cluster, (lambda: bool(ask(prometheus, firing))) if live else None)


@pytest.mark.parametrize("version, scheduler", [("1.20.1", "Adaptive"), ("2.2.0", "Default")])
def test_a_flink_job_pages_while_it_waits_for_a_drained_task_manager_until_it_is_cancelled(
    pager: Pager, tmp_path: Path, version: str, scheduler: str
) -> None:
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    settings = {"taskmanager.numberOfTaskSlots": 1, "parallelism.default": 2, "jobmanager.scheduler": scheduler}
    with Flink(tmp_path, pager.cluster.address, settings, version=version) as flink:
        job_id = flink.submit(JOB, "Shipments", flink.faults, "keyed")
        await_work(pager.cluster, JOB, 2)
        for number in (1, 2) if scheduler == "Adaptive" else (2,):  # it would go on with one
            flink.task_managers[number].terminate()
        pager.cluster.wait_for_report(JOB, lambda report: report.get("fate") == "down", PATIENCE_S)
        pager.await_page("")
        flink.cancel(job_id)
        pager.cluster.wait_for_report(JOB, lambda report: report.get("fate") == "over")
        pager.await_quiet()


def test_a_flink_job_whose_deploy_fails_pages_until_one_succeeds(pager: Pager, tmp_path: Path) -> None:
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    with Flink(tmp_path, pager.cluster.address, {"parallelism.default": 1}) as flink:
        options = [f"-Dpipeline.name={JOB}", "-Dholdup.labels=owner=payments", "-s", str(tmp_path / "no savepoint")]
        with contextlib.suppress(subprocess.CalledProcessError):
            flink.run_client("Shipments", flink.faults, options=options)
        pager.await_page("Flink says that the job has failed")
        assert state_of(pager.cluster, JOB)["labels"] == {"owner": "payments"}
        flink.submit(JOB, "Shipments", flink.faults)
        pager.await_quiet()


def test_a_flink_job_that_lacks_its_first_slots_is_down_only_after_half_a_minute(pager: Pager, tmp_path: Path) -> None:
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    with Flink(
        tmp_path, pager.cluster.address, {"taskmanager.numberOfTaskSlots": 1, "parallelism.default": 3}
    ) as flink:
        submitted = time.time()
        flink.run_client("Shipments", flink.faults, options=[f"-Dpipeline.name={JOB}"])
        down = pager.cluster.wait_for_report(JOB, lambda report: report.get("fate") == "down", PATIENCE_S)
        assert down["window"] >= submitted + 29
        pager.await_page("")


def test_a_flink_job_that_keeps_failing_pages_until_it_runs_again(pager: Pager, tmp_path: Path) -> None:
    """It is started again too quickly to lack a subtask for long."""
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    settings = {"restart-strategy.fixed-delay.delay": "500ms", "restart-strategy.fixed-delay.attempts": 10**5}
    with Flink(tmp_path, pager.cluster.address, settings | {"parallelism.default": 1}) as flink:
        flink.submit(JOB, "Shipments", flink.faults)
        await_work(pager.cluster, JOB, 1)
        flink.set_faults(failing_attempt=0, unopenable_subtask=0)
        pager.cluster.wait_for_report(JOB, lambda report: report.get("fate") == "down", PATIENCE_S)
        pager.await_page("")
        flink.set_faults()
        pager.await_quiet()


@pytest.mark.parametrize("version", ["3.5.5", "4.1.2"])
def test_a_spark_application_pages_until_its_failed_query_starts_again(
    pager: Pager, tmp_path: Path, version: str
) -> None:
    subprocess.run([ROOT / "adapters/spark/build"], check=True)
    (tmp_path / "stream.py").write_text(STREAM)
    with Spark(tmp_path, pager.cluster.environment, version) as spark:
        spark.submit(JOB, "local[1]", ["stream.py"], {"spark.holdup.objectives": "progress=10m"})
        await_work(pager.cluster, JOB, 2)
        (tmp_path / "poison").touch()
        pager.await_page("The streaming query 'settle' has failed")
        (tmp_path / "poison").unlink()
        pager.await_quiet()


def test_a_spark_service_is_down_while_all_its_batches_fail(cluster: Cluster, tmp_path: Path) -> None:
    subprocess.run([ROOT / "adapters/spark/build"], check=True)
    (tmp_path / "service.py").write_text(SERVICE)
    with Spark(tmp_path, cluster.environment, "3.5.5") as spark:
        spark.submit(JOB, "local[1]", ["service.py"])
        await_work(cluster, JOB, 2)
        (tmp_path / "poison").touch()
        Pager(cluster, None).await_page("actions have all failed")
        (tmp_path / "poison").unlink()
        mended = time.time()
        cluster.wait_for_report(JOB, lambda report: report["window"] > mended and "fate" not in report, PATIENCE_S)


@pytest.mark.parametrize("version, difference", [("3.5.5", "plan"), ("4.1.2", "checkpoint")])
def test_another_query_with_no_name_does_not_take_a_failed_ones_place(
    cluster: Cluster, tmp_path: Path, version: str, difference: str
) -> None:
    def start(table: str) -> float:
        (tmp_path / f"start-{table}").touch()
        wait_for((tmp_path / f"runs-{table}").exists, "a batch", PATIENCE_S)
        return time.time()

    subprocess.run([ROOT / "adapters/spark/build"], check=True)
    (tmp_path / "stream.py").write_text(UNNAMED)
    with Spark(tmp_path, cluster.environment, version) as spark:
        spark.submit(JOB, "local[1]", ["stream.py", difference])
        cluster.wait_for_report(JOB, lambda report: report.get("fate") == "down", PATIENCE_S)
        other = start("returns")
        assert cluster.wait_for_report(JOB, lambda report: report["window"] > other + 8).get("fate") == "down"
        again = start("orders")
        cluster.wait_for_report(JOB, lambda report: report["window"] > again and "fate" not in report, PATIENCE_S)


def test_a_managers_word_reaches_its_own_form_of_a_default_name(tmp_path: Path) -> None:
    credentials = make_credentials(tmp_path / "credentials")
    with Cluster(tmp_path / "cluster", credentials=credentials) as cluster, contextlib.ExitStack() as jobs:
        environment = cluster.environment | FROM_CHECKOUT | {"HOLDUP_CREDENTIALS": str(credentials / "job")}
        for run, form in [("first", "train"), ("second", "train~2")]:
            jobs.enter_context(started([sys.executable, "-c", PROGRAM, run], environment))
            await_work(cluster, form, 1)
        tell = [sys.executable, "-c", PROGRAM, "second", "It lacks a machine."]
        wait_for(lambda: subprocess.run(tell, env=environment).returncode == 0, "the word to be taken")
        down = cluster.wait_for_report("train~2", lambda report: report.get("fate") == "down")
        assert down["verdict"]["text"] == "It lacks a machine."
        assert "fate" not in cluster.wait_for_report("train", lambda report: report["window"] > down["window"])
