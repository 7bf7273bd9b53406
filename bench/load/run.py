#!/usr/bin/env python3
"""Drives a synthetic job with faults through a cluster, checks every report, and prints what it cost.

Exits with 1 on a wrong or absent answer, an incomplete or late report, a lost event, or a load that lost its pace.
"""

import argparse
import contextlib
import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / directory) for directory in ("tests/e2e", "tests/faults", "bench/machines")]
from grading import Seen, combine, grade  # noqa: E402
from local_cluster import BINARY, Cluster, Json, make_credentials  # noqa: E402
from phases import steps  # noqa: E402
from starving import VICTIMS, WAYS, starving  # noqa: E402
from truth import FAULTS, Fault, Truth, draw_faults  # noqa: E402
from usage import Usage  # noqa: E402

SHAPES = ("stream", "busy", "shuffle", "sparse", "training")
LONGEST_STEP_S = 7  # of training, under a fault
FAILURE_CHARACTERS = 800
SETTLE_S = 15  # for the last reports, after the job's end


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--jobs", type=int, default=1, help="at once, each with its own data and faults")
    parser.add_argument("--rate", type=int, default=150_000, help="events a second from each worker")
    parser.add_argument("--shape", choices=SHAPES, default=SHAPES[0], help="of the virtual job")
    parser.add_argument("--source-workers", type=int, help="that share a shipper and its connections, such as 1")
    parser.add_argument("--duration", type=int, default=30, help="in seconds")
    parser.add_argument("--fault", action="append", choices=[*FAULTS, "none"], help="repeat it for several in turn")
    parser.add_argument("--turn", type=int, help="a new fault every so many seconds, and not one in the whole run")
    parser.add_argument("--link-ms", type=int, default=40, help="the delay of a slow link")
    parser.add_argument("--peers", type=int, default=3)
    parser.add_argument("--peer-binary", type=Path, default=BINARY, help="another build's holdup, for the peers alone")
    parser.add_argument("--tls", action="store_true", help="give the local cluster credentials")
    parser.add_argument("--upset", choices=["kill", "pause"], help="the last peer, at half time; a pause lasts 5 s")
    parser.add_argument("--starve", choices=WAYS, help="keep peers short of CPU throughout, in this way")
    parser.add_argument("--starved", choices=VICTIMS, default="leader", help="which, by their parts in the ledger")
    parser.add_argument("--steps", action="store_true", help="time each step from a window's close to its report")
    parser.add_argument("--silent-worker", action="store_true", help="the last worker's events never come")
    parser.add_argument("--finished-worker", action="store_true", help="the last worker's process exits after 2 s")
    parser.add_argument("--cluster", help="use this cluster, whose costs are then not measured")
    parser.add_argument("--read-from", help="the peer that serves the reports; by default, one that is left alone")
    parser.add_argument("--part", default="0/1", help="I/N plays the Ith of N shares of the workers; part 0 grades")
    parser.add_argument(
        "--at", type=int, help="the start in Unix seconds, and the faults' seed; the same for all parts"
    )
    parser.add_argument("--hosts", help="run the real job on these machines, one for each part")
    parser.add_argument("--keep", type=Path, help="write the reports here, each with the time of its arrival")
    parser.add_argument("--dir", type=Path, help="where the local cluster's temporary directory goes")
    parser.add_argument("--port", type=int, help="the local cluster's first port")
    parser.add_argument("--segment-bytes", default="6GB", help="each peer's disk for raw events")
    parser.add_argument("--json", action="store_true")
    parser.add_argument("synth", nargs="*", help="after --, more options for holdup synth, such as --backlog 3s")
    options = parser.parse_args()
    options.part, options.parts = map(int, options.part.split("/"))
    options.heard = options.workers - (options.silent_worker or options.finished_worker)
    first, end = (math.ceil(options.heard * part / options.parts) for part in (options.part, options.part + 1))
    options.only = f"{first}-{end - 1}"
    options.turn = options.turn or options.duration
    options.fault = [kind for kind in options.fault or ["straggler"] if kind != "none"]
    if options.cluster and (options.upset or options.tls or options.starve or options.steps):
        parser.error("--upset, --starve, --steps and --tls need the local cluster")
    if options.upset and options.starve:
        parser.error("--upset cannot have --starve")
    if options.parts > 1 and not (options.cluster and options.at):
        parser.error("--part needs --cluster and --at")
    if options.jobs < 1 or options.jobs > 1 and (options.hosts or options.keep or options.parts > 1):
        parser.error("--jobs must be positive, and several cannot have --hosts, --keep or --part")
    if options.finished_worker and (options.silent_worker or options.hosts or options.parts > 1):
        parser.error("--finished-worker cannot have --silent-worker, --hosts or --part")
    if options.workers < 4 or not 9 <= options.turn <= options.duration:
        parser.error("a verdict needs at least 4 workers and 9 seconds")
    return options


@contextlib.contextmanager
def holdup(*arguments: object) -> Iterator["subprocess.Popen[str]"]:
    command = [str(BINARY), *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def upset_peer(how: str, cluster: Cluster) -> None:
    if how == "kill":
        cluster.peers[-1].kill()
        return
    cluster.peers[-1].pause()
    time.sleep(5)
    cluster.peers[-1].resume()


def synth_arguments(options: argparse.Namespace, at: int, seed: int, faults: list[Fault]) -> list[object]:
    return [
        *("--workers", options.workers, "--only", options.only, "--rate", options.rate),
        *("--duration", options.duration, "--json"),
        *(("--hosts", options.hosts) if options.hosts else ("--virtual", "--at", at, "--shape", options.shape)),
        *(("--source-workers", options.source_workers) if options.source_workers else ()),
        *(("--seed", seed) if options.jobs > 1 else ()),
        *(f"--fault={fault.spec}" for fault in faults),
        *options.synth,
    ]


def finishing_early(options: argparse.Namespace) -> argparse.Namespace:
    return argparse.Namespace(**vars(options) | {"only": f"{options.heard}-{options.heard}", "duration": 2})


def objects(process: "subprocess.Popen[str]") -> Iterator[Json]:
    """Passes on the process's other lines, which are messages."""
    for line in process.stdout or ():
        if line.startswith("{"):
            yield json.loads(line)
        else:
            sys.stderr.write(line)


def await_start(synth: "subprocess.Popen[str]") -> float:
    line = synth.stdout.readline() if synth.stdout else ""
    start = re.match(r"The job starts at ([0-9.]+)", line)
    return float(start[1]) if start else sys.exit(f"holdup synth did not start: {line}")


def summarise(synth: "subprocess.Popen[str]") -> Json:
    summary = next(objects(synth), None) or sys.exit("holdup synth failed")
    events = summary["events"]
    failures = [] if summary.get("kept_pace", True) else ["the load did not keep its pace"]
    if events["acknowledged"] != events["recorded"]:
        failures.append(f"not every event was acknowledged: {events}")
    lag_s = round(summary.get("worst_lag_ms", 0) / 1000, 3)
    return {
        "seconds": summary["seconds"],
        "events_recorded": events["recorded"],
        "load_worst_lag_s": lag_s,
        "shipper_cores": round(summary["cpu_seconds"]["library"] / summary["seconds"], 4),
        "generator_cores": round(summary["cpu_seconds"]["workers"] / summary["seconds"], 4),
        "failures": failures,
    }


@contextlib.contextmanager
def following(address: str, job: str, start: float, keeps_rows: bool) -> Iterator[list[Seen]]:
    """The workers' rows of a large job would keep Python's collector busy, and so make reports seem late."""
    seen: list[Seen] = []
    with holdup("reports", "--cluster", address, "--job", job, "--follow", "--json", "--from", int(start)) as follower:

        def follow() -> None:
            for report in objects(follower):
                seen.append(Seen(time.time(), report if keeps_rows else report | {"workers": []}))

        threading.Thread(target=follow, daemon=True).start()
        yield seen


def measure_peers(options: argparse.Namespace, cluster: Cluster, start: float) -> Usage:
    sleep_until(start + 1)
    usage = Usage(cluster.peers)
    sleep_until(start + options.duration / 2)
    usage.sample()
    if options.upset:
        upset_peer(options.upset, cluster)
    sleep_until(start + options.duration)
    usage.sample()
    return usage


def measure_job(options: argparse.Namespace, cluster: Cluster | None, at: int, number: int) -> Json:
    """Job 0 also measures and upsets the peers."""
    job, seed = f"load-{at}" + (f"-{number}" if number else ""), at + number
    address = cluster.address if cluster else options.cluster
    faults = draw_faults(options.fault, options.heard, options.duration, options.turn, options.link_ms, seed)
    with contextlib.ExitStack() as stack:
        synth, *early = (
            stack.enter_context(
                holdup("synth", "--cluster", address, "--job", job, *synth_arguments(share, at, seed, faults))
            )
            for share in [options] + [finishing_early(options)] * options.finished_worker
        )
        truth = Truth(faults, await_start(synth), options.duration, [options.heard] * options.silent_worker)
        truth.step_s = LONGEST_STEP_S if options.shape == "training" else 0
        if options.part != 0:
            return summarise(synth)
        with following(options.read_from or address.split(",")[0], job, truth.start, bool(options.keep)) as seen:
            usage = measure_peers(options, cluster, truth.start) if cluster and number == 0 else None
            load = summarise(synth)
            for finished in map(summarise, early):
                load["events_recorded"] += finished["events_recorded"]
                load["failures"] += finished["failures"]
            deadline, last_window = time.time() + SETTLE_S, int(truth.start + load["seconds"])
            while time.time() < deadline and not (seen and seen[-1].report["window"] >= last_window):
                time.sleep(0.1)
    if options.keep:
        options.keep.write_text("".join(json.dumps(vars(one)) + "\n" for one in seen))
    figures = grade(seen, truth)
    figures["failures"] += load.pop("failures")
    if options.parts == 1 and figures["events_reported"] != load["events_recorded"]:
        figures["failures"].append("the reports do not hold exactly the events recorded")
    if cluster and options.steps and number == 0:
        logs = [Path(f"{peer.directory}.log").read_text() for peer in cluster.peers]
        figures |= {step.pop("step"): step for step in steps(logs, truth.windows)}
    return {"start": truth.start} | (usage.figures() if usage else {}) | load | figures


def measure(options: argparse.Namespace, cluster: Cluster | None) -> Json:
    at = options.at or int(time.time()) + 2
    with ThreadPoolExecutor(options.jobs) as pool:
        others = [pool.submit(measure_job, options, cluster, at, number) for number in range(1, options.jobs)]
        first = measure_job(options, cluster, at, 0)
        return combine([first, *(other.result() for other in others)]) if others else first


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with contextlib.ExitStack() as stack:
        cluster = None
        if not options.cluster:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="holdup-load-", dir=options.dir)))
            up_options = ["--segment-bytes", options.segment_bytes, *["--log-level=debug"] * options.steps]
            credentials = make_credentials(directory / "credentials") if options.tls else None
            if credentials:
                os.environ["HOLDUP_CREDENTIALS"] = str(credentials / "peer")
            cluster = Cluster(
                directory / "cluster",
                options.peers,
                up_options,
                options.port,
                credentials,
                options.peer_binary.resolve(),
            )
            stack.enter_context(cluster)
            if options.starve:
                spared = stack.enter_context(starving(cluster, options.starve, options.starved, int(time.time())))
                options.read_from = options.read_from or spared
        figures = measure(options, cluster)
    figures["shipper_ns_per_event"] = round(
        1e9 * figures["shipper_cores"] * figures["seconds"] / max(figures["events_recorded"], 1), 1
    )
    if "peer_cores" in figures:
        figures["cluster_cores"] = round(figures["peer_cores"] + figures["etcd_cores"], 2)
    if options.json:
        print(json.dumps(figures))
    else:
        for name, value in figures.items():
            print(f"{name:26} {'; '.join(value)[:FAILURE_CHARACTERS] or 'none' if isinstance(value, list) else value}")
    return 1 if figures["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
