"""Which jobs a fleet has, when each runs, and what goes wrong in it."""

import random
from dataclasses import dataclass, field

from local_cluster import Json
from truth import FAULTS, Fault, Truth

# Workers, events a second from each, and the part of a mixed fleet's jobs that are so.
SIZES = [(4, 500, 0.35), (8, 1_000, 0.5), (16, 2_000, 0.12), (64, 2_000, 0.03)]
PLAIN_SIZE = (8, 1_000)
FLOOD_SIZE = (32, 100_000)
JOBS_PER_SHAPE = 10
PASSING_PART, STRUCK_PART = 0.15, 0.2
LEAST_LIFE_S = 4


@dataclass
class Shape:
    """Jobs that have the same events."""

    workers: int
    rate: int
    seed: int
    start: int
    end: int
    jobs: list[str]
    faults: list[Fault] = field(default_factory=list)

    @property
    def truth(self) -> Truth:
        return Truth(self.faults, self.start, self.end - self.start, [])

    def to_json(self) -> Json:
        return vars(self) | {"faults": [fault.spec for fault in self.faults]}

    def strike(self, worker: int, at: float) -> None:
        fields, kind = FAULTS["straggler"]
        onset, end = round(at - self.start, 3), self.end - self.start
        spec = f"straggler:{fields.format(worker)},at={onset}s,until={end}s"
        self.faults.append(Fault(spec, {"kind": kind, "worker": worker}, onset, end))


def draw_fleet(jobs: int, mixed: bool, steady: range, ramp_s: int, seed: int) -> list[Shape]:
    """Jobs start in the `ramp_s` before the `steady` windows, and run until their end.

    In a mixed fleet their sizes differ, some come and go meanwhile, one floods the cluster in the middle third, and
    a fifth of them get a straggler at one moment.
    """
    chance = random.Random(seed)
    third = len(steady) // 3
    shapes = []
    for first in range(0, jobs, JOBS_PER_SHAPE):
        names = [f"job-{steady.start}-{number}" for number in range(first, min(first + JOBS_PER_SHAPE, jobs))]
        workers, rate = chance.choices(SIZES, [size[2] for size in SIZES])[0][:2] if mixed else PLAIN_SIZE
        start = steady.start - ramp_s + first * max(ramp_s // 3, 1) // jobs
        shape = Shape(workers, rate, chance.getrandbits(32), start, steady.stop, names)
        if mixed and (lot := chance.random()) < PASSING_PART:
            shape.start = chance.randrange(steady.start, steady.stop - LEAST_LIFE_S)
            shape.end = chance.randint(shape.start + LEAST_LIFE_S, steady.stop)
        elif mixed and lot < PASSING_PART + STRUCK_PART:
            shape.strike(chance.randrange(workers), steady.start + third + 0.5)
        shapes.append(shape)
    if mixed:
        shapes.append(Shape(*FLOOD_SIZE, seed, steady.start + third, steady.stop - third, [f"flood-{steady.start}"]))
    return shapes
