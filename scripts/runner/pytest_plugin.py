"""Lets pytests.py list the tests, choose some by their exact names, and read their outcomes."""

import json
import os
from pathlib import Path

import pytest


def write(*fields: object) -> None:
    with open(os.environ["HOLDUP_TEST_OUTCOMES"], "a") as file:
        print(json.dumps(fields), file=file)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    if path := os.environ.get("HOLDUP_TEST_NAMES"):
        names = json.loads(Path(path).read_text())
        items[:] = [item for item in items if item.nodeid in names]


def pytest_collection_finish(session: pytest.Session) -> None:
    if session.config.option.collectonly:
        for item in session.items:
            write(item.nodeid)


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    if report.skipped and isinstance(report.longrepr, tuple):
        write(report.nodeid, "skipped", report.duration, report.longrepr[2].removeprefix("Skipped: "))
    else:
        write(report.nodeid, "failed" if report.failed else "passed", report.duration, "")
