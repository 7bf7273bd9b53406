# Selenium has few annotations.
# mypy: allow-untyped-calls

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from browser import chromium
from local_cluster import Cluster
from selenium import webdriver


@pytest.fixture
def tmp_path(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Path]:
    """Keeps only the files of a test that fails, as each cluster leaves 400 MB."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Three peers of this test's own, which it may break."""
    with Cluster(tmp_path / "cluster") as started:
        yield started


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three peers for all of a file's tests, which must leave them running."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as started:
        yield started


@pytest.fixture
def page() -> Iterator[webdriver.Chrome]:
    with chromium() as driver:
        yield driver
        # Requests to a peer that was killed fail, which the browser logs too.
        assert [entry for entry in driver.get_log("browser") if entry["source"] != "network"] == []
