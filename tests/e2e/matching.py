"""How well a job's receives match its sends, worked out from its exported events and not by the analysis."""

import json
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from local_cluster import Cluster, Json, wait_for


@dataclass
class Matching:
    waking: int  # receives that ended a wait
    matched: int  # those of them that have a send
    unpaired: int  # sends without a receive, and receives without a send
    records: Counter[str]  # by operator
    kinds: Counter[tuple[int, str]]  # events by worker and kind, where a wait on another worker is "wait_on"
    links: set[tuple[int, int]]  # the sender and receiver of every message that was matched


def match(cluster: Cluster, job: str, trace: Path) -> Matching:
    """The job must have had one generation, whose events are all still kept."""
    cluster.run("export", f"--job={job}", "--format", "jsonl", "--out", trace).check_returncode()
    sends, receives, waking = set(), set(), []
    waiting: dict[int, bool] = {}
    kinds: Counter[tuple[int, str]] = Counter()
    records: Counter[str] = Counter()
    running: dict[int, str] = {}
    with trace.open() as lines:
        for event in map(json.loads, lines):
            worker, kind = event.get("worker"), event["ev"]
            kinds[worker, "wait_on" if "on" in event else kind] += 1
            if kind == "send":
                sends.add((worker, event["to"], event["ch"], event["seq"]))
            elif kind == "recv":
                message = (event["from"], worker, event["ch"], event["seq"])
                receives.add(message)
                waking += [message] if waiting.get(worker) else []
            elif kind in ("run", "records"):
                running[worker] = event.get("op", running.get(worker))
                records[running[worker]] += event.get("records", 0)
            if kind in ("wait", "run", "recv"):
                waiting[worker] = kind == "wait"
    links = {message[:2] for message in sends & receives}
    return Matching(
        len(waking), sum(message in sends for message in waking), len(sends ^ receives), records, kinds, links
    )


def wait_for_event(cluster: Cluster, job: str, wanted: Callable[[Json], object], since: float = 0) -> Json:
    """The job's first event that is `wanted`, and later than `since`, which is in Unix seconds."""

    def probe() -> Json | None:
        span = ["--from", int(since)] if since else []
        lines = cluster.run("export", f"--job={job}", *span, "--format=jsonl", "--out=-").stdout.split("\n")[:-1]
        return next((each for each in map(json.loads, lines) if each.get("t", 0) > since * 1e9 and wanted(each)), None)

    return wait_for(probe, f"an event of job {job!r}", 120)


def records_by_worker(cluster: Cluster, job: str, op: str) -> dict[int, int]:
    """Those of the runs of one operator, once all the job's workers have ended."""
    cluster.wait_for_report(job, lambda report: all(worker.get("ended") for worker in report["workers"]))
    records: Counter[int] = Counter()
    for event in map(
        json.loads, cluster.run("export", f"--job={job}", "--format=jsonl", "--out=-").stdout.splitlines()
    ):
        if event["ev"] == "run" and event["op"] == op:
            records[event["worker"]] += event.get("records", 0)
    return dict(records)
