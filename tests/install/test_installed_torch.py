"""The PyTorch adapter as the Debian package has it, with nothing of the checkout on its paths."""

import shutil
import time
from pathlib import Path

import pytest
from conda_forge import conda
from local_cluster import BINARY, Cluster, Json
from local_torch import ADAPTER, TRAIN, Torchrun, on_loopback
from matching import wait_for_event
from test_install import run

pytestmark = pytest.mark.xdist_group("torch")


def test_it_names_a_slow_loader(tmp_path: Path, live: bool) -> None:
    conda("torch")
    run("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-D", "CPACK_COMPONENTS_ALL=client", "-B", tmp_path)
    run("dpkg-deb", "--extract", *tmp_path.glob("libholdup_*.deb"), tmp_path)
    script, faults = shutil.copy(TRAIN, tmp_path), tmp_path / "faults"
    arguments = [*on_loopback(3), *ADAPTER, script, "ddp", "--loaders=1", "--faults", faults]
    installed = {"PYTHONPATH": str(tmp_path / "usr/lib/python3/dist-packages"), "HOLDUP_LIBRARY": "", "HOLDUP_JOB": ""}
    wanted: Json = {"kind": "slow_dependency", "dependency": "data loader workers", "worker": 1}
    with (
        Cluster(tmp_path / "cluster") as cluster,
        Torchrun(arguments, installed | {"HOLDUP_CLUSTER": cluster.address}, cwd=tmp_path),
    ):
        cluster.wait_for_report("train", lambda report: "throughput" in report["health"], 180)
        faults.write_text("loader 1")
        onset = time.time()
        waits: Json = {"ev": "wait", "worker": 1, "for": "data loader workers"}
        wait_for_event(cluster, "train", lambda event: waits.items() <= event.items(), since=onset)
        if live:
            cluster.wait_for_report("train", lambda r: r["window"] > onset and wanted.items() <= r["verdict"].items())
