"""Jobs that are launched twice, killed and relaunched, joined by a stray, or left to end without a close."""

import json
import re
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, Json, wait_for

Launch = Callable[..., subprocess.Popen[str]]
BINDING = {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": str(BINARY.parent / "libholdup.so.0")}


@pytest.fixture
def launch(shared_cluster: Cluster) -> Iterator[Launch]:
    """Starts stepping_job.py with these arguments and variables."""
    started: list[subprocess.Popen[str]] = []

    def start(*arguments: str, **variables: str) -> subprocess.Popen[str]:
        command = [sys.executable, str(Path(__file__).with_name("stepping_job.py")), *arguments]
        environment = shared_cluster.environment | BINDING | variables
        started.append(subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.communicate()


def refused(report: Json) -> list[int]:
    return [entry["worker"] for entry in report["missing"] if entry["reason"] == "refused"]


def complete_from_now_on(cluster: Cluster, job: str) -> Json:
    now = time.time()
    return cluster.wait_for_report(job, lambda report: report["window"] > now and report["complete"])


def assert_replays(cluster: Cluster, job: str, directory: Path) -> None:
    reports = cluster.reports(job)
    span = ("--job", job, "--from", reports[0]["window"], "--to", reports[-1]["window"])
    assert cluster.run("export", *span, "--format=jsonl", "--out", directory / "job.jsonl").returncode == 0
    again = cluster.run("analyze", "--json", directory / "job.jsonl").stdout.splitlines()
    assert [json.loads(line) for line in again] == reports


def test_a_second_launch_is_refused_until_the_first_is_gone(
    shared_cluster: Cluster, launch: Launch, tmp_path: Path, live: bool
) -> None:
    first = launch("twice", "--straggler=2")
    shared_cluster.wait_for_report("twice")
    second = launch("twice")
    assert second.stderr and "another launch of this job is running" in second.stderr.readline()
    began = shared_cluster.wait_for_report("twice", refused)["window"]  # some of its threads may start in the next
    report = shared_cluster.wait_for_report(
        "twice",
        lambda report: report["window"] > began
        and "conflicts" not in report
        and (not live or "worker" in report["verdict"]),
    )
    assert (refused(report), report["generation"]) == ([0, 1, 2, 3], 1)
    assert not live or report["verdict"]["worker"] == 2
    assert all(f"[{first.pid}]" in worker["process"] for worker in report["workers"])

    assert "launched twice" in shared_cluster.run("status").stdout

    first.kill()
    report = complete_from_now_on(shared_cluster, "twice")
    assert report["generation"] == 2 and f"[{second.pid}]" in report["workers"][0]["process"]
    assert not any(report["complete"] and "conflicts" in report for report in shared_cluster.reports("twice"))
    assert_replays(shared_cluster, "twice", tmp_path)


def longest_step_ms(cluster: Cluster, job: str, window: int, worker: int, since_ns: int) -> float:
    """By the events that it has recorded since then. A step should take 10 ms."""
    export = cluster.run("export", "--job", job, "--from", window, "--to", window + 1, "--format=jsonl", "--out=-")
    events = map(json.loads, export.stdout.splitlines())
    own = [each for each in events if each.get("worker") == worker and each.get("t", 0) >= since_ns]
    steps = [after["t"] - each["t"] for each, after in zip(own, own[1:]) if each["ev"] == "run"]
    return float(max(steps, default=0) / 1e6)


def durations_ms(text: str) -> list[float]:
    return [float(number) * (1000 if unit == "s" else 1) for number, unit in re.findall(r"([\d.]+) (m?s)\b", text)]


@pytest.mark.parametrize("job, lasting, generation", [("relaunched", [], 2), ("restarted", ["0", "1", "2"], 1)])
def test_a_process_that_takes_over_is_not_blamed_for_the_gap(
    shared_cluster: Cluster, launch: Launch, job: str, lasting: list[str], generation: int
) -> None:
    only = ["--only", "3"] if lasting else []
    if lasting:
        launch(job, "--only", *lasting)
    killed = launch(job, *only)
    complete_from_now_on(shared_cluster, job)
    killed.kill()
    time.sleep(2)
    launched_ns = time.time_ns()
    heir = launch(job, *only)
    report = shared_cluster.wait_for_report(
        job, lambda report: report["complete"] and f"[{heir.pid}]" in report["workers"][3].get("process", "")
    )
    assert report["generation"] == generation
    gaps = [report for report in shared_cluster.reports(job) if report["missing"]]
    for gap in gaps:
        verdict = dict(gap["verdict"])
        for note in verdict.pop("notes", []):
            if f"[{heir.pid}]" in json.dumps(note):  # on busy cores it may earn that by its own steps
                assert not note["confirmed"], note
                longest = longest_step_ms(shared_cluster, job, gap["window"], note["worker"], launched_ns)
                assert longest > 20 and all(told <= 1.1 * longest for told in durations_ms(note["text"])), note
        assert f"[{heir.pid}]" not in json.dumps(verdict), verdict
    # An heir that starts in a window's first slice runs throughout it, and only its forerunner is listed there.
    names = [each["workers"][one["worker"]] for each in gaps for one in each["missing"] if one["reason"] == "silent"]
    assert names and f"[{heir.pid}]" not in json.dumps(names)


def test_a_stray_with_another_count_is_refused(shared_cluster: Cluster, launch: Launch, tmp_path: Path) -> None:
    launch("strayed")
    complete_from_now_on(shared_cluster, "strayed")
    stray = launch("strayed", "--workers=5", "--only=4")
    assert stray.stderr and "running with 4 workers, and this process says 5" in stray.stderr.readline()
    assert refused(shared_cluster.wait_for_report("strayed", refused)) == [4]
    # A report can list it before any window has had its events set aside.
    wait_for(lambda: "another launch" in shared_cluster.run("status").stdout, "the status to tell of it", 10)
    stray.kill()
    assert complete_from_now_on(shared_cluster, "strayed")["generation"] == 1

    shared_cluster.run("export", "--job=strayed", "--refused", "--out", tmp_path / "stray.jsonl").check_returncode()
    again = map(json.loads, shared_cluster.run("analyze", "--json", tmp_path / "stray.jsonl").stdout.splitlines())
    counted = {
        each["window"]: each["refused_events"] for each in shared_cluster.reports("strayed") if "refused_events" in each
    }
    assert counted and {each["window"]: each["workers"][4]["events"] for each in again if each["events"]} == counted


def test_a_replaced_run_comes_back_when_the_later_one_has_ended(shared_cluster: Cluster, launch: Launch) -> None:
    launch("interrupted", "--run=real")
    complete_from_now_on(shared_cluster, "interrupted")
    launch("interrupted", "--workers=5", "--run=later", "--seconds=3").wait()
    report = complete_from_now_on(shared_cluster, "interrupted")
    assert (report["generation"], len(report["workers"])) == (3, 4)


def test_a_stray_with_a_new_run_does_not_replace_the_job(shared_cluster: Cluster, launch: Launch) -> None:
    launch("kept", "--run=real")
    complete_from_now_on(shared_cluster, "kept")
    launch("kept", "--workers=5", "--only=4", "--run=stray", "--seconds=2").wait()
    assert complete_from_now_on(shared_cluster, "kept")["generation"] == 1
    assert [4] in map(refused, shared_cluster.reports("kept"))


def test_a_rescaled_job_needs_no_run(shared_cluster: Cluster, launch: Launch) -> None:
    killed = launch("rescaled")
    complete_from_now_on(shared_cluster, "rescaled")
    killed.kill()
    launch("rescaled", "--workers=3")
    report = complete_from_now_on(shared_cluster, "rescaled")
    assert (report["generation"], len(report["workers"])) == (2, 3)


def test_the_environment_names_the_run_and_the_place(shared_cluster: Cluster, launch: Launch) -> None:
    launch("named", "--run=in-code", HOLDUP_RUN="one")
    shared_cluster.wait_for_report("named")
    launch("named", "--run=in-code", HOLDUP_RUN="two", HOLDUP_HOST="node-7", HOLDUP_PROCESS="pod-3")
    report = shared_cluster.wait_for_report("named", lambda report: report["generation"] == 2 and report["events"])
    assert {(worker["host"], worker["process"]) for worker in report["workers"]} == {("node-7", "pod-3")}


def test_an_exit_without_close_ends_the_workers_unless_it_is_a_failure(shared_cluster: Cluster, launch: Launch) -> None:
    ways = [[f"--ending={ending}"] for ending in ("return", "leave-threads", "raise")]
    ways += [[*way, "--in-child"] for way in ways]
    jobs = {"exit" + "".join(way): launch("exit" + "".join(way), "--seconds=2", *way) for way in ways}
    for job, process in jobs.items():
        process.wait()
        # The threads may start on both sides of a window's close, and until they have they are listed.
        begun = shared_cluster.wait_for_report(job, lambda report: all(w["events"] for w in report["workers"]))
        last = shared_cluster.wait_for_report(
            job,
            lambda report: report["window"] >= begun["window"]
            and (report["missing"] or all(worker.get("ended") for worker in report["workers"])),
        )
        assert [entry["reason"] for entry in last["missing"]] == (["silent"] * 4 if "raise" in job else []), job
