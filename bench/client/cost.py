#!/usr/bin/env python3
"""What the client library costs a process whose threads each record 150,000 events a second to a real cluster.

`shipper` gives the CPU time of its thread for each event, with and without TLS. `job` gives the throughput that a
CPU-bound job loses, against the same job with the library off. Every sample is a fresh process, the kinds alternate,
and the cluster has cores of its own. Every event must be acknowledged and appear in a report.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from local_cluster import BINARY, Cluster, Json, wait_for  # noqa: E402

RATE = 150_000


class Bench:
    """The last cores run the job's threads, the one before them is spare, and the others run the cluster."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        cores = sorted(os.sched_getaffinity(0))
        self.job_cores, self.spare = cores[-options.threads :], [cores[-options.threads - 1]]
        os.sched_setaffinity(0, cores[: -options.threads - 1])
        self.recorded: dict[str, int] = {}

    @contextmanager
    def cluster(self, tls: bool) -> Iterator[Cluster]:
        with tempfile.TemporaryDirectory(prefix="holdup-") as scratch:
            credentials = Path(scratch, "credentials") if tls else None
            if credentials:
                command = [str(BINARY), "credentials", "127.0.0.1", "--out", str(credentials)]
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            with Cluster(Path(scratch, "cluster"), port=self.options.port, credentials=credentials) as cluster:
                self.recorded = {}
                yield cluster
                for job, events in self.recorded.items():
                    wait_for(lambda: sum(r["events"] for r in cluster.reports(job)) == events, f"{job}'s events")

    def sample(self, cluster: Cluster | None, threads: int, steps: int, shipper_cores: Sequence[int]) -> Json:
        """With no cluster, the library is off."""
        job = f"sample-{len(self.recorded)}"
        arguments = [BINARY.parent / "client_job", job, threads, self.options.seconds, steps, *self.job_cores]
        command = ["taskset", "-c", ",".join(map(str, shipper_cores)), *map(str, arguments)]
        environment = cluster.environment if cluster else {**os.environ, "HOLDUP_DISABLE": "1"}
        result = dict(json.loads(subprocess.check_output(command, env=environment)))
        if cluster:
            assert result["acknowledged"] == result["events"], result
            self.recorded[job] = result["events"]
        return result

    def shipper(self) -> None:
        for tls in (False, True):
            samples: dict[int, list[Json]] = {workers: [] for workers in self.options.workers}
            with self.cluster(tls) as cluster:
                for _ in range(self.options.rounds or 3):
                    for workers, results in samples.items():
                        results.append(self.sample(cluster, workers, 0, self.spare))
            for workers, results in samples.items():
                shipping, recording = (spread([r[name] for r in results]) for name in ("shipping_ns", "recording_ns"))
                link = "TLS" if tls else "TCP"
                print(
                    f"{link}, {workers:2} workers: ns an event: shipper {shipping}, recording {recording}", flush=True
                )

    def job(self) -> None:
        threads, steps = self.options.threads, 500
        for _ in range(2):
            steps = round(steps * self.sample(None, threads, steps, self.job_cores)["events_per_s"] / RATE)
        with self.cluster(tls=True) as cluster:
            kinds = [
                ("off", None, self.job_cores),
                ("off again", None, self.job_cores),
                ("shipper on a core of its own", cluster, self.spare),
                ("shipper on the job's cores", cluster, self.job_cores),
            ]
            rates: dict[str, list[float]] = {name: [] for name, _, _ in kinds}
            for number in range(self.options.rounds or 20):
                for name, target, cores in (kinds * 2)[number % len(kinds) :][: len(kinds)]:
                    rates[name].append(self.sample(target, threads, steps, cores)["events_per_s"])
        off = rates.pop("off")
        print(f"{threads} threads, off: {spread([rate / 1000 for rate in off])} thousand events/s each")
        for name, samples in rates.items():
            losses = [100 * (1 - rate / paired) for rate, paired in zip(samples, off)]
            error = statistics.stdev(losses) / len(losses) ** 0.5
            print(f"{name}: lost {statistics.mean(losses):.2f}% +- {error:.2f}; rounds {spread(losses, 2)}", flush=True)


def spread(values: Sequence[float], digits: int = 1) -> str:
    return f"{statistics.median(values):.{digits}f} ({min(values):.{digits}f} to {max(values):.{digits}f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["shipper", "job"])
    parser.add_argument("--threads", type=int, default=4, help="the job's cores, and its threads in `job`")
    parser.add_argument("--workers", type=int, nargs="+", default=[1, 4, 32], help="in a process, for `shipper`")
    parser.add_argument("--rounds", type=int, help="samples of each kind: by default 3 for `shipper` and 20 for `job`")
    parser.add_argument("--seconds", type=int, default=3, help="of one sample")
    parser.add_argument("--port", type=int, help="the cluster's first; by default a free one")
    options = parser.parse_args()
    if not 0 < options.threads <= len(os.sched_getaffinity(0)) - 2:
        parser.error("it needs two cores more than --threads")
    bench = Bench(options)
    bench.shipper() if options.what == "shipper" else bench.job()


if __name__ == "__main__":
    main()
