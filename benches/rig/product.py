"""Running skysort and its stand-in cloud, and reading what they report."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# Processes beside the driver have no link limit, so they make and check the data in a few seconds.
QUICKLY = "--local --workers 4 --memory 512MiB"
# The simulator's client is otherwise a laptop, and its workers have Lambda's share of a processor.
AS_ON_THE_STAND_IN = "--whole-cores --client-link unlimited --client-round-trip 0ms"
NO_METADATA = {"AWS_EC2_METADATA_DISABLED": "true"}
ONE_BUCKET = "--scratch-buckets 0"
# What a job's cloud drivers keep of the quota: their own two slots, and one for the next job's.
DRIVER_SLOTS = 3


@dataclass
class Skysort:
    """The binary, with a scratch folder and an environment that cannot lead to AWS."""

    binary: Path
    scratch: Path
    env: dict[str, str] = field(default_factory=lambda: {"PATH": os.environ["PATH"]} | NO_METADATA)
    generator: Path | None = None
    """Another build to run `gen` with, so that two builds sort the same data."""

    def run(self, command: str) -> Json:
        """Runs a command whose words have no spaces, and returns its figures."""
        binary = self.generator if self.generator and command.startswith("gen ") else self.binary
        is_told = "--by" in command or "--record-size" in command
        if self.generator and command.startswith("sort ") and not is_told:
            # An earlier build's `gen` does not name its files by the size of their records.
            command += " --record-size 100"
        done = subprocess.run([binary, *command.split(), "--json"], env=self.env, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"skysort {command}: {done.stderr}")
        figures: Json = json.loads(done.stdout.splitlines()[-1])
        return figures

    @contextmanager
    def cloud(self, options: str) -> Iterator["Skysort"]:
        """A client of a new stand-in cloud, which has the bucket `bench`."""
        # The earliest builds lack this option.
        if b"--no-sync" in subprocess.check_output([self.binary, "local-cloud", "--help"], env=self.env):
            options += " --no-sync"
        where = ["--dir", self.scratch / "objects", "--invocation-log", self.scratch / "invocations.jsonl"]
        command = [str(self.binary), "local-cloud", "--bucket", "bench", *map(str, where), *options.split()]
        with subprocess.Popen(command, env=self.env, stdout=subprocess.PIPE) as server:
            try:
                assert server.stdout
                env = self.env | json.loads(server.stdout.readline())["env"]
                yield replace(self, env=env)
            finally:
                server.terminate()

    def s3(self) -> Any:
        """A boto3 client of the stand-in that `cloud` started."""
        import boto3

        return boto3.client(
            "s3",
            endpoint_url=self.env["AWS_ENDPOINT_URL"],
            region_name=self.env["AWS_REGION"],
            verify=self.env.get("AWS_CA_BUNDLE"),
            aws_access_key_id=self.env["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=self.env["AWS_SECRET_ACCESS_KEY"],
        )

    def invocations(self, since: float) -> list[Json]:
        """The invocations of workers that began after `since` and have ended."""
        lines = (self.scratch / "invocations.jsonl").read_text().splitlines()
        return [it for it in map(json.loads, lines) if it["start"] >= since and not is_driver(it)]


def is_driver(invocation: Json) -> bool:
    return "drive" in invocation["request"]
