"""An Iceberg table and the folder of files that feeds it, as skysort, pyiceberg and DuckDB reach them."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from botocore.config import Config
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import StaticTable
from support import client, serving

BUCKET = "lake"
NAME = "web.clicks"


class Lake:
    """Local if `env` has no endpoint, and otherwise in the stand-in, whose catalog it may use."""

    def __init__(self, env, folder, has_catalog=False, bucket=BUCKET):
        self.env, self.folder, self.has_catalog, self.bucket = env, folder, has_catalog, bucket
        # The faults that are meant for the product strike these requests too.
        patient = Config(retries={"max_attempts": 10})
        self.s3 = client("s3", env, config=patient) if "AWS_ENDPOINT_URL" in env else None
        root = f"s3://{bucket}" if self.s3 else folder
        self.raw, self.location = f"{root}/raw/", f"{root}/web/clicks"
        self.table, self.properties = [self.location], {}
        if self.s3:
            self.s3.create_bucket(Bucket=bucket)
            self.properties = {
                "s3.endpoint": env["AWS_ENDPOINT_URL"],
                "s3.region": env["AWS_REGION"],
                "s3.access-key-id": env["AWS_ACCESS_KEY_ID"],
                "s3.secret-access-key": env["AWS_SECRET_ACCESS_KEY"],
            }
        if has_catalog:
            self.catalog_url = f"{env['AWS_ENDPOINT_URL']}/_catalog"
            self.table = [NAME, "--catalog", self.catalog_url]

    def put(self, name, content, **options):
        """Stores text, a list of rows as JSON Lines, or an Arrow table as Parquet."""
        if isinstance(content, pa.Table):
            pq.write_table(content, buffer := pa.BufferOutputStream(), **options)
            content = buffer.getvalue().to_pybytes()
        elif isinstance(content, list):
            content = "".join(json.dumps(row) + "\n" for row in content)
        content = content.encode() if isinstance(content, str) else content
        if self.s3:
            self.s3.put_object(Bucket=self.bucket, Key=f"raw/{name}", Body=content)
        else:
            Path(self.raw, name).parent.mkdir(parents=True, exist_ok=True)
            Path(self.raw, name).write_bytes(content)

    def start(self, *arguments):
        command = [os.environ["SKYSORT"], *map(str, arguments), "--json"]
        command += ["--workers", "3"] * (arguments[0] not in ("expire", "register", "status"))
        return subprocess.Popen(command, env=self.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def start_append(self, *options, by="id"):
        return self.start("append", self.raw, *self.table, "--by", by, *options)

    def append(self, *options, by="id"):
        return outcome(self.start_append(*options, by=by))

    def refusal(self, *options, by="id"):
        return outcome(self.start_append(*options, by=by), fails=True)

    def compact(self, *options, fails=False):
        return outcome(self.start("compact", *self.table, *options), fails)

    def compact_one_partition(self, rows):
        """Compacts a table whose late rows are all in one partition of so many `rows`. The cuts decide what stays."""
        before = self.files()
        records = self.compact()["records"]
        kept = {it.file_path for it in self.files()}
        gone = [it for it in before if it.file_path not in kept]
        assert records == sum(it.record_count for it in gone) > 0
        (partition,) = {it.partition for it in gone}
        assert sum(it.record_count for it in self.files() if it.partition == partition) == rows
        status = outcome(self.start("status", *self.table))
        assert {(it["sorted_runs"], it["unsorted_files"]) for it in status["partitions"]} == {(1, 0)}
        assert self.compact()["records"] == 0

    def delete(self, condition, *options, fails=False):
        return outcome(self.start("delete", *self.table, f"--where={condition}", *options), fails)

    def expire(self, *options, age="0s", fails=False):
        return outcome(self.start("expire", *self.table, f"--older-than={age}", *options), fails)

    def cat(self, *options):
        """The rows that `cat` prints, in its order."""
        command = [os.environ["SKYSORT"], "cat", *self.table, *options]
        done = subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=600)
        assert done.returncode == 0, done.stderr
        return [json.loads(line) for line in done.stdout.splitlines()]

    def stored(self):
        """The bytes of each object in the table's folder, by its name there."""
        if not self.s3:
            files = (it for it in Path(self.location).rglob("*") if it.is_file())
            return {str(it.relative_to(self.location)): it.read_bytes() for it in files}
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=self.bucket, Prefix="web/clicks/")
        keys = [it["Key"] for page in pages for it in page.get("Contents", [])]
        read = self.s3.get_object
        return {it.removeprefix("web/clicks/"): read(Bucket=self.bucket, Key=it)["Body"].read() for it in keys}

    def sort(self, name, fails=False):
        """The ids that `sort` gives of a local table into the folder `name`, or if it `fails`, its message."""
        said = outcome(self.start("sort", *self.table, self.folder / name, "--by=id"), fails)
        return said if fails else pq.read_table(self.folder / name)["id"].to_pylist()

    def ids(self, condition="true", **options):
        """Those of the rows that pyiceberg finds."""
        return sorted(self.load().scan(condition, **options).to_arrow()["id"].to_pylist())

    def catalog(self):
        return RestCatalog("", uri=self.catalog_url, token=self.env["SKYSORT_CATALOG_TOKEN"], **self.properties)

    def load(self):
        if self.has_catalog:
            return self.catalog().load_table(NAME)
        return StaticTable.from_metadata(self.location, self.properties)

    def rows(self, condition="true", table=None):
        """The rows that satisfy `condition`, by id. pyiceberg and DuckDB must agree on them."""
        table = table or self.load()
        rows = by_id(table.scan(row_filter=condition).to_arrow().to_pylist())
        assert rows == by_id(self.rows_of_duckdb(condition, table))
        return rows

    def rows_of_duckdb(self, condition="true", table=None):
        place = self.location
        if self.has_catalog:
            place = self.folder / "copy.metadata.json"
            place.write_text((table or self.load()).metadata.model_dump_json())
        command = [sys.executable, Path(__file__).with_name("duckdb_iceberg.py"), place, condition]
        env = self.env | {"PYTHONPATH": os.environ.get("DUCKDB_WITH_ICEBERG", "")}
        stream = subprocess.run(command, env=env, stdout=subprocess.PIPE, check=True).stdout
        return pa.ipc.open_stream(stream).read_all().to_pylist()

    def files(self):
        return [task.file for task in self.load().scan().plan_files()]


@contextlib.contextmanager
def before_first_commit(lake, act):
    """Lets skysort reach the catalog only by way of a server that first does `act`, once."""
    acts, direct = [act], lake.table

    def answer(exchange):
        if exchange.command == "POST" and acts:
            acts.pop()()
        exchange.forward(lake.catalog_url)

    with serving(answer) as url:
        lake.table = [NAME, "--catalog", f"{url}/_catalog"]
        yield
    lake.table = direct


def clicks(first, count=40):
    return [{"id": number, "user": f"u{number * 7919 % 13}"} for number in range(first, first + count)]


def by_id(rows):
    return sorted(rows, key=lambda row: row["id"])


def outcome(process, fails=False):
    """A command's JSON, or if it `fails`, its message."""
    stdout, stderr = process.communicate(timeout=600)
    assert (process.returncode != 0) == fails, stderr
    return json.loads(stdout)["error"]["message"] if fails else json.loads(stdout)
