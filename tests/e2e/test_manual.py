"""The manual against the product, and scripts/manual.py against manuals with mistakes in them."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, wait_for


def manual(action: str, root: Path = ROOT) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, str(root / "scripts/manual.py"), action]
    return subprocess.run(command, env={**os.environ, "HOLDUP_BIN": str(BINARY)}, capture_output=True, text=True)


def checkout(root: Path, files: dict[str, str]) -> Path:
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    subprocess.run(["git", "init", "-q"], cwd=root, check=True)
    subprocess.run(["git", "add", "."], cwd=root, check=True)
    (root / "scripts").mkdir()
    shutil.copy(ROOT / "scripts/manual.py", root / "scripts")
    return root


def test_the_reference_is_current() -> None:
    result = manual("current")
    assert result.returncode == 0, result.stderr


def test_the_reference_has_every_call_alert_and_scraped_metric(cluster: Cluster) -> None:
    reference = "".join(page.read_text() for page in ROOT.glob("docs/reference/*.md"))
    calls = re.findall(r"^HOLDUP_API .*?(holdup_\w+?)(?:_at)?\(", (ROOT / "include/holdup/holdup.h").read_text(), re.M)
    alerts = re.findall(r"- alert: (\w+)", (ROOT / "deploy/prometheus/rules.yml").read_text())
    scrape = wait_for(lambda: cluster.peers[0].get("/metrics").body.decode(), "metrics")
    metrics = re.findall(r"^# HELP holdup_(\w+)", scrape, re.M)
    assert calls and alerts and metrics
    assert [name for name in calls + alerts + metrics if not re.search(rf"`{name}[`(]", reference)] == []


def test_a_stale_page_is_refused_until_it_is_regenerated(tmp_path: Path) -> None:
    page = "docs/reference/settings.md"
    root = checkout(tmp_path, {page: "Before\n<!-- generated: settings -->\n--gone\n<!-- end -->\nAfter\n"})
    stale = manual("current", root)
    assert stale.returncode == 1 and "scripts/manual.py write" in stale.stderr
    assert manual("write", root).returncode == 0
    assert manual("current", root).returncode == 0
    text = (root / page).read_text()
    assert text.startswith("Before\n") and text.endswith("\nAfter\n")
    assert "--segment-bytes SIZE" in text and "--gone" not in text


GUIDE = "docs/" + "guide.md"  # in two parts, or the check of this checkout would look for it


@pytest.mark.parametrize(
    ("files", "complaint"),
    [
        ({"README.md": "word " * 3_999 + f"[a]({GUIDE}#two-words)", "main.cpp": f"// {GUIDE}"}, ""),
        ({"README.md": "word " * 4_001}, "README.md is 1 words over"),
        ({GUIDE: "word " * 14_001}, "is 1 words over"),
        ({"docs/reference/limits.md": "word " * 16_001}, "is 1 words over"),
        ({"README.md": "[a](gone.md)"}, "gone.md leads nowhere"),
        ({"README.md": f"[a]({GUIDE}#gone)"}, "#gone leads nowhere"),
        ({"main.cpp": f"// {GUIDE.replace('guide', 'gone')}"}, "gone.md does not exist"),
    ],
)
def test_the_check_of_budgets_and_links(tmp_path: Path, files: dict[str, str], complaint: str) -> None:
    result = manual("check", checkout(tmp_path, {GUIDE: "## Two `words`\n", **files}))
    assert result.returncode == (1 if complaint else 0), result.stderr
    assert complaint in result.stderr
