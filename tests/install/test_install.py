"""holdup as others get it: from the Debian packages, from `cmake --install`, and from a git URL."""

import os
import subprocess
from pathlib import Path

import local_cluster
import pytest
from local_cluster import BINARY, ROOT, Cluster

CONSUMER = Path(__file__).parent / "consumer"
SERVER_PACKAGES = ("GTest", "ZLIB", "nlohmann_json", "simdjson", "spdlog")


def run(*command: object, **environment: str) -> str:
    result = subprocess.run([*map(str, command)], env=os.environ | environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_consumer(directory: Path, *options: str) -> Path:
    run("cmake", "-S", CONSUMER, "-B", directory, "-G", "Ninja", *options)
    run("cmake", "--build", directory)
    return directory / "consumer"


def assert_diagnosed(consumer: Path, directory: Path) -> None:
    with Cluster(directory / "cluster") as cluster:
        run(consumer, HOLDUP_CLUSTER=cluster.address)
        verdict = cluster.wait_for_report("consumer", lambda report: "worker" in report["verdict"])["verdict"]
        assert (verdict["kind"], verdict["worker"], verdict["op"]) == ("slow_worker", 2, "solve")


def test_the_packages_and_pkg_config(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    run("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", tmp_path)
    packages = {path.name.partition("_")[0]: path for path in tmp_path.glob("*.deb")}
    for package in packages.values():
        run("dpkg-deb", "--extract", package, tmp_path)
    assert "etcd-server" in run("dpkg-deb", "--field", packages["holdup"], "Depends")
    needed = {each.split()[0] for each in run("dpkg-deb", "--field", packages["libholdup"], "Depends").split(",")}
    assert needed == {"libc6", "libgcc-s1", "libssl3", "libstdc++6"}

    description = next(tmp_path.glob("usr/**/holdup.pc"))
    flags = run("pkg-config", "--cflags", "--libs", description).split()
    run("cc", CONSUMER / "consumer.c", "-o", tmp_path / "consumer", *flags, f"-Wl,-rpath,{description.parents[1]}")
    monkeypatch.setattr(local_cluster, "BINARY", tmp_path / "usr/bin/holdup")
    assert_diagnosed(tmp_path / "consumer", tmp_path)


def test_cmake_install_and_find_package(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    run("cmake", "--install", BINARY.parent, "--prefix", tmp_path / "prefix")
    consumer = build_consumer(tmp_path / "build", f"-DCMAKE_PREFIX_PATH={tmp_path / 'prefix'}")
    monkeypatch.setattr(local_cluster, "BINARY", tmp_path / "prefix/bin/holdup")
    assert_diagnosed(consumer, tmp_path)


@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="it fetches this checkout's last commit")
def test_fetch_content_needs_nothing_of_the_server(tmp_path: Path) -> None:
    hidden = [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in SERVER_PACKAGES]
    assert_diagnosed(build_consumer(tmp_path / "build", f"-DHOLDUP_GIT={ROOT.as_uri()}", *hidden), tmp_path)
