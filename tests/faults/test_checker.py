"""The checker must pass an honest history, and name the promise that each doctored one breaks."""

from collections.abc import Callable
from dataclasses import replace

import pytest
from checker import Expect, check
from clock import Clock
from history import History, Json, Source, of_kind

WINDOWS = range(100, 106)
EVENTS = 50  # of each worker in each window
STRICT = Expect(complete=True, within_s=3)


def source(worker: int, windows: range = WINDOWS, fate: str = "ended") -> Source:
    records: list[Json] = [
        dict(
            kind="opened",
            job="j",
            run="",
            workers=2,
            first=worker,
            last=worker,
            delay_s=0,
            at_ns=windows.start * 10**9,
        )
    ]
    for window in windows:
        records += [dict(kind="sent", worker=worker, window=window, latest=window, events=EVENTS, lag_ns=0)]
        records += [dict(kind="acknowledged", worker=worker, window=window, events=EVENTS // 10) for _ in range(10)]
    records.append(dict(kind=fate, at_ns=windows.stop * 10**9))
    if fate == "ended":
        total = EVENTS * len(windows)
        records.append(dict(kind="closed", recorded=total, acknowledged=total, dropped=0, refused=0, buffered=0))
    return Source(f"source {worker} from {windows.start}", records)


def answer(peer: str, at: float, first: int, windows: range | list[int], status: int = 200) -> Json:
    asked = dict(kind="answer", recorder=0, peer=peer, job="j", first=first, limit=20, asked=at - 0.01, answered=at)
    return asked | dict(status=status, ids=[str(window) for window in windows])


def honest(windows: range = WINDOWS) -> History:
    history = History([source(0, windows), source(1, windows)], clocks=[Clock()])
    for window in windows:
        history.reports[str(window)] = dict(
            job="j",
            generation=1,
            window=window,
            complete=True,
            missing=[],
            events=2 * EVENTS,
            workers=[dict(worker=worker, events=EVENTS) for worker in range(2)],
            path=[dict(share=1)],
            previous=f"d{window - 1}",
            digest=f"d{window}",
        )
        history.observations += [answer(peer, window + 1.5, 0, range(WINDOWS.start, window + 1)) for peer in "ab"]
    history.observations.append(dict(kind="replayed", job="j", ids=list(history.reports), same=True, error=""))
    history.observations.append(dict(kind="settled", peer="a", job="j", window=windows[-1], reached=True))
    return history


def recount(history: History, window: int, events: int, listed: bool = False) -> None:
    """Changes what a report says of worker 1."""
    report = history.reports[str(window)]
    report["workers"][1]["events"] = events
    report.update(events=EVENTS + events, complete=not listed, missing=[dict(worker=1, reason="silent")] * listed)


def segments(history: History, window: int) -> list[Json]:
    return [record for record in of_kind(history.sources[1].records, "acknowledged") if record["window"] == window]


def refuse(history: History, window: int, slices: int = 10) -> None:
    """Makes the cluster have refused so much of one window of worker 1."""
    closed = last(history, "closed")
    for record in segments(history, window)[:slices]:
        history.sources[1].records.remove(record)
        closed.update(
            acknowledged=closed["acknowledged"] - record["events"], refused=closed["refused"] + record["events"]
        )


def drop(history: History, window: int, said: bool) -> None:
    """Worker 1's ring drops one event."""
    segments(history, window)[0]["events"] -= 1
    closed = last(history, "closed")
    closed.update(acknowledged=closed["acknowledged"] - 1, dropped=closed["dropped"] + 1)
    recount(history, window, EVENTS - 1, listed=said)
    history.reports[str(window)]["missing"] = [dict(worker=1, reason="dropped", events=1)] * said


def move(history: History, window: int, events: int) -> None:
    """The library puts events of worker 1 in the next window."""
    for each, change in ((window, -events), (window + 1, events)):
        segments(history, each)[0]["events"] += change
        recount(history, each, EVENTS + change)


def restart(history: History, window: int, run: str) -> None:
    """Worker 1 ends as window 102 begins, and another process takes over, whose `window` is refused."""
    replace_source(history, source(1, range(100, 102)), source(1, range(102, 106)))
    history.sources[2].opened["run"] = run
    records = history.sources[2].records
    records[:] = [record for record in records if record["kind"] != "acknowledged" or record["window"] != window]
    records[-1].update(acknowledged=records[-1]["acknowledged"] - EVENTS, refused=EVENTS)
    recount(history, window, 0)


def measure(history: History, offset_s: float) -> None:
    """The recorder finds cluster time so far ahead of its own."""
    history.clocks = [Clock([dict(asked=100, answered=100.002, time=100.001 + offset_s)])]
    for each in history.sources:
        each.clock = history.clocks[0]


def stall(history: History, window: int) -> None:
    """Worker 1 stores its events so late that a slice is empty, and that one is not acknowledged."""
    empty, following = segments(history, window)[:2]
    following["events"] += empty["events"]
    history.sources[1].records.remove(empty)
    of_kind(history.sources[1].records, "sent")[window - WINDOWS.start]["lag_ns"] = 120_000_000


def omit(history: History, window: int) -> None:
    for record in of_kind(history.observations, "answer", "replayed"):
        record["ids"] = [served for served in record["ids"] if served != str(window)]


def begin_generation(history: History, first: int) -> None:
    for window in range(first, WINDOWS.start + len(history.reports)):
        history.reports[str(window)]["generation"] += 1
    history.reports[str(first)]["previous"] = ""


def miss(history: History, window: int, ended: bool) -> None:
    """Worker 1's window is refused and not listed, and the next report says so."""
    refuse(history, window)
    recount(history, window, 0)
    history.reports[str(window)]["workers"][1]["ended"] = ended
    history.reports[str(window + 1)]["missed"] = [1]


def come_back_unheard(history: History, told_in: int) -> None:
    """Worker 1 ends, and the first window of its next process is refused while its report says that it has ended."""
    restart(history, 102, run="")
    history.reports["102"]["workers"][1]["ended"] = True
    history.reports[str(told_in)]["missed"] = [1]


def delay(history: History, window: int, delay_s: float) -> None:
    omit(history, window)
    observe(history, answer("a", window + 1 + delay_s, window, [window]))
    last(history, "replayed")["ids"] = list(history.reports)


def finish_early(history: History) -> None:
    """Worker 1's process ends before the last window."""
    replace_source(history, source(1, WINDOWS[:-1]))
    recount(history, 105, 0)


def shrink(history: History) -> None:
    """The last window is a smaller launch's, which has no worker 1."""
    finish_early(history)
    history.sources[0] = source(0, WINDOWS[:-1])
    history.sources.append(source(0, WINDOWS[-1:]))
    history.sources[-1].opened["workers"] = 1
    history.reports["105"]["workers"].pop()


def other_bytes(history: History, window: int) -> str:
    history.reports["other"] = history.reports[str(window)] | {"digest": "other"}
    return "other"


def observe(history: History, *records: Json) -> None:
    history.observations += records


def replace_source(history: History, *sources: Source) -> None:
    history.sources[1:] = sources


def last(history: History, kind: str) -> Json:
    return of_kind(history.observations + history.sources[1].records, kind)[-1]


def unsure(history: History) -> None:
    """Any event of worker 1 may have been moved to the next window, and none was acknowledged."""
    for record in of_kind(history.sources[1].records, "sent"):
        record["latest"] += 1
    for record in of_kind(history.sources[1].records, "acknowledged"):
        history.sources[1].records.remove(record)
    last(history, "closed").update(acknowledged=0, buffered=EVENTS * len(WINDOWS))


def crash(history: History, after_ms: int, slices: int, listed: bool) -> None:
    """Worker 1 crashes so long after the last window's close, with so many of its slices undelivered."""
    replace_source(history, source(1, WINDOWS, "crashed"))
    last(history, "crashed")["at_ns"] += after_ms * 10**6
    for record in segments(history, WINDOWS[-1])[:slices]:
        history.sources[1].records.remove(record)
    recount(history, WINDOWS[-1], EVENTS - slices * EVENTS // 10, listed)


def follow(history: History, ids: list[str]) -> None:
    observe(history, answer("follower", 110, 0, []) | dict(kind="followed", ids=ids))


def stray(history: History, listed: bool, counted: int = EVENTS) -> None:
    """A launch with a third worker runs in windows 101 to 103, and all its events are set aside."""
    history.sources.append(other := source(2, windows := range(101, 104)))
    other.opened["workers"] = 3
    for window in windows:
        entry = dict(worker=2, reason="refused", refused_events=counted)
        history.reports[str(window)].update(complete=not listed, missing=[entry] * listed)


def twin(history: History, run: str, listed: bool) -> None:
    """A second process runs worker 1 in window 102, and its events are set aside."""
    history.sources.append(other := source(1, range(102, 103)))
    other.opened["run"] = run
    recount(history, 102, 2 * EVENTS, listed)


def replace_crashed(history: History, listed_until: int) -> None:
    """Worker 1's process crashes as window 102 begins, and another takes over. That report gives the first up."""
    replace_source(history, source(1, WINDOWS[:2], "crashed"), source(1, WINDOWS[2:]))
    history.reports["102"]["expired"] = [1]
    for window in range(102, listed_until + 1):
        recount(history, window, EVENTS, listed=True)


def expire(history: History, silent_windows: int, listed_to_the_end: bool, told: bool) -> None:
    """Both processes are cut off after window 101 and listed in so many reports. The next window has none."""
    skipped = 102 + silent_windows
    lost = EVENTS * (silent_windows + 1)
    for each in history.sources:
        each.records[:] = [r for r in each.records if r["kind"] != "acknowledged" or not 102 <= r["window"] <= skipped]
        each.records[-1].update(acknowledged=each.records[-1]["acknowledged"] - lost, refused=lost)
    for window in range(102, skipped):
        missing = [dict(worker=worker, reason="silent") for worker in range(2)]
        rows = [dict(worker=worker, events=0) for worker in range(2)]
        history.reports[str(window)].update(complete=False, missing=missing, events=0, workers=rows)
    omit(history, skipped)
    begin_generation(history, skipped + 1)
    history.reports[str(skipped - 1)]["missing"] *= listed_to_the_end
    history.reports[str(skipped + 1)].update(missed=[0, 1], missed_from=102 if told else skipped + 1)


def start_late(history: History, listed: bool) -> None:
    replace_source(history, source(1, WINDOWS[3:]))
    for window in WINDOWS[:3]:
        recount(history, window, 0, listed)


def blame_a_launch(history: History, window: int) -> None:
    recount(history, window, 0, listed=True)
    history.reports[str(window)]["missing"][0]["reason"] = "refused"


RESTART = dict(kind="note", recorder=0, what="start", peer="c", at=110)
Doctor = Callable[[History], object]

# The rule that must be broken, and steps that break it.
DOCTORED: dict[str, tuple[str, list[Doctor]]] = {
    "one event left out": ("lost", [lambda h: recount(h, 102, EVENTS - 1, listed=True)]),
    "last report never comes": ("unreported", [lambda h: omit(h, 105)]),
    "a report is passed over": ("lost", [lambda h: omit(h, 102)]),
    "given up by nobody": ("malformed", [lambda h: h.reports["102"].update(given_up=True, complete=False)]),
    "peers differ": ("revised", [lambda h: observe(h, answer("c", 110, 105, []) | {"ids": [other_bytes(h, 105)]})]),
    "out of order": ("order", [lambda h: observe(h, answer("a", 110, 103, [104, 103, 105]))]),
    "served twice": ("order", [lambda h: observe(h, answer("a", 110, 104, [104, 104, 105]))]),
    "a hole": ("order", [lambda h: observe(h, answer("a", 110, 103, [103, 105]))]),
    "early history forgotten": ("order", [lambda h: observe(h, answer("a", 110, 0, [104, 105]))]),
    "a follower skips": ("order", [lambda h: follow(h, ["100", "102"])]),
    "a follower repeats": ("order", [lambda h: follow(h, ["100", "101", "101"])]),
    "a follower is told otherwise": ("revised", [lambda h: follow(h, [other_bytes(h, 100)])]),
    "chain broken": ("chain", [lambda h: h.reports["103"].update(previous="d101")]),
    "generation falls": ("chain", [lambda h: h.reports["103"].update(generation=0)]),
    "window skipped": ("skipped", [lambda h: omit(h, 102), lambda h: h.reports["103"].update(previous="d101")]),
    "window skipped between generations": ("skipped", [lambda h: omit(h, 102), lambda h: begin_generation(h, 103)]),
    "first windows skipped": ("skipped", [lambda h: omit(h, 100), lambda h: omit(h, 101), lambda h: omit(h, 102)]),
    "finished and listed": (
        "wrongly-listed",
        [lambda h: replace_source(h, source(1, WINDOWS[:-3])), lambda h: recount(h, 104, 0, listed=True)],
    ),
    "known to run and only missed": ("unlisted", [lambda h: miss(h, 102, ended=False)]),
    "heard of before it was missed": ("unlisted", [lambda h: miss(h, 102, ended=True)]),
    "missed only after it was counted": ("total", [lambda h: come_back_unheard(h, told_in=104)]),
    "missed once and short again": ("total", [lambda h: come_back_unheard(h, 103), lambda h: recount(h, 104, 1)]),
    "peer goes back": ("behind", [lambda h: observe(h, answer("a", 110, 0, [100, 101]))]),
    "answers before catching up": ("behind", [lambda h: observe(h, RESTART, answer("c", 111, 0, [100]))]),
    "denies the job": ("behind", [lambda h: observe(h, RESTART, answer("c", 111, 0, [], status=404))]),
    "never catches up": ("stuck", [lambda h: last(h, "settled").update(reached=False)]),
    "replay complains": ("replay", [lambda h: last(h, "replayed").update(same=False)]),
    "replay is not what was served": ("replay", [lambda h: last(h, "replayed")["ids"].append(other_bytes(h, 102))]),
    "cannot be replayed": ("unreplayable", [lambda h: last(h, "replayed")["ids"].pop(2)]),
    "refused and unlisted": ("unlisted", [lambda h: refuse(h, 102), lambda h: recount(h, 102, 0)]),
    "one slice refused and unlisted, and the worker listed elsewhere": (
        "unlisted",
        [lambda h: refuse(h, 103, 1), lambda h: recount(h, 103, EVENTS - 5)]
        + [lambda h: refuse(h, 101), lambda h: recount(h, 101, 0, listed=True)],
    ),
    "one drop listed and one not": ("total", [lambda h: drop(h, 102, True), lambda h: drop(h, 103, False)]),
    "one event made up, and the worker short elsewhere": (
        "invented",
        [lambda h: recount(h, 103, EVENTS + 1), lambda h: refuse(h, 101), lambda h: recount(h, 101, 0, listed=True)],
    ),
    "moved further than the clock was off": ("unlisted", [lambda h: move(h, 103, EVENTS // 2)]),
    "a restart in the same run loses its first window": ("total", [lambda h: restart(h, 102, run="")]),
    "a new run loses its first window unlisted": ("total", [lambda h: restart(h, 102, run="new")]),
    "a new run loses its second window": ("unlisted", [lambda h: restart(h, 103, run="new")]),
    "one event vanishes": ("total", [lambda h: refuse(h, 102), lambda h: recount(h, 102, EVENTS - 1)]),
    "dead and unlisted": (
        "unlisted",
        [lambda h: replace_source(h, source(1, WINDOWS[:-1], "crashed")), lambda h: recount(h, 105, 0)],
    ),
    "never ran and unlisted": ("unlisted", [replace_source]),
    "counted twice": ("invented", [lambda h: recount(h, 102, EVENTS + 5)]),
    "moved and counted twice": ("total", [unsure, lambda h: recount(h, 102, EVENTS + 5)]),
    "drops made up": ("total", [lambda h: h.reports["102"]["missing"].append(dict(worker=1, events=3))]),
    "listed for nothing": ("wrongly-listed", [lambda h: recount(h, 102, EVENTS, listed=True)]),
    "a stray is not listed": ("unlisted", [lambda h: stray(h, listed=False)]),
    "a stray's events are not counted": ("lost", [lambda h: stray(h, listed=True, counted=EVENTS - 1)]),
    "two launches are mixed": ("unlisted", [lambda h: twin(h, "new", listed=False)]),
    "listed after its last process was given up": ("wrongly-listed", [lambda h: replace_crashed(h, 103)]),
    "not yet started and unlisted": ("unlisted", [lambda h: start_late(h, listed=False)]),
    "late long after a wait": ("late", [lambda h: start_late(h, listed=True), lambda h: delay(h, 105, 6.3)]),
    "refused with no other launch": ("wrongly-listed", [lambda h: refuse(h, 102), lambda h: blame_a_launch(h, 102)]),
    "shed with no overload": ("shed", [lambda h: h.reports["102"].update(shed_ms=700)]),
    "only counted": ("unanalysed", [lambda h: h.reports["102"].update(unanalysed="fault")]),
    "partial": ("incomplete", [lambda h: refuse(h, 102), lambda h: recount(h, 102, 0, listed=True)]),
    "shared number": ("conflict", [lambda h: replace_source(h, source(1), source(1))]),
    "complete though missing": ("malformed", [lambda h: h.reports["102"]["missing"].append(dict(worker=1))]),
    "worker left out": ("malformed", [lambda h: h.reports["102"].update(workers=[], events=0)]),
    "late": ("late", [lambda h: omit(h, 105), lambda h: observe(h, answer("a", 109.5, 105, [105]))]),
    "late though it waits for a return": ("late", [finish_early, lambda h: delay(h, 105, 9.3)]),
    "late after a replacement": (
        "late",
        [lambda h: replace_source(h, source(1, WINDOWS[:2]), source(1, WINDOWS[2:])), lambda h: delay(h, 105, 3.3)],
    ),
    "late after a smaller relaunch": ("late", [shrink, lambda h: delay(h, 105, 3.3)]),
    "counters off by one": ("counters", [lambda h: last(h, "closed").update(dropped=1)]),
    "counters miss events": ("counters", [lambda h: last(h, "closed").update(recorded=0, acknowledged=0)]),
    "close hangs": ("counters", [lambda h: h.sources[1].records.pop()]),
    "a peer dies by itself": ("crashed", [lambda h: observe(h, RESTART | {"what": "crashed"})]),
    "nobody answers": ("nothing-happened", [lambda h: h.observations.clear()]),
    "no sources": ("nothing-happened", [lambda h: h.sources.clear()]),
}

# What the documents allow, and the expectation under which they do.
ALLOWED: dict[str, tuple[Expect, list[Doctor]]] = {
    "honest": (STRICT, []),
    "followed": (STRICT, [lambda h: follow(h, list(h.reports))]),
    "refused and listed": (Expect(), [lambda h: refuse(h, 102), lambda h: recount(h, 102, 0, listed=True)]),
    "thought to have ended, and missed": (Expect(), [lambda h: come_back_unheard(h, told_in=103)]),
    "waits for a return": (STRICT, [finish_early, lambda h: delay(h, 105, 8.9)]),
    "reported though not acknowledged": (STRICT, [lambda h: refuse(h, 102)]),
    "dead and listed": (
        STRICT,
        [lambda h: replace_source(h, source(1, WINDOWS[:-1], "crashed")), lambda h: recount(h, 105, 0, listed=True)],
    ),
    "ended": (STRICT, [lambda h: replace_source(h, source(1, WINDOWS[:-1])), lambda h: recount(h, 105, 0)]),
    "moved forward": (STRICT, [unsure, lambda h: recount(h, 102, EVENTS - 5), lambda h: recount(h, 103, EVENTS + 5)]),
    "moved by a clock": (STRICT, [lambda h: measure(h, 0.04), lambda h: move(h, 103, 2)]),
    "a new run loses its first window": (
        Expect(),
        [lambda h: restart(h, 102, run="new"), lambda h: recount(h, 102, 0, listed=True)],
    ),
    "a twin is listed": (STRICT, [lambda h: twin(h, "", listed=True)]),
    "a second launch is listed": (STRICT, [lambda h: twin(h, "new", listed=True)]),
    "listed until its last process is given up": (STRICT, [lambda h: replace_crashed(h, 102)]),
    "held up by a wait": (STRICT, [lambda h: start_late(h, listed=True), lambda h: delay(h, 105, 5.9)]),
    "a watermark is lost with the next segment": (
        Expect(),
        [lambda h: recount(h, 102, EVENTS, listed=True), lambda h: refuse(h, 103, 1)],
    ),
    "a stray is listed": (Expect(), [lambda h: stray(h, listed=True)]),
    "drops listed": (Expect(), [lambda h: drop(h, 102, True), lambda h: drop(h, 103, True)]),
    "an empty slice not acknowledged": (STRICT, [lambda h: stall(h, 103)]),
    "seen late only by a fast clock": (
        STRICT,
        [lambda h: measure(h, -0.6), lambda h: omit(h, 105), lambda h: observe(h, answer("a", 109.5, 105, [105]))]
        + [lambda h: last(h, "replayed")["ids"].append("105")],
    ),
    "cut off and lagging": (STRICT, [lambda h: observe(h, answer("c", 110, 0, [100]))]),
    "refuses while catching up": (STRICT, [lambda h: observe(h, RESTART, answer("c", 111, 0, [], status=503))]),
    "aged out": (replace(STRICT, reports_age_out=True), [lambda h: observe(h, answer("a", 110, 0, [104, 105]))]),
    "given up": (
        Expect(given_up=True),
        [lambda h: recount(h, 102, 0, listed=True), lambda h: h.reports["102"].update(given_up=True)],
    ),
}


def broken_rules(expect: Expect, steps: list[Doctor]) -> set[str]:
    history = honest()
    for step in steps:
        step(history)
    return {violation.rule for violation in check(history, expect)[0]}


@pytest.mark.parametrize("offset_s", [0, 0.112, -0.112])
@pytest.mark.parametrize("name", DOCTORED)
def test_a_broken_promise_is_found(name: str, offset_s: float) -> None:
    rule, steps = DOCTORED[name]
    assert rule in broken_rules(STRICT, [*steps, lambda h: measure(h, offset_s)] if offset_s else steps)


@pytest.mark.parametrize("steps, limit_s", [([], 3), ([finish_early], 9), ([shrink], 3)])
def test_the_limits_on_delay_are_sharp(steps: list[Doctor], limit_s: float) -> None:
    assert "late" in broken_rules(STRICT, [*steps, lambda h: delay(h, 105, limit_s + 0.1)])
    assert "late" not in broken_rules(STRICT, [*steps, lambda h: delay(h, 105, limit_s - 0.1)])


@pytest.mark.parametrize(
    "silent_windows, listed_to_the_end, told, allowed",
    [(60, True, True, True), (59, True, True, False), (60, False, True, False), (60, True, False, False)],
)
def test_only_a_full_expiry_excuses_a_gap(
    silent_windows: int, listed_to_the_end: bool, told: bool, allowed: bool
) -> None:
    history = honest(range(100, 166))
    expire(history, silent_windows, listed_to_the_end, told)
    rules = {violation.rule for violation in check(history, Expect())[0]}
    assert rules == (set() if allowed else {"skipped"} if listed_to_the_end else {"skipped", "unlisted", "malformed"})


@pytest.mark.parametrize("name", ALLOWED)
def test_what_the_documents_allow_passes(name: str) -> None:
    assert broken_rules(*ALLOWED[name]) == set()


@pytest.mark.parametrize("gone, rules", [(0, set()), (-1, {"unreplayable"})], ids=["oldest", "newest"])
def test_only_old_events_may_age_out(gone: int, rules: set[str]) -> None:
    steps: list[Doctor] = [lambda h: last(h, "replayed")["ids"].pop(gone)]
    assert broken_rules(replace(STRICT, events_age_out=True), steps) == rules


@pytest.mark.parametrize(
    "after_ms, slices, listed, rules",
    [
        (8, 1, True, set()),
        (32, 1, True, {"incomplete"}),
        (8, 2, True, {"incomplete"}),
        (240, 0, True, set()),
        (260, 0, True, {"wrongly-listed"}),
        (8, 1, False, {"unlisted", "total"}),
    ],
)
def test_a_crash_at_the_close_excuses_one_slice_or_the_watermark_if_it_is_listed(
    after_ms: int, slices: int, listed: bool, rules: set[str]
) -> None:
    assert broken_rules(STRICT, [lambda h: crash(h, after_ms, slices, listed)]) == rules


@pytest.mark.parametrize(
    "old_until, new_from, aside, rules",
    [
        (103, 103, EVENTS, set()),
        (102, 103, EVENTS, {"wrongly-listed"}),  # the old launch has nothing in the window
        (103, 102, EVENTS, {"wrongly-listed"}),  # the new one began it with all its workers
        (103, 103, EVENTS - 1, {"wrongly-listed"}),
    ],
)
def test_a_new_launch_is_set_aside_until_it_is_whole(
    old_until: int, new_from: int, aside: int, rules: set[str]
) -> None:
    """The bounds are worker 0's. Worker 1 has ended, and the new launch runs it from window 102."""
    history = honest()
    new = [source(0, range(new_from, 106)), source(1, WINDOWS[2:])]
    history.sources = [source(0, range(100, old_until)), source(1, WINDOWS[:1]), *new]
    for each in new:
        each.opened["run"] = "new"
    recount(history, 101, 0)
    recount(history, 102, EVENTS, listed=True)
    report = history.reports["102"]
    report["missing"][0].update(heard=True, refused_events=aside)
    report["workers"][0]["events"] = EVENTS * (1 + old_until - new_from)
    report["events"] = EVENTS + report["workers"][0]["events"]
    if new_from < old_until:
        report["missing"].append(dict(worker=0, reason="refused", refused_events=EVENTS))
    assert {violation.rule for violation in check(history, STRICT)[0]} == rules


def test_a_new_launch_that_outnumbers_the_old_is_not_set_aside() -> None:
    """Of three workers, the old launch still runs worker 0, and the new one begins window 102 with the others."""
    history = honest()
    new = [source(0, range(103, 106)), source(1, WINDOWS[2:]), source(2, WINDOWS[2:])]
    history.sources = [source(0, range(100, 103)), source(1, WINDOWS[:1]), *new]
    for each in new:
        each.opened.update(run="new", workers=3)
    recount(history, 102, EVENTS, listed=True)
    history.reports["102"]["missing"][0].update(heard=True, refused_events=EVENTS)
    assert "wrongly-listed" in {violation.rule for violation in check(history, STRICT)[0]}


@pytest.mark.parametrize(
    "skipped, served_at, allowed",
    [
        (range(110, 130), lambda window: window + 1.5 if window < 105 else max(430, window + 1.5), True),
        (range(110, 131), lambda window: window + 1.5 if window < 105 else max(430, window + 1.5), False),
        (range(102, 130), lambda window: 106 if window < 102 else max(430, window + 1.5), False),
        (range(110, 130), lambda window: window + 1.5 + 35 * min(window - 100, 10), False),
    ],
    ids=["too old", "one within reach", "some from before the outage", "slow, with no outage"],
)
def test_only_an_outage_excuses_old_windows(skipped: range, served_at: Callable[[int], float], allowed: bool) -> None:
    history = honest(range(100, 440))
    history.reports[str(skipped.stop)]["previous"] = f"d{skipped.start - 1}"
    history.observations = [answer("a", served_at(w), w, [w]) for w in range(100, 440) if w not in skipped]
    assert ("skipped" not in {violation.rule for violation in check(history, Expect())[0]}) == allowed
