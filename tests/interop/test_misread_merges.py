"""Without TLS, one download of an old result can change on its way to the worker that merges it."""

import json
import random

import pytest
from support import client, serving

NEW = "s3://job/new/"


def merge(skysort, stand_in, options, misread):
    """Merges `old` and `week2`. The first download of an old file that `misread` changes arrives so."""
    begun, changed = [], []

    def change(body):
        other = body if changed else misread(body)
        if other != body:
            changed.append(other)
        return other

    def answer(exchange):
        if exchange.command == "PUT" and ".job.json" in exchange.path:
            begun.append(exchange.path)
        is_merged = begun and exchange.command == "GET" and exchange.path.startswith("/job/old/")
        exchange.forward(stand_in["AWS_ENDPOINT_URL"], change=change if is_merged else bytes)

    with serving(answer) as url:
        done = skysort(stand_in | {"AWS_ENDPOINT_URL": url}, "sort", "s3://job/old/", "s3://job/week2/", NEW, *options)
    assert changed and "merged as it is" in done.stderr


def read_result(s3):
    """The files of the new result, beside which there is no other part."""
    manifest = json.load(s3.get_object(Bucket="job", Key="new/_manifest.json")["Body"])
    listed = [f"new/{file['path']}" for file in manifest["files"]]
    stored = [it["Key"] for it in s3.list_objects_v2(Bucket="job", Prefix="new/")["Contents"]]
    assert [it for it in stored if "/part-" in it] == sorted(listed)
    return [s3.get_object(Bucket="job", Key=key)["Body"].read() for key in listed]


def put_weeks(stand_in, name, first, second):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="job")
    s3.put_object(Bucket="job", Key=f"week1/{name}", Body=first)
    s3.put_object(Bucket="job", Key=f"week2/{name}", Body=second)
    return s3


@pytest.mark.parametrize(("repeats", "shift"), [(1, 2), (997, -1)], ids=["would lose a row", "would keep a duplicate"])
def test_the_key_before_a_span_is_proved(skysort, stand_in, repeats, shift):
    rng = random.Random(1)
    rows = [b"%010d,%s\n" % (10**9 + 2 * (n // repeats), rng.randbytes(44).hex().encode()) for n in range(201_000)]
    s3 = put_weeks(stand_in, "a.dat", b"".join(rows[:200_000]), b"".join(rows[200_000:]))
    options = ["--local", "--format=fixed", "--record-size=100"]
    skysort(stand_in, "sort", "s3://job/week1/", "s3://job/old/", *options, "--file-size=30MB", "--workers=1")

    def misread(body):
        """A merger of plain records starts with the last one of the cell before its own."""
        if len(body) < 100_000 or body.startswith(rows[0]):
            return body
        return b"%010d" % (int(body[:10]) + shift) + body[10:]

    merge(skysort, stand_in, [*options, "--unique", "--file-size=700KB", "--workers=4", "--worker-link=1MiB"], misread)
    same = b"".join(read_result(s3)) == b"".join(rows[::repeats])
    assert same


@pytest.mark.parametrize("field", [0, 2], ids=["in the partition", "in no key"])
def test_a_partitioned_merge_is_made_again(skysort, stand_in, field):
    rng, header = random.Random(1), b"home city,user,id\n"
    rows = [b"%d,%d,%d\n" % (rng.choice([3, 5, 7]), rng.randrange(1000), n) for n in range(310_000)]
    s3 = put_weeks(stand_in, "a.csv", header + b"".join(rows[:300_000]), header + b"".join(rows[300_000:]))
    options = ["--by=user:number", "--partition-by=home city:number", "--local", "--workers=1"]
    skysort(stand_in, "sort", "s3://job/week1/", "s3://job/old/", *options, "--file-size=20MB")

    def misread(body):
        if not body.startswith(header + b"3"):
            return body
        row, rest = body.removeprefix(header).split(b"\n", 1)
        values = row.split(b",")
        values[field] = b"%d" % (int(values[field]) ^ 1)
        return header + b",".join(values) + b"\n" + rest

    options.append("--file-size=200KB")
    merge(skysort, stand_in, options, misread)
    files = read_result(s3)
    rows.sort(key=lambda row: [int(it) for it in row.split(b",")[:2]])
    same = b"".join(file.removeprefix(header) for file in files) == b"".join(rows)
    assert same

    # The files are later editions now, in folders whose names have a space.
    s3.delete_object(Bucket="job", Key="new/_manifest.json")
    skysort(stand_in, "sort", "s3://job/old/", "s3://job/week2/", NEW, *options)
    same = read_result(s3) == files
    assert same
