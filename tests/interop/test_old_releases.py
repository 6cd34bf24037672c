"""What users have stored with a release opens, whole, in this one."""

import json
import os
import subprocess
import tarfile
from pathlib import Path

import pytest
from lakes import Lake
from old_releases import FEED_FOLDER, FIXTURES, feed_folder, releases, unpack
from support import client, running


def recorded_results():
    for release in releases("results"):
        with tarfile.open(FIXTURES / f"results-{release}.tar.xz") as archive:
            for name, answers in json.load(archive.extractfile("answers.json")).items():
                yield pytest.param(release, name, answers, id=f"{release}-{name}")


@pytest.mark.parametrize(("release", "name", "answers"), list(recorded_results()))
def test_a_result_gives_the_answers_that_its_release_gave(skysort, isolated, tmp_path, release, name, answers):
    unpack("results", release, tmp_path)
    result = tmp_path / name
    manifest = json.loads((result / "_manifest.json").read_text())
    for command, answer in answers["commands"]:
        assert skysort(isolated, *command, result).stdout == answer.replace("s3://bucket", str(tmp_path)), command
    skysort(isolated, "verify", result, "--workers=1")
    status = json.loads(skysort(isolated, "status", result, "--json").stdout)
    assert (status["state"], status["records"]) == ("committed", manifest["records"])

    option, rows = answers["sorted_again"]
    if name == "empty-key-json-partitioned":
        # Those releases gave a row its partition's null as a member, though the result has the row without.
        rows = rows.replace('{"id":5,"name":null}', '{"id":5}')
    skysort(isolated, "sort", result, tmp_path / "again", "--workers=1", option)
    assert skysort(isolated, "cat", tmp_path / "again").stdout == rows


@pytest.mark.parametrize("release", releases("linked"))
def test_a_table_that_took_files_through_links_takes_none_again(isolated, release):
    with feed_folder():
        unpack("linked", release, FEED_FOLDER)
        lake = Lake(isolated, FEED_FOLDER)
        for number, folder in enumerate(["raw", "current", "store", "week1"], 3):
            lake.raw = f"{FEED_FOLDER}/{folder}/"
            lake.put(f"{number}.csv", f"id,name\n{number},n{number}\n")
            assert [lake.append()["records"] for _ in range(2)] == [1, 0], folder
        lake.compact()
        assert lake.rows() == [{"id": it, "name": f"n{it}"} for it in range(7)]


@pytest.mark.parametrize("release", releases("stand-in"))
def test_a_stand_in_has_its_objects_and_its_open_upload(skysort, isolated, tmp_path, release):
    unpack("stand-in", release, tmp_path)
    command = [os.environ["SKYSORT"], "local-cloud", "--dir", tmp_path, "--latency", "0ms"]
    with running(command, isolated, stdout=subprocess.PIPE) as cloud:
        env = isolated | json.loads(cloud.stdout.readline())["env"]
        s3 = client("s3", env)
        stored = s3.get_object(Bucket="bucket", Key="in/a.csv")
        assert (stored["Body"].read(), stored["Metadata"]) == (b"id\n2\n1\n", {"from": "shop"})
        assert s3.list_objects_v2(Bucket="bucket", Prefix="gone")["KeyCount"] == 0
        versions = [it["VersionId"] for it in s3.list_object_versions(Bucket="versions")["Versions"]]
        bodies = [s3.get_object(Bucket="versions", Key="a", VersionId=it)["Body"].read() for it in versions]
        assert bodies == [b"second", b"first"]
        assert skysort(env, "cat", "s3://bucket/out/").stdout == "id\n1\n2\n"
        skysort(env, "verify", "s3://bucket/out/", "--local")

        (upload,) = s3.list_multipart_uploads(Bucket="bucket")["Uploads"]
        place = {"Bucket": "bucket", "Key": "open", "UploadId": upload["UploadId"]}
        etag = s3.get_object(Bucket="bucket", Key="etag-of-piece")["Body"].read().decode()
        pieces = [{"PartNumber": 1, "ETag": etag}]
        s3.complete_multipart_upload(**place, MultipartUpload={"Parts": pieces})
        assert s3.get_object(Bucket="bucket", Key="open")["Body"].read() == b"piece"


@pytest.mark.parametrize("release", ["0.9.1", "0.10.0", "0.11.0"])
def test_a_table_with_a_stopped_batch_goes_on_with_no_file_taken_twice(stand_in, tmp_path, release):
    lake = Lake(stand_in, tmp_path)
    unpack("table", release, objects := tmp_path / "objects")
    for file in filter(Path.is_file, objects.rglob("*")):
        lake.s3.put_object(Bucket="lake", Key=str(file.relative_to(objects)), Body=file.read_bytes())
    assert lake.append("--drop=note", "--max-bad-rows=1")["input_files"] == 1
    lake.compact_one_partition(66)
    assert lake.append("--drop=note")["input_files"] == 0
    assert lake.rows() == [{"id": it, "shop": 7 + it % 2} for it in range(132)]
    assert lake.s3.list_objects_v2(Bucket="lake", Prefix="web/clicks/_skysort/open-")["KeyCount"] == 0
