"""The stand-in store's conformance suite passes on MinIO too, so it tests S3 and not just the stand-in."""

import os
import re
import subprocess

# Where MinIO departs from S3's documentation. The suite says how.
DEPARTURES = ["if_match_does_not_create", "a_download_outlives_its_object"]


def test_the_conformance_suite_on_minio(minio):
    server = ",".join(minio[name] for name in ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"])
    skips = [f"--skip={name}" for name in ["::tls", "::fleet", *DEPARTURES]]
    command = ["cargo", "test", "--workspace", "--locked", "--test", "store", "--", "conformance", *skips]
    done = subprocess.run(command, env=os.environ | {"S3_CONFORMANCE": server}, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert re.search("ok. [1-9][0-9]* passed", done.stdout), done.stdout
