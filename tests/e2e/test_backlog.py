"""After an outage the present is told first, and every report follows."""

import json
import re
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import BINARY, Cluster, Json, wait_for

ONSET_S = 8  # before the peers' return


@pytest.mark.parametrize(
    "count, away_s, is_timed",
    [
        (34, 14, False),
        pytest.param(50, 240, True, marks=pytest.mark.soak),
        pytest.param(8, 240, True, marks=pytest.mark.soak),
    ],
)
def test_a_straggler_that_began_in_an_outage_is_named_first(
    tmp_path: Path, count: int, away_s: int, is_timed: bool
) -> None:
    jobs = [f"job-{number}" for number in range(count)]
    asked, unasked = jobs[:2]
    with Cluster(tmp_path / "cluster", options=["--segment-bytes", "1GB"]) as cluster:
        start = int(time.time()) + 1
        down = start + 14
        back = down + away_s
        shape = {"workers": 4, "rate": 500, "seed": 1, "start": start, "end": back + (30 if is_timed else 12)}
        fault = f"straggler:worker=3,factor=4,at={back - ONSET_S - start}s"
        shapes = [shape | {"jobs": jobs[:2], "faults": [fault]}, shape | {"jobs": jobs[2:], "faults": []}]
        with subprocess.Popen(
            [BINARY.with_name("fleet_load")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as load:
            assert load.stdin and load.stdout
            with load.stdin:
                json.dump({"cluster": cluster.address, "credentials": "", "shapes": shapes}, load.stdin)
            time.sleep(down - time.time())
            for peer in cluster.peers:
                peer.kill()
            time.sleep(back - time.time())
            for peer in cluster.peers:
                peer.restart()

            def accusation() -> Json | None:
                answer = json.loads(cluster.run("why", "--job", asked, "--json").stdout or "{}")
                return answer if answer.get("verdict", {}).get("worker") == 3 else None

            def is_told_to_alerts() -> bool:
                series = rf'^holdup_incident_seconds{{job_name="{unasked}",kind="slow_worker",culprit="worker 3"'
                return any(re.search(series, peer.get("/metrics").body.decode(), re.M) for peer in cluster.peers)

            answer = wait_for(accusation, "the straggler to be named")
            named_s = time.time() - back
            wait_for(is_told_to_alerts, "the metrics to name the straggler of a job that nobody asks about")
            told_s = time.time() - back
            print(f"named after {named_s:.1f} s, and in the metrics after {told_s:.1f} s")
            assert not is_timed or (answer.get("early") and named_s <= 5 and told_s <= 10)
            loads = [json.loads(line) for line in load.stdout]

        assert len(loads) == count
        for one in loads:
            recorded, acknowledged = dict(one["recorded"]), dict(one["acknowledged"])
            wait_for(lambda: cluster.reports(one["job"], max(recorded)), "a job's last report", 300)
            reports = {report["window"]: report for report in cluster.reports(one["job"])}
            for window, events in recorded.items():
                assert acknowledged.get(window, 0) <= reports[window]["events"] <= events
                # The windows that were planned before the outage name holders that are gone.
                assert down - 2 <= window <= down + 2 or acknowledged[window] == events and reports[window]["complete"]
