"""One stand-in cloud, started for one scenario."""

import json
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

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
        self.folder = folder
        self._requests, self._invocations = Log(folder / "requests.jsonl"), Log(folder / "invocations.jsonl")
        given = options.split()
        arguments = [word for pair in DEFAULTS.items() if pair[0] not in given for word in pair] + given
        arguments += ["--no-sync", "--dir", str(folder / "objects"), "--seed", str(seed)]
        arguments += ["--request-log", str(self._requests.path), "--invocation-log", str(self._invocations.path)]
        if programs.product != programs.stand_in:
            arguments += ["--other-version", "100%", "--other-worker", str(programs.product)]
        with (folder / "cloud.log").open("w") as log:
            print("local-cloud", *arguments, file=log, flush=True)
            self.process = subprocess.Popen(
                [programs.stand_in, "local-cloud", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
                env={"AWS_EC2_METADATA_DISABLED": "true"},
            )
        assert self.process.stdout
        line = self.process.stdout.readline()
        if not line:
            raise RuntimeError(f"the stand-in did not start: {(folder / 'cloud.log').read_text()}")
        self.env: Mapping[str, str] = json.loads(line)["env"] | {"SKYSORT_DRIVER": programs.driver}
        self.bucket = Bucket.create(self.env, "checked")
        self.scratch = [f"{SCRATCH}{number}" for number in range(int(given[given.index("--scratch-buckets") + 1]))]
        self.faults = ""
        #: What commands have sent to workers. The invocation log has a task only once it has ended.
        self.tasks: list[Json] = []
        self._own_processes = children(self.process.pid)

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
        return self._requests.entries()

    def invocations(self) -> list[Json]:
        return self._invocations.entries()

    def workers(self) -> list[int]:
        return [pid for pid in children(self.process.pid) if pid not in self._own_processes]

    def wait_for_workers(self) -> bool:
        return wait_until(lambda: not self.workers(), every=0.1)

    def stop(self) -> None:
        self.process.terminate()
        self.process.communicate()
