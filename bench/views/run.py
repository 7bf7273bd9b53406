#!/usr/bin/python3
"""What the views cost, and how fast they answer.

day    `why` and the page, over a day of 1,000-worker reports, also just after a restart (needs 3 GB of disk)
pages  the delay of a live 1,000-worker job's reports, with no page open and with fifty
slow   how soon the page shows a live 1,000-worker job's verdict at 700 kbit/s with a 100 ms round trip
pins   the delay of reports at full rate while an incident is being pinned, and with pinning off
"""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import argparse
import contextlib
import functools
import gzip
import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from browser import chromium, text_of  # noqa: E402
from local_cluster import BINARY, Cluster, free_ports, job_path, wait_for  # noqa: E402

LARGE_JOB = ("--virtual", "--workers", 1000, "--rate", 10_000)
PAGES = 50
ROUNDS = 3
DRAWN = """const done = arguments[0];
  const parts = ["#workers rect", "#incidents a", ".chart .run[d^=M]"];
  const drawn = () => parts.every(part => document.querySelector(part));
  (function check() { drawn() ? requestAnimationFrame(() => done(performance.now())) : setTimeout(check, 2); })();"""
NOTE_TIMES = """new MutationObserver(() => {
    if (document.querySelector("#verdict .bad")) window.named ??= performance.now();
    if (document.querySelector("#verdict .advice")) window.whole ??= performance.now();
  }).observe(document, {subtree: true, childList: true});"""


def show(name: str, milliseconds: list[float]) -> None:
    print(f"{name:44} median {statistics.median(milliseconds):7.0f} ms   worst {max(milliseconds):7.0f} ms", flush=True)


def timed_ms(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return 1000 * (time.monotonic() - start)


def day(directory: Path, port: int) -> None:
    sample = directory / "sample.jsonl"
    with Cluster(directory / "cluster", options=["--segment-bytes", "200MB"], port=port) as cluster:
        fault = "straggler:worker=637,factor=4,at=20s"
        cluster.run("synth", "--job", "day", *LARGE_JOB, "--duration", "32s", "--fault", fault)
        sample.write_text("".join(cluster.run("reports", "--json").stdout.splitlines(keepends=True)[:30]))
    url = f"http://127.0.0.1:{port}"

    def answers(*command: str) -> bool:
        return subprocess.run([BINARY, *command, "--cluster", url], capture_output=True).returncode < 2

    def indexed() -> None:
        while not answers("incidents", "--limit", "1"):
            pass

    with chromium() as page:
        for start in ("no index", "saved index"):
            command: list[str | Path] = [BINARY.with_name("serve_day"), directory / "day", str(port), sample]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
                assert server.stdout
                print(f"{start}: {int(server.stdout.readline()) / 2**30:.1f} GiB of reports")
                show("  the first why", [timed_ms(lambda: answers("why"))])
                show("  and then until all is indexed", [timed_ms(indexed)])
                for why in (["why"], ["why", "--last", "24h"]):
                    assert answers(*why)
                    show("  " + " ".join(why), [timed_ms(lambda: answers(*why)) for _ in range(20)])
                hour = ["reports", "--last", "1h"]
                show("  " + " ".join(hour), [timed_ms(lambda: answers(*hour)) for _ in range(3)])
                loads = []
                for _ in range(5):
                    page.get("about:blank")
                    page.get(url + "/#span=86400")
                    loads.append(page.execute_async_script(DRAWN))
                show("  the page, drawn with the whole day", loads)


def act_as_page(url: str, closed: threading.Event, requests: list[int]) -> None:
    """Makes the requests that a live page makes, as often."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"))

    def get(path: str) -> bytes:
        connection.request("GET", path, headers={"Accept-Encoding": "gzip"})
        response = connection.getresponse()
        requests.append(response.status)
        return gzip.decompress(response.read()) if response.getheader("Content-Encoding") else response.read()

    shown = None
    while not closed.wait(0.5):
        last = json.loads(get("/api/v1/jobs"))["jobs"][0]["last"]
        if last != shown:
            get("/api/v1/status")
            for resource in (f"reports?from={last}&limit=1", f"timeline?from={last - 300}", "incidents?limit=50"):
                get(job_path("job", resource))
        shown = last


@contextlib.contextmanager
def open_pages(url: str, count: int) -> Iterator[None]:
    closed = threading.Event()
    requests: list[int] = []
    threads = [threading.Thread(target=act_as_page, args=(url, closed, requests)) for _ in range(count)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        closed.set()
        for thread in threads:
            thread.join()
    assert count == 0 or set(requests) == {200}


def report_delays_ms(cluster: Cluster, first: int, seconds: int) -> list[float]:
    """From each window's close until `holdup reports --follow` prints it."""
    span = ("--from", first, "--to", first + seconds - 1)
    follower = cluster.start("reports", "--job", "job", "--follow", "--json", *span, stdout=subprocess.PIPE)
    arrivals = [(time.time(), line) for line in follower.stdout or ()]
    complete = sum(json.loads(line)["complete"] for _, line in arrivals)
    if complete != seconds:
        print(f"only {complete} of the next {seconds} reports were complete")
    return [1000 * arrival - json.loads(line)["end_ms"] for arrival, line in arrivals]


def pages(directory: Path, port: int) -> None:
    with Cluster(directory / "cluster", options=["--segment-bytes", "500MB"], port=port) as cluster:
        cluster.start("synth", "--job", "job", *LARGE_JOB, "--fault", "straggler:worker=637,factor=4")
        cluster.wait_for_report("job", lambda report: report["verdict"].get("windows", 0) > 8)
        for count in [0, PAGES] * ROUNDS:
            with open_pages(cluster.peers[0].url, count):
                show(f"{count} pages on one peer", report_delays_ms(cluster, int(time.time()) + 1, 15))


def slow(directory: Path, port: int) -> None:
    link = {"offline": False, "latency": 100, "downloadThroughput": 700_000 // 8, "uploadThroughput": 700_000 // 8}
    with Cluster(directory / "cluster", options=["--segment-bytes", "500MB"], port=port) as cluster:
        cluster.start("synth", "--job", "job", *LARGE_JOB, "--fault", "straggler:worker=637,factor=4,at=6s")
        cluster.wait_for_report("job", lambda report: report["verdict"].get("windows", 0) > 3)
        times: list[list[float]] = []
        for _ in range(8):
            with chromium() as page:
                page.execute_cdp_cmd("Network.enable", {})
                page.execute_cdp_cmd("Network.emulateNetworkConditions", link)
                page.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": NOTE_TIMES})
                page.get(cluster.peers[0].url)
                wait_for(lambda: text_of(page, "#verdict .advice"), "a verdict")
                times.append(page.execute_script("return [named, whole]"))
        show("until the culprit is named", [named for named, _ in times])
        show("until the whole verdict is there", [whole for _, whole in times])


def pins(directory: Path, port: int, workers: int) -> None:
    for quota in ["0", "8GB"] * ROUNDS:
        options = ["--segment-bytes", "1700MB", "--incident-bytes", quota]
        with tempfile.TemporaryDirectory(dir=directory) as run, Cluster(Path(run), 3, options, port) as cluster:
            start = int(time.time()) + 2
            load = ("--virtual", "--workers", workers, "--at", start, "--duration", "21s")
            cluster.start("synth", "--job", "job", *load, "--fault", "straggler:worker=37,factor=3,at=6s")
            show(f"--incident-bytes {quota}", report_delays_ms(cluster, start + 6, 14))
            if quota != "0":
                wait_for(lambda: b"from" in cluster.peers[0].get(job_path("job", "pins")).body, "the pin")
            for log in Path(run).glob("*.log"):
                print(*[f"  {line}\n" for line in log.read_text().splitlines() if " pin" in line], sep="", end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("part", choices=["day", "pages", "slow", "pins"])
    parser.add_argument("--workers", type=int, default=400, help="for pins; each sends 150,000 events a second")
    parser.add_argument("--dir", type=Path, help="where the temporary directory goes")
    parser.add_argument("--port", type=int, help="the first port")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="holdup-views-", dir=options.dir) as directory:
        parts: dict[str, Callable[[Path, int], None]] = {"day": day, "pages": pages, "slow": slow}
        parts["pins"] = functools.partial(pins, workers=options.workers)
        parts[options.part](Path(directory), options.port or free_ports(12))


if __name__ == "__main__":
    main()
