"""Awkward input, all within docs/reference/limits.md, for peers with little memory. The recorded job is a bystander."""

import contextlib
import http.client
import json
import os
import random
import resource
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from subprocess import PIPE

import holdup
from history import Json
from load_faults import all_paused
from local_cluster import BINARY, job_path, wait_for
from scenario import PROMPT, SAFE, Script, scenario
from testbed import FOUNDERS, PATIENCE_S, Bed, Setup, repeating

MOST_WORKERS, MOST_OPERATORS, LONGEST_NAME = 16384, 4096, 1024


def peak_mb(pid: int) -> int:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status["VmHWM"].split()[0]) // 1024


def within_budget(mb: int, quick: bool = False, alone: bool = False) -> Callable[[Script], Script]:
    """A scenario in which no peer, with its ledger member, may ever have more memory than it was given."""

    def register(script: Script) -> Script:
        def measured(bed: Bed) -> Json:
            figures = script(bed) or {}
            peak = max(sum(map(peak_mb, bed.processes(number))) for number in FOUNDERS)
            assert peak <= mb, f"a peer took {peak} MB of its {mb}"
            return {**figures, "peak_mb": peak}

        measured.__name__ = script.__name__
        setup = Setup(options=[f"--memory-bytes={mb}MB", "--segment-bytes=2GB", "--incident-bytes=200MB"])
        expect = replace(SAFE if alone else PROMPT, events_age_out=True)
        return scenario(expect, setup, quick=quick, alone=alone)(measured)

    return register


def open_job(bed: Bed, name: str, workers: int, ring_events: int = 1 << 16) -> holdup.Job:
    os.environ["HOLDUP_LIBRARY"] = str(BINARY.with_name("libholdup.so"))
    return holdup.Job(name, workers, cluster=bed.recorder.environment["HOLDUP_CLUSTER"], ring_events=ring_events)


def keep_marking(workers: list[holdup.Worker]) -> contextlib.AbstractContextManager[None]:
    def mark() -> None:
        for worker in workers:
            worker.output()

    return repeating(mark, 0.1)


def close(*jobs: holdup.Job) -> int:
    """Returns how many events were acknowledged."""
    with ThreadPoolExecutor(len(jobs)) as pool:
        return sum(closing.result().acknowledged for closing in [pool.submit(job.close, 30) for job in jobs])


def synth(bed: Bed, name: str, *options: str) -> subprocess.Popen[bytes]:
    command = [str(BINARY), "synth", f"--job={name}", "--virtual", "--json", *options]
    return subprocess.Popen(command, env=bed.recorder.environment, stdout=PIPE)


def events_of(load: subprocess.Popen[bytes]) -> Json:
    return dict(json.loads(load.communicate(timeout=2 * PATIENCE_S)[0])["events"])


def reported(bed: Bed, name: str, acknowledged: int) -> list[Json]:
    """Waits for reports that count so many events, and demands that every peer and a replay give the same."""
    assert acknowledged > 0, f"nothing of job {name} was acknowledged"
    reports: list[Json] = []
    lines: list[bytes] = []

    def all_counted() -> bool:
        with contextlib.suppress(http.client.HTTPException):
            more = bed.peers[0].report_lines(name, reports[-1]["window"] + 1 if reports else 0)
            lines.extend(more)
            reports.extend(map(json.loads, more))
        return bool(sum(report["events"] for report in reports) >= acknowledged)

    wait_for(all_counted, f"the reports of job {name}", PATIENCE_S)
    for peer in bed.peers[1:]:
        wait_for(lambda: peer.report_lines(name)[: len(lines)] == lines, f"{peer.address} to serve the same")
    last = reports[-1]["window"]
    export = [str(BINARY), "export", f"--job={name}", f"--from={reports[-3:][0]['window']}", f"--to={last}", "--out=-"]
    with subprocess.Popen(export, env=bed.recorder.environment, stdout=PIPE, stderr=PIPE) as bundle:
        replay = subprocess.run([str(BINARY), "replay", "-"], stdin=bundle.stdout, capture_output=True, text=True)
        error = bundle.communicate()[1].decode()
    assert replay.returncode == 0, f"job {name}: {error}{replay.stdout}{replay.stderr}"
    return reports


def long_names(count: int, seed: int) -> list[str]:
    return [random.Random(seed * count + number).randbytes(LONGEST_NAME // 2).hex() for number in range(count)]


def run_every_operator(jobs: list[holdup.Job], names: list[list[str]], seconds: float) -> None:
    """Handle N has worker N, which runs all of its operators in every slice."""
    work = [(job.worker(n), [job.op(name) for name in own]) for n, (job, own) in enumerate(zip(jobs, names))]
    for _ in range(int(seconds * 10)):
        began = time.monotonic()
        for worker, ops in work:
            for op in ops:
                worker.run(op, 1)
        time.sleep(max(0, began + 0.1 - time.monotonic()))


@within_budget(512, quick=True)
def too_much_is_refused_or_only_counted(bed: Bed) -> None:
    wide = open_job(bed, "wide", MOST_WORKERS)
    wide.worker(0).output()
    wait_for(lambda: "memory" in wide.problem(), "the library to say why a job of many workers cannot start")
    assert wide.close(0).acknowledged == 0

    named = [open_job(bed, "named", 2) for _ in range(2)]
    run_every_operator(named, [long_names(MOST_OPERATORS, seed) for seed in range(2)], seconds=2)
    unanalysed = [report for report in reported(bed, "named", close(*named)) if "unanalysed" in report]
    assert unanalysed and all(report["verdict"]["kind"] == "unknown" for report in unanalysed)

    events = events_of(synth(bed, "busy", "--workers=24", "--rate=2000000", "--duration=1s"))
    assert events["refused"] > 0, f"slices that are too large were taken: {events}"
    reported(bed, "busy", events["acknowledged"])

    # A segment that two holders refused is still reported if the third took it.
    def accounted_for() -> bool:
        reports = bed.peers[0].reports("busy")
        counted = sum(report["events"] for report in reports)
        return counted == events["recorded"] or any(report["missing"] for report in reports)

    wait_for(accounted_for, f"the reports to list missing workers, or to count all of {events}")


@within_budget(2048)
def jobs_declare_the_most_workers_and_run_two(bed: Bed) -> None:
    jobs = [open_job(bed, f"wide {number}", MOST_WORKERS) for number in range(3)]
    workers = [job.worker(number) for job in jobs for number in range(2)]
    with keep_marking(workers):
        bed.go_on(10)
    for number, job in enumerate(jobs):
        for report in reported(bed, f"wide {number}", close(job)):
            assert len(report["missing"]) >= MOST_WORKERS - 2 and "unanalysed" not in report


@within_budget(1024)
def workers_have_long_names_and_the_most_operators(bed: Bed) -> None:
    jobs = [open_job(bed, "operators", 8) for _ in range(8)]
    crowd = open_job(bed, "names", 1000, ring_events=64)
    names = long_names(3000, seed=9)
    workers = [crowd.worker(number, *names[number::1000]) for number in range(1000)]
    with keep_marking(workers):
        run_every_operator(jobs, [long_names(MOST_OPERATORS, seed=1)] * len(jobs), seconds=8)
    reported(bed, "operators", close(*jobs))
    reported(bed, "names", close(crowd))


@within_budget(512)
def workers_restart_without_end(bed: Bed) -> None:
    job = open_job(bed, "restarts", 4, ring_events=16)
    for number in range(40_000):
        with job.worker(number % 4) as worker:
            worker.output()
        if number % 100 == 0:
            time.sleep(0.01)
    reported(bed, "restarts", close(job))


@within_budget(1024)
def one_worker_sends_the_most_events(bed: Bed) -> None:
    job = open_job(bed, "one", 1, ring_events=1 << 22)
    worker, op = job.worker(0), job.op("op")
    for number in range(5_000_000):
        if number % 2:
            worker.send(0, number % 65536, number)
        else:
            worker.run(op)
    reported(bed, "one", close(job))
    reported(bed, "few", events_of(synth(bed, "few", "--workers=2", "--rate=2000000", "--duration=8s"))["acknowledged"])


@within_budget(1024, quick=True)
def slices_are_full_of_each_kind_of_event(bed: Bed) -> Json:
    command = [str(BINARY.with_name("fault_burst")), "burst"]
    acknowledged = int(subprocess.run(command, env=bed.recorder.environment, stdout=PIPE, check=True).stdout)
    reports = reported(bed, "burst", acknowledged)
    bursts = [report for report in reports if report["events"] > 1_000_000]
    assert bursts and not any("unanalysed" in report for report in bursts)
    return {"bursts": len(bursts), "unanalysed": [report["unanalysed"] for report in reports if "unanalysed" in report]}


@contextlib.contextmanager
def readers_that_never_read(bed: Bed, path: str, count: int) -> Iterator[None]:
    host, _, port = bed.peers[0].url.removeprefix("http://").partition(":")
    with contextlib.ExitStack() as sockets:
        for _ in range(count):
            reader = sockets.enter_context(socket.socket())
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            reader.connect((host, int(port)))
            reader.sendall(f"GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
        yield


@within_budget(512)
def readers_and_connections_pile_up(bed: Bed) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    job = open_job(bed, "wide", 1000, ring_events=16)
    for number in range(1000):
        job.worker(number, *["n" * LONGEST_NAME] * 3).output()
    bed.go_on(10)
    host, _, port = bed.peers[0].address.partition(":")
    with contextlib.ExitStack() as stack:
        stack.enter_context(readers_that_never_read(bed, job_path("wide", "reports"), 100))
        stack.enter_context(readers_that_never_read(bed, job_path("wide", "latest"), 250))
        for _ in range(3000):
            stack.enter_context(socket.create_connection((host, int(port))))
        bed.go_on(8)
        assert bed.peers[0].reports(bed.recorder.job), "the readers of a large job kept out those of a small one"
    reported(bed, "wide", close(job))


@within_budget(1024)
def large_reports_for_minutes(bed: Bed) -> Json:
    """etcd would keep them all in memory."""
    jobs = [open_job(bed, f"names {number}", 170, ring_events=16) for number in range(6)]
    names = long_names(3 * 170, seed=1)
    for job in jobs:
        for number in range(170):
            job.worker(number, *names[number::170]).output()
    bed.go_on(150)
    close(*jobs)
    ledger_mb = max(peak_mb(bed.processes(number)[1]) for number in FOUNDERS)
    assert ledger_mb <= 200, f"a ledger member took {ledger_mb} MB"
    return {"ledger_mb": ledger_mb}


@within_budget(1024, alone=True)
def busy_job_and_all_peers_paused(bed: Bed) -> None:
    load = synth(bed, "busy", "--workers=200", "--duration=40s")
    bed.go_on(10)
    with all_paused(bed):
        time.sleep(20)
    reports = reported(bed, "busy", events_of(load)["acknowledged"])
    assert not any("unanalysed" in report for report in reports)


def survive_poison(bed: Bed, phases_s: Sequence[float | None]) -> Json:
    """The poison comes at each of these times into a second, or at once. Peers that die are started again at once."""
    for number, peer in enumerate(bed.peers):
        peer.argv[1] += f":{BINARY.with_name('libfault_poison.so')}"
        bed.start(number)
        bed.wait_ready()
    deaths = []

    def supervise() -> None:
        for number, peer in enumerate(bed.peers):
            if peer.restarted and peer.restarted.poll() is not None:
                deaths.append(number)
                if -peer.restarted.returncode in (signal.SIGILL, signal.SIGTRAP):
                    peer.kill()  # the checker is told of any death but the poison's
                bed.start(number)

    with repeating(supervise, 0.1):
        job = open_job(bed, "poisoned", 2)
        workers = [job.worker(number) for number in range(2)]
        for name, phases in (("poison", phases_s), ("harmless", [None])):
            for phase_s in phases:
                time.sleep(0 if phase_s is None else (phase_s - time.time()) % 1)
                for worker in workers:
                    worker.run(job.op(name))
                    worker.wait()
            bed.go_on(1)
        bed.go_on(2)
        reports = reported(bed, "poisoned", close(job))
    assert deaths, "the poison killed no peer"
    # A window costs a peer one death at most, and a poison that comes late may fall into one window more.
    assert max(map(deaths.count, deaths)) <= len(phases_s) + 1, f"these peers died, in turn: {deaths}"
    assert any(report.get("unanalysed") == "fault" and report["events"] for report in reports)
    assert "unanalysed" not in reports[-1], "the analysis did not resume"
    return {"deaths": len(deaths)}


@scenario(SAFE, quick=True)
def window_crashes_the_peers_that_analyse_it(bed: Bed) -> Json:
    return survive_poison(bed, [0.25])


@scenario(SAFE)
def poison_at_any_moment(bed: Bed) -> Json:
    return survive_poison(bed, [None])


@scenario(SAFE)
def poison_on_both_sides_of_a_windows_close(bed: Bed) -> Json:
    return survive_poison(bed, [0.95, 0.0])
