#!/usr/bin/env python3
"""Records incidents of a real Flink job. Each gets a folder with trace.bundle.gz and a truth.json, as in tests/data."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory) for directory in ("tests/e2e", "adapters/flink")]
from local_cluster import ROOT, Cluster, Json, wait_for  # noqa: E402
from local_flink import Flink  # noqa: E402

WARM_S, HEALTHY_S, FAULT_S, TO_NOTICE_S = 8, 12, 20, 3
GAP_MS = 4
JOB = "Orders.java, 16 subtasks on two TaskManagers at 2,000 records/s"
CHAIN = "validate -> expand -> look up -> score"
SOURCE_2, CHAIN_2, LAST_2 = 1, 5, 13  # workers


@dataclass
class Incident:
    about: str
    faults: dict[str, int]
    accept: list[Json]  # any of these verdicts is right; "process" stands for that of worker CHAIN_2
    aligned: bool = False
    kills: bool = False
    to_notice_s: int = TO_NOTICE_S


SLOW_FETCHER: list[Json] = [{"kind": "slow_dependency", "dependency": "orders", "worker": SOURCE_2}]
HELD_BACK: list[Json] = [{"kind": ["starved", "stalled"], "worker": SOURCE_2}]
INCIDENTS = {
    "healthy": Incident("no fault", {}, [{"kind": "none"}]),
    "healthy-aligned": Incident("no fault, with watermark alignment", {}, [{"kind": "none"}], aligned=True),
    "slow-fetcher": Incident("one source's fetches take 25 times as long", {"slow_fetcher": 1}, SLOW_FETCHER),
    "slow-fetcher-aligned": Incident(
        "one source's fetches are slow, and alignment holds the rest back", {"slow_fetcher": 1}, SLOW_FETCHER, True
    ),
    "slow-broker": Incident(
        "all fetches are slow", {"slow_fetchers": 1}, [{"kind": "slow_dependency", "dependency": "orders"}]
    ),
    "quiet-partition": Incident(
        "one of a source's two partitions goes quiet, so it sends data but no watermark",
        {"quiet_partition": 2},
        HELD_BACK,
    ),
    "quiet-topic": Incident("all input stops", {"quiet_topic": 1}, [{"kind": "starved"}]),
    "poison-record": Incident(
        "one record makes a regular expression backtrack",
        {"poisoned_subtask": 1},
        [{"kind": "slow_worker", "worker": CHAIN_2, "cause": "stuck"}],
    ),
    "slow-look-up": Incident(
        "one subtask's blocking look-ups take six times as long",
        {"slow_subtask": 1, "slow_factor": 6},
        [{"kind": ["slow_worker", "slow_dependency"], "worker": CHAIN_2, "cause": "blocked"}],
    ),
    "slow-database": Incident(
        "every blocking look-up takes six times as long",
        {"slow_database": 1},
        [{"kind": ["slow_operator", "slow_dependency"], "op": CHAIN, "cause": "blocked"}],
    ),
    "slow-async": Incident(
        "asynchronous calls take 400 ms", {"stock_ms": 400}, [{"kind": "slow_dependency", "dependency": "stock"}]
    ),
    "fan-out": Incident("each order expands to eight records", {"items": 8}, [{"kind": "slow_operator", "op": CHAIN}]),
    "full-heap": Incident(
        "a cache fills one TaskManager's heap",
        {"leaking_subtask": 1, "leak_percent": 80},
        [{"kind": "slow_worker", "process": "", "cause": "garbage_collection"}],
    ),
    "stuck-upload": Incident(
        "one subtask's part of a checkpoint is never stored, while records flow",
        {"stuck_upload": 1},
        [{"kind": "slow_dependency", "worker": LAST_2}],
        to_notice_s=12,
    ),
    "restart-loop": Incident(
        "one subtask throws at its first record", {"failing_subtask": 1}, [{"kind": "restarting"}], to_notice_s=6
    ),
    "lost-task-manager": Incident(
        "a TaskManager is killed, and the other has too few slots",
        {},
        [{"kind": ["restarting", "silent_worker"], "process": ""}],
        kills=True,
    ),
}


def interval(start: float, end: float, accept: list[Json]) -> Json:
    healthy = accept == [{"kind": "none"}]
    return {"from_ns": int(start * 1e9), "to_ns": int(end * 1e9), "healthy": healthy, "accept": accept}


def record(name: str, incident: Incident, cluster: Cluster, flink: Flink, folder: Path) -> None:
    job_id = flink.submit(name, "Orders", flink.faults, GAP_MS, "aligned" if incident.aligned else "unaligned")
    time.sleep(WARM_S)
    start = int(time.time())
    workers = cluster.wait_for_report(name, lambda report: report["complete"])["workers"]
    process = workers[CHAIN_2]["process"]
    time.sleep(HEALTHY_S)
    flink.set_faults(**incident.faults)
    if incident.kills:
        flink.task_managers[int(process.removeprefix("tm-"))].kill()
    onset = time.time()
    time.sleep(FAULT_S)
    end = int(time.time())
    flink.set_faults()
    flink.cancel(job_id)
    wait_for(lambda: cluster.reports(name, end - 1) or time.time() > end + 10, "the last report")

    folder.mkdir(parents=True, exist_ok=True)
    span = ["--from", start, "--to", end - 1]
    cluster.run("export", "--job", name, *span, "--out", folder / "trace.bundle.gz").check_returncode()
    accept = [verdict | ({"process": process} if "process" in verdict else {}) for verdict in incident.accept]
    intervals = [interval(start, onset, [{"kind": "none"}]), interval(onset + incident.to_notice_s, end, accept)]
    truth = {"about": f"{JOB}: {incident.about}. Model-labelled, from the fault.", "intervals": intervals}
    (folder / "truth.json").write_text(json.dumps(truth, indent=2) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="the directory for the folders")
    parser.add_argument("incidents", nargs="*", help=f"any of {', '.join(INCIDENTS)}; by default all")
    arguments = parser.parse_args()
    if unknown := set(arguments.incidents) - set(INCIDENTS):
        parser.error(f"no such incident: {', '.join(unknown)}")
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    with tempfile.TemporaryDirectory(prefix="holdup-flink-") as scratch, Cluster(Path(scratch, "cluster")) as cluster:
        with Flink(Path(scratch, "flink"), cluster.address, {"taskmanager.numberOfTaskSlots": 2}) as flink:
            for name in sorted(arguments.incidents or INCIDENTS, key=lambda name: INCIDENTS[name].kills):
                record(name, INCIDENTS[name], cluster, flink, arguments.out / f"flink-{name}")
                print(f"recorded {name}", flush=True)


if __name__ == "__main__":
    main()
