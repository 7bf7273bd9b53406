#!/usr/bin/env python3
"""What the client library costs a process whose threads each record 150,000 events a second to a real cluster.

`shipper` gives the CPU time of its thread for each event, with and without TLS, beside that of a thread that only
sends as many bytes. `job` gives the throughput that a CPU-bound job loses, against the same job with the library off.
Every sample is a fresh process, the kinds alternate, and the cluster has cores of its own. Every event must be
acknowledged and appear in a report.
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
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from local_cluster import BINARY, Cluster, Json, make_credentials, wait_for  # noqa: E402

RATE = 150_000


@dataclass
class Cores:
    """Those of one copy of the job."""

    threads: list[int]
    spare: list[int]


class Bench:
    """The copies of the job take the last cores, and the cluster the others."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        free = sorted(os.sched_getaffinity(0))
        self.copies = [Cores([free.pop() for _ in range(options.threads)], [free.pop()]) for _ in range(options.copies)]
        os.sched_setaffinity(0, free)
        self.recorded: dict[str, int] = {}

    @contextmanager
    def cluster(self, tls: bool) -> Iterator[Cluster]:
        with tempfile.TemporaryDirectory(prefix="holdup-") as scratch:
            credentials = make_credentials(Path(scratch, "credentials")) if tls else None
            with Cluster(Path(scratch, "cluster"), port=self.options.port, credentials=credentials) as cluster:
                self.recorded = {}
                yield cluster
                for job, events in self.recorded.items():
                    wait_until_reported(cluster, job, events)

    def sample(self, cluster: Cluster | None, threads: int, steps: int, own_core: bool) -> list[Json]:
        """Runs every copy at once. With no cluster, the library is off."""
        environment = cluster.environment if cluster else {**os.environ, "HOLDUP_DISABLE": "1"}
        running = {}
        for number, cores in enumerate(self.copies):
            job = f"sample-{len(self.recorded) + number}"
            arguments = [BINARY.parent / "client_job", job, threads, self.options.seconds, steps, *cores.threads]
            shipper_cores = ",".join(map(str, cores.spare if own_core else cores.threads))
            command = ["taskset", "-c", shipper_cores, *map(str, arguments)]
            running[job] = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
        results = {job: json.loads(process.communicate()[0]) for job, process in running.items()}
        if cluster:
            assert all(result["acknowledged"] == result["events"] for result in results.values()), results
            self.recorded |= {job: result["events"] for job, result in results.items()}
        return list(results.values())

    def floor(self, link: str, workers: int) -> float:
        """What a bare sender costs on the shipper's core, with its receivers on the cluster's."""
        arguments = [BINARY.parent / "bare_sender", link, workers, self.options.seconds, *os.sched_getaffinity(0)]
        command = ["taskset", "-c", *map(str, [*self.copies[0].spare, *arguments])]
        return float(json.loads(subprocess.check_output(command))["shipping_ns"])

    def shipper(self) -> None:
        for link in ("tcp", "tls"):
            samples: dict[int, list[Json]] = {workers: [] for workers in self.options.workers}
            floors: dict[int, list[float]] = {workers: [] for workers in self.options.workers}
            with self.cluster(link == "tls") as cluster:
                for _ in range(self.options.rounds or 3):
                    for workers, results in samples.items():
                        results += self.sample(cluster, workers, 0, own_core=True)
                        floors[workers].append(self.floor(link, workers))
            for workers, results in samples.items():
                shipping, recording = (spread([r[name] for r in results]) for name in ("shipping_ns", "recording_ns"))
                costs = f"shipper {shipping}, a bare sender {spread(floors[workers])}, recording {recording}"
                print(f"{link.upper()}, {workers:2} workers: ns an event: {costs}", flush=True)

    def job(self) -> None:
        threads, steps = self.options.threads, 100
        for _ in range(2):
            rate = statistics.median(result["events_per_s"] for result in self.sample(None, threads, steps, False))
            steps = round(steps * rate / RATE)
        with self.cluster(tls=True) as cluster:
            kinds = [
                ("off", None, False),
                ("off again", None, False),
                ("shipper on a core of its own", cluster, True),
                ("shipper on the job's cores", cluster, False),
            ]
            rates: dict[str, list[float]] = {name: [] for name, _, _ in kinds}
            shipping: dict[str, list[float]] = {name: [] for name in rates}
            for number in range(self.options.rounds or 20):
                for name, target, own_core in (kinds * 2)[number % len(kinds) :][: len(kinds)]:
                    results = self.sample(target, threads, steps, own_core)
                    rates[name].append(statistics.mean(result["events_per_s"] for result in results))
                    shipping[name] += [result["shipping_ns"] for result in results]
        off = rates.pop("off")
        print(f"{threads} threads, off: {spread([rate / 1000 for rate in off])} thousand events/s each")
        for name, samples in rates.items():
            losses = [100 * (1 - rate / paired) for rate, paired in zip(samples, off)]
            error = statistics.stdev(losses) / len(losses) ** 0.5
            lost = f"lost {statistics.mean(losses):.2f}% +- {error:.2f}; rounds {spread(losses, 2)}"
            print(f"{name}: {lost}; shipper {spread(shipping[name])} ns an event", flush=True)


def wait_until_reported(cluster: Cluster, job: str, events: int) -> None:
    def reported() -> int:
        return sum(report["events"] for report in cluster.reports(job))

    wait_for(lambda: reported() == events, f"the events of {job}")


def spread(values: Sequence[float], digits: int = 1) -> str:
    return f"{statistics.median(values):.{digits}f} ({min(values):.{digits}f} to {max(values):.{digits}f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["shipper", "job"])
    parser.add_argument("--threads", type=int, default=4, help="the job's cores, and its threads in `job`")
    parser.add_argument("--copies", type=int, default=1, help="of the job, side by side, which evens out noise")
    parser.add_argument("--workers", type=int, nargs="+", default=[1, 4, 32], help="in a process, for `shipper`")
    parser.add_argument("--rounds", type=int, help="samples of each kind: by default 3 for `shipper` and 20 for `job`")
    parser.add_argument("--seconds", type=int, default=3, help="of one sample")
    parser.add_argument("--port", type=int, help="the cluster's first; by default a free one")
    options = parser.parse_args()
    if options.copies * (options.threads + 1) >= len(os.sched_getaffinity(0)):
        parser.error("each copy needs a core more than --threads, and the cluster needs one too")
    bench = Bench(options)
    bench.shipper() if options.what == "shipper" else bench.job()


if __name__ == "__main__":
    main()
