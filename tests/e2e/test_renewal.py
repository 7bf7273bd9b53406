"""Credentials are renewed and replaced under running jobs, and nothing restarts."""

import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
from pathlib import Path

from endings import started, state_of
from local_cluster import BINARY, Cluster, Peer, descendants, free_ports, make_credentials, wait_for
from test_python_harmless import FROM_CHECKOUT

JOB = """
import holdup, sys, time
worker = holdup.Job(sys.argv[1], 1).worker(0)
while True:
    worker.output()
    time.sleep(0.002)
"""


def credentials(directory: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, "credentials", "--out", directory, *arguments], capture_output=True, text=True)


def served_certificate(peer: Peer) -> str:
    host, port = peer.url.removeprefix("https://").split(":")
    return ssl.get_server_certificate((host, int(port)))


def logged(peer: Peer, text: str) -> int:
    return Path(f"{peer.directory}.log").read_text().count(text)


def with_new_eyes(peer: Peer, directory: Path) -> Peer:
    entry = {"url": peer.url, "dir": peer.directory, "argv": peer.argv, "pid": peer.pid}
    return Peer(peer.address, entry, directory)


def await_healthy(cluster: Cluster) -> None:
    wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "the cluster to be healthy", 120)


def await_reports(cluster: Cluster, job: str, count: int) -> None:
    due = int(time.time()) + count
    cluster.wait_for_report(job, lambda report: report["window"] >= due)


def test_all_are_replaced_and_a_peer_joins_on_a_new_host_with_no_partial_report(tmp_path: Path) -> None:
    keys = make_credentials(tmp_path / "keys")
    old = shutil.copytree(keys, tmp_path / "old")
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        as_job = cluster.environment | FROM_CHECKOUT | {"HOLDUP_CREDENTIALS": str(keys / "job")}
        with started([sys.executable, "-c", JOB, "steady"], as_job):
            first = cluster.wait_for_report("steady")["window"]
            for step, restarts in ((1, 1), (2, 1), (3, 2)):
                assert credentials(keys, "--rotate", "all").stdout.startswith(f"Step {step} of 3.")
                for peer in cluster.peers:
                    wait_for(lambda: logged(peer, "the authorities have changed") >= restarts, "etcd to restart")
                    wait_for(
                        lambda: served_certificate(peer) == (keys / "peer/peer.pem").read_text(), "HTTPS to follow"
                    )
                await_healthy(cluster)
            for name in ("ca.pem", "peer.pem", "peer.key", "source.token", "reader.token", "peer.token"):
                assert (old / "peer" / name).read_text() not in (keys / "peer" / name).read_text()

            assert credentials(keys, "--renew", "127.0.0.9").returncode == 0
            address, directory = f"127.0.0.9:{(port := free_ports(4))}", tmp_path / "newcomer"
            options = [f"--address={address}", f"--founders={cluster.address}", f"--dir={directory}"]
            argv = [BINARY, "peer", *options, f"--credentials={keys / 'peer'}"]
            entry = {"url": f"https://127.0.0.9:{port + 1}", "dir": directory, "argv": argv, "pid": None}
            cluster.peers = [*(with_new_eyes(peer, keys / "peer") for peer in cluster.peers)]
            cluster.peers.append(Peer(address, entry, keys / "peer"))
            cluster.peers[3].restart()
            cluster.peers[3].wait_ready()
            await_healthy(cluster)
            # Every connection, of the job and of etcd, must now be made again with the new credentials.
            for peer in cluster.peers[:3]:
                peer.restart()
                peer.wait_ready()
                await_healthy(cluster)
            await_reports(cluster, "steady", 2)

            reports = cluster.reports("steady")
            assert [report["window"] for report in reports] == list(range(first, first + len(reports)))
            assert [report["missing"] for report in reports if not report["complete"]] == []
            assert not state_of(cluster, "steady")["silent"]

        shutil.copy(keys / "reader/ca.pem", old / "reader")
        assert with_new_eyes(cluster.peers[0], old / "reader").get("/api/v1/jobs").status == 401


def issue(authority: Path, into: Path, days: int) -> None:
    """From an intermediate authority, which is all that `ca.pem` then holds."""

    def request(name: str, signer: str, *options: str) -> None:
        signed = ["-CA", f"{signer}.pem", "-CAkey", f"{signer}.key"] if signer else []
        key = ["-newkey", "rsa:2048", "-nodes", "-keyout", f"{name}.key", "-out", f"{name}.pem", "-subj", f"/CN={name}"]
        subprocess.run(
            ["openssl", "req", "-x509", *key, *signed, *options], cwd=authority, check=True, capture_output=True
        )

    if not authority.exists():
        authority.mkdir()
        request("firm", "", "-days", "4000")
        request("ca", "firm", "-days", "3000")
        for role in ("peer", "job", "reader"):
            shutil.copy(authority / "ca.pem", into / role)
    uses = ["subjectAltName=IP:127.0.0.1", "extendedKeyUsage=serverAuth,clientAuth", "basicConstraints=CA:FALSE"]
    request("peer", "ca", "-days", str(days), *(word for use in uses for word in ("-addext", use)))
    for name in ("peer.key", "peer.pem"):
        shutil.copy(authority / name, into / "peer")


def test_a_firms_certificate_is_renewed_in_place_and_a_broken_one_is_named(tmp_path: Path) -> None:
    keys = make_credentials(tmp_path / "keys")
    issue(tmp_path / "firm", keys, days=1)

    def gauge(name: str) -> float:
        found = re.search(rf"^holdup_{name} (\S+)", cluster.peers[0].get("/metrics").body.decode(), re.MULTILINE)
        return float(found[1]) if found else -1

    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        assert abs(gauge("certificate_expiry_timestamp_seconds") - time.time() - 86400) < 600
        assert gauge("credentials_problem") == 0, "a certificate that lives for a day is not always about to expire"

        (keys / "peer/peer.key").write_text("half a key")
        wait_for(lambda: gauge("credentials_problem") == 1, "the problem to show")
        wait_for(lambda: "must hold a key in PEM form" in " ".join(cluster.run("status").stdout.split()), "status")

        issue(tmp_path / "firm", keys, days=90)
        wait_for(lambda: gauge("certificate_expiry_timestamp_seconds") > time.time() + 89 * 86400, "the new expiry")
        assert served_certificate(cluster.peers[0]) == (keys / "peer/peer.pem").read_text()
        as_job = cluster.environment | FROM_CHECKOUT | {"HOLDUP_CREDENTIALS": str(keys / "job")}
        with started([sys.executable, "-c", JOB, "new"], as_job):
            cluster.wait_for_report("new")
        await_healthy(cluster)
    for arguments in (["--renew"], ["--rotate", "all"]):
        assert "from your own authority" in credentials(keys, *arguments).stderr


def test_etcd_starts_again_with_the_earlier_files_while_the_new_ones_are_broken(tmp_path: Path) -> None:
    keys = make_credentials(tmp_path / "keys")
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        await_healthy(cluster)
        (keys / "peer/peer.key").write_text("half a key")
        peer = cluster.peers[0]
        assert peer.pid
        (member,) = set(descendants(peer.pid)) - {peer.pid}
        os.kill(member, signal.SIGKILL)
        wait_for(lambda: logged(peer, "rejoining as a learner"), "the member to start again")
        await_healthy(cluster)


def test_a_certificate_that_callers_would_refuse_does_not_replace_a_good_one(tmp_path: Path) -> None:
    keys = make_credentials(tmp_path / "keys")
    good = (keys / "peer/peer.pem").read_text()

    def openssl(arguments: str) -> None:
        subprocess.run(["openssl", *arguments.split()], cwd=keys, check=True, capture_output=True)

    openssl("req -new -key peer/peer.key -subj /CN=peer -out request")
    sign = "x509 -req -in request -extfile names -CA authority/ca.pem -CAkey authority/ca.key -out peer/peer.pem"
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        for days, host, reason in ((-1, "127.0.0.1", "has expired"), (1, "127.0.0.2", "does not name the host")):
            (keys / "names").write_text(f"subjectAltName=IP:{host}")
            openssl(f"{sign} -days {days}")
            wait_for(lambda: logged(cluster.peers[0], reason), "the peer to refuse it")
            assert served_certificate(cluster.peers[0]) == good
            wait_for(lambda: reason in " ".join(cluster.run("status").stdout.split()), "the status to say why")


def accepted(keys: Path, role: str) -> list[str]:
    return [line for line in (keys / f"peer/{role}.accepted").read_text().splitlines() if not line.startswith("#")]


def test_a_whole_file_is_a_good_token_at_each_step_of_a_rotation_and_the_next(tmp_path: Path) -> None:
    """Prometheus presents all of the reader's file, or under the chart all of the peers' copy."""
    keys = make_credentials(tmp_path / "keys")
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        peer = cluster.peers[0]

        def scrape(token: str) -> int:
            return peer.get("/metrics", {"Authorization": f"Bearer {token}"}).status

        first = before = (keys / "reader/reader.token").read_text().strip()
        for _ in range(3):
            credentials(keys, "--rotate", "tokens")
            assert all(len(path.read_text().split()) == 1 for path in keys.rglob("*.token"))
            token = (keys / "reader/reader.token").read_text().strip()
            assert token == (keys / "peer/reader.token").read_text().strip()
            assert scrape(token) == scrape(before) == 200
            wait_for(lambda: all(scrape(each) == 200 for each in accepted(keys, "reader")), "the peer to read them")
            before = token
        wait_for(lambda: scrape(first) == 401, "the old token to be refused")


def test_a_rotation_that_0_6_began_goes_on(tmp_path: Path) -> None:
    """Its record is the same, and its first step put both tokens into each token's file."""
    keys = make_credentials(tmp_path / "keys")
    credentials(keys, "--rotate", "tokens")
    both = {role: accepted(keys, role) for role in ("source", "reader", "peer")}
    for path in list(keys.rglob("*.token")):
        path.write_text("".join(f"{token}\n" for token in both[path.stem]))
        path.with_suffix(".accepted").unlink(missing_ok=True)
    assert credentials(keys, "--rotate", "tokens").stdout.startswith("Step 2")
    assert {role: accepted(keys, role) for role in both} == both
    assert all(path.read_text().split() == both[path.stem][1:] for path in keys.rglob("*.token"))


def test_a_rotation_is_finished_before_anything_else(tmp_path: Path) -> None:
    keys = make_credentials(tmp_path / "keys")
    authority, token = ((keys / "job" / name).read_text() for name in ("ca.pem", "source.token"))
    credentials(keys, "--rotate", "tokens")
    assert "finish" in credentials(keys, "--renew").stderr and "finish" in credentials(keys, "--rotate", "all").stderr
    assert (keys / "job/source.token").read_text() == token
    old, new = accepted(keys, "source")
    assert old == token.strip()
    for expected in ([old, new], []):
        credentials(keys, "--rotate", "tokens")
        assert (keys / "job/source.token").read_text() == (keys / "peer/source.token").read_text() == new + "\n"
        assert accepted(keys, "source") == expected
    assert (keys / "job/ca.pem").read_text() == authority
    assert {path.name for path in (keys / "job").iterdir()} == {"ca.pem", "source.token"}


def test_credentials_whose_authoritys_key_was_not_kept_get_new_hosts_by_a_rotation(tmp_path: Path) -> None:
    keys = make_credentials(tmp_path / "keys")
    shutil.rmtree(keys / "authority")
    assert "--rotate all" in credentials(keys, "--renew", "b.example").stderr
    for hosts in ("b.example", "", ""):
        assert credentials(keys, "--rotate", "all", *hosts.split()).returncode == 0
    assert credentials(keys, "--renew", "c.example").returncode == 0
    for host in ("b.example", "c.example"):
        check = ["openssl", "verify", "-CAfile", keys / "job/ca.pem", "-verify_hostname", host, keys / "peer/peer.pem"]
        subprocess.run(list(map(str, check)), check=True)
