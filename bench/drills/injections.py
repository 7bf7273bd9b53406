"""The faults that a program can be given, and the right answer to each."""

from __future__ import annotations

import contextlib
import json
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from random import Random

from engines import Launch
from faults import FAULTS, Fault, Injection, input_with, quota, rate_of
from lab import Lab
from local_cluster import Json
from machines import Machine
from program import FLAT_OUT, OwnFault, Program

MEASURED_S = 4  # of a machine's use, before a limit is set to a part of it
SLOWEST_CARD_KBIT_S = 1000  # A slower one would mostly hold up holdup's own events.
CHECKPOINTS = "failing-checkpoints"
NOWHERE: Json = dict.fromkeys(("worker", "process", "host"))


@dataclass(frozen=True)
class Drill:
    fault: Fault
    stage: str = ""  # a regular expression that finds the operators to blame
    dependency: str = ""
    may_last: bool = True  # whether the engine bears it for as long as a page takes

    @property
    def in_network(self) -> bool:
        return "slow_network" in self.fault.kinds

    @property
    def is_hot_key(self) -> bool:
        return self.fault.kinds == ("skew",) and self.fault.everywhere

    def answer(self, victim: Machine, reports: list[Json]) -> Json:
        """`accept` has the right verdicts, and `places` the right suspects. `reports` supply only names and numbers."""
        if not self.fault.kinds:
            return {"accept": [], "places": [], "machine": []}
        machine = [] if self.fault.everywhere else places_on(victim, reports)
        if self.in_network:
            workers, hosts = machine[0]["worker"], machine[-1]["host"]
            places = [*machine, {"from": workers}, {"to": workers}, {"from_host": hosts}, {"to_host": hosts}]
        elif self.dependency:
            places = [{"dependency": self.dependency}]
        elif self.stage:
            stage = {"op": operators(self.stage, reports)}
            # Skew names whichever worker has the hot key. Any other fault of a whole stage is no one worker's.
            places = [place | stage for place in machine or [{} if "skew" in self.fault.kinds else NOWHERE]]
        else:
            places = machine
        kinds: list[Json] = [{"kind": list(self.fault.kinds)}]
        if self.fault.also:
            kinds.append({"kind": self.fault.also[0], "cause": self.fault.also[1]})
        return {"accept": [kind | place for kind in kinds for place in places], "places": places, "machine": machine}


def narrowed(answer: Json, subtask: int, reports: list[Json]) -> Json:
    """An answer that names a worker must name one with this number in its stage."""
    rows = (row for report in reports for row in report["workers"])
    workers = sorted({row["worker"] for row in rows if re.search(rf" \({subtask}/\d+\)$", row.get("name", ""))})
    return {key: [pattern | {"worker": [*workers, None]} for pattern in answer[key]] for key in ("accept", "places")}


def places_on(machine: Machine, reports: list[Json]) -> list[Json]:
    names = (machine.name, machine.name.partition(".")[0], machine.ip)
    rows = [row for report in reports for row in report["workers"] if row.get("host") in names]
    if not rows:
        raise RuntimeError(f"no report has a worker on {machine.name}")
    return [{key: sorted({row[key] for row in rows if key in row})} for key in NOWHERE]


def operators(pattern: str, reports: list[Json]) -> list[str]:
    known = sorted({row["op"] for report in reports for row in report["operators"]})
    if not (found := [op for op in known if re.search(pattern, op)]):
        raise RuntimeError(f"the stage {pattern!r} is none of {known}")
    return found


@contextlib.contextmanager
def slow_card(lab: Lab, victim: Machine, draw: Random) -> Iterator[str]:
    def kilobits() -> float:
        (link,) = json.loads(
            subprocess.check_output(["ip", "-json", "-statistics", "link", "show", f"v{victim.number}"])
        )
        return float(link["stats64"]["rx"]["bytes"] + link["stats64"]["tx"]["bytes"]) / 2 * 8 / 1000

    used = rate_of(kilobits, MEASURED_S)
    limit = max(SLOWEST_CARD_KBIT_S, round(used * draw.uniform(0.4, 0.7)))
    lab.network.throttle(victim.number, limit)
    yield f"a card of {limit / 1000:.1f} Mbit/s each way, where it carried {used / 1000:.1f}"
    lab.network.unthrottle(victim.number)


def slow_database(lab: Lab, victim: Machine, draw: Random) -> contextlib.AbstractContextManager[str]:
    assert lab.server
    return quota(0.25, 0.5, MEASURED_S)(lab, lab.server, draw)


def full_checkpoint_storage(launch: Launch | None) -> Injection:
    @contextlib.contextmanager
    def inject(lab: Lab, victim: Machine, draw: Random) -> Iterator[str]:
        assert launch and launch.flink
        launch.flink.checkpoints.fill()
        yield "the checkpoints' disk is full"
        launch.flink.checkpoints.free()

    return inject


def own_drill(own: OwnFault) -> Drill:
    @contextlib.contextmanager
    def inject(lab: Lab, victim: Machine, draw: Random) -> Iterator[str]:
        ranges = {name: (least, most) for name, (least, most) in own.input.items()}
        with input_with(*["victim"] * own.on_victim, **ranges)(lab, victim, draw) as strength:
            if own.sql:
                lab.database.execute(own.sql)
            yield own.sql or strength
            if own.undo:
                lab.database.execute(own.undo)

    return Drill(Fault(inject, tuple(own.kinds), everywhere=not own.on_victim), own.stage)


def drills_of(program: Program, load: str, launch: Launch | None = None) -> dict[str, Drill]:
    """Without a `launch` they can be listed, and not injected."""
    outside = FAULTS["slow-database-all"]
    drills = {
        "quota": Drill(Fault(quota(0.3, 0.65, MEASURED_S), ("slow_worker",))),
        "rival": Drill(FAULTS["rival"]),
        "pauses": Drill(FAULTS["pauses"]),
        "frozen": Drill(FAULTS["frozen"], may_last=False),
        "slow-card": Drill(Fault(slow_card, FAULTS["lost-packets"].kinds)),
        "lost-packets": Drill(FAULTS["lost-packets"]),
    }
    if load == FLAT_OUT:
        drills["weak-rival"] = Drill(FAULTS["weak-rival"])
    else:
        drills["more-input"] = Drill(Fault(input_with(more_percent=(20, 40)), ()), may_last=False)
        drills["less-input"] = Drill(Fault(input_with(more_percent=(-70, -40)), ()), may_last=False)
    if program.database_stage:
        fault = Fault(slow_database, outside.kinds, everywhere=True, also=outside.also)
        drills["slow-database"] = Drill(fault, program.database_stage)
    if program.engine == "flink":
        fault = Fault(full_checkpoint_storage(launch), outside.kinds, everywhere=True)
        drills[CHECKPOINTS] = Drill(fault, dependency="checkpoint storage")
    return drills | {name: own_drill(own) for name, own in program.faults.items()}
