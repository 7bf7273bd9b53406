"""A stand-in for a peer that serves written reports, so that the commands and the page can be shown any verdict."""

from __future__ import annotations

import json
import threading
import urllib.parse
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import ROOT, Json

NOW = 1_800_001_000
JOB = "scripted"


def worker_row(number: int) -> Json:
    """Four workers to a host, and those of host 17 are three times slower."""
    host = number // 4
    place = {
        "process": f"tm-{host}",
        "host": f"flink-taskmanager-{host}.flink.svc",
        "name": f"enrich {number + 1}/1000",
    }
    pace = {"ns_per_record": 3000, "busy": 0.9, "share": 0.2} if host == 17 else {}
    usual = {"events": 900, "busy": 0.3, "share": 0.0002, "op": "enrich", "records": 300, "ns_per_record": 1000}
    return {"worker": number} | place | usual | pace


def named(number: int) -> Json:
    """The fields by which a finding names a worker."""
    return {field: worker_row(number)[field] for field in ("worker", "op", "name", "process", "host")}


def finding(kind: str, **fields: object) -> Json:
    usual = {"cause": "unknown", "incident": "i", "standing": False, "lost_ms": 4560, "excess": 0.38, "windows": 12}
    return {"kind": kind, "text": "The text.", "advice": "The advice.", "restart_helps": False} | usual | fields


def report(verdict: Json, window: int = NOW - 1, **fields: object) -> Json:
    operators = [{"op": op, "share": 0.3, "workers": 1000, "busy": 0.1} for op in ("enrich", "source", "a-sink")]
    return {
        "version": 1,
        "engine": 4,
        "job": JOB,
        "generation": 1,
        "window": window,
        "start_ms": window * 1000,
        "end_ms": window * 1000 + 1000,
        "complete": True,
        "missing": [],
        "events": 900_000,
        "health": {"state": "slower", "throughput": 0.62, "latency": 3.4, "since_output_ms": 140},
        "verdict": verdict,
        "path": [
            {"kind": "message", "from": 5, "to": 68, "share": 0.6},
            {"kind": "run", "worker": 68, "op": "enrich", "share": 0.4},
        ],
        "operators": operators,
        "edges": [{"from_op": "source", "to_op": "enrich", "traffic": 1}],
        "workers": [worker_row(number) for number in range(1000)],
    } | fields


class ScriptedPeer(ThreadingHTTPServer):
    """Every window of its one job has `latest` as its report. Use it in a `with` block."""

    def __init__(self) -> None:
        self.latest = report(finding("unexplained"))
        self.early: Json = {}
        self.incidents: list[Json] = []  # newest first
        self.job: Json = {"job": JOB, "running": True, "fresh": True, "first": NOW - 1000, "last": NOW - 1}
        self.bundles: list[bytes] = []  # served in turn, with no length, as over HTTP/1.0
        self.streamed: list[int] = []  # the windows that a stream of reports has
        self.other_jobs: list[Json] = []
        self.status: Json = {"self": "a:1", "peers": [], "time_ms": NOW * 1000, "retained_seconds": 60}
        self.windows_asked: set[int] = set()
        self.hangs_on = ""  # a resource, for which it says nothing until the caller hangs up
        peer = self

        class Handler(SimpleHTTPRequestHandler):
            def do_GET(self) -> None:
                url = urllib.parse.urlsplit(self.path)
                if not url.path.startswith("/api/"):
                    return super().do_GET()
                if url.path.split("/")[-1] == peer.hangs_on:
                    self.rfile.read()
                    return None
                if url.path.endswith("/bundle"):
                    self.send_response(200)
                    self.send_header("Holdup-Windows", f"{NOW}-{NOW}")
                    self.end_headers()
                    self.wfile.write(peer.bundles.pop(0))
                    return None
                if url.path.endswith("/stream"):
                    self.send_response(200)
                    self.end_headers()
                    for window in peer.streamed:
                        self.wfile.write(f"id: {window}\ndata: {json.dumps({'window': window})}\n\n".encode())
                    self.wfile.write(b"event: end\n")
                    return None
                if url.path.endswith("/early"):
                    self.send_response(200)
                    self.end_headers()
                    self.wfile.write(json.dumps(peer.early).encode() if peer.early else b"")
                    return None
                body = json.dumps(peer.answer(url.path.split("/")[-1], dict(urllib.parse.parse_qsl(url.query))))
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body.encode())

            def log_message(self, *_: object, **__: object) -> None:
                pass

        super().__init__(("127.0.0.1", 0), lambda *arguments: Handler(*arguments, directory=str(ROOT / "web")))
        self.url = f"http://127.0.0.1:{self.server_port}"

    def __enter__(self) -> ScriptedPeer:
        threading.Thread(target=self.serve_forever).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def answer(self, resource: str, query: dict[str, str]) -> Json:
        if resource == "jobs":
            return {"jobs": [*self.other_jobs, self.job], "time_ms": NOW * 1000 + 500, "ready": True}
        if resource in ("reports", "latest"):
            window = int(query.get("from", NOW - 1))
            self.windows_asked.add(window)
            return self.latest | {"window": window}
        if resource == "incidents":
            found = [one for one in self.incidents if one["from"] <= int(query.get("to", NOW))]
            return {"incidents": found[: int(query["limit"])], "more": len(found) > int(query["limit"])}
        disk = {data: {"bytes": 0, "budget_bytes": 1} for data in ("segments", "reports", "incidents")}
        return disk | {"problems": [], "written_bytes_per_day": 0, "buckets": [], "pins": []} | self.status
