"""Open bugs that change a value or lose a commit. Each test is expected to fail."""

import json

import places
import pytest
from lakes import Lake, clicks
from support import expect, known_issue

place = places.place


@known_issue
def test_a_conversion_keeps_a_code_that_is_also_a_word_for_null(place):
    place.put("a.csv", "id,area\n1,7\n2,NA\n3,\n")
    expect(place.table("--by id --to parquet")["area"].null_count == 1)


@known_issue
@pytest.mark.parametrize("members", [[{"s": "\ud83d"}, {"s": "\ufffd"}], [{"fee": 1}, {"Fee": 1}]])
def test_a_conversion_keeps_records_apart_that_differ(place, members):
    place.put("a.jsonl", [{"id": 1} | it for it in members])
    first, second = place.table("--by id --to parquet").to_pylist()
    expect(first != second)


@known_issue
def test_a_commit_outlasts_a_writer_that_copies_its_version_into_place(stand_in, tmp_path):
    lake = Lake(stand_in, tmp_path)
    lake.put("a.jsonl", clicks(0))
    lake.append()
    version = "web/clicks/metadata/v{}.metadata.json".format
    theirs = json.load(lake.s3.get_object(Bucket=lake.bucket, Key=version(1))["Body"])
    lake.put("b.jsonl", clicks(40))
    lake.append()
    assert lake.ids() == list(range(80))
    theirs["properties"]["comment"] = "set by another writer"
    lake.s3.put_object(Bucket=lake.bucket, Key=version(2), Body=json.dumps(theirs).encode())
    expect(lake.ids() == list(range(80)))
