"""Sorting through moto on local workers."""

import random

import pytest
from support import KEY_BYTES, RECORD_BYTES, assert_result, client

PART_BYTES = 5 << 20


@pytest.mark.parametrize("checksum_type", [{}, {"ChecksumType": "FULL_OBJECT"}], ids=["composite", "whole"])
def test_input_that_was_uploaded_in_parts(skysort, moto, checksum_type):
    """To a HEAD, moto gives a CRC of the parts' CRCs with nothing to tell it from the whole object's."""
    s3, rng = client("s3", moto), random.Random(1)
    records = [rng.randbytes(RECORD_BYTES) for _ in range(60_000)]
    body, where = b"".join(records), {"Bucket": "data", "Key": "raw/a"}
    s3.create_bucket(Bucket="data")
    where["UploadId"] = s3.create_multipart_upload(**where, ChecksumAlgorithm="CRC32", **checksum_type)["UploadId"]
    parts = [
        {"PartNumber": number, "ETag": s3.upload_part(**where, PartNumber=number, Body=part)["ETag"]}
        for number, part in enumerate([body[:PART_BYTES], body[PART_BYTES:]], 1)
    ]
    s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})

    options = ["--record-size", RECORD_BYTES, "--local", "--workers", 4, "--passes", 2]
    skysort(moto, "sort", "s3://data/raw/", "s3://data/out/", *options)
    assert_result(s3, "data", "out/", b"".join(sorted(records, key=lambda record: record[:KEY_BYTES])))
    skysort(moto, "verify", "s3://data/out/", "--input", "s3://data/raw/", "--local")
    assert "Uploads" not in s3.list_multipart_uploads(Bucket="data")
