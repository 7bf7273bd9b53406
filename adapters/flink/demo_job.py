"""What demo-job does once the agent is built.  Usage: demo_job.py JOB SECONDS"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from local_cluster import BINARY, Json, wait_for
from local_flink import Flink, worker_named

SLOW_SUBTASK, SLOW_NAME = 2, "enrich (3/4)"


def complete_report(job: str, since: float) -> Json | None:
    printed = subprocess.run([BINARY, "why", "--job", job, "--json", "--final"], capture_output=True).stdout
    report: Json = json.loads(printed or "{}")
    return report if report.get("complete") and report["window"] > since else None


def main(job: str, seconds: int) -> None:
    signal.signal(signal.SIGTERM, lambda received, _: sys.exit(128 + received))
    print("Starting Flink: a JobManager and two TaskManagers, each with -javaagent:holdup-flink.jar.", flush=True)
    with tempfile.TemporaryDirectory(prefix="holdup-flink-") as directory:
        with Flink(Path(directory), os.environ["HOLDUP_CLUSTER"]) as flink:
            job_id = flink.submit(job, "FraudScoring", flink.faults)
            began = time.time()
            healthy_s = min(seconds // 3, 10)
            print(f"Flink's own page is at http://127.0.0.1:{flink.port}/")
            print(f"After {healthy_s} s, {SLOW_NAME} will turn four times slower.", flush=True)
            culprit = worker_named(wait_for(lambda: complete_report(job, began), "a complete report"), SLOW_NAME)
            time.sleep(max(0, began + healthy_s - time.time()))
            os.write(3, f"{time.time()} {culprit}\n".encode())
            flink.set_faults(slow_subtask=SLOW_SUBTASK)
            time.sleep(seconds - healthy_s)
            flink.cancel(job_id)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
