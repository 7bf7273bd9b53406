"""Other MPIs, from conda-forge."""

import shutil
import subprocess
from pathlib import Path

import pytest
from local_cluster import ROOT


def conda(name: str, *packages: str) -> Path:
    prefix = ROOT / "build/mpi" / name
    if not (prefix / "installed").exists():
        if not shutil.which("micromamba"):
            pytest.skip("needs micromamba")
        shutil.rmtree(prefix, ignore_errors=True)
        create = ["micromamba", "create", "-qy", "--override-channels", "-c", "conda-forge", "-p", str(prefix)]
        subprocess.run([*create, *packages], check=True)
        (prefix / "installed").touch()
    return prefix
