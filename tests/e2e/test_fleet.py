"""More jobs than every peer keeps the reports of."""

import json
import re
import subprocess
import time
from collections import Counter
from pathlib import Path

from local_cluster import BINARY, Cluster, Peer, wait_for

JOBS = [f"job-{number}" for number in range(44)]
STRUCK = JOBS[:4]
RUN_S = 25


def jobs_on_disk(peer: Peer) -> set[str]:
    return {file.name.split("-")[2] for file in (peer.directory / "reports").glob("reports-*")}


def test_a_fleet_loses_nothing_as_a_peer_is_lost_and_its_groups_move(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", 5, ["--segment-bytes", "500MB"]) as cluster:
        start = int(time.time()) + 1
        shape = {"workers": 8, "rate": 1000, "seed": 1, "start": start, "end": start + RUN_S}
        shapes = [
            shape | {"jobs": STRUCK, "faults": ["straggler:worker=5,factor=4,at=8s"]},
            shape | {"jobs": JOBS[len(STRUCK) :], "faults": [], "workers": 4, "rate": 500},
        ]
        with subprocess.Popen(
            [BINARY.with_name("fleet_load")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as load:
            assert load.stdin and load.stdout
            with load.stdin:
                json.dump({"cluster": cluster.address, "credentials": "", "shapes": shapes}, load.stdin)
            cluster.wait_for_report(JOBS[-1])
            lost = cluster.peers.pop()
            lost.kill()
            wait_for(lambda: cluster.run("admin", "remove", lost.address).returncode == 0, "the peer's removal")
            loads = [json.loads(line) for line in load.stdout]
        assert len(loads) == len(JOBS)

        wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "the groups to move", 120)
        for one in loads:
            recorded = dict(one["recorded"])
            assert Counter(dict(one["acknowledged"])) == Counter(recorded)
            for peer in cluster.peers:
                wait_for(lambda: peer.reports(one["job"], max(recorded)), "a job's last report")
            served = [wait_for(lambda: peer.report_lines(one["job"]), "a job's reports") for peer in cluster.peers]
            assert all(lines[: len(recorded)] == served[0][: len(recorded)] for lines in served)
            reports = [json.loads(line) for line in served[0]]
            assert all(report["complete"] for report in reports)
            assert {report["window"]: report["events"] for report in reports[: len(recorded)]} == recorded

        wait_for(lambda: sum(len(jobs_on_disk(peer)) for peer in cluster.peers) == 3 * len(JOBS), "three copies")
        for peer in cluster.peers:
            about = ("--cluster", peer.address, "--job", STRUCK[0])
            assert "orker 5" in cluster.run("incidents", *about).stdout
            bundle = tmp_path / f"{peer.directory.name}.bundle"
            exported = cluster.run("export", *about, "--from", start + 10, "--to", start + 12, "--out", bundle)
            assert exported.returncode == 0, exported.stderr
            assert cluster.run("replay", bundle).returncode == 0
        assert f"40 of {len(JOBS)} jobs" in cluster.run("status").stdout
        assert cluster.run("status", "--all-jobs").stdout.count("job-") == len(JOBS)


def test_a_job_that_does_not_fit_is_refused_in_every_view_and_does_not_page(tmp_path: Path) -> None:
    # However fast the cores are, this memory is enough for only 256 jobs.
    with Cluster(tmp_path / "cluster", 3, ["--segment-bytes", "500MB", "--memory-bytes", "256MB"]) as cluster:
        start = int(time.time()) + 1
        names = [f"job-{number}" for number in range(270)]
        shape = {"workers": 2, "rate": 100, "seed": 1, "start": start, "end": start + 600, "faults": [], "jobs": names}
        with subprocess.Popen([BINARY.with_name("fleet_load")], stdin=subprocess.PIPE, text=True) as load:
            try:
                assert load.stdin
                with load.stdin:
                    json.dump({"cluster": cluster.address, "credentials": "", "shapes": [shape]}, load.stdin)

                def long_refused() -> list[str]:
                    status = cluster.peers[0].get("/api/v1/status").json()
                    listed = cluster.peers[0].get("/api/v1/jobs").json()["jobs"] if status["room_for_jobs"] == 0 else []
                    return [job["job"] for job in listed if re.search(r"no room for this job for \d\d", str(job))]

                def is_refused_at(peer: Peer) -> bool:
                    job = long_refused()[:1]
                    why = cluster.run("why", "--cluster", peer.address, *(f"--job={name}" for name in job))
                    told = "has not been admitted" in why.stdout and "no room for this job" in why.stdout
                    return told and why.returncode == 3

                for peer in cluster.peers:
                    wait_for(lambda: is_refused_at(peer), "why to tell of the refusal")
                    assert "Refused: jobs 'job-" in cluster.run("status", "--cluster", peer.address).stdout
                    metrics = peer.get("/metrics").body.decode()
                    assert re.search(r"^holdup_refused_jobs [1-9]\d+$", metrics, re.M)
                    assert not re.search(r"^holdup_(harmed_seconds|silent|vanished)\S* [1-9]", metrics, re.M)
            finally:
                load.kill()
