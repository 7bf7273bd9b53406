"""What a kubelet would do with the chart's pods: runs the image's program with their arguments, user and volumes."""

import base64
import json
import os
import shlex
from pathlib import Path

from hosts import Network
from local_cluster import Json, Peer


class Nodes(Network):
    """Each pod has a network of its own, is process 1 of its namespace, and cannot write to the image."""

    def __init__(self, directory: Path, bundle: Path) -> None:
        super().__init__(directory)
        self._directory, self._root = directory, bundle / "rootfs"
        self._pods: list[Json] = []
        self._image = json.loads((bundle / "config.json").read_text())["process"]
        for mounted in ("proc", "dev"):
            (self._root / mounted).mkdir()
        (self._root / "etc" / "hosts").touch()

    def name(self, host: int) -> str:
        pod = self._pods[host]
        return f"{pod['spec']['hostname']}.{pod['spec']['subdomain']}.{pod['metadata']['namespace']}.svc.cluster.local"

    def prepare(self, pod: Json, secret: Json, reader: Path) -> Peer:
        """The pod's peer, which has not started. Hosts are numbered in the order of these calls."""
        host = len(self._pods)
        self._pods.append(pod)
        name = self.add(host)
        (container,), security = pod["spec"]["containers"], pod["spec"]["securityContext"]
        steps = [f"mount --bind -o ro {self._root} {self._root}", f"mount -t proc proc {self._root}/proc"]
        steps += [f"mount --rbind {path} {self._root}{path}" for path in ("/dev", "/etc/hosts")]
        for mount in container["volumeMounts"]:
            (target := Path(f"{self._root}{mount['mountPath']}")).mkdir(parents=True, exist_ok=True)
            steps.append(f"mount --bind {self._make_volume(pod, mount['name'], secret)} {target}")
        arguments = [argument.replace("$(POD_NAME)", pod["metadata"]["name"]) for argument in container["args"]]
        chroot = ["/usr/sbin/chroot", f"--userspec={security['runAsUser']}:{security['runAsGroup']}", str(self._root)]
        steps.append(shlex.join(["exec", "env", "-i", *self._image["env"], *chroot, *self._image["args"], *arguments]))
        # The outer namespace ends with its first process, and takes with it one that has changed its user.
        isolate = ["unshare", "--pid", "--kill-child", "unshare", "--mount", "--pid", "--fork"]
        argv = [*self.enter(host), *isolate, "sh", "-ec", "; ".join(steps)]
        entry = {"url": f"https://{name}:7421", "dir": self._directory / pod["metadata"]["name"], "argv": argv}
        return Peer(f"{name}:7420", entry | {"pid": None}, reader)

    def _make_volume(self, pod: Json, name: str, stored: Json) -> Path:
        group = pod["spec"]["securityContext"]["fsGroup"]
        (volume := self._directory / f"{name}-{pod['metadata']['name']}").mkdir()
        os.chown(volume, 0, group)
        secret = next(each for each in pod["spec"]["volumes"] if each["name"] == name).get("secret")
        volume.chmod(0o2750 if secret else 0o2775)
        for key, content in stored["data"].items() if secret else ():
            assert secret["secretName"] == stored["metadata"]["name"]
            (volume / key).write_bytes(base64.b64decode(content))
            (volume / key).chmod(secret["defaultMode"])
        return volume
