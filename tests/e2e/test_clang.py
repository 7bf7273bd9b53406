"""A job that builds the library itself may use Clang, which aligns some types otherwise than GCC."""

import subprocess
from pathlib import Path

from local_cluster import ROOT


def test_columns_are_written_without_a_misaligned_load(tmp_path: Path) -> None:
    options = ["-std=c++20", f"-I{ROOT}/src", "-fsanitize=alignment", "-fsanitize-trap=alignment"]
    options.append("-Wl,--allow-multiple-definition")  # the library has GCC's column.cpp, in a unit with other files
    sources = [ROOT / "tests/data/segment/columns.cpp", ROOT / "src/segment/column.cpp"]
    libraries = [ROOT / f"build/src/{name}/libholdup_{name}.a" for name in ("segment", "base")]
    subprocess.run(["clang++-16", *options, *sources, *libraries, "-o", tmp_path / "columns"], check=True)
    assert subprocess.run(tmp_path / "columns").returncode == 0
