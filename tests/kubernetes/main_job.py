"""Installs the chart, runs its pods, and names a straggler while they return on other addresses.

Usage, in namespaces of its own: main_job.py KUBERNETES_PROGRAMS DIRECTORY, where DIRECTORY/bundle is the image.
"""

import json
import re
import signal
import subprocess
import sys
from pathlib import Path

from control_plane import ControlPlane
from hosts import shell
from local_cluster import BINARY, ROOT, Json, Peer, wait_for
from node import Nodes

NAMESPACE = "/namespaces/watch"
OPERATOR = "monitoring.coreos.com"


def install(kubernetes: ControlPlane, credentials: Path) -> str:
    """Returns the cluster's addresses, as the chart's notes give them."""
    restricted = {"pod-security.kubernetes.io/enforce": "restricted"}
    kubernetes.call("/api/v1/namespaces", {"metadata": {"name": "watch", "labels": restricted}})
    files = {file.name: file.read_text() for file in credentials.iterdir()}
    kubernetes.call(f"/api/v1{NAMESPACE}/secrets", {"metadata": {"name": "holdup-peer"}, "stringData": files})
    for kind in ("PodMonitor", "PrometheusRule"):
        kubernetes.define(OPERATOR, kind)
    values = ("--set=image.repository=holdup", "--set=zones={a,b,c}")
    notes = kubernetes.helm("install", "holdup", ROOT / "deploy" / "helm", "--namespace=watch", *values)
    rules = kubernetes.call(f"/apis/{OPERATOR}/v1{NAMESPACE}/prometheusrules/holdup")["spec"]["groups"][0]["rules"]
    assert "HoldupPersistentCulprit" in [rule.get("alert") for rule in rules]
    (endpoint,) = kubernetes.call(f"/apis/{OPERATOR}/v1{NAMESPACE}/podmonitors/holdup")["spec"]["podMetricsEndpoints"]
    assert endpoint["honorLabels"], "a job's label `namespace` would be renamed"
    return str(re.findall(r"HOLDUP_CLUSTER=(\S+)", notes)[0])


def await_pods(kubernetes: ControlPlane) -> list[Json]:
    budget = f"/apis/policy/v1{NAMESPACE}/poddisruptionbudgets/holdup"
    wait_for(lambda: int(kubernetes.call(budget)["status"]["expectedPods"]) == 3, "three pods to be admitted", 120)
    return list(kubernetes.call(f"/api/v1{NAMESPACE}/pods")["items"])


def await_probes(pod: Json, peer: Peer) -> None:
    for probe in ("startupProbe", "livenessProbe", "readinessProbe"):
        path = pod["spec"]["containers"][0][probe]["httpGet"]["path"]
        wait_for(lambda: peer.get(path, headers={}).status == 200, f"the {probe} of {peer.address}", 120)
    wait_for(lambda: not peer.get("/api/v1/status").json()["problems"], "Healthy", 120)


def grow_disks(kubernetes: ControlPlane) -> None:
    """By the manual's steps, which must leave the pods running. No volume here can really grow."""
    sets = f"/apis/apps/v1{NAMESPACE}/statefulsets"
    pods = {pod["metadata"]["uid"] for pod in await_pods(kubernetes)}
    kubernetes.call(
        f"{sets}?labelSelector=app.kubernetes.io/instance%3Dholdup", {"propagationPolicy": "Orphan"}, "DELETE"
    )
    wait_for(lambda: not kubernetes.call(sets)["items"], "the StatefulSets to go", 120)
    options = ("--namespace=watch", "--reuse-values", "--set=storage.size=48Gi")
    kubernetes.helm("upgrade", "holdup", ROOT / "deploy" / "helm", *options)
    assert json.dumps([each["spec"] for each in kubernetes.call(sets)["items"]]).count('"48Gi"') == 3
    wait_for(lambda: all(each["status"].get("replicas") == 1 for each in kubernetes.call(sets)["items"]), "adoption")
    assert {pod["metadata"]["uid"] for pod in kubernetes.call(f"/api/v1{NAMESPACE}/pods")["items"]} == pods
    claims = kubernetes.call(
        f"/api/v1{NAMESPACE}/persistentvolumeclaims?labelSelector=app.kubernetes.io/instance%3Dholdup"
    )
    assert len(claims["items"]) == 3


def main(programs: Path, directory: Path) -> None:
    credentials = directory / "credentials"
    subprocess.run([BINARY, "credentials", "*.holdup-peers.watch.svc.cluster.local", "--out", credentials], check=True)
    nodes = Nodes(directory, directory / "bundle")
    shell("ip link set lo up")
    kubernetes = ControlPlane(programs, directory / "kubernetes")
    cluster = install(kubernetes, credentials / "peer")
    pods = await_pods(kubernetes)
    secret = kubernetes.call(f"/api/v1{NAMESPACE}/secrets/holdup-peer")

    peers = [nodes.prepare(pod, secret, credentials / "reader") for pod in pods]
    for peer in peers:
        peer.restart()
    for pod, peer in zip(pods, peers):
        await_probes(pod, peer)
    assert sorted(each["zone"] for each in peers[0].get("/api/v1/status").json()["peers"]) == ["a", "b", "c"]

    options = (
        "--job=j",
        "--virtual",
        "--seed=1",
        "--workers=8",
        "--rate=2000",
        "--fault=straggler:worker=3,factor=4,at=4s",
    )
    access = (f"--cluster={cluster}", f"--credentials={credentials / 'job'}")
    job = subprocess.Popen([BINARY, "synth", "--json", *options, *access], stdout=subprocess.PIPE)
    wait_for(lambda: peers[0].reports("j"), "a report")
    for host, (pod, peer) in enumerate(zip(pods, peers)):
        peer.kill()
        nodes.renumber(host)
        peer.restart()
        await_probes(pod, peer)
    last = peers[0].reports("j")[-1]["window"]
    wait_for(lambda: 3 in [each["verdict"].get("worker") for each in peers[0].reports("j", last + 2)], "the culprit")
    job.send_signal(signal.SIGINT)
    acknowledged: int = json.loads(job.communicate()[0])["events"]["acknowledged"]
    wait_for(lambda: sum(int(each["events"]) for each in peers[1].reports("j")) >= acknowledged > 0, "every event")
    grow_disks(kubernetes)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
