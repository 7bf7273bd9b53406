"""Spark logs and PyTorch profiles that are summarised wrongly, or refused."""

import json
import re
from pathlib import Path
from typing import NamedTuple

import pytest
from local_cluster import Json
from test_imports import analyze, named
from test_open_drills import open_bug

pytestmark = open_bug(1867)
ALL_CLEAR = "No executor and no partition holds the application up"


class Attempt(NamedTuple):
    partition: int
    executor: int
    start: float
    stop: float
    reason: str = "Success"


def millis(seconds: float) -> int:
    return 1_800_000_000_000 + round(seconds * 1000)


def spark_summary(folder: Path, slots: list[int], attempts: list[Attempt]) -> str:
    """Of an application with one stage. An attempt that is killed is a speculative copy."""
    events: list[tuple[float, Json]] = []

    def add(at: float, kind: str, fields: Json) -> None:
        events.append((at, {"Event": f"SparkListener{kind}", **fields}))

    end, ids = max(attempt.stop for attempt in attempts), {"Stage ID": 0, "Stage Attempt ID": 0}
    tasks = len({attempt.partition for attempt in attempts})
    stage = ids | {"Stage Name": "count at job.py:9", "Number of Tasks": tasks, "Submission Time": millis(1)}
    add(0, "LogStart", {"Spark Version": "4.1.2"})
    add(0, "ApplicationStart", {"App Name": "job", "App ID": "app-1", "Timestamp": millis(0)})
    for number, cores in enumerate(slots):
        executor = {"Host": f"node-{number}", "Total Cores": cores}
        add(0, "ExecutorAdded", {"Timestamp": millis(0), "Executor ID": str(number), "Executor Info": executor})
    add(1, "JobStart", {"Job ID": 0, "Submission Time": millis(1), "Stage Infos": [stage], "Stage IDs": [0]})
    add(1, "StageSubmitted", {"Stage Info": stage})
    for number, (partition, host, start, stop, reason) in enumerate(attempts):
        info: Json = {"Task ID": number, "Index": partition, "Partition ID": partition, "Launch Time": millis(start)}
        info |= {"Executor ID": str(host), "Host": f"node-{host}", "Speculative": reason == "TaskKilled"}
        info["Attempt"] = sum(earlier.partition == partition for earlier in attempts[:number])
        add(start, "TaskStart", ids | {"Task Info": info | {"Finish Time": 0}})
        info |= {"Finish Time": millis(stop), "Failed": reason == "ExceptionFailure", "Killed": reason == "TaskKilled"}
        read = {"Bytes Read": 9000, "Records Read": 1000}
        metrics = {"Executor Run Time": millis(stop) - millis(start), "Input Metrics": read}
        add(stop, "TaskEnd", ids | {"Task End Reason": {"Reason": reason}, "Task Info": info, "Task Metrics": metrics})
    add(end, "StageCompleted", {"Stage Info": stage | {"Completion Time": millis(end)}})
    add(end, "JobEnd", {"Job ID": 0, "Completion Time": millis(end), "Job Result": {"Result": "JobSucceeded"}})
    add(end, "ApplicationEnd", {"Timestamp": millis(end + 0.1)})
    log = folder / "log"
    log.write_text("".join(json.dumps(event) + "\n" for _, event in sorted(events, key=lambda pair: pair[0])))
    return analyze(log).stdout


def test_retries_that_take_most_of_a_stage_get_no_all_clear(tmp_path: Path) -> None:
    failed = [Attempt(p, p, start, start + 45, "ExceptionFailure") for start in (1, 46) for p in range(2)]
    done = [Attempt(p, p % 2, 91, 111) if p < 2 else Attempt(p, p % 2, 1, 21) for p in range(8)]
    assert ALL_CLEAR not in spark_summary(tmp_path, [4, 4], failed + done)


def test_a_stages_length_includes_its_failed_attempts(tmp_path: Path) -> None:
    failed = [Attempt(p, p % 2, 1, 31, "ExceptionFailure") for p in range(4)]
    text = spark_summary(tmp_path, [2, 2], failed + [Attempt(p, p % 2, 31, 33) for p in range(4)])
    (took,) = re.findall(r"stage 0 \(count at job.py:9\)\s+([\d.]+) s", text)
    assert float(took) == pytest.approx(32, abs=1)


def test_an_executor_with_one_very_slow_wave_gets_no_all_clear(tmp_path: Path) -> None:
    quick = [Attempt(p, p % 2, 1 + p // 4 / 2, 1.5 + p // 4 / 2) for p in range(160)]
    assert ALL_CLEAR not in spark_summary(tmp_path, [2, 2, 6], quick + [Attempt(p, 2, 1, 41) for p in range(160, 166)])


def test_a_speculative_copy_is_no_task(tmp_path: Path) -> None:
    attempts = [Attempt(p, p, 1, 65 if p == 3 else 4) for p in range(4)] + [Attempt(3, 5, 12, 65, "TaskKilled")]
    assert "too few tasks: 5" not in spark_summary(tmp_path, [1] * 10, attempts)


def test_a_profile_may_begin_with_other_metadata(tmp_path: Path) -> None:
    operation = {"ph": "X", "cat": "cpu_op", "name": "aten::mm", "pid": 1, "tid": 1, "dur": 900, "args": {}}
    events = [operation | {"ts": 1000 * (millis(0) + number)} for number in range(50)]
    packages = [f"package-{number}==1.0.0" for number in range(700)]
    profile = tmp_path / "profile.json"
    profile.write_text(json.dumps({"packages": packages, "traceEvents": events, "schemaVersion": 1}, indent=2))
    result = analyze(profile)
    assert result.returncode == 0, result.stderr


def test_a_forward_pass_reaches_across_zero_grad(tmp_path: Path) -> None:
    """Each step is a forward pass, zero_grad, a backward pass and an all-reduce. Rank 1's forward pass is slow."""

    def span(category: str, name: str, start_ms: float, length_ms: float) -> Json:
        times = {"ts": 1000 * (millis(0) + start_ms), "dur": 1000 * length_ms}
        return {"ph": "X", "cat": category, "name": name, "pid": 1, "tid": 1, "args": {}} | times

    for rank in range(3):
        events, forward = [], 300 if rank == 1 else 100
        for step, start in enumerate(range(0, 6 * 340, 340)):
            events += [
                span("user_annotation", f"ProfilerStep#{step}", start, 340),
                span("cpu_op", "aten::linear", start + 1, forward - 1),
                span("user_annotation", "Optimizer.zero_grad#SGD.zero_grad", start + forward, 1),
                span("cpu_op", "autograd::engine::evaluate_function: AddmmBackward0", start + forward + 2, 20),
                span("cpu_op", "c10d::allreduce_", start + forward + 23, 1),
                span("user_annotation", "gloo:all_reduce", start + forward + 23, 307 - forward) | {"tid": 2},
                span("user_annotation", "Optimizer.step#SGD.step", start + 331, 8),
            ]
        world = {"backend": "gloo", "rank": rank, "world_size": 3}
        profile = {"schemaVersion": 1, "distributedInfo": world, "traceEvents": events}
        (tmp_path / f"{rank}.pt.trace.json").write_text(json.dumps(profile, indent=2))
    assert named(tmp_path) == [{"kind": "slow_worker", "rank": 1, "op": "forward"}]
