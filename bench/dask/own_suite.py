#!/usr/bin/env python3
"""Runs files of Dask's own tests with and without the adapter, and lists the tests whose outcomes differ.

Usage: own_suite.py PYTHON RESULTS FILE...

Run it as root, in a checkout of `distributed`, with a Python that can run that checkout's tests. Each run gets a
network namespace with no way out, and the adapter gets a holdup cluster. A file with results is not run again.
"""

import os
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "tests/e2e"))
from local_cluster import ROOT, Cluster  # noqa: E402

AT_ONCE = 4
NETWORK = "ip link set lo up && ip address add 10.0.0.1/24 dev lo && ip route add default dev lo src 10.0.0.1"
PRELOAD = {f"DASK_DISTRIBUTED__{server}__PRELOAD": "['holdup.dask']" for server in ("SCHEDULER", "WORKER")}
PATHS = {"PYTHONPATH": f"{ROOT}/adapters/python:{HERE}", "HOLDUP_LIBRARY": f"{ROOT}/build/libholdup.so"}


def run_inside(python: str, result: str, file: str) -> None:
    subprocess.run(NETWORK, shell=True, check=True)
    options = ["--color=no", "--timeout=90", "--timeout-method=signal", f"--junitxml={result}", "-pno:cacheprovider"]
    if "/dask/" in file and "test_distributed" not in file:
        options.append("-pon_a_cluster")
    with tempfile.TemporaryDirectory() as scratch:
        command, paths = [python, "-m", "pytest", *options, file], PATHS | {"TMPDIR": scratch}
        if result.endswith("off.xml"):
            subprocess.run(command, env=os.environ | paths)
            return
        with Cluster(Path(scratch) / "cluster") as cluster:
            subprocess.run(command, env=cluster.environment | paths | PRELOAD)
            print("Reports of the job:", len(cluster.reports("dask")))


def outcomes(python: str, result: Path, file: str) -> dict[str, str]:
    if not result.exists():
        with result.with_suffix(".log").open("w") as log:
            command = ["unshare", "--net", sys.executable, __file__, "--inside", python, str(result), file]
            subprocess.run(command, stdout=log, stderr=log)
    cases = ElementTree.parse(result).iter("testcase") if result.exists() else ()
    ends = {"failure", "error", "skipped"}
    return {f"{file}::{c.get('name')}": next((e.tag for e in c if e.tag in ends), "passed") for c in cases}


def main(python: str, results: str, *files: str) -> None:
    os.makedirs(results, exist_ok=True)
    pairs: Counter[tuple[str | None, str | None]] = Counter()
    with ThreadPoolExecutor(AT_ONCE) as pool:
        stems = [Path(results).resolve() / "-".join(Path(file).with_suffix("").parts[-3:]) for file in files]
        runs = [
            [pool.submit(outcomes, python, Path(f"{stem}-{side}.xml"), file) for side in ("off", "on")]
            for stem, file in zip(stems, files)
        ]
        for plain, recorded in ((each.result() for each in pair) for pair in runs):
            for test in sorted(plain | recorded):
                pairs[plain.get(test), recorded.get(test)] += 1
                if plain.get(test) != recorded.get(test):
                    print(test, plain.get(test), "without the adapter,", recorded.get(test), "with it", flush=True)
    print("Outcomes without and with the adapter:", dict(pairs))


if __name__ == "__main__":
    run_inside(*sys.argv[2:]) if sys.argv[1] == "--inside" else main(*sys.argv[1:])
