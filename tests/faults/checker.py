"""Checks a history against the promises in docs/guarantees.md. It knows the documents, and nothing of the code."""

from __future__ import annotations

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from operator import itemgetter
from typing import NamedTuple

from history import History, Json, Source, of_kind

GRACE_S = 6
AWAITED_S = 9  # the limit for a report that waits out the grace, as a worker did not run throughout
REACH_BACK_S = 300  # after a longer outage, older windows get no report
EXPIRY_WINDOWS = 60  # of a silent process
TOLD_WITHIN_WINDOWS = 10  # of a window that missed a process which is never counted or listed
SLICES_PER_WINDOW = 10
SLEW_S = 0.05  # how far the library may move its clock in a window
UNSETTLED_S = 1  # for how long after it opens the library is finding the time, and how far off it may be
SHIPPED_S = 0.031  # after a slice's end, the library cuts it at 11 ms, and has one 20 ms beat to send it
STATED_S = 0.25  # after a window's end, by which its segments are acknowledged and its watermark has followed
FATES = ("acknowledged", "dropped", "refused", "buffered")


class Violation(NamedTuple):
    rule: str
    text: str


Violations = Iterator[Violation]


@dataclass(frozen=True)
class Expect:
    """What the faults of a run leave of the promises. The defaults hold under any faults that heal."""

    complete: bool = False  # no report lists a worker that was alive and on time
    within_s: float = math.inf  # from a window's close until some peer serves its report
    events_age_out: bool = False  # so only some reports can be replayed
    reports_age_out: bool = False
    given_up: bool = False  # an operator gave holders up
    overloaded: bool = False  # so the job may shed
    gone: tuple[str, ...] = ()  # peers that never came back


class JobCheck:
    def __init__(self, history: History, job: str, expect: Expect) -> None:
        self.history, self.job, self.expect = history, job, expect
        self.sources = [source for source in history.sources if source.job == job]
        self.answers = sorted(history.observed("answer", job), key=self.answered_at)
        self.ids: dict[int, str] = {}  # by window, as first served
        self.appeared: dict[int, float] = {}  # in cluster time
        for answer in self.answers:
            for window, served in zip(self.windows_of(answer), answer["ids"]):
                self.ids.setdefault(window, served)
                self.appeared.setdefault(window, self.answered_at(answer))
        self.windows = sorted(self.ids)
        self.reports = {window: history.reports[self.ids[window]] for window in self.windows}

        self.sources_of: dict[int, list[Source]] = defaultdict(list)
        # By window and worker. A live source knows only bounds on what it sent in a window.
        self.least: Counter[tuple[int, int]] = Counter()
        self.most: Counter[tuple[int, int]] = Counter()
        self.acknowledged: Counter[tuple[int, int]] = Counter()
        self.segments: Counter[tuple[str, int, int]] = Counter()  # by source too
        self.events_of: Counter[tuple[str, int, int]] = Counter()  # that were acknowledged, likewise
        self.sent_by: Counter[int] = Counter()
        self.lag_s: dict[tuple[int, int], float] = defaultdict(float)
        for source in self.sources:
            self._tally(source)
        self.peak: dict[int, float] = defaultdict(float)  # a worker's most events a second
        for (window, worker), events in self.most.items():
            ran_s = sum(max(min(s.until, window + 1) - max(s.since, window), 0) for s in self.sources_of[worker])
            self.peak[worker] = max(self.peak[worker], events / min(max(ran_s or 1, 1 / SLICES_PER_WINDOW), 1))

    def _tally(self, source: Source) -> None:
        for worker in source.workers:
            self.sources_of[worker].append(source)
        for record in of_kind(source.records, "sent"):
            self.sent_by[record["worker"]] += record["events"]
            if record["latest"] == record["window"]:
                self.least[record["window"], record["worker"]] += record["events"]
            for window in range(record["window"], record["latest"] + 1):
                key = window, record["worker"]
                self.most[key] += record["events"]
                self.lag_s[key] = max(self.lag_s[key], record["lag_ns"] / 1e9)
        for record in of_kind(source.records, "acknowledged"):
            self.acknowledged[record["window"], record["worker"]] += record["events"]
            self.segments[source.name, record["window"], record["worker"]] += 1
            self.events_of[source.name, record["window"], record["worker"]] += record["events"]

    def answered_at(self, answer: Json) -> float:
        return self.history.clocks[answer["recorder"]].latest(answer["answered"])

    def lag_around_s(self, window: int, worker: int) -> float:
        return max(self.lag_s[near, worker] for near in (window - 1, window, window + 1))

    def running(self, window: int, worker: int) -> tuple[list[Source], list[Source]]:
        """The worker's processes that may have run in some of the window, and those that surely ran in all of it."""
        errors = [(source, clock_error_s(source, window)) for source in self.sources_of[worker]]
        present = [s for s, error in errors if s.since - error < window + 1 and s.until + error >= window]
        return present, [s for s, error in errors if s.since + error <= window and s.until - error >= window + 1]

    def unacknowledged_slices(self, window: int, worker: int) -> int:
        """Of those that ran in all of the window."""
        counts = (self.segments[source.name, window, worker] for source in self.running(window, worker)[1])
        return sum(max(0, SLICES_PER_WINDOW - count) for count in counts)

    def windows_of(self, record: Json) -> list[int]:
        return [self.history.reports[served]["window"] for served in record["ids"]]

    def violations(self) -> Violations:
        if not self.reports or not any(self.acknowledged.values()):
            yield Violation("nothing-happened", "no report was served, or no event acknowledged")
        for rule in (self.acknowledged_reported, self.chain, self.caught_up, self.replays, self.totals, self.prompt):
            yield from rule()
        for answer in self.answers + self.history.observed("followed", self.job):
            yield from self.answer_is_history(answer)
        for window, report in self.reports.items():
            yield from self.well_formed(window, report)
            yield from self.launches_listed(window, report)
            if "shed_ms" in report and not self.expect.overloaded:
                yield Violation(
                    "shed", f"window {window} shed {report['shed_ms']} ms, though the cluster could keep up"
                )
            # No recorded job is too large or crashes peers, so a fault cost this answer.
            if "unanalysed" in report and report.get("shed_ms") != 1000:
                yield Violation("unanalysed", f"window {window} was not analysed: {report['unanalysed']}")
            listed = {entry["worker"] for entry in report["missing"]}
            for entry in report["workers"]:
                told = entry["worker"] in listed or self.told_later(window, entry)
                yield from self.worker_counted(window, entry["worker"], entry["events"], told)
                yield from self.slices_counted(window, entry["worker"], entry["events"], told)
                yield from self.worker_listed(window, entry["worker"], entry["worker"] in listed)
        for source in self.sources:
            yield from counters_add_up(source)

    def told_later(self, window: int, entry: Json) -> bool:
        """Whether only processes that nobody had heard of ran the worker, and a report says so once one is heard.

        A source does not record when it was heard. It was by the time that it had a segment acknowledged, and windows
        wait for it from the report that tells of it, so that report is no later than its first window that counts.
        """
        if not entry.get("ended"):
            return False
        worker = entry["worker"]
        cut_off = [source for source in self.running(window, worker)[0] if not source.whole]
        firsts = [self.first_acknowledged(source, worker) for source in cut_off]
        if not firsts or min(firsts) <= window:
            return False
        later = self.windows[bisect.bisect_right(self.windows, window) :]
        listing = (each for each in later if any(m["worker"] == worker for m in self.reports[each]["missing"]))
        heard = min(*firsts, next(listing, math.inf))
        heard = window + TOLD_WITHIN_WINDOWS if heard == math.inf else heard
        return any(worker in self.reports[each].get("missed", []) for each in later if each <= heard)

    def first_acknowledged(self, source: Source, worker: int) -> float:
        records = of_kind(source.records, "acknowledged")
        return min((r["window"] for r in records if r["worker"] == worker and r["events"]), default=math.inf)

    def acknowledged_reported(self) -> Violations:
        """Promise 1."""
        counted = {(w, row["worker"]): row["events"] for w, report in self.reports.items() for row in report["workers"]}
        for window, report in self.reports.items():
            for entry in report["missing"]:
                counted.setdefault((window, entry["worker"]), entry.get("refused_events", 0))
        for (window, worker), events in sorted(self.acknowledged.items()):
            excused = self.expect.given_up and self.reports.get(window, {}).get("given_up")
            there = counted.get((window, worker), 0)
            if there < events and not excused:
                found = f"its report counts {there}" if window in self.ids else "no report"
                rule = "lost" if self.windows and window <= self.windows[-1] else "unreported"
                yield Violation(rule, f"window {window}, worker {worker}: {events} acknowledged, but {found}")

    def answer_is_history(self, answer: Json) -> Violations:
        """Promise 2: whatever a peer serves is an unbroken stretch of the one history, from where it was asked."""
        windows = self.windows_of(answer)
        where = f"{answer['peer']} at {answer['answered']:.2f}, asked from {answer['first']},"
        for window, served in zip(windows, answer["ids"]):
            if served != self.ids.get(window, served):
                yield Violation("revised", f"{where} served window {window} as {served}, not {self.ids[window]}")
        if windows:
            start = max(answer["first"], windows[0]) if self.expect.reports_age_out else answer["first"]
            index = bisect.bisect_left(self.windows, start)
            if windows != self.windows[index:][: len(windows)]:
                yield Violation(
                    "order", f"{where} served {windows}; the history goes on with {self.windows[index:][:3]}"
                )

    def chain(self) -> Violations:
        """Promise 2: each report names the one before it. Promise 3: no window of a running job is skipped."""
        active = {window for window, _ in self.least}
        for before, after in pairwise(self.reports.values()):
            begins = after["generation"] > before["generation"]
            linked = after["previous"] == before["digest"] or (begins and not after["previous"])
            if not linked or after["generation"] < before["generation"]:
                yield Violation("chain", f"window {after['window']} does not follow window {before['window']}")
            # A job whose sources have all long been silent has no reports until one returns and says what it missed.
            has_left = before.get("expired") or (before["missing"] and self.is_long_silent(before["window"]))
            expired = has_left and not self.is_anyone_owed_after(before["window"])
            told_from = after.get("missed_from", after["window"]) if expired else after["window"]
            gap = range(before["window"] + 1, told_from)
            yield from self.not_skipped((self.owed_windows if begins else active).intersection(gap), after["window"])
        for first in self.windows[:1]:
            yield from self.not_skipped({window for window in self.owed_windows if window < first}, first)

    def is_long_silent(self, window: int) -> bool:
        """Whether no process, dead or alive, was heard so lately that reports must go on."""
        heard = (record["window"] for source in self.sources for record in of_kind(source.records, "acknowledged"))
        return not any(window - EXPIRY_WINDOWS < each <= window for each in heard)

    def is_anyone_owed_after(self, window: int) -> bool:
        """Whether a process runs on that was heard too lately to expire. Its having been replaced is no excuse."""
        return any(
            window - EXPIRY_WINDOWS < record["window"] <= window
            for source in self.sources
            if source.until >= window + 2
            for record in of_kind(source.records, "acknowledged")
        )

    @cached_property
    def owed_windows(self) -> set[int]:
        """Those that surely had events of a source which the cluster heard from afterwards, whatever became of them."""
        owed: set[int] = set()
        for source in self.sources:
            heard = max((record["window"] for record in of_kind(source.records, "acknowledged")), default=0)
            first = source.since + UNSETTLED_S if source.clock.apart else 0
            sure = (record for record in of_kind(source.records, "sent") if record["latest"] == record["window"])
            owed.update(record["window"] for record in sure if first <= record["window"] < heard)
        return owed

    def not_skipped(self, windows: set[int], resumed: int) -> Violations:
        if skipped := windows.difference(self.out_of_reach(resumed)):
            yield Violation("skipped", f"windows {sorted(skipped)} had events, and have no report")

    def out_of_reach(self, resumed: int) -> range:
        """If five minutes with no report came before that of `resumed`: their windows that were by then too old."""
        times = sorted(at for at in self.appeared.values() if at <= self.appeared[resumed])
        outages = [(began, ended) for began, ended in pairwise(times) if ended - began > REACH_BACK_S]
        if not outages:
            return range(0)
        began, ended = outages[-1]
        return range(int(began), math.ceil(min(ended, self.appeared[resumed] - REACH_BACK_S)))

    def caught_up(self) -> Violations:
        for recorder in range(len(self.history.clocks)):
            yield from self.never_behind(recorder)
        for record in self.history.observed("settled", self.job):
            if not record["reached"] and record["peer"] not in self.expect.gone:
                yield Violation("stuck", f"{record['peer']} never came to serve window {record['window']}")

    def never_behind(self, recorder: int) -> Violations:
        """A peer never answers with less than it served before, or than anyone had served when it last started.

        Only one recorder's times are compared, so no clock need be right.
        """
        answered = [each for each in self.answers if each["recorder"] == recorder and each["status"] in (200, 404)]
        floors: dict[str, list[tuple[float, int]]] = defaultdict(list)  # since when a peer must know which window
        for answer in answered:
            floors[answer["peer"]] += [(answer["answered"], window) for window in self.windows_of(answer)[-1:]]
        served = [floor for entries in floors.values() for floor in entries]
        for note in (note for note in self.history.notes("start") if note["recorder"] == recorder):
            floors[note["peer"]].append((note["at"], max((w for at, w in served if at < note["at"]), default=0)))
        pending = {peer: sorted(entries, reverse=True) for peer, entries in floors.items()}
        known: Counter[str] = Counter()
        for answer in sorted(answered, key=itemgetter("asked")):
            peer = answer["peer"]
            while pending[peer] and pending[peer][-1][0] < answer["asked"]:
                known[peer] = max(known[peer], pending[peer].pop()[1])
            last = max(self.windows_of(answer), default=0)
            if len(answer["ids"]) < answer["limit"] and answer["first"] <= known[peer] and last < known[peer]:
                yield Violation(
                    "behind",
                    f"{peer} at {answer['answered']:.2f} answered {answer['status']} with reports up to {last}, "
                    f"though window {known[peer]} had been served",
                )

    def replays(self) -> Violations:
        """Promise 2."""
        replayed: set[int] = set()
        attempts = self.history.observed("replayed", self.job)
        for attempt in attempts:
            windows = self.windows_of(attempt)
            replayed.update(windows)
            differing = [window for window, made in zip(windows, attempt["ids"]) if self.ids.get(window, made) != made]
            if differing or not attempt["same"]:
                yield Violation("replay", f"windows {differing or windows} replay differently: {attempt['error']}")
        last = max((window for (window, _), events in self.acknowledged.items() if events), default=0)
        due = {window for window in self.windows if window <= last} - replayed
        if due and not (self.expect.events_age_out and last in replayed):  # the oldest go first
            errors = {attempt["error"] for attempt in attempts if not attempt["ids"]}
            yield Violation("unreplayable", f"{len(due)} windows, {min(due)} to {max(due)}: {sorted(errors)[:3]}")

    def well_formed(self, window: int, report: Json) -> Violations:
        sizes = {source.opened["workers"] for source in self.sources}
        numbers = [entry["worker"] for entry in report["workers"]]
        claims = {
            "it is this job's": report["job"] == self.job,
            "`workers` has every worker": len(numbers) in sizes and numbers == list(range(len(numbers))),
            "`events` is the workers' sum": report["events"] == sum(entry["events"] for entry in report["workers"]),
            "`complete` is true to `missing`": report["complete"]
            == (not (report["missing"] or report.get("given_up"))),
            "only an operator gives data up": self.expect.given_up or not report.get("given_up"),
            "`path` sums to 1": abs(sum(entry["share"] for entry in report["path"]) - 1) < 0.005,
        }
        yield from (Violation("malformed", f"window {window}: not so that {c}") for c, ok in claims.items() if not ok)

    def launches_listed(self, window: int, report: Json) -> Violations:
        """Promise 3, for a launch that has workers beyond the job's. And only another launch is listed as refused."""
        listed = {entry["worker"] for entry in report["missing"]}
        for worker in self.sources_of:
            if worker >= len(report["workers"]) and worker not in listed and self.running(window, worker)[1]:
                yield Violation("unlisted", f"window {window}: another launch ran worker {worker}, which is not listed")
        refused = [entry["worker"] for entry in report["missing"] if entry.get("reason") == "refused"]
        if len({source.launch for source in self.sources}) == 1 and (
            alone := [worker for worker in refused if len(self.sources_of[worker]) < 2]
        ):
            yield Violation("wrongly-listed", f"window {window}: workers {alone} are refused, and no other ran them")

    def worker_counted(self, window: int, worker: int, events: int, listed: bool) -> Violations:
        """Promises 3 and 4: a report counts all that a worker sent, or lists it. It never counts more."""
        where = f"window {window}, worker {worker}: the report counts {events}"
        # The library moves events to the cluster's time, so another clock takes some across a window's edge.
        error_s = max((clock_error_s(source, window) for source in self.sources_of[worker]), default=0)
        if error_s and any(abs(window - source.since) <= UNSETTLED_S for source in self.sources_of[worker]):
            error_s += UNSETTLED_S
        movable = math.ceil(self.peak[worker] * (error_s + self.lag_around_s(window, worker))) if error_s else 0
        if events < self.least[window, worker] - movable and not listed:
            yield Violation("unlisted", f"{where} of {self.least[window, worker]} sent, and does not list it")
        bounded = all(source.fate != "vanished" or window < source.until for source in self.sources_of[worker])
        if bounded and events > self.most[window, worker] + movable:
            yield Violation("invented", f"{where}, but at most {self.most[window, worker]} were sent")

    def slices_counted(self, window: int, worker: int, events: int, listed: bool) -> Violations:
        """The same, whatever the clocks, from the windows that the library itself gave its acknowledged segments."""
        present, throughout = self.running(window, worker)
        if not throughout or present != throughout:
            return
        where = f"window {window}, worker {worker}: the report counts {events}"
        lacking = self.unacknowledged_slices(window, worker)
        none_empty = self.lag_around_s(window, worker) < 0.5 / SLICES_PER_WINDOW
        if lacking == 0 and events > self.acknowledged[window, worker]:
            yield Violation("invented", f"{where}, but all its slices held {self.acknowledged[window, worker]}")
        if lacking > 0 and none_empty and events == self.acknowledged[window, worker] and not listed:
            yield Violation("unlisted", f"{where}, which is without {lacking} slices, and does not list it")

    def worker_listed(self, window: int, worker: int, listed: bool) -> Violations:
        """Promise 3: a dead, unborn or shared worker is listed. One whose events all came is not listed."""
        where = f"window {window}, worker {worker}"
        sources = self.sources_of[worker]
        present, throughout = self.running(window, worker)
        all_came = not self.unacknowledged_slices(window, worker)
        all_came &= self.acknowledged[window, worker] >= self.most[window, worker] or all(s.whole for s in sources)
        if not listed and len({s.launch for s in sources if self.had_events(s, window, worker)}) > 1:
            yield Violation("unlisted", f"{where}: two launches had events in it, and the report does not list it")
        unborn = all(s.since - clock_error_s(s, window) >= window + 1 + UNSETTLED_S for s in sources)
        if not listed and (unborn or is_dead_in(window, sources)):
            yield Violation("unlisted", f"{where}: no process ran it, and the report does not list it")
        # A source records a receive from every worker, even from one that has finished, and that rightly lists it.
        is_heard = {"worker": worker, "reason": "silent", "heard": True} in self.reports[window]["missing"]
        if listed and not present and not is_heard and self.has_finished(window, worker):
            yield Violation("wrongly-listed", f"{where} is listed, though it had finished and its launch ran on")
        if not throughout or present != throughout or self.reports[window].get("given_up"):
            return
        if len(throughout) > 1:
            if all_came and not listed:
                yield Violation("conflict", f"{where}: two processes used the number, and the report does not say so")
        elif not listed or "shed_ms" in self.reports[window] or self.is_owed_elsewhere(window, worker, throughout[0]):
            return
        elif all_came and self.awaits_its_launch(window, worker, throughout[0]):
            return
        elif all_came and not self.may_lack_watermark(window, throughout[0]):
            yield Violation("wrongly-listed", f"{where} is listed, though all that it sent was acknowledged")
        elif not all_came and self.expect.complete and self.on_time(window, worker, present):
            yield Violation("incomplete", f"{where} is listed, though it was alive and on time")

    def had_events(self, source: Source, window: int, worker: int) -> bool:
        return self.events_of[source.name, window, worker] > 0

    def awaits_its_launch(self, window: int, worker: int, runner: Source) -> bool:
        """Whether an older launch rightly has the window, and the report lists all the worker's events as set aside."""
        begun = {w for s in self.sources if s.launch == runner.launch and s.since <= window for w in s.workers}
        older = (s for s in self.sources if s.launch != runner.launch and s.since < runner.since)
        running = {w for s in older for w in s.workers if self.had_events(s, window, w)}
        aside = sum(m.get("refused_events", 0) for m in self.reports[window]["missing"] if m["worker"] == worker)
        return (
            len(begun) < runner.opened["workers"]
            and max(len(begun), 1) <= len(running)
            and 0 < aside == self.acknowledged[window, worker]
        )

    def may_lack_watermark(self, window: int, source: Source) -> bool:
        """A source does not record the fate of its watermarks, so this goes by that of the segments around one."""
        if source.fate != "ended" and source.until < window + 1 + STATED_S:
            return True
        return not self.expect.complete and any(
            self.segments[source.name, near, worker] < source.whole_slices_in(near)
            for near in (window - 1, window, window + 1)
            for worker in source.workers
        )

    def is_owed_elsewhere(self, window: int, worker: int, runner: Source) -> bool:
        """Whether another process had the worker and left with no goodbye, and no earlier report gave that one up."""
        expiries = [w for w in self.windows if w < window and worker in self.reports[w].get("expired", [])]
        return any(
            other is not runner
            and not other.whole
            and other.since < window + 1
            and max(expiries, default=0) < int(other.until) - 1
            for other in self.sources_of[worker]
        )

    def has_finished(self, window: int, worker: int) -> bool:
        """Whether reports have counted the worker's end, and a process that ran beside it then is still running."""
        sources = self.sources_of[worker]
        launches = {source.launch for source in self.sources}
        if len(launches) > 1 or not sources or not all(s.whole and s.until < window for s in sources):
            return False
        end = max(source.until for source in sources)
        return any(source.since < end and source.until >= window + 1 for source in self.sources)

    def on_time(self, window: int, worker: int, sources: list[Source]) -> bool:
        """One that crashed just after the window's close may have taken the last slice with it, and no other."""
        cut_short = sum(s.fate == "crashed" and s.until < window + 1 + SHIPPED_S for s in sources)
        if 0 < self.unacknowledged_slices(window, worker) <= cut_short:
            return False
        return all(source.opened["delay_s"] < GRACE_S for source in sources)

    def totals(self) -> Violations:
        """What bounds on single windows leave open: over the run, nothing is counted twice or vanishes unlisted."""
        counted: Counter[int] = Counter()
        for report in self.reports.values():
            counted.update({entry["worker"]: entry["events"] for entry in report["workers"]})
        missing = [entry for report in self.reports.values() for entry in report["missing"]]
        excused = {entry["worker"] for entry in missing} | {w for window, w in self.most if window not in self.ids}
        missed: Counter[int] = Counter()
        for window, report in self.reports.items():
            told = (entry["worker"] for entry in report["workers"] if self.told_later(window, entry))
            missed.update({worker: self.most[window, worker] for worker in told})
        for worker, sent in self.sent_by.items():
            if any(source.fate == "vanished" for source in self.sources_of[worker]):
                continue
            if counted[worker] > sent or (counted[worker] < sent - missed[worker] and worker not in excused):
                yield Violation("total", f"worker {worker} sent {sent} events, and the reports count {counted[worker]}")
        closed = [counters for source in self.sources for counters in of_kind(source.records, "closed")]
        said = sum(entry.get("events", 0) for entry in missing)
        lost = sum(counters["recorded"] - counters["acknowledged"] for counters in closed)
        all_noted = lost == sum(counters["dropped"] for counters in closed) and not self.expect.given_up
        all_noted &= not any(
            entry.get("reason") != "dropped" or self.unacknowledged_slices(window, entry["worker"])
            for window, report in self.reports.items()
            for entry in report["missing"]
        )
        # A dropped event that had reached one holder may be counted instead.
        absent = sum(self.sent_by.values()) - sum(counted.values())
        if len(closed) == len(self.sources) and (said > lost or (said != absent and all_noted)):
            yield Violation(
                "total", f"the reports tell of {said} drops, but the sources lost {lost}, and {absent} are not counted"
            )

    def delays_s(self) -> dict[int, float]:
        return {window: at - (window + 1) for window, at in self.appeared.items()}

    def waits_out_grace(self, window: int) -> bool:
        """Whether one of the report's workers had no process that ran it throughout."""
        return not all(
            any(source.since <= window and window + 1 <= source.until for source in self.sources_of[entry["worker"]])
            for entry in self.reports[window]["workers"]
        )

    def prompt(self) -> Violations:
        """Promise 5. Reports come in order, so one that waits holds up the next few."""
        waited = -math.inf
        for window, delay_s in sorted(self.delays_s().items()):
            waited = window if self.waits_out_grace(window) else waited
            if delay_s > max(self.expect.within_s, AWAITED_S - (window - waited)):
                yield Violation("late", f"window {window} appeared {delay_s:.2f} s after its close")

    def figures(self) -> Json:
        delays_s = sorted(self.delays_s().values()) or [math.nan]
        counters = [of_kind(source.records, "counters", "closed")[-1:] for source in self.sources]
        offsets_s = [bound for clock in self.history.clocks for both in clock.offsets_s.values() for bound in both]
        measured: Json = {"cluster_ahead_ms": [round(1000 * end(offsets_s)) for end in (min, max)]} if offsets_s else {}
        return {
            **measured,
            "reports": len(self.reports),
            "replayed": len({w for each in self.history.observed("replayed", self.job) for w in self.windows_of(each)}),
            "partial": sum(not report["complete"] for report in self.reports.values()),
            "median_delay_s": round(delays_s[len(delays_s) // 2], 2),
            "worst_delay_s": round(delays_s[-1], 2),
        } | {name: sum(last[name] for lasts in counters for last in lasts) for name in ("recorded", *FATES)}


def clock_error_s(source: Source, window: int) -> float:
    """How far the library may have moved the source's events around then. Zero on the peers' own machine."""
    return source.clock.error_s(window) + SLEW_S if source.clock.apart else 0


def is_dead_in(window: int, sources: list[Source]) -> bool:
    """Whether, after a crash, no process ran the worker for a whole slice of the window."""
    for index in range(SLICES_PER_WINDOW):
        start = window + index / SLICES_PER_WINDOW
        begun = [
            source for source in sources if source.since - clock_error_s(source, window) < start + 1 / SLICES_PER_WINDOW
        ]
        last = max(begun, key=lambda source: math.inf if source.fate == "vanished" else source.until, default=None)
        if last and last.fate == "crashed" and last.until + clock_error_s(last, window) <= start:
            return True
    return False


def counters_add_up(source: Source) -> Violations:
    """Promise 4: every event is in exactly one counter, and the counters agree with what the source itself saw."""
    for counters in of_kind(source.records, "counters", "closed"):
        if counters["recorded"] != sum(counters[fate] for fate in FATES):
            yield Violation("counters", f"{source.name}: they do not add up: {counters}")
    for counters in of_kind(source.records, "closed"):
        for name, kind in (("recorded", "sent"), ("acknowledged", "acknowledged")):
            if counters[name] != (seen := sum(record["events"] for record in of_kind(source.records, kind))):
                yield Violation("counters", f"{source.name}: {name} is {counters[name]}, but the source saw {seen}")
    if source.fate == "ended" and not of_kind(source.records, "closed"):
        yield Violation("counters", f"{source.name}: holdup_close did not return")


def check(history: History, expect: Expect) -> tuple[list[Violation], Json]:
    """Returns every broken promise, and figures by job."""
    checks = [JobCheck(history, job, expect) for job in history.jobs()]
    violations = [violation for job_check in checks for violation in job_check.violations()]
    for note in history.notes("crashed"):
        violations.append(Violation("crashed", f"{note['peer']} had died by itself before {note['at']:.2f}"))
    if not checks:
        violations.append(Violation("nothing-happened", "no source was recorded"))
    return violations, {job_check.job: job_check.figures() for job_check in checks}


def describe(violations: list[Violation], examples: int = 4) -> list[str]:
    """A few lines for each rule that was broken."""
    by_rule: dict[str, list[str]] = defaultdict(list)
    for rule, text in violations:
        by_rule[rule].append(text)
    return [f"{rule} (of {len(texts)}): {text}" for rule, texts in by_rule.items() for text in texts[:examples]]
