"""Recordings of real programs, and of two simulated ones, that are easy to judge wrongly."""

import functools
import json
import subprocess

from local_cluster import BINARY, ROOT, Json
from watch import ACCUSATIONS


@functools.cache
def reports_of(name: str) -> list[Json]:
    """One for each second."""
    (recording,) = (ROOT / "tests/data/traces" / name).glob("trace.*")
    out = subprocess.run([BINARY, "analyze", recording, "--json"], capture_output=True, check=True, timeout=120).stdout
    return [json.loads(line) for line in out.splitlines()]


def verdicts_of(name: str) -> list[Json]:
    return [report["verdict"] for report in reports_of(name)]


def test_fewer_watermarks_are_not_more_work_for_each() -> None:
    """The healthy job SqlWindows, whose timers drift until half as many watermarks come out."""
    assert {verdict["kind"] for verdict in verdicts_of("flink-sql-windows")} == {"none"}


# An interval join in Flink SQL, flat out on three TaskManagers. Its timers do much of its work, which no record counts.
# From the eighth second, 60% of one input have a key that matches nothing, and go to worker 15.
def test_no_restart_is_advised_beside_a_hot_key_in_sql() -> None:
    assert not any(verdict.get("restart_helps") for verdict in verdicts_of("flink-sql-hot-key"))


def test_no_machine_is_accused_beside_a_hot_key_in_sql() -> None:
    for verdict in verdicts_of("flink-sql-hot-key"):
        assert verdict["kind"] not in ACCUSATIONS or (verdict["kind"], verdict.get("worker")) == ("skew", 15), verdict


# Other subtasks take more records than worker 15 until its fourteenth second, but its senders wait for it alone.
def test_a_hot_key_in_sql_is_named() -> None:
    verdicts = verdicts_of("flink-sql-hot-key")
    assert {(verdict["kind"], verdict.get("worker")) for verdict in verdicts[10:]} == {("skew", 15)}
    assert all(verdict.get("second", verdict)["op"].startswith("IntervalJoin") for verdict in verdicts[10:])


def test_a_hot_key_that_costs_no_input_stays_a_lead() -> None:
    """The key matches nothing, so fewer rows come out. But the job works through more records than it did before."""
    reports = reports_of("flink-sql-hot-key")
    records = [report["health"]["records"] for report in reports]
    assert min(sum(records[first : first + 6]) for first in range(8, 25)) > sum(records[2:8])
    assert not any(report["verdict"].get("confirmed") for report in reports)


def test_a_job_that_a_hot_key_has_slowed_is_not_fine() -> None:
    """The fault's first second is no slower than the two before it."""
    reports = reports_of("flink-sql-hot-key")
    assert reports[8]["health"]["records"] > max(report["health"]["records"] for report in reports[6:8])
    for report in reports[9:]:
        assert report["health"]["state"] == "slower" or report["health"]["throughput"] > 0.85, report["health"]


def test_a_rival_beside_a_join_in_sql_is_named_within_four_seconds() -> None:
    """The same job. From its seventh second, two other processes share the core of tm-2."""
    assert {verdict.get("process") for verdict in verdicts_of("flink-sql-rival")[10:]} == {"tm-2"}


# Healthy hpcc on four cores of its own, in HPL. Its ranks poll between pieces of work, so their runs are unlike.
def test_no_rank_of_healthy_hpcc_is_accused() -> None:
    assert not any(verdict["kind"] in ACCUSATIONS for verdict in verdicts_of("hpcc-solve"))


def test_a_rank_that_is_no_busier_is_not_slow() -> None:
    assert {verdict["kind"] for verdict in verdicts_of("hpcc-solve-end")} == {"none"}


# FraudScoring and Shipments on two TaskManagers. From the 11th and the 13th second, tm-1 gets no buffers from tm-2. A
# sender has credit for only a few, and then records no more sends. Their receivers go on until a checkpoint's barrier.
def test_a_quiet_partition_starves_aligned_sources() -> None:
    """Orders on Flink 2.2, with aligned watermarks. A partition of worker 1 goes quiet in the ninth second."""
    verdicts = verdicts_of("flink-aligned-quiet-partition")
    assert {verdict["kind"] for verdict in verdicts[:8]} == {"none"}
    assert {(verdict["kind"], verdict.get("worker")) for verdict in verdicts[10:28]} == {("starved", 1)}


def test_a_cut_is_neither_a_hot_key_nor_a_quiet_source() -> None:
    assert {verdict["kind"] for verdict in verdicts_of("flink-cut")[12:23]} <= {"stalled", "unexplained"}


def test_a_cut_that_idles_half_of_a_stage_gets_no_all_clear() -> None:
    for verdict in verdicts_of("flink-cut-quiet")[13:25]:
        assert verdict["kind"] == "stalled" and verdict["from"] in (2, 3) and verdict["to"] in (4, 5), verdict


def test_a_slow_card_is_named_in_its_fourth_window() -> None:
    assert verdicts_of("slow-card-in-a-ring")[13]["kind"] == "slow_network"


# From the twelfth second, rank 0 saves for 2 s after every 20 steps while the others wait.
def test_saves_that_recur_are_named() -> None:
    assert {verdict.get("op") for verdict in verdicts_of("one-rank-saves")[16:29]} == {"save_checkpoint"}


def test_the_first_save_is_named_until_the_second() -> None:
    assert {verdict.get("op") for verdict in verdicts_of("one-rank-saves")[14:16]} == {"save_checkpoint"}


def test_a_large_partition_is_named_though_the_throughput_hardly_shows_it() -> None:
    """Spark queries of 0.6 s. A straggler ends in the nineteenth second, and 60% of the rows then have one key."""
    verdicts = verdicts_of("spark-hot-key-after-straggler")
    assert {(verdict["kind"], verdict.get("partition")) for verdict in verdicts[22:]} == {("skew", 1)}
    assert not any(verdict.get("restart_helps") for verdict in verdicts[22:])


def test_planned_work_is_neither_a_stop_nor_a_straggler_from_its_first_time() -> None:
    """DDP on three hosts. All ranks evaluate for 8 s, and later rank 0 saves for 3 s and uploads for 4 s."""
    reports = reports_of("ddp-planned-work")[:-1]
    assert {(report["health"]["state"], report["verdict"]["kind"]) for report in reports} == {("fine", "none")}
    named = [report["health"].get("planned", {}).get("name") for report in reports]
    assert (named[15], named[25], named[34], named[50]) == ("evaluation", None, "checkpoint", "upload")
