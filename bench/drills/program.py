"""A program's description, which is a TOML file beside its source. README.md lists the keys."""

from __future__ import annotations

import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

PROGRAMS = Path(__file__).resolve().parent / "programs"
FLAT_OUT = "flat-out"
LOADS = (FLAT_OUT, "paced", "backlog", "waves")


@dataclass(frozen=True)
class OwnFault:
    """A fault that only this program can have, with its right answer. With no `kinds` it is a harmless change."""

    kinds: list[str] = field(default_factory=list)
    stage: str = ""  # a regular expression that finds the operators to blame
    on_victim: bool = False
    input: dict[str, list[int]] = field(default_factory=dict)  # the least and the greatest value of each
    sql: str = ""
    undo: str = ""


@dataclass(frozen=True)
class Program:
    path: Path
    about: str
    engine: str
    source: str
    version: str | None = None
    arguments: list[str] = field(default_factory=list)
    settings: dict[str, Any] = field(default_factory=dict)
    slots: int = 1
    loads: list[str] = field(default_factory=lambda: [FLAT_OUT])
    rate: int = 0
    warm_up_s: int = 30
    prepare: str = ""
    schema: str = ""
    database_stage: str = ""
    step_pattern: str = ""
    faults: dict[str, OwnFault] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return self.path.stem


def read(name: str) -> Program:
    """`name` is that of one of programs/, or the path of a description. Raises ValueError if it is not a valid one."""
    path = (Path(name) if name.endswith(".toml") else PROGRAMS / f"{name}.toml").resolve()
    try:
        fields = tomllib.loads(path.read_text())
        faults = {fault: OwnFault(**own) for fault, own in fields.pop("faults", {}).items()}
        program = Program(path, faults=faults, **fields)
    except (OSError, TypeError, tomllib.TOMLDecodeError) as error:
        raise ValueError(f"{path}: {error}") from error
    if unknown := set(program.loads) - set(LOADS):
        raise ValueError(f"{path}: the loads are {', '.join(LOADS)}, and not {', '.join(unknown)}")
    if set(program.loads) != {FLAT_OUT} and program.rate <= 0:
        raise ValueError(f"{path}: a load other than {FLAT_OUT} needs a rate")
    for name, fault in faults.items():
        if fault.kinds and not (fault.stage or fault.on_victim):
            raise ValueError(f"{path}: the answer to {name} needs a place: a stage, or on_victim")
    return program


def names() -> list[str]:
    return sorted(path.stem for path in PROGRAMS.glob("*.toml"))
