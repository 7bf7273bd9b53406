"""The page, in a real browser, against a live cluster."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import json
import subprocess
import time
import urllib.parse
from pathlib import Path

from browser import sees, text_of
from local_cluster import BINARY, ROOT, Cluster, job_path, make_credentials, wait_for
from selenium import webdriver
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

MARKUP = '</script><img src=x onerror="document.title=1">/é'
SMALL_JOB = ("--virtual", "--seed=1", "--workers", 8, "--rate", 5000)


def test_it_names_a_fault_without_a_reload_and_says_when_answers_stop(cluster: Cluster, page: webdriver.Chrome) -> None:
    first, *others = cluster.peers
    page.get(first.url)
    page.execute_script("window.neverReloaded = true")
    sees(page, "h1", "No job has sent events yet")
    cluster.start("synth", "--job", MARKUP, *SMALL_JOB, "--fault", "straggler:worker=5,factor=4,at=8s")
    sees(page, "h1", "Nothing is holding the job up")
    sees(page, "h1", "Worker 5 on host-0 is slow")
    sees(page, "#verdict", "May help")
    sees(page, "#evidence", "Before")
    sees(page, "#incidents", "so far")
    wait_for(lambda: page.title == f"Slow worker · {MARKUP} · holdup", "the title of a report")

    for peer in others:
        peer.kill()
    sees(page, "#notices", f"peer {others[0].address} does not answer")
    sees(page, "h1", "The next report is waiting for")
    assert text_of(page, "#evidence") == ""

    for peer in others:
        peer.restart()
    sees(page, "h1", "Worker 5 on host-0 is slow")
    first.pause()
    sees(page, "h1", "This peer is not answering")
    first.resume()
    sees(page, "#clock", "Live")
    first.kill()
    sees(page, "h1", "This peer is not answering")
    links = [link.get_attribute("href") for link in page.find_elements(By.CSS_SELECTOR, "a")]
    assert f"{others[0].url}/#{urllib.parse.urlencode({'job': MARKUP})}" in links
    assert page.execute_script("return window.neverReloaded")


def test_a_partial_report_is_not_good_news(cluster: Cluster, page: webdriver.Chrome) -> None:
    cluster.start("synth", "--job", "part", *SMALL_JOB, "--only", "0-6", "--at", int(time.time()) + 2)
    page.get(cluster.peers[0].url)
    sees(page, "#verdict", "Nothing came in time from worker 7")
    assert page.find_elements(By.CSS_SELECTOR, "#verdict .good") == []
    assert len(page.find_elements(By.CSS_SELECTOR, "#workers rect.partial, #workers rect.culprit")) == 1
    assert cluster.run("why").returncode in (1, 3)


def test_an_incident_outlives_its_raw_events(tmp_path: Path, page: webdriver.Chrome) -> None:
    # So small a quota makes the peers pin only the slices that the analysis asks about, as they do for a large job.
    with Cluster(tmp_path / "cluster", options=["--segment-bytes", "64MB", "--incident-bytes", "20MB"]) as cluster:
        fault = "straggler:worker=5,factor=4,at=6s,until=10s"
        cluster.run("synth", "--job", "night", *SMALL_JOB, "--duration", "16s", "--fault", fault)
        cluster.wait_for_report("night", lambda report: all(worker.get("ended") for worker in report["workers"]))
        incident = json.loads(cluster.run("incidents", "--json").stdout)
        # The job takes one window to work off its backlog, and a verdict may linger for two.
        assert incident["to"] - cluster.reports("night")[0]["window"] < 10 + 3
        wait_for(lambda: b"from" in cluster.peers[0].get(job_path("night", "pins")).body, "the onset to be pinned")
        # A larger job of another name would give up its own events first.
        filler = cluster.start("synth", "--job", "night", "--virtual", "--seed=1", "--workers", 12)
        unpinned = ("--job", "night", "--from", incident["to"] + 2, "--out", tmp_path / "late.bundle")
        wait_for(lambda: "aged out" in cluster.run("export", *unpinned).stderr, "raw events to age out", 120)
        filler.terminate()

        cluster.peers[2].kill()
        for peer in cluster.peers[:2]:
            bundle = tmp_path / "onset.bundle"
            during = ("--from", incident["from"], "--to", incident["to"])
            assert cluster.run("export", "--cluster", peer.url, "--job=night", *during, "--out", bundle).returncode == 0
            assert cluster.run("replay", bundle).returncode == 0
            assert "Slow worker: worker 5" in cluster.run("analyze", bundle).stdout

        page.get(cluster.peers[0].url + "/#job=night")
        sees(page, "#incidents", "Bundle")
        page.find_element(By.LINK_TEXT, "Worker 5 on host-0 is slow").click()
        sees(page, "h1", "Worker 5 on host-0 is slow")
        sees(page, "#clock", "Back to live")
        sees(page, "#trace", "the culprit")

        page.find_element(By.CSS_SELECTOR, ".chart").send_keys(Keys.HOME, *[Keys.ARROW_RIGHT] * 2)
        first = cluster.reports("night")[0]["window"]
        wait_for(lambda: page.current_url.endswith(f"at={first + 2}"), "the address to follow the keys")
        sees(page, "h1", "Nothing is holding the job up")
        page.find_element(By.CSS_SELECTOR, ".hosts").send_keys(*[Keys.ARROW_RIGHT] * 3)
        sees(page, "#evidence", "Worker 2 beside comparable ones")

        chart = page.find_element(By.CSS_SELECTOR, ".chart")
        ActionChains(page).click_and_hold(chart).move_by_offset(chart.size["width"] // 2 - 2, 0).release().perform()
        last = cluster.reports("night")[-1]["window"]
        wait_for(lambda: f"at={last}" in page.current_url, "the address to follow the pointer")

        page.get(cluster.peers[0].url + "/#job=night&at=5")
        sees(page, "#verdict", "reports run from")
        page.get(cluster.peers[0].url + "/#" + urllib.parse.urlencode({"job": MARKUP}))
        sees(page, "#verdict", "The cluster has night")


def test_with_credentials_the_reader_token_is_the_password(tmp_path: Path, page: webdriver.Chrome) -> None:
    credentials = make_credentials(tmp_path / "credentials")
    token = (credentials / "reader" / "reader.token").read_text().strip()
    page.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})  # it does not know the authority
    with Cluster(tmp_path / "cluster", credentials=credentials) as cluster:
        page.get(cluster.peers[0].url.replace("://", f"://anyone:{token}@"))
        sees(page, "h1", "No job has sent events yet")


def test_the_standalone_page_keeps_names_as_text_and_fits_a_phone(tmp_path: Path, page: webdriver.Chrome) -> None:
    lines = (ROOT / "tests/data/examples/ping-pong.jsonl").read_text().splitlines()
    events = [event | ({"op": MARKUP} if "op" in event else {}) for event in map(json.loads, lines)]
    events.append({"worker": 0, "ev": "name", "name": MARKUP, "process": MARKUP, "host": MARKUP})
    html = tmp_path / "page.html"
    trace = "".join(json.dumps(event) + "\n" for event in events)
    subprocess.run([BINARY, "analyze", "-", "--job", MARKUP, "--html", html], input=trace, text=True, check=True)

    phone = {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": True}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    page.get(html.as_uri())
    sees(page, "#path", MARKUP)
    sees(page, "#workers", MARKUP)
    assert page.find_elements(By.TAG_NAME, "img") == []
    assert page.execute_script("return document.documentElement.scrollWidth") <= phone["width"]


def test_a_stall_is_no_wait_for_input_and_a_name_cannot_reverse_it(tmp_path: Path, page: webdriver.Chrome) -> None:
    start = 1_800_000_000 * 10**9
    events: list[dict[str, object]] = [{"worker": 0, "ev": "name", "host": "a\u202e\x1b"}]
    for worker in (0, 1):
        events.append({"t": start, "worker": worker, "ev": "run", "op": "join"})
        events.append({"t": start + 1000, "worker": worker, "ev": "wait", "on": 1 - worker})
        events.append({"t": start + 5 * 10**9 - 1, "worker": worker, "ev": "end"})
    html = tmp_path / "page.html"
    trace = "".join(json.dumps(event) + "\n" for event in events)
    terminal = subprocess.check_output([BINARY, "analyze", "-", "--html", html], input=trace, text=True)
    assert "nothing is running" in terminal and "waiting for input" not in terminal

    page.get(html.as_uri())
    sees(page, "#path", "Nothing is running")
    sees(page, "#workers", r"a\u202e\u001b")
