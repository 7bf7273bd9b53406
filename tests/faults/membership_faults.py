"""Scenarios in which an operator changes the cluster, following docs/guarantees.md, and in which data ages out."""

import re
import subprocess
import time
from dataclasses import replace

from checker import Expect
from history import Json
from hosts import SOURCES_IP
from local_cluster import ROOT, wait_for
from scenario import UNNOTICED, WORKERS, scenario
from testbed import FOUNDERS, PATIENCE_S, Bed, Setup

GIVEN_UP = Expect(given_up=True, events_age_out=True)
SEGMENT_BYTES, REPORT_BYTES = 64 << 20, 256 << 10


def retire(bed: Bed, number: int) -> None:
    bed.admin("drain", number)
    wait_for(lambda: bed.is_drained(number), "the drain", PATIENCE_S)
    bed.admin("remove", number)
    bed.kill(number)
    bed.gone.add(number)


@scenario(UNNOTICED, quick=True)
def leader_drained_and_removed(bed: Bed) -> None:
    bed.add_peer()
    bed.wait_ready()
    retire(bed, bed.leader())
    bed.kill(victim := bed.leader())  # the new member must make a quorum
    bed.go_on()
    bed.start(victim)


@scenario(UNNOTICED)
def every_founder_replaced(bed: Bed) -> None:
    for _ in FOUNDERS:
        bed.add_peer()
    bed.wait_ready()
    for number in FOUNDERS:
        retire(bed, number)
        bed.go_on(2)
    bed.start(bed.leader())


@scenario(UNNOTICED)
def dead_member_replaced(bed: Bed) -> None:
    bed.kill(victim := bed.leader())
    bed.gone.add(victim)
    bed.add_peer()
    bed.wait_ready()
    bed.admin("remove", victim)
    bed.go_on(15)
    bed.kill(victim := bed.leader())
    bed.go_on()
    bed.start(victim)


@scenario(UNNOTICED, Setup(hosts=True), quick=True)
def behind_the_documented_firewall(bed: Bed) -> None:
    """Peers reach only those ports of each other that the manual's table opens to them."""
    table = re.findall(r"^\| (\d{4}) \| ([^|]*) \|", (ROOT / "docs/getting-started.md").read_text(), re.MULTILINE)
    ports = ",".join(port for port, callers in table if "peers" in callers)
    rule = f"iifname eth0 ip saddr != {SOURCES_IP} tcp flags == syn tcp dport != {{{ports}}} drop"
    for number in FOUNDERS:
        firewall = f"table ip firewall {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        subprocess.run([*bed.network.enter(number), "nft", firewall], check=True)
    bed.wipe(0)
    bed.start(0)
    bed.wait_healthy()


@scenario(GIVEN_UP, Setup(peers=5))
def two_holders_given_up(bed: Bed) -> None:
    bed.kill(3, 4)
    bed.gone |= {3, 4}
    time.sleep(12)
    for number in (3, 4):
        bed.admin("give-up", number)
    bed.go_on(12)


@scenario(GIVEN_UP)
def two_members_disks_given_up(bed: Bed) -> None:
    bed.kill(0, 1)
    for number in (0, 1):
        bed.wipe(number)
    bed.start(0, 1)
    time.sleep(5)
    assert "Repeat this command" in bed.try_admin("give-up", 0), "the ledger went on without an order for both"
    for number in (1, 0):
        bed.admin("give-up", number)
    bed.go_on(12)


def bytes_in(bed: Bed, number: int, folder: str) -> int:
    with bed.paused(number, part=slice(1)):
        return sum(path.stat().st_size for path in bed.files(number, f"{folder}/*"))


def filling_load(bed: Bed) -> None:
    bed.recorder.start_source(WORKERS, range(WORKERS), rate=100_000, paced_from_s=int(time.time()))


@scenario(
    replace(UNNOTICED, events_age_out=True, reports_age_out=True),
    Setup(options=[f"--segment-bytes={SEGMENT_BYTES}", f"--report-bytes={REPORT_BYTES}"]),
    filling_load,
)
def small_budgets(bed: Bed) -> Json:
    """It writes about twice the budgets, and restarts a peer on an empty disk when the oldest data is gone."""
    bed.go_on(70)
    bed.wipe(0)
    bed.start(0)
    bed.go_on(20)
    used = {folder: max(bytes_in(bed, number, folder) for number in FOUNDERS) for folder in ("segments", "reports")}
    assert used["segments"] <= SEGMENT_BYTES and used["reports"] <= REPORT_BYTES, f"over budget: {used}"
    return {f"{folder}_bytes": size for folder, size in used.items()}
