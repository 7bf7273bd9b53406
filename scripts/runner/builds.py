"""What the tests need: packages, engines, and builds with and without sanitizers."""

import asyncio
import os
import shutil
import subprocess
import sys

from results import ROOT
from runner import Runner

OPTIONS: dict[str, list[str]] = {
    "build": [],
    "build-asan": ["-DCMAKE_BUILD_TYPE=Sanitize", "-DHOLDUP_SANITIZE=address,undefined"],
    "build-tsan": ["-DCMAKE_BUILD_TYPE=Sanitize", "-DHOLDUP_SANITIZE=thread"],
    "build-by-file": ["-DCMAKE_UNITY_BUILD=OFF"],
}
# A test's priority is its length in seconds. Builds come before all tests, and first the one that most tests wait for.
PRIORITIES = {"the library": 9500, "programs": 9000, "build-asan": 8000, "build": 7000}
OTHER_PRIORITY = 6000
FOR_REAL_PROCESSES = "e2e incidents package image java flink mpi-jobs mpi-others".split()  # purposes of packages
# All that the Python tests run, by directory.
PROGRAMS = "src/cli src/client src/launcher adapters/mpi examples bench/fleet tests/faults tests/limits".split()


def install_packages(*purposes: str) -> None:
    """Before all else and in the foreground, where sudo can ask for a password."""
    if subprocess.run([ROOT / "scripts/install-packages", "build", "test", "mpi", *purposes]).returncode:
        sys.exit("The packages could not be installed.")


async def configure(runner: Runner, directory: str) -> None:
    command = ["cmake", "-S", ".", "-B", directory, "-G", "Ninja", "-DHOLDUP_TESTS=ON", *OPTIONS[directory]]
    await runner.step(f"configure {directory}", command)


async def build(runner: Runner, directory: str, *targets: str, name: str = "") -> None:
    await configure(runner, directory)
    command = ["flock", directory, "ninja", "-C", directory, "--quiet", f"-j{runner.jobs}", *targets]
    name = name or directory
    await runner.step(f"make {name}", command, PRIORITIES.get(name, OTHER_PRIORITY))


async def library(runner: Runner) -> None:
    await build(runner, "build", "holdup_shared", name="the library")


async def programs(runner: Runner) -> None:
    await library(runner)
    await build(runner, "build", *(f"{directory}/all" for directory in PROGRAMS), "mpi_programs", name="programs")


async def everything(runner: Runner) -> None:
    await programs(runner)
    await build(runner, "build")


async def engines(runner: Runner) -> None:
    """Without micromamba, the tests that need an engine skip themselves."""
    if shutil.which("micromamba"):
        names = subprocess.check_output([ROOT / "scripts/install-engine"], text=True).split()
        await asyncio.gather(*(runner.step(f"install {name}", ["scripts/install-engine", name]) for name in names))


async def jars(runner: Runner) -> list[str]:
    await asyncio.gather(engines(runner), library(runner))
    names = (
        ["java", "flink", "spark"]
        if shutil.which("micromamba")
        else ["java"] + ["flink"] * ("FLINK_HOME" in os.environ)
    )
    await asyncio.gather(*(runner.step(f"make the jar for {name}", [f"adapters/{name}/build"]) for name in names))
    return names


async def for_real_processes(runner: Runner) -> dict[str, str]:
    """All that tests could not fetch from their own networks. Returns the setting that keeps them from building."""
    names, _ = await asyncio.gather(jars(runner), programs(runner))
    return {"HOLDUP_BUILT": " ".join(["holdup", "mpi", *names])}
