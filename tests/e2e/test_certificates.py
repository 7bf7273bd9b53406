"""No file among the credentials stops a cluster: it works, or it is refused for its true cause."""

import contextlib
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from certificates import BAD, ODD, Files, Firm
from local_cluster import BINARY, Cluster, Peer, descendants, free_ports, make_credentials, wait_for
from test_renewal import await_healthy, logged, served_certificate


def install(files: Files, directory: Path) -> None:
    """All at once, as Kubernetes changes a Secret."""
    fresh = directory.with_name(f"version{len(list(directory.parent.iterdir()))}")
    shutil.copytree(directory, fresh)
    for name, text in files.items():
        (fresh / name).write_bytes(text.encode())
    if not directory.is_symlink():
        shutil.rmtree(directory)
    (link := directory.with_name("link")).symlink_to(fresh)
    link.replace(directory)


def warnings(peer: Peer) -> str:
    reply = peer.get("/api/v1/status")
    return " ".join(json.loads(reply.body)["warnings"]) if reply.status == 200 else "no answer"


def trusted_by_etcd(peer: Peer) -> str:
    for pid in descendants(peer.pid or 0):
        with contextlib.suppress(OSError):
            if found := re.search(
                r"--name=\d.*--peer-trusted-ca-file=([^\0]*)", Path(f"/proc/{pid}/cmdline").read_text()
            ):
                return Path(found[1]).read_text()
    return ""


@pytest.fixture
def firm(tmp_path: Path) -> Firm:
    return Firm(tmp_path / "firm")


@pytest.fixture
def keys(tmp_path: Path, firm: Firm) -> Path:
    made = make_credentials(tmp_path / "keys")
    install(firm.peer(), made / "peer")
    return made


@pytest.mark.parametrize("kind", BAD)
def test_a_peer_does_not_start_with_files_that_any_of_its_parts_refuses(
    kind: str, firm: Firm, keys: Path, tmp_path: Path
) -> None:
    make, cause = BAD[kind]
    install(make(firm), keys / "peer")
    first = free_ports(12)
    founders = [f"localhost:{port}" for port in range(first, first + 12, 4)]
    options = [f"--address={founders[0]}", f"--founders={','.join(founders)}", f"--dir={tmp_path / 'data'}"]
    command = [str(BINARY), "peer", *options, f"--credentials={keys / 'peer'}"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=90)
    assert done.returncode == 2 and re.search(cause, " ".join(done.stderr.split())), done.stderr


def test_a_running_cluster_takes_odd_files_and_names_bad_ones(firm: Firm, keys: Path, tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        for kind, make in ODD.items():
            install(make(firm), keys / "peer")
            good = (firm.directory / "localhost.pem").read_text()
            wait_for(lambda: all(served_certificate(peer) == good for peer in cluster.peers), kind)
            wait_for(lambda: not warnings(cluster.peers[0]), f"no warning of {kind}")
        await_healthy(cluster)
        for kind, (make, cause) in BAD.items():
            install(make(firm), keys / "peer")
            wait_for(lambda: re.search(cause, warnings(cluster.peers[0])), f"the cause of {kind}")
            assert served_certificate(cluster.peers[0]) == good
        await_healthy(cluster)


def test_etcd_connects_anew_with_odd_files(firm: Firm, keys: Path, tmp_path: Path) -> None:
    files = ODD["windows"](firm)
    install(files | {"ca.pem": firm.copy_of_root(-1) + firm.root + firm.revocations()}, keys / "peer")
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        await_healthy(cluster)
        assert not warnings(cluster.peers[0])


def test_status_gives_the_warnings_of_other_peers(keys: Path, tmp_path: Path) -> None:
    own = shutil.copytree(keys / "peer", tmp_path / "own")
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        last = cluster.peers[2]
        last.argv = [word.replace(str(keys / "peer"), str(own)) for word in last.argv]
        last.restart()
        last.wait_ready()
        (own / "peer.key").write_text("half a key")
        wait_for(lambda: f"{last.address} is still using its earlier" in warnings(cluster.peers[0]), "the warning")


def test_status_says_that_another_cell_refuses_its_token(keys: Path, tmp_path: Path) -> None:
    own = shutil.copytree(keys / "peer", tmp_path / "own")
    with Cluster(tmp_path / "cluster", credentials=keys, cells=2) as cluster:
        for peer in cluster.peers[3:]:
            peer.argv = [word.replace(str(keys / "peer"), str(own)) for word in peer.argv]
            peer.restart()
            await_healthy(cluster)
        (own / "peer.token").write_text("0123456789abcdef")
        cause = re.compile(r"cell 2 does not answer[^\"]*token")
        wait_for(lambda: cause.search(cluster.peers[0].get("/api/v1/status").body.decode()), "the cause")


def test_a_member_whose_etcd_fails_with_new_authorities_gets_the_earlier_ones(
    firm: Firm, keys: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """This etcd passes its trial, and then fails as a member if it has two authorities."""
    (picky := tmp_path / "bin/etcd").parent.mkdir()
    picky.write_text(
        f"""#!/bin/bash
PATH={os.environ["PATH"]}
for word; do [[ $word == --peer-trusted-ca-file=* ]] && count=$(grep -c BEGIN "${{word#*=}}"); done
[[ $1 != --name=trial && $count == 2 ]] && exit 1
exec etcd "$@"
"""
    )
    picky.chmod(0o755)
    monkeypatch.setenv("PATH", f"{picky.parent}:{os.environ['PATH']}")
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        await_healthy(cluster)
        install({"ca.pem": firm.root + Firm(tmp_path / "other").root}, keys / "peer")
        wait_for(lambda: warnings(cluster.peers[0]).count("with the earlier ca.pem") == 3, "all to go back", 180)
        wait_for(lambda: all(trusted_by_etcd(peer) == firm.root for peer in cluster.peers), "the earlier file")
        await_healthy(cluster)


def test_an_authority_that_is_replaced_in_one_step_reaches_etcd(keys: Path, tmp_path: Path) -> None:
    files = Firm(tmp_path / "other").peer()
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        await_healthy(cluster)
        install(files, keys / "peer")
        for peer in cluster.peers:
            wait_for(lambda: trusted_by_etcd(peer) == files["ca.pem"], "etcd to drop the old one", 180)
        await_healthy(cluster)
        assert served_certificate(cluster.peers[0]) == files["peer.pem"]


def test_a_member_that_was_down_while_the_authority_changed_gets_back_in(keys: Path, tmp_path: Path) -> None:
    files = Firm(tmp_path / "other").peer()
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        await_healthy(cluster)
        cluster.peers[2].kill()
        install(files, keys / "peer")
        for peer in cluster.peers[:2]:
            wait_for(lambda: served_certificate(peer) == files["peer.pem"], "the new certificate")
            assert not logged(peer, "the authorities have changed")
        cluster.peers[2].restart()
        await_healthy(cluster)


def test_a_command_says_that_the_certificate_has_expired(firm: Firm, keys: Path, tmp_path: Path) -> None:
    """A peer still starts with it, and so takes its renewal."""
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        install(firm.peer(days=-1), keys / "peer")
        (peer := cluster.peers[0]).restart()
        wait_for(lambda: "has expired" in cluster.run("status", "--cluster", peer.address).stderr, "the cause")
        install(firm.peer(), keys / "peer")
        await_healthy(cluster)
