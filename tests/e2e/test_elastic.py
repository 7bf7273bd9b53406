"""Jobs that declare no workers, on real processes. The tests in tests/peer have the exact windows and times."""

import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import BINARY, Cluster, Json, wait_for
from steering import Process, Start, listed, starter

GRACE_S = 6
LAST = 2**31 - 1


@pytest.fixture
def start(cluster: Cluster) -> Iterator[Start]:
    with starter(cluster) as one:
        yield one


def working(report: Json) -> list[int]:
    return [worker["worker"] for worker in report["workers"] if worker["events"]]


def await_prompt_report(cluster: Cluster, workers: list[int]) -> None:
    """Of a window yet to come: a complete one of these workers, that cannot have waited for the grace."""
    now = time.time()

    def is_it(report: Json) -> bool:
        is_prompt = report["window"] > now and time.time() < report["window"] + GRACE_S
        return bool(is_prompt and report["complete"] and working(report) == workers)

    cluster.wait_for_report("job", is_it)


def scale_up(start: Start, driver: Process, first: int) -> Process:
    driver.do(f"vouch {first}")
    return start(0).do(f"open {first}")


def test_workers_come_and_go_in_one_generation(cluster: Cluster, start: Start) -> None:
    first = start(0, "").do("open 7")
    cluster.wait_for_report("job", lambda report: report["complete"])
    start(0, "").do(f"open {LAST}")
    cluster.wait_for_report("job", lambda report: report["complete"] and working(report) == [7, LAST])
    first.finish()
    last = cluster.wait_for_report("job", lambda report: report["complete"] and working(report) == [LAST])
    assert time.time() > last["window"] + GRACE_S
    assert {report["generation"] for report in cluster.reports("job")} == {1}


def test_a_coordinator_tells_scaling_from_loss(cluster: Cluster, start: Start, tmp_path: Path) -> None:
    driver = start(0).do("open 0", "coordinate 0")
    executors = {first: scale_up(start, driver, first) for first in (10, 20, 70_000)}
    await_prompt_report(cluster, [0, 10, 20, 70_000])

    # That the vouch is listed shows that the driver has obeyed the order before it.
    driver.do("stopped 10", "vouch 30")
    cluster.wait_for_report("job", lambda report: 30 in listed(report))
    executors[10].child.kill()
    executors[20].child.kill()
    driver.do("lost 20", "stopped 30")
    stopped = cluster.wait_for_report("job", lambda report: 10 in report.get("expired", []))
    assert {"worker": 10, "reason": "silent", "terminated": True} in stopped["missing"]
    lost = cluster.wait_for_report("job", lambda report: 20 in report.get("expired", []))
    assert {"worker": 20, "reason": "silent"} in lost["missing"]
    await_prompt_report(cluster, [0, 70_000])

    bundle = tmp_path / "job.bundle"
    cluster.run("export", "--job=job", "--last=1h", "--out", bundle).check_returncode()
    replay = subprocess.run([BINARY, "replay", bundle], capture_output=True, text=True, check=True)
    assert "byte-identical" in replay.stdout


def test_an_operator_dismisses_a_process_that_nobody_else_knows_to_have_gone(cluster: Cluster, start: Start) -> None:
    start(0).do("open 0")
    paused = start(0).do("open 7", "open 8")
    cluster.wait_for_report("job", lambda report: report["complete"] and working(report) == [0, 7, 8])
    assert "lists no worker as silent" in cluster.run("dismiss", "--job=job").stderr
    paused.child.send_signal(signal.SIGSTOP)
    cluster.wait_for_report("job", lambda report: working(report) == [0] and not report["complete"])
    refused = cluster.run("dismiss", "--job=job", "--worker=0")
    assert refused.returncode == 2 and "worker 0" in refused.stderr
    assert "Dismissed: 7." in cluster.run("dismiss", "--job=job", "--worker=7").stdout
    assert cluster.wait_for_report("job", lambda report: "expired" in report)["expired"] == [7, 8]
    cluster.wait_for_report("job", lambda report: report["complete"] and working(report) == [0])
    paused.child.send_signal(signal.SIGCONT)
    cluster.wait_for_report("job", lambda report: report.get("missed") == [7, 8])


def test_many_workers_are_dismissed_at_once_and_the_name_stays_text(cluster: Cluster) -> None:
    name, workers = "job\x1b[2J", range(LAST - 600, LAST)
    with starter(cluster, name) as start:
        start(0).do("open 0")
        paused = start(0).do(*(f"open {worker}" for worker in workers))
        cluster.wait_for_report(name, lambda report: report["complete"] and len(working(report)) > len(workers))
        assert "job\\x1b[2J" in cluster.run("dismiss", "--job", name).stderr
        paused.child.send_signal(signal.SIGSTOP)
        cluster.wait_for_report(name, lambda report: working(report) == [0] and len(report["missing"]) == len(workers))
        dismissed = cluster.run("dismiss", "--job", name)
        assert dismissed.returncode == 0 and "\x1b" not in dismissed.stdout, dismissed.stderr
        cluster.wait_for_report(name, lambda report: report["complete"] and working(report) == [0])


def test_a_successor_adopts_the_processes_that_it_takes_over(cluster: Cluster, start: Start) -> None:
    driver = start(0).do("open 0", "coordinate 0")
    scale_up(start, driver, 10)
    await_prompt_report(cluster, [0, 10])
    driver.child.kill()
    successor = start(0).do("open 0", "adopt 10", "coordinate 0")
    await_prompt_report(cluster, [0, 10])
    successor.do("stopped 10", "vouch 10")
    reused = cluster.wait_for_report(
        "job", lambda report: any(each.get("replaced") for each in report["missing"] if each["worker"] == 10)
    )
    assert not reused["complete"]


def test_a_clean_shutdown_harms_nobody(cluster: Cluster, start: Start) -> None:
    driver = start(0).do("open 0", "coordinate 0")
    executor = scale_up(start, driver, 10)
    await_prompt_report(cluster, [0, 10])
    driver.finish()
    killed_at = time.time()
    executor.child.kill()
    last = cluster.wait_for_report("job", lambda report: 10 in listed(report) and report["end_ms"] > killed_at * 1000)
    assert last["missing"] == [{"worker": 10, "reason": "silent", "terminated": True}]
    peer = cluster.peers[0]
    wait_for(lambda: peer.reports("job", last["window"]), "the last report on that peer")
    unharmed = b'holdup_harmed_seconds{job_name="job"} 0\n'
    wait_for(lambda: unharmed in peer.get("/metrics").body, "the job to be called unharmed")
    assert b'holdup_silent{job_name="job"} 1' not in peer.get("/metrics").body
