from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import Cluster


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
