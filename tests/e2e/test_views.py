"""What the commands and the page make of each kind of verdict, of a large job, and of many jobs."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import gzip
import re
import subprocess
import time
from collections.abc import Iterator

import pytest
from browser import chromium, sees, text_of
from local_cluster import BINARY, ROOT, Cluster, Json, job_path, wait_for
from scripted_peer import JOB, NOW, ScriptedPeer, finding, named, report
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

SMALL_JOB = ("--virtual", "--seed=1", "--workers", 8, "--rate", 5000)
HOST = "flink-taskmanager-17.flink.svc"
PLACE = f"enrich 69/1000 (worker 68) in tm-17 on {HOST}"


@pytest.fixture
def peer() -> Iterator[ScriptedPeer]:
    with ScriptedPeer() as started:
        yield started


def why(peer: ScriptedPeer, *options: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, "why", "--cluster", peer.url, *options], capture_output=True, text=True)


def incident(first: int, last: int) -> Json:
    verdict = finding("slow_worker", **named(68))
    about = {"kind": "slow_worker", "culprit": "worker 68", "ongoing": False, "lost_ms": 4560}
    return {"last_culprit": "worker 5", "from": first, "to": last, "peak": first, "verdict": verdict} | about


KINDS = [
    (finding("starved"), "Starved: too little input is coming;", "The job is short of input"),
    (finding("starved", **named(68)), f"Starved: no input is coming from {PLACE}", "No input is coming from enrich"),
    (
        finding("slow_dependency", op="enrich", dependency="postgres"),
        "Slow dependency: postgres, called by enrich",
        "“enrich” is waiting for postgres",
    ),
    (finding("restarting", host="h"), "Restarting: the job keeps failing; it lost host h\n", "it lost host h"),
    (finding("unexplained"), "Unexplained: no one thing accounts for the harm; a restart is not known", "no one thing"),
    (
        finding("stalled", group=0, **named(68)),
        f"Stalled: collective 0 waits for {PLACE}",
        "A collective is waiting for enrich 69/1000 (worker 68)",
    ),
]


def test_every_new_kind_is_a_finding(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    for verdict, line, title in KINDS:
        peer.latest = report(verdict, health={"state": "stopped", "since_output_ms": 73_000})
        result = why(peer)
        assert result.returncode == 1 and result.stdout.startswith(line)
        assert "Health: stopped: no output for 73 s" in result.stdout
        page.get(peer.url)
        sees(page, "#verdict .bad h1", title)
        sees(page, "#verdict", "No output for\n73 s")


def test_health_loss_cause_culprits_notes_and_explanation(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    other = {"kind": "slow_worker", "process": "tm-3", "host": "flink-taskmanager-3.flink.svc", "cause": "slow_core"}
    note = {"kind": "skew", "cause": "more_work", "excess": 0.04} | named(900)
    verdict = finding(
        "slow_worker", cause="cpu_quota", others=[other | {"excess": 0.1}], notes=[note], frame="Db.get", **named(68)
    )
    suspects = [{"label": "tm-17's enrich", "excess": 0.31, "test": 0.62, "accused": True}]
    explanation = {"symptom": "It is slow.", "harm": 0.38, "step_ms": 40, "threshold": 0.5, "suspects": suspects}
    peer.latest = report(verdict, explanation=explanation)

    text = why(peer).stdout
    assert text.startswith(f"Slow worker: {PLACE}, and 1 more; a restart will not help\n") and "Symptom" not in text
    for words in [
        "Health: slower: throughput 62% of usual, latency 3.4x usual",
        "Lost:   38% of the job's time, 4.6 s in this incident",
        "Where:  Db.get",
        "Cause:  its CPU quota is used up",
        "slow worker: process tm-3 on flink-taskmanager-3.flink.svc; a slow CPU core; 10% of the job's time",
        "skew: enrich 901/1000 (worker 900) in tm-225",
    ]:
        assert words in text
    text = why(peer, "--explain").stdout
    assert "Symptom: It is slow." in text and "tm-17's enrich  31%     0.62  accused" in text

    page.get(peer.url)
    for words in ["62% of usual", "38% of its time", "CPU quota used up", f"tm-17\t{HOST}", "tm-3\t", "worker 900"]:
        sees(page, "#verdict", words)
    sees(page, "#explanation", "tm-17's enrich\t31%")
    assert len(page.find_elements(By.CSS_SELECTOR, "#workers rect.culprit")) == 1 + 4


def test_why_says_what_a_fix_would_gain(peer: ScriptedPeer) -> None:
    peer.latest = report(finding("skew", gain=1.6, **named(68)))
    assert "Gain:   a fix would give about 1.6x the throughput" in why(peer).stdout
    peer.latest = report(finding("slow_operator", op="enrich", more_workers=3))
    assert "Gain:   3 more workers for enrich would let it keep up" in why(peer).stdout


def test_analyze_explains_a_recorded_straggler() -> None:
    command = [str(BINARY), "analyze", str(ROOT / "tests/data/traces/flink-straggler/trace.jsonl.gz")]
    assert "Symptom:" not in subprocess.check_output(command, text=True)
    text = subprocess.check_output([*command, "--explain"], text=True)
    assert "Symptom:" in text and re.search(r"(?m)^enrich 3/4.* \d+% +\d\.\d\d +accused$", text)


def test_a_standing_finding_is_red_only_if_the_job_is_harmed(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    for state, tone in [("fine", "warn"), ("stopped", "bad")]:
        peer.latest = report(finding("skew", standing=True, **named(68)), health={"state": state})
        assert "it has been so since the job began" in why(peer).stdout
        page.get(peer.url)
        sees(page, f"#verdict .verdict.{tone}", "Skew, standing")


def test_a_refused_launch_is_not_counted_among_the_workers(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    refused = [{"worker": worker, "reason": "refused"} for worker in (0, 1005)]
    peer.latest = report({"kind": "none", "text": "", "advice": ""}, complete=False, missing=refused)
    result = why(peer)
    assert (
        result.returncode == 3
        and "PARTIAL: another launch of the job was refused as workers 0, 1005\n" in result.stdout
    )
    page.get(peer.url)
    sees(page, "#verdict .warn h1", "Events of another launch were refused")
    sees(page, "#verdict", "refused as workers 0, 1005")


def test_a_large_job_can_be_searched_and_a_host_has_figures(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.latest = report(finding("slow_network", host=HOST, share=0.6))
    page.get(peer.url)
    sees(page, ".chain a.bad", f"The network of host {HOST}")
    labels = page.execute_script("return [...document.querySelectorAll('figcaption')].map(one => one.innerText)")
    assert labels == [f"…{host}" for host in range(250)]
    source, sink = (page.find_element(By.XPATH, f"//*[local-name()='text'][.='{op}']") for op in ("source", "a-sink"))
    assert sink.location["y"] > source.location["y"]

    page.find_element(By.ID, "find").send_keys("manager-17.")
    sees(page, "#lookup", "a host with 4 workers")
    page.find_element(By.ID, "find").send_keys(Keys.ENTER)
    sees(page, "#lookup", f"Host {HOST}")
    for words in ["90% others 30%", "3× that of the same work elsewhere", "enrich 72/1000 (worker 71)"]:
        sees(page, "#lookup", words)
    page.find_element(By.ID, "find").send_keys("worker 999")
    sees(page, "#lookup", "a worker on flink-taskmanager-249")


def test_incidents_have_ends_and_pages_and_a_time_can_be_typed(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    page.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "UTC"})
    recent = [incident(NOW - 40, NOW - 1), incident(NOW - 60, NOW - 44)]
    peer.incidents = recent + [incident(NOW - 100 - 10 * i, NOW - 98 - 10 * i) for i in range(60)]
    peer.latest = report(finding("slow_worker", windows=3, **named(68)))
    page.get(peer.url)
    sees(page, "#incidents", "15 Jan, 08:16:00 to 08:16:40 UTC · 40 s · last named worker 5 · 4.6 s lost")
    wait_for(lambda: NOW - 66 in peer.windows_asked, "a report from before both incidents")
    assert peer.windows_asked == {NOW - 1, NOW - 66}
    page.find_element(By.LINK_TEXT, "Older").click()
    sees(page, "#incidents", "15 Jan, 08:05:10 to")

    for typed, shown in [("08:10", "08:10:00"), ("2027-01-15T09:11:05+01:00", "08:11:05"), (str(NOW - 7), "08:16:33")]:
        page.find_element(By.ID, "time").clear()
        page.find_element(By.ID, "time").send_keys(typed, Keys.ENTER)
        sees(page, "#clock", shown)
    links = [link.get_attribute("href") for link in page.find_elements(By.CSS_SELECTOR, "#downloads a")]
    query = f"?job={JOB}&from=%d&to={NOW - 7}"
    assert [link.split("/")[-1] for link in links] == ["reports" + query % (NOW - 7), "bundle" + query % (NOW - 12)]


def test_a_crashed_job_died_when_it_was_last_heard(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.job |= {"running": False, "fresh": False, "silent": True, "last": NOW - 30, "last_heard": NOW - 90}
    assert "went silent without ending at 2027-01-15T08:15:11Z" in why(peer).stdout
    page.get(peer.url)
    sees(page, "h1", "The job went silent 90 s ago")

    silent = [{"worker": worker, "reason": "silent"} for worker in range(1000)]
    nothing = {"complete": False, "missing": silent, "events": 0, "path": [{"kind": "input", "share": 1}]}
    peer.latest = report({"kind": "unknown", "text": "", "advice": ""}, NOW - 1, **nothing)
    peer.job |= {"running": True, "fresh": True, "last": NOW - 1}
    assert "unknown: no events came" in why(peer).stdout
    sees(page, "#path", "Unknown: no events came")
    sees(page, "#verdict", "went silent without ending at")


def test_a_job_that_failed_and_is_down_is_not_said_to_have_ended(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    peer.job |= {"running": False, "fresh": False, "failed": True, "last": NOW - 30}
    assert "The job failed, and has not come back." in why(peer).stdout
    page.get(peer.url)
    sees(page, "#verdict .bad h1", "The job failed, and has not come back")
    page.get(f"{peer.url}/#job=another")
    sees(page, "#jobs", "Failed")


def test_every_job_in_trouble_shows_on_every_view(cluster: Cluster, page: webdriver.Chrome) -> None:
    cluster.start("synth", "--job", "calm", *SMALL_JOB)
    page.get(cluster.peers[0].url)
    sees(page, "h1", "Nothing is holding the job up")
    cluster.start("synth", "--job", "part", *SMALL_JOB, "--only", "0-6", "--at", int(time.time()) + 2)
    cluster.start("synth", "--job", "slow", *SMALL_JOB, "--fault", "straggler:worker=5,factor=4,at=5s")
    sees(page, "#verdict .bad", "worker")
    for view in ["#job=calm", f"#job=calm&at={cluster.reports('calm')[0]['window']}", "#job=nope"]:
        page.get(f"{cluster.peers[0].url}/{view}")
        sees(page, "#jobs", "Slow worker: worker 5")
        sees(page, "#jobs", "part")
        wait_for(lambda: page.title.startswith(("Trouble in slow, part", "Trouble in part, slow")), "the title")
    wait_for(lambda: "Other jobs in trouble: part (" in cluster.run("top", "--job", "calm").stdout, "top to list them")


def test_the_verdict_of_a_thousand_workers_needs_few_bytes(cluster: Cluster) -> None:
    """700 kbit/s carries 175 KB in two seconds."""
    cluster.run("synth", "--job", "j", "--virtual", "--seed=1", "--workers", 1000, "--rate", 1000, "--duration", "2s")
    window = cluster.wait_for_report("j")["window"]
    path = job_path("j", f"reports?from={window}&limit=1")
    plain, packed = (cluster.peers[0].get(path, {"Accept-Encoding": coding}).body for coding in ("gzip;q=0", "gzip"))
    assert gzip.decompress(packed) == plain
    with chromium() as page:
        page.get(f"{cluster.peers[0].url}/#job=j&at={window}")
        sees(page, "#workers", "1,000 workers")
        sizes = page.execute_script("return performance.getEntries().map(one => [one.name, one.transferSize || 0])")
        assert text_of(page, "h1") and sum(dict(sizes).values()) < 120_000
