"""Small servers and data for the tests against outside implementations. Everything listens on loopback."""

import contextlib
import http.client
import http.server
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
from urllib.parse import urlsplit

import boto3
import pytest

REGION = "us-east-1"
RECORD_BYTES = 100
KEY_BYTES = 10
START_SECONDS = 120
#: Each listens on the port above one that `free_port` has given out.
CLAIMS = []


def free_port():
    """A port that stays this process's, even while no server listens on it.

    Other test processes pass it over, as the port above it is taken. The system hands out no port this low.
    """
    while True:
        port = random.randrange(10_000, 20_000, 2)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port + 1)) as claim:
            socket.create_server(("127.0.0.1", port)).close()
            CLAIMS.append(claim.dup())
            return port


@contextlib.contextmanager
def running(command, env, port=None, **options):
    """Runs a server for the length of the block, once `port` accepts connections."""
    # In a session of its own it would escape the priority of the tests, since Linux schedules sessions as equals.
    with subprocess.Popen(command, env=env, process_group=0, text=True, **options) as process:
        try:
            deadline = time.monotonic() + START_SECONDS
            while port:
                assert process.poll() is None and time.monotonic() < deadline, f"{command[0]} did not start"
                with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                    break
                time.sleep(0.05)
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


class Exchange(http.server.BaseHTTPRequestHandler):
    """One request to a server made by `serving`."""

    def handle_any(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.answer(self)

    def handle(self):
        # A client hangs up on each request that it no longer needs.
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            super().handle()

    do_CONNECT = do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = handle_any

    def reply(self, status, body=b"", headers=()):
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        self.send_response_only(status)
        headers = {name.lower(): value for name, value in headers if name.lower() != "transfer-encoding"}
        for name, value in ({"content-length": len(body)} | headers | {"connection": "close"}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def forward(self, url, path=None, change=lambda body: body):
        """Passes the request on with its headers untouched, so that its signature still holds."""
        with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as upstream:
            upstream.request(self.command, path or self.path, self.body, dict(self.headers))
            response = upstream.getresponse()
            self.reply(response.status, change(response.read()), response.getheaders())


@contextlib.contextmanager
def serving(answer):
    """Yields the URL of a server that calls `answer` with each `Exchange`."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Exchange) as server:
        server.socket.listen(1024)
        server.answer = answer
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def client(service, env, **options):
    """A boto3 client with the endpoint and keys in `env`."""
    return boto3.client(
        service,
        region_name=env["AWS_REGION"],
        endpoint_url=env["AWS_ENDPOINT_URL"],
        aws_access_key_id=env["AWS_ACCESS_KEY_ID"],
        aws_secret_access_key=env["AWS_SECRET_ACCESS_KEY"],
        aws_session_token=env.get("AWS_SESSION_TOKEN"),
        **options,
    )


def temporary_keys(env, **options):
    """Session credentials from MinIO's STS, as environment variables."""
    session = client("sts", env).assume_role(RoleArn="arn:minio:iam:::role/any", RoleSessionName="test", **options)
    keys = session["Credentials"]
    return {
        "AWS_ACCESS_KEY_ID": keys["AccessKeyId"],
        "AWS_SECRET_ACCESS_KEY": keys["SecretAccessKey"],
        "AWS_SESSION_TOKEN": keys["SessionToken"],
    }


def upload_records(s3, bucket, names, records_each):
    """Stores random records, a third of them under one key, and returns them stably sorted.

    Each ends with a line feed, which shows their size.
    """
    rng = random.Random(1)
    records = []
    for name in sorted(names, key=str.encode):
        batch = [rng.randbytes(RECORD_BYTES - 1) + b"\n" for _ in range(records_each)]
        batch[::3] = [b"hot-key-00" + record[KEY_BYTES:] for record in batch[::3]]
        s3.put_object(Bucket=bucket, Key=name, Body=b"".join(batch))
        records += batch
    return b"".join(sorted(records, key=lambda record: record[:KEY_BYTES]))


def assert_result(s3, bucket, prefix, expected):
    """Reads a committed result as a user would, without skysort."""

    def read(path):
        return s3.get_object(Bucket=bucket, Key=prefix + path)["Body"].read()

    manifest = json.loads(read("_manifest.json"))
    assert manifest["bytes"] == len(expected)
    same = b"".join(read(file["path"]) for file in manifest["files"]) == expected
    assert same, "the output is not the stable sort of the input"


class KnownIssueError(Exception):
    """What a test of an open bug is expected to fail with. Any other failure is a real one."""


known_issue = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="known issue")


def expect(condition):
    if not condition:
        raise KnownIssueError
