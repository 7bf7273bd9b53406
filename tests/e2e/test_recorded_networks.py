"""Real programs on three or four hosts, with real faults in the network between them. The answers are model-labelled.

The DDP job uses Gloo. Where its links are full, every card carries 600 Mbit/s, and two of its four hosts share a core.
"""

import pytest
from local_cluster import Json
from test_recorded_programs import verdicts_of

IN_NETWORK = ("slow_network", "slow_link")
# The recording, the second in which its fault begins, the first from which it is named, and the place.
FAULTS = [
    ("ddp-slow-card", 9, 11, "machine2"),  # what it sends is limited to 300 Mbit/s
    ("ddp-loss-into-a-host", 7, 10, "machine3"),  # 10%
    ("ddp-slow-everywhere", 8, 10, ""),  # every card is limited to 300 Mbit/s
    ("ddp-full-links-slow-card", 20, 26, "machine4"),  # what it sends is limited to 150 Mbit/s
    ("ddp-full-links-lossy-pair", 8, 11, "machine2 machine3"),  # 10% each way
    ("flink-slow-card", 11, 14, "machine1"),  # what it receives is limited to 30% of what it was
    ("flink-loss-into-a-host", 22, 29, "machine2"),  # 20%
    ("spark-slow-card", 21, 25, "machine2.holdup.test"),  # its tasks block, and the others wait for its shuffle files
    ("dask-slow-card", 20, 25, "machine3.holdup.test"),  # TCP backs off for seconds, so the scheduler has no answers
]


def hosts_in(verdict: Json) -> str:
    return " ".join(sorted(verdict[field] for field in ("host", "from_host", "to_host") if field in verdict))


@pytest.mark.parametrize(("name", "onset", "named", "place"), FAULTS)
def test_the_place_is_named_and_no_other_network_is(name: str, onset: int, named: int, place: str) -> None:
    verdicts = verdicts_of(name)[:-1]  # The recording stops within the last.
    assert not any(verdict["kind"] in IN_NETWORK for verdict in verdicts[:onset])
    assert {(verdict["kind"] in IN_NETWORK, hosts_in(verdict)) for verdict in verdicts[named:]} == {(True, place)}
    assert verdicts[-1]["confirmed"] and not verdicts[-1]["restart_helps"]


def test_a_host_that_acknowledges_late_for_lack_of_cpu_has_no_slow_network() -> None:
    """From the ninth second, a rival takes three quarters of the core of machine2."""
    verdicts = verdicts_of("ddp-rival")[:-1]
    assert not any(verdict["kind"] in IN_NETWORK for verdict in verdicts)
    assert (verdicts[-1]["kind"], verdicts[-1]["host"]) == ("slow_worker", "machine2")


@pytest.mark.parametrize("name", ["spark-slow-card", "dask-slow-card"])
def test_a_round_trip_is_not_told_as_a_loss(name: str) -> None:
    """A full queue both delays and drops packets, so the windows take turns at showing each."""
    told = {
        (verdict["evidence"][0]["measure"], "TCP loses" in verdict["text"])
        for verdict in verdicts_of(name)
        if verdict["kind"] in IN_NETWORK
    }
    assert told == {("round_trip_us", False), ("lost_per_mille", True)}


def test_a_fetch_from_a_process_that_stands_still_is_put_down_to_that_process() -> None:
    """A task on machine3 waits for the executor on machine2, whose signs show it stopped from the 35th second."""
    verdicts = verdicts_of("spark-frozen-server")[34:-1]
    assert {(v["kind"], v["host"], v["cause"]) for v in verdicts} == {("slow_worker", "machine2.holdup.test", "paused")}


def test_credits_that_come_late_are_no_delay_of_the_way_back() -> None:
    """Four workers of `holdup synth`. From the fifth second, what worker 3 sends to worker 1 takes 430 ms more."""
    verdicts = verdicts_of("synth-link-with-credits")[6:-1]
    assert {(verdict["kind"], verdict["from"], verdict["to"]) for verdict in verdicts} == {("slow_link", 3, 1)}
