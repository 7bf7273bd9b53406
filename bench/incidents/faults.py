"""The faults, which really happen, and the right answer to each. Strengths are drawn at random."""

import contextlib
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from lab import Lab
from machines import Machine

# It lasts for a `with` block, and gives its strength in words.
Injection = Callable[[Lab, Machine, random.Random], contextlib.AbstractContextManager[str]]


@dataclass(frozen=True)
class Fault:
    inject: Injection
    kinds: tuple[str, ...]  # of verdict; none if the job is healthy all the same
    causes: tuple[str, ...] = ()  # none if any will do
    restart_helps: bool | None = False  # None if either will do
    needs: str = ""  # a trait of the subject
    everywhere: bool = False  # so no machine is the culprit
    fatal: bool = False
    also: tuple[str, str] | None = None  # another kind that is right, with this cause only


def rate_of(counter: Callable[[], float], seconds: float) -> float:
    before = counter()
    time.sleep(seconds)
    return (counter() - before) / seconds


def quota(least: float, most: float, measured_s: float) -> Injection:
    @contextlib.contextmanager
    def inject(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
        used, share = rate_of(victim.cpu_seconds, measured_s), draw.uniform(least, most)
        victim.limit_cpu(used * share)
        yield f"a CPU quota of {share:.0%} of the {used:.2f} cores that it used"
        victim.limit_cpu(None)

    return inject


def rival(least: float, most: float) -> Injection:
    @contextlib.contextmanager
    def inject(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
        weight = draw.uniform(least, most)
        with victim.start_rival(weight) as process:
            yield f"a rival on its core, with {weight:.1f} times its weight"
            process.kill()

    return inject


@contextlib.contextmanager
def pauses(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
    stopped_s, running_s, over = draw.uniform(0.5, 0.9), draw.uniform(0.2, 0.4), threading.Event()

    def stutter() -> None:
        while not over.wait(running_s):
            victim.signal(signal.SIGSTOP)
            over.wait(stopped_s)
            victim.signal(signal.SIGCONT)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    yield f"SIGSTOP for {stopped_s:.2f} s after every {running_s:.2f} s"
    over.set()
    thread.join()


def signalled(number: signal.Signals) -> Injection:
    @contextlib.contextmanager
    def inject(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
        victim.signal(number)
        yield number.name
        victim.signal(signal.SIGCONT)

    return inject


@contextlib.contextmanager
def memory_limit(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
    taken_mib = draw.randint(70, 85)
    victim.limit_memory(victim.memory_bytes() - (taken_mib << 20))
    yield f"a memory limit that pushes out {taken_mib} MiB of its mapped file"
    victim.limit_memory(None)


@contextlib.contextmanager
def lost_packets(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
    percent = draw.randint(3, 10)
    for machine in lab.machines:
        senders = [other.ip for other in lab.machines if (other is victim) != (machine is victim)]
        lab.network.lose_from(machine.number, percent, senders)
    yield f"{percent}% of packets between it and the other machines are lost"
    for machine in lab.machines:
        lab.network.heal(machine.number)


def slow_database(for_all: bool) -> Injection:
    @contextlib.contextmanager
    def inject(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
        delay_ms = draw.randint(7, 20)
        lab.database.execute(f"insert into delays values ({0 if for_all else victim.number}, {delay_ms})")
        yield f"{'every' if for_all else 'its'} query takes {delay_ms} ms more"
        lab.database.execute("delete from delays")

    return inject


def locked_database(statement: str) -> Injection:
    @contextlib.contextmanager
    def inject(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
        with lab.database.session() as session:
            print(f"begin; {statement.format(victim.number)};", file=session.stdin)
            yield f"another session holds `{statement.format(victim.number)}`"

    return inject


def input_with(*flags: str, **ranges: tuple[int, int]) -> Injection:
    """Each flag is set to the victim's number."""

    @contextlib.contextmanager
    def inject(lab: Lab, victim: Machine, draw: random.Random) -> Iterator[str]:
        values = dict.fromkeys(flags, victim.number) | {name: draw.randint(*span) for name, span in ranges.items()}
        lab.set_input(**values)
        yield ", ".join(f"{name} {value}" for name, value in values.items()) or "nothing"
        lab.set_input()

    return inject


SLOW, OUTSIDE = ("slow_worker",), ("slow_dependency",)
# A job that does not name its database can only be seen to be blocked.
ONE_BLOCKED, ALL_BLOCKED = ("slow_worker", "blocked"), ("slow_operator", "blocked")
FAULTS = {
    "healthy": Fault(input_with(), ()),
    "less-input": Fault(input_with(less_percent=(40, 70)), (), needs="headroom"),
    "quota": Fault(quota(0.35, 0.6, measured_s=1), SLOW, ("cpu_quota",)),
    "rival": Fault(rival(2, 4), SLOW, ("cpu_contention",), True),
    "weak-rival": Fault(rival(0.5, 1), SLOW, ("cpu_contention",), True),
    "pauses": Fault(pauses, SLOW, ("paused",), True),
    "memory-limit": Fault(memory_limit, SLOW, ("memory",), needs="mapped file"),
    "lost-packets": Fault(lost_packets, ("slow_network", "slow_link"), ("packet_loss",)),
    "slow-database-one": Fault(slow_database(False), OUTSIDE, needs="database", also=ONE_BLOCKED),
    "slow-database-all": Fault(slow_database(True), OUTSIDE, needs="database", everywhere=True, also=ALL_BLOCKED),
    "locked-database-one": Fault(
        locked_database("select pg_advisory_lock({})"), OUTSIDE, needs="database", also=ONE_BLOCKED
    ),
    "locked-database-all": Fault(
        locked_database("lock customers"), OUTSIDE, needs="database", everywhere=True, also=ALL_BLOCKED
    ),
    "poison": Fault(input_with("poison"), ("slow_worker", "stalled"), ("stuck",), needs="input"),
    "quiet-partition": Fault(input_with("quiet"), ("starved",), needs="source"),
    "imbalance": Fault(input_with("hot", hot_percent=(75, 92)), ("skew", *SLOW), ("more_work",), needs="input"),
    "full-heap": Fault(input_with("leak", heap_percent=(78, 86)), SLOW, ("garbage_collection",), True, needs="heap"),
    "frozen": Fault(signalled(signal.SIGSTOP), ("silent_worker",), restart_helps=None, also=("slow_worker", "paused")),
    "killed": Fault(
        signalled(signal.SIGKILL), ("silent_worker", "restarting"), restart_helps=None, needs="source", fatal=True
    ),
}
