"""Traces and exports in which a worker ends and comes back."""

import json
import subprocess
from pathlib import Path

from local_cluster import BINARY, Cluster, Json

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


def test_an_export_across_hours_in_which_the_cluster_was_down_is_read_back() -> None:
    def exported(start_ns: int) -> list[str]:
        trace = [{"t": start_ns, "ev": "run", "op": "a"}, {"t": start_ns + 300 * 10**6, "ev": "end"}]
        text = "".join(json.dumps({"worker": 0} | event) + "\n" for event in trace)
        command = [str(BINARY), "export", "--trace=-", "--format=jsonl", "--out=-"]
        return subprocess.check_output(command, input=text, text=True).splitlines(keepends=True)

    later_s = 400 * 24 * 3600
    joined = "".join(exported(START_NS) + exported(START_NS + later_s * 10**9)[1:])
    lines = subprocess.check_output(
        [BINARY, "analyze", "-", "--json"], input=joined, text=True, timeout=10
    ).splitlines()
    assert [(one["window"] - START_NS // 10**9, one["events"]) for one in map(json.loads, lines)] == [
        (0, 1),
        (later_s, 1),
    ]
