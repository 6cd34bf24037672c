"""A proxy between one command and the stand-in. It records the traffic, and can hold it at a chosen request.

Holding a request turns a race into a sequence: the driver stands exactly before or after one step while the
scenario kills it, cancels its job or damages the store.
"""

import _thread
import contextlib
import http.client
import json
import socket
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import unquote, urlsplit

from .record import Json


@dataclass
class Exchange:
    """A request and, once it has one, its reply. `op` is `invoke`, `lambda`, or named as in the request log."""

    op: str
    key: str
    method: str
    path: str
    headers: dict[str, str]
    body: bytes
    status: int = 0
    reply: bytes = b""


Matcher = Callable[[Exchange], bool]
Rewrite = Callable[[Exchange], None]


class Trap:
    """Stops all of a gate's traffic at the nth matching request: `before` it is sent on, or `after` its reply is in.

    If a request that matches `at_latest` comes first, it stops before that one.
    """

    def __init__(self, when: str, matches: Matcher, nth: int = 1, at_latest: Matcher | None = None) -> None:
        self.when, self.matches, self.left, self.at_latest = when, matches, nth, at_latest
        self.sprung = threading.Event()
        self._opened = threading.Event()
        self._lock = threading.Lock()
        self._dropping = False

    def release(self) -> None:
        self._opened.set()

    def drop(self) -> None:
        """Discards what is held and all that follows, as if the command had died before sending it."""
        self._dropping = True
        self._opened.set()

    def lets_through(self, when: str, exchange: Exchange) -> bool:
        with self._lock:
            if when == self.when and self.matches(exchange):
                self.left -= 1
                if self.left == 0:
                    self.sprung.set()
            if when == "before" and self.at_latest and self.at_latest(exchange):
                self.sprung.set()
        if self.sprung.is_set():
            self._opened.wait()
        return not self._dropping


class Gate(ThreadingHTTPServer):
    request_queue_size = socket.SOMAXCONN

    def __init__(self, endpoint: str, tasks: list[Json], trap: Trap | None, rewrite: Rewrite | None) -> None:
        """The payload of each invocation is added to `tasks`.

        `rewrite` sees each exchange twice: with status 0 on its way out, and again with the reply.
        """
        super().__init__(("127.0.0.1", 0), _Forwarder)
        self.upstream = urlsplit(endpoint).netloc
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.tasks, self.trap, self.rewrite = tasks, trap, rewrite
        self.traffic: list[Json] = []
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def lets_through(self, when: str, exchange: Exchange) -> bool:
        if self.rewrite:
            self.rewrite(exchange)
        return self.trap is None or self.trap.lets_through(when, exchange)

    def process_request(self, request: Any, client_address: Any) -> None:
        # `Thread.start` waits for its thread to run, so on a busy machine a burst would get in one turn at a time.
        _thread.start_new_thread(self.process_request_thread, (request, client_address))

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class _Forwarder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Gate

    def handle(self) -> None:
        # Either side may hang up at any moment; the other then sees its connection close.
        with contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()

    def log_message(self, format: str, *args: object) -> None:
        pass

    def forward(self) -> None:
        self.close_connection = True
        length = int(self.headers.get("Content-Length", 0))
        headers = {name.lower(): value for name, value in self.headers.items()}
        exchange = Exchange(*self._classify(), self.command, self.path, headers, self.rfile.read(length))
        if len(exchange.body) < length or not self.server.lets_through("before", exchange):
            return
        entry: Json = {"began": time.time(), "op": exchange.op, "key": exchange.key, "sent": length, "status": 0}
        self.server.traffic.append(entry)
        if exchange.op == "invoke":
            self.server.tasks.append(json.loads(exchange.body))
        # The Host header is signed, so it passes unchanged.
        with contextlib.closing(http.client.HTTPConnection(self.server.upstream)) as upstream:
            upstream.request(self.command, self.path, exchange.body or None, exchange.headers)
            response = upstream.getresponse()
            exchange.status, missing = response.status, 0
            try:
                exchange.reply = response.read()
            except http.client.IncompleteRead as cut:
                exchange.reply, missing = cut.partial, cut.expected or 1
        entry.update(at=time.time(), status=exchange.status, received=len(exchange.reply))
        if exchange.op == "get" and b'"phase":"ended"' in exchange.reply:
            entry["last_record"] = True
        if not self.server.lets_through("after", exchange):
            return
        self.send_response_only(exchange.status)
        framing = () if self.command == "HEAD" else ("content-length", "transfer-encoding")
        for name, value in response.getheaders():
            if name.lower() not in (*framing, "connection"):
                self.send_header(name, value)
        if framing:
            self.send_header("Content-Length", str(len(exchange.reply) + missing))
        self.end_headers()
        self.wfile.write(exchange.reply)
        self.close_connection = missing > 0

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    def _classify(self) -> tuple[str, str]:
        url = urlsplit(self.path)
        if "/lambda/aws4_request" in self.headers.get("Authorization", ""):
            return "invoke" if url.path.endswith("/invocations") else "lambda", ""
        key = unquote(url.path[1:].partition("/")[2])
        if self.command == "POST" and url.query.startswith("delete"):
            return "delete", key
        return "list" if self.command == "GET" and not key else self.command.lower(), key
