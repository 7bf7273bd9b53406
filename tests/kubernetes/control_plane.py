"""A real Kubernetes API server and its controllers, with no nodes. Only for an isolated process."""

import json
import secrets
import ssl
import subprocess
import urllib.request
from pathlib import Path

from hosts import SOURCES_IP
from local_cluster import Json, wait_for

SERVER = f"https://{SOURCES_IP}:6443"


class ControlPlane:
    def __init__(self, programs: Path, directory: Path) -> None:
        self._programs, self._directory, self._token = programs, directory, secrets.token_hex()
        self._authority, self._config = directory / "apiserver.crt", directory / "kubeconfig"
        directory.mkdir()
        (directory / "tokens").write_text(f"{self._token},admin,1,system:masters\n")
        subprocess.run(["openssl", "genrsa", "-out", directory / "signing.key"], check=True)
        self._write_config()
        self._start(Path("etcd"), "--data-dir=etcd")
        self._start(
            programs / "kube-apiserver",
            *("--etcd-servers=http://localhost:2379", "--cert-dir=.", "--token-auth-file=tokens"),
            *(f"--advertise-address={SOURCES_IP}", "--service-cluster-ip-range=198.51.100.0/24"),
            *("--service-account-key-file=signing.key", "--service-account-signing-key-file=signing.key"),
            f"--service-account-issuer={SERVER}",
        )
        wait_for(self._is_up, "the API server", 120)
        self._start(
            programs / "kube-controller-manager",
            *(f"--kubeconfig={self._config}", "--controllers=statefulset,serviceaccount,disruption,garbagecollector"),
            *("--leader-elect=false", "--secure-port=0"),
        )

    def call(self, path: str, created: Json | None = None, method: str | None = None) -> Json:
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        body = json.dumps(created).encode() if created else None
        request = urllib.request.Request(SERVER + path, body, headers, method=method)
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self._authority))
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request, timeout=30) as reply:
            return dict(json.load(reply))

    def define(self, group: str, kind: str) -> None:
        """A custom resource that may hold anything."""
        plural = f"{kind.lower()}s"
        schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
        version = {"name": "v1", "served": True, "storage": True, "schema": schema}
        spec = {"group": group, "scope": "Namespaced", "names": {"kind": kind, "plural": plural}, "versions": [version]}
        definition = {"metadata": {"name": f"{plural}.{group}"}, "spec": spec}
        self.call("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", definition)
        wait_for(lambda: self._is_up(f"/apis/{group}/v1/{plural}"), kind)
        wait_for(lambda: group in [each["name"] for each in self.call("/apis")["groups"]], group)

    def helm(self, *arguments: object) -> str:
        command = [self._programs / "helm", f"--kubeconfig={self._config}", *arguments]
        return subprocess.check_output([*map(str, command)], env={"HOME": str(self._directory)}, text=True)

    def _write_config(self) -> None:
        config = {
            "clusters": [{"name": "it", "cluster": {"server": SERVER, "certificate-authority": str(self._authority)}}],
            "users": [{"name": "it", "user": {"token": self._token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "current-context": "it",
        }
        self._config.write_text(json.dumps(config))

    def _start(self, program: Path, *options: str) -> None:
        with (self._directory / f"{program.name}.log").open("w") as log:
            subprocess.Popen([program, *options], cwd=self._directory, env={"PATH": "/usr/bin"}, stdout=log, stderr=log)

    def _is_up(self, path: str = "/api/v1/namespaces/default/services/kubernetes") -> bool:
        try:
            return bool(self.call(path))
        except OSError:
            return False
