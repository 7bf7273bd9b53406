"""Where the time from a window's close to its report goes, in the run's healthy seconds."""

import re
from collections import Counter, defaultdict
from statistics import mean, median

from records import Json, Records, spread

SETTLING_S = 10  # the job's first reports wait for workers that could still start
LINE = re.compile(r"window (\d+) of job \S+ was (sealed|published) ([\d.]+) s after its close(.*)")
STEP = re.compile(r"; ([a-z ]+) from (-?[\d.]+) s for ([\d.]+) s")
TICKS = ("user", "user", "kernel", "idle", "disk", "kernel", "kernel", "stolen")  # as /proc/stat has them


def acknowledgements(records: Records, windows: range) -> Json:
    """In the median window, when so many of the machines had their last segment on two disks, and who was last."""
    by_window: dict[int, dict[int, int]] = defaultdict(dict)
    for line in records.progress("acknowledged_ms"):
        if line["window"] in windows:
            by_window[line["window"]][line["worker"]] = line["acknowledged_ms"]
    spreads = [spread(machines.values()) for machines in by_window.values()]
    lasts = Counter(max(machines, key=machines.__getitem__) for machines in by_window.values())
    return {
        "acknowledged_ms": {rank: median(each[rank] for each in spreads) for rank in spreads[0]},
        "last_acknowledged_ms": spread(each["last"] for each in spreads),
        "most_often_last": [
            {"worker": worker, "windows": count} | use_of(records, records.workers[worker], windows)
            for worker, count in lasts.most_common(5)
        ],
    }


def steps(peer_logs: list[str], windows: range) -> list[Json]:
    """Of the peer that finished first."""
    firsts: dict[tuple[str, int], tuple[float, str]] = {}
    for log in peer_logs:
        for window, outcome, after_s, rest in LINE.findall(log):
            if int(window) in windows and "committing" in rest:
                key, line = (outcome, int(window)), (float(after_s), rest)
                firsts[key] = min(firsts.get(key, line), line)
    began: dict[str, list[float]] = defaultdict(list)
    took: dict[str, list[float]] = defaultdict(list)
    for (outcome, _), (after_s, rest) in firsts.items():
        for name, from_s, for_s in [*STEP.findall(rest), ("done", after_s, 0)]:
            began[f"{outcome}: {name}"].append(1000 * float(from_s))
            took[f"{outcome}: {name}"].append(1000 * float(for_s))
    order = sorted(began, key=lambda step: median(began[step]))
    return [{"step": step, "from_ms": spread(began[step], 1), "for_ms": spread(took[step], 1)} for step in order]


def use_of(records: Records, machine: int, windows: range) -> Json:
    """Percent of its cores' time, and of its busiest disk's; and what its busiest network device received."""
    samples = [line for line in records.having("ticks", [machine]) if int(line["at"]) in windows]
    first, last = samples[0], samples[-1]
    seconds, ticks = last["at"] - first["at"], Counter[str]()
    for name, before, after in zip(TICKS, first["ticks"], last["ticks"]):
        ticks[name] += after - before

    def fastest(field: str) -> float:
        return float(max((last[field][name] - total for name, total in first[field].items()), default=0) / seconds)

    percents = {name: round(100 * count / ticks.total(), 1) for name, count in ticks.items()}
    return percents | {
        "disk_busy": round(fastest("disk_ms") / 10, 1),
        "mb_in_per_s": round(fastest("received") / 1e6, 1),
    }


def phases(records: Records) -> Json:
    """It stops at the first window that was shed, as the load is then another."""
    shed = [line["report"]["window"] for line in records.of_reader("report") if line["report"].get("shed_ms")]
    windows = range(int(records.start + SETTLING_S), min([int(records.start + records.plan.healthy_s) - 1, *shed]))
    if len(windows) < SETTLING_S:
        return {"phases": "the job shed from its start"}
    reports = [line for line in records.of_reader("report") if line["report"]["window"] in windows]
    workers = [use_of(records, machine, windows) for machine in records.workers if machine in records.lines]
    return acknowledgements(records, windows) | {
        "windows": len(windows),
        "steps": steps(records.peer_logs, windows),
        "read_ms": spread((1000 * line["at"] - line["report"]["end_ms"] for line in reports), 0),
        "peers_use": [use_of(records, machine, windows) for machine in records.peers],
        "workers_mean_use": {name: round(mean(each[name] for each in workers), 1) for name in workers[0]},
    }
