"""A Dask program gives the same results with the adapter as without it, and keeps its data to itself."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from conda_forge import conda
from local_cluster import ROOT, Cluster
from local_dask import FROM_CHECKOUT, START_S, Dask
from on_and_off import assert_fails_alike
from slow_service import places_with

pytestmark = pytest.mark.xdist_group("dask-harmless")


@pytest.fixture(scope="module")
def printed(shared_cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    directory, program = tmp_path_factory.mktemp("ordinary") / "dask", Path(__file__).with_name("dask_ordinary.py")
    with Dask(conda("dask"), directory, shared_cluster.environment | FROM_CHECKOUT) as dask:
        dask.start("plain", program)
        dask.start("recorded", program, "holdup.dask")
        for name, process in dask.processes.items():
            assert process.wait(3 * START_S) == 0 and "not recording" not in dask.log(name), dask.log(name)
    return {name: (directory / f"{name}.out").read_text() for name in dask.processes}


def test_results_and_random_numbers_are_the_same(printed: dict[str, str]) -> None:
    assert printed["recorded"] == printed["plain"] != ""


def test_an_argument_with_longer_texts_counts_as_more_input(tmp_path: Path) -> None:
    with Dask(conda("dask"), tmp_path / "dask", os.environ | FROM_CHECKOUT) as dask:
        dask.start("sizes", Path(__file__).with_name("dask_sizes.py"))
        assert dask.processes["sizes"].wait(START_S) == 0, dask.log("sizes")
    growth = json.loads((tmp_path / "dask/sizes.out").read_text())
    assert growth and growth == pytest.approx(dict.fromkeys(growth, 4), rel=0.15)


def test_measuring_plain_records_takes_few_calls_for_each_value(tmp_path: Path) -> None:
    with Dask(conda("dask"), tmp_path / "dask", os.environ | FROM_CHECKOUT) as dask:
        dask.start("calls", Path(__file__).with_name("dask_size_calls.py"))
        assert dask.processes["calls"].wait(START_S) == 0, dask.log("calls")
    assert 0 < int((tmp_path / "dask/calls.out").read_text()) < 2000


@pytest.fixture(scope="module")
def operators(tmp_path_factory: pytest.TempPathFactory) -> list[dict[str, list[str]]]:
    tmp_path = tmp_path_factory.mktemp("names")
    with Dask(conda("dask"), tmp_path / "dask", os.environ | FROM_CHECKOUT) as dask:
        dask.start("names", Path(__file__).with_name("dask_names.py"))
        assert dask.processes["names"].wait(START_S) == 0, dask.log("names")
    return list(json.loads((tmp_path / "dask/names.out").read_text()))


def test_tasks_whose_keys_name_a_tenant_share_an_operator(operators: list[dict[str, list[str]]]) -> None:
    assert operators[0]["for each tenant"] == operators[1]["for each tenant"]


def test_tasks_whose_keys_keep_changing_share_an_operator(operators: list[dict[str, list[str]]]) -> None:
    earlier, last = ({kind: ops for kind, ops in each.items() if kind != "for each tenant"} for each in operators)
    assert earlier == last and last["few stages"] == ["stage0", "stage1", "stage2"]
    assert [len(ops) for ops in last.values()] == [1, 1, 1, 1, 1, 3, 20]
    assert len({op for ops in last.values() for op in ops}) == 28


def test_measuring_nested_records_looks_at_few_of_their_parts() -> None:
    program = """
import cProfile, pstats, runpy, sys
sizes = runpy.run_path(sys.argv[1])
for count in 19, 120, 10_000:
    records = [{field: list(range(19)) for field in range(19)}] * count
    with cProfile.Profile() as profile:
        sizes["_bytes_of"](records)
    print(pstats.Stats(profile).get_stats_profile().func_profiles["_bytes_of"].ncalls.split("/")[0])
"""
    printed = subprocess.check_output([sys.executable, "-c", program, ROOT / "adapters/python/holdup/dask/_sizes.py"])
    assert max(map(int, printed.split())) < 1500


UNRECORDED = {
    "seceded": "client.submit(lambda: (distributed.secede(), time.sleep(600)))",
    "coroutine": "client.submit(asyncio.sleep, 600)",
    "short-coroutines": "client.map(asyncio.sleep, [0.2] * 1000, pure=False)",
    "actor": "client.submit(asyncio.Event, actor=True).result().wait()",
}


@pytest.mark.parametrize("name", UNRECORDED)
def test_reports_say_when_only_unrecorded_tasks_run(shared_cluster: Cluster, tmp_path: Path, name: str) -> None:
    with Dask(
        conda("dask"), tmp_path / name, shared_cluster.environment | FROM_CHECKOUT | {"HOLDUP_JOB": name}
    ) as dask:
        dask.start_scheduler()
        dask.add_worker("worker")
        dask.ask(f"import asyncio, time; distributed.fire_and_forget({UNRECORDED[name]}); time.sleep(1)")
        report = shared_cluster.wait_for_report(name, lambda each: "dropped" in str(each["missing"]), START_S)
    assert [entry["worker"] for entry in report["missing"] if entry["reason"] == "dropped"] == [0]


def test_no_secret_is_in_a_report_an_export_a_metric_or_a_stored_file(shared_cluster: Cluster, printed: object) -> None:
    shared_cluster.wait_for_report("dask", lambda report: any(op["op"] == "last" for op in report["operators"]))
    assert places_with("swordfish", shared_cluster, "dask", shared_cluster.directory) == set()
    assert b"swordfish" not in shared_cluster.peers[0].get("/metrics").body
    events = map(json.loads, (shared_cluster.directory / "export.jsonl").read_text().splitlines())
    ops = {event.get("op", "") for event in events}
    assert {"embed", "fail", "draw", "denoise"} <= ops
    numbered = [op.split(" #") for op in ops if "#" in op]
    assert {name for name, _ in numbered} == {"itemgetter", "Scorer", "Bare", "len"}
    assert all(0 <= int(number) < 256 for _, number in numbered), "more than a byte could give a text away"
    assert sum(op.startswith("Bare #") for op in ops) > 1, "stages that Dask tells apart must stay apart"


def test_a_failing_programs_output_files_and_status_are_the_same(shared_cluster: Cluster, tmp_path: Path) -> None:
    command = [conda("dask") / "bin/python", Path(__file__).with_name("dask_failing.py")]
    settings = {f"DASK_DISTRIBUTED__{server}__PRELOAD": "['holdup.dask']" for server in ("SCHEDULER", "WORKER")}
    assert_fails_alike(
        shared_cluster, "failing", command, tmp_path, settings | FROM_CHECKOUT | {"HOLDUP_JOB": "failing"}
    )
