"""A cluster of several cells, through the commands and routes of a peer that is not in the job's cell."""

import contextlib
import itertools
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from endings import HOLDUP_RUN, started, was_stopped
from local_cluster import Cluster, Json, Peer, job_path, make_credentials, wait_for
from test_run import environment, program

JOBS = [f"job-{number}" for number in range(6)]
LOAD = ("--virtual", "--seed=1", "--workers", 4, "--rate", 200)


@pytest.fixture
def cells(tmp_path: Path) -> Iterator[Cluster]:
    credentials = make_credentials(tmp_path / "credentials")
    with Cluster(tmp_path / "cluster", 3, ["--segment-bytes", "200MB"], credentials=credentials, cells=3) as cluster:
        yield cluster


def listed(peer: Peer) -> dict[str, Json]:
    reply = peer.get("/api/v1/jobs")
    return {job["job"]: job for job in reply.json()["jobs"]} if reply.status == 200 else {}


def count_fresh(peer: Peer) -> int:
    return sum(bool(job["fresh"]) for job in listed(peer).values())


def outsider(cluster: Cluster, cell: int) -> Peer:
    return next(peer for peer in cluster.peers if peer.cell != cell)


def test_any_peer_answers_for_every_job_and_says_when_a_cell_is_lost(cells: Cluster, tmp_path: Path) -> None:
    assert [peer.cell for peer in cells.peers] == [1, 1, 1, 2, 2, 2, 3, 3, 3]
    for job in JOBS:
        cells.start("synth", "--cluster", cells.peers[0].address, "--job", job, *LOAD)
    for peer in cells.peers:
        wait_for(lambda: count_fresh(peer) == len(JOBS), "every job to be listed")
    homes = {job: entry["cell"] for job, entry in listed(cells.peers[0]).items()}
    job = next(job for job in JOBS if homes[job] != 1)
    home, far = homes[job], outsider(cells, homes[job])
    about = ("--cluster", far.address, "--job", job)

    assert len({peer.report_lines(job)[0] for peer in cells.peers}) == 1
    assert next(far.events(job_path(job, "stream")))["job"] == job
    unseen = set(JOBS)
    for answer in itertools.islice(far.events("/api/v1/answers"), 20 * len(JOBS)):
        unseen.discard(answer["job"])
        if not unseen:
            break
    assert not unseen
    assert job in cells.run("why", *about, "--json").stdout
    assert cells.run("incidents", *about).returncode == 0
    assert cells.run("objectives", *about, "progress=5m").returncode == 0
    assert "progress" in cells.run("objectives", "--job", job).stdout
    last = listed(far)[job]["last"]
    assert cells.run("export", *about, "--from", last, "--to", last, "--out", tmp_path / "bundle").returncode == 0
    assert cells.run("replay", tmp_path / "bundle").returncode == 0
    wait_for(lambda: cells.run("status").stdout.startswith("Healthy: all 9 peers"), "Healthy")
    inside = [peer for peer in cells.peers if peer.cell == home]
    assert "needs three peers" in cells.run("admin", "drain", inside[0].address, "--cluster", far.address).stderr

    for peer in inside:
        peer.kill()
    wait_for(lambda: re.search(r"^holdup_cells_lost 1$", far.get("/metrics").body.decode(), re.M), "the loss to show")
    assert far.get("/api/v1/jobs").json()["lacking_cells"] == [home]
    assert {name for name, entry in listed(far).items() if entry.get("unavailable")} == {
        name for name in JOBS if homes[name] == home
    }
    assert f"Degraded: cell {home} does not answer, so its jobs are lacking" in cells.run("status").stdout
    why = cells.run("why", "--job", job)
    assert why.returncode == 3 and f"is in cell {home}, which does not answer" in why.stdout
    assert far.get(job_path(job, "latest")).status == 503
    for command in ("reports", "incidents"):
        told = cells.run(command, "--job", job)
        assert f"cell {home}" in told.stdout + told.stderr
    cells.start("synth", "--job", "newcomer", *LOAD)
    cells.wait_for_report("newcomer")

    for peer in inside:
        peer.restart()
    wait_for(lambda: bool(listed(far).get(job, {}).get("fresh")), "the cell's jobs to be back")
    assert listed(far)[job]["cell"] == home


def test_a_cell_joins_a_running_cluster_and_a_launcher_finds_its_job_there(tmp_path: Path) -> None:
    with Cluster(tmp_path / "first") as first, Cluster(tmp_path / "second") as second:
        first.start("synth", "--job", "old", *LOAD)
        first.wait_for_report("old")
        for peer in second.peers:
            peer.kill()
        for peer in second.peers:
            peer.restart("--cell", "2", "--join", first.peers[0].address, wipe=True)

        def sees_both_serve(peer: Peer) -> bool:
            cells = peer.get("/api/v1/status").json().get("cells", [])
            return [cell["joined"] and cell["serves"] for cell in cells] == [True, True]

        wait_for(lambda: all(map(sees_both_serve, first.peers)), "the second cell to take jobs")
        assert second.wait_for_report("old")
        with contextlib.ExitStack() as stack:
            launchers = {
                job: stack.enter_context(
                    started([*HOLDUP_RUN, *program(job)], environment(first), stdout=subprocess.DEVNULL)
                )
                for job in JOBS
            }
            peer = first.peers[0]
            wait_for(lambda: count_fresh(peer) == len(JOBS) + 1, "the new jobs")
            job = next(job for job, entry in listed(peer).items() if entry["cell"] == 2)
            launchers[job].terminate()
            first.wait_for_report(job, lambda report: was_stopped([report]))
