#!/usr/bin/env python3
"""Records and grades a run of the real synthetic job on many machines. README.md describes the files.

`grade` exits with 1 if a fault is missed, a healthy machine is accused, or a report lacks a living worker.
"""

import argparse
import gzip
import itertools
import json
import math
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from grading import Seen, spread  # noqa: E402
from local_cluster import BINARY, Json  # noqa: E402
from truth import LINGER_WINDOWS  # noqa: E402
from witness import HARMED, Witness, read_lines  # noqa: E402

# The verdicts that name each kind of fault, and its cause if the verdict must give one.
ANSWERS: dict[str, tuple[set[str], str | None]] = {
    "straggler": ({"slow_worker"}, "slow_core"),
    "skew": ({"skew"}, None),
    "link": ({"slow_link"}, "latency"),
    "network": ({"slow_network"}, "latency"),
    "loss": ({"slow_network", "slow_link"}, "packet_loss"),
    "rival": ({"slow_worker"}, "cpu_contention"),
    "cut": ({"silent_worker"}, None),
    "power": ({"silent_worker"}, None),
}
FATAL = ("cut", "power")
ACCUSATIONS = {"slow_worker", "skew", "slow_link", "slow_network", "silent_worker"}
GOALS = ((2, 3), (HARMED, 5))  # from this harm on, the seconds that the answer may take
EVIDENCE_S = 4  # how far back a machine's illness may explain an accusation
RECOVERY_S = 3  # after a fault, the job works off its backlog


@dataclass
class Fault:
    kind: str
    worker: int
    onset_s: float  # from the job's start
    end_s: float
    to: int | None = None
    note: str = ""

    def is_named_in(self, report: Json) -> bool:
        named = accused(report)
        fits = named == [self.worker, self.to] if self.kind == "link" else self.worker in named
        return fits and report["verdict"]["kind"] in ANSWERS[self.kind][0]

    def is_explained_in(self, report: Json) -> bool:
        return self.is_named_in(report) and ANSWERS[self.kind][1] in (None, report["verdict"].get("cause"))

    def covers(self, second: float) -> bool:
        return self.onset_s - 1 < second < self.end_s + RECOVERY_S + LINGER_WINDOWS


def accused(report: Json) -> list[int]:
    """A link's sender comes first."""
    verdict = report["verdict"]
    if workers := [verdict[field] for field in ("worker", "from", "to") if field in verdict]:
        return workers
    hosts = [verdict[field] for field in ("host", "from_host", "to_host") if field in verdict]
    return [row["worker"] for host in hosts for row in report["workers"] if row.get("host") == host]


class Run:
    def __init__(self, plan: Json, seen: list[Seen], witness: Witness) -> None:
        self.start: float = plan["start"]
        self.faults = [Fault(**fault) for fault in plan["faults"]]
        self.witness = witness
        self.seen = [one for one in seen if 0 <= self.second(one) <= plan["duration_s"] - 1]
        for fault in self.faults:
            if fault.kind in FATAL:  # the job knows best when it stopped
                fault.onset_s, resumed_s = witness.stop(fault.onset_s, fault.end_s)
                fault.end_s = min(fault.end_s, resumed_s)

    def second(self, one: Seen) -> float:
        """When its window began."""
        return float(one.report["window"]) - self.start

    def grade_fault(self, fault: Fault) -> Json:
        during = [one for one in self.seen if fault.onset_s - 1 < self.second(one) <= fault.end_s - 1]

        def lasting_s(rights: list[bool]) -> float | None:
            count = len(list(itertools.takewhile(bool, reversed(rights))))
            return round(during[-count].at - self.start - fault.onset_s, 2) if count else None

        named = [fault.is_named_in(one.report) for one in during]
        explained = [fault.is_explained_in(one.report) for one in during]
        harm = self.witness.harm(fault.onset_s + 1, fault.end_s)
        goal_s = next((seconds for least, seconds in GOALS if harm >= least), None)
        answer_s = lasting_s(explained)
        verdicts = (f"{one.report['verdict']['kind']}{accused(one.report)}" for one in during)
        return {
            "fault": f"{fault.kind} {fault.worker}" + (f" ({fault.note})" if fault.note else ""),
            "window": int(self.start + fault.onset_s),
            "harm": round(min(harm, 999), 1),
            "goal_s": goal_s,
            "first_s": round(during[named.index(True)].at - self.start - fault.onset_s, 2) if any(named) else None,
            "culprit_s": lasting_s(named),
            "with_cause_s": answer_s,
            "named": f"{sum(named)}/{len(during)}",
            "causes": dict(Counter(one.report["verdict"].get("cause") for one in itertools.compress(during, named))),
            "instead": dict(Counter(verdict for verdict, right in zip(verdicts, named) if not right)),
            "missed": goal_s is not None and (answer_s is None or answer_s > goal_s),
        }

    def other_accusations(self) -> list[Json]:
        """Each stretch of windows that accuses what no fault struck, and whether the job's own log bears it out."""

        def charge(one: Seen) -> tuple[str, list[int]] | None:
            kind, workers = one.report["verdict"]["kind"], accused(one.report)
            injected = any(fault.covers(self.second(one)) and fault.worker in workers for fault in self.faults)
            return (kind, workers) if kind in ACCUSATIONS and not injected else None

        found = []
        for what, group in itertools.groupby(self.seen, charge):
            if what is None:
                continue
            stretch = list(group)
            begin_s, end_s = self.second(stretch[0]), self.second(stretch[-1]) + 1
            illness = {worker: self.witness.illness(worker, begin_s - EVIDENCE_S, end_s) for worker in what[1]}
            found.append(
                {
                    "window": stretch[0].report["window"],
                    "windows": len(stretch),
                    "verdict": f"{what[0]}{what[1]}",
                    "cause": stretch[0].report["verdict"].get("cause"),
                    "harm": round(min(self.witness.harm(begin_s - 1, end_s), 999), 1),
                    "illness": {worker: signs for worker, signs in illness.items() if signs},
                }
            )
        return found

    def lacks_the_living(self, one: Seen) -> bool:
        dead = {fault.worker for fault in self.faults if fault.kind in FATAL and fault.covers(self.second(one))}
        return any(entry["worker"] not in dead for entry in one.report["missing"])

    def figures(self) -> Json:
        healthy_s = min((fault.onset_s for fault in self.faults), default=math.inf)
        healthy = [one for one in self.seen if self.second(one) + 1 <= healthy_s]
        first, last = (self.seen[end].report["window"] for end in (0, -1))
        others = self.other_accusations()

        def delays(reports: list[Seen]) -> Json:
            return spread([one.at - one.report["end_ms"] / 1000 for one in reports])

        def machines(name: str) -> Json:
            return spread([ms / 10 for ms in self.witness.machine_means(name, len(healthy))])

        return {
            "faults": [self.grade_fault(fault) for fault in self.faults],
            "ill_machines_accused": [other for other in others if other["illness"]],
            "healthy_machines_accused": [other for other in others if not other["illness"]],
            "healthy_verdicts": dict(Counter(one.report["verdict"]["kind"] for one in healthy)),
            "million_events_per_s": round(sum(one.report["events"] for one in healthy) / len(healthy) / 1e6, 1),
            "reports": len(self.seen),
            "in_order": [one.report["window"] for one in self.seen] == list(range(first, last + 1)),
            "lacking_the_living": sum(map(self.lacks_the_living, self.seen)),
            "close_to_report_s": delays(self.seen),
            "the_same_when_healthy": delays(healthy),
            "the_same_in_the_first_30_s": delays(self.seen[:30]),
            "usual_latency_ms": round(1000 * self.witness.usual_latency_s),
            "steal_percent": machines("steal_ms"),
            "idle_percent": machines("idle_ms"),
        }


def follow(options: argparse.Namespace) -> int:
    """Each report is a gzip member of its own, so the file can be read at any time."""
    command = [str(BINARY), "reports", "--job", options.job, "--follow", "--json", "--from", str(int(time.time()))]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as reader, options.reports.open("ab", 0) as file:
        for line in reader.stdout or ():
            file.write(gzip.compress(b'{"at":%.3f,"report":%s}\n' % (time.time(), line.rstrip()), 4))
    return reader.returncode


def grade(options: argparse.Namespace) -> int:
    plan = json.loads(options.plan.read_text())
    healthy_s = min((fault["onset_s"] for fault in plan["faults"]), default=math.inf)
    witness = Witness(itertools.chain.from_iterable(map(read_lines, options.logs)), healthy_s)
    figures = Run(plan, [Seen(**line) for line in read_lines(options.reports)], witness).figures()
    for name, value in figures.items():
        rows = [json.dumps(row) for row in value] if isinstance(value, list) else []
        print(f"{name:28} {len(rows) if isinstance(value, list) else value}", *rows, sep="\n  ")
    is_wrong = figures["healthy_machines_accused"] or figures["lacking_the_living"] or not figures["in_order"]
    return 1 if is_wrong or any(fault["missed"] for fault in figures["faults"]) else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    following = commands.add_parser("follow", help="keep the reports of $HOLDUP_CLUSTER, with their times of arrival")
    following.add_argument("job")
    following.add_argument("reports", type=Path, help="a name that ends in .gz")
    following.set_defaults(action=follow)
    grading = commands.add_parser("grade", help="compare the reports with the faults, and with the job's own logs")
    grading.add_argument("plan", type=Path)
    grading.add_argument("reports", type=Path)
    grading.add_argument("logs", type=Path, nargs="+")
    grading.set_defaults(action=grade)
    options = parser.parse_args()
    return int(options.action(options))


if __name__ == "__main__":
    sys.exit(main())
