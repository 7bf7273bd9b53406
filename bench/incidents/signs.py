"""What the vital signs showed during a recording's fault, on the victim's machine and on the others."""

import json
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

from local_cluster import BINARY, Json
from marks import BUNDLE

SHARES = ("cpu_ns", "run_queue_ns", "throttled_ns", "stopped_ns", "runtime_pause_ns", "steal_ns")  # in percent
RATES = ("major_faults", "retransmissions")  # a second


def measure(folder: Path, truth: Json) -> dict[str, tuple[float, float]]:
    """For each sign, the highest of the victim's workers and the highest of the rest."""
    command = [str(BINARY), "export", f"--trace={folder / BUNDLE}", "--format=jsonl", "--out=-"]
    sums: dict[int, Counter[str]] = defaultdict(Counter)
    for line in subprocess.run(command, check=True, capture_output=True).stdout.splitlines():
        if (
            b'"ev":"vitals"' in line
            and truth["fault"]["from_ns"] <= (signs := json.loads(line))["t"] < truth["fault"]["to_ns"]
        ):
            sums[signs["worker"]].update({name: signs.get(name, 0) for name in ("sampled_ns", *SHARES, *RATES)})

    def highest(name: str, victim: bool) -> float:
        scale = 100 if name in SHARES else 1e9
        chosen = [sum for worker, sum in sums.items() if (worker in truth["victims"]) == victim and sum["sampled_ns"]]
        return max((scale * sum[name] / sum["sampled_ns"] for sum in chosen), default=0)

    return {name: (highest(name, True), highest(name, False)) for name in (*SHARES, *RATES)}


def summary(signs: dict[str, tuple[float, float]]) -> str:
    return "  ".join(f"{name.removesuffix('_ns')} {own:.0f}/{rest:.0f}" for name, (own, rest) in signs.items())
