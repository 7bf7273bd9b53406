"""What the agent measures of state, of asynchronous requests and of slow records, on a real Flink job."""

import contextlib
import json
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, Json, wait_for
from local_flink import Flink

JOB = "profiles"
PROFILE = 1  # the worker
Events = list[Json]
Watch = Callable[[str, Callable[[Events], object]], Events]


@contextlib.contextmanager
def running(
    directory: Path, how: str, backend: str = "hashmap", worker: int = PROFILE, **faults: int
) -> Iterator[Watch]:
    """Runs Profiles.java. The result returns the events of that worker, once they show something."""
    if not shutil.which("micromamba"):
        pytest.skip("needs micromamba")
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    settings = {"state.backend.type": backend, "execution.async-state.total-buffer-size": 20}
    settings |= {"execution.async-state.active-buffer-size": 10, "execution.checkpointing.interval": "1h"}
    trace = directory / "trace.jsonl"
    with Cluster(directory / "cluster") as cluster, Flink(directory / "flink", cluster.address, settings) as flink:
        flink.set_faults(**faults)
        flink.submit(JOB, "Profiles", flink.faults, how)

        def probe(holds: Callable[[Events], object]) -> Events | None:
            if cluster.run("export", "--job", JOB, "--last", "3s", "--out", trace).returncode != 0:
                return None
            events = [e for e in map(json.loads, trace.read_text().splitlines()) if e.get("worker") == worker]
            return events if holds(events) else None

        yield lambda what, holds: wait_for(lambda: probe(holds), what, 120)


def records(events: Events) -> int:
    return sum(e.get("records", 0) for e in events if e["ev"] in ("run", "records"))


def test_a_wait_for_asynchronous_state_is_an_outside_wait(tmp_path: Path) -> None:
    with running(tmp_path, "async-state", "forst") as watch:
        watch("waits", lambda events: records(events) and any(e.get("for") == "state backend" for e in events))


def test_a_keyed_look_up_waits_for_its_system_and_times_its_answers(tmp_path: Path) -> None:
    with running(tmp_path, "look-up", profile_ms=50) as watch:
        watch("waits", lambda events: any(e.get("for") == "profile" for e in events))
        watch("the answers' times", lambda events: any(e.get("reply_ns", 0) >= 50e6 for e in events))


def test_time_in_the_state_store_is_sampled(tmp_path: Path) -> None:
    with running(tmp_path, "state", "rocksdb") as watch:
        watch("a sample in the store", lambda events: any("state_ns" in e for e in events))


def test_an_answer_begins_no_run_in_a_subtask_that_is_running(tmp_path: Path) -> None:
    with running(tmp_path, "call") as watch:
        events = watch("records", lambda events: records(events) > 20_000)
    events = [e for e in events if e["ev"] in ("run", "wait", "recv")]
    kinds = [e["ev"] for e in events]
    slices = (events[-1]["t"] - events[0]["t"]) // 10**8 + 2
    assert list(zip(kinds, kinds[1:])).count(("run", "run")) <= slices + 2, "only the sampler cuts a run, once a slice"


def test_a_slow_subtask_counts_its_records_long_before_its_buffer_is_done(tmp_path: Path) -> None:
    """A buffer holds thousands of records, which take it minutes."""
    with running(tmp_path, "work", profile_ms=200) as watch:
        watch("counts", lambda events: sum(records([e]) == 1 for e in events) >= 3)


def test_output_that_waits_in_buffers_tells_its_age(tmp_path: Path) -> None:
    with running(tmp_path, "work", worker=0, profile_ms=200) as watch:
        watch("old output", lambda events: any(e.get("held_ns", 0) >= 5e9 for e in events))
