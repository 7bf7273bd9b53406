"""Which of the Python tests belong to scripts/test, and which to scripts/soak.

No assertion in scripts/test may depend on how fast real cores ran, except in the fault tests. A test that is about
nothing else has the marker `soak`. A test that also has other assertions takes the fixture `live`, and makes the timed
ones only if that is true. Without --suite, pytest runs every test and every assertion.
"""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--suite", choices=["gate", "soak"], help="only the tests of scripts/test, or of scripts/soak")


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "soak: depends on the speed of real cores or on an old release's build")


def belongs_to(suite: str | None, item: pytest.Item) -> bool:
    if item.get_closest_marker("soak"):
        return suite != "gate"
    return suite != "soak" or "live" in getattr(item, "fixturenames", ())


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    suite = config.getoption("suite")
    config.hook.pytest_deselected(items=[item for item in items if not belongs_to(suite, item)])
    items[:] = [item for item in items if belongs_to(suite, item)]


@pytest.fixture(scope="session")
def live(pytestconfig: pytest.Config) -> bool:
    """Whether to assert what depends on the speed of real cores, such as a real job's verdict or a delay."""
    return bool(pytestconfig.getoption("suite") != "gate")
