"""Recordings in which a measure was wrong, or still is. journal/measures-of-real-programs.md tells of them."""

import pytest
import scoring
from local_cluster import ROOT
from test_open_drills import open_bug
from test_recorded_programs import reports_of, verdicts_of


def marks_of(drill: str) -> scoring.Marks:
    return scoring.grade(ROOT / "tests/data/drills" / drill)


def test_a_hot_key_that_overruns_one_worker_is_not_its_stages_fault() -> None:
    """The synthetic job on eight workers. From the sixteenth second, worker 3 gets more records than it can take."""
    reports = reports_of("synth-hot-key")[16:]
    assert {(report["verdict"]["kind"], report["verdict"].get("worker")) for report in reports} == {("skew", 3)}
    assert {report["suspects"][0].get("worker") for report in reports} == {3}


def test_sparks_first_tasks_are_not_compared_with_its_start() -> None:
    assert not marks_of("spark-kmeans-flat-out-1").false_findings


def test_a_rival_is_named_though_the_other_executors_have_finished_their_tasks() -> None:
    (rival,) = (mark for mark in marks_of("spark-kmeans-flat-out-1").faults if mark.fault["name"] == "rival")
    assert rival.named_s < 3


def test_a_stage_that_a_fault_has_kept_waiting_is_no_other_work() -> None:
    """The drill `parcels`. From its 97th second, a slow database holds each step in one stage for far longer."""
    verdicts = verdicts_of("spark-long-steps-slow-database")
    assert {verdict["kind"] for verdict in verdicts[97:116]} == {"slow_operator"}


# The drill `patients`, flat out. Other work crowds its cores in seconds 38 and 39. Its database is slow from 72 to 92,
# and its notes are longer from 113 to 133.
def test_a_short_wait_for_cores_does_not_make_a_stages_later_faults_a_habit() -> None:
    reports = reports_of("flink-crowded-then-slow")
    assert {report["health"]["state"] for report in reports[73:92] + reports[113:133]} == {"slower"}


# This is 1313 too.
@open_bug(1654)
def test_no_restart_is_advised_as_a_slow_database_recovers() -> None:
    assert not any(verdict.get("restart_helps") for verdict in verdicts_of("flink-crowded-then-slow")[72:100])


# The drill `logins`, healthy and flat out, with buffer debloating.
@open_bug(1435)
def test_buffers_that_drain_at_the_start_are_no_loss() -> None:
    assert all(report["health"]["state"] != "slower" for report in reports_of("flink-debloating-start"))


@open_bug(1310)
def test_no_worker_is_named_while_its_jvm_warms_up() -> None:
    assert all(verdict["kind"] != "slow_worker" for verdict in verdicts_of("flink-debloating-start"))


@open_bug(1504)
def test_a_stream_whose_throughput_only_rises_has_no_finding_at_its_start() -> None:
    assert not marks_of("stock-waves-8103").false_findings


@open_bug(1525)
def test_the_gain_of_a_spark_job_that_is_getting_faster_is_within_15_percent() -> None:
    (mark,) = marks_of("screening-flat-out-15209").faults
    assert mark.gain == pytest.approx(mark.true_gain, rel=0.15)


@open_bug(1185)
def test_a_ranks_first_unmarked_save_is_no_harm() -> None:
    assert {report["health"]["state"] for report in reports_of("one-rank-saves")[12:16]} == {"fine"}
