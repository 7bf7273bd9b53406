#!/usr/bin/env python3
"""Times `holdup analyze --threads 1` on JSON Lines as different programs write them.

The traces are the virtual synthetic job's, in several spellings that must give the same reports, and the recordings
of Flink and LAMMPS in tests/data, each repeated until it is long, as they are and sped up.
"""

import argparse
import gzip
import hashlib
import json
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from run import record  # it also finds local_cluster

from local_cluster import BINARY, ROOT, Json

RECORDED_EVENTS, RATE = 4_000_000, 150_000
COLUMNS = dict.fromkeys(["ev", "worker", "t", "op", "records", "to", "from", "ch", "seq", "on"])
SPELLINGS: dict[str, Callable[[Json], str]] = {
    "sorted-keys-and-spaces": lambda line: json.dumps(line, sort_keys=True),
    "nulls": lambda line: json.dumps(COLUMNS | line, separators=(",", ":")),
    "an-unknown-text": lambda line: json.dumps({"id": random.randbytes(8).hex()} | line, separators=(",", ":")),
    "shuffled-keys": lambda line: json.dumps(dict(random.sample(list(line.items()), len(line))), separators=(",", ":")),
}


def repeat(recording: str, into: Path, dense: bool) -> None:
    """Each copy follows the last, with its seqs above the last's. A dense trace is sped up to the usual rate."""
    with gzip.open(ROOT / "tests/data/traces" / recording / "trace.jsonl.gz") as text:
        lines = [json.loads(line) for line in text]
    events = [line for line in lines if line["ev"] not in ("name", "end")]
    first = min(event["t"] for event in events)
    length = max(event["t"] for event in events) - first + 1
    workers = len({event["worker"] for event in events})
    speed = length * RATE * workers // (len(events) * 10**9) if dense else 1
    with open(into, "w") as out:
        out.writelines(json.dumps(line) + "\n" for line in lines if line["ev"] == "name")
        for copy in range(RECORDED_EVENTS // len(events) + 1):
            for event in events:
                moved = {"t": first + (event["t"] - first + copy * length) // speed}
                if "seq" in event:
                    moved["seq"] = event["seq"] + copy * len(events)
                out.write(json.dumps(event | moved, separators=(",", ":")) + "\n")


def write_traces(directory: Path, workers: int, seconds: int) -> None:
    record(directory, workers, seconds)
    export = ["export", "--trace", directory / "trace.bundle", "--format", "jsonl", "--out", directory / "export.jsonl"]
    subprocess.run([str(word) for word in (BINARY, *export)], check=True)
    for name, spell in SPELLINGS.items():
        with open(directory / "trace.jsonl") as plain, open(directory / f"trace-{name}.jsonl", "w") as out:
            out.writelines(spell(json.loads(line)) + "\n" for line in plain)
    for recording in ("flink-healthy", "lammps-healthy"):
        repeat(recording, directory / f"{recording}.jsonl", dense=False)
        repeat(recording, directory / f"{recording}-dense.jsonl", dense=True)


def measure(path: Path, rounds: int) -> str:
    """Prints the rate of each run, and returns the digest of the reports."""
    rates, digests = [], set()
    for _ in range(rounds):
        with open(path) as trace:  # so that the job's name is the same for every spelling
            start = time.monotonic()
            output = subprocess.check_output([str(BINARY), "analyze", "-", "--json", "--threads", "1"], stdin=trace)
            seconds = time.monotonic() - start
        events = sum(json.loads(line)["events"] for line in output.splitlines())
        rates.append(f"{events / seconds / 1e6:.2f}")
        digests.add(hashlib.sha256(output).hexdigest()[:8])
    (digest,) = digests
    print(f"{path.stem:29} {events / 1e6:.1f}M events, reports {digest}: {', '.join(rates)}M events/s", flush=True)
    return digest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--keep", type=Path, help="a directory for the traces, which are used again if they are there")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        directory = options.keep or Path(scratch)
        if not (directory / "trace.jsonl").exists():
            write_traces(directory, options.workers, options.seconds)
        digests = {path.stem: measure(path, options.rounds) for path in sorted(directory.glob("*.jsonl"))}
    assert len({digest for name, digest in digests.items() if name.startswith("trace")}) == 1, "spelling matters"


if __name__ == "__main__":
    main()
