"""What the PyTorch adapter still gets wrong, in real torchrun jobs."""

import itertools
import json
import subprocess
from collections import Counter
from pathlib import Path

import pytest
from conda_forge import conda
from local_cluster import ROOT, Cluster, Json
from local_torch import ADAPTER, Torchrun, all_events, on_loopback, recording
from test_open_drills import open_bug

pytestmark = [pytest.mark.soak, pytest.mark.xdist_group("torch")]


def launch(case: str, ranks: int, cluster: Cluster) -> Torchrun:
    conda("torch")
    arguments = [*on_loopback(ranks), *ADAPTER, ROOT / "tests/data/torch/misread.py"]
    return Torchrun(arguments, recording(case, cluster.address), stderr=subprocess.PIPE)


def events_of(case: str, ranks: int, cluster: Cluster) -> list[Json]:
    launch(case, ranks, cluster).finish()
    return [event for event in all_events(cluster, case, ranks) if event["worker"] == 0]


@open_bug(1851)
def test_a_deeply_recursive_model_trains(shared_cluster: Cluster) -> None:
    launch("recursive", 1, shared_cluster).finish()


@open_bug(1814)
def test_a_validation_through_a_frozen_encoder_is_planned_work(shared_cluster: Cluster, tmp_path: Path) -> None:
    events_of("frozen_encoder", 1, shared_cluster)
    trace = tmp_path / "trace.jsonl"
    shared_cluster.run("export", "--job", "frozen_encoder", "--format", "jsonl", "--out", trace).check_returncode()
    assert "evaluation" in {json.loads(line).get("planned") for line in trace.read_text().splitlines()}


@open_bug(1814)
def test_gathering_a_tensor_is_no_checkpoint(shared_cluster: Cluster) -> None:
    assert "checkpoint" not in {event.get("op") for event in events_of("gathered_tensor", 1, shared_cluster)}


@open_bug(1863)
def test_a_wait_for_a_late_rank_under_a_reentrant_checkpoint_is_no_work(shared_cluster: Cluster) -> None:
    """Rank 1 is 3 s late in all."""
    changes = [event for event in events_of("reentrant", 2, shared_cluster) if event["ev"] in ("run", "wait")]
    spent: Counter[tuple[str, str]] = Counter()
    for event, following in itertools.pairwise(changes):
        spent[event["ev"], event.get("op", "")] += following["t"] - event["t"]
    assert spent["run", "backward"] < 1e9, spent
