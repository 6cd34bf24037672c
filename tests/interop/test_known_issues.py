"""Open bugs, most of which show once a command has been killed at a chosen request. Each test is expected to fail."""

import json
import os
import re
import subprocess

import pytest
from killing import deliver, kill_at
from support import assert_result, client, expect, known_issue, serving, upload_records
from test_streamed_files import FIRST_COMPLETION, of_records

OUTPUT = "s3://job/out/"
SORT = ["sort", "s3://job/in/", OUTPUT, "--local", "--workers=4"]
COMMIT = r"PUT .*\.outcome\.json"


@pytest.fixture
def s3(stand_in):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="job")
    return s3


def keys(s3, pattern):
    listed = s3.list_objects_v2(Bucket="job", Prefix="out/")["Contents"]
    return [it["Key"] for it in listed if re.search(pattern, it["Key"])]


def succeeds(env, *arguments):
    return subprocess.run([os.environ["SKYSORT"], *arguments], env=env).returncode == 0


@known_issue
def test_a_drivers_late_probe_does_not_stay(skysort, stand_in, s3):
    upload_records(s3, "job", ["in/a"], 1000)
    late = kill_at(r"PUT .*/_job/\.probe", stand_in, *SORT)
    skysort(stand_in, *SORT)
    assert not keys(s3, r"\.probe")
    assert deliver(late, stand_in) == 200
    left = keys(s3, r"\.probe")
    skysort(stand_in, "clean", OUTPUT)
    assert not keys(s3, r"\.probe")
    expect(not left)


@known_issue
def test_a_worker_that_is_killed_as_it_mends_a_part_leaves_no_upload(skysort, stand_in, s3):
    expected = upload_records(s3, "job", ["in/a"], 1000)
    skysort(stand_in, *SORT)
    for key in keys(s3, r"/_manifest|\.sweep-"):
        s3.delete_object(Bucket="job", Key=key)
    s3.put_object(Bucket="job", Key=keys(s3, "/part-")[0], Body=b"damaged")
    late = kill_at(r"POST .*/part-.*\?uploads", stand_in, *SORT)
    skysort(stand_in, *SORT)
    assert not s3.list_multipart_uploads(Bucket="job").get("Uploads")
    assert deliver(late, stand_in) == 200
    assert_result(s3, "job", "out/", expected)
    expect(not s3.list_multipart_uploads(Bucket="job").get("Uploads"))


def test_the_stored_files_of_a_partitioned_cell_are_not_uploaded_again(skysort, stand_in, s3):
    s3.put_object(Bucket="job", Key="in/a.csv", Body=b"n,k\n1,a\n2,b\n3,c\n")
    sort = [*SORT, "--by=n", "--partition-by=k"]
    # The list of a cell's files is stored after them.
    kill_at("PUT .*/blanks/", stand_in, *sort)
    assert len(keys(s3, "/part-")) == 3
    uploads = []

    def note(exchange):
        if exchange.command == "PUT" and "/part-" in exchange.path and exchange.body:
            uploads.append(exchange.path)
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(note) as url:
        skysort(stand_in | {"AWS_ENDPOINT_URL": url}, *sort)
    expect(not uploads)


@known_issue
def test_resumes_that_the_cost_limit_refuses_do_not_pass_it(skysort, stand_in, s3):
    def dollars():
        return json.loads(skysort(stand_in, "status", OUTPUT, "--json").stdout)["dollars"]

    upload_records(s3, "job", ["in/a"], 1000)
    kill_at("PUT .*/part-", stand_in, *SORT)
    # That leaves the price of four listings.
    limit = round(dollars() + 0.00002, 6)
    for _ in range(4):
        refused = skysort(stand_in, *SORT, f"--max-cost={limit:f}", "--json", status=1)
        assert json.loads(refused.stdout)["error"]["kind"] == "cost_limit"
    expect(dollars() <= limit)


def expect_cancelled(env):
    done = subprocess.run(
        [os.environ["SKYSORT"], "cancel", OUTPUT], env=env, capture_output=True, text=True, timeout=600
    )
    expect("too late to give up" not in done.stderr)
    assert done.returncode == 0, done.stderr


@known_issue
def test_a_job_under_unique_that_lacks_a_part_and_its_cuts_can_be_cancelled(stand_in, s3):
    upload_records(s3, "job", ["in/a"], 10_000)
    kill_at(COMMIT, stand_in, *SORT, "--passes=2", "--file-size=250kB", "--unique")
    for key in [keys(s3, "/part-")[1], *keys(s3, "/cuts")]:
        s3.delete_object(Bucket="job", Key=key)
    expect_cancelled(stand_in)


@known_issue
@pytest.mark.parametrize("stand_in", [["--scratch-buckets=1"]], indirect=True)
def test_a_job_that_lacks_a_part_can_be_cancelled_without_its_scratch_bucket(stand_in, s3):
    s3.put_object(Bucket="job", Key="in/a.csv", Body="n\n" + "".join(f"{n}\n" for n in range(100_000)))
    kill_at(
        COMMIT, stand_in, "sort", "s3://job/in/", OUTPUT, "--driver=laptop", "--by=n", "--passes=2", "--file-size=150kB"
    )
    s3.delete_object(Bucket="job", Key=keys(s3, "/part-")[1])
    s3.put_object(Bucket="local-cloud-control", Key="faults", Body=b"--dead-buckets 1")
    expect_cancelled(stand_in)


def test_clean_stores_the_lost_manifest_of_a_result_with_an_empty_cell(skysort, stand_in, s3):
    s3.put_object(Bucket="job", Key="in/a.csv", Body=b"id,k\n1,a\n")
    sort = [*SORT, "--by=id", "--partition-by=k", "--where=id=3"]
    skysort(stand_in, *sort)
    s3.delete_object(Bucket="job", Key="out/_manifest.json")
    was_cleaned = succeeds(stand_in, "clean", OUTPUT)
    skysort(stand_in, *sort)
    assert keys(s3, r"/_manifest\.json")
    expect(was_cleaned)


def test_many_partitions_cost_under_twice_their_forecast(skysort, stand_in, s3):
    s3.put_object(Bucket="job", Key="in/a.csv", Body="id,k\n" + "".join(f"{n},{n}\n" for n in range(300)))
    sort = [*SORT, "--by=id", "--partition-by=k", "--json"]
    forecast = json.loads(skysort(stand_in, *sort, "--dry-run").stdout)
    done = json.loads(skysort(stand_in, *sort).stdout)
    expect(done["dollars"] < 2 * forecast["dollars"])


@known_issue
def test_so_do_those_that_begin_late_in_a_long_file(skysort, stand_in, s3):
    rows = "".join(f"{n},{n if 400_000 <= n < 401_000 else 0}\n" for n in range(600_000))
    s3.put_object(Bucket="job", Key="in/a.csv", Body="id,k\n" + rows)
    sort = [*SORT, "--by=id", "--partition-by=k", "--json"]
    forecast = json.loads(skysort(stand_in, *sort, "--dry-run").stdout)
    done = json.loads(skysort(stand_in, *sort).stdout)
    expect(done["dollars"] < 2 * forecast["dollars"])


@pytest.mark.parametrize("to", [[], ["--to=parquet"]])
def test_clean_stores_the_lost_manifest_though_an_empty_cell_dropped_nulls(skysort, stand_in, s3, to):
    s3.put_object(Bucket="job", Key="in/a.csv", Body="id,v\n1,a\n" + "".join(f",{n:080}x\n" for n in range(9000)))
    sort = [*SORT, "--by=id", "--unique", "--file-size=60kB", *to]
    skysort(stand_in, *sort)
    s3.delete_object(Bucket="job", Key="out/_manifest.json")
    was_cleaned = succeeds(stand_in, "clean", OUTPUT)
    skysort(stand_in, *sort)
    assert keys(s3, r"/_manifest\.json")
    expect(was_cleaned)


@known_issue
def test_a_pass_that_joined_pieces_is_counted_though_its_drivers_records_are_lost(skysort, stand_in, s3):
    s3.put_object(Bucket="job", Key="in/a.csv", Body="id,k,v\n" + "".join(f"{n},a,{n:01000}\n" for n in range(40_000)))
    sort = [*SORT, "--by=id:number", "--partition-by=k", "--memory=64MiB", "--file-size=1GB", "--json"]
    assert json.loads(skysort(stand_in, *sort).stdout)["passes"] == 3
    for key in keys(s3, r"\.session-"):
        s3.delete_object(Bucket="job", Key=key)
    expect(json.loads(skysort(stand_in, *sort).stdout)["passes"] == 3)


@known_issue
def test_a_resume_has_the_store_check_a_large_file_that_has_no_receipt(skysort, stand_in):
    """It looks for the copy, since a copy that is slow may always be overtaken by a read."""
    job, expected = of_records(stand_in)
    assert deliver(kill_at(FIRST_COMPLETION, stand_in, *job.sort), stand_in) == 200
    [first] = job.names(r"/part-\w+-0+\.")
    _, requests = job.watch(skysort, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)
    copied = {it.headers.get("x-amz-copy-source", "").rpartition("part-")[2] for it in requests}
    expect(first.removeprefix("out/part-") in copied)
