"""No command destroys a file of the user's."""

import gzip
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, free_ports

BUNDLE_MAGIC = b"\x89HOLDUP\n"


@pytest.fixture
def files(tmp_path: Path) -> Path:
    for name in ("a.jsonl", "b.jsonl"):
        shutil.copy(ROOT / "tests/data/examples/ping-pong.jsonl", tmp_path / name)
    shutil.copy(ROOT / "tests/data/formats/version-1.bundle", tmp_path / "i.bundle")
    (tmp_path / "b.jsonl.gz").write_bytes(gzip.compress((tmp_path / "b.jsonl").read_bytes()))
    (tmp_path / "soft.bundle").symlink_to("i.bundle")
    (tmp_path / "hard.bundle").hardlink_to(tmp_path / "i.bundle")
    (tmp_path / "mine.html").write_text("<!doctype html><title>Mine</title>")
    (tmp_path / "cluster.json").write_text('{"cluster": "mine"}')
    (tmp_path / "panes.jsonl").write_text('{"worker":0,"t":1800000000000000000,"ev":"wait","window":7}\n')
    shutil.copy(ROOT / "tests/data/formats/version-2-export.jsonl", tmp_path / "export.jsonl")
    (tmp_path / "acks.jsonl.gz").write_bytes(gzip.compress(b'{"worker":0,"window":1,"events":2}\n'))
    (tmp_path / "notes").write_text("precious")
    return tmp_path


def holdup(directory: Path, line: str) -> subprocess.CompletedProcess[str]:
    command = f"exec {shlex.quote(str(BINARY))} {line.replace('PORT', str(free_ports(12)))}"
    return subprocess.run(command, shell=True, cwd=directory, capture_output=True, text=True, timeout=30)


@pytest.mark.parametrize(
    "line, cause",
    [
        ("analyze a.jsonl --html a.jsonl", "it is the input"),
        ("analyze --html a.jsonl b.jsonl", "it exists"),
        ("analyze a.jsonl --html mine.html", "it exists"),
        ("analyze --html new.jsonl b.jsonl", "End it in .html"),
        ("export --trace i.bundle --format perfetto --out i.bundle", "it is the input"),
        ("export --trace i.bundle --out soft.bundle", "it is the input"),
        ("export --trace i.bundle --out hard.bundle", "it is the input"),
        ("export --trace - --out i.bundle < i.bundle", "it is the input"),
        ("export --trace i.bundle --out - >> i.bundle", "it is the input"),
        ("export --trace a.jsonl --format perfetto --out soft.bundle", "it exists"),
        ("export --trace a.jsonl --out b.jsonl.gz", "it exists"),
        ("export --trace a.jsonl --format bundle --out new.jsonl", "End it in .bundle"),
        ("export --cluster 127.0.0.1:PORT --out notes", "it exists"),
        ("feed a.jsonl --cluster 127.0.0.1:PORT --job j --acks a.jsonl", "it is the input"),
        ("feed a.jsonl --cluster 127.0.0.1:PORT --job j --acks b.jsonl", "it exists"),
        ("feed a.jsonl --cluster 127.0.0.1:PORT --job j --acks panes.jsonl", "it exists"),
        ("feed a.jsonl --cluster 127.0.0.1:PORT --job j --acks export.jsonl", "it exists"),
        ("feed a.jsonl --cluster 127.0.0.1:PORT --job j --acks acks.jsonl.gz", "it exists"),
        ("up --dir . --port PORT", "it exists"),
    ],
)
def test_it_refuses_to_destroy_a_file(files: Path, line: str, cause: str) -> None:
    before = {path: path.read_bytes() for path in files.iterdir()}
    result = holdup(files, line)
    assert result.returncode == 2 and cause in result.stderr
    assert {path: path.read_bytes() for path in files.iterdir()} == before


@pytest.mark.parametrize(
    "line, start",
    [
        ("analyze a.jsonl --html page.html", b"<!doctype html>"),
        ("export --trace a.jsonl --out e.jsonl", b'{"worker":0'),
        ("export --trace a.jsonl --out e.jsonl.gz", b'{"worker":0'),
        ("export --trace a.jsonl --format jsonl --out e.json", b'{"worker":0'),
        ("export --trace a.jsonl --out e.json", b'{"displayTimeUnit"'),
        ("export --trace a.jsonl --out e.bundle", BUNDLE_MAGIC),
        ("export --trace a.jsonl --out e", BUNDLE_MAGIC),
    ],
)
def test_the_name_gives_the_format_and_earlier_output_is_replaced(files: Path, line: str, start: bytes) -> None:
    out = files / line.split()[-1]
    out.touch(0o600)
    for _ in range(2):
        assert holdup(files, line).returncode == 0
        assert (gzip.decompress(out.read_bytes()) if out.suffix == ".gz" else out.read_bytes()).startswith(start)
    assert out.stat().st_mode & 0o777 == 0o600


def test_a_link_leads_to_a_whole_file_or_the_old_one(files: Path) -> None:
    before = (files / "i.bundle").read_bytes()
    assert holdup(files, "export --trace notes --out soft.bundle").returncode == 2
    assert (files / "i.bundle").read_bytes() == before
    assert holdup(files, "export --trace a.jsonl --out soft.bundle").returncode == 0
    assert (files / "soft.bundle").is_symlink() and (files / "i.bundle").read_bytes() != before


def test_a_tilde_is_the_home_directory(files: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HOME", str(files))
    assert holdup(files, "export --trace=~/a.jsonl --out=~/e.bundle").returncode == 0 and (files / "e.bundle").exists()
    assert "the whole path in place of" in holdup(files, "credentials h --out=~nobody/keys").stderr
    assert not list(files.glob("~*"))
