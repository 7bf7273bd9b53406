"""A Spark application gives the same results with the plugin as without it, and keeps its data to itself."""

import re
from pathlib import Path

import pytest
from local_cluster import ROOT, Cluster
from local_spark import PLUGIN, Spark
from on_and_off import SECRET, assert_keeps_no_secret
from test_spark import NEWEST, PATIENCE_S, plugin  # noqa: F401 (a fixture)

pytestmark = pytest.mark.xdist_group("spark-harmless")


def test_results_files_and_status_are_the_same(shared_cluster: Cluster, tmp_path: Path) -> None:
    outcomes = []
    with Spark(tmp_path, shared_cluster.environment, NEWEST) as spark:
        for name, jar in ("plain", None), ("ordinary-spark", PLUGIN):
            program = [ROOT / "tests/data/spark/ordinary.py", tmp_path / name, SECRET]
            assert spark.submit(name, "local[2]", program, plugin=jar).wait(PATIENCE_S) == 1
            files = [path.read_text() for path in sorted((tmp_path / name).glob("part-*"))]
            outcomes.append((re.findall("^result .*", spark.log(name), re.MULTILINE), files))
    assert outcomes[0] == outcomes[1] and all(outcomes[0])
    shared_cluster.wait_for_report("ordinary-spark", lambda report: report["missing"])
    assert_keeps_no_secret(shared_cluster, "ordinary-spark")
