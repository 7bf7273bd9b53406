"""Each documented way to change the cluster, followed by a lost disk as soon as the cluster says that it is safe.

One source is 4 s late, so that there are always acknowledged events in windows that are not sealed.
"""

from dataclasses import replace

from local_cluster import job_path, wait_for
from membership_faults import retire
from pin_faults import holdup, run_with_incidents
from scenario import PROMPT, scenario
from source_faults import load_with
from testbed import FOUNDERS, PATIENCE_S, Bed, Setup

LATE = load_with(paced={"delay_s": 4})
PAST_THE_HORIZON_S = 15


def lose_disk(bed: Bed, number: int) -> None:
    bed.wipe(number)
    bed.start(number)
    bed.go_on(1)


def lose_for_good(bed: Bed, number: int) -> None:
    bed.kill(number)
    bed.gone.add(number)


@scenario(PROMPT, load=LATE)
def disk_lost_after_adding_a_peer(bed: Bed) -> None:
    bed.peers[bed.add_peer()].wait_ready(PATIENCE_S)
    lose_disk(bed, bed.leader())


@scenario(PROMPT, load=LATE)
def disk_lost_after_restarting_all(bed: Bed) -> None:
    for number in FOUNDERS:
        bed.start(number)
        bed.peers[number].wait_ready(PATIENCE_S)
    lose_disk(bed, 0)


@scenario(PROMPT, Setup(peers=4), LATE)
def disk_lost_after_removing_a_running_peer(bed: Bed) -> None:
    bed.go_on(PAST_THE_HORIZON_S)
    retire(bed, 0)
    lose_disk(bed, 1)


@scenario(PROMPT, load=LATE)
def disk_lost_after_replacing_at_the_same_address(bed: Bed) -> None:
    bed.go_on(PAST_THE_HORIZON_S)
    for number in FOUNDERS:
        bed.wipe(number)
        bed.start(number)
        bed.peers[number].wait_ready(PATIENCE_S)


@scenario(PROMPT, load=LATE, quick=True)
def disk_lost_after_adding_a_peer_for_a_dead_one(bed: Bed) -> None:
    lose_for_good(bed, 0)
    bed.peers[bed.add_peer()].wait_ready(PATIENCE_S)
    bed.admin("remove", 0)
    lose_disk(bed, 1)


@scenario(PROMPT, Setup(peers=4), LATE)
def disk_lost_after_removing_a_dead_peer(bed: Bed) -> None:
    """No peer joins, so only `status` can tell. The others must stay ready meanwhile."""
    bed.go_on(PAST_THE_HORIZON_S)
    lose_for_good(bed, 0)
    wait_for(lambda: not bed.try_admin("remove", 0), "the removal", PATIENCE_S)
    assert all(
        bed.peers[number].get("/readyz").status == 200 for number in (1, 2)
    ), "a peer that carried on is not ready"
    bed.wait_healthy()
    lose_disk(bed, 1)


@scenario(
    replace(PROMPT, complete=False, within_s=PATIENCE_S, given_up=True, events_age_out=True), Setup(peers=5), LATE
)
def disk_lost_after_giving_up_two_peers(bed: Bed) -> None:
    for number in (3, 4):
        lose_for_good(bed, number)
    for order in ("give-up", "remove"):
        for number in (3, 4):
            wait_for(lambda: not bed.try_admin(order, number), order, PATIENCE_S)
    bed.wait_healthy()
    lose_disk(bed, 0)


@scenario(
    replace(PROMPT, events_age_out=True, reports_age_out=True),
    Setup(options=["--segment-bytes=32MB", "--report-seconds=40"]),
    LATE,
)
def disk_lost_after_draining_all_founders_together(bed: Bed) -> None:
    """Nothing is left of one job but its pin."""
    (onset,) = run_with_incidents(bed, "rare", 1)
    export = ("export", "--job=rare", f"--from={onset}", f"--to={onset}", "--out=-")
    holdup(bed, "synth", "--job=filler", "--virtual", "--workers=8", "--rate=60000", "--duration=45s")
    latest = job_path("rare", "latest")
    wait_for(lambda: all(peer.get(latest).status == 410 for peer in bed.peers), "its reports to age out", PATIENCE_S)
    pinned = holdup(bed, *export).stdout
    assert pinned, "the incident was not pinned"
    joiners = [bed.add_peer() for _ in FOUNDERS]
    bed.wait_ready()
    for number in FOUNDERS:
        bed.admin("drain", number)
    for number in FOUNDERS:
        retire(bed, number)
    for number in joiners:
        lose_disk(bed, number)
        bed.peers[number].wait_ready(PATIENCE_S)
    assert holdup(bed, *export).stdout == pinned, "the pin was lost"
