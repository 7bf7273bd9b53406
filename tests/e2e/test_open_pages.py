"""Open bugs of jobs that are cut off, fail or lose a worker, and of signals."""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from conda_forge import conda
from endings import HOLDUP_RUN, alert_for, await_work, signal_all, started
from local_cluster import BINARY, ROOT, Cluster, descendants, free_ports, wait_for
from local_dask import FROM_CHECKOUT, START_S
from steering import BINDING, listed, starter
from test_dask import accused, dask_with
from test_open_drills import open_bug
from test_open_rosters import await_events_of, report_after
from test_run import environment, next_line, program

pytestmark = pytest.mark.soak

CLONE_NEWNET = 0x40000000
GROUP = 4001  # the Unix group of the processes that are cut off
PAGE_S = 95  # a page takes a minute of harm
FAILING_GRAPHS = """
import distributed, sys, time
client = distributed.Client(sys.argv[1])
for _ in range(20):
    client.gather(client.map(time.sleep, [0.2] * 2, pure=False))
while True:
    client.submit(int, "no number", pure=False).exception()
    print("failed", flush=True)
    time.sleep(2)
"""
SHORT_WORK = """
import distributed, sys, time
client = distributed.Client(sys.argv[1], timeout=90)
for _ in range(60):
    client.gather(client.map(time.sleep, [0.2] * 2, pure=False))
"""
COUNTS_SIGNALS = """
import signal, time
taken = []
signal.signal(signal.SIGTERM, lambda *_: taken.append(1))
print("ready", flush=True)
time.sleep(5)
print(len(taken))
"""
LEFT_BEHIND = """
#include <holdup/holdup.hpp>
#include <memory>
#include <unistd.h>
struct Opens {
  holdup::Job& job;
  std::unique_ptr<holdup::Worker>& left;
  ~Opens() {
    left = std::make_unique<holdup::Worker>(job.worker(0));
    left->output();
  }
};
int main(int count, char**) try {
  holdup::Job job("job", 1);
  std::unique_ptr<holdup::Worker> left;
  try {
    Opens opens{job, left};
    throw 1;
  } catch (int) {
  }
  sleep(3);
  if (count > 1) left->output();
  throw 2;
} catch (int) {
  return 1;
}
"""


@pytest.fixture(scope="module")
def dask_python() -> Path:
    return conda("dask") / "bin/python"


@pytest.fixture
def apart(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster in a network namespace of its own, which holds this thread too, so that a cut touches nothing else."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as home:
        if libc.unshare(CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "unshare")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            with Cluster(tmp_path / "cluster") as cluster:
                yield cluster
        finally:
            libc.setns(home.fileno(), CLONE_NEWNET)


def cut_group_off(apart: Cluster) -> None:
    ports = ", ".join(peer.address.split(":")[1] for peer in apart.peers)
    rule = f"type filter hook output priority 0; meta skgid {GROUP} tcp dport {{ {ports} }} drop;"
    subprocess.run(["nft", f"table inet cut {{ chain out {{ {rule} }}; }}"], check=True)


def pages(cluster: Cluster, within_s: int = PAGE_S) -> bool:
    with contextlib.suppress(TimeoutError):
        return wait_for(
            lambda: b"\nholdup_paging_seconds{" in cluster.peers[0].get("/metrics").body, "a page", within_s
        )
    return False


@pytest.mark.parametrize("rest_s", [20, pytest.param(1, marks=open_bug(2190))])
def test_a_scheduler_that_is_cut_off_as_its_work_runs_out_does_not_page(
    dask_python: Path, apart: Cluster, tmp_path: Path, rest_s: int
) -> None:
    port, dask = free_ports(1), [*HOLDUP_RUN, dask_python, "-m", "dask"]
    options = ["--preload=holdup.dask", "--host=127.0.0.1", "--no-dashboard", "--dashboard-address=127.0.0.1:0"]
    address = f"127.0.0.1:{port}"
    settings = apart.environment | FROM_CHECKOUT | {"DASK_TEMPORARY_DIRECTORY": str(tmp_path)}
    with (
        started([*dask, "scheduler", "--port", port, *options], settings, cwd=tmp_path, group=GROUP),
        started([*dask, "worker", address, "--nthreads=2", "--no-nanny", *options], settings, cwd=tmp_path),
    ):
        subprocess.run([dask_python, "-c", SHORT_WORK, address], env=settings, check=True, timeout=START_S)
        time.sleep(rest_s)
        cut_group_off(apart)
        apart.wait_for_report("dask", lambda report: 0 in listed(report))
        assert not pages(apart), apart.run("why").stdout


@pytest.mark.parametrize("objectives", ["progress=10s", pytest.param("", marks=open_bug(2191))])
def test_a_dask_service_whose_graphs_all_fail_pages(cluster: Cluster, tmp_path: Path, objectives: str) -> None:
    with dask_with(cluster.environment | {"HOLDUP_OBJECTIVES": objectives}, tmp_path) as dask:
        dask.start_scheduler()
        dask.add_worker("only")
        dask.start("client", "-c", FAILING_GRAPHS, dask.address)
        wait_for(lambda: (tmp_path / "dask/client.out").read_text().count("failed") >= 10, "ten failures", START_S)
        await_work(cluster, "dask", 2)
        assert pages(cluster, 2 * PAGE_S), cluster.run("why").stdout


@open_bug(1869)
def test_a_killed_dask_worker_stays_named_while_the_job_lacks_it(cluster: Cluster, tmp_path: Path) -> None:
    with dask_with(cluster.environment, tmp_path) as dask:
        dask.start_scheduler()
        victim, *_ = [dask.add_worker(name) for name in ("victim", "second", "third")]
        dask.wait_for_workers(3)
        dask.run_program("lookups")
        report_after(cluster, 25, "dask")
        os.kill(victim, signal.SIGKILL)
        named = ("silent_worker", f"dask-worker-{victim}")
        first = cluster.wait_for_report("dask", lambda report: accused(report) == named)["window"]
        report_after(cluster, 10, "dask")
        assert [accused(report) for report in cluster.reports("dask", first)[:10]] == [named] * 10


@pytest.mark.parametrize("is_cut", [False, pytest.param(True, marks=open_bug(2109))])
def test_a_job_that_is_stopped_while_its_network_is_down_does_not_page(apart: Cluster, is_cut: bool) -> None:
    with started([*HOLDUP_RUN, *program("job")], environment(apart), group=GROUP) as launcher:
        await_work(apart, "job", 1)
        if is_cut:
            cut_group_off(apart)
        launcher.terminate()
        launcher.wait(120)
    assert alert_for(apart, "job") != "page"


@pytest.mark.parametrize("ahead_s", [5, pytest.param(0, marks=open_bug(2089))])
def test_a_process_that_is_cut_off_as_the_others_stop_stays_listed(apart: Cluster, ahead_s: int) -> None:
    """In its own namespace of processes, as on another host, so that no neighbour can tell that it lives."""
    command = ["unshare", "--pid", "--kill-child", sys.executable, ROOT / "tests/e2e/steered_job.py", "job", 0, ""]
    with (
        starter(apart) as start,
        started(command, apart.environment | BINDING, stdin=subprocess.PIPE, group=GROUP) as far,
    ):
        print("open 10", file=far.stdin, flush=True)
        near = start(0, "").do("open 0")
        await_work(apart, "job", 2)
        cut_group_off(apart)
        time.sleep(ahead_s)
        near.child.kill()
        time.sleep(3)
        start(0, "").do("open 0")
        await_events_of(apart, 0)
        assert 10 in listed(report_after(apart, 70))  # the replaced are listed for a minute


@pytest.mark.parametrize("pause_s", [0, pytest.param(1, marks=open_bug(2094))])
def test_a_slow_sweep_gives_the_command_its_signal_once(cluster: Cluster, pause_s: int) -> None:
    command = [*HOLDUP_RUN, sys.executable, "-c", COUNTS_SIGNALS]
    with started(command, cluster.environment, stdout=subprocess.PIPE) as launcher:
        next_line(launcher)
        time.sleep(1)
        rest = [pid for pid in descendants(launcher.pid) if pid != launcher.pid]
        launcher.terminate()
        time.sleep(pause_s)
        signal_all(rest, signal.SIGTERM)
        assert int(launcher.communicate(timeout=60)[0]) == 1


@pytest.mark.parametrize("arguments", [["works"], pytest.param([], marks=open_bug(2108))], ids=["works", "idle"])
def test_a_worker_that_a_destructor_left_does_not_end_cleanly_in_a_second_exception(
    cluster: Cluster, tmp_path: Path, arguments: list[str]
) -> None:
    source, built = tmp_path / "left_behind.cpp", tmp_path / "left_behind"
    source.write_text(LEFT_BEHIND)
    options = ["-std=c++20", f"-I{ROOT}/include", f"-Wl,-rpath,{BINARY.parent}"]
    subprocess.run(["g++", *options, source, BINARY.parent / "libholdup.so.0", "-o", built], check=True)
    subprocess.run([built, *arguments], env=cluster.environment, timeout=60)
    cluster.wait_for_report("job")
    assert alert_for(cluster, "job") == "page"
