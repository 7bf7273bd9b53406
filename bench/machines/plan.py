#!/usr/bin/env python3
"""Prints the plan of a run on many machines: who does what, and every fault with its right answer."""

from __future__ import annotations

import argparse
import itertools
import json
import random
import sys
from dataclasses import asdict, dataclass, field
from pathlib import Path

JOB = "fraud"
PEER_PORT, FIRST_WORKER_PORT = 7420, 9000
KINDS = ("straggler", "link", "skew", "rival", "loss", "frozen", "network", "pause")
ROW = 32  # the job links each worker to the others of its row


@dataclass
class Fault:
    kind: str
    worker: int
    onset_s: float  # from the job's start
    end_s: float
    strength: float
    to: int | None = None

    def spec(self) -> str | None:
        """For `holdup synth`, unless the machine's launcher makes the fault."""
        fields = {
            "straggler": f"worker={self.worker},factor={self.strength}",
            "skew": f"worker={self.worker},factor={self.strength}",
            "link": f"from={self.worker},to={self.to},delay={self.strength:.0f}ms",
            "network": f"worker={self.worker},delay={self.strength:.0f}ms",
            "pause": f"worker={self.worker},for={self.strength:.0f}ms,every=1000ms",
        }.get(self.kind)
        return fields and f"{self.kind}:{fields},at={self.onset_s}s,until={self.end_s}s"


@dataclass
class PeerLoss:
    peer: int
    how: str  # killed or frozen
    onset_s: float
    end_s: float


@dataclass
class Plan:
    """The machines are the peers, then one reader, and then a worker each."""

    hosts: list[str]
    peers: int
    rate: int
    load: float
    healthy_s: float
    duration_s: float
    faults: list[Fault] = field(default_factory=list)
    peer_losses: list[PeerLoss] = field(default_factory=list)

    @staticmethod
    def read(path: Path) -> Plan:
        fields = json.loads(path.read_text())
        fields["faults"] = [Fault(**each) for each in fields["faults"]]
        fields["peer_losses"] = [PeerLoss(**each) for each in fields["peer_losses"]]
        return Plan(**fields)

    @property
    def worker_hosts(self) -> list[str]:
        return self.hosts[self.peers + 1 :]

    @property
    def peer_addresses(self) -> list[str]:
        return [f"{host}:{PEER_PORT + 4 * number}" for number, host in enumerate(self.hosts[: self.peers])]


def strength_of(kind: str, load: float, chance: random.Random) -> float:
    """Enough to cost the job a fifth. A worker with time to spare must be slowed until it has none."""
    saturating = (1.1 / load, 2 / load)
    least, most = {
        "straggler": saturating,  # times the work
        "skew": saturating,  # times the records
        "rival": saturating,  # processes that spin
        "link": (200, 500),  # ms
        "network": (100, 250),  # ms
        "pause": (500, 800),  # ms of each second
        "loss": (10, 25),  # percent
        "frozen": (1, 1),
    }[kind]
    return round(chance.uniform(least, most), 1)


def draw(options: argparse.Namespace, hosts: list[str]) -> Plan:
    chance = random.Random(options.seed)
    turn_s = 2 * options.fault_seconds
    plan = Plan(hosts, options.peers, options.rate, options.load, options.healthy, options.healthy)
    workers = len(plan.worker_hosts)
    kinds = list(itertools.islice(itertools.cycle(options.kinds), options.faults))
    chance.shuffle(kinds)
    for kind in kinds:
        worker = chance.randrange(workers // 2 * 2)
        row = range(worker // ROW * ROW, min(worker // ROW * ROW + ROW, workers))
        to = chance.choice([other for other in row if other != worker]) if kind == "link" else None
        onset_s = round(plan.duration_s + chance.random(), 3)
        strength = strength_of(kind, options.load, chance)
        plan.faults.append(Fault(kind, worker, onset_s, onset_s + options.fault_seconds, strength, to))
        plan.duration_s += turn_s
    spaced = plan.faults[1::2]  # so that a peer is back before the next is lost
    overlapped = sorted(chance.sample(spaced, min(options.peer_losses, len(spaced))), key=lambda each: each.onset_s)
    for fault, how in zip(overlapped, itertools.cycle(("killed", "frozen"))):
        plan.peer_losses.append(PeerLoss(chance.randrange(plan.peers), how, fault.onset_s, fault.end_s))
    return plan


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("hosts", type=Path, help="a file with a line for each machine: peers, a reader, workers")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--peers", type=int, default=3)
    parser.add_argument("--rate", type=int, default=150_000, help="events a second from each worker")
    parser.add_argument("--load", type=float, default=0.2, help="the share of a core that a worker computes for")
    parser.add_argument("--healthy", type=int, default=120, help="seconds before the first fault")
    parser.add_argument("--faults", type=int, default=32)
    parser.add_argument("--fault-seconds", type=int, default=12, help="that each lasts, and that follow it")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--peer-losses", type=int, default=4, help="faults during which a peer is lost")
    options = parser.parse_args()
    hosts = options.hosts.read_text().split()
    if len(hosts) < options.peers + 3:
        parser.error("the machines must be the peers, a reader and at least two workers")
    json.dump(asdict(draw(options, hosts)), sys.stdout, indent=1)


if __name__ == "__main__":
    main()
