#!/usr/bin/env python3
"""Times `holdup analyze` on a recording of the virtual synthetic job, as JSON Lines and as a bundle."""

import argparse
import collections
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from local_cluster import BINARY, Cluster  # noqa: E402

STRAGGLER = 7


def record(directory: Path, workers: int, seconds: int) -> None:
    """Writes trace.bundle, and trace.jsonl as a job's own logging would: without the export's notes."""
    with Cluster(directory / "cluster") as cluster:
        fault = f"straggler:worker={STRAGGLER},factor=3"
        job = ["--job", "bench", "--workers", workers, "--rate", 150_000, "--duration", f"{seconds}s", "--fault", fault]
        cluster.run("synth", "--virtual", *job).check_returncode()
        cluster.wait_for_report("bench", lambda report: all(worker.get("ended") for worker in report["workers"]))
        cluster.run("export", "--job", "bench", "--out", directory / "trace.bundle").check_returncode()
    convert = [str(BINARY), "export", "--trace", str(directory / "trace.bundle"), "--format", "jsonl", "--out", "-"]
    with subprocess.Popen(convert, stdout=subprocess.PIPE) as export, open(directory / "trace.jsonl", "wb") as plain:
        subprocess.run(["grep", "-vF", '"holdup":'], stdin=export.stdout, stdout=plain, check=True)


def measure(path: Path, threads: int) -> tuple[bytes, float]:
    """Prints one run's figures, checks its verdict, and returns its reports and its millions of events a second."""
    start = time.monotonic()
    command = [str(BINARY), "analyze", str(path), "--json", "--threads", str(threads)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as analyze:
        assert analyze.stdout is not None
        output = analyze.stdout.read()
        _, status, usage = os.wait4(analyze.pid, 0)
    seconds = time.monotonic() - start
    reports = [json.loads(line) for line in output.splitlines()]
    assert status == 0 and reports[-2]["verdict"].get("worker") == STRAGGLER, reports[-2]["verdict"]
    millions = sum(report["events"] for report in reports) / 1e6
    print(
        f"{path.name:13} {threads:2} threads: {millions:.1f}M events in {seconds:.3f} s "
        f"({usage.ru_utime:.2f} user, {usage.ru_stime:.2f} kernel), {usage.ru_maxrss // 1024} MiB"
    )
    return output, millions / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--threads", type=int, default=8, help="compared with one")
    parser.add_argument("--keep", type=Path, help="a directory for the recording, which is used again if it is there")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        directory = options.keep or Path(scratch)
        if not (directory / "trace.jsonl").exists():
            record(directory, options.workers, options.seconds)
        rates = collections.defaultdict(list)
        for name in ("trace.jsonl", "trace.bundle"):
            outputs = set()
            for threads in 3 * [1, options.threads]:
                output, rate = measure(directory / name, threads)
                outputs.add(output)
                rates[name, threads].append(f"{rate:.1f}")
            assert len(outputs) == 1, "the reports depend on the number of threads"
    for (name, threads), figures in rates.items():
        print(f"{name:13} {threads:2} threads: {', '.join(figures)}M events/s")


if __name__ == "__main__":
    main()
