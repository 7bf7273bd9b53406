"""Random faults in a cluster of two cells. Readers ask the peers of both."""

import os
import time

from history import Json
from scenario import PROMPT, scenario
from soak import FATAL, PASSING
from testbed import JOB, Bed, Setup


def kill_cell(bed: Bed, cell: range, seconds: float) -> None:
    bed.kill(*cell)
    bed.go_on(seconds)
    bed.start(*cell)


def pause_cell(bed: Bed, cell: range, seconds: float) -> None:
    with bed.paused(*cell):
        bed.go_on(seconds)


def cut_cell_off(bed: Bed, cell: range, seconds: float) -> None:
    for number in cell:
        bed.network.cut(number)
    bed.go_on(seconds)
    for number in cell:
        bed.network.heal(number)


def wipe_cell(bed: Bed, cell: range, seconds: float) -> None:
    for number in cell:
        bed.wipe(number)
    bed.go_on(seconds)
    bed.start(*cell)


@scenario(PROMPT, Setup(peers=6, hosts=True, two_cells=True))
def cells_fail_at_random(bed: Bed) -> Json:
    """Lasts $CELLS_MINUTES, or 3."""
    deadline = time.monotonic() + 60 * float(os.environ.get("CELLS_MINUTES", 3))
    (job,) = bed.peers[0].get(f"/api/v1/jobs?job={JOB}").json()["jobs"]
    other = range(3, 6) if job["cell"] == 1 else range(3)
    faults = 0
    while time.monotonic() < deadline:
        bed.wait_all_healthy()
        seconds = bed.random.uniform(1, 10)
        if faults % 2 == 0:
            whole = bed.random.choice([kill_cell, pause_cell, cut_cell_off, wipe_cell])
            bed.note(f"cells: {whole.__name__}", other[0])
            whole(bed, other, seconds)
        else:
            number, fault = bed.random.randrange(6), bed.random.choice(PASSING + FATAL)
            bed.note(f"cells: {fault.__name__}", number)
            fault(bed, number, seconds)
            if fault in FATAL:
                bed.start(number)
        bed.wait_ready()
        faults += 1
    return {"faults": faults}
