"""The Grafana dashboard's queries, against a real Prometheus that scrapes a cluster."""

import json
import re
from collections.abc import Iterator
from pathlib import Path
from string import Template

import local_prometheus
import pytest
from local_cluster import ROOT, Cluster, Json, wait_for

DASHBOARD = json.loads((ROOT / "deploy" / "grafana" / "dashboard.json").read_text())
VARIABLES = {"cluster": "holdup", "job": "slow", "__rate_interval": "20s"}


@pytest.fixture
def prometheus(cluster: Cluster, tmp_path: Path) -> Iterator[str]:
    with local_prometheus.scraping(cluster, tmp_path) as address:
        yield address


def ask(prometheus: str, query: str) -> list[Json]:
    return local_prometheus.ask(prometheus, Template(query).substitute(VARIABLES))


def test_every_query_returns_data_with_the_labels_of_its_legend(cluster: Cluster, prometheus: str) -> None:
    fault = "--fault=straggler:worker=5,factor=4,at=8s"
    cluster.start("synth", "--job=slow", "--virtual", "--seed=1", "--workers=8", "--rate=5000", fault)
    targets = [target for panel in DASHBOARD["panels"] for target in panel["targets"]]
    for target in targets:
        for series in wait_for(lambda: ask(prometheus, target["expr"]), target["expr"], 90):
            labels = set(re.findall(r"{{(\w+)}}", target["legendFormat"]))
            assert labels <= series["metric"].keys(), target
    for variable in DASHBOARD["templating"]["list"][1:]:
        ((query, label),) = re.findall(r"label_values\((.*), (\w+)\)", variable["query"])
        found = wait_for(lambda: ask(prometheus, query), query)
        assert {series["metric"][label] for series in found} == {VARIABLES[variable["name"]]}
    costs = wait_for(lambda: ask(prometheus, "holdup_operator_record_seconds > 0"), "the operators' costs")
    assert {series["metric"]["op"] for series in costs} >= {"source", "enrich", "join", "score", "sink"}
