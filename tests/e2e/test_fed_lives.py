"""`feed` and `analyze` give one analysis of a worker that ends and comes back."""

import json
from pathlib import Path

from local_cluster import Cluster, Json

START_NS = 1_800_000_000 * 10**9


def test_the_time_between_two_lives_is_not_unknown(cluster: Cluster, tmp_path: Path) -> None:
    events: list[tuple[int, Json]] = [
        (0, {"ev": "run", "op": "a"}),
        (500, {"ev": "end"}),
        (1500, {"ev": "name", "process": "second"}),
        (2850, {"ev": "output"}),
        (2900, {"ev": "run", "op": "a"}),
        (3200, {"ev": "end"}),
        (3850, {"ev": "output"}),
        (3900, {"ev": "end"}),
    ]
    trace = tmp_path / "trace.jsonl"
    trace.write_text(
        "".join(json.dumps({"t": START_NS + ms * 10**6, "worker": 0} | one) + "\n" for ms, one in events)
    )
    analysed = [json.loads(line) for line in cluster.run("analyze", trace, "--json").stdout.splitlines()]
    assert len(analysed) == 4 and "unknown" not in {part["kind"] for report in analysed for part in report["path"]}

    cluster.run("feed", trace, "--job=j").check_returncode()
    last = cluster.wait_for_report("j")["window"] + 3
    cluster.wait_for_report("j", lambda report: report["window"] == last)
    for field in ("path", "workers"):
        assert [report[field] for report in cluster.reports("j")] == [report[field] for report in analysed]
