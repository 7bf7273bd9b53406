#!/usr/bin/env python3
"""Plays one machine's part in a plan, and leaves its record in a directory. Start it on all within five minutes."""

import argparse
import contextlib
import gzip
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from local_cluster import BINARY, Json, descendants, wait_for  # noqa: E402
from plan import FIRST_WORKER_PORT, JOB, Fault, Plan  # noqa: E402

STARTS_WITHIN_S = 420
LAST_REPORT_WITHIN_S = 15
ASK_EVERY_S = 0.1


class Record:
    """Lines of JSON, with the time of each. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self.file, self._lock = gzip.open(path, "wt"), threading.Lock()

    def add(self, **fields: Any) -> None:
        with self._lock:
            if not self.file.closed:
                print(json.dumps({"at": round(time.time(), 3), **fields}), file=self.file)

    def close(self) -> None:
        with self._lock:
            self.file.close()


def sleep_until(unix_s: float) -> None:
    time.sleep(max(unix_s - time.time(), 0))


def sample_machine(record: Record) -> None:
    """The kernel's running totals, once a second."""
    while True:
        ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
        record.add(
            ticks=ticks,
            received={device[0]: int(device[1]) for device in devices},
            disk_ms={disk[2]: int(disk[12]) for disk in disks if disk[12] != "0"},
        )
        time.sleep(1)


@contextlib.contextmanager
def running(command: list[str], **options: Any) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def frozen(pid: int) -> Iterator[None]:
    family = [pid, *descendants(pid)]
    for each in family:
        os.kill(each, signal.SIGSTOP)
    yield
    for each in family:
        os.kill(each, signal.SIGCONT)


@contextlib.contextmanager
def losing_packets(percent: float, workers: int) -> Iterator[None]:
    """Of the job's own connections, each way. On the way out TCP would be told of the loss, so it drops arrivals."""
    ports = f"{FIRST_WORKER_PORT}-{FIRST_WORKER_PORT + workers - 1}"
    rules = [f"tcp {end} {ports} numgen random mod 100 lt {percent:.0f} drop" for end in ("sport", "dport")]
    table = f"table ip holdup_loss {{ chain arrivals {{ type filter hook input priority 0; {'; '.join(rules)}; }}; }}"
    subprocess.run(["nft", table], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table ip holdup_loss"], check=True)


def inflict(fault: Fault, start: float, pid: int, workers: int, record: Record) -> None:
    sleep_until(start + fault.onset_s)
    with contextlib.ExitStack() as undo:
        record.add(began=fault.kind, onset_s=fault.onset_s)
        if fault.kind == "rival":
            for _ in range(round(fault.strength)):
                undo.enter_context(running(["sh", "-c", "while :; do :; done"]))
        else:
            undo.enter_context(frozen(pid) if fault.kind == "frozen" else losing_packets(fault.strength, workers))
        sleep_until(start + fault.end_s)


def work(plan: Plan, worker: int, scratch: Path, record: Record) -> None:
    hosts, log = plan.worker_hosts, scratch / f"worker-{worker}.jsonl"
    command = [str(BINARY), "synth", f"--job={JOB}", f"--workers={len(hosts)}", f"--only={worker}", "--json"]
    command += [f"--hosts={','.join(hosts)}", f"--port={FIRST_WORKER_PORT}", f"--log={log}"]
    command += [f"--rate={plan.rate}", f"--load={plan.load}", f"--duration={plan.duration_s}s"]
    command += [f"--fault={spec}" for fault in plan.faults if (spec := fault.spec())]
    names = {"HOLDUP_HOST": f"machine-{worker}", "HOLDUP_PROCESS": f"process-{worker}"}
    log.unlink(missing_ok=True)
    with running(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=os.environ | names) as job:
        assert job.stderr
        said = job.stderr.readline()
        if not (started := re.match(r"The job starts at ([\d.]+)", said)):
            sys.exit(said)
        record.add(start=float(started[1]))
        for fault in plan.faults:
            if fault.worker == worker and not fault.spec():
                inflict(fault, float(started[1]), job.pid, len(hosts), record)
        summary, errors = job.communicate()
    record.add(summary=json.loads(summary or "null"), errors=errors)
    for line in log.read_text().splitlines():
        record.add(progress=json.loads(line))


def holdup_json(*arguments: str) -> Json | None:
    done = subprocess.run([BINARY, *arguments, f"--job={JOB}", "--json"], capture_output=True, text=True)
    return dict(json.loads(done.stdout.partition("\n")[0])) if done.stdout else None


def await_start() -> float:
    """To the second before it."""

    def start() -> float | None:
        report = holdup_json("reports", "--from=1")
        return float(report["window"]) if report else None

    return wait_for(start, "the job's first report", STARTS_WITHIN_S)


def serve(plan: Plan, number: int, scratch: Path, log: IO[str], record: Record) -> None:
    addresses = plan.peer_addresses
    command = [str(BINARY), "peer", f"--address={addresses[number]}", f"--founders={','.join(addresses[:3])}"]
    command += [f"--dir={scratch}/peer-{number}", f"--zone=zone-{number % 3}", "--segment-bytes=4GB"]
    with contextlib.ExitStack() as peers:

        def launch() -> "subprocess.Popen[str]":
            return peers.enter_context(running([*command, "--log-level=debug"], stderr=log))

        peer = launch()
        start = await_start()
        for loss in (each for each in plan.peer_losses if each.peer == number):
            sleep_until(start + loss.onset_s)
            record.add(lost=loss.how)
            if loss.how == "frozen":
                with frozen(peer.pid):
                    sleep_until(start + loss.end_s)
            else:
                peer.kill()
                sleep_until(start + loss.end_s)
                peer = launch()
        sleep_until(start + plan.duration_s + 2 * LAST_REPORT_WITHIN_S)


def read(plan: Plan, record: Record) -> None:
    """It follows the reports, and also keeps asking `why`, which has the early answers."""

    def follow(lines: IO[str]) -> None:
        for line in lines:
            record.add(report=json.loads(line))

    start = await_start()
    command = [str(BINARY), "reports", f"--job={JOB}", "--follow", "--json", "--from", str(int(start))]
    with running(command, stdout=subprocess.PIPE) as reports:
        threading.Thread(target=follow, args=[reports.stdout], daemon=True).start()
        last = None
        while time.time() < start + plan.duration_s + LAST_REPORT_WITHIN_S:
            if (answer := holdup_json("why")) and answer.get("early") and answer != last:
                record.add(early=answer)
            last = answer
            time.sleep(ASK_EVERY_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("index", type=int, help="of this machine among the plan's hosts")
    parser.add_argument("--out", type=Path, required=True, help="for its record")
    parser.add_argument("--scratch", type=Path, required=True, help="an empty directory for a peer's data")
    options = parser.parse_args()
    plan, index = Plan.read(options.plan), options.index
    os.environ["HOLDUP_CLUSTER"] = ",".join(plan.peer_addresses)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("It was stopped."))
    with contextlib.closing(Record(options.out / f"machine-{index}.jsonl.gz")) as record:
        threading.Thread(target=sample_machine, args=[record], daemon=True).start()
        if index < plan.peers:
            with (options.out / f"peer-{index}.log").open("w") as log:
                serve(plan, index, options.scratch, log, record)
        elif index == plan.peers:
            read(plan, record)
        else:
            work(plan, index - plan.peers - 1, options.scratch, record)


if __name__ == "__main__":
    main()
