"""However late a worker's request arrives, it puts no file beside a result."""

import json
import re
import threading
import uuid
from urllib.parse import unquote_to_bytes

import pytest
from killing import deliver, kill_at
from support import assert_result, client, expect, known_issue, serving, upload_records


def landing(name):
    """The request that makes an object of that name: a PUT of it, or the completion of its upload."""
    return rf"PUT .*{name}[^?]*$|POST .*{name}.*uploadId"


class Job:
    def __init__(self, env):
        self.env, self.s3, self.bucket = env, client("s3", env), f"late-{uuid.uuid4().hex}"
        region = env["AWS_REGION"]
        where = {} if region == "us-east-1" else {"CreateBucketConfiguration": {"LocationConstraint": region}}
        self.s3.create_bucket(Bucket=self.bucket, **where)
        self.output = f"s3://{self.bucket}/out/"
        self.sort = ["sort", f"s3://{self.bucket}/in/", self.output, "--local", "--workers=2"]

    def names(self, pattern=""):
        listed = self.s3.list_objects_v2(Bucket=self.bucket, Prefix="out/").get("Contents", [])
        return [it["Key"] for it in listed if re.search(pattern, it["Key"])]

    def uploads(self):
        listed = self.s3.list_multipart_uploads(Bucket=self.bucket).get("Uploads", [])
        # Without a key, MinIO lists those of other buckets too.
        named = (self.s3.list_multipart_uploads(Bucket=self.bucket, Prefix=it["Key"]) for it in listed)
        return [it["Key"] for listing in named for it in listing.get("Uploads", [])]


@pytest.fixture(params=["stand_in", "minio", "moto"])
def job(request):
    return Job(request.getfixturevalue(request.param))


@pytest.mark.parametrize("ending", ["cancelled", "committed and emptied", "emptied"])
@pytest.mark.parametrize(("name", "options"), [("/part-", []), ("/part-", ["--partition-by=k"]), ("/_rejected/", [])])
def test_a_late_file_does_not_land(skysort, job, name, options, ending):
    job.s3.put_object(Bucket=job.bucket, Key="in/a.csv", Body="n,k\n2,a é+\nx,b\n1,a é+\n")
    sort = [*job.sort, "--by=n:number", "--max-bad-rows=1", *options]
    late = kill_at(landing(name), job.env, *sort)
    if ending == "cancelled":
        skysort(job.env, "cancel", job.output)
    else:
        if ending != "emptied":
            skysort(job.env, *sort)
        for key in job.names():
            job.s3.delete_object(Bucket=job.bucket, Key=key)
        if ending == "emptied":
            skysort(job.env, *sort)
    before = job.names()
    assert not job.uploads()
    deliver(late, job.env)
    assert job.names() == before


@pytest.mark.parametrize("store", ["stand_in", "minio"])
def test_nor_does_one_whose_name_xml_cannot_carry(skysort, request, store):
    job = Job(request.getfixturevalue(store))
    job.s3.put_object(Bucket=job.bucket, Key="in/a.csv", Body="n,k\n2,a\ufffe\n1,a\ufffe\n")
    sort = [*job.sort, "--by=n", "--partition-by=k", "--patience=5s"]
    late = kill_at(landing("/part-"), job.env, *sort)
    skysort(job.env, "cancel", job.output)
    assert deliver(late, job.env) == 404
    skysort(job.env, *sort, "--restart")
    skysort(job.env, "verify", job.output, "--local")


def test_nor_does_one_whose_name_is_listed_without_its_encoding(skysort, stand_in):
    job = Job(stand_in)
    job.s3.put_object(Bucket=job.bucket, Key="in/a.csv", Body="n,k\n1,New York\n")
    late = kill_at(landing("/part-"), stand_in, *job.sort, "--by=n", "--partition-by=k")

    def as_seaweed(exchange):
        def decode(body):
            return re.sub(rb"<Key>.*?</Key>", lambda key: unquote_to_bytes(key[0]), body).ljust(len(body))

        exchange.forward(stand_in["AWS_ENDPOINT_URL"], change=decode if "?uploads" in exchange.path else bytes)

    with serving(as_seaweed) as url:
        skysort(stand_in | {"AWS_ENDPOINT_URL": url}, "cancel", job.output)
    assert deliver(late, stand_in) == 404


@pytest.mark.parametrize("name", ["/part-", "/_rejected/"])
def test_a_file_that_lands_as_the_next_job_revokes_it_stops_that_job(skysort, stand_in, name):
    job = Job(stand_in)
    job.s3.put_object(Bucket=job.bucket, Key="in/a.csv", Body="n,k\n2,a\nx,b\n1,a\n")
    sort = [*job.sort, "--by=n:number", "--max-bad-rows=1"]
    late = kill_at(landing(name), stand_in, *sort, "--partition-by=k")
    for key in job.names():
        job.s3.delete_object(Bucket=job.bucket, Key=key)

    def answer(exchange):
        if exchange.command == "DELETE" and exchange.path.startswith(late.path.split("?")[0]):
            deliver(late, stand_in)
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        assert name in skysort(stand_in | {"AWS_ENDPOINT_URL": url}, *sort, status=1).stderr


def test_a_superseded_edition_does_not_come_back(skysort, job):
    expected = upload_records(job.s3, job.bucket, ["in/a"], 1000)
    late = kill_at(landing("/part-"), job.env, *job.sort)
    job.s3.put_object(Bucket=job.bucket, Key=re.search(r"out/part-[^?]*", late.path)[0], Body=b"damaged")
    skysort(job.env, *job.sort)
    deliver(late, job.env)
    parts = [job.s3.get_object(Bucket=job.bucket, Key=key)["Body"].read() for key in job.names("/part-")]
    assert (len(b"".join(parts)), b"".join(parts) == expected) == (len(expected), True)


def forget_uploads(exchange, store):
    """Answers as MinIO does after a restart: it lists earlier uploads only by their keys."""
    is_bare = "uploads" in exchange.path and "prefix=" not in exchange.path
    forgotten = rb"<Upload>.*</Upload>" if is_bare else rb"^$"
    exchange.forward(store, change=lambda body: re.sub(forgotten, lambda found: b" " * len(found[0]), body))


@pytest.mark.parametrize(
    ("is_cancelled", "name", "options"),
    [
        (True, "/part-", []),
        (False, "/part-", []),
        (True, "/part-", ["--partition-by=k"]),
        (True, "/_rejected/", []),
    ],
)
def test_nor_does_a_part_whose_upload_minio_has_forgotten(skysort, minio, is_cancelled, name, options):
    job = Job(minio)
    job.s3.put_object(Bucket=job.bucket, Key="in/a.csv", Body="n,k\n2,a\nx,b\n1,a\n")
    sort = [*job.sort, "--by=n:number", "--max-bad-rows=1", *options]
    late = kill_at(landing(name), minio, *sort)
    if not is_cancelled:
        job.s3.put_object(Bucket=job.bucket, Key=re.search(r"out/part-[^?]*", late.path)[0], Body=b"damaged")
    with serving(lambda exchange: forget_uploads(exchange, minio["AWS_ENDPOINT_URL"])) as url:
        skysort(minio | {"AWS_ENDPOINT_URL": url}, *(["cancel", job.output] if is_cancelled else sort))
    before = job.names()
    deliver(late, minio)
    assert job.names() == before
    assert not job.names("/_work/")


def test_nor_does_a_repair(skysort, minio):
    job = Job(minio)
    upload_records(job.s3, job.bucket, ["in/a"], 1000)
    first = kill_at(landing("/part-"), minio, *job.sort)
    job.s3.put_object(Bucket=job.bucket, Key=re.search(r"out/part-[^?]*", first.path)[0], Body=b"damaged")
    late = kill_at(landing(r"/part-\w+-\d+-"), minio, *job.sort)
    job.s3.delete_object(Bucket=job.bucket, Key=job.names("/part-")[0])
    with serving(lambda exchange: forget_uploads(exchange, minio["AWS_ENDPOINT_URL"])) as url:
        skysort(minio | {"AWS_ENDPOINT_URL": url}, "cancel", job.output)
    deliver(late, minio)
    assert not job.names("/part-")


def leave_a_damaged_part(job):
    """It has no receipt, and is too large for a driver to read. Returns what the result should be."""
    expected = upload_records(job.s3, job.bucket, ["in/a"], 2000)
    faults = {"Bucket": "local-cloud-control", "Key": "faults"}
    job.s3.put_object(**faults, Body="--corrupt-object 100% --damage-keys part-")
    assert deliver(kill_at(landing("/part-"), job.env, *job.sort), job.env) == 200
    job.s3.put_object(**faults, Body="")
    return expected


def test_damage_from_before_the_commit_does_not_mislead_a_later_repair(skysort, stand_in):
    job = Job(stand_in)
    expected = leave_a_damaged_part(job)
    kill_at(r"PUT .*/_SUCCESS", stand_in, *job.sort)
    job.s3.delete_object(Bucket=job.bucket, Key=job.names(r"/part-\w+-\d+-1\.")[0])
    kill_at(landing("/part-"), stand_in, *job.sort)
    skysort(stand_in, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)


def test_damage_that_has_been_repaired_is_not_repaired_by_the_next_driver_too(skysort, stand_in):
    job, edition, uploads = Job(stand_in), r"/part-\w+-\d+-1\.", []
    expected = leave_a_damaged_part(job)
    kill_at("GET .*" + edition, stand_in, *job.sort)

    def note(exchange):
        if exchange.command == "PUT" and "/part-" in exchange.path:
            uploads.append(exchange.path)
        exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(note) as url:
        skysort(stand_in | {"AWS_ENDPOINT_URL": url}, *job.sort)
    assert not uploads
    assert_result(job.s3, job.bucket, "out/", expected)


def test_a_part_does_not_wait_for_the_deletion_of_its_note(skysort, minio):
    job, refused, decided = Job(minio), [], []
    expected = upload_records(job.s3, job.bucket, ["in/a"], 1000)

    def answer(exchange):
        if exchange.command == "PUT" and ".outcome." in exchange.path:
            decided.append(exchange.path)
        if not decided and "?delete" in exchange.path and b"/uploads/" in exchange.body:
            refused.append(exchange.body)
            return exchange.reply(503, b"<Error><Code>SlowDown</Code></Error>")
        return exchange.forward(minio["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        skysort(minio | {"AWS_ENDPOINT_URL": url}, *job.sort)
    # The pauses between tries allow no more in the second that a note gets.
    assert 0 < max(map(refused.count, refused), default=0) < 15
    assert_result(job.s3, job.bucket, "out/", expected)
    assert not job.names("/_work/")


def refusing(pattern, status, code, env):
    def answer(exchange):
        if re.match(pattern, f"{exchange.command} {exchange.path}"):
            exchange.reply(status, f"<Error><Code>{code}</Code></Error>".encode())
        else:
            exchange.forward(env["AWS_ENDPOINT_URL"])

    return serving(answer)


UNREVOCABLE = [
    (r"DELETE .*uploadId", 403, "AccessDenied", "s3:AbortMultipartUpload"),
    (r"DELETE .*uploadId", 501, "NotImplemented", "NotImplemented"),
    (r"GET .*\?uploads", 403, "AccessDenied", "s3:ListBucketMultipartUploads"),
    (r"GET .*\?uploads", 404, "NoSuchUpload", "404"),
]


@pytest.mark.parametrize(("refused", "status", "code", "cause"), UNREVOCABLE)
def test_no_job_begins_whose_uploads_could_not_be_revoked(skysort, job, refused, status, code, cause):
    upload_records(job.s3, job.bucket, ["in/a"], 1000)
    with refusing(refused, status, code, job.env) as url:
        told = skysort(job.env | {"AWS_ENDPOINT_URL": url}, *job.sort, "--patience=3s", status=1).stderr
    assert cause in told and "list and abort them" in told
    assert not job.names() and not job.uploads()


@pytest.mark.parametrize(
    ("refused", "status", "code", "cause"), [*UNREVOCABLE, (r"GET .*\?uploads", 500, "InternalError", "InternalError")]
)
@pytest.mark.parametrize("is_cancelled", [True, False])
def test_nor_is_one_ended_or_resumed(skysort, job, stand_in, is_cancelled, refused, status, code, cause):
    expected = upload_records(job.s3, job.bucket, ["in/a"], 1000)
    late = kill_at(landing("/part-"), job.env, *job.sort)
    command = ["cancel", job.output] if is_cancelled else job.sort
    with refusing(refused, status, code, job.env) as url:
        assert cause in skysort(job.env | {"AWS_ENDPOINT_URL": url}, *command, "--patience=3s", status=1).stderr
    assert not job.names("/part-")
    skysort(job.env, *command)
    # MinIO and moto look at the condition first, and moto fails on an upload that it does not know.
    assert deliver(late, job.env) in ([404] if job.env == stand_in else [404, 412, 500])
    if is_cancelled:
        assert not job.names("/part-|/_work/")
        skysort(job.env, *job.sort, "--restart")
    assert_result(job.s3, job.bucket, "out/", expected)


@pytest.mark.parametrize(
    ("refused", "status", "code"),
    [(r"POST .*/part-.*uploadId", 501, "NotImplemented"), (r"POST .*/part-.*\?uploads", 400, "InvalidRequest")],
)
def test_a_store_that_refuses_a_parts_upload_gets_no_plain_write_of_it(skysort, stand_in, refused, status, code):
    job = Job(stand_in)
    expected = upload_records(job.s3, job.bucket, ["in/a"], 1000)
    with refusing(refused, status, code, stand_in) as url:
        told = skysort(stand_in | {"AWS_ENDPOINT_URL": url}, *job.sort, status=1).stderr
    assert code in told and "multipart uploads" in told
    assert not job.names("/part-") and not job.uploads()
    skysort(stand_in, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)


# No upload can have a name that is too long, so that answer is no failure.
@pytest.mark.parametrize(("code", "status"), [("InvalidRequest", 1), ("KeyTooLongError", 0)])
def test_an_upload_that_cannot_be_aborted_does_not_keep_the_others_open(skysort, stand_in, code, status):
    job = Job(stand_in)
    upload_records(job.s3, job.bucket, ["in/a"], 1000)
    late = kill_at(landing("/part-"), stand_in, *job.sort)
    stem = re.search(r"out/part-\w+-", late.path)[0]
    for cell in range(1, 1100):
        job.s3.create_multipart_upload(Bucket=job.bucket, Key=f"{stem}{cell:08}.dat")
    with refusing(r"DELETE .*/part-\w+-00000001", 400, code, stand_in) as url:
        told = skysort(stand_in | {"AWS_ENDPOINT_URL": url}, "cancel", job.output, status=status).stderr
    assert (f"{stem}00000001.dat" in told) == bool(status)
    assert job.uploads() == [f"{stem}00000001.dat"]


def put_again(s3, where, sound):
    s3.put_object(**where, Body=sound["Body"].read(), Metadata=sound["Metadata"])


def upload_again(s3, where, sound):
    upload = where | {"UploadId": s3.create_multipart_upload(**where, Metadata=sound["Metadata"])["UploadId"]}
    etag = s3.upload_part(**upload, PartNumber=1, Body=sound["Body"].read())["ETag"]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})


@pytest.mark.parametrize("store_again", [put_again, pytest.param(upload_again, marks=known_issue)])
def test_a_part_that_is_put_again_just_after_its_check_is_checked_again(skysort, stand_in, store_again):
    job, harmed, dates, harming = Job(stand_in), [], {}, threading.Lock()
    expected = upload_records(job.s3, job.bucket, ["in/a"], 1000)

    def set_faults(faults):
        job.s3.put_object(Bucket="local-cloud-control", Key="faults", Body=faults)

    def keep_dates(body):
        """However slow the machine is, both writes are dated within one second."""
        entry = rb"(<Key>[^<]*part-[^<]*</Key>)(.*?<LastModified>)([^<]*)"
        return re.sub(entry, lambda it: it[1] + it[2] + dates.setdefault(it[1], it[3]), body)

    def answer(exchange):
        if exchange.command == "PUT" and ".outcome." in exchange.path:
            # A driver that is kept waiting sends it again.
            with harming:
                if not harmed:
                    harmed.append({"Bucket": job.bucket, "Key": job.names("/part-")[0]})
                    sound = job.s3.get_object(**harmed[0])
                    set_faults("--corrupt-object 100% --damage-keys part-")
                    store_again(job.s3, harmed[0], sound)
                    set_faults("")
        exchange.forward(stand_in["AWS_ENDPOINT_URL"], change=keep_dates)

    with serving(answer) as url:
        skysort(stand_in | {"AWS_ENDPOINT_URL": url}, *job.sort)
    assert harmed
    expect(job.s3.get_object(**harmed[0])["Body"].read() == expected)
    assert_result(job.s3, job.bucket, "out/", expected)


def test_a_sort_that_was_killed_as_it_claimed_its_output_does_not_commit_beside_strangers(skysort, stand_in):
    job = Job(stand_in)
    expected = upload_records(job.s3, job.bucket, ["in/a"], 1000)
    claim = kill_at(r"PUT .*\.job\.json", stand_in, *job.sort)
    stranger = {"Bucket": job.bucket, "Key": "out/theirs.csv"}
    job.s3.put_object(**stranger, Body=b"a\n")
    assert deliver(claim, stand_in) == 200
    for command in (job.sort, ["resume", job.output, "--local"]):
        assert "theirs.csv" in skysort(stand_in, *command, status=1).stderr
    job.s3.delete_object(**stranger)
    skysort(stand_in, *job.sort)
    assert_result(job.s3, job.bucket, "out/", expected)


@pytest.mark.parametrize(
    "default", [{"SSEAlgorithm": "AES256"}, {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": "dummy"}]
)
def test_uploads_pass_a_policy_of_minio_that_demands_an_encryption_header(skysort, minio, default):
    job = Job(minio)
    expected = upload_records(job.s3, job.bucket, ["in/a"], 1000)
    rules = {"Rules": [{"ApplyServerSideEncryptionByDefault": default}]}
    job.s3.put_bucket_encryption(Bucket=job.bucket, ServerSideEncryptionConfiguration=rules)
    everywhere, unnamed = ["arn:aws:s3:::*"], {"Null": {"s3:x-amz-server-side-encryption": "true"}}
    statements = [
        {"Effect": "Allow", "Action": ["s3:*"], "Resource": everywhere},
        {"Effect": "Deny", "Action": ["s3:PutObject"], "Resource": everywhere, "Condition": unnamed},
    ]
    policy = json.dumps({"Version": "2012-10-17", "Statement": statements})
    role = client("sts", minio).assume_role(RoleArn="arn:x:x:x:x:x:dummydummy", RoleSessionName="test", Policy=policy)
    names = {
        "AWS_ACCESS_KEY_ID": "AccessKeyId",
        "AWS_SECRET_ACCESS_KEY": "SecretAccessKey",
        "AWS_SESSION_TOKEN": "SessionToken",
    }
    told = skysort(minio | {name: role["Credentials"][it] for name, it in names.items()}, *job.sort).stderr
    assert "multipart" not in told
    assert_result(job.s3, job.bucket, "out/", expected)
