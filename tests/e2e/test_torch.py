"""The adapter in real torchrun jobs. The first run installs PyTorch."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections import defaultdict
from pathlib import Path

import pytest
from conda_forge import conda
from endings import HOLDUP_RUN
from local_cluster import ROOT, Cluster, Json, free_ports
from local_torch import ADAPTER, SETTINGS, TRAIN, Torchrun, all_events, on_loopback, python, recording
from on_and_off import SECRET, assert_fails_alike, assert_keeps_no_secret

pytestmark = pytest.mark.xdist_group("torch")
START_S = 180


@pytest.fixture(scope="module", autouse=True)
def engine() -> None:
    conda("torch")


def run_calls(directory: Path, adapter: list[str], environment: dict[str, str]) -> list[list[str]]:
    arguments = [*on_loopback(3), *adapter, ROOT / "tests/data/torch/calls.py", directory, SECRET]
    _, errors = Torchrun(arguments, environment, stderr=subprocess.PIPE).finish()
    assert "not recording" not in errors
    return [(directory / str(rank)).read_text().splitlines() for rank in range(3)]


@pytest.fixture(scope="module")
def seen(shared_cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> list[list[str]]:
    return run_calls(tmp_path_factory.mktemp("seen"), ADAPTER, recording("", shared_cluster.address))


@pytest.fixture(scope="module")
def events(shared_cluster: Cluster, seen: object) -> list[Json]:
    return all_events(shared_cluster, "calls", 3)


def test_results_graphs_pickles_and_tracebacks_are_the_same(seen: list[list[str]], tmp_path: Path) -> None:
    for recorded, plain in zip(seen, run_calls(tmp_path, [], {})):
        assert recorded == plain


def test_no_argument_input_path_or_error_is_kept(shared_cluster: Cluster, events: object) -> None:
    assert_keeps_no_secret(shared_cluster, "calls")


def test_all_members_number_each_collective_alike(events: list[Json]) -> None:
    members, names = defaultdict(set), defaultdict(set)
    for event in events:
        if "group" in event:
            members[event["group"], event["seq"]].add(event["worker"])
            names[event["group"], event["seq"]].add(event["op"])
    assert {(group == 0, *sorted(ranks)) for (group, _), ranks in members.items()} - {(False, 0, 1, 2)} == {
        (True, 0, 1, 2),
        (False, 0, 2),
    }
    kinds = "all_gather all_reduce all_to_all barrier broadcast gather reduce reduce_scatter scatter"
    assert sorted({name for (name,) in names.values()}) == kinds.split()


def test_every_message_matches_and_a_late_one_is_awaited(events: list[Json]) -> None:
    sends = [(e["worker"], e["to"], e["ch"], e["seq"]) for e in events if e["ev"] == "send"]
    receives = [(e["from"], e["worker"], e["ch"], e["seq"]) for e in events if e["ev"] == "recv"]
    assert len(set(sends)) == len(sends) >= 8 and sorted(sends) == sorted(receives)
    assert (0, 1, 7) in [(e["worker"], e.get("from"), e.get("ch")) for e in events if e["ev"] == "wait"]


def test_phases_count_tokens_and_a_step_sums_its_passes(events: list[Json]) -> None:
    own = [event for event in events if event["worker"] == 0 and event.get("op") != "script code"]
    told = "; ".join(f"{event.get('op', event['ev'])} {event.get('records', 0)}" for event in own)
    assert "forward 6; backward 6; " * 4 + "all_reduce 0; optimizer 0; output 24" in told
    assert "checkpoint 0" in told and any(event.get("for") == "data loader workers" for event in own)


def test_a_compiled_step_is_an_output_like_any_other(shared_cluster: Cluster) -> None:
    arguments = [*on_loopback(1), *ADAPTER, ROOT / "tests/data/torch/compiled_steps.py"]
    Torchrun(arguments, recording("compiled", shared_cluster.address)).finish()
    events = all_events(shared_cluster, "compiled", 1)
    assert [event.get("records") for event in events if event["ev"] == "output"] == [5] * 12


def marks_of(program: str, cluster: Cluster, folder: Path) -> list[tuple[str, int]]:
    arguments = [*on_loopback(1), *ADAPTER, ROOT / f"tests/data/torch/{program}.py"]
    Torchrun(arguments, recording(program, cluster.address)).finish()
    all_events(cluster, program, 1)
    trace = folder / "trace.jsonl"
    assert cluster.run("export", "--job", program, "--format", "jsonl", "--out", trace).returncode == 0
    lines = map(json.loads, trace.read_text().splitlines())
    return [(line["planned"], line["limit_ms"]) for line in lines if line.get("elapsed_ns") == 0]


def test_saves_evaluations_and_the_scripts_own_blocks_are_planned_work(shared_cluster: Cluster, tmp_path: Path) -> None:
    marks = marks_of("planned_work", shared_cluster, tmp_path)
    assert marks == [("checkpoint", 0), ("", 0), ("evaluation", 0), ("", 0), ("upload", 90_000), ("", 0)]


def test_an_evaluation_under_fsdp_is_planned_work(shared_cluster: Cluster, tmp_path: Path) -> None:
    assert marks_of("sharded_evaluation", shared_cluster, tmp_path) == [("evaluation", 0), ("", 0)]


def test_a_rollout_does_not_become_planned_work_by_slowing_down(shared_cluster: Cluster, tmp_path: Path) -> None:
    assert marks_of("rollouts", shared_cluster, tmp_path) == [("evaluation", 0), ("", 0)]


def test_a_models_reduction_outlasts_the_backward_pass_of_another(shared_cluster: Cluster) -> None:
    arguments = [*on_loopback(2), *ADAPTER, ROOT / "tests/data/torch/two_models.py"]
    Torchrun(arguments, recording("two-models", shared_cluster.address)).finish()
    ops = [event.get("op") for event in all_events(shared_cluster, "two-models", 2) if event["worker"] == 0]
    assert [after for op, after in zip(ops, ops[1:]) if op == "backward"] == ["all_reduce"] * 6


def test_the_work_of_a_step_grows_no_faster_than_the_number_of_optimizers(shared_cluster: Cluster) -> None:
    arguments = [*on_loopback(1), *ADAPTER, ROOT / "tests/data/torch/optimizer_per_weight.py"]
    output, _ = Torchrun(arguments, recording("per-weight", shared_cluster.address), stdout=subprocess.PIPE).finish()
    few, many, few_after_compiling, many_after_compiling = map(int, output.split())
    assert few < many < 5 * few and few_after_compiling < many_after_compiling < 5 * few_after_compiling
    events = all_events(shared_cluster, "per-weight", 1)
    assert [event.get("records") for event in events if event["ev"] == "output"] == [5] * 4


@pytest.mark.parametrize("trouble", ["hung cluster", "no cluster", "no library"])
def test_the_job_goes_on(cluster: Cluster, trouble: str) -> None:
    environment = recording("job", f"127.0.0.1:{free_ports(1)}" if trouble == "no cluster" else cluster.address)
    if trouble == "no library":
        environment["HOLDUP_LIBRARY"] = str(cluster.directory / "absent.so")
    arguments = [*on_loopback(2), *ADAPTER, TRAIN, "ddp", "--steps=10"]
    for peer in cluster.peers:
        peer.pause()
    try:
        output, errors = Torchrun(arguments, environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE).finish()
    finally:
        for peer in cluster.peers:
            peer.resume()
    first, second = (json.loads(line)["digest"] for line in output.splitlines())
    assert first == second and errors.count("not recording") == (trouble == "no library")


def wait_for_steps(cluster: Cluster, job: str) -> Json:
    return cluster.wait_for_report(job, lambda report: "throughput" in report["health"], START_S)


def test_a_rank_that_stays_away_is_named_with_its_line(shared_cluster: Cluster, tmp_path: Path) -> None:
    def names_it(report: Json) -> bool:
        verdict = report["verdict"]
        is_found = verdict.get("worker") == 1 and verdict.get("frame", "").startswith("main (train.py:")
        is_found = is_found and verdict.get("line") == verdict["frame"]
        return bool(is_found and report["health"]["state"] == "stopped")

    arguments = [*on_loopback(3), *ADAPTER, TRAIN, "fsdp2", "--faults", tmp_path / "faults"]
    with Torchrun(arguments, recording("hang", shared_cluster.address)) as job:
        wait_for_steps(shared_cluster, "hang")
        (tmp_path / "faults").write_text("hang 1")
        assert str(job.pid(1)) in shared_cluster.wait_for_report("hang", names_it)["verdict"]["process"]


def test_a_restart_is_a_new_generation_and_sigterm_is_no_crash(shared_cluster: Cluster) -> None:
    """Each attempt has a store of its own, or Gloo may read the old ranks' addresses, and fail to restart."""
    rendezvous = ["--rdzv-backend=c10d", f"--rdzv-endpoint=127.0.0.1:{free_ports(1)}", "--local-addr=127.0.0.1"]
    arguments = ["--nproc-per-node=2", *rendezvous, "--max-restarts=1", *ADAPTER, TRAIN, "ddp"]
    environment = recording("restarts", shared_cluster.address) | {"TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1"}
    with Torchrun(arguments, environment, HOLDUP_RUN) as job:
        first = wait_for_steps(shared_cluster, "restarts")
        os.kill(job.pid(1), signal.SIGKILL)
        shared_cluster.wait_for_report(
            "restarts", lambda report: report["generation"] != first["generation"] and report["complete"], START_S
        )
    shared_cluster.wait_for_report("restarts", lambda report: any(each.get("terminated") for each in report["missing"]))


def test_a_rank_that_survives_and_one_that_replaces_another_are_one_launch(shared_cluster: Cluster) -> None:
    first, second = free_ports(1), free_ports(1)
    environment = {**os.environ, **SETTINGS, **recording("regroups", shared_cluster.address)}

    def start(ranks: contextlib.ExitStack, rank: int, *ports: int) -> subprocess.Popen[bytes]:
        command = [python(), *ADAPTER, ROOT / "tests/data/torch/regrouping.py", rank, *ports]
        process = subprocess.Popen(list(map(str, command)), env=environment)
        ranks.callback(process.wait)
        ranks.callback(process.kill)
        return process

    def has(report: Json, *ranks: subprocess.Popen[bytes]) -> bool:
        working = [row.get("process", "") for row in report["workers"] if row["events"]]
        return bool(report["complete"] and all(any(str(rank.pid) in each for each in working) for rank in ranks))

    with contextlib.ExitStack() as ranks:
        survivor, victim = start(ranks, 0, first, second), start(ranks, 1, first)
        shared_cluster.wait_for_report("regroups", lambda report: has(report, survivor, victim), START_S)
        victim.kill()
        victim.wait()
        replacement = start(ranks, 1, second)
        shared_cluster.wait_for_report("regroups", lambda report: has(report, survivor, replacement), START_S)


@pytest.mark.parametrize("name, ending", [("raises", "1 / 0"), ("exits", "sys.exit(3)")])
def test_a_rank_that_fails_after_its_clean_up_is_missing(shared_cluster: Cluster, name: str, ending: str) -> None:
    arguments = [*on_loopback(1), *ADAPTER, ROOT / "tests/data/torch/ending.py", ending]
    with Torchrun(arguments, recording(name, shared_cluster.address)) as job:
        assert job.process.wait(START_S) != 0
    exited = time.time()
    report = shared_cluster.wait_for_report(name, lambda report: report["window"] > exited, 30)
    assert report["missing"] == [{"worker": 0, "reason": "silent"}]


def test_a_vector_of_labels_does_not_hide_longer_sequences() -> None:
    program = """import torch
from holdup.torch._records import count_records
labels, tokens, mask = (torch.zeros(shape, dtype=int) for shape in (4, (4, 50), (4, 50, 50)))
for inputs in {"labels": labels, "tokens": tokens}, ((labels, tokens, mask), {}), (tokens.flatten(), labels), ["text"]:
    print(count_records(inputs))
"""
    counts = subprocess.check_output([python(), "-c", program], env=os.environ | recording("", ""), text=True)
    assert counts.split() == ["200", "200", "200", "0"]


def test_a_clips_records_are_its_frames_in_either_layout() -> None:
    program = """import torch
from holdup.torch._records import count_records
for shape in (4, 80, 50), (4, 80, 150), (4, 150, 80):
    print(count_records(torch.zeros(shape), torch.nn.Conv1d(80, 8, 3)))
print(count_records(torch.zeros(4, 150, 80), torch.nn.Linear(80, 8)))
"""
    counts = subprocess.check_output([python(), "-c", program], env=os.environ | recording("", ""), text=True)
    assert counts.split() == ["200", "600", "600", "600"]


def test_a_failing_scripts_output_files_and_status_are_the_same(shared_cluster: Cluster, tmp_path: Path) -> None:
    command = [python(), *ADAPTER, ROOT / "tests/data/torch/ordinary.py"]
    assert_fails_alike(shared_cluster, "failing", command, tmp_path, recording("failing", shared_cluster.address))
