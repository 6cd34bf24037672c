#!/usr/bin/env python3
"""Measures what a laptop moves and how long it takes to commit an `append`, on the stand-in over a slow link.

The input is Parquet with 30 columns: ids, times, labels, amounts and URLs. The commit is all that follows the
sort's manifest. Bytes are those of objects and of workers' replies, without headers.
"""

import argparse
import json
import resource
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from http.client import HTTPConnection
from itertools import product
from pathlib import Path
from urllib.parse import urlsplit
from uuid import uuid4

import duckdb
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from rig.product import Json, Skysort

LAPTOP = "--tls --client-link 20Mbit --client-round-trip 40ms"
FIGURES = ("seconds", "dollars", "listings", "requests_for_taken", "laptops_requests", "laptops_taken_bytes")
APPEND = "append s3://bench/raw/ s3://bench/clicks/"
KINDS = [
    "(hash(i, {n}) % 100000000)::bigint",
    "timestamp '2026-12-21' + to_seconds((hash(i, {n}) % 604800)::bigint)",
    "'label-' || hash(i, {n}) % 40",
    "(hash(i, {n}) % 10000) / 100",
    "'https://shop.example.com/item/' || md5((hash(i, {n}) % 3000)::text)",
]
# What the laptop reads or writes, by a part of the object's name. The first that fits counts.
TRAFFIC = {"/part-": "footers", "_manifest.json": "manifest", "metadata/": "metadata", "": "other"}


def make_input(client: Skysort, rows: int) -> None:
    columns = ", ".join(f"{KINDS[n % len(KINDS)].format(n=n)} as c{n}" for n in range(30))
    path = client.scratch / "week.parquet"
    duckdb.connect(config={"threads": 4}).sql(f"select {columns} from range({rows}) t(i)").write_parquet(str(path))
    with client.cloud("") as quick:
        quick.s3().upload_file(str(path), "bench", "raw/week.parquet")


def run(client: Skysort, log: Path, file_size: str) -> Json:
    by = "--by c0,c1 --partition-by dt=day(c1)"
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    added = client.run(f"{APPEND} {by} --file-size {file_size}")
    end, after = time.time(), resource.getrusage(resource.RUSAGE_CHILDREN)
    requests = [json.loads(line) for line in log.read_text().splitlines()]
    start = min(it["at"] for it in requests if it["op"] == "put" and it["key"].endswith("_manifest.json"))
    moved = Counter[str]()
    for it in requests:
        if it["worker"] is None and it["at"] > start:
            moved[next(name for part, name in TRAFFIC.items() if part in it["key"])] += it["bytes"]
    moved["replies"] = sum(len(json.dumps(it["response"])) for it in client.invocations(start) if is_reader(it))
    return {
        "files": added["files"],
        "rows_per_file": added["records"] // added["files"],
        "commit_s": round(end - start, 1),
        "laptop_cpu_s": round(after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, 1),
        "bytes_per_file": {name: count // added["files"] for name, count in sorted(moved.items())},
    }


def upload_week(env: dict[str, str], files: int, week: int) -> None:
    """Stores files of one row each. boto3's client would take several times as long."""
    connection = HTTPConnection(urlsplit(env["AWS_ENDPOINT_URL"]).netloc)
    signer = S3SigV4Auth(Credentials(env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"]), "s3", env["AWS_REGION"])
    for number in range(files):
        path = f"/bench/raw/w{week:02}/d{number % 7}/{uuid4()}.csv"
        body = f"id,url\n{week * files + number},/item/{number}\n".encode()
        signer.add_auth(request := AWSRequest("PUT", env["AWS_ENDPOINT_URL"] + path, data=body))
        connection.request("PUT", path, body, dict(request.headers))
        reply = connection.getresponse()
        assert (reply.read(), reply.status) == (b"", 200)


def run_year(builds: list[Skysort], files: int) -> Iterator[Json]:
    """Adds each of the last three weeks to a new table, and to one that has all the earlier ones."""
    (log := builds[0].scratch / "requests.jsonl").touch()

    def append(build: int, folder: str, table: str, options: str = "") -> Json:
        client = replace(builds[build], env=cloud.env)
        start = log.stat().st_size
        added = client.run(f"append s3://bench/raw/{folder} s3://bench/{table}-{build}/ --by id {options}")
        requests = [json.loads(it) for it in log.read_bytes()[start:].split(b"\n")[:-1]]
        finding = [it for it in requests if "/taken-" in it["key"] or (it["op"], it["key"][:4]) == ("list", "raw/")]
        return added | {
            "listings": sum(it["op"] == "list" for it in finding),
            "requests_for_taken": sum(it["op"] != "list" for it in finding),
            "laptops_requests": sum(it["worker"] is None for it in finding),
            "laptops_taken_bytes": sum(it["bytes"] for it in finding if it["worker"] is None and it["op"] != "list"),
        }

    def until(week: int) -> str:
        return " ".join(f"--exclude w{later}/**" for later in range(week + 1, 53))

    with builds[0].cloud("--latency 0ms --reads-per-second 1000000 --writes-per-second 1000000") as cloud:
        with ProcessPoolExecutor(6) as processes:
            list(processes.map(partial(upload_week, cloud.env, files), range(1, 53)))
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda it: append(it, "", "year", f"{until(49)} --local --workers 8"), range(len(builds))))
    with builds[0].cloud(f"--concurrency 80 {LAPTOP} --request-log {log}") as cloud:
        for week, build in product((50, 51, 52), range(len(builds))):
            runs = [append(build, f"w{week}/", f"w{week}"), append(build, "", "year", until(week))]
            assert all(it["records"] == it["input_files"] == files for it in runs)
            figures = {name: [round(it[name], 4) for it in runs] for name in FIGURES}
            yield {"binary": str(builds[build].binary), "weeks": [1, week]} | figures


def is_reader(invocation: Json) -> bool:
    return "footers" in invocation["request"]["work"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/skysort"))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="where data goes [default: %(default)s]")
    parser.add_argument("--rows", type=int, default=4_000_000, help="of the input [default: %(default)s]")
    parser.add_argument("--file-size", default="300kB", help="of the table's files [default: %(default)s]")
    parser.add_argument("--year", type=int, metavar="FILES", help="instead, compare weeks 1 and 52 of so many files")
    parser.add_argument("--against", type=Path, help="another build, to take turns with under --year")
    args = parser.parse_args()

    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        builds = [Skysort(it.resolve(), Path(scratch)) for it in (args.binary, args.against) if it]
        if args.year:
            for figures in run_year(builds, args.year):
                print(json.dumps(figures), flush=True)
            return
        make_input(builds[0], args.rows)
        log = Path(scratch, "requests.jsonl")
        with builds[0].cloud(f"--concurrency 8 {LAPTOP} --request-log {log}") as client:
            print(json.dumps(run(client, log, args.file_size)))


if __name__ == "__main__":
    main()
