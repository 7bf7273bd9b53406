"""Runs commands side by side, each with a log and a temporary directory of its own.

There are two kinds of work. Compilers, linters and simulations only compute. They take one of `slots` each, and run at
idle priority. Tests of real processes mostly wait, but must get a core when they want one. They take their usual share
of `real_time`, which is smaller than the machine, and leave what they do not use to the first kind.
"""

import asyncio
import contextlib
import functools
import itertools
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from pool import Pool
from results import ROOT, Outcome, Results, Usage

HERE = Path(__file__).resolve().parent
IDLE = ["chrt", "--idle", "0"]
HUNG_S = 1800
REAL_TIME_SHARE = 0.7
LEAST_CORES = 0.4  # for a test that hardly computes, so that the memory and the disk are bounded too
SHOWN_LINES = 150


class StepFailed(Exception):
    """The failure has been recorded, and the tests that needed the step cannot run."""


@dataclass
class Done:
    status: int
    log: Path
    seconds: float
    cpu_s: float

    def output(self) -> str:
        return self.log.read_text(errors="replace")


@functools.cache
def own_network() -> list[str]:
    """What to put before a command to give it a loopback of its own. Without root, tests share the machine's."""
    isolate = ["unshare", "--net", "sh", "-ec", 'ip link set lo up; exec "$@"', "sh"]
    return [] if subprocess.run([*isolate, "true"], capture_output=True).returncode else isolate


def regex(text: str) -> re.Pattern[str]:
    """A type for argparse."""
    try:
        return re.compile(text)
    except re.error as error:
        raise ValueError from error


class Runner:
    def __init__(self, jobs: int, wanted: Callable[[str, str], bool], reuses_passes: bool) -> None:
        self.jobs, self.wanted, self.reuses_passes = jobs, wanted, reuses_passes
        self.slots, self.real_time = Pool(jobs), Pool(REAL_TIME_SHARE * jobs)
        self.results = Results()
        self.scratch = Path(tempfile.mkdtemp(prefix="holdup-test."))
        self.scratch.chmod(0o755)  # some tests start programs as other users
        self.environment = {"CCACHE_BASEDIR": str(ROOT), "CCACHE_NOHASHDIR": "1", **os.environ} | {
            "PATH": f"{HERE}:{os.environ['PATH']}",
            "CCACHE_NOCPP2": "1",  # a file may change while its compiler waits for a slot
            "CCACHE_PREFIX": f"slot {os.environ.get('CCACHE_PREFIX', '')}",
            "HOLDUP_SLOTS": str(self.scratch / "slots"),
            "HOLDUP_SLOT_PRIORITY": "0",
            "HOLDUP_TEST_ALL": "" if reuses_passes else "1",
        }
        self._began, self._numbers = time.monotonic(), itertools.count()
        self._steps: dict[str, asyncio.Future[None]] = {}

    def elapsed_s(self) -> float:
        return time.monotonic() - self._began

    async def run(
        self,
        stage: str,
        name: str,
        command: Sequence[object],
        settings: Mapping[str, str] = {},
        timeout_s: float | None = HUNG_S,
    ) -> Done:
        """It fails if any of its processes has a sanitizer's report, as one in a peer's log would go unseen."""
        number = next(self._numbers)
        (temporary := self.scratch / str(number)).mkdir()
        log = self.results.directory / "{}-{}-{}.log".format(number, stage, re.sub(r"\W+", "-", name)[:80])
        reports = f"log_path={temporary}/sanitizer-report"
        own = {"ASAN_OPTIONS": reports, "TSAN_OPTIONS": reports, "UBSAN_OPTIONS": f"{reports}:print_stacktrace=1"}
        environment = self.environment | own | {"TMPDIR": str(temporary), **settings}
        began_s = self.elapsed_s()
        with log.open("ab", buffering=0) as file:
            words = list(map(str, command))
            process = subprocess.Popen(
                words, cwd=ROOT, env=environment, stdin=subprocess.DEVNULL, stdout=file, stderr=file, process_group=0
            )
            try:
                await asyncio.wait_for(exit_of(process.pid), timeout_s)
            except TimeoutError:
                file.write(f"\nIt was killed, as it had not ended after {timeout_s} s.\n".encode())
            finally:
                os.killpg(process.pid, signal.SIGKILL)
                _, status, usage = os.wait4(process.pid, 0)
                process.returncode = status
            if os.WIFSIGNALED(status):
                file.write(f"\nIt ended by signal {os.WTERMSIG(status)}.\n".encode())
            for report in temporary.glob("sanitizer-report.*"):
                file.write(report.read_bytes())
                status = 1
        done = Done(status, log, self.elapsed_s() - began_s, usage.ru_utime + usage.ru_stime)
        self.results.usages.append(Usage(stage, name, began_s, done.seconds, done.cpu_s, usage.ru_maxrss >> 10))
        if status == 0:
            await asyncio.to_thread(shutil.rmtree, temporary, ignore_errors=True)
        return done

    def record(self, outcomes: Sequence[Outcome], done: Done | None = None) -> None:
        """A failure is shown at once, with the end of its log."""
        if done and any(each.result == "failed" for each in outcomes):
            where = str(done.log.relative_to(ROOT))
            outcomes = [each._replace(note=where) if each.result == "failed" else each for each in outcomes]
            names = [f"== FAILED {each}" for each in outcomes if each.result == "failed"]
            print(*done.output().splitlines()[-SHOWN_LINES:], *names, sep="\n", flush=True)
        self.results.outcomes += outcomes

    async def check(self, stage: str, name: str, command: Sequence[object], settings: Mapping[str, str] = {}) -> Done:
        """A test that is one command, which passes by its exit status."""
        done = await self.run(stage, name, command, settings, None)
        self.record([Outcome(stage, name, "", "failed" if done.status else "passed", done.seconds)], done)
        return done

    def step(self, name: str, command: Sequence[object], priority: float = 0) -> Awaitable[None]:
        """Runs once, however many stages need it. `priority` is that of its compilers. Raises StepFailed."""

        async def take() -> None:
            settings = {"HOLDUP_SLOT_PRIORITY": str(priority)}
            done = await self.run("build", name, [*IDLE, *command], settings, None)
            if done.status:
                print(done.output()[-20_000:], f"== FAILED to {name}", sep="\n", flush=True)
                raise StepFailed(f"could not {name}: {done.log.relative_to(ROOT)}")

        if name not in self._steps:
            self._steps[name] = asyncio.ensure_future(take())
        return self._steps[name]

    async def stage(self, name: str, tests: Callable[["Runner"], Awaitable[object]]) -> None:
        try:
            await tests(self)
        except StepFailed as failure:
            self.record([Outcome(name, "", "", "failed", note=str(failure))])
        print(f"== {name} ended after {self.elapsed_s():.0f} s: {self.results.counts(name)}", flush=True)

    def execute(self, work: Callable[[], Awaitable[object]]) -> None:
        """A signal ends all that has been started. The results so far are saved in any case."""

        async def serve_and_work() -> None:
            working = asyncio.ensure_future(work())
            for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
                asyncio.get_running_loop().add_signal_handler(number, working.cancel)
            async with await self.slots.serve(self.scratch / "slots"):
                await working

        try:
            asyncio.run(serve_and_work())
        except asyncio.CancelledError:
            shutil.rmtree(self.scratch, ignore_errors=True)
            sys.exit("It was interrupted.")
        finally:
            self.results.save()
        print(f"\nIt took {self.elapsed_s():.0f} s. Times and logs are in {self.results.directory.relative_to(ROOT)}.")
        if self.results.having("failed"):
            print(f"What the failed tests left is in {self.scratch}.")
        else:
            shutil.rmtree(self.scratch, ignore_errors=True)


async def exit_of(pid: int) -> None:
    """Leaves the process to be collected, so that its number still names its group."""
    loop, exited = asyncio.get_running_loop(), asyncio.Event()
    with contextlib.ExitStack() as undo:
        undo.callback(os.close, descriptor := os.pidfd_open(pid))
        loop.add_reader(descriptor, exited.set)
        undo.callback(loop.remove_reader, descriptor)
        await exited.wait()
