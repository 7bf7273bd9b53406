"""Headless Chromium, for the tests and the benchmark of the page."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import contextlib
import os
import shutil
from collections.abc import Iterator

from local_cluster import wait_for
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

FLAGS = "headless disable-gpu disable-quic no-first-run disable-background-networking disable-component-update".split()


@contextlib.contextmanager
def chromium() -> Iterator[webdriver.Chrome]:
    options = webdriver.ChromeOptions()
    for flag in [*FLAGS, "disable-sync", "window-size=1320,900", *(["no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options) as driver:
        yield driver


def text_of(driver: webdriver.Chrome, selector: str) -> str:
    """What a user sees of the first element that matches; empty if it is hidden or absent."""
    script = "const e = document.querySelector(arguments[0]); return e && e.checkVisibility() ? e.innerText : ''"
    return str(driver.execute_script(script, selector))


def sees(page: webdriver.Chrome, selector: str, words: str) -> None:
    wait_for(lambda: words.lower() in text_of(page, selector).lower(), f"{words!r} in {selector}")
