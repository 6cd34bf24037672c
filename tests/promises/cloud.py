"""One stand-in cloud, started for one scenario."""

import json
import socket
import subprocess
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from .history import foreign_folders
from .processes import children, wait_until
from .record import Json, Log
from .stores import SCRATCH, Bucket, BucketWithScratch, client

# Idle workers end after a second, so a cloud with no worker processes has no zombies left.
DEFAULTS = {
    "--memory": "64MiB",
    "--link": "8MiB",
    "--latency": "5ms",
    "--keep-warm": "1s",
    "--workers-per-process": "1000",
}


@dataclass(frozen=True)
class Programs:
    """The program that is checked, and the one whose stand-in it runs on. They are usually the same."""

    product: Path
    stand_in: Path
    #: Where the product's driver runs, unless a scenario chooses.
    driver: str = "laptop"


class Cloud:
    def __init__(self, programs: Programs, folder: Path, seed: int, options: str) -> None:
        self.folder, self._program = folder, programs.stand_in
        #: The logs of requests and invocations of each of its lives.
        self._logs: list[tuple[Log, Log]] = []
        given = options.split()
        self._arguments = [word for pair in DEFAULTS.items() if pair[0] not in given for word in pair] + given
        self._arguments += ["--no-sync", "--dir", str(folder / "objects"), "--seed", str(seed)]
        if programs.product != programs.stand_in:
            self._arguments += ["--other-version", "100%", "--other-worker", str(programs.product)]
        self.env: Mapping[str, str] = self._start([]) | {"SKYSORT_DRIVER": programs.driver}
        self.bucket = Bucket.create(self.env, "checked")
        self.scratch = [f"{SCRATCH}{number}" for number in range(int(given[given.index("--scratch-buckets") + 1]))]
        self.faults = ""
        #: What commands have sent to workers. The invocation log has a task only once it has ended.
        self.tasks: list[Json] = []

    def _start(self, extra: list[str]) -> dict[str, str]:
        life = f"-{len(self._logs)}" if self._logs else ""
        requests, invocations = (self.folder / f"{name}{life}.jsonl" for name in ("requests", "invocations"))
        self._logs.append((Log(requests), Log(invocations)))
        arguments = [*self._arguments, *extra, "--request-log", str(requests), "--invocation-log", str(invocations)]
        with (self.folder / "cloud.log").open("a") as log:
            print("local-cloud", *arguments, file=log, flush=True)
            self.process = subprocess.Popen(
                [self._program, "local-cloud", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
                env={"AWS_EC2_METADATA_DISABLED": "true"},
            )
        assert self.process.stdout
        line = self.process.stdout.readline()
        if not line:
            raise RuntimeError(f"the stand-in did not start: {(self.folder / 'cloud.log').read_text()}")
        self._own_processes = children(self.process.pid)
        return dict(json.loads(line)["env"])

    @property
    def has_whole_logs(self) -> bool:
        return len(self._logs) == 1

    def kill_and_restart(self, seconds: float) -> None:
        """Its workers die with it. It needs a `--secret-file`, and holds its port meanwhile so that no one takes it."""
        address = urlsplit(self.env["AWS_ENDPOINT_URL"])
        self.process.kill()
        self.process.communicate()
        with socket.socket() as holder:
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            holder.bind((address.hostname, address.port))
            time.sleep(seconds)
            self._start(["--listen", address.netloc])

    def store_of(self, root: str) -> Bucket:
        """The store as the job under `root` sees it."""
        output = f"{root}out/"
        address = self.bucket.address(output)
        return BucketWithScratch(
            self.bucket, output, self.scratch, lambda: foreign_folders(self.known_tasks(), address)
        )

    def known_tasks(self) -> list[Json]:
        """Those that a cloud driver has sent are known only once they have ended."""
        return self.tasks + [invocation.get("request", {}) for invocation in self.invocations()]

    def set_faults(self, options: str) -> None:
        """Replaces the store's faults. An empty string heals it."""
        self.faults = options
        self.bucket.client.put_object(Bucket="local-cloud-control", Key="faults", Body=options.encode())

    def invoke_later(self, payload: Json) -> None:
        functions = client("lambda", self.env)
        functions.invoke(FunctionName="skysort", InvocationType="Event", Payload=json.dumps(payload))

    def requests(self) -> list[Json]:
        return [entry for log, _ in self._logs for entry in log.entries()]

    def invocations(self) -> list[Json]:
        return [entry for _, log in self._logs for entry in log.entries()]

    def workers(self) -> list[int]:
        return [pid for pid in children(self.process.pid) if pid not in self._own_processes]

    def wait_for_workers(self) -> bool:
        return wait_until(lambda: not self.workers(), every=0.1)

    def stop(self) -> None:
        self.process.terminate()
        self.process.communicate()
