"""The image and the Helm chart, as deploy/helm/README.md uses them."""

import os
import re
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
import yaml
from conda_forge import conda
from hosts import ISOLATE, why_unavailable
from local_cluster import ROOT

CHART = ROOT / "deploy" / "helm"


def render(*values: str) -> "subprocess.CompletedProcess[str]":
    settings = [f"--set={value}" for value in ("image.repository=holdup", *values)]
    command = [conda("kubernetes") / "bin" / "helm", "template", "h", CHART, *settings]
    return subprocess.run([*map(str, command)], capture_output=True, text=True)


def test_the_charts_pods_do_the_main_job_while_they_return_on_other_addresses(tmp_path: Path) -> None:
    if reason := why_unavailable():
        pytest.skip(reason)
    subprocess.run([ROOT / "scripts" / "image", tmp_path / "image.tar"], check=True)
    with tarfile.open(tmp_path / "image.tar") as archive:
        archive.extractall(tmp_path / "holdup")
    (image,) = re.findall(r'image: "(.*)"', render().stdout)
    subprocess.run(["umoci", "unpack", "--image", image, "bundle"], cwd=tmp_path, check=True)
    script = [sys.executable, Path(__file__).with_name("main_job.py"), conda("kubernetes") / "bin", tmp_path]
    subprocess.run([*ISOLATE, *map(str, script)], env=os.environ | {"PYTHONPATH": ":".join(sys.path)}, check=True)


@pytest.mark.parametrize(
    "values, replicas, founders",
    [
        ((), [3], "h-0 h-1 h-2"),
        (("peers=4", "zones={1,2,3}"), [2, 1, 1], "h-1-0 h-2-0 h-3-0"),
        (("peers=6", "tolerate=2", "zones={a,b,c}"), [2, 2, 2], "h-a-0 h-b-0 h-c-0 h-a-1 h-b-1"),
    ],
)
def test_peers_and_founders_are_dealt_out_over_zones(values: list[str], replicas: list[int], founders: str) -> None:
    text = render(*values).stdout
    assert [*map(int, re.findall(r"replicas: (\d+)", text))] == replicas
    (given,) = set(re.findall(r"--founders=(\S+)", text))
    assert [address.split(".")[0] for address in given.split(",")] == founders.split()


def test_too_few_peers_are_refused() -> None:
    assert "peers must be at least 5" in render("tolerate=2").stderr


@pytest.mark.parametrize("value", ["::", "fd00::", "a #b", "a: b", 'a"b'])
def test_an_options_value_stays_text(value: str) -> None:
    documents = yaml.safe_load_all(render(f"options.listen={value}").stdout)
    (peers,) = (document for document in documents if document and document["kind"] == "StatefulSet")
    assert f"--listen={value}" in peers["spec"]["template"]["spec"]["containers"][0]["args"]


def test_each_cell_has_its_own_founders_and_the_first_keeps_its_names() -> None:
    def arguments(*values: str) -> dict[str, dict[str, str]]:
        sets = [each for each in yaml.safe_load_all(render(*values).stdout) if each and each["kind"] == "StatefulSet"]
        words = {each["metadata"]["name"]: each["spec"]["template"]["spec"]["containers"][0]["args"] for each in sets}
        return {name: dict(word.split("=", 1) for word in its[1:]) for name, its in words.items()}

    ((name, alone),) = arguments().items()
    first, second, third = (cells := arguments("cells=3")).values()
    assert list(cells) == [name, f"{name}-cell2", f"{name}-cell3"]
    assert first == alone | {"--cell": "1", "--join": second["--founders"]}
    assert (second["--cell"], third["--cell"]) == ("2", "3")
    assert second["--join"] == third["--join"] == first["--founders"]
    assert third["--founders"].startswith(f"{name}-cell3-0.")
