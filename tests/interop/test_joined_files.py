"""Files that are larger than a worker's memory, and so are joined from pieces."""

import gzip
import io
import itertools
import json
import os
import random
import re
import subprocess
import uuid
import zlib

import duckdb
import polars
import pyarrow
import pyarrow.parquet
import pytest
from killing import deliver, kill_at
from support import assert_result, client, serving, upload_records

SMALL = ["--local", "--workers=3", "--memory=64MiB"]


class Job:
    def __init__(self, env, *options):
        self.env, self.s3, self.bucket = env, client("s3", env), f"joined-{uuid.uuid4().hex}"
        region = env["AWS_REGION"]
        where = {} if region == "us-east-1" else {"CreateBucketConfiguration": {"LocationConstraint": region}}
        self.s3.create_bucket(Bucket=self.bucket, **where)
        self.output = f"s3://{self.bucket}/out/"
        self.sort = ["sort", f"s3://{self.bucket}/in/", self.output, *SMALL, *options]

    def read(self, name):
        return self.s3.get_object(Bucket=self.bucket, Key=f"out/{name}")["Body"].read()

    def files(self):
        return json.loads(self.read("_manifest.json"))["files"]

    def names(self, pattern):
        listed = self.s3.list_objects_v2(Bucket=self.bucket, Prefix="out/").get("Contents", [])
        return [it["Key"] for it in listed if re.search(pattern, it["Key"])]

    def set_faults(self, faults):
        self.s3.put_object(Bucket="local-cloud-control", Key="faults", Body=faults)

    def watch(self, skysort, *arguments):
        """Runs a command, and returns it with its requests."""
        requests = []

        def note(exchange):
            requests.append(exchange)
            exchange.forward(self.env["AWS_ENDPOINT_URL"])

        with serving(note) as url:
            return skysort(self.env | {"AWS_ENDPOINT_URL": url}, *arguments), requests


def run_binary(env, *arguments):
    return subprocess.run([os.environ["SKYSORT"], *arguments], env=env, capture_output=True, check=True)


def of_records(env):
    job = Job(env, "--file-size=70MB")
    return job, upload_records(job.s3, job.bucket, ["in/a", "in/b"], 650_000)


def assert_pieces(file, data):
    """Each listed piece has its checksum, and only a footer follows the last."""
    ends = list(itertools.accumulate(it["bytes"] for it in file["pieces"]))
    crcs = [zlib.crc32(data[start:end]) for start, end in itertools.pairwise([0, *ends])]
    assert len(crcs) > 1 and crcs == [it["crc32"] for it in file["pieces"]]
    assert ends[-1] == len(data) or file["path"].endswith(".parquet")
    assert zlib.crc32(data) == file["crc32"]


@pytest.mark.parametrize("store", ["stand_in", "minio", "moto"])
def test_records_are_joined_and_a_look_up_reads_one_piece(skysort, request, store):
    job, expected = of_records(request.getfixturevalue(store))
    _, requests = job.watch(skysort, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)
    files = job.files()
    assert len(files) == 2 and not job.names("/_work/")
    for file in files:
        assert_pieces(file, job.read(file["path"]))
    if store == "stand_in":
        # A piece is streamed or copied, and never relayed.
        assert not [it.path for it in requests if it.command == "GET" and re.search(r"/pieces/\d", it.path)]
    skysort(job.env, "verify", job.output, *SMALL)

    record = expected[-5000:-4900]
    done, requests = job.watch(run_binary, "cat", job.output, f"--key=0x{record[:10].hex()}")
    assert record in done.stdout
    ranges = [it.headers["Range"] for it in requests if it.command == "GET" and "/part-" in it.path]
    # A slow read is sent again.
    sizes = [int(last) + 1 - int(first) for first, last in re.findall(r"(\d+)-(\d+)", str(set(ranges)))]
    assert sum(sizes) == files[1]["pieces"][-1]["bytes"] and len(ranges) <= 3 * len(sizes)


@pytest.fixture(scope="module")
def rows():
    rng = random.Random(1)
    days = ["a"] * 70 + ["b"] + ["c"] * 29
    return [(rng.randrange(400_000), rng.choice(days), number, rng.randbytes(180).hex()) for number in range(330_000)]


def lines(rows):
    return "".join(f"{key},{day},{number},{text}\n" for key, day, number, text in rows)


def expand(path, data):
    if path.endswith(".zst"):
        return pyarrow.input_stream(io.BytesIO(data), compression="zstd").read()
    return gzip.decompress(data) if path.endswith(".gz") else data


def rows_in(path, data, scratch):
    """The rows of a file, on which every reader must agree."""
    (scratch / (name := path.rpartition("/")[2])).write_bytes(data)
    found = duckdb.sql(f"select key, number, text from '{scratch / name}'").fetchall()
    if path.endswith(".parquet"):
        others = [polars.read_parquet(data), polars.from_arrow(pyarrow.parquet.read_table(io.BytesIO(data)))]
        key = found[len(found) * 3 // 4][0]
        selected = polars.scan_parquet(scratch / name).filter(polars.col("key") == key).collect()
        assert selected.select("key", "number", "text").rows() == [it for it in found if it[0] == key]
    else:
        others = [polars.read_csv(expand(path, data))]
    assert all(it.select("key", "number", "text").rows() == found for it in others)
    return found


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize(
    "options",
    [
        [],
        ["--compress=gzip"],
        ["--compress=zstd", "--unique"],
        ["--to=parquet"],
        ["--to=parquet", "--partition-by=day"],
        ["--compress=gzip", "--partition-by=day", "--unique"],
    ],
    ids=" ".join,
)
def test_a_table_is_joined(skysort, stand_in, tmp_path, rows, options, is_local):
    job, text = Job(stand_in, "--by=key:number", "--file-size=1GB", *options), "key,day,number,text\n" + lines(rows)
    if is_local:
        (tmp_path / "in.csv").write_text(text)
        job.output, job.read = tmp_path / "out", lambda name: (tmp_path / "out" / name).read_bytes()
        job.sort[1:3] = [tmp_path / "in.csv", job.output]
    else:
        job.s3.put_object(Bucket=job.bucket, Key="in/a.csv", Body=text)
    skysort(stand_in, *job.sort)
    skysort(stand_in, "verify", job.output, *SMALL)

    is_partitioned = "--partition-by=day" in options

    def order(row):
        return (row[1] * is_partitioned, row[0])

    expected = sorted(rows, key=order)
    if "--unique" in options:
        expected = [next(equal) for _, equal in itertools.groupby(expected, order)]
    files = job.files()
    assert len(files) == (3 if is_partitioned else 1)
    assert_pieces(files[0], job.read(files[0]["path"]))
    found = [row for it in files for row in rows_in(it["path"], job.read(it["path"]), tmp_path)]
    assert found == [(key, number, text) for key, _, number, text in expected]

    if not is_partitioned:
        for key in (expected[0][0], expected[len(expected) // 2][0], expected[-1][0]):
            printed = skysort(stand_in, "cat", job.output, f"--key={key}").stdout
            assert re.findall("[0-9a-f]{360}", printed) == [it[3] for it in expected if it[0] == key]


def test_joined_frames_of_records_are_an_input(skysort, stand_in):
    job, expected = of_records(stand_in)
    skysort(stand_in, *job.sort, "--compress=zstd")
    assert all(it["pieces"] for it in job.files())
    skysort(stand_in, "verify", job.output, *SMALL)
    skysort(stand_in, "sort", job.output, f"s3://{job.bucket}/again/", *SMALL, "--compress=none")
    assert_result(job.s3, job.bucket, "again/", expected)


COMPLETION = r"POST .*/part-.*uploadId"


def uploads(requests, pattern):
    return {re.search(r"/out/([^?]*)", it.path)[1] for it in requests if it.command == "PUT" and pattern in it.path}


@pytest.mark.parametrize("harm", ["none", "lost", "damaged"])
def test_a_resume_makes_only_a_harmed_piece_again(skysort, stand_in, harm):
    job, expected = of_records(stand_in)
    late = kill_at(COMPLETION, stand_in, *job.sort)
    stored = job.names("/pieces/")
    number = re.search(r"-(\d+)\.dat", late.path)[1]
    victim = {"Bucket": job.bucket, "Key": stored[0] if int(number) == 0 else stored[-1]}
    if harm == "lost":
        job.s3.delete_object(**victim)
    elif harm == "damaged":
        sound = job.s3.get_object(**victim)
        job.set_faults("--corrupt-object 100% --damage-keys /pieces/")
        job.s3.put_object(**victim, Body=sound["Body"].read(), Metadata=sound["Metadata"])
        job.set_faults("")
    _, requests = job.watch(skysort, *job.sort)
    again = {f"out/{it}" for it in uploads(requests, "/pieces/")} & set(stored)
    # Whoever makes a file's first piece again may stream it, if the others are stored.
    is_streamed = harm == "lost" and int(number) == 0 and uploads(requests, "/labels/00000000")
    assert again == (set() if harm == "none" or is_streamed else {victim["Key"]})
    assert deliver(late, stand_in) == 404
    assert_result(job.s3, job.bucket, "out/", expected)


@pytest.mark.parametrize("held", [COMPLETION, r"PUT .*/part-.*uploadId"])
def test_nothing_of_a_join_lands_after_a_cancel(skysort, stand_in, held):
    job, _ = of_records(stand_in)
    late = kill_at(held, stand_in, *job.sort)
    skysort(stand_in, "cancel", job.output)
    assert deliver(late, stand_in) == 404
    assert not job.names("/part-|/_work/") and "Uploads" not in job.s3.list_multipart_uploads(Bucket=job.bucket)


@pytest.mark.parametrize("step", [r"PUT .*\.outcome\.", r"PUT .*/_manifest\.json", r"PUT .*/_SUCCESS"])
def test_a_damaged_file_is_joined_again_from_its_pieces(skysort, stand_in, step):
    job, expected = of_records(stand_in)
    kill_at(step, stand_in, *job.sort)
    job.s3.put_object(Bucket=job.bucket, Key=job.names("/part-")[1], Body=b"damaged")
    stored = {int(it[-8:]) for it in job.names("/pieces/")}
    _, requests = job.watch(skysort, *job.sort)
    # Only the file's streamed pieces, if it had any, are merged again.
    per_file = len(job.files()[0]["pieces"])
    again = {int(it[-8:]) for it in uploads(requests, "/pieces/")}
    assert again == set(range(per_file, 2 * per_file)) - stored and len(uploads(requests, "/part-")) == 1
    assert_result(job.s3, job.bucket, "out/", expected)
    assert len(job.names("/part-")) == 2
