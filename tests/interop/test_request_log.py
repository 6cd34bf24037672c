"""The stand-in's request log, by which bills are judged."""

import json
import os
import signal
import socket
import subprocess
import time
from urllib.parse import urlsplit

from support import START_SECONDS, client, running


def test_a_request_is_logged_though_its_client_has_left_before_it_is_read(isolated, tmp_path):
    log = tmp_path / "requests"
    command = [os.environ["SKYSORT"], "local-cloud", "--dir", tmp_path / "cloud", "--bucket=data", "--request-log", log]
    with running(command, isolated, stdout=subprocess.PIPE) as cloud:
        s3 = client("s3", isolated | json.loads(cloud.stdout.readline())["env"])
        first, second = (
            urlsplit(s3.generate_presigned_url("get_object", {"Bucket": "data", "Key": it})) for it in ["first", "left"]
        )

        def send(url):
            connection.sendall(f"GET {url.path}?{url.query} HTTP/1.1\r\nhost: {url.netloc}\r\n\r\n".encode())

        with socket.create_connection((first.hostname, first.port)) as connection:
            send(first)
            answer = b""
            while b"</Error>" not in answer:
                more = connection.recv(4096)
                assert more
                answer += more
            cloud.send_signal(signal.SIGSTOP)
            os.waitpid(cloud.pid, os.WUNTRACED)
            send(second)
        cloud.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + START_SECONDS
        while '"left"' not in log.read_text():
            assert time.monotonic() < deadline
            time.sleep(0.1)
