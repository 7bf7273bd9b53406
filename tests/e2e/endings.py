"""Ways in which a job's processes end, and what the alerts make of a job that is gone."""

import contextlib
import os
import re
import signal
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from local_cluster import BINARY, Cluster, Json, descendants, job_path, wait_for

HOLDUP_RUN = [str(BINARY), "run", "--"]
LAUNCHER = str(BINARY.with_name("holdup-run"))
STOPS = [signal.SIGINT, signal.SIGHUP, signal.SIGTERM]
# A job that is down is harmed for ten minutes, so its count passes any such mark and then the alert's.
SURELY_DOWN_S = 10
PATIENCE_S = 150


def signal_all(pids: Sequence[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def lose_host(*pids: int) -> None:
    """Ends these processes and all below them, so that none sees another go."""
    family = [each for pid in pids for each in [pid, *descendants(pid)]]
    signal_all(family, signal.SIGSTOP)
    signal_all(family, signal.SIGKILL)


@contextlib.contextmanager
def started(
    command: Sequence[object], environment: Mapping[str, str], **options: Any
) -> Iterator[subprocess.Popen[str]]:
    """In a session of its own, and with no signal ignored, as from a terminal."""
    words = ["env", "--default-signal", *map(str, command)]
    with subprocess.Popen(words, env=environment, text=True, start_new_session=True, **options) as process:
        try:
            yield process
        finally:
            if process.poll() is None:
                lose_host(process.pid)


def state_of(cluster: Cluster, job: str) -> Json:
    """The job's entry in the list of jobs, with the two gauges on which the alerts rest."""
    peer = cluster.peers[0]
    listed = peer.get("/api/v1/jobs")
    entry: Json = {}
    if listed.status == 200:
        entry = next((each for each in listed.json()["jobs"] if each["job"] == job), entry)
    gauges = re.findall(rf'^(holdup_\w+){{job_name="{job}"}} (\S+)', peer.get("/metrics").body.decode(), re.MULTILINE)
    return entry | {
        name: float(value) for name, value in gauges if name in ("holdup_harmed_seconds", "holdup_vanished")
    }


def was_stopped(reports: Sequence[Json]) -> bool:
    return any(
        not report["events"] and report["missing"] and all(each.get("terminated") for each in report["missing"])
        for report in reports
    )


def has_closed(cluster: Cluster, job: str) -> bool:
    """The ledger closes a job a moment before a peer has its last report, and has indexed that for its gauges."""
    peer = cluster.peers[0]
    status = peer.get("/api/v1/status")
    known = [each for each in status.json()["jobs"] if each["job"] == job] if status.status == 200 else []
    if not known or known[0]["running"] or not peer.reports(job, known[0]["published"]):
        return False
    return peer.get(job_path(job, "incidents")).status == 200


def alert_for(cluster: Cluster, job: str) -> str:
    """Waits until the job has settled as gone, and returns "page", "warning" or "none"."""
    state: Json = {}

    def settled() -> str | None:
        is_closed = has_closed(cluster, job)
        state.clear()
        state.update(state_of(cluster, job))
        harmed = state.get("holdup_harmed_seconds", -1)
        if harmed >= SURELY_DOWN_S and not state.get("vanished") and (state.get("silent") or state.get("failed")):
            return "page"
        if harmed == 0 and state.get("holdup_vanished"):
            return "warning"
        if harmed != 0 or state.get("silent") or state.get("failed"):
            return None
        # A job is listed as ended before its last reports, which may yet tell of a failure.
        is_over = is_closed or (state["ended"] and was_stopped(cluster.reports(job, state["last"])))
        return "none" if is_over else None

    try:
        return wait_for(settled, f"the end of {job}", PATIENCE_S)
    except TimeoutError as error:
        raise TimeoutError(f"{error}: {state}") from None


def await_work(cluster: Cluster, job: str, workers: int) -> Json:
    return cluster.wait_for_report(
        job, lambda report: report["complete"] and report["events"] and len(report["workers"]) >= workers, PATIENCE_S
    )
