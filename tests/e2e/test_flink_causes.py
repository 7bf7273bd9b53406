"""What the agent's events show of a real Flink job's troubles, on the oldest release and the newest."""

import functools
import contextlib
import json
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, Json, wait_for
from local_flink import AGENT, Flink, find_flink
from matching import match

JOB = "orders"
GAP_MS = 8  # 250 records a second from each source
SOURCES, CHAIN, STOCK, TOTALS = (range(first, first + 4) for first in (0, 4, 8, 12))
WIDE = 2000
SETTINGS = {
    "execution.checkpointing.interval": "1s",
    "restart-strategy.fixed-delay.delay": "0s",
    "execution.checkpointing.tolerable-failed-checkpoints": 1000,
}
VERSIONS = [pytest.param(version, marks=pytest.mark.xdist_group(f"flink-{version}")) for version in ("1.20.1", "2.2.0")]
Events = list[Json]


class Orders:
    """A run of Orders.java, with its sources aligned."""

    def __init__(self, cluster: Cluster, flink: Flink, directory: Path) -> None:
        self.cluster, self.flink, self.trace = cluster, flink, directory / "trace.jsonl"
        self.since = time.time()
        flink.submit(JOB, "Orders", flink.faults, GAP_MS, "aligned")

    def wait_until(self, what: str, holds: Callable[[Events], object]) -> Events:
        """Returns the events from `since` on, once they show it."""

        def probe() -> Events | None:
            first = int(self.since)
            if self.cluster.run("export", "--job", JOB, "--from", first, "--out", self.trace).returncode != 0:
                return None
            events = [
                e for e in map(json.loads, self.trace.read_text().splitlines()) if e.get("t", 0) > self.since * 1e9
            ]
            return events if holds(events) else None

        return wait_for(probe, what, 90)

    @contextlib.contextmanager
    def faults(self, **faults: int) -> Iterator[None]:
        self.flink.set_faults(**faults)
        self.since = time.time() + 0.2  # the job reads its faults every 0.1 s
        try:
            yield
        finally:
            self.flink.set_faults()


@functools.cache
def build_agent() -> None:
    if not shutil.which("micromamba"):
        pytest.skip("needs micromamba")
    subprocess.run([ROOT / "adapters/flink/build"], check=True)


@pytest.fixture(scope="module", params=VERSIONS)
def orders(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Orders]:
    build_agent()
    directory = tmp_path_factory.mktemp("flink")
    with Cluster(directory / "cluster") as cluster:
        flink = Flink(directory / "flink", cluster.address, SETTINGS, version=request.param)
        flink.own_settings[2] = {"internal.taskmanager.node-id": "node-b"}  # as Flink sets it on Kubernetes
        with flink:
            yield Orders(cluster, flink, directory)


def signs(events: Events, worker: int, name: str) -> list[int]:
    return [e[name] for e in events if e["worker"] == worker and e["ev"] == "vitals" and name in e]


def frames(events: Events, worker: int) -> Counter[str]:
    return Counter(e["frame"] for e in events if e["worker"] == worker and "frame" in e)


def records_in(events: Events, worker: int) -> int:
    return sum(e.get("records", 0) for e in events if e["worker"] == worker and e["ev"] in ("run", "records"))


def waiters(events: Events, wait: Json) -> set[int]:
    return {e["worker"] for e in events if e["ev"] == "wait" and wait.items() <= e.items()}


def test_messages_match_and_every_sink_has_outputs(orders: Orders) -> None:
    orders.wait_until("outputs", lambda events: {e["worker"] for e in events if e["ev"] == "output"} == set(TOTALS))
    events = match(orders.cluster, JOB, orders.trace)
    assert events.matched == events.waking > 10 and len(events.links) == 3 * 4 * 4


def test_a_host_is_the_machine_where_flink_knows_one(orders: Orders) -> None:
    report = orders.cluster.wait_for_report(
        JOB, lambda report: report["workers"] and all("host" in worker for worker in report["workers"])
    )
    assert {(worker["process"], worker["host"]) for worker in report["workers"]} == {
        ("tm-1", "127.0.0.11"),
        ("tm-2", "node-b"),
    }


def test_outputs_count_the_records_that_reached_their_subtask(orders: Orders) -> None:
    def counted(events: Events) -> bool:
        told = sum(e.get("records", 0) for e in events if e["ev"] == "output")
        read = sum(records_in(events, worker) for worker in TOTALS)
        return read > 5000 and 0.8 * read < told < 1.2 * read

    with orders.faults():
        orders.wait_until("counts", counted)


def test_a_slow_fetcher_waits_for_its_system_and_the_other_sources_wait_on_it(orders: Orders) -> None:
    alignment = {"op": "watermark alignment of Source: orders", "on": SOURCES[1]}

    def holds_the_others_back(events: Events) -> bool:
        behind = signs(events, SOURCES[1], "backlog")[-1:] > [250]
        return behind and SOURCES[1] in waiters(events, {"for": "orders"}) and waiters(events, alignment) == {0, 2, 3}

    with orders.faults(slow_fetcher=1):
        orders.wait_until("a backlog, and alignment", holds_the_others_back)


def test_a_source_with_no_input_waits_for_no_system(orders: Orders) -> None:
    def only_lacks_input(events: Events, source: int) -> bool:
        waits = [e for e in events if e["worker"] == source and e["ev"] == "wait"][-5:]
        plain = [e for e in waits if "for" not in e and "on" not in e]
        return len(plain) == 5 and signs(events, source, "backlog")[-1:] == [0]

    with orders.faults(quiet_topic=1):
        orders.wait_until("plain waits", lambda events: any(only_lacks_input(events, source) for source in SOURCES))


def test_the_source_with_a_quiet_partition_has_the_lowest_watermark(orders: Orders) -> None:
    def holds_back(events: Events) -> bool:
        marks = [signs(events, source, "watermark_ms") for source in SOURCES]
        held = marks.pop(2)[-10:]
        return len(held) == 10 and len(set(held)) == 1 and all(other and other[-1] > held[0] + 1000 for other in marks)

    with orders.faults(quiet_partition=5):
        orders.wait_until("the others' watermarks to pass", holds_back)


def test_a_source_whose_splits_are_paused_waits_for_no_system(orders: Orders) -> None:
    def is_paused(events: Events) -> bool:
        """A source that lacks CPU has a backlog too, before its split is paused."""
        waits = [event for event in events if event["ev"] == "wait" and event["worker"] == SOURCES[2]]
        return signs(events, SOURCES[2], "backlog")[-1:] > [250] and bool(waits) and "for" not in waits[-1]

    with orders.faults(quiet_partition=5):
        orders.wait_until("the backlog of the partition beside the quiet one", is_paused)
        orders.since = time.time()
        events = orders.wait_until("some seconds", lambda events: len(signs(events, SOURCES[2], "backlog")) > 10)
    assert SOURCES[2] in waiters(events, {}) - waiters(events, {"for": "orders"})


def test_an_upload_that_does_not_end_shows_where(orders: Orders) -> None:
    def uploading(events: Events) -> set[int]:
        return {e["worker"] for e in events if e.get("upload_ns", 0) > 2e9}

    with orders.faults(stuck_upload=2):
        assert TOTALS[2] in uploading(orders.wait_until("an old upload", lambda events: TOTALS[2] in uploading(events)))
    orders.since = time.time() + 0.5
    orders.wait_until("its end", lambda events: signs(events, TOTALS[2], "cpu_ns") and not uploading(events[-200:]))


def test_checkpoints_that_cannot_be_stored_are_counted_until_one_completes(orders: Orders) -> None:
    def counts(events: Events) -> list[tuple[int, int]]:
        told = (e for e in events if e["worker"] == SOURCES[0] and "failed_checkpoints" in e)
        return [(e["failed_checkpoints"], e["unstored_checkpoints"]) for e in told]

    with orders.faults(failing_upload=2):
        events = orders.wait_until("three failures", lambda events: max(counts(events), default=(0, 0)) >= (3, 3))
        report = orders.cluster.wait_for_report(JOB, lambda report: report["health"].get("failed_checkpoints", 0) >= 3)
    assert all(failed == unstored for failed, unstored in counts(events))
    assert "checkpoints have failed" in json.dumps(report["verdict"])
    orders.since = time.time()
    orders.wait_until("a checkpoint that completes", lambda events: (0, 0) in counts(events))


def test_a_stuck_run_shows_its_frame_and_is_waited_on_for_its_barrier(orders: Orders) -> None:
    frame = "holdup.jobs.Orders$Validate.map in validate"
    barrier = {"op": "checkpoint of stock", "on": CHAIN[1]}

    def is_stuck(events: Events) -> bool:
        commonest = dict(frames(events, CHAIN[1]).most_common(1))
        naming = {e["worker"] for e in events if e["ev"] in ("wait", "awaits") and e.get("from") == CHAIN[1]}
        return commonest.get(frame, 0) >= 3 and waiters(events, barrier) == naming == set(STOCK)

    with orders.faults(poisoned_subtask=1):
        orders.wait_until("frames and waits", is_stuck)


@pytest.mark.parametrize("fault, ending", [("slow_database", ".Faults.lookUp in look up"), ("dear_score", " in score")])
def test_most_frames_name_the_operator_of_a_chain_that_takes_the_time(orders: Orders, fault: str, ending: str) -> None:
    def is_named(events: Events) -> bool:
        seen = list(frames(events, CHAIN[0]).elements())
        return sum(frame.endswith(ending) for frame in seen) > max(len(seen) / 2, 5)

    with orders.faults(**{fault: 1}):
        orders.wait_until(ending, is_named)


def test_records_out_show_a_fan_out(orders: Orders) -> None:
    def fans_out(events: Events) -> bool:
        read = sum(records_in(events, worker) for worker in CHAIN)
        sent = sum(sum(signs(events, worker, "records_out")) for worker in CHAIN)
        return len(signs(events, CHAIN[0], "records_out")) >= 20 and 2 * read < sent < 4 * read

    with orders.faults(items=3):
        orders.wait_until("three records out for each one in", fans_out)


def test_asynchronous_calls_are_an_outside_wait(orders: Orders) -> None:
    with orders.faults(stock_ms=1000):
        orders.wait_until("waits", lambda events: waiters(events, {"for": "stock"}) == set(STOCK))


def test_collections_are_pauses_of_the_process(orders: Orders) -> None:
    with orders.faults(leaking_subtask=1, leak_percent=50):
        orders.wait_until("pauses", lambda events: sum(signs(events, CHAIN[1], "runtime_pause_ns")) > 100e6)


def test_a_failure_shows_who_threw_what(orders: Orders) -> None:
    with orders.faults(failing_subtask=3):
        events = orders.wait_until("a failure", lambda events: any("failures" in e for e in events))
    failed = {(e["worker"], e["frame"]) for e in events if "failures" in e}
    assert failed == {(CHAIN[3], "java.lang.IllegalArgumentException at holdup.jobs.Orders$Validate.map")}


def run_beside_the_agent(tmp_path: Path, name: str, *arguments: str) -> str:
    build_agent()
    path = f"{AGENT}:{find_flink('2.2.0')}/lib/*:{tmp_path}"
    subprocess.run(
        ["javac", "-proc:none", "-cp", path, "-d", tmp_path, ROOT / f"tests/data/flink/{name}.java"], check=True
    )
    return subprocess.check_output(["java", "-cp", path, f"holdup.flink.{name}", *arguments], text=True)


def test_restored_buffers_are_told_from_numbers_that_have_wrapped(tmp_path: Path) -> None:
    """A barrier may overtake the restored buffers."""
    numbers = [-(2**31), 0, 1 - 2**31, 1, 2**31 - 1, -(2**31)]
    printed = run_beside_the_agent(tmp_path, "Arrivals", *map(str, numbers))
    assert printed.split() == ["restored", "0", "restored", "1", str(2**31 - 1), str(2**31)]


def reply_times(tmp_path: Path, *arguments: object, gap_ms: int = 10, first: bool = False) -> list[int]:
    printed = run_beside_the_agent(tmp_path, "Requests", *map(str, (*arguments, gap_ms)))
    return [int(line.split(",")[first]) for line in printed.split()]


@pytest.mark.parametrize(
    "order, every, last_ms",
    [("unordered", 1, 10_000), ("unordered", 2, 10_000), ("ordered", 9999, 10_000), ("unordered", 9999, 20)],
)
def test_unanswered_requests_count_for_what_they_delay(tmp_path: Path, order: str, every: int, last_ms: int) -> None:
    times = reply_times(tmp_path, order, 10_000, every, 10**6)
    assert times[1:9] == [20] * 8 and times[-1] == pytest.approx(last_ms, rel=0.15)


def test_the_quick_first_answers_are_not_told_alone(tmp_path: Path) -> None:
    assert set(reply_times(tmp_path, "unordered", 0, 2, 5000)) == {0, 2510}


def test_a_service_that_hangs_from_the_first_request_after_a_restart_is_late(tmp_path: Path) -> None:
    healthy = "unordered", 0, 1, 20, 10
    times = reply_times(tmp_path, *healthy, "unordered", 0, 1, 10**6)
    assert times[20:] == [1000 * second - 10 for second in range(1, 21)]


def test_one_that_was_slow_before_the_restart_is_not(tmp_path: Path) -> None:
    slow = "unordered", 0, 1, 5000
    assert set(reply_times(tmp_path, *slow, 10, *slow)[20:]) == {0, 5000}


def test_the_wait_for_a_task_managers_first_answer_is_told_until_that_comes(tmp_path: Path) -> None:
    assert reply_times(tmp_path, "unordered", 0, 1, 10**6, first=True)[-1] > 10_000
    assert reply_times(tmp_path, "unordered", 0, 1, 5000, first=True) == [990, 1990, 2990, 3990, 4990] + [0] * 15


def test_one_lost_request_among_few_is_soon_forgotten(tmp_path: Path) -> None:
    assert reply_times(tmp_path, "unordered", 4000, 9999, 10**6, gap_ms=200)[-3:] == [20] * 3


def test_a_lost_first_request_does_not_hide_the_later_answers(tmp_path: Path) -> None:
    assert reply_times(tmp_path, "unordered", 10, 9999, 10**6)[-3:] == [20] * 3


def test_a_wide_jobs_receivers_take_no_quadratic_work(tmp_path: Path) -> None:
    printed = run_beside_the_agent(tmp_path, "WideJob", str(WIDE))
    allocated, sent_to_task_managers, _ = map(int, printed.split()[-3:])
    assert allocated < 4000 * WIDE and sent_to_task_managers < 100 * WIDE


@pytest.mark.soak
def test_a_slow_fetch_is_named_with_neither_a_backlog_nor_a_watermark(tmp_path: Path) -> None:
    build_agent()
    with Cluster(tmp_path / "cluster") as cluster, Flink(tmp_path / "flink", cluster.address) as flink:
        flink.submit(JOB, "Orders", flink.faults, GAP_MS // 2, "bare")
        healthy = time.time() + 8
        cluster.wait_for_report(JOB, lambda report: report["window"] > healthy)
        flink.set_faults(slow_fetchers=1)
        report = cluster.wait_for_report(JOB, lambda report: report["verdict"]["kind"] == "slow_dependency")
    assert "falling behind its input" in report["verdict"]["text"] and not report["verdict"]["restart_helps"]
