"""A slow link that needs no privileges and no kernel module."""

import contextlib
import queue
import socket
import threading
import time


class Delay:
    """Forwards TCP connections from `listen` to `target`, and holds the target's bytes back for `seconds`."""

    def __init__(self, listen: tuple[str, int], target: tuple[str, int]) -> None:
        self.seconds = 0.0
        self._target = target
        self._server = socket.create_server(listen)
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._server.shutdown(socket.SHUT_RDWR)
        self._server.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, server = self._server.accept()[0], socket.create_connection(self._target)
                for source, sink in (client, server), (server, client):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    held: queue.Queue[tuple[float, bytes]] = queue.Queue(4096)
                    threading.Thread(target=self._read, args=(source, held, source is server), daemon=True).start()
                    threading.Thread(target=self._write, args=(sink, held), daemon=True).start()

    def _read(self, source: socket.socket, held: queue.Queue[tuple[float, bytes]], delayed: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                held.put((time.monotonic() + delayed * self.seconds, data))
        held.put((0, b""))

    @staticmethod
    def _write(sink: socket.socket, held: queue.Queue[tuple[float, bytes]]) -> None:
        with sink, contextlib.suppress(OSError):
            for due, data in iter(held.get, (0, b"")):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
