"""What scripts/demo does once everything is built.  Usage: demo.py DEMO_JOB JOB SECONDS"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))
from local_cluster import BINARY, Cluster, Json  # noqa: E402

DEADLINE_S = 10


@contextlib.contextmanager
def running(*command: object, stdout: int | None = None) -> Iterator["subprocess.Popen[bytes]"]:
    """Ends the command, and all that it started, with the block."""
    with subprocess.Popen(list(map(str, command)), stdout=stdout, start_new_session=True) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGTERM)


def await_verdict(job: str, onset: float, culprit: int) -> Json | None:
    while time.time() < onset + DEADLINE_S:
        why = subprocess.run([BINARY, "why", "--job", job, "--json"], capture_output=True)
        if why.returncode == 1 and time.time() < onset + DEADLINE_S:
            report = json.loads(why.stdout)
            verdict: Json = report["verdict"]
            if report["end_ms"] > onset * 1000 and (verdict["kind"], verdict.get("worker")) == ("slow_worker", culprit):
                return verdict
        time.sleep(0.1)
    return None


def show(demo_job: str, job: str, seconds: str) -> bool:
    with (
        running(BINARY, "reports", "--job", job, "--follow", "--from", int(time.time())),
        running("bash", "-c", '"$@" 3>&1 >&2', "-", demo_job, job, seconds, stdout=subprocess.PIPE) as process,
    ):
        assert process.stdout
        if not (announced := process.stdout.readline().split()):
            print("The job ended before its straggler began.")
            return False
        onset, culprit = float(announced[0]), int(announced[1])
        time.sleep(max(0, onset - time.time()))
        print(f"\n>>> Worker {culprit} is now a straggler. Nobody has told holdup.\n", flush=True)
        if not (verdict := await_verdict(job, onset, culprit)):
            print(f"\n>>> holdup did not name worker {culprit} within {DEADLINE_S} s.")
            return False
        found = f"\n>>> Found {time.time() - onset:.1f} s after the onset:\n{verdict['text']}\n{verdict['advice']}\n"
        print(found, flush=True)
        succeeded = process.wait() == 0
    print(found)
    return succeeded


def main() -> int:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda received, _: sys.exit(128 + received))
    with contextlib.ExitStack() as stack:
        if not os.environ.get("HOLDUP_CLUSTER"):
            print("Starting three peers.", flush=True)
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="holdup-demo-")))
            cluster = stack.enter_context(Cluster(directory))
            os.environ.pop("HOLDUP_CREDENTIALS", None)
            os.environ["HOLDUP_CLUSTER"] = cluster.address
            print(f"The live page is at {cluster.peers[0].url}/", flush=True)
        succeeded = show(*sys.argv[1:])
    return 0 if succeeded else 1


if __name__ == "__main__":
    sys.exit(main())
