"""Asks `holdup why` again and again, as someone on call would, and finds from when its answer stays right."""

import json
import math
import subprocess
import time
from dataclasses import dataclass

from incidents import Incident
from local_cluster import BINARY, Json

NO_FINDING = ("none", "unknown")


@dataclass
class Answer:
    after_s: float  # the onset
    report: Json  # empty if the command could not tell

    def describe(self, onset: float) -> str:
        verdict = self.report.get("verdict", {})
        window = self.report["window"] - int(onset) if self.report else "-"
        early = " early" if self.report.get("early") else ""
        return f"{self.after_s:.2f} s: window {window}{early} {verdict.get('kind')} {verdict.get('worker', '')}"


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def holdup(incident: Incident, *arguments: str) -> list[Json]:
    command = [str(BINARY), *arguments, "--job", incident.job, "--json"]
    printed = subprocess.run(command, env=incident.bed.recorder.environment, capture_output=True).stdout
    return [json.loads(line) for line in printed.splitlines()]


def is_right(incident: Incident, answer: Answer) -> bool:
    return bool(answer.report) and incident.verdict.items() <= answer.report["verdict"].items()


def is_wrong(incident: Incident, answer: Answer) -> bool:
    """A finding in a window before the onset is no answer to this fault."""
    is_since = bool(answer.report) and answer.report["window"] >= int(incident.onset)
    return is_since and answer.report["verdict"]["kind"] not in NO_FINDING and not is_right(incident, answer)


def watch(incident: Incident, seconds: float, final: bool) -> list[Answer]:
    answers: list[Answer] = []
    sleep_until(incident.onset - incident.asked_before_s)
    while time.time() < incident.onset + seconds:
        printed = holdup(incident, "why", *["--final"] * final)
        answers.append(Answer(time.time() - incident.onset, printed[0] if printed else {}))
        is_eager = answers[-1].after_s > 0.6 and not is_right(incident, answers[-1])
        time.sleep(incident.pauses_s[0 if is_eager else 1] * (2 if final else 1))
    return answers


def lasting_answer_s(incident: Incident, answers: list[Answer]) -> float:
    """When the first answer came after which all were right. It is never if any was wrong."""
    lasting = math.inf
    for answer in answers:
        lasting = min(lasting, answer.after_s) if is_right(incident, answer) else math.inf
    return math.inf if any(is_wrong(incident, answer) for answer in answers) else lasting


def partial_reports(incident: Incident) -> int:
    """Those since the onset that list a worker whose events should have counted."""
    reports = holdup(incident, "reports", "--from", str(int(incident.onset)))
    return sum(not {entry["worker"] for entry in report["missing"]} <= incident.may_lack() for report in reports)
