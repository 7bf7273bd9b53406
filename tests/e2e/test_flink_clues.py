"""On a real Flink job, a finding leads to the key, the line and the service."""

import json
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster, Json
from local_flink import Flink
from matching import wait_for_event
from slow_service import SlowService, places_with, stack_blocked_on

pytestmark = pytest.mark.xdist_group("flink-clues")
SOURCE = (ROOT / "adapters/flink/jobs/holdup/jobs/Checkout.java").read_text().splitlines()


def line_of(code: str) -> str:
    (number,) = [number for number, line in enumerate(SOURCE, 1) if code in line]
    return f"(Checkout.java:{number})"


@dataclass
class Checkout:
    cluster: Cluster
    flink: Flink
    services: list[SlowService]
    directory: Path

    def lasting(self, wanted: Callable[[Json], object], windows: int = 3) -> Json:
        """The verdict, once it has been as wanted in so many new windows in a row."""
        since, streak = time.time(), 0

        def holds(report: Json) -> bool:
            nonlocal streak
            streak = streak + 1 if report["window"] > since and wanted(report["verdict"]) else 0
            return streak == windows

        return dict(self.cluster.wait_for_report("checkout", holds, 120)["verdict"])


@pytest.fixture(scope="module")
def checkout(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Checkout]:
    if not shutil.which("micromamba"):
        pytest.skip("needs micromamba")
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    directory = tmp_path_factory.mktemp("checkout")
    with SlowService(0.0015) as first, SlowService(0) as second, Cluster(directory / "cluster") as cluster:
        with Flink(directory / "flink", cluster.address) as flink:
            flink.submit("checkout", "Checkout", flink.faults, first.port, second.port)
            job = Checkout(cluster, flink, [first, second], directory)
            job.lasting(lambda _: True, windows=10)  # so that it has a past
            yield job


def test_the_events_have_the_key_the_line_and_the_service(checkout: Checkout) -> None:
    def shows(wanted: Callable[[Json], object]) -> Json:
        return wait_for_event(checkout.cluster, "checkout", wanted, since=time.time())

    checkout.flink.set_faults(hot_percent=60)
    keys = shows(lambda event: (keys := event.get("keys")) and keys["heavy"] and keys["heavy"][0]["records"] > 100)[
        "keys"
    ]
    assert "key" not in keys["heavy"][0]
    assert places_with("customer-734", checkout.cluster, "checkout", checkout.directory) == set()
    checkout.flink.set_faults(email_thousands=1000)
    shows(lambda event: "holdup.jobs.Checkout$Validate.map" + line_of("EMAIL.matcher") in event.get("stack", []))
    checkout.flink.set_faults()
    stack = stack_blocked_on(checkout.services[0], checkout.cluster, "checkout")
    assert any(frame.endswith(line_of("getInputStream")) for frame in stack)


@pytest.mark.soak
def test_a_hot_key_has_its_share_and_its_text_stays_in_the_job(checkout: Checkout) -> None:
    checkout.flink.set_faults(hot_percent=60)
    verdict = checkout.lasting(lambda verdict: verdict.get("keys") and abs(verdict["keys"][0]["share"] - 0.6) < 0.05)
    checkout.flink.set_faults()
    assert [key["key"] for key in verdict["keys"]] == ["key #1"]
    assert verdict["kind"] == "skew" and not verdict["more_workers_help"]
    assert places_with("customer-734", checkout.cluster, "checkout", checkout.directory) == set()


@pytest.mark.soak
def test_the_slow_line_among_three_is_named(checkout: Checkout) -> None:
    checkout.flink.set_faults(email_thousands=1000)
    verdict = checkout.lasting(lambda verdict: "Validate" in verdict.get("line", ""))
    checkout.flink.set_faults()
    assert verdict["line"] == "holdup.jobs.Checkout$Validate.map" + line_of("EMAIL.matcher")
    assert verdict["stack"][0].startswith("java.") and verdict["stack"][-1].startswith("java.lang.Thread.run(")


@pytest.mark.soak
@pytest.mark.parametrize("slow", [1, 0])
def test_the_slow_one_of_two_services_is_named(checkout: Checkout, slow: int) -> None:
    for number, service in enumerate(checkout.services):
        service.delay_s = 0.03 if number == slow else 0
    address = checkout.services[slow].address
    verdict = checkout.lasting(lambda verdict: verdict.get("remote") == address)
    assert verdict["line"].endswith(line_of("getInputStream"))
    folded = checkout.cluster.run("profile", "--job", "checkout", "--last", "3s").stdout
    assert f";remote {address} " in folded.splitlines()[0]


def test_a_replay_gives_the_same_reports(checkout: Checkout) -> None:
    bundle = checkout.directory / "replayed.bundle"
    checkout.cluster.wait_for_report("checkout", lambda report: '"profile":' in json.dumps(report), 120)
    assert checkout.cluster.run("export", "--job", "checkout", "--last", "1h", "--out", bundle).returncode == 0
    replayed = checkout.cluster.run("analyze", bundle, "--json").stdout.splitlines()
    published = checkout.cluster.run("reports", "--job", "checkout", "--json").stdout.splitlines()
    assert replayed == published[: len(replayed)] and any('"profile":' in report for report in replayed)
