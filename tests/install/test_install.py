"""holdup as others get it: from the Debian packages, from `cmake --install`, and from a git URL."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import local_cluster
import pytest
from local_cluster import BINARY, ROOT, Cluster, free_ports
from matching import records_by_worker

CONSUMER = Path(__file__).parent / "consumer"
SERVER_PACKAGES = ("GTest", "ZLIB", "nlohmann_json", "simdjson", "spdlog")


def run(*command: object, **environment: str) -> str:
    result = subprocess.run([*map(str, command)], env=os.environ | environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_consumer(directory: Path, *options: str) -> Path:
    run("cmake", "-S", CONSUMER, "-B", directory, "-G", "Ninja", *options)
    run("cmake", "--build", directory, "--parallel", 2)
    return directory / "consumer"


def assert_diagnosed(consumer: Path, directory: Path, live: bool) -> None:
    with Cluster(directory / "cluster") as cluster:
        run(consumer, HOLDUP_CLUSTER=cluster.address)
        assert records_by_worker(cluster, "consumer", "solve") == dict.fromkeys(range(4), 10_000)
        if live:
            verdict = cluster.wait_for_report("consumer", lambda report: "worker" in report["verdict"])["verdict"]
            assert (verdict["kind"], verdict["worker"], verdict["op"]) == ("slow_worker", 2, "solve")


def test_the_packages_and_pkg_config(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, live: bool) -> None:
    run("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", tmp_path)
    packages = {path.name.partition("_")[0]: path for path in tmp_path.glob("*.deb")}
    for package in packages.values():
        run("dpkg-deb", "--extract", package, tmp_path)
    assert "etcd-server" in run("dpkg-deb", "--field", packages["holdup"], "Depends")
    needed = {each.split()[0] for each in run("dpkg-deb", "--field", packages["libholdup"], "Depends").split(",")}
    assert needed == {"libc6", "libgcc-s1", "libssl3", "libstdc++6"}
    assert "./usr/bin/holdup-run\n" in run("dpkg-deb", "--contents", packages["libholdup"])
    assert run(tmp_path / "usr/bin/holdup-run", "--", "printenv", "HOLDUP_LAUNCHER").strip()

    description = next(tmp_path.glob("usr/**/holdup.pc"))
    flags = run("pkg-config", "--cflags", "--libs", description).split()
    run("cc", CONSUMER / "consumer.c", "-o", tmp_path / "consumer", *flags, f"-Wl,-rpath,{description.parents[1]}")
    monkeypatch.setattr(local_cluster, "BINARY", tmp_path / "usr/bin/holdup")
    assert_diagnosed(tmp_path / "consumer", tmp_path, live)


def test_cmake_install_and_find_package(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, live: bool) -> None:
    run("cmake", "--install", BINARY.parent, "--prefix", tmp_path / "prefix")
    consumer = build_consumer(tmp_path / "build", f"-DCMAKE_PREFIX_PATH={tmp_path / 'prefix'}")
    monkeypatch.setattr(local_cluster, "BINARY", tmp_path / "prefix/bin/holdup")
    assert_diagnosed(consumer, tmp_path, live)


@pytest.mark.parametrize("project", [".", "adapters/python"])
def test_pip_installs_the_binding_which_finds_the_library_under_its_prefix(tmp_path: Path, project: str) -> None:
    checkout, prefix = tmp_path / "checkout", tmp_path / "prefix"
    shutil.copytree(ROOT / "adapters/python", checkout / "adapters/python")
    shutil.copy(ROOT / "pyproject.toml", checkout)
    packages = prefix / "lib/python3/site-packages"
    offline = ("--no-build-isolation", "--no-index", "--no-cache-dir")
    run(sys.executable, "-m", "pip", "install", *offline, "--target", packages, checkout / project)
    run("cmake", "--install", BINARY.parent, "--prefix", prefix, "--component", "client")
    version = run(BINARY, "--version").strip()
    assert (packages / f"holdup-{version}.dist-info").is_dir()
    program = "import holdup; job = holdup.Job('j', 1); job.worker(0).output(); print(job.close(0).recorded)"
    elsewhere = {"HOLDUP_LIBRARY": "", "LD_LIBRARY_PATH": "", "HOLDUP_CLUSTER": f"127.0.0.1:{free_ports(1)}"}
    assert run(sys.executable, "-c", program, PYTHONPATH=str(packages), **elsewhere) == "1\n"


@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="it fetches this checkout's last commit")
def test_fetch_content_needs_nothing_of_the_server(tmp_path: Path, live: bool) -> None:
    hidden = [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in SERVER_PACKAGES]
    assert_diagnosed(build_consumer(tmp_path / "build", f"-DHOLDUP_GIT={ROOT.as_uri()}", *hidden), tmp_path, live)
