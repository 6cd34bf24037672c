"""One worker in the part that it plays in a 10 TB job: TLS, a link of 75 MiB/s, a fan-in of 160, and the memory and
the share of a processor that Lambda gives its size.

No small job has such a plan, so this writes the tasks itself. One warm worker does all three passes.
"""

import json
import math
import subprocess
import time
from dataclasses import dataclass
from typing import Any

from .product import QUICKLY, Json, Skysort

FAN_IN = 160
BLOCK_BYTES = 100_000
# A cell's share of memory: about the most that a plan gives it.
CELL_SHARE = 0.32
# A run's share of memory: a little less than two plain runs allow, or than one and its compressed form do.
RUN_SHARE = {"uniform": 0.36, "clickstream": 0.5}
PACKED_RUN_SHARE = 1
JOB_RECORD = "_job/000001.job.json"


def run(skysort: Skysort, seed: int, gigabytes: float, memory_mib: int, keys: str, codec: str) -> Json:
    size = round(gigabytes * 1e9)
    cloud = f"--tls --link 75MiB --memory {memory_mib}MiB --limit-cpu --concurrency 1 --seed {seed}"
    with skysort.cloud(cloud) as client:
        data = f"--size {size} --file-size {size // FAN_IN} --keys {keys} --seed {seed}"
        made = client.run(f"gen s3://bench/in/ {data} {QUICKLY}")
        rig = Rig(client, memory_mib << 20, {"bytes": BLOCK_BYTES, "codec": codec})
        pieces = rig.input_pieces()
        rig.adopt_job(pieces[:: FAN_IN // 3][:3])
        packs = codec == "packed"

        files_in_run = int((PACKED_RUN_SHARE if packs else RUN_SHARE[keys]) * rig.memory_bytes * FAN_IN / size)
        splits = [pieces[at : at + files_in_run] for at in range(0, FAN_IN, files_in_run)]
        _, sorting = rig.invoke(rig.sort(splits, batch=1), len(splits), size)
        rig.delete(f"out/_work/{rig.job}/runs-1/")
        rig.prepare(rig.sort([[piece] for piece in pieces], batch=0), FAN_IN)
        rig.delete("in/")

        cells = math.ceil(size / (CELL_SHARE * rig.memory_bytes))
        group = {
            "id": {"pass": 1, "number": 0},
            "sources": {"runs": {"batch": 0, "cells": {"start": 0, "end": FAN_IN}, "spills": []}},
            "block_bytes": BLOCK_BYTES,
            "is_packed": packs,
            "source_index_bytes": 16384,
            "totals": {"records": made["records"], "checksum": made["checksum"]},
            "bytes": size,
            "cells": cells,
            "cuts_per_shard": cells + 1,
        }
        middle = group | {"target": {"series": {"merged": group["id"]}, "blocks": rig.blocks}}
        last = group | {"target": {"series": "parts", "blocks": None}}
        rig.prepare({"cut": {"group": middle, "spans": []}}, 1)
        _, merging = rig.invoke({"merge": middle}, cells, size)
        rig.prepare({"digest": {"group": middle, "spans": str(cells)}}, 1)
        rig.delete(f"out/_work/{rig.job}/merged-1-0/")
        report, finishing = rig.invoke({"merge": last}, cells, size)

    check(report, made["checksum"])
    passes = {"sort": sorting, "middle": merging, "last": finishing}
    return {f"{name}_{figure}": value for name, used in passes.items() for figure, value in used.items()}


def check(report: Json, checksum: str) -> None:
    files = [file for _, receipt in sorted(report["receipts"]) for file in receipt]
    summaries = [file["summary"].partition("+")[0].split("-") for file in files]
    keys = [key for summary in summaries for key in summary[2:]]
    in_order = keys == sorted(keys) and len(keys) == 2 * len(summaries)
    if not in_order or sum(int(summary[1], 16) for summary in summaries) != int(checksum, 16):
        raise RuntimeError("the merged cells do not hold the input in order")


@dataclass
class Rig:
    client: Skysort
    memory_bytes: int
    blocks: Json
    job: str = "000000000000"

    def adopt_job(self, pieces: list[Json]) -> None:
        """Takes on the record of a real job on the files of `pieces`. Workers need it, and read the model there."""
        inputs = " ".join(f"s3://bench/in/{piece['path']}" for piece in pieces)
        options = f"--passes 2 --worker-link 100KiB {QUICKLY}"
        self.client.run(f"sort {inputs} s3://bench/model/ {options}")
        s3 = self.service("s3")
        record = s3.get_object(Bucket="bench", Key=f"model/{JOB_RECORD}")["Body"].read()
        s3.put_object(Bucket="bench", Key=f"out/{JOB_RECORD}", Body=record)
        self.job = json.loads(record)["record"]["id"]

    def sort(self, splits: list[list[Json]], batch: int) -> Json:
        return {
            "sort": {
                "splits": {"folder": "s3://bench/in/", "chosen": {"pieces": splits}},
                "target": {"series": {"runs": batch}, "blocks": self.blocks},
                "run_bytes": max(sum(piece["file_bytes"] for piece in split) for split in splits),
                "expected": [],
            }
        }

    def invoke(self, work: Json, cells: int, size: int) -> tuple[Json, Json]:
        """Has the function do `cells` cells that hold `size` bytes, and returns its report and its figures."""
        start = time.time()
        reply = self.service("lambda").invoke(FunctionName="skysort", Payload=self.task(work, cells))
        seconds = time.time() - start
        report = succeeded(json.load(reply["Payload"]))
        (invocation,) = self.client.invocations(start)
        # Nothing can go up before the first cell has come down, and nothing comes down while the last goes up.
        down, up = report["read_bytes"], report["written_bytes"]
        floor_s = (max(down, up) + min(down, up) / cells) / (75 * 2**20)
        return report, {
            "s": seconds,
            "link_busy": floor_s / seconds,
            "cpu_s_per_gb": invocation["cpu_seconds"] / (size / 1e9),
            "peak_mib": invocation["peak_memory_bytes"] / 2**20,
        }

    def prepare(self, work: Json, cells: int) -> None:
        """Has a process with no limits do `cells` cells."""
        command = [str(self.client.binary), "worker"]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, env=self.client.env, stdin=pipe, stdout=pipe, text=True) as worker:
            assert worker.stdin and worker.stdout
            print("{}", self.task(work, cells), sep="\n", file=worker.stdin, flush=True)
            succeeded(json.loads(worker.stdout.readline()))

    def task(self, work: Json, cells: int) -> str:
        task = {
            "engine": subprocess.check_output([self.client.binary, "--version"], text=True).split()[1],
            "output": "s3://bench/out/",
            "scratch": {"prefix": "", "count": 0},
            "job": self.job,
            "generation": 1,
            "layout": {"record_size": 100, "key_offset": 0, "key_size": 10},
            "waivers": {"fixed_format": False, "unchecked_input": False},
            "memory_bytes": self.memory_bytes,
            "patience_s": 60,
            "cells": {"start": 0, "end": cells},
            "replace": False,
            "work": work,
        }
        return json.dumps(task)

    def input_pieces(self) -> list[Json]:
        return [
            {
                "path": file["Key"].removeprefix("in/"),
                "etag": file["ETag"],
                "file_bytes": file["Size"],
                "range": {"start": 0, "end": file["Size"]},
            }
            for file in self.objects("in/")
        ]

    def objects(self, prefix: str) -> list[Json]:
        found: list[Json] = self.service("s3").list_objects_v2(Bucket="bench", Prefix=prefix)["Contents"]
        return found

    def delete(self, prefix: str) -> None:
        keys = [{"Key": found["Key"]} for found in self.objects(prefix)]
        self.service("s3").delete_objects(Bucket="bench", Delete={"Objects": keys})

    def service(self, name: str) -> Any:
        import boto3
        from botocore.config import Config

        env = self.client.env
        return boto3.client(
            name,
            env["AWS_REGION"],
            endpoint_url=env["AWS_ENDPOINT_URL"],
            verify=env["AWS_CA_BUNDLE"],
            aws_access_key_id=env["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=env["AWS_SECRET_ACCESS_KEY"],
            config=Config(read_timeout=900, retries={"total_max_attempts": 1}),
        )


def succeeded(report: Json) -> Json:
    if report.get("stop") or "done" not in report:
        raise RuntimeError(f"the worker failed: {report}")
    return report
