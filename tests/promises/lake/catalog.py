"""A REST catalog of one table that can be registered, which the stand-in's cannot. pyiceberg applies its commits."""

import contextlib
import json
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from pyiceberg.exceptions import CommitFailedException
from pyiceberg.table import CommitTableRequest, StaticTable
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.update import update_table_metadata

from ..record import Json


class Registry(ThreadingHTTPServer):
    def __init__(self, s3_properties: dict[str, str]) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url, self.s3_properties = f"http://127.0.0.1:{self.server_port}", s3_properties
        #: Is called `before` and `after` a registration takes effect.
        self.on_registration: Callable[[str], object] = lambda _: None
        self.table: tuple[str, TableMetadata] | None = None
        self._turn = threading.Lock()
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def answer(self, name: str, body: Json | None) -> tuple[int, Json]:
        if name == "config":
            return 200, {"defaults": {}, "overrides": {}}
        if name != "register":
            return self._apply(name, body)
        self.on_registration("before")
        reply = self._apply(name, body)
        self.on_registration("after")
        return reply

    def _apply(self, name: str, body: Json | None) -> tuple[int, Json]:
        with self._turn:
            if name == "register" and body:
                if self.table:
                    return _error(409, "AlreadyExistsException")
                location = body["metadata-location"]
                self.table = location, StaticTable.from_metadata(location, self.s3_properties).metadata
            elif not self.table:
                return _error(404, "NoSuchTableException")
            elif body:
                commit = CommitTableRequest.model_validate(body | {"identifier": {"namespace": ["_"], "name": name}})
                try:
                    for requirement in commit.requirements:
                        requirement.validate(self.table[1])
                except CommitFailedException:
                    return _error(409, "CommitFailedException")
                self.table = f"{self.table[0]}+", update_table_metadata(self.table[1], commit.updates)
            return 200, {"metadata-location": self.table[0], "metadata": json.loads(self.table[1].model_dump_json())}


def _error(status: int, kind: str) -> tuple[int, Json]:
    return status, {"error": {"message": kind, "type": kind, "code": status}}


class _Handler(BaseHTTPRequestHandler):
    server: Registry

    def log_message(self, format: str, *args: object) -> None:
        pass

    def respond(self) -> None:
        # A command may be killed at any moment.
        with contextlib.suppress(ConnectionError):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            name = self.path.partition("?")[0].rpartition("/")[2]
            status, reply = self.server.answer(name, json.loads(body) if body else None)
            text = json.dumps(reply).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

    do_GET = do_POST = respond
