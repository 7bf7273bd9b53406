"""Scenarios in which a zone or two peers are the one failure, and in which a split job loses holders."""

import time
from dataclasses import replace

from busy_faults import busy_load
from local_cluster import wait_for
from peer_faults import LONG_S
from scenario import PROMPT, SAFE, UNNOTICED, scenario
from testbed import PATIENCE_S, Bed, Setup

FIVE = Setup(peers=5, options=["--tolerate=2"])


def lose(bed: Bed, numbers: list[int]) -> None:
    bed.wait_all_healthy()
    time.sleep(bed.random.random())
    bed.kill(*numbers)
    for number in numbers:
        bed.wipe(number)
    bed.go_on(3)
    bed.start(*numbers)
    bed.wait_ready()


def members(bed: Bed) -> int:
    return sum(peer["ledger_member"] for peer in bed.peers[0].get("/api/v1/status").json()["peers"])


@scenario(UNNOTICED, Setup(peers=6, zones="aaabbc"))
def every_zone_lost_in_turn(bed: Bed) -> None:
    for number in (0, 3, 5):
        lose(bed, bed.zone_of(number))


@scenario(UNNOTICED, Setup(peers=6, zones="abcabc", hosts=True))
def leaders_zone_cut_off(bed: Bed) -> None:
    bed.wait_all_healthy()
    zone = bed.zone_of(bed.leader())
    for number in zone:
        bed.network.cut(number)
    bed.go_on(LONG_S)
    for number in zone:
        bed.network.heal(number)


@scenario(UNNOTICED, Setup(peers=4, zones="abcadd"))
def zone_replaced_for_good(bed: Bed) -> None:
    bed.wait_all_healthy()
    bed.kill(*(lost := bed.zone_of(0)))
    bed.gone.update(lost)
    bed.add_peer()
    bed.wait_ready()
    for number in lost:
        bed.admin("remove", number)
    lose(bed, bed.zone_of(1))


@scenario(UNNOTICED, Setup(peers=4, zones="aabbc"))
def third_zone_added(bed: Bed) -> None:
    bed.add_peer()
    bed.wait_ready()
    lose(bed, bed.zone_of(0))


@scenario(UNNOTICED, FIVE)
def pairs_lost_in_turn(bed: Bed) -> None:
    for step in range(1, 5):
        leader = bed.leader()
        lose(bed, [leader, (leader + step) % 5])


@scenario(UNNOTICED, FIVE)
def one_of_five_restarts_while_another_is_paused(bed: Bed) -> None:
    bed.wait_all_healthy()
    with bed.paused(0):
        bed.wipe(1)
        bed.start(1)
        bed.go_on(LONG_S)


@scenario(UNNOTICED, replace(FIVE, peers=6))
def member_removed_while_another_is_down(bed: Bed) -> None:
    bed.wait_all_healthy()
    bed.kill(0, 1)
    bed.gone.add(0)

    def is_removed() -> bool:
        failure = bed.try_admin("remove", 0)
        too_soon = ("is running and has not been drained", "may still be running")  # for its first 10 s of silence
        assert not failure or any(reason in failure for reason in too_soon), failure
        return not failure

    wait_for(is_removed, "the removal", 20)
    bed.start(1)
    lose(bed, [2, 3])


@scenario(SAFE, replace(FIVE, hosts=True))
def five_lose_power_and_two_their_disks(bed: Bed) -> None:
    for _ in range(3):
        bed.wait_all_healthy()
        empty, old = bed.random.sample(bed.present(), 2)
        bed.back_up(old)
        bed.go_on(2)
        bed.wait_all_healthy()
        bed.cut_power(*bed.present())
        bed.wipe(empty)
        bed.restore(old)
        bed.start(*bed.present())


@scenario(PROMPT, FIVE)
def tolerance_lowered(bed: Bed) -> None:
    for number in bed.present():
        bed.wait_all_healthy()
        assert members(bed) == 5
        bed.peers[number].argv.remove("--tolerate=2")
        bed.start(number)
    wait_for(lambda: members(bed) == 3, "the ledger to shrink", PATIENCE_S)
    lose(bed, [bed.leader()])


@scenario(PROMPT, Setup(peers=6, zones="abcabc", options=["--split-bytes=64KB"]), busy_load(delay_s=2), alone=True)
def split_job_loses_zones(bed: Bed) -> None:
    """With acknowledged windows still open."""
    for number in range(3):
        wait_for(lambda: int(bed.peers[0].get("/api/v1/status").json()["jobs"][0]["shards"]) > 1, "a split")
        lose(bed, bed.zone_of(number))
