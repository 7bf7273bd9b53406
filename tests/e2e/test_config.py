"""`holdup peer --config`."""

import re
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster


def test_a_file_saved_on_windows_starts_a_peer_and_the_command_line_wins(cluster: Cluster, tmp_path: Path) -> None:
    peer = cluster.peers[0]
    founders = "".join(f'  "{each.address}",  # a founder\n' for each in cluster.peers)
    text = f"address = '{peer.address}'\n\nfounders = [\n{founders}]\ndir = '/dev/null'\nsegment-bytes = \"32MB\"\n"
    (tmp_path / "peer.toml").write_text(text, encoding="utf-8-sig", newline="\r\n")
    peer.argv = [str(BINARY), "peer", "--config", str(tmp_path / "peer.toml"), "--dir", str(peer.directory)]
    peer.restart()
    peer.wait_ready()
    assert str(32 << 20).encode() in peer.get("/api/v1/status").body


def test_options_come_from_the_environment_before_the_file(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    peer = cluster.peers[0]
    (tmp_path / "peer.toml").write_text("segment-bytes = '32MB'\nreport-seconds = '7d'\nlog-level = 'info'\n")
    settings = {"ADDRESS": peer.address, "FOUNDERS": cluster.address, "SEGMENT_BYTES": "1.5GB", "REPORT_BYTES": "1GB"}
    for name, value in (settings | {"CONFIG": "~/peer.toml", "DIR": f"~/cluster/{peer.directory.name}"}).items():
        monkeypatch.setenv(f"HOLDUP_{name}", value)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("TZ", "XYZ-2")
    peer.argv = [str(BINARY), "peer", "--report-bytes", "0.5 GiB"]
    peer.restart()
    peer.wait_ready()
    status = peer.get("/api/v1/status").json()
    assert (status["segments"]["budget_bytes"], status["reports"]["budget_bytes"]) == (3 << 29, 1 << 29)
    log = Path(f"{peer.directory}.log")
    assert re.search(r"\d\+02:00\] \S+ \[info\] serving on", log.read_text())

    peer.kill()
    log.unlink()
    peer.restart("--log-level", "warning")
    peer.wait_ready()
    assert "[info]" not in log.read_text()


def refusal(path: Path, text: str) -> str:
    path.write_text(text)
    result = subprocess.run([BINARY, "peer", "--config", path], capture_output=True, text=True, timeout=60)
    assert result.returncode == 2
    return result.stderr


@pytest.mark.parametrize(
    "line, cause",
    [
        ("segment_bytes = 5", "'segment_bytes' is not a setting"),
        ("[peer]", "'peer' is not a setting"),
        ("segment-bytes = 8GB", "Error while parsing"),
        ("segment-bytes = 'plenty'", "--segment-bytes"),
        ("report-bytes = 4", "give a unit"),
        ("segment-bytes = 0", "from 64KB"),
        ("incident-bytes = -1", "from 64KB"),
        ("report-seconds = 0", "range 1 to 2147483647"),
        ("report-seconds = '1w'", "'1w' is not a duration"),
        ("report-seconds = '1500ms'", "not a whole number of seconds"),
        ("segment-bytes = '8GX'", "'8GX' is not a size"),
        ("log-level = 'loud'", "loud not in"),
        ("report-seconds = 1.5", "a whole number"),
        ("dir = 'again'", "redefine"),
    ],
)
def test_a_mistake_is_named_with_its_line(tmp_path: Path, line: str, cause: str) -> None:
    message = refusal(tmp_path / "peer.toml", f"dir = 'data'\n{line}\n")
    assert "peer.toml, line 2: " in message and cause in message


def test_every_line_of_the_example_is_a_setting(tmp_path: Path) -> None:
    example = re.sub(r"^# (\S+ = )", r"\1", (ROOT / "deploy/peer.toml").read_text(), flags=re.MULTILINE)
    assert "--address is required" in refusal(tmp_path / "peer.toml", example.replace("\naddress", "\n# address"))
