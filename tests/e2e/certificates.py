"""Peers' files as `openssl` and other tools make them: odd ones that must work, and bad ones that must be named."""

import subprocess
from collections.abc import Callable
from pathlib import Path

Files = dict[str, str]

P256 = "-algorithm EC -pkeyopt ec_paramgen_curve:P-256"
AUTHORITY = "basicConstraints=critical,CA:TRUE\nkeyUsage=keyCertSign,cRLSign\n"
HOSTS = "subjectAltName=DNS:localhost,IP:127.0.0.1\n"
PEER = HOSTS + "extendedKeyUsage=serverAuth,clientAuth\n"


def curve(name: str) -> str:
    return P256.replace("P-256", name)


class Firm:
    """An authority of its own. Each method's `name` is that of a certificate and its key."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        directory.mkdir()
        self.root = self.sign("root", "root", AUTHORITY, days=3000)

    def openssl(self, arguments: str) -> str:
        command = ["openssl", *arguments.split()]
        return subprocess.run(command, cwd=self.directory, check=True, capture_output=True, text=True).stdout

    def sign(self, name: str, by: str, uses: str, key: str = P256, days: int = 90, options: str = "") -> str:
        """With no `key`, it keeps the one that it had."""
        if key:
            self.openssl(f"genpkey {key} -out {name}.key")
        (self.directory / "uses").write_text(uses)
        self.openssl(f"req -new -key {name}.key -subj /CN={name} -out request")
        signer = f"-key {name}.key" if by == name else f"-CA {by}.pem -CAkey {by}.key"
        self.openssl(f"x509 -req -in request -extfile uses -days {days} {signer} {options} -out {name}.pem")
        return (self.directory / f"{name}.pem").read_text()

    def peer(self, uses: str = PEER, key: str = P256, days: int = 90, options: str = "", by: str = "root") -> Files:
        certificate = self.sign("localhost", by, uses, key, days, options)
        return {"ca.pem": self.root, "peer.pem": certificate, "peer.key": self.openssl("pkey -in localhost.key")}

    def through(self, uses: str = "", key: str = P256, days: int = 365, options: str = "") -> Files:
        """From an intermediate authority."""
        middle = self.sign("middle", "root", AUTHORITY + uses, key, days, options)
        return added(self.peer(by="middle"), "peer.pem", middle)

    def with_key_as(self, command: str, key: str = P256) -> Files:
        return self.peer(key=key) | {"peer.key": self.openssl(f"{command} -in localhost.key")}

    def revocations(self) -> str:
        (self.directory / "index").write_text("")
        (self.directory / "ca.cnf").write_text("[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=sha256\n")
        return self.openssl("ca -config ca.cnf -gencrl -crldays 30 -cert root.pem -keyfile root.key")

    def copy_of_root(self, days: int) -> str:
        return self.openssl(f"x509 -in root.pem -key root.key -days {days}")


def added(files: Files, name: str, text: str) -> Files:
    return files | {name: files[name] + text}


def saved(files: Files, save: Callable[[str], str]) -> Files:
    return {name: save(text) for name, text in files.items()}


ODD: dict[str, Callable[[Firm], Files]] = {
    "revocation list": lambda firm: added(firm.peer(), "ca.pem", firm.revocations()),
    "key among authorities": lambda firm: added(firm.peer(), "ca.pem", firm.openssl("pkey -in root.key")),
    "key beside certificate": lambda firm: added(firm.peer(), "peer.pem", firm.openssl("pkey -in localhost.key")),
    "trusted form": lambda firm: firm.peer() | {"ca.pem": firm.openssl("x509 -in root.pem -trustout -setalias a")},
    "text around blocks": lambda firm: saved(firm.peer(), lambda text: f"Bag Attributes\n  name: a\n{text}the end"),
    "windows": lambda firm: saved(firm.peer(), lambda text: "\ufeff" + text.replace("\n", "\r\n")),
    "rsa in pkcs1": lambda firm: firm.with_key_as("rsa -traditional", "-algorithm RSA"),
    "compressed key in sec1": lambda firm: firm.with_key_as("ec -conv_form compressed"),
    "p-384": lambda firm: firm.peer(key=curve("P-384")),
    "p-521": lambda firm: firm.peer(key=curve("P-521")),
    "ed25519": lambda firm: firm.peer(key="-algorithm ED25519"),
    "no stated uses": lambda firm: firm.peer(HOSTS),
    "whole chain": lambda firm: added(firm.through(), "peer.pem", firm.root),
    "constraints that allow it": lambda firm: firm.through("nameConstraints=critical,permitted;DNS:localhost\n"),
    "expired copy of the authority": lambda firm: firm.peer() | {"ca.pem": firm.copy_of_root(-1) + firm.root},
}

# Each with words of its cause.
BAD: dict[str, tuple[Callable[[Firm], Files], str]] = {
    "other authority that etcd cannot read": (
        lambda firm: {"ca.pem": firm.root + firm.sign("other", "other", AUTHORITY, curve("secp256k1"))},
        "etcd refuses.*curve",
    ),
    "common name only": (lambda firm: firm.peer(PEER.replace(HOSTS, "")), "subject alternative name"),
    "for servers only": (lambda firm: firm.peer(HOSTS + "extendedKeyUsage=serverAuth\n"), "clientAuth"),
    "authority for servers only": (lambda firm: firm.through("extendedKeyUsage=serverAuth\n"), "key usage"),
    "authority for clients only": (lambda firm: firm.through("extendedKeyUsage=clientAuth\n"), "purpose"),
    "key that may not sign": (lambda firm: firm.peer(PEER + "keyUsage=keyAgreement\n"), "HTTPS cannot use"),
    "sha-1": (lambda firm: firm.peer(options="-sha1"), "weak|SHA1"),
    "sha-224": (lambda firm: firm.peer(options="-sha224"), "etcd refuses.*signature"),
    "secp256k1": (lambda firm: firm.peer(key=curve("secp256k1")), "cannot use.*secp256k1"),
    "ed448": (lambda firm: firm.peer(key="-algorithm ED448"), "ED448|etcd refuses.*key"),
    "rsa-pss key": (lambda firm: firm.peer(key="-algorithm RSA-PSS"), "etcd refuses.*private key"),
    "brainpool authority": (lambda firm: firm.through(key=curve("brainpoolP256r1")), "HTTPS cannot.*curve"),
    "constraints that forbid it": (lambda firm: firm.through("nameConstraints=excluded;DNS:localhost\n"), "subtree"),
    "constraints that etcd lacks": (
        lambda firm: firm.through("nameConstraints=critical,excluded;dirName:name\n[name]\nO=other\n"),
        "etcd refuses.*critical extension",
    ),
    "chain left out": (lambda firm: firm.through() | firm.peer(by="middle"), "not from an authority in ca.pem"),
    "key with a password": (lambda firm: firm.with_key_as("pkey -aes128 -passout pass:secret"), "no password"),
}
