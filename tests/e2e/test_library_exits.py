"""What the Python binding reports as a program fails or closes, and a cluster's name that has a dead address."""

import itertools
import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType
from typing import Any

import holdup
import pytest
from local_cluster import BINARY, ROOT, Cluster

LIBRARY = BINARY.parent / "libholdup.so.0"
# Worker 0 goes on, so that windows after worker 1's last get reports.
PROGRAM = """
import multiprocessing, sys, threading, time
import holdup

name, method, ending = sys.argv[1:]
job = holdup.Job(name, 2, run="r") if method == "forkserver" else None

def work(worker, steps):
    for _ in range(steps):
        worker.output()
        time.sleep(0.01)

def child():
    own = job or holdup.Job(name, 2, run="r")
    if ending == "raise-in-with":
        with own, own.worker(1) as worker:
            work(worker, 50)
            raise RuntimeError("a bad record")
    if ending.endswith("through-close"):
        try:
            work(own.worker(1), 50)
            sys.exit(ending.startswith("fail"))
        finally:
            own.close()
    work(own.worker(1), 50)
    if ending == "raise":
        raise RuntimeError("a bad record")
    if ending == "raise-as-of-3.13":  # where the finalizers run once the exception is gone
        multiprocessing.util._exit_function()
        sys.exit(1)

if __name__ == "__main__":
    process = multiprocessing.get_context(method).Process(target=child)
    process.start()
    with job or holdup.Job(name, 2, run="r") as own, own.worker(0) as steady:
        while process.is_alive():
            work(steady, 1)
        work(steady, 200)
        last = int(time.time())
    print(last)
"""


def environment(cluster: Cluster) -> dict[str, str]:
    return cluster.environment | {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": str(LIBRARY)}


@pytest.mark.parametrize(
    "method, ending, missing",
    [
        ("fork", "raise-in-with", [1]),
        ("fork", "raise-as-of-3.13", [1]),
        ("fork", "fail-through-close", [1]),
        ("fork", "succeed-through-close", []),
        ("spawn", "raise", [1]),
        ("forkserver", "return", []),
    ],
)
def test_a_childs_worker_ends_only_if_it_succeeds(
    shared_cluster: Cluster, tmp_path: Path, method: str, ending: str, missing: list[int]
) -> None:
    name, program = f"{method}-{ending}", tmp_path / "program.py"
    program.write_text(PROGRAM)
    command = [sys.executable, str(program), name, method, ending]
    last = int(subprocess.check_output(command, env=environment(shared_cluster), timeout=120))
    report = shared_cluster.wait_for_report(name, lambda report: report["window"] == last - 1)
    assert [each["worker"] for each in report["missing"]] == missing


@pytest.mark.parametrize("step", ["__init__", "_leave"])
def test_a_close_at_any_line_leaves_no_handle_to_freed_memory(monkeypatch: pytest.MonkeyPatch, step: str) -> None:
    """The tracer stands for another thread, or a signal's handler."""
    monkeypatch.setenv("HOLDUP_LIBRARY", str(LIBRARY))
    monkeypatch.setenv("HOLDUP_QUIET", "1")
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        for line in range(6):
            assert use_after_close(f"127.0.0.1:{nobody.getsockname()[1]}", step, line) == []


def use_after_close(cluster: str, step: str, line: int) -> list[str]:
    job, lines, uses = holdup.Job("job", 1, cluster=cluster), iter(range(100)), []
    library, closed = job._c, False

    class Watched:
        def __getattr__(self, name: str) -> Any:
            if not closed or not name.startswith("holdup_"):
                return getattr(library, name)
            return lambda handle=None, *_: uses.append(name) if handle else None

    def trace(frame: FrameType, event: str, _argument: object) -> Any:
        nonlocal closed
        if frame.f_code.co_name != step or not isinstance(frame.f_locals.get("self"), holdup.Worker):
            return None
        if event == "line" and next(lines) == line:
            job.close(0)
            closed = True
        return trace

    job._c = Watched()
    before = sys.gettrace()
    sys.settrace(trace)
    try:
        with job.worker(0) as worker:
            worker.output()
    finally:
        sys.settrace(before)
    job.close(0)
    return uses


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for a hosts file of its own")
def test_a_name_whose_first_address_drops_packets(shared_cluster: Cluster, tmp_path: Path) -> None:
    port = int(shared_cluster.address.split(",")[0].rsplit(":", 1)[1])
    hosts = tmp_path / "hosts"
    hosts.write_text("127.0.0.1 peers.test\n127.0.0.2 peers.test\n")
    program = f"""
import holdup, select, socket, threading

def forward(caller):
    with socket.create_connection(("127.0.0.1", {port})) as peer:
        while True:
            for source in select.select([caller, peer], [], [])[0]:
                (peer if source is caller else caller).sendall(source.recv(65536))

dead = socket.create_server(("127.0.0.1", 0), backlog=0)
filling = socket.create_connection(dead.getsockname())
live = socket.create_server(("127.0.0.2", dead.getsockname()[1]))
threading.Thread(target=lambda: forward(live.accept()[0]), daemon=True).start()
assert socket.getaddrinfo("peers.test", 1)[0][4][0] == "127.0.0.1"
job = holdup.Job("named", 1, cluster=f"peers.test:{{dead.getsockname()[1]}}")
job.worker(0).output()
while job.counters().buffered:
    select.select([], [], [], 0.05)
print(job.close().acknowledged)
"""
    mount = 'mount --bind "$0" /etc/hosts && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", mount, str(hosts), sys.executable, "-c", program]
    assert subprocess.check_output(command, env=environment(shared_cluster), text=True, timeout=30) == "1\n"


@pytest.mark.parametrize("registered, forks", [("before", 1000), ("after", 5)])
def test_a_fork_gets_past_an_allocator_that_locks_itself(
    shared_cluster: Cluster, tmp_path: Path, registered: str, forks: int
) -> None:
    program, library = tmp_path / "program", ROOT / "build/libholdup.so.0"
    source = ROOT / "tests/data/client/own_allocator.c"
    link = [str(library), f"-Wl,-rpath,{library.parent}"]
    subprocess.run(["gcc", "-O1", f"-I{ROOT}/include", str(source), *link, "-o", str(program)], check=True)
    command = ["timeout", "-s", "KILL", "60", str(program), registered, str(forks)]
    slow_forks, undelivered = map(int, subprocess.check_output(command, env=shared_cluster.environment).split())
    assert slow_forks == undelivered == 0 or registered == "after"


PRELUDE = """
import asyncio, atexit, os, signal, sys, time
import holdup

signal.signal(signal.SIGINT, signal.default_int_handler)  # a shell may have had it ignored
job = holdup.Job(sys.argv[1], 1)
FAILS = sys.argv[2] == "fails"

def work(worker):
    for _ in range(150):
        worker.output()
        time.sleep(0.01)
    print(int(time.time()), flush=True)

async def task():
    with job.worker(0) as worker:
        work(worker)
        await asyncio.sleep(60)

async def beside_a_task(then):
    running = asyncio.create_task(task())
    await asyncio.sleep(0)
    await then()

async def divide():
    1 / (not FAILS)

async def interrupt():
    if FAILS:
        os.kill(os.getpid(), signal.SIGINT)
        await asyncio.sleep(60)

def source():
    with job.worker(0) as worker:
        work(worker)
        yield
"""
UNWINDINGS = {
    "close": "atexit.register(job.close); work(job.worker(0)); sys.exit(3 * FAILS)",
    "close-then-os-exit": "FAILS or atexit.register(os._exit, 0); atexit.register(job.close); work(job.worker(0)); "
    "sys.exit(3 * FAILS)",
    "close-after-interrupt": "atexit.register(job.close); work(job.worker(0)); asyncio.run(interrupt())",
    "close-then-linger": "atexit.register(time.sleep, 6); atexit.register(job.close); work(job.worker(0)); "
    "1 / (not FAILS)",
    "close-after-a-shown-error": "import code; code.InteractiveInterpreter().runsource('1 / 0'); "
    "atexit.register(job.close); work(job.worker(0)); sys.exit(3 * FAILS)",
    "close-after-an-error-in-c": "import ctypes; ctypes.pythonapi.PyRun_SimpleString(b'1 / 0'); "
    "atexit.register(job.close); work(job.worker(0)); sys.exit(3 * FAILS)",
    "end": "worker = job.worker(0); atexit.register(worker.end); work(worker); 1 / (not FAILS)",
    "task": "asyncio.run(beside_a_task(divide))",
    "interrupt": "asyncio.run(beside_a_task(interrupt))",
    "generator": "for _ in source(): 1 / (not FAILS); break",
    "exit-in-generator": "for _ in source(): sys.exit(3 * FAILS)",
    "exit-after-end": "worker = job.worker(0); atexit.register(worker.end); work(worker); sys.exit(3 * FAILS)",
    "exit-in-task": "async def leave(): raise SystemExit(3 * FAILS)\nasyncio.run(beside_a_task(leave))",
    "generator-left-open": "left = source(); next(left); sys.exit(3 * FAILS)",
    "finally": "try:\n work(job.worker(0)); 1 / (not FAILS)\nfinally: job.close()",
    "finally-after-exit": "try:\n work(job.worker(0)); sys.exit(3 * FAILS)\nfinally: job.close()",
    "finally-after-interrupt": "try:\n work(job.worker(0)); asyncio.run(interrupt())\nfinally: job.close()",
    "job-in-generator": "def whole():\n with job: yield from source()\nfor _ in whole(): sys.exit(3 * FAILS)",
    "generator-in-job": "with job:\n for _ in source(): 1 / (not FAILS); break",
}


def test_what_unwinds_a_failing_python_process_is_no_clean_end(shared_cluster: Cluster) -> None:
    def has_failed(case: tuple[str, str]) -> bool:
        name = "-".join(case)
        command = [sys.executable, "-c", PRELUDE + UNWINDINGS[case[0]], name, case[1]]
        done = subprocess.run(command, env=environment(shared_cluster), capture_output=True, text=True, timeout=60)
        assert (done.returncode != 0) == (case[1] == "fails"), done.stderr
        if done.returncode == -signal.SIGINT:
            last = shared_cluster.wait_for_report(name, lambda each: each["missing"] or each["workers"][0].get("ended"))
            # Only an exit handler knows that the interrupt has ended the program. Ends in doubt stand.
            was_stopped = [each.get("terminated") for each in last["missing"]]
            assert was_stopped == ([True] if case[0] == "close-after-interrupt" else [])
            return False
        if done.returncode != 0:
            later = shared_cluster.wait_for_report(name, lambda report: report["window"] > int(done.stdout) + 1)
            return [each.get("terminated") for each in later["missing"]] == [None]
        return not shared_cluster.wait_for_report(name, lambda report: report["workers"][0].get("ended"))

    cases = list(itertools.product(UNWINDINGS, ["fails", "succeeds"]))
    with ThreadPoolExecutor(len(cases)) as pool:
        failed = dict(zip(cases, pool.map(has_failed, cases)))
    assert failed == {(way, ending): ending == "fails" and "interrupt" not in way for way, ending in cases}


@pytest.mark.parametrize("variable, value", [("HOLDUP_CREDENTIALS", "/absent"), ("HOLDUP_CLUSTER", "host:port")])
def test_a_python_job_runs_on_with_a_malformed_setting(
    monkeypatch: pytest.MonkeyPatch, variable: str, value: str
) -> None:
    monkeypatch.setenv("HOLDUP_LIBRARY", str(LIBRARY))
    monkeypatch.setenv(variable, value)
    with holdup.Job("job", 1) as job, job.worker(0) as worker:
        worker.run(job.op("step"))
        assert value in job.problem()


@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("has_heir", [True, False])
def test_an_end_that_is_taken_back_spares_a_successor(shared_cluster: Cluster, has_heir: bool, closes: bool) -> None:
    """Worker 1 keeps the reports coming. With no successor the failure must show, so that the test can tell."""
    name, settings = f"handed-on-{has_heir}-{closes}", environment(shared_cluster) | {"HOLDUP_RUN": "same"}
    opening = f"import holdup, sys; job = holdup.Job({name!r}, 2); "
    heir = opening + "job.worker(0).output(); job.close()"
    script = "for _ in source(): break\n" + "job.close()\n" * closes
    script += f"import subprocess; subprocess.run([sys.executable, '-c', {heir!r}])\n" * has_heir + "sys.exit(3)"
    steady = [sys.executable, "-c", opening + "job.worker(1).output(); sys.stdin.read()"]
    with subprocess.Popen(steady, env=settings, stdin=subprocess.PIPE):
        command = [sys.executable, "-c", PRELUDE.replace("sys.argv[1], 1", "sys.argv[1], 2") + script, name, "fails"]
        assert subprocess.run(command, env=settings, capture_output=True, timeout=60).returncode == 3
        over = time.time()
        report = shared_cluster.wait_for_report(name, lambda report: report["window"] > over + 1)
    assert [each["worker"] for each in report["missing"]] == ([] if has_heir else [0])


STOPPINGS = {
    "interrupted": ("", signal.SIGINT, -signal.SIGINT, True),
    "handled": ("signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))", signal.SIGTERM, 143, True),
    "handled-as-a-failure": ("signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))", signal.SIGTERM, 1, False),
    "killed": ("", signal.SIGKILL, -signal.SIGKILL, False),
}


def test_only_a_process_that_was_told_to_stop_is_terminated(shared_cluster: Cluster) -> None:
    def outcome(name: str) -> tuple[int, bool]:
        handling, number, _, _ = STOPPINGS[name]
        script = (
            f"with job, job.worker(0) as worker: time.sleep(4.5); {handling or 'pass'}; work(worker); time.sleep(60)"
        )
        command = [sys.executable, "-c", PRELUDE + script, f"stopped-{name}", "fails"]
        with subprocess.Popen(command, env=environment(shared_cluster), stdout=subprocess.PIPE) as process:
            assert process.stdout and process.stdout.readline()
            process.send_signal(number)
        over = time.time()
        (missing,) = shared_cluster.wait_for_report(f"stopped-{name}", lambda each: each["window"] > over)["missing"]
        return process.returncode, missing.get("terminated", False)

    with ThreadPoolExecutor(len(STOPPINGS)) as pool:
        assert list(pool.map(outcome, STOPPINGS)) == [expected[2:] for expected in STOPPINGS.values()]


def test_a_process_that_exits_unheard_says_so(shared_cluster: Cluster) -> None:
    program = "import holdup; holdup.Job('unheard', 1).worker(0).output()"
    with socket.create_server(("127.0.0.1", 0)) as hung:
        settings = environment(shared_cluster) | {"HOLDUP_CLUSTER": f"127.0.0.1:{hung.getsockname()[1]}"}
        done = subprocess.run([sys.executable, "-c", program], env=settings, capture_output=True, text=True, timeout=60)
    assert done.returncode == 0 and "before the cluster had heard of this process" in done.stderr


def test_a_clean_exit_opens_no_worker_again(shared_cluster: Cluster) -> None:
    """It may have gone on in another process. This handler runs after the binding's, and would find the worker open."""
    last_handler = "import atexit; atexit.register(lambda: print(bool(job.worker(0))))"
    command = [sys.executable, "-c", last_handler + PRELUDE + UNWINDINGS["generator"], "clean-exit", "succeeds"]
    assert subprocess.check_output(command, env=environment(shared_cluster), text=True, timeout=60).endswith("True\n")
