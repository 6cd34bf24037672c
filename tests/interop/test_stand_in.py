"""AWS's own clients work against the stand-in cloud unchanged."""

import contextlib
import json
import os
import random
import re
import select
import socket
import subprocess
from urllib.parse import urlsplit

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from support import assert_result, client, expect, free_port, known_issue, running, serving, upload_records


def test_boto3_conditions_ranges_pages_and_bulk_delete(stand_in):
    s3, where = client("s3", stand_in), {"Bucket": "boto", "Key": "a b+é"}
    s3.create_bucket(Bucket="boto")
    tag = s3.put_object(**where, Body=b"0123456789", IfNoneMatch="*")["ETag"]
    with pytest.raises(ClientError, match="PreconditionFailed"):
        s3.put_object(**where, Body=b"second", IfNoneMatch="*")
    with pytest.raises(ClientError, match="PreconditionFailed"):
        s3.get_object(**where, IfMatch='"other"')
    tail = s3.get_object(**where, Range="bytes=7-99", IfMatch=tag)
    assert (tail["ContentRange"], tail["Body"].read()) == ("bytes 7-9/10", b"789")

    keys = [where["Key"], *(f"many/{number:02}" for number in range(25))]
    for key in keys[1:]:
        s3.put_object(Bucket="boto", Key=key, Body=b"")
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket="boto", PaginationConfig={"PageSize": 10})
    assert [entry["Key"] for page in pages for entry in page["Contents"]] == keys
    s3.delete_objects(Bucket="boto", Delete={"Objects": [{"Key": key} for key in keys]})
    assert s3.list_objects_v2(Bucket="boto")["KeyCount"] == 0
    with pytest.raises(ClientError, match="SignatureDoesNotMatch"):
        client("s3", stand_in | {"AWS_SECRET_ACCESS_KEY": "wrong"}).list_buckets()


def test_the_aws_cli_copies_in_parts_and_reads_the_function(stand_in, tmp_path):
    def aws(*arguments):
        return subprocess.run(
            ["aws", *arguments], env=stand_in, cwd=tmp_path, check=True, stdout=subprocess.PIPE
        ).stdout

    data = random.Random(1).randbytes(20 << 20)
    (tmp_path / "up").write_bytes(data)
    aws("s3", "mb", "s3://cli")
    aws("s3", "cp", "up", "s3://cli/folder/large")
    aws("s3", "sync", "s3://cli/folder/", "down")
    same = (tmp_path / "down/large").read_bytes() == data
    assert same
    aws("s3", "rb", "--force", "s3://cli")
    assert b"cli" not in aws("s3", "ls")
    assert json.loads(aws("lambda", "get-function-configuration", "--function-name", "skysort"))["MemorySize"] == 2048


def test_boto3_supplies_the_input_and_reads_the_result(skysort, stand_in):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="job")
    expected = upload_records(s3, "job", ["raw/a", "raw/b//c"], 20_000)
    skysort(stand_in, "sort", "s3://job/raw/", "s3://job/sorted/", "--passes", 2)
    assert_result(s3, "job", "sorted/", expected)


@pytest.mark.parametrize("stand_in", [["--tls"]], indirect=True)
def test_tls_through_a_proxy(skysort, stand_in):
    cloud, tunnels = urlsplit(stand_in["AWS_ENDPOINT_URL"]), []

    def tunnel(exchange):
        tunnels.append((exchange.command, exchange.path))
        with socket.create_connection((cloud.hostname, cloud.port)) as upstream:
            exchange.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            other_end = {upstream: exchange.connection, exchange.connection: upstream}
            while data := (ready := select.select(other_end, [], [])[0][0]).recv(1 << 16):
                other_end[ready].sendall(data)

    s3 = client("s3", stand_in, verify=stand_in["AWS_CA_BUNDLE"])
    s3.create_bucket(Bucket="job")
    expected = upload_records(s3, "job", ["raw/a"], 20_000)
    command = ["sort", "s3://job/raw/", "s3://job/sorted/"]
    with serving(tunnel) as proxy:
        env = stand_in | {"HTTPS_PROXY": proxy}
        assert (
            "certificate" in skysort({k: v for k, v in env.items() if k != "AWS_CA_BUNDLE"}, *command, status=1).stderr
        )
        skysort(env, *command)
    assert set(tunnels) == {("CONNECT", cloud.netloc)}
    assert_result(s3, "job", "sorted/", expected)
    # The proxy is gone, so this passes only if it is skipped.
    skysort(env | {"NO_PROXY": cloud.hostname}, "verify", "s3://job/sorted/")


@pytest.mark.parametrize("denials", [2, 8])
def test_passing_denials_neither_stop_a_job_nor_change_its_encryption(skysort, stand_in, denials):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="plain")
    expected = upload_records(s3, "plain", ["in/a"], 1000)
    left = list(range(denials))

    def deny_the_first_uploads(exchange):
        if exchange.command == "PUT" and "/part-" in exchange.path and left:
            left.pop()
            return exchange.reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        return exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(deny_the_first_uploads) as url:
        skysort(stand_in | {"AWS_ENDPOINT_URL": url}, "sort", "s3://plain/in/", "s3://plain/out/", "--local")
    assert not left
    assert_result(s3, "plain", "out/", expected)
    keys = [it["Key"] for it in s3.list_objects_v2(Bucket="plain")["Contents"]]
    assert {s3.head_object(Bucket="plain", Key=key)["ServerSideEncryption"] for key in keys} == {"AES256"}


def test_a_user_who_may_not_invoke_drivers_drives_the_job(skysort, stand_in):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="narrow")
    s3.put_object(Bucket="narrow", Key="in/a.csv", Body=b"k\n2\n1\n")

    def deny_drivers(exchange):
        if "skysort-driver" in exchange.path:
            return exchange.reply(403, b'{"__type": "AccessDeniedException", "message": "no"}')
        return exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(deny_drivers) as url:
        done = skysort(stand_in | {"AWS_ENDPOINT_URL": url}, "sort", "s3://narrow/in/", "s3://narrow/out/", "--by", "k")
    assert "the driver runs on this machine" in done.stderr
    assert skysort(stand_in, "cat", "s3://narrow/out/").stdout == "k\n1\n2\n"


@known_issue
def test_a_table_whose_log_may_not_be_seen_is_refused(skysort, stand_in):
    s3 = client("s3", stand_in)
    s3.create_bucket(Bucket="lake")
    files = {"_delta_log/0.json": b"{}", "dt=1/replaced.csv": b"k\n1\n2\n", "dt=1/current.csv": b"k\n1\n"}
    for name, body in files.items():
        s3.put_object(Bucket="lake", Key=f"t/{name}", Body=body)
    sort = ["sort", "s3://lake/t/dt=1/", "s3://lake/out/", "--by", "k", "--local"]
    assert "Delta Lake" in skysort(stand_in, *sort, status=1).stderr

    def hide_the_log(exchange):
        if "_delta_log" in exchange.path:
            return exchange.reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        return exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(hide_the_log) as url:
        env = stand_in | {"AWS_ENDPOINT_URL": url}
        done = subprocess.run([os.environ["SKYSORT"], *sort], env=env, capture_output=True, text=True, timeout=300)
    expect(done.returncode != 0)


def test_a_fleet_that_cannot_print_still_elects_a_leader(isolated, tmp_path):
    addresses = set()
    while len(addresses) < 3:
        addresses.add(f"127.0.0.1:{free_port()}")
    (tmp_path / "list").write_text("".join(f"{address} store\n" for address in addresses))
    (tmp_path / "secret").write_text("a secret of the fleet")
    command = [os.environ["SKYSORT"], "local-cloud", "--fleet", "list", "--secret-file", "secret"]
    with contextlib.ExitStack() as stack:
        streams = {"stdout": subprocess.PIPE, "stderr": stack.enter_context(open("/dev/full", "w"))}
        for number, address in enumerate(addresses):
            member = [*command, "--listen", address, "--dir", str(number)]
            cloud = stack.enter_context(running(member, isolated, cwd=tmp_path, **streams))
            env = isolated | json.loads(cloud.stdout.readline())["env"]
        # Each try waits 10 s for a leader.
        patient = Config(retries={"max_attempts": 6})
        s3 = client("s3", env, config=patient)
        s3.put_object(Bucket="skysort-scratch-0", Key="key", Body=b"kept")
        assert s3.get_object(Bucket="skysort-scratch-0", Key="key")["Body"].read() == b"kept"


def test_one_machine_acknowledges_a_write_only_once_it_is_on_the_disk(isolated, tmp_path):
    trace, objects = tmp_path / "trace", tmp_path / "cloud"
    tracer = ["strace", "-f", "-y", "-qq", "-e", "trace=fsync,fdatasync,write,writev,sendto", "-o", trace]
    command = [os.environ["SKYSORT"], "local-cloud", "--dir", objects, "--bucket", "kept"]
    with running([*tracer, *command], isolated, stdout=subprocess.PIPE) as cloud:
        s3 = client("s3", isolated | json.loads(cloud.stdout.readline())["env"])
        s3.put_object(Bucket="kept", Key="key", Body=b"a mark in the trace")
        # The first answer is in the trace by the time of the second.
        s3.head_object(Bucket="kept", Key="key")
    before_answer, answer, _ = trace.read_text().partition("a mark in the trace")[2].partition("HTTP/1.1 200")
    assert answer
    (blob,) = (path for path in (objects / "blobs").iterdir() if path.read_bytes() == b"a mark in the trace")
    synced = re.findall(r"sync\(\d+<([^>]*)>", before_answer)
    assert synced[:3] == [str(blob), str(blob.parent), str(objects / "journal.jsonl")]
