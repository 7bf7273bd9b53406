"""Spin searches every state of the models of membership. Each mutant in a model must break its rule."""

import re
import subprocess
from pathlib import Path

import pytest

MODELS = sorted(Path(__file__).parent.glob("*.pml"))
MUTANTS = [(model, name) for model in MODELS for name in sorted(set(re.findall(r"MUTANT_\w+", model.read_text())))]


def search(model: Path, directory: Path, *defines: str) -> str:
    subprocess.run(["spin", *(f"-D{name}" for name in defines), "-a", model], cwd=directory, check=True)
    subprocess.run(["cc", "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=directory, check=True)
    return subprocess.run(
        ["./pan", "-n", "-m1000000"], cwd=directory, check=True, capture_output=True, text=True
    ).stdout


@pytest.mark.parametrize("model", MODELS, ids=[model.stem for model in MODELS])
def test_the_rule_holds_in_every_state(model: Path, tmp_path: Path) -> None:
    result = search(model, tmp_path)
    assert "errors: 0" in result and "too small" not in result and "not completed" not in result, result


@pytest.mark.parametrize("model", MODELS, ids=[model.stem for model in MODELS])
def test_the_rule_lets_a_job_recover(model: Path, tmp_path: Path) -> None:
    assert "assertion violated" in search(model, tmp_path, "WITNESS")


@pytest.mark.parametrize(("model", "mutant"), MUTANTS, ids=[name for _, name in MUTANTS])
def test_a_mutant_breaks_the_rule(model: Path, mutant: str, tmp_path: Path) -> None:
    assert "assertion violated" in search(model, tmp_path, mutant)
