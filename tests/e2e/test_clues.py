"""Keys and stacks: from a Python job and from a trace to the commands and the page."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import json
import random
import socket
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import holdup
import pytest
from browser import sees
from local_cluster import BINARY, Cluster, Json, wait_for
from matching import wait_for_event
from selenium import webdriver
from selenium.webdriver.common.by import By
from slow_service import SlowService, places_with, stack_blocked_on

HOT_KEY = "account-5550123"
RANKS = 4
SLOW_LINE, QUICK_LINE = "<b>check</b>; all (rules.py:21)", "check (rules.py:20)"


def look_up(job: holdup.Job, number: int, port: int, barrier: threading.Barrier) -> None:
    """The last rank has four times the others' records, and three quarters of them have one key."""
    with job.worker(number) as worker, socket.create_connection(("127.0.0.1", port)) as service:
        op = job.op("look up")
        worker.sample_stacks()
        for step in range(10**6):
            keys = [f"other-{step}-{i}" for i in range(5)] + [HOT_KEY] * (15 if number == 1000 * RANKS else 0)
            worker.run(op, len(keys))
            for key in keys:
                worker.key(op, key)
                service.send(b"?")
                service.recv(1)
            worker.wait_group(op, 0, step)
            try:
                barrier.wait()
            except threading.BrokenBarrierError:
                return


@pytest.mark.parametrize("setting, label", [("", "key #1"), ("plain", HOT_KEY)])
def test_an_elastic_python_job_shows_a_key_only_if_asked(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, setting: str, label: str, live: bool
) -> None:
    def has_hot_key(keys: Json | None) -> bool:
        return bool(keys and keys["heavy"] and keys["heavy"][0]["records"] > max(10, keys["records"] / 2))

    def is_whole(report: Json) -> bool:
        keys = report["verdict"].get("keys")
        return bool(keys) and abs(keys[0]["share"] - 15 / 35) < 0.05 and "remote" in report["verdict"]

    monkeypatch.setenv("HOLDUP_LIBRARY", str(BINARY.parent / "libholdup.so.0"))
    monkeypatch.setenv("HOLDUP_KEYS", setting)
    barrier = threading.Barrier(RANKS)
    with SlowService(0.003) as service, holdup.Job("keyed", 0, cluster=cluster.address) as job:
        numbers = range(1000, 1000 * RANKS + 1, 1000)
        ranks = [threading.Thread(target=look_up, args=(job, number, service.port, barrier)) for number in numbers]
        for rank in ranks:
            rank.start()
        try:
            counted = wait_for_event(cluster, "keyed", lambda each: has_hot_key(each.get("keys")))
            verdict = cluster.wait_for_report("keyed", is_whole)["verdict"] if live else {}
            stack = stack_blocked_on(service, cluster, "keyed")
        finally:
            barrier.abort()
            for rank in ranks:
                rank.join()
    assert (counted["worker"], counted["keys"]["heavy"][0].get("key")) == (numbers[-1], HOT_KEY if setting else None)
    assert stack[0].startswith("look_up (test_clues.py:")
    if live:
        assert [key["key"] for key in verdict["keys"]] == [label] and verdict["worker"] == numbers[-1]
        assert verdict["remote"] == service.address and verdict["line"].startswith("look_up (test_clues.py:")
        assert f"{verdict['line']};remote {service.address} " in cluster.run("profile").stdout.splitlines()[0]
    places = places_with(HOT_KEY, cluster, "keyed", tmp_path)
    assert places > {"export.jsonl", "export.bundle", *["reports.json"] * live} if setting else places == set()


def traced_lines() -> Iterator[Json]:
    """From the tenth second on, rank 2 spends 40 ms more in each step, on a line of its own."""
    chance, now = random.Random(1), 1_800_000_000 * 10**9
    for step in range(600):
        lengths = [(60 if rank == 2 and step >= 500 else 20) * 10**6 + rank for rank in range(RANKS)]
        for rank, length in enumerate(lengths):
            yield {"t": now, "worker": rank, "ev": "run", "op": "check", "records": 10}
            if (into := chance.randrange(10**8)) < length:
                line = SLOW_LINE if into > 21 * 10**6 else QUICK_LINE
                stack = ["match (re.py:5)", line, *(f"call (engine.py:{depth})" for depth in range(9))]
                yield {"t": now + into, "worker": rank, "ev": "vitals", "stack": stack, "own": 1}
            yield {"t": now + length, "worker": rank, "ev": "wait", "group": 0, "seq": step}
        now += max(lengths) + 1000
    yield from ({"t": now, "worker": rank, "ev": "end"} for rank in range(RANKS))


@pytest.fixture
def trace(tmp_path: Path) -> Path:
    path = tmp_path / "trace.jsonl"
    path.write_text("".join(json.dumps(line) + "\n" for line in traced_lines()))
    return path


def test_commands_show_a_traces_line_and_profile(trace: Path) -> None:
    assert f"> {SLOW_LINE}\n" in subprocess.check_output([BINARY, "analyze", trace], text=True)
    lines = subprocess.check_output([BINARY, "profile", trace], text=True).splitlines()
    times = {line.split(";")[-2]: int(line.split()[-1]) for line in lines}
    assert times == pytest.approx({QUICK_LINE: 12_000, SLOW_LINE.replace(";", ","): 4_000}, rel=0.2)
    assert all(line.startswith("check;call (engine.py:8);") for line in lines)

    trace.write_text("".join(line for line in trace.read_text().splitlines(True) if "stack" not in line))
    refused = subprocess.run([BINARY, "profile", trace], capture_output=True, text=True)
    assert refused.returncode == 2 and "no stacks were sampled" in refused.stderr


def test_the_page_draws_the_path_as_a_flame_graph(trace: Path, tmp_path: Path, page: webdriver.Chrome) -> None:
    def width(selector: str) -> float:
        return float(page.execute_script(f"return document.querySelector('.flame {selector} rect').getBBox().width"))

    subprocess.run([BINARY, "analyze", trace, "--html", tmp_path / "page.html"], check=True, capture_output=True)
    page.get((tmp_path / "page.html").as_uri())
    sees(page, "#code .stack .bad", SLOW_LINE)
    sees(page, "#verdict", f"It is at {SLOW_LINE}.")
    labels = [text.text for text in page.find_elements(By.CSS_SELECTOR, ".flame text")]
    assert labels[:4] == ["check", "8 calls", "call (engine.py:0)", SLOW_LINE]
    assert 0.3 < width(".culprit") / width(".run") < 1 and not page.find_elements(By.CSS_SELECTOR, "#code b")

    page.set_window_size(500, 800)
    wait_for(lambda: width(".run") < 500, "the graph to fit a narrow window")
