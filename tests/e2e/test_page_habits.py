"""The page explains its terms, and its history, theme, times and downloads behave as on any page."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

from collections.abc import Iterator

import pytest
from browser import sees, text_of
from local_cluster import wait_for
from scripted_peer import NOW, ScriptedPeer, finding, named, report
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys


@pytest.fixture
def peer(page: webdriver.Chrome) -> Iterator[ScriptedPeer]:
    with ScriptedPeer() as started:
        started.latest = report(finding("slow_worker", **named(68), standing=True, gain=1.6))
        started.status["ledger"] = "voting"
        page.get(started.url)
        sees(page, "#health", "voting")
        yield started


def go_to(page: webdriver.Chrome, text: str) -> None:
    field = page.find_element(By.ID, "time")
    field.clear()
    field.send_keys(text, Keys.ENTER)


@pytest.mark.parametrize("zone", ["UTC", "Europe/Paris", "Asia/Kolkata", "America/Los_Angeles"])
def test_go_to_takes_the_pages_own_times_and_now(peer: ScriptedPeer, page: webdriver.Chrome, zone: str) -> None:
    page.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": zone})
    page.get(f"{peer.url}/?zone#at={NOW - 500}")
    sees(page, "#clock", "Jan")
    shown = text_of(page, "#clock a")
    go_to(page, "now")
    wait_for(lambda: "at=" not in page.current_url and text_of(page, "#clock .state") == "Live", "the present")
    go_to(page, shown)
    wait_for(lambda: f"at={NOW - 500}" in page.current_url, shown)


def test_back_undoes_a_move(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    go_to(page, "5m")
    wait_for(lambda: "at=" in page.current_url, "the past")
    page.back()
    sees(page, "#clock .state", "Live")


def test_the_theme_is_remembered(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    page.find_element(By.ID, "theme").click()
    page.refresh()
    sees(page, "#verdict", "worker 68")
    assert page.execute_script("return getComputedStyle(document.documentElement).colorScheme") == "dark"


def test_a_tap_explains_a_term_where_it_stands(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    for term, meaning in {"standing": "since the job began", "Critical path": "wait for", "Ledger": "voting"}.items():
        word = page.find_element(By.XPATH, f"//dfn[text()='{term}']")
        word.click()
        assert meaning in page.execute_script("return getComputedStyle(arguments[0], '::after').content", word)


def test_the_first_card_has_the_worse_measure_and_the_gain(peer: ScriptedPeer, page: webdriver.Chrome) -> None:
    sees(page, "#verdict .facts", "62% of usual")
    assert "Latency" not in text_of(page, "#verdict") and "1.6× faster" in text_of(page, "#verdict .facts")
    health = {"state": "slower", "throughput": 1, "latency": 3.4}
    peer.latest = report(finding("slow_operator", op="enrich", more_workers=3), health=health)
    page.refresh()
    sees(page, "#verdict .facts", "3.4× usual")
    assert "3 more workers" in text_of(page, "#verdict .facts")
