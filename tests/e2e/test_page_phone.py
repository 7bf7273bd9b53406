"""On a phone, the page scrolls under a finger, says when it shows the past, and cuts no culprit's name."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

from collections.abc import Iterator

import pytest
from browser import sees, text_of
from local_cluster import wait_for
from scripted_peer import NOW, ScriptedPeer, finding, named, report
from selenium import webdriver

WIDTH, HEIGHT = 360, 700


@pytest.fixture
def peer() -> Iterator[ScriptedPeer]:
    with ScriptedPeer() as started:
        yield started


@pytest.fixture
def phone(page: webdriver.Chrome, peer: ScriptedPeer) -> webdriver.Chrome:
    """It shows an incident that has just begun, with the timeline in the middle of the screen."""
    metrics = {"width": WIDTH, "height": HEIGHT, "deviceScaleFactor": 1, "mobile": True}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    page.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    verdict = finding("slow_worker", **named(13))
    peer.latest = report(verdict)
    culprit = {"kind": "slow_worker", "culprit": "worker 13", "verdict": verdict}
    peer.incidents = [culprit | {"from": NOW - 3, "to": NOW - 1, "peak": NOW - 1, "ongoing": True}]
    page.get(peer.url)
    sees(page, "#health", "Raw events")
    wait_for(lambda: "worker 13" in page.page_source and text_of(page, "#timeline"), "the timeline")
    page.execute_script("document.querySelector('.chart').scrollIntoView({block: 'center'})")
    return page


def touch(page: webdriver.Chrome, *points: tuple[int, int]) -> None:
    for step, (x, y) in enumerate(points):
        event = {"type": "touchMove" if step else "touchStart", "touchPoints": [{"x": x, "y": y}]}
        page.execute_cdp_cmd("Input.dispatchTouchEvent", event)
    page.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})


def test_a_swipe_from_the_timeline_scrolls_and_stays_live(phone: webdriver.Chrome) -> None:
    before = phone.execute_script("return scrollY")
    touch(phone, *((100 + step, HEIGHT // 2 - 20 * step) for step in range(10)))
    wait_for(lambda: bool(phone.execute_script("return scrollY") > before), "the page to scroll", 10)
    assert text_of(phone, "#clock .state") == "Live"


@pytest.mark.parametrize("steps", [1, 6])
def test_a_tap_or_a_drag_shows_the_past_and_says_so_on_the_screen(phone: webdriver.Chrome, steps: int) -> None:
    touch(phone, *((100 + 20 * step, HEIGHT // 2) for step in range(steps)))
    sees(phone, "#past", "This is the past")
    box = phone.execute_script("return document.querySelector('#past').getBoundingClientRect()")
    assert 0 <= box["top"] < box["bottom"] <= HEIGHT


def test_a_label_at_the_timelines_edge_is_whole(phone: webdriver.Chrome) -> None:
    script = """const [label, chart] = ["text.incident", ".chart"].map(one => document.querySelector(one));
        return label && [label.textContent, label.getBoundingClientRect(), chart.getBoundingClientRect()]"""
    wait_for(lambda: bool(phone.execute_script(script)), "the label")
    text, label, chart = phone.execute_script(script)
    assert text.endswith("worker 13")
    assert chart["left"] <= label["left"] and label["right"] <= chart["right"] + 0.5


def test_matches_appear_on_the_screen_and_a_report_can_be_downloaded(phone: webdriver.Chrome) -> None:
    phone.find_element("id", "find").send_keys("tm-3")
    sees(phone, "#lookup", "Matches")
    assert 0 < phone.execute_script("return document.querySelector('#lookup td').getBoundingClientRect().top") < 400
    assert "report" in text_of(phone, "#downloads")


def test_the_chart_stays_under_a_finger_while_the_verdict_changes(phone: webdriver.Chrome, peer: ScriptedPeer) -> None:
    top = "return document.querySelector('.chart').getBoundingClientRect().top"
    before = phone.execute_script(top)
    for step, length in enumerate([1, 60, 1, 30, 1]):
        peer.latest = report(finding("slow_worker", **named(13), text=f"Step {step}. " * length))
        event = {
            "type": "touchMove" if step else "touchStart",
            "touchPoints": [{"x": 60 + 40 * step, "y": HEIGHT // 2}],
        }
        phone.execute_cdp_cmd("Input.dispatchTouchEvent", event)
        if step:
            sees(phone, "#verdict", f"Step {step}.")
            assert phone.execute_script(top) == pytest.approx(before, abs=3)
