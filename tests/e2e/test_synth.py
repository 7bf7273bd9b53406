"""holdup synth as its users run it. Verdicts are checked on the virtual job, which a busy machine cannot disturb."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import BINARY, Cluster, Json, free_ports, wait_for

SMALL = ("--workers", 4, "--load", 0.02, "--rate", 2000)


def start(*options: object) -> "subprocess.Popen[str]":
    """Starts a job whose cluster is not there."""
    command = [BINARY, "synth", "--job", "j", "--json", "--cluster", f"127.0.0.1:{free_ports(1)}", *options]
    environment = {name: value for name, value in os.environ.items() if not name.startswith("HOLDUP_")}
    return subprocess.Popen(
        list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=environment
    )


def summary(process: "subprocess.Popen[str]") -> Json:
    output, errors = process.communicate(timeout=60)
    assert process.returncode == 0, errors
    return dict(json.loads(output))


def await_start(process: "subprocess.Popen[str]") -> None:
    assert process.stderr
    time.sleep(max(0, float(process.stderr.readline().split()[4]) + 0.3 - time.time()))


def finished_reports(cluster: Cluster, job: str) -> list[Json]:
    cluster.wait_for_report(job, lambda report: all(worker.get("ended") for worker in report["workers"]))
    return cluster.reports(job)


def test_it_runs_without_a_cluster() -> None:
    result = summary(start(*SMALL, "--duration", "1s"))
    assert result["records"] > 0 and result["events"]["recorded"] > 0
    assert result["events"]["acknowledged"] == 0 and result["problem"]


@pytest.mark.parametrize(
    "fault, least_ms",
    [
        ("link:from=1,to=2,delay=200ms", 200),
        ("network:worker=1,delay=100ms", 200),
        ("pause:worker=1,for=200ms,every=400ms", 200),
        ("straggler:worker=1,factor=100", 50),
    ],
)
def test_a_fault_really_delays_the_outputs(fault: str, least_ms: int) -> None:
    assert summary(start(*SMALL, "--duration", "1s", "--fault", fault))["latency_ms"]["p99"] > 0.95 * least_ms


def test_a_hot_key_gives_its_owner_more_records(shared_cluster: Cluster) -> None:
    shared_cluster.run("synth", "--job", "hot", *SMALL, "--duration", "3s", "--fault", "skew:worker=2,factor=4")
    workers = finished_reports(shared_cluster, "hot")[2]["workers"]
    assert max(workers, key=lambda worker: int(worker["events"]))["worker"] == 2


@pytest.mark.parametrize("kind", [SMALL, ("--virtual", "--workers", 4, "--rate", 2000)])
def test_an_interrupt_ends_it_cleanly(kind: tuple[object, ...]) -> None:
    process = start(*kind)
    await_start(process)
    process.send_signal(signal.SIGINT)
    assert summary(process)["events"]["recorded"] > 0


def test_the_others_wait_for_a_worker_that_dies_until_their_time_is_up() -> None:
    shared = (*SMALL, "--port", free_ports(4), "--duration", "5s")
    began = time.monotonic()
    victim, others = start(*shared, "--only", "3"), start(*shared, "--only", "0-2")
    await_start(victim)
    victim.kill()
    victim.communicate()
    assert "the connection to worker 3 broke" in others.communicate(timeout=60)[1]
    assert others.returncode != 0 and time.monotonic() - began >= 5


def test_the_parts_of_a_split_job_start_in_any_order_and_stop_together() -> None:
    shared = (*SMALL, "--port", free_ports(4))
    upper = start(*shared, "--only", "2-3")
    time.sleep(0.3)
    lower = start(*shared, "--only", "0-1")
    await_start(upper)
    upper.send_signal(signal.SIGINT)
    assert summary(upper)["start_ms"] == summary(lower)["start_ms"]


@pytest.mark.parametrize(
    "options, cause",
    [
        (("--fault", "straggler:worker=4,factor=3"), "'4' is not a worker from 0 to 3"),
        (("--duration", "soon"), "'soon' is not a duration"),
        (("--virtual", "--only", "0-1"), "the same --at"),
    ],
)
def test_a_bad_option_is_explained(options: tuple[str, ...], cause: str) -> None:
    process = start("--workers", 4, *options)
    assert cause in process.communicate(timeout=60)[1] and process.returncode == 2


def test_every_start_is_a_new_generation_with_all_its_events(shared_cluster: Cluster) -> None:
    recorded = []
    for generation in (1, 2):
        result = shared_cluster.run("synth", "--job", "twice", *SMALL, "--duration", "1s", "--json")
        recorded.append(json.loads(result.stdout)["events"]["recorded"])
        shared_cluster.wait_for_report(
            "twice",
            lambda report: report["generation"] == generation and all(one.get("ended") for one in report["workers"]),
        )
    reports = shared_cluster.reports("twice")
    assert [sum(one["events"] for one in reports if one["generation"] == number) for number in (1, 2)] == recorded


def test_each_virtual_fault_earns_its_verdict_from_two_processes(shared_cluster: Cluster) -> None:
    verdicts: dict[str, Json] = {
        "straggler:worker=3,factor=3": {"kind": "slow_worker", "worker": 3},
        "skew:worker=3,factor=4": {"kind": "skew", "worker": 3, "more_workers_help": False},
        "link:from=3,to=12,delay=40ms": {"kind": "slow_link", "from": 3, "to": 12},
        "network:worker=3,delay=15ms": {"kind": "slow_network", "worker": 3},
        "pause:worker=3,for=150ms,every=500ms": {"kind": "slow_worker", "worker": 3},
    }
    at = int(time.time()) + 3
    shared = ("--virtual", "--workers", 16, "--rate", 5000, "--duration", "7s", "--at", at, "--seed", 1)
    for fault in verdicts:
        for part in ("0-7", "8-15"):
            shared_cluster.start("synth", "--job", fault, *shared, "--fault", fault, "--only", part)
    for fault, expected in verdicts.items():
        reports = finished_reports(shared_cluster, fault)
        assert all(report["complete"] for report in reports), fault
        assert expected.items() <= reports[6]["verdict"].items(), reports[6]["verdict"]["text"]


def test_a_slow_link_in_one_row_delays_the_outputs_of_another() -> None:
    job = ("--workers", 34, "--load", 0.002, "--rate", 500, "--duration", "1s", "--port", free_ports(34))
    shared = (*job, "--fault", "link:from=1,to=2,delay=300ms")
    first_row, second_row = start(*shared, "--only", "0-31"), start(*shared, "--only", "32-33")
    assert summary(second_row)["latency_ms"]["p50"] > 285
    assert summary(first_row)["records"] > 0


def test_a_slow_link_between_strangers_is_refused() -> None:
    process = start("--workers", 40, "--fault", "link:from=1,to=34,delay=1ms")
    assert "exchange no messages" in process.communicate(timeout=60)[1] and process.returncode == 2


@pytest.mark.parametrize("victim", [0, 33])
def test_the_others_wait_for_a_dead_worker_and_it_comes_back(victim: int, tmp_path: Path) -> None:
    """Worker 5 is in the row of the one. The other stands in its column only because the last row is short."""
    log = tmp_path / "log"
    shared = ("--workers", 34, "--load", 0.001, "--rate", 500, "--port", free_ports(34), "--log", log)
    rest, lone = start(*shared, "--only", "1-33" if victim == 0 else "0-32"), start(*shared, "--only", victim)

    def seconds(worker: int) -> list[Json]:
        lines = log.read_text().split("\n")[:-1] if log.exists() else []
        return [entry for entry in map(json.loads, lines) if entry["worker"] == worker and "outputs" in entry]

    try:
        wait_for(lambda: any(entry["outputs"] for entry in seconds(5)), "outputs")
        lone.kill()
        lone.communicate()
        wait_for(lambda: not seconds(5)[-1]["outputs"], "the outputs to stop")
        lone, before = start(*shared, "--only", victim), len(seconds(victim))
        wait_for(lambda: bool(seconds(5)[-1]["outputs"]), "the outputs to go on")
        wait_for(lambda: any(entry["records"] and entry["outputs"] for entry in seconds(victim)[before:]), "its own")
        lone.send_signal(signal.SIGINT)
        assert summary(lone)["start_ms"] == summary(rest)["start_ms"]
    finally:
        rest.kill()
        lone.kill()


def test_the_real_job_makes_the_events_that_it_is_asked_for(live: bool) -> None:
    result = summary(start("--workers", 2, "--load", 0.01, "--rate", 150_000, "--duration", "1s"))
    batches = result["records"] / 4
    assert 8.5 * batches < result["events"]["recorded"] < 10 * batches
    assert not live or batches > 10_000


def test_a_process_with_other_settings_is_refused_and_the_job_goes_on() -> None:
    shared = ("--workers", 2, "--load", 0.01, "--port", free_ports(2))
    first, second = start(*shared, "--only", 0), start(*shared, "--only", 1)
    await_start(second)
    second.kill()
    second.communicate()
    stranger = start(*shared, "--only", 1, "--rate", 500)
    assert "a different --job" in stranger.communicate(timeout=60)[1] and stranger.returncode == 2
    assert first.poll() is None
    first.send_signal(signal.SIGINT)
    assert "the connection to worker 1 broke" in first.communicate(timeout=60)[1]
