"""The page's links lead where they say, and it agrees with the commands."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import re
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from browser import sees, text_of
from local_cluster import BINARY, ROOT, Cluster, Json, wait_for
from scripted_peer import JOB, NOW, ScriptedPeer, finding, named, report
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys


@pytest.fixture
def peer() -> Iterator[ScriptedPeer]:
    with ScriptedPeer() as started:
        yield started


def test_a_file_opens_at_the_commands_verdict_and_has_an_end(tmp_path: Path, page: webdriver.Chrome) -> None:
    html = tmp_path / "page.html"
    for name in ("flink-hot-key", "lammps-straggler", "flink-straggler"):
        trace = ROOT / f"tests/data/traces/{name}/trace.jsonl.gz"
        said = subprocess.check_output([BINARY, "analyze", trace, "--html", html], text=True)
        (opens_at,) = re.findall(r'"opens_at":(\d+)', html.read_text())
        assert time.strftime("%FT%TZ (the most telling window)", time.gmtime(int(opens_at))) in said

    page.get(html.as_uri())
    sees(page, "#verdict", "From a file")
    chart = page.find_element(By.CSS_SELECTOR, ".chart")
    last = chart.get_attribute("aria-valuemax")
    chart.send_keys(Keys.HOME, Keys.END)
    wait_for(lambda: f"at={last}" in page.current_url, "the last second", 10)
    sees(page, "#verdict", "From a file")


def test_a_link_names_the_job_that_the_page_chose(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.other_jobs = [peer.job | {"job": "healthy"}]
    peer.job |= {"kind": "slow_worker", "culprit": "worker 68", "health": "slower"}
    peer.latest = report(finding("slow_worker", **named(68)))
    peer.status["peers"] = [{"address": "b:1", "live": False}]
    page.get(peer.url)
    sees(page, "#health", "b:1")
    page.find_element(By.LINK_TEXT, "tm-17").click()
    wait_for(lambda: "process=tm-17" in page.current_url, "the address to follow")
    assert f"job={JOB}" in page.current_url

    page.get(peer.url + "/#")
    peer.shutdown()
    sees(page, "#verdict", "Any other peer")
    assert f"job={JOB}" in str(page.find_element(By.LINK_TEXT, "b:2").get_attribute("href"))


def test_an_objective_that_is_not_met_is_no_all_clear(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    calm = report({"kind": "none", "text": "Nothing stands out.", "advice": ""})
    backlog = {"name": "backlog", "limit": 10, "value": None, "met": None, "note": "untold"}
    latency = {"name": "latency", "limit": 2, "value": 3.5, "met": False, "breached_s": 12}
    for objectives, words in (([backlog], "backlog cannot be checked"), ([latency], "Breached for 12 s: 3.5 s")):
        peer.latest = calm | {"objectives": objectives, "bad_settings": {"labels": ["<b>x</b>: bad"]}}
        page.get("about:blank")
        page.get(peer.url)
        sees(page, "#verdict", words)
        sees(page, "#verdict", "Ignored in HOLDUP_LABELS: <b>x</b>: bad")
        assert "Nothing is holding" not in text_of(page, "#verdict")


def test_events_are_offered_only_while_a_bundle_can_be_made(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.status["segments"] = {"bytes": 99, "budget_bytes": 100}
    for age, offered in ((30, True), (55, False)):
        page.get("about:blank")
        page.get(f"{peer.url}/#job={JOB}&at={NOW - age}")
        sees(page, "#health", "Raw events")
        sees(page, "#downloads", "report")
        assert ("events" in text_of(page, "#downloads")) == offered


def test_a_verdict_from_before_a_delay_does_not_return_as_live(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    page.get(peer.url)
    sees(page, "#clock", "Live")
    peer.job |= {"overdue": True}
    sees(page, "#verdict", "The next report is waiting")
    peer.hangs_on = "reports"
    peer.job |= {"overdue": False, "last": NOW}
    sees(page, "#verdict", "Reading the report")


def test_a_silent_job_whose_reports_have_ended_is_gone(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.job |= {"silent": True, "fresh": False, "last_heard": NOW - 70}
    page.get(peer.url)
    sees(page, "#verdict", "The job went silent")


def test_a_day_that_does_not_exist_is_refused(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    page.get(peer.url)
    sees(page, "#clock", "Live")
    field = page.find_element(By.ID, "time")
    field.send_keys("2027-02-30", Keys.ENTER)
    assert "Give 14:05" in str(field.get_attribute("validationMessage"))
    field.clear()
    field.send_keys("2027-02-28 10:00", Keys.ENTER)
    wait_for(lambda: "at=" in page.current_url, "a real day to be taken")


def test_a_job_that_has_just_begun_is_not_overdue(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.job |= {"overdue": True, "starting": True, "waiting_for": "its first events"}
    page.get(peer.url)
    sees(page, "#verdict", "has just begun")
    assert "overdue" not in text_of(page, "body").lower()


def test_a_relaunch_brings_back_neither_the_old_verdict_nor_its_age(cluster: Cluster) -> None:
    def job() -> Json:
        return dict(cluster.peers[0].get("/api/v1/jobs").json()["jobs"][0])

    def launch(*options: str) -> None:
        old = job()
        cluster.start("synth", "--job=j", "--virtual", "--seed=1", "--rate=2000", "--duration=2s", *options)
        while (now := job())["last"] == old["last"]:
            assert not now["running"] or now["overdue"], "the old run's report stands for the new one"
            assert "behind" not in str(cluster.peers[0].get("/api/v1/status").json()["problems"])
            time.sleep(0.02)
        wait_for(lambda: not job()["running"], "the job's end")

    cluster.run("synth", "--job=j", "--virtual", "--seed=1", "--workers=4", "--rate=2000", "--duration=2s")
    wait_for(lambda: not job()["running"], "the job's end")
    launch("--workers=3")
    wait_for(lambda: not job()["fresh"], "its last report to grow old")
    launch("--workers=2")


def test_events_that_earlier_reports_missed_are_told_of(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.latest |= {"missed": [2, 5]}
    page.get(peer.url)
    sees(page, "#verdict", "Earlier reports missed events of workers 2, 5")
    why = subprocess.run([BINARY, "why", "--cluster", peer.url], capture_output=True, text=True)
    assert "earlier reports missed events of workers 2, 5" in " ".join(why.stdout.split()), why


def test_a_lead_is_called_one_and_no_loss_stands_beside_good_health(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.latest = report(finding("slow_worker", confirmed=False, **named(68)), health={"state": "fine"})
    page.get(peer.url)
    sees(page, "#verdict", "not confirmed")
    assert "Too early to tell" in text_of(page, "#verdict")
    assert "Losing" not in text_of(page, "#verdict")


def test_the_page_and_the_command_say_what_a_loss_is_a_part_of(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    health = {"state": "slower", "throughput": 1.08, "latency": 10, "loss_of": "latency"}
    evidence = [{"measure": "ns_per_record", "value": 3000, "typical": 0, "past": 1000}]
    verdict = finding("slow_operator", op="enrich", excess=0.9, evidence=evidence)
    peer.latest = report(verdict, health=health, explanation={"symptom": "It is late.", "harm": 0.9})
    page.get(peer.url)
    sees(page, "#verdict", "90% of its latency")
    assert "108% of usual" in text_of(page, "#verdict")
    assert "of its time" not in str(page.find_element(By.TAG_NAME, "main").get_attribute("textContent"))
    why = subprocess.run([BINARY, "why", "--explain", "--cluster", peer.url], capture_output=True, text=True).stdout
    assert why.count("90% of the job's latency") == 2 and "90% of the job's time" not in why, why
    assert "time per record" in why and "against 0" not in why, why


def test_a_process_shows_the_pace_of_its_slowest_worker(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.latest = report(finding("slow_worker", **named(13)))
    peer.latest["workers"][13]["ns_per_record"] = 4000
    page.get(f"{peer.url}/#job={JOB}&process=tm-3")
    sees(page, "#lookup dl", "4× that of the same work elsewhere, in enrich 14/1000")


def test_a_search_in_an_ended_job_reads_its_last_report(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.job |= {"running": False, "fresh": False, "last": NOW - 100}
    page.get(peer.url)
    sees(page, "h1", "The job ended")
    page.find_element(By.ID, "find").send_keys("tm-17")
    sees(page, "#lookup", "tm-17")
    sees(page, "#verdict", "Not live")


def test_the_second_of_an_early_answer_says_that_its_report_is_coming(
    peer: ScriptedPeer, page: webdriver.Chrome
) -> None:
    peer.job["last"] = NOW - 7
    page.get(f"{peer.url}/#job={JOB}&at={NOW - 2}")
    sees(page, "h1", "is still to come")
    peer.job["last"] = NOW - 2
    sees(page, "#verdict", "The text.")


def test_no_worker_has_most_of_the_path_when_all_are_missing(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    missing = [{"worker": number, "reason": "silent"} for number in range(1000)]
    peer.latest = report({"kind": "unknown"}, events=0, complete=False, missing=missing, health={"state": "unknown"})
    page.get(peer.url)
    sees(page, "#workers", "workers")
    assert text_of(page, "#evidence") == ""


@pytest.mark.parametrize("before", [{"ended": True}, {"silent": True, "last_heard": NOW - 9}], ids=["ended", "killed"])
def test_a_relaunchs_early_answer_replaces_the_last_launchs_state(
    peer: ScriptedPeer, page: webdriver.Chrome, before: Json
) -> None:
    peer.job |= {"last": NOW - 7, "generation": 1, **before}
    peer.early = report(finding("none"), early=True, generation=2, health={"state": "fine"})
    page.get(peer.url)
    sees(page, "h1", "Nothing is holding the job up")
    assert "crashed" not in text_of(page, "#verdict")
    assert text_of(page, "#job").strip() == JOB
    why = subprocess.run([BINARY, "why", "--cluster", peer.url], capture_output=True, text=True)
    assert "EARLY" in why.stdout and not re.search("crashed|ended", why.stdout), why


def test_a_standing_finding_has_lost_nothing_and_the_job_is_not_accused(
    peer: ScriptedPeer, page: webdriver.Chrome
) -> None:
    verdict = finding("slow_worker", standing=True, lost_ms=13_000, **named(68))
    whole = {"kind": "unexplained", "label": "the whole job", "excess": 0.4, "test": 1, "accused": True}
    explanation = {"symptom": "It is as ever.", "threshold": 1, "suspects": [whole]}
    peer.latest = report(verdict, health={"state": "fine"}, explanation=explanation)
    span = {"from": NOW - 30, "to": NOW - 1, "peak": NOW - 2, "ongoing": True, "kind": "slow_worker"}
    peer.incidents = [{**span, "culprit": "worker 68", "verdict": verdict, "standing": True, "lost_ms": 13_000}]
    page.get(peer.url)
    sees(page, "#incidents", "standing")
    sees(page, "#explanation", "the whole job")
    assert "13 s" not in text_of(page, "#incidents") + text_of(page, "#explanation")
    assert "Accused" not in text_of(page, "#explanation")
    why = subprocess.run([BINARY, "why", "--explain", "--cluster", peer.url], capture_output=True, text=True)
    assert re.search("the whole job.*harmed", why.stdout), why
