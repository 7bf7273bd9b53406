"""Package managers and image caches take two builds with one version for the same."""

import re
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT
from test_upgrade import RELEASES, program_of


def version_of(program: Path) -> list[int]:
    return [int(part) for part in subprocess.check_output([program, "--version"], text=True).split(".")]


@pytest.mark.soak
@pytest.mark.parametrize("release", RELEASES)
def test_the_version_is_later_than_that_of_a_release_that_it_refuses(release: str) -> None:
    assert version_of(BINARY) > version_of(program_of(release))


@pytest.mark.parametrize("name", ["pyproject.toml", "adapters/python/pyproject.toml", "deploy/helm/Chart.yaml"])
def test_every_package_has_the_programs_version(name: str) -> None:
    stated = re.findall(r'^(?:version|appVersion)\W+([\d.]+)"?$', (ROOT / name).read_text(), re.MULTILINE)
    assert set(stated) == {".".join(map(str, version_of(BINARY)))}
