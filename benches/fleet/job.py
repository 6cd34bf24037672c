"""Generates, sorts and verifies through a running stand-in cloud, as a laptop would."""

import json
import os
import resource
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from rig.product import Json

BUCKET = "bench"
INPUT = f"s3://{BUCKET}/input/"
LAPTOP_DESCRIPTORS = 256


class Laptop:
    """Runs `skysort` against the member whose logs are in `logs`."""

    def __init__(self, binary: Path, logs: Path) -> None:
        self.binary = binary
        self.env: dict[str, str] = json.loads((logs / "env.json").read_text())["env"]

    def generate(self, options: Sequence[str]) -> None:
        # A fleet answers 503 until all its stores are up.
        self._request("", "--request", "PUT", "--show-error", "--retry", "120", "--retry-delay", "1").check_returncode()
        self.run("gen", INPUT, *options)

    def sort(self, name: str, options: Sequence[str]) -> Json:
        """Gives the job's own report, with when it ran and the driver's peak memory.

        After `--detach` no command runs until the manifest is there, so that the job gets no help.
        """
        start, output = time.time(), f"s3://{BUCKET}/{name}/"
        report, peak_bytes = self.run("sort", INPUT, output, "--json", *options)
        is_detached = "--detach" in options
        while is_detached and self._request(f"{name}/_manifest.json", "--head", "--max-time", "10").returncode:
            time.sleep(1)
        end = time.time()
        if is_detached:
            report, _ = self.run("wait", output, "--json")
        return {**json.loads(report.splitlines()[-1]), "start": start, "end": end, "driver_peak_bytes": peak_bytes}

    def report(self, name: str, page: Path) -> None:
        self.run("report", f"s3://{BUCKET}/{name}/", "--out", str(page))

    def verify(self, name: str, options: Sequence[str]) -> None:
        self.run("verify", f"s3://{BUCKET}/{name}/", "--input", INPUT, *options)

    def run(self, *arguments: str) -> tuple[str, int]:
        """Gives the command's output and its peak memory in bytes."""
        command = [str(self.binary), *arguments]
        with subprocess.Popen(command, env=self.env, stdout=subprocess.PIPE, text=True, preexec_fn=_limit) as process:
            assert process.stdout is not None
            output = process.stdout.read()
            _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            raise SystemExit(f"failed: {' '.join(command)}")
        return output, usage.ru_maxrss * 1024

    def _request(self, key: str, *options: str) -> subprocess.CompletedProcess[bytes]:
        env = self.env
        command = ["curl", "--fail", "--silent", "--noproxy", "*", *options]
        command += ["--aws-sigv4", f"aws:amz:{env['AWS_REGION']}:s3"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        command += ["--user", f"{env['AWS_ACCESS_KEY_ID']}:{env['AWS_SECRET_ACCESS_KEY']}"]
        command += ["--cacert", env["AWS_CA_BUNDLE"]] if "AWS_CA_BUNDLE" in env else []
        url = f"{env['AWS_ENDPOINT_URL']}/{BUCKET}/{key}"
        return subprocess.run([*command, url], stdout=subprocess.DEVNULL, check=False)


def _limit() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (LAPTOP_DESCRIPTORS, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
