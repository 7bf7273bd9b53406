"""Checks every answer of a fleet against what its jobs recorded, and times it."""

from collections import Counter

from fleet_plan import Shape
from grading import PROMISED_DELAY_S, Seen, lasting_answer_s, spread
from local_cluster import Json

# A job's first window waits out the grace, and those behind it wait their turn.
STARTING_WINDOWS = 7
MOST_FAILURES_TOLD = 5


def count_lost(stored: dict[int, int], load: Json) -> int:
    """The acknowledged events that are not in their window's report. `stored` has each report's count."""
    return sum(max(events - stored.get(window, 0), 0) for window, events in load["acknowledged"])


def admitted_part(load: Json) -> Json:
    """The windows of a job that had to wait for room, from the first that the cluster took."""
    first = min(window for window, _ in load["acknowledged"])
    return load | {"recorded": [(window, events) for window, events in load["recorded"] if window >= first]}


def check_job(seen: list[Seen], load: Json) -> list[str]:
    """`load` is what the job's source said at its end."""
    recorded = {window: events for window, events in load["recorded"] if events}
    acknowledged = {window: events for window, events in load["acknowledged"] if events}
    windows = [one.report["window"] for one in seen]
    checks = {
        f"not every event was acknowledged: {load['problem']}": acknowledged == recorded,
        "its reports are out of order": [one.report["previous"] for one in seen] == [0, *windows][:-1],
        "its reports do not hold exactly the events recorded": recorded
        == {one.report["window"]: one.report["events"] for one in seen if one.report["events"]},
        "a report is incomplete": all(one.report["complete"] for one in seen),
    }
    return [failure for failure, passed in checks.items() if not passed]


def grade_fleet(
    shapes: list[Shape],
    answers: dict[str, list[Seen]],
    stored: dict[str, dict[int, int]],
    loads: dict[str, Json],
    steady: range,
    may_refuse: bool = False,
) -> Json:
    failures: list[str] = []
    verdicts: Counter[str] = Counter()
    delays: list[float] = []
    other_delays: list[float] = []
    found_after: list[float] = []
    refused = {job for job, load in loads.items() if load["refused"] and not load["acknowledged"]}
    late = {
        job
        for job, load in loads.items()
        if load["acknowledged"] and admitted_part(load)["recorded"] != list(map(tuple, load["recorded"]))
    }
    if (refused or late) and not may_refuse:
        failures.append(f"{len(refused)} jobs were refused, and {len(late)} were admitted without their first events")
    failures += [f"{job}: it was refused, and yet has reports" for job in refused if answers[job]]
    for shape, job in ((shape, job) for shape in shapes for job in shape.jobs if job not in refused):
        truth = shape.truth
        load = admitted_part(loads[job]) if job in late else loads[job]
        start = load["recorded"][0][0]
        whole = [one for one in answers[job] if one.report["window"] in truth.windows]
        own = check_job(answers[job], load)
        for one in answers[job]:
            window = one.report["window"]
            is_steady = window in steady and start + STARTING_WINDOWS <= window < shape.end
            (delays if is_steady else other_delays).append(one.at - window - 1)
        judged = Counter(truth.judge(one.report) for one in whole)
        verdicts += judged
        own += ["an answer is wrong"] * bool(judged["wrong"])
        for answer_s in (lasting_answer_s(whole, truth, fault) for fault in shape.faults):
            if answer_s is None:
                own.append("its straggler got no lasting right answer")
            else:
                found_after.append(answer_s)
        failures += [f"{job}: {failure}" for failure in own]
    if max(delays + other_delays, default=0) > PROMISED_DELAY_S:
        failures.insert(0, f"a report took more than {PROMISED_DELAY_S} s")
    lost = {job: events for job, load in loads.items() if (events := count_lost(stored[job], load))}
    failures[:0] = [f"{job}: {events} acknowledged events are in no report" for job, events in lost.items()]
    untold = len(failures) - MOST_FAILURES_TOLD
    return {
        "jobs": len(loads),
        "jobs_refused": len(refused),
        "jobs_admitted_late": len(late),
        "load_worst_lag_s": max(load["worst_lag_ms"] for load in loads.values()) / 1000,
        "events_recorded": sum(events for load in loads.values() for _, events in load["recorded"]),
        "events_acknowledged": sum(events for load in loads.values() for _, events in load["acknowledged"]),
        "events_reported": sum(sum(counts.values()) for counts in stored.values()),
        "events_lost": sum(lost.values()),
        "verdicts": {result: verdicts[result] for result in ("right", "unsure", "lingering", "wrong")},
        "onset_to_lasting_answer_s": spread(found_after),
        "close_to_report_s": spread(delays),
        "at_starts_and_ends_s": spread(other_delays),
        "failures": failures[:MOST_FAILURES_TOLD] + [f"{untold} more"] * (untold > 0),
    }
