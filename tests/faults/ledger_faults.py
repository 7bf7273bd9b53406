"""Scenarios in which the whole ledger is wrong or full."""

import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

from busy_faults import busy_load
from history import Json
from local_cluster import BINARY, wait_for
from scenario import SAFE, UNNOTICED, scenario
from testbed import FOUNDERS, PATIENCE_S, Bed, Setup

LEDGER_BYTES, FILLER_BYTES = 1 << 30, 900_000


def refuses_the_ledger(bed: Bed, number: int) -> bool:
    """Whether it is not ready, and says why."""
    reply = bed.peers[number].get("/api/v1/status")
    said = " ".join(reply.json()["problems"]) if reply.status == 200 else ""
    return "ledger" in said and "report" in said and bed.peers[number].get("/readyz").status != 200


def demand_refusal(bed: Bed, numbers: Sequence[int], seconds: float) -> None:
    for number in numbers:
        wait_for(lambda: refuses_the_ledger(bed, number), f"peer {number} to refuse the ledger", 30)
    time.sleep(seconds)
    assert all(refuses_the_ledger(bed, number) for number in numbers), "a peer took the ledger after all"


def restore_only_the_ledger(bed: Bed) -> None:
    for number in FOUNDERS:
        bed.back_up(number)
    bed.go_on()
    bed.kill(*FOUNDERS)
    for peer in bed.peers:
        (peer.directory / "ledger").rename(f"{peer.directory}.old/right")
        shutil.move(f"{peer.directory}.old/ledger", peer.directory)


@scenario(SAFE)
def every_ledger_copied_back_beside_later_reports(bed: Bed) -> None:
    """The members are told that they are copies, so the job goes on from the last report that a peer has."""
    restore_only_the_ledger(bed)
    subprocess.check_output([BINARY, "restore", "--dir", *(peer.directory for peer in bed.peers)])
    bed.start(*FOUNDERS)
    bed.wait_ready()
    bed.go_on()


@scenario(SAFE)
def every_ledger_older_than_the_reports(bed: Bed) -> None:
    """It is put back without `holdup restore`. Neither that nor putting the right one back may cost a report."""
    restore_only_the_ledger(bed)
    bed.start(*FOUNDERS)
    bed.wait_ready()
    bed.go_on(10)
    bed.kill(*FOUNDERS)
    for peer in bed.peers:
        shutil.rmtree(peer.directory / "ledger")
        shutil.move(f"{peer.directory}.old/right", peer.directory / "ledger")
    bed.start(*FOUNDERS)


@scenario(SAFE, Setup(peers=4), breaks="revised")
def control_every_member_restored_from_a_backup(bed: Bed) -> None:
    """The members make another history. The fourth peer has the first, and must not join theirs until it is emptied.

    Nobody runs `holdup restore`. They wait for the fourth peer all the same, so an operator gives it up.
    """
    for number in FOUNDERS:
        bed.back_up(number)
    bed.go_on(12)
    bed.kill(*FOUNDERS)
    for number in FOUNDERS:
        bed.restore(number)
    bed.start(*FOUNDERS)
    demand_refusal(bed, [3], 0)
    wait_for(lambda: "reports wait for" in bed.peers[0].get("/api/v1/status").body.decode(), "a word on the wait", 30)
    demand_refusal(bed, [3], 2)
    bed.kill(3)
    wait_for(lambda: not bed.try_admin("give-up", 3), "the order", PATIENCE_S)
    bed.go_on()  # the ledger's head is now past its own
    bed.start(3)
    demand_refusal(bed, [3], 5)
    bed.wipe(3)
    bed.start(3)


def etcdctl(bed: Bed, number: int, *arguments: str, value: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    command = ["etcdctl", "--endpoints=unix://client:0", "--command-timeout=30s", *arguments]
    return subprocess.run(command, cwd=bed.peers[number].directory / "ledger", input=value, capture_output=True)


@scenario(replace(SAFE, complete=True), alone=True)
def full_ledger(bed: Bed) -> Json:
    """Keys that are not holdup's fill it. It takes 7 GB of disk."""

    def says_full() -> bool:
        return "full" in json.loads(subprocess.check_output(status, env=bed.recorder.environment))["ledger"]

    status = [str(BINARY), "status", "--json"]
    leader = bed.leader()
    for key in range(2 * LEDGER_BYTES // FILLER_BYTES):
        if b"space exceeded" in etcdctl(bed, leader, "put", f"filler/{key}", value=b"x" * FILLER_BYTES).stderr:
            break
    assert 0.8 < key * FILLER_BYTES / LEDGER_BYTES < 1.1, f"the ledger took {key * FILLER_BYTES} bytes"
    wait_for(says_full, "status to say that the ledger is full", PATIENCE_S)
    time.sleep(10)
    assert etcdctl(bed, leader, "del", "--prefix", "filler/").returncode == 0, "the full ledger refused a deletion"
    freed = time.monotonic()
    bed.go_on(0)
    resumed_s = round(time.monotonic() - freed, 1)
    wait_for(lambda: not says_full(), "status to stop saying that the ledger is full", 5)
    return {"resumed_s": resumed_s}


def remove_follower(bed: Bed, while_absent: Callable[[int], contextlib.AbstractContextManager[None]]) -> None:
    """As early as it is allowed, when etcd's connections to that member are most likely still to be open."""
    bed.add_peer()
    bed.wait_ready()
    with while_absent(victim := bed.follower()):
        bed.gone.add(victim)
        wait_for(lambda: not bed.try_admin("remove", victim), "the removal", PATIENCE_S)
        bed.go_on(12)
        bed.kill(victim)


@scenario(UNNOTICED, Setup(hosts=True), busy_load(delay_s=0))
def cut_off_member_removed(bed: Bed) -> None:
    @contextlib.contextmanager
    def cut_off(number: int) -> Iterator[None]:
        bed.network.cut(number)
        yield

    remove_follower(bed, cut_off)


@scenario(UNNOTICED, Setup(hosts=True))
def cut_off_member_removed_from_a_busy_ledger(bed: Bed) -> None:
    """To remove the member, etcd's leader waits for any write to it that is blocked."""

    @contextlib.contextmanager
    def cut_off_with_a_full_connection(number: int) -> Iterator[None]:
        leader = bed.leader()
        bed.network.cut(number)
        time.sleep(8)
        for _ in range(5):
            etcdctl(bed, leader, "put", "filler", value=b"x" * FILLER_BYTES).check_returncode()
        yield

    remove_follower(bed, cut_off_with_a_full_connection)


@scenario(UNNOTICED, Setup(hosts=True), busy_load(delay_s=0))
def paused_member_removed(bed: Bed) -> None:
    remove_follower(bed, bed.paused)
