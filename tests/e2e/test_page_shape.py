"""The page keeps a job's shape from one second to the next."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import pytest
from browser import sees
from local_cluster import Cluster, wait_for
from scripted_peer import JOB, NOW, ScriptedPeer, finding, report
from selenium import webdriver


def titles(page: webdriver.Chrome, selector: str) -> list[str]:
    script = "return [...document.querySelectorAll(arguments[0])].map(title => title.textContent.split(':')[0])"
    return list(page.execute_script(script, f"#operators {selector} title"))


def show_window(page: webdriver.Chrome, url: str, job: str, window: int) -> None:
    page.get(f"{url}/#job={job}&at={window}")
    script = "return document.querySelector('#clock a[title]')?.href.includes(arguments[0])"
    wait_for(lambda: page.execute_script(script, f"at={window}") and titles(page, ".operator"), f"window {window}")


def test_one_seconds_messages_do_not_change_the_shape(page: webdriver.Chrome) -> None:
    chain = "parse -> validate -> look up"
    usual = [("source", chain), (chain, "sink")]
    with ScriptedPeer() as peer:
        for window, edges in enumerate([usual, usual, [("sink", "source")], usual], NOW - 10):
            ops = sorted({op for edge in edges for op in edge})
            peer.latest = report(
                finding("unexplained"),
                operators=[{"op": op, "share": 0.3, "workers": 4, "busy": 0.1} for op in ops],
                edges=[{"from_op": a, "to_op": b, "traffic": 1 / len(edges)} for a, b in edges],
            )
            show_window(page, peer.url, JOB, window)
            assert titles(page, ".operator") == ["source", chain, "sink"]
            assert set(titles(page, ".edge")) == {f"{a} → {b}" for a, b in usual}
        sees(page, "#operators", "→ look up")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="events do not show hand-overs within a worker")
def test_every_operator_of_the_demo_job_is_joined(cluster: Cluster) -> None:
    cluster.start("synth", "--job=j", "--workers=4", "--rate=2000", "--load=0.1")
    whole = cluster.wait_for_report("j", lambda each: each["complete"] and len(each["edges"]) > 1)
    joined = {edge[end] for edge in whole["edges"] for end in ("from_op", "to_op")}
    assert {operator["op"] for operator in whole["operators"]} <= joined
