"""No command and no view of the page gives an old verdict, or another second's, as the present."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import re
import signal
import time
from collections.abc import Callable
from subprocess import CompletedProcess

from browser import sees, text_of
from local_cluster import Cluster, wait_for
from selenium import webdriver
from selenium.webdriver.common.by import By

SMALL_JOB = ("--virtual", "--seed=1", "--workers", 8, "--rate", 5000)


def why_once(cluster: Cluster, wanted: Callable[[CompletedProcess[str]], bool]) -> CompletedProcess[str]:
    return wait_for(lambda: why if wanted(why := cluster.run("why")) else None, "the answer of why")


def test_an_overdue_report_takes_the_verdicts_place(cluster: Cluster, page: webdriver.Chrome) -> None:
    job = (*SMALL_JOB, "--at", int(time.time()) + 2, "--fault", "straggler:worker=7,factor=4,at=5s")
    cluster.start("synth", "--job", "j", *job, "--only", "0-6")
    last_worker = cluster.start("synth", "--job", "j", *job, "--only", 7)
    page.get(cluster.peers[0].url)
    sees(page, "#incidents", "so far")

    # Its telemetry is late, and not lost: the process is stopped for less than the grace. It is the culprit's own,
    # so there is no early answer either.
    last_worker.send_signal(signal.SIGSTOP)
    waits = "the next report is waiting for events from worker 7 (tm-1 on host-0)"
    why = why_once(cluster, lambda result: result.stdout.startswith(f"Cannot tell: {waits}\n"))
    top = cluster.run("top").stdout
    sees(page, "h1", waits)
    shown = text_of(page, "#verdict") + text_of(page, "#evidence"), text_of(page, "#incidents")
    last_worker.send_signal(signal.SIGCONT)

    assert why.returncode == 3 and "Slow worker" not in why.stdout
    assert top.splitlines()[2] == f"Cannot tell: {waits}" and "ongoing" not in top
    assert "Worker 7" not in shown[0] and "so far" not in shown[1]
    wait_for(lambda: cluster.run("why").returncode == 1, "the answer to come back")


def test_reports_that_come_late_but_steadily_are_not_overdue(cluster: Cluster) -> None:
    cluster.start("synth", "--job", "j", *SMALL_JOB, "--delay", "4s")
    assert float(re.findall(r"\(([\d.]+) s ago", why_once(cluster, lambda why: why.returncode == 0).stdout)[0]) > 3


def test_a_range_is_not_all_clear_until_all_of_it_is_reported(cluster: Cluster) -> None:
    cluster.start("synth", "--job", "j", *SMALL_JOB, "--delay", "4s")
    why_once(cluster, lambda why: why.returncode == 0)
    last = cluster.reports("j")[-1]["window"]
    for first in last + 3, last:
        why = cluster.run("why", "--from", first, "--to", last + 30)
        assert why.returncode == 3 and "no report yet" in why.stdout
    assert cluster.run("why", "--from", last, "--to", last).returncode == 0
    assert cluster.run("why", "--from", last).returncode == 0


def test_the_page_shows_only_the_second_that_was_asked_for(cluster: Cluster, page: webdriver.Chrome) -> None:
    def life(worker: int) -> list[object]:
        return ["synth", "--job", "j", *SMALL_JOB, "--fault", f"straggler:worker={worker},factor=4,at=5s"]

    cluster.run(*life(2), "--duration", "10s")
    page.get(cluster.peers[0].url)
    sees(page, "h1", "The job ended")
    assert "Not live" in text_of(page, "#clock")
    down = cluster.reports("j")[-1]["window"] + 1
    cluster.start(*life(5), "--at", max(down, int(time.time())) + 2)
    sees(page, "h1", "Worker 5")

    page.get(f"{cluster.peers[0].url}/#job=j&at={down}")
    sees(page, "#verdict", "The job was not running then")
    assert page.find_elements(By.CSS_SELECTOR, "#verdict .good") == [] and text_of(page, "#path") == ""

    sees(page, "#incidents", "so far")
    page.find_element(By.PARTIAL_LINK_TEXT, "Worker 5 on host-0 is slow").click()
    sees(page, "h1", "Worker 5")
    assert page.execute_script("return scrollY") == 0
    cluster.peers[0].kill()
    sees(page, "#incidents", "at the last report")
    assert "so far" not in text_of(page, "#incidents")
    page.find_element(By.PARTIAL_LINK_TEXT, "Worker 2 on host-0 is slow").click()
    sees(page, "h1", "This peer is not answering")
    assert "Worker 5" not in text_of(page, "#verdict") and text_of(page, "#evidence") == ""
