#!/usr/bin/env python3
"""Injects faults into real Flink jobs, and grades holdup's live reports. It prints one JSON object a phase."""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory) for directory in ("tests/e2e", "adapters/flink")]
from delay import Delay  # noqa: E402
from local_cluster import ROOT, Cluster, Json, wait_for  # noqa: E402
from local_flink import Flink  # noqa: E402
from matching import match  # noqa: E402
from watch import HEALTHY, Watch  # noqa: E402

JOB = "bench"
FAULT_S, CALM_S = 20, 15
HOT_PERCENT, HOT_KEY_GROUP, KEY_GROUPS = 60, 94, 128
ADAPTIVE = {
    "jobmanager.scheduler": "adaptive",
    "jobmanager.adaptive-scheduler.executing.cooldown-after-rescaling": "0s",
}


def start(flink: Flink, watch: Watch, main: str = "FraudScoring") -> str:
    watch.phase("start", HEALTHY)
    job_id = flink.submit(JOB, main, flink.faults)
    watch.phase("healthy", HEALTHY, CALM_S)
    return job_id


def inject(flink: Flink, watch: Watch, name: str, truth: Json, **faults: int) -> None:
    flink.set_faults(**faults)
    watch.phase(name, truth, FAULT_S)
    flink.set_faults()
    watch.phase("recovery", HEALTHY, CALM_S)


def hot_enrich(parallelism: int) -> Json:
    return {"kind": "skew", "name": f"enrich ({HOT_KEY_GROUP * parallelism // KEY_GROUPS + 1}/{parallelism})"}


def healthy(flink: Flink, watch: Watch) -> None:
    with flink:
        start(flink, watch)
        watch.phase("ten minutes", HEALTHY, 600)


def slow_worker(flink: Flink, watch: Watch) -> None:
    with flink:
        start(flink, watch)
        inject(flink, watch, "slow worker", {"kind": "slow_worker", "name": "enrich (2/4)"}, slow_subtask=1)


def hot_key(flink: Flink, watch: Watch) -> None:
    with flink:
        start(flink, watch)
        inject(flink, watch, "hot key", hot_enrich(4), hot_percent=HOT_PERCENT)


def slow_link(flink: Flink, watch: Watch) -> None:
    host, port = flink.data_address(2)
    flink.own_settings[2] = {"taskmanager.data.port": port + 3}
    with contextlib.closing(Delay((host, port + 3), (host, port))) as delay, flink:
        start(flink, watch)
        delay.seconds = 0.1
        watch.phase("slow link", {"kind": "slow_link", "from_host": host, "to_host": flink.data_address(1)[0]}, FAULT_S)
        delay.seconds = 0
        watch.phase("recovery", HEALTHY, CALM_S)


def frozen(flink: Flink, watch: Watch) -> None:
    with flink:
        start(flink, watch)
        flink.task_managers[2].send_signal(signal.SIGSTOP)
        watch.phase("frozen", {"kind": "silent_worker", "process": "tm-2"}, FAULT_S)
        flink.task_managers[2].send_signal(signal.SIGCONT)
        watch.phase("recovery", HEALTHY, CALM_S)


def lost(flink: Flink, watch: Watch) -> None:
    """After the restart one subtask takes 8 s to restore its state."""
    with flink:
        job_id = start(flink, watch)
        flink.start_task_manager(3)
        wait_for(lambda: flink.rest("/overview").get("taskmanagers") == 3, "a spare TaskManager")
        flink.set_faults(restore_ms=8000)
        flink.task_managers[2].kill()
        watch.phase("lost", {"kind": "silent_worker", "process": "tm-2"})
        wait_for(lambda: not flink.is_running(job_id), "the job to fail")
        wait_for(lambda: any(vertex["tasks"]["INITIALIZING"] for vertex in flink.vertices(job_id)), "its restart")
        watch.phase("restoring", HEALTHY)
        wait_for(lambda: flink.is_running(job_id), "its state")
        watch.phase("running again", HEALTHY, CALM_S)
        inject(flink, watch, "hot key", hot_enrich(4), hot_percent=HOT_PERCENT)


def rescale(flink: Flink, watch: Watch) -> None:
    """A hot key lasts through the loss of a TaskManager and two rescales."""
    with flink:
        job_id = start(flink, watch)
        flink.start_task_manager(3)
        flink.set_faults(hot_percent=HOT_PERCENT)
        watch.phase("hot key", hot_enrich(4), FAULT_S)
        flink.task_managers[2].kill()
        watch.phase("lost", {"kind": "silent_worker", "process": "tm-2"})
        wait_for(lambda: not flink.is_running(job_id), "the job to fail")
        wait_for(lambda: flink.is_running(job_id), "its restart")
        watch.phase("running again", hot_enrich(4), FAULT_S)
        for parallelism in (6, 3):
            wanted = {
                vertex["id"]: vertex["parallelism"] if vertex["name"].startswith("Source") else parallelism
                for vertex in flink.vertices(job_id)
            }
            bounds = {id: {"parallelism": {"lowerBound": count, "upperBound": count}} for id, count in wanted.items()}
            flink.rest(f"/jobs/{job_id}/resource-requirements", "PUT", bounds)
            wait_for(lambda: {v["id"]: v["parallelism"] for v in flink.vertices(job_id)} == wanted, "the rescale")
            wait_for(lambda: flink.is_running(job_id), "its restart")
            watch.phase(f"rescaled to {parallelism}", hot_enrich(parallelism), FAULT_S)


def slow_down_join(flink: Flink, watch: Watch, main: str) -> str:
    """Returns the name that the planner gave the join."""
    job_id = start(flink, watch, main)
    watch.phase("a healthy minute", HEALTHY, 60)
    (join,) = [str(vertex["name"]) for vertex in flink.vertices(job_id) if "Join" in vertex["name"]]
    inject(flink, watch, "slow worker", {"kind": "slow_worker", "name": f"{join} (4/4)"}, slow_subtask=3)
    return join


def sql_join(flink: Flink, watch: Watch) -> None:
    with flink:
        join = slow_down_join(flink, watch, "SqlJoin")
        inject(flink, watch, "hot key", {"kind": "skew", "op": join}, hot_percent=HOT_PERCENT)


def sql_windows(flink: Flink, watch: Watch) -> None:
    with flink:
        slow_down_join(flink, watch, "SqlWindows")


SCENARIOS: dict[str, Callable[[Flink, Watch], None]] = {
    scenario.__name__: scenario
    for scenario in (slow_worker, hot_key, slow_link, frozen, lost, rescale, sql_join, sql_windows, healthy)
}


def run(name: str, directory: Path, port: int | None) -> None:
    with Cluster(directory / "cluster", port=port) as cluster:
        watch = Watch(cluster, JOB)
        flink = Flink(directory / "flink", cluster.address, ADAPTIVE if name == "rescale" else {}, port and port + 16)
        SCENARIOS[name](flink, watch)
        for grade in watch.grades():
            print(json.dumps({"scenario": name} | grade), flush=True)
        (directory / "reports.jsonl").write_text(cluster.run("reports", "--job", JOB, "--from", 0, "--json").stdout)
        cluster.run("export", "--job", JOB, "--format", "bundle", "--out", directory / "events.bundle")
        if name not in ("lost", "rescale"):
            matching = match(cluster, JOB, directory / "events.jsonl")
            print(json.dumps({"scenario": name, "waking_receives": matching.waking, "matched": matching.matched}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"any of {', '.join(SCENARIOS)}; by default all")
    parser.add_argument("--keep", type=Path, help="a new directory in which to keep logs, reports and events")
    parser.add_argument("--port", type=int, help="the first of 48 ports to use; by default free ones")
    arguments = parser.parse_args()
    if unknown := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(unknown)}")
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    with tempfile.TemporaryDirectory(prefix="holdup-flink-") as scratch:
        for name in arguments.scenarios or SCENARIOS:
            run(name, (arguments.keep or Path(scratch)) / name, arguments.port)


if __name__ == "__main__":
    main()
