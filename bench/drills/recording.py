"""Puts one running program through its faults, and keeps the whole run as a bundle with a truth.json."""

from __future__ import annotations

import contextlib
import json
import math
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random

import losses
from counters import Counters
from dues import SECOND_NS
from engines import CHECKPOINT_S, Launch
from injections import CHECKPOINTS, Drill, drills_of, narrowed
from local_cluster import BINARY, Json, wait_for
from marks import BUNDLE

LONGEST_START_S, LONGEST_RECOVERY_S = 180, 120
LASTING_S = 75  # the ten seconds allowed for an answer, the minute before a page, and some slack
LEAST_STEPS = 6  # in a fault
EARLY_FROM_S, EARLY_POLL_S = 0.3, 0.1
TAIL_S = 10  # after the last fault, in which a restart may still be wrongly advised


@dataclass(frozen=True)
class Plan:
    faults: list[str]
    lasting: int  # so many of them, which come last, go on for long enough to page
    healthy_s: int
    calm_s: int
    fault_s: int


class Observer:
    """Notes when each report arrives, what the alert's clock says, and how much of a core the hypervisor takes."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self.reports: list[Json] = []
        self.delays_s: dict[int, float] = {}  # from each window's end
        self.harmed_seconds: dict[int, float] = {}  # once that window was the latest
        self.steal: dict[int, float] = {}
        self.early: dict[int, Json] = {}  # the first early answer of each window: its delay and its first suspect
        for work in (self._follow, self._sample, self._ask_early):
            threading.Thread(target=work, daemon=True).start()

    def _follow(self) -> None:
        job = self._launch.job
        command = [str(BINARY), "reports", f"--job={job}", "--follow", "--json"]
        for line in subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout or []:
            report = json.loads(line)
            self.delays_s[report["window"]] = round(time.time() - report["window"] - 1, 3)
            self.reports.append(report)

    def _ask_early(self) -> None:
        """As `why` does, but only while a report is late."""
        peer = self._launch.lab.peers[0]
        while True:
            time.sleep(EARLY_POLL_S)
            last = self.reports[-1]["window"] if self.reports else math.inf
            if time.time() - last - 2 < EARLY_FROM_S:
                continue
            reply = peer.get(f"/api/v1/jobs/{self._launch.job}/early?after={last}")
            if reply.status == 200 and reply.body:
                answer = json.loads(reply.body)
                delay_s = round(time.time() - answer["window"] - 1, 3)
                self.early.setdefault(
                    answer["window"], {"delay_s": delay_s, "suspects": answer.get("suspects", [])[:1]}
                )

    def _sample(self) -> None:
        lab = self._launch.lab
        while True:
            began, before = time.time(), [machine.steal_seconds() for machine in lab.machines]
            metrics = lab.peers[0].get("/metrics").body.decode()
            if self.reports and (clock := re.search(r"^holdup_harmed_seconds\{.*\} (\S+)$", metrics, re.MULTILINE)):
                self.harmed_seconds[self.reports[-1]["window"]] = float(clock[1])
            time.sleep(1 - time.time() % 1)
            self.steal[int(began)] = max(machine.steal_seconds() - then for machine, then in zip(lab.machines, before))


class Recording:
    def __init__(self, launch: Launch, plan: Plan, folder: Path, draw: Random) -> None:
        self._launch, self._plan, self._folder, self._draw = launch, plan, folder, draw
        self._counters = Counters(launch.directory, launch.program.step_pattern)
        self._observer = Observer(launch)
        self._known: Json = {"about": f"{launch.program.about} Its load is {launch.load}.", "labels": "model-labelled"}
        self._known["faults"] = []

    def make(self) -> None:
        launch, plan = self._launch, self._plan
        launch.start(self._draw)
        self._warm_up()
        drills, calm_s = drills_of(launch.program, launch.load, launch), plan.healthy_s
        for left, name in zip(range(len(plan.faults), 0, -1), plan.faults):
            calm = self._wait(calm_s)
            fault = self._suffer(name, drills[name], calm, lasting=left <= plan.lasting and drills[name].may_last)
            self._recover(fault, losses.Yardstick(self._counters, calm), LONGEST_RECOVERY_S if left > 1 else TAIL_S)
            if "recovered_ns" not in fault:
                break
            calm_s = plan.calm_s
        self._wait(0 if plan.faults else plan.healthy_s)
        self._finish()

    def _wait(self, seconds: float) -> tuple[float, float]:
        start = time.time()
        while True:
            self._launch.check()
            self._counters.refresh()
            if (left := start + seconds - time.time()) <= 0:
                return start, time.time()
            time.sleep(min(left, 0.1))

    def _warm_up(self) -> None:
        counters, reports = self._counters, self._observer.reports
        wait_for(lambda: self._wait(0) and reports and counters.counted_until(), "a count of work", LONGEST_START_S)
        self._known["from_ns"] = reports[0]["window"] * SECOND_NS
        yardstick = losses.Yardstick(counters, self._wait(self._launch.program.warm_up_s))
        if counters.is_paced:
            what = "the job to keep up with its rate"
            wait_for(lambda: self._wait(1) and yardstick.keeps_up(counters.counted_until()), what, LONGEST_START_S)
        self._known["warm_ns"] = time.time_ns()

    def _suffer(self, name: str, drill: Drill, calm: tuple[float, float], lasting: bool) -> Json:
        lab = self._launch.lab
        victim = self._draw.choice(lab.machines)
        fault: Json = {"name": name, "lasting": lasting, "calm_from_ns": round(calm[0] * SECOND_NS)}
        fault |= {} if drill.fault.everywhere or not drill.fault.kinds else {"victim": victim.name}
        fault |= drill.answer(victim, self._observer.reports[-60:])
        self._known["faults"].append(fault)
        self._write(self._known)  # The answer is on disk before the fault begins.
        seconds = max(LASTING_S if lasting else self._plan.fault_s, LEAST_STEPS * self._counters.step_s(*calm))
        self._wait(self._draw.random())  # so that it begins anywhere in a window
        with self._counted_by_flink(fault, drill), drill.fault.inject(lab, victim, self._draw) as strength:
            fault |= {"strength": strength, "from_ns": time.time_ns()}
            self._wait(seconds)
            fault["to_ns"] = time.time_ns()
        return fault

    @contextlib.contextmanager
    def _counted_by_flink(self, fault: Json, drill: Drill) -> Iterator[None]:
        """Adds what only Flink's own counts can tell: how many checkpoints failed, or who got a hot key."""
        flink = self._launch.flink
        if flink and fault["name"] == CHECKPOINTS:
            failed = flink.failed_checkpoints()
            yield
            fault |= {"failed_checkpoints": flink.failed_checkpoints() - failed, "step_s": CHECKPOINT_S}
        elif flink and drill.is_hot_key:
            taken = flink.records_taken(drill.stage)
            yield
            ((subtask, _),) = (flink.records_taken(drill.stage) - taken).most_common(1)
            fault |= narrowed(fault, subtask, self._observer.reports)
        else:
            yield

    def _recover(self, fault: Json, yardstick: losses.Yardstick, most_s: float) -> None:
        """A job that is flat out may never get its earlier pace back, so the run goes on at whatever pace it has."""
        is_paced, end = self._counters.is_paced, losses.span(fault)[1]
        deadline = end + (most_s if is_paced else min(most_s, self._plan.calm_s))
        self._wait(max(losses.SETTLING_S, fault.get("step_s", 0)))
        while (at := self._counters.counted_until()) < end + losses.SETTLING_S or not yardstick.has_recovered(at):
            if time.time() > deadline:
                if is_paced:
                    return
                break
            self._wait(1)
        fault["recovered_ns"] = time.time_ns()

    def _finish(self) -> None:
        observer, end = self._observer, math.floor(time.time())
        first = self._known["from_ns"] // SECOND_NS
        wait_for(lambda: self._wait(0) and self._counters.counted_until() >= end, "a last count", LONGEST_RECOVERY_S)
        wait_for(lambda: end in observer.delays_s, "the last report")
        options = [f"--job={self._launch.job}", f"--from={first}", f"--to={end - 1}", f"--out={self._folder / BUNDLE}"]
        subprocess.run([BINARY, "export", "--format=bundle", *options], check=True)
        live = {
            "delay_s": [observer.delays_s.get(window) for window in range(first, end)],
            "harmed_seconds": [observer.harmed_seconds.get(window) for window in range(first, end)],
            "early": dict(observer.early),
        }
        known = self._known | {"to_ns": end * SECOND_NS, "live": live}
        self._write(losses.completed(known, self._counters, dict(observer.steal)))

    def _write(self, known: Json) -> None:
        lines = ",\n".join(f"{json.dumps(key)}: {json.dumps(value)}" for key, value in known.items())
        (self._folder / "truth.json").write_text(f"{{\n{lines}\n}}\n")
