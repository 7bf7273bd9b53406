"""Grades a recording: a folder with a bundle and its truth.json."""

import json
import subprocess
from collections import Counter
from pathlib import Path

from dues import HEALTHY, SECOND_NS
from local_cluster import BINARY, Json

BUNDLE = "trace.bundle.gz"
ACCUSATIONS = {"slow_worker", "skew", "slow_link", "slow_network", "silent_worker"}
NO_FINDING = [*HEALTHY, {"kind": "unknown"}]
MISTAKES = ("wrong culprit", "needless restart", "network blamed", "false alarm", "split")
LEAST_CULPRITS, LEAST_CAUSES = 0.99, 0.95


def windows_of(interval: Json) -> range:
    return range(interval["from_ns"] // SECOND_NS, interval["to_ns"] // SECOND_NS)


def fits(verdict: Json, patterns: list[Json]) -> bool:
    return any(
        all(verdict.get(key) in (value if isinstance(value, list) else [value]) for key, value in pattern.items())
        for pattern in patterns
    )


def reports_of(folder: Path) -> dict[int, Json]:
    lines = subprocess.check_output([BINARY, "analyze", folder / BUNDLE, "--json"]).splitlines()
    return {report["window"]: report for report in map(json.loads, lines)}


def verdicts_of(folder: Path) -> dict[int, Json]:
    return {window: report["verdict"] for window, report in reports_of(folder).items()}


def is_lead_on_a_stranger(verdict: Json, truth: Json) -> bool:
    """Where other work was measured on the cores, to say so is no mistake, unless it is confirmed."""
    lead = {"kind": "slow_worker", "cause": "cpu_contention", "confirmed": False}
    return (truth.get("strangers") or 0) > 0 and fits(verdict, [lead])


def grade(verdicts: dict[int, Json], truth: Json) -> Counter[str]:
    """Counts of windows, but for "incidents" and "split", which is whether the fault had more than one."""
    counts: Counter[str] = Counter()
    fault = truth["fault"]
    for interval in truth["intervals"]:
        for verdict in (verdicts.get(window, {"kind": "absent"}) for window in windows_of(interval)):
            right = fits(verdict, interval["accept"])
            if interval["healthy"]:
                counts.update({"healthy": 1, "false alarm": not right and not is_lead_on_a_stranger(verdict, truth)})
                continue
            counts.update(owed=1, culprit=right)
            counts["cause"] += right and (not fault["causes"] or verdict.get("cause") in fault["causes"])
            counts["restart"] += right and fault["restart_helps"] in (None, verdict.get("restart_helps", False))
    findings = [verdicts[w] for w in windows_of(fault) if w in verdicts and not fits(verdicts[w], NO_FINDING)]
    findings = [
        verdict for verdict in findings if fits(verdict, fault["accept"]) or not is_lead_on_a_stranger(verdict, truth)
    ]
    for verdict in findings:
        right = fits(verdict, fault["accept"])
        counts["wrong culprit"] += verdict["kind"] in ACCUSATIONS and not right
        counts["needless restart"] += verdict.get("restart_helps", False) and fault["restart_helps"] is False
        counts["network blamed"] += (
            verdict["kind"] in ("slow_link", "slow_network") and "packet_loss" not in fault["causes"]
        )
    counts["incidents"] = len({verdict.get("incident") for verdict in findings})
    counts["split"] = counts["incidents"] > 1
    return counts


def summary(counts: Counter[str]) -> str:
    right = ", ".join(f"{name} {counts[name]}" for name in ("culprit", "cause", "restart"))
    mistakes = "".join(f"; {name} {counts[name]:d}" for name in MISTAKES if counts[name])
    return f"owed {counts['owed']}: {right}; incidents {counts['incidents']}; healthy {counts['healthy']}{mistakes}"


def passes(counts: Counter[str]) -> bool:
    owed = counts["owed"]
    enough = counts["culprit"] >= LEAST_CULPRITS * owed and counts["cause"] >= LEAST_CAUSES * owed
    return enough and not any(counts[name] for name in ("needless restart", "network blamed", "split"))
