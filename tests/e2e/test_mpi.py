"""The preloaded library in real Open MPI jobs. The first run installs Open MPI and LAMMPS."""

import json
import os
import random
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, Json, free_ports, wait_for
from local_mpi import LIBRARY, Job, build, lammps, recording, spare_cores
from matching import match, wait_for_event

pytestmark = pytest.mark.xdist_group("mpi")
RANKS = 4
YIELDING = {"OMPI_MCA_mpi_yield_when_idle": "1"}  # other tests may be using the same cores
LATE_S = 0.3  # as in calls.cpp


@pytest.fixture(scope="module", autouse=True)
def library() -> None:
    build("mpi_programs", packages=["mpi-jobs"])


def run_calls(scenario: str, directory: Path, environment: dict[str, str]) -> tuple[list[str], str]:
    """What each rank saw, and what the job wrote to stderr."""
    directory.mkdir()
    allowed = list(os.sched_getaffinity(0))
    random.shuffle(allowed)  # or the tests that run side by side would all take the same
    cores = (allowed * RANKS)[:RANKS]
    job = Job([ROOT / "build/mpi_calls", scenario, directory], cores, YIELDING | environment, stderr=subprocess.PIPE)
    _, errors = job.finish(120)
    return [(directory / str(rank)).read_text() for rank in range(RANKS)], errors


def record(cluster: Cluster, scenario: str, directory: Path, **settings: str) -> tuple[list[str], list[Json]]:
    """Checks that the library changes nothing that the ranks see. Returns that, and their events."""
    seen, _ = run_calls(scenario, directory / "with", recording(scenario, cluster.address) | settings)
    assert seen == run_calls(scenario, directory / "without", {})[0]
    trace = directory / "trace.jsonl"

    def all_events() -> list[Json] | None:
        exported = cluster.run("export", "--job", scenario, "--format", "jsonl", "--out", trace).returncode == 0
        events = list(map(json.loads, trace.read_text().splitlines())) if exported else []
        events = [event for event in events if event["ev"] != "vitals"]
        return events if sum(event["ev"] == "end" for event in events) == RANKS else None

    return seen, wait_for(all_events, "the job's events")


def messages(events: list[Json], kind: str) -> list[tuple[int, int, int, int]]:
    ends = ("worker", "to") if kind == "send" else ("from", "worker")
    return [(e[ends[0]], e[ends[1]], e["ch"], e["seq"]) for e in events if e["ev"] == kind]


def kinds(events: list[Json], worker: int) -> list[str]:
    return [event["ev"] for event in events if event["worker"] == worker and event["ev"] != "name"]


def test_every_call_keeps_its_results_and_every_message_matches(shared_cluster: Cluster, tmp_path: Path) -> None:
    _, events = record(shared_cluster, "everything", tmp_path)
    sends = messages(events, "send")
    assert len(sends) == len(set(sends)) == 2 * (14 * RANKS - 1) + (3 + 6 + 4 + 8 + 5) * RANKS
    assert sorted(messages(events, "recv")) == sorted(sends)

    members = defaultdict(set)
    for event in events:
        if "group" in event:
            members[event["group"], event["seq"]].add(event["worker"])
    by_group = defaultdict(set)
    for (group, _), workers in members.items():
        by_group[group].add(tuple(sorted(workers)))
    assert all(len(memberships) == 1 for memberships in by_group.values())
    shared = Counter(workers for (workers,) in by_group.values() if len(workers) > 1)
    assert shared == {(0, 1, 2, 3): 7, (0, 2): 2, (1, 3): 1}


def test_receives_that_complete_in_any_order_name_the_right_messages(shared_cluster: Cluster, tmp_path: Path) -> None:
    seen, events = record(shared_cluster, "any_order", tmp_path)
    assert [f"{sender} {seq}" for sender, _, _, seq in messages(events, "recv")] == seen[0].splitlines() != []


def test_threads_may_call_at_once(shared_cluster: Cluster, tmp_path: Path) -> None:
    _, events = record(shared_cluster, "threads", tmp_path)
    sends, receives = set(messages(events, "send")), messages(events, "recv")
    assert len(sends) == 3 * 200 * RANKS
    assert len(receives) >= 200 * RANKS and set(receives) <= sends


def test_a_thread_that_does_the_work_of_a_sleeping_one_is_followed(shared_cluster: Cluster, tmp_path: Path) -> None:
    _, events = record(shared_cluster, "second_thread", tmp_path)
    assert sum(event["ev"] == "wait" and event.get("on") == 1 for event in events) > 50
    assert kinds(events, 0)[-3:] == ["wait", "run", "end"]


def test_a_receive_whose_number_is_in_doubt_matches_no_send(shared_cluster: Cluster, tmp_path: Path) -> None:
    _, events = record(shared_cluster, "doubtful", tmp_path)
    sends = messages(events, "send")
    assert len(sends) == 5 and set(sends) & set(messages(events, "recv")) == {sends[-1]}


def test_a_polling_loop_that_gives_up_stops_waiting(shared_cluster: Cluster, tmp_path: Path, live: bool) -> None:
    _, events = record(shared_cluster, "gives_up", tmp_path)
    own = [event for event in events if event["worker"] == 0 and "t" in event]
    waited_ns = sum(following["t"] - event["t"] for event, following in zip(own, own[1:]) if event["ev"] == "wait")
    assert not live or waited_ns / 1e9 < 2 * LATE_S
    assert "wait" in kinds(events, 0)


def test_polling_is_waiting_unless_there_is_work_between_polls(
    shared_cluster: Cluster, tmp_path: Path, live: bool
) -> None:
    _, events = record(shared_cluster, "waits", tmp_path)
    own = [event for event in events if event["worker"] == 0 and "t" in event]
    waited_s: dict[tuple[str, object], float] = defaultdict(float)
    for event, following in zip(own, own[1:]):
        if event["ev"] == "wait":
            function = event["op"].removeprefix("(anonymous namespace)::")
            waited_s[function, "group" if "group" in event else event.get("on")] += (following["t"] - event["t"]) / 1e9
    for wait in ("spinning", 1), ("sleeping", 1), ("rendezvous", 1), ("rooted", "group"):
        assert waited_s[wait] > (LATE_S / 3 if live else 0), waited_s
    assert not live or waited_s["working", 1] < LATE_S / 3


def test_late_receiver_is_not_woken_by_a_message_that_waited_for_it(shared_cluster: Cluster, tmp_path: Path) -> None:
    """Over TCP it must still wait for the transfer, which would pass for a slow link."""
    _, events = record(shared_cluster, "late_receiver", tmp_path, OMPI_MCA_btl="self,tcp")
    assert kinds(events, 1)[-4:] == ["wait", "run", "recv", "end"]


@pytest.mark.parametrize("yields", ["false", "true"])
def test_large_irecv_that_was_posted_first_is_woken_by_its_message(
    cluster: Cluster, tmp_path: Path, yields: str
) -> None:
    _, events = record(cluster, "late_sender", tmp_path, OMPI_MCA_mpi_yield_when_idle=yields)
    assert kinds(events, 1)[-4:] == ["wait", "recv", "run", "end"]


def test_late_irecv_is_not_woken_by_a_message_that_waited_for_it(shared_cluster: Cluster, tmp_path: Path) -> None:
    _, events = record(shared_cluster, "late_irecv", tmp_path, OMPI_MCA_btl="self,tcp")
    assert kinds(events, 1)[-4:] == ["wait", "run", "recv", "end"]


def test_calls_from_a_global_objects_destructor_are_recorded(shared_cluster: Cluster, tmp_path: Path) -> None:
    _, events = record(shared_cluster, "at_exit", tmp_path)
    assert len(messages(events, "send")) == len(messages(events, "recv")) == 1


def test_job_runs_as_before_when_nothing_can_be_recorded(tmp_path: Path) -> None:
    seen, _ = run_calls("any_order", tmp_path / "without", {})
    cases = {
        "nobody": ({"HOLDUP_CLUSTER": f"127.0.0.1:{free_ports(1)}"}, "events were not delivered"),
        "refused": ({"HOLDUP_JOB": "x" * 2000}, "holdup: not recording: the job's name"),
    }
    for name, (environment, line) in cases.items():
        again, errors = run_calls("any_order", tmp_path / name, {"LD_PRELOAD": str(LIBRARY)} | environment)
        assert again == seen and errors.count(line) == 1
    other = subprocess.run(["/bin/echo", "hello"], env={"LD_PRELOAD": str(LIBRARY)}, capture_output=True, check=True)
    assert (other.stdout, other.stderr) == (b"hello\n", b"")


def test_lammps_straggler_is_named(shared_cluster: Cluster, tmp_path: Path, live: bool) -> None:
    cores = spare_cores(RANKS)
    environment = recording("melt", shared_cluster.address)
    with Job(lammps(120, len(cores)), cores, environment, stdout=subprocess.DEVNULL) as job:
        shared_cluster.wait_for_report("melt", lambda report: report["complete"] and report["events"] > 500)
        onset = time.time()

        def accused(report: Json) -> bool:
            verdict = report["verdict"]
            return report["window"] > onset and (verdict["kind"], verdict.get("worker")) == ("slow_worker", 1)

        run = wait_for_event(shared_cluster, "melt", lambda event: event.get("op", "").startswith("LAMMPS_NS::"), onset)
        report = shared_cluster.wait_for_report("melt", lambda report: report["window"] > run["t"] / 1e9)
        assert str(job.pid(1)) in report["workers"][1]["process"]
        if live:
            with job.crowded(1, rivals=5):
                verdict = shared_cluster.wait_for_report("melt", accused)["verdict"]
            assert verdict["op"].startswith("LAMMPS_NS::") and str(job.pid(1)) in verdict["process"]
        events = match(shared_cluster, "melt", tmp_path / "trace.jsonl")
        assert events.waking > 10 and events.matched == events.waking
