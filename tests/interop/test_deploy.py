"""`deploy` and `undeploy` against moto."""

import itertools
import json
import os
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from support import REGION, client, expect, known_issue, serving

ROLE = f"skysort-worker-{REGION}"
DRIVER_ROLE = f"skysort-driver-{REGION}"
# moto tells of no quota, so there are no extra functions unless they are asked for.
DEPLOYMENT = ["skysort", "skysort-driver", DRIVER_ROLE, ROLE]
LOCATIONS = ["--input", "s3://data/raw/", "--output", "s3://data/sorted/"]


@pytest.fixture
def deploy(skysort, worker, moto):
    client("s3", moto).create_bucket(Bucket="data")

    def run(*arguments, env=moto, binary=worker, status=0):
        return skysort(env, "deploy", "--worker-binary", binary, *arguments, status=status)

    return run


def contents(env):
    functions = client("lambda", env).list_functions()["Functions"]
    roles = client("iam", env).list_roles()["Roles"]
    return sorted(it["FunctionName"] for it in functions) + sorted(it["RoleName"] for it in roles)


def grants(env, role):
    """Each action that the role is allowed, with each of its resources."""
    policy = client("iam", env).get_role_policy(RoleName=role, PolicyName="skysort-locations")["PolicyDocument"]
    statements = [it for it in policy["Statement"] if it["Effect"] == "Allow"]
    return {pair for it in statements for pair in itertools.product(it["Action"], it["Resource"])}


def allowed(env, action):
    return {arn.removeprefix("arn:aws:s3:::") for it, arn in grants(env, ROLE) if it == action and arn.endswith("/*")}


def foreign_role(env, name):
    trust = {"Effect": "Allow", "Principal": {"Service": "lambda.amazonaws.com"}, "Action": "sts:AssumeRole"}
    document = json.dumps({"Version": "2012-10-17", "Statement": [trust]})
    return client("iam", env).create_role(RoleName=name, AssumeRolePolicyDocument=document)["Role"]["Arn"]


def test_deploy_repeat_update_and_undeploy(deploy, skysort, moto):
    functions = client("lambda", moto)
    foreign_role(moto, "bystander")

    assert "create the function" in deploy(*LOCATIONS, "--dry-run").stdout
    assert contents(moto) == ["bystander"]

    deploy(*LOCATIONS)
    function = functions.get_function_configuration(FunctionName="skysort")
    assert (function["Runtime"], function["MemorySize"], function["Timeout"]) == ("provided.al2023", 2048, 900)
    events = functions.get_function_event_invoke_config(FunctionName="skysort")
    assert (events["MaximumRetryAttempts"], events["MaximumEventAgeInSeconds"]) == (0, 60)
    assert allowed(moto, "s3:GetObject") == {"data/raw/*", "data/sorted/*"}
    assert allowed(moto, "s3:PutObject") == allowed(moto, "s3:DeleteObject") == {"data/sorted/*"}

    assert "up to date" in deploy(*LOCATIONS).stdout
    assert "up to date" in deploy().stdout

    deploy("--output", "s3://data/größer 100%/", "--memory", "3GiB")
    assert functions.get_function_configuration(FunctionName="skysort")["MemorySize"] == 3072
    assert allowed(moto, "s3:PutObject") == {"data/sorted/*", "data/größer 100%/*"}

    deploy("--output", "s3://data/only/", "--replace")
    assert functions.get_function_configuration(FunctionName="skysort")["MemorySize"] == 3072
    assert allowed(moto, "s3:GetObject") == {"data/only/*"}

    skysort(moto, "undeploy", "--dry-run")
    assert sorted(contents(moto)) == sorted(["bystander", *DEPLOYMENT])
    skysort(moto, "undeploy")
    skysort(moto, "undeploy")
    assert contents(moto) == ["bystander"]
    assert [bucket["Name"] for bucket in client("s3", moto).list_buckets()["Buckets"]] == ["data"]


def test_a_given_role_is_used_and_kept_while_the_code_changes(deploy, skysort, worker, moto, tmp_path):
    def deployed():
        return client("lambda", moto).get_function_configuration(FunctionName="skysort")

    arn = foreign_role(moto, "from-the-admin")
    deploy("--role", arn)
    first = deployed()
    rebuilt = tmp_path / "worker"
    rebuilt.write_bytes(Path(worker).read_bytes() + b"\0")
    deploy(binary=rebuilt)
    assert deployed()["Role"] == arn
    assert deployed()["CodeSha256"] != first["CodeSha256"]
    skysort(moto, "undeploy")
    assert contents(moto) == ["from-the-admin"]


def test_what_others_made_is_left_alone(deploy, skysort, moto):
    arn = foreign_role(moto, ROLE)
    assert "not made by skysort" in deploy(*LOCATIONS, status=1).stderr
    client("lambda", moto).create_function(
        FunctionName="theirs", Role=arn, Runtime="provided.al2023", Handler="x", Code={"ZipFile": b"zip"}
    )
    for function in ["skysort", "theirs"]:
        assert "not made by skysort" in skysort(moto, "undeploy", "--function", function, status=1).stderr
    assert contents(moto) == ["theirs", ROLE]


def test_bad_requests_change_nothing(deploy, worker, moto, tmp_path):
    far = client("s3", moto | {"AWS_REGION": "eu-west-1"})
    far.create_bucket(Bucket="far", CreateBucketConfiguration={"LocationConstraint": "eu-west-1"})
    binary = Path(worker).read_bytes()
    old = tmp_path / "old"
    at = binary.index(b"skysort-worker-version:") + len(b"skysort-worker-version:")
    old.write_bytes(binary[:at] + b"9" + binary[at + 1 :])
    other_architecture = "arm64" if os.uname().machine == "x86_64" else "x86_64"

    assert "--output" in deploy(status=1).stderr
    assert "name where the workers may write" in deploy("--input", "s3://data/raw/", status=1).stderr
    assert "absent does not exist" in deploy("--output", "s3://absent/", status=1).stderr
    assert "a TB in transfer" in deploy("--output", "s3://far/", status=1).stderr
    assert "not a 64-bit Linux executable" in deploy(*LOCATIONS, binary=__file__, status=1).stderr
    assert "cannot be the worker" in deploy(*LOCATIONS, binary=shutil.which("true"), status=1).stderr
    assert "it is version 9" in deploy(*LOCATIONS, binary=old, status=1).stderr
    assert f"not {other_architecture}" in deploy(*LOCATIONS, "--arch", other_architecture, status=1).stderr
    assert "s3://bucket/prefix/" in deploy("--output", "/tmp/out", status=2).stderr
    assert contents(moto) == []


def test_a_denied_deploy_names_the_permission_and_the_next_waits_for_the_role(deploy, moto):
    not_yet = (400, "InvalidParameterValueException", "The role defined for the function cannot be assumed by Lambda.")
    refusals = [(403, "AccessDeniedException", "no"), not_yet, not_yet]

    def refuse_creation(exchange):
        if exchange.command != "POST" or not exchange.path.rstrip("/").endswith("/functions") or not refusals:
            return exchange.forward(moto["AWS_ENDPOINT_URL"])
        status, code, message = refusals.pop(0)
        return exchange.reply(status, {"message": message}, [("x-amzn-ErrorType", code)])

    with serving(refuse_creation) as url:
        env = moto | {"AWS_ENDPOINT_URL_LAMBDA": url}
        assert "lambda:CreateFunction" in deploy(*LOCATIONS, env=env, status=1).stderr
        deploy(*LOCATIONS, env=env)
    assert not refusals
    assert contents(moto) == DEPLOYMENT


def sizes(env, name="skysort"):
    """Each alias's memory and code."""
    functions = client("lambda", env)
    found = {}
    for alias in functions.list_aliases(FunctionName=name)["Aliases"]:
        version = functions.get_function(FunctionName=name, Qualifier=alias["FunctionVersion"])["Configuration"]
        found[alias["Name"]] = (version["MemorySize"], version["CodeSha256"])
    return found


def variables(env):
    return client("lambda", env).get_function_configuration(FunctionName="skysort")["Environment"]["Variables"]


def buckets(env):
    return sorted(bucket["Name"] for bucket in client("s3", env).list_buckets()["Buckets"])


def refusing(moto, is_refused):
    """A server that stands for Lambda, and denies some requests."""

    def answer(exchange):
        if is_refused(exchange):
            return exchange.reply(403, {"message": "no"}, [("x-amzn-ErrorType", "AccessDeniedException")])
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    return serving(answer)


def test_smaller_sizes_follow_the_function(deploy, worker, moto, tmp_path):
    functions = client("lambda", moto)

    def assert_sizes(memory, offered):
        function = functions.get_function_configuration(FunctionName="skysort")
        assert function["MemorySize"] == memory
        assert sizes(moto) == {f"mib-{mib}": (mib, function["CodeSha256"]) for mib in offered}
        assert variables(moto)["SKYSORT_SIZES"] == ",".join(map(str, offered))
        assert len(functions.list_versions_by_function(FunctionName="skysort")["Versions"]) == len(offered) + 1

    deploy("--role", foreign_role(moto, "given"), "--memory", "768MiB")
    assert_sizes(768, [384, 512, 576, 640])
    assert deploy().stderr == ""

    functions.update_function_configuration(
        FunctionName="skysort", Environment={"Variables": variables(moto) | {"THEIRS": "kept"}}
    )
    rebuilt = tmp_path / "worker"
    rebuilt.write_bytes(Path(worker).read_bytes() + b"\0")
    deploy("--memory", "640MiB", binary=rebuilt)
    assert_sizes(640, [384, 512, 576])
    assert variables(moto)["THEIRS"] == "kept"


def test_a_deploy_that_stops_among_the_sizes_offers_none_and_is_finished_by_the_next(deploy, moto):
    def is_refused(exchange):
        return exchange.command == "PUT" and json.loads(exchange.body).get("MemorySize") == 512

    with refusing(moto, is_refused) as url:
        deploy("--role", foreign_role(moto, "given"), env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1)
    assert "SKYSORT_SIZES" not in variables(moto)
    deploy()
    assert client("lambda", moto).get_function_configuration(FunctionName="skysort")["MemorySize"] == 2048
    assert variables(moto) == {"SKYSORT_SIZES": "384,512,576,640,768,896,1024,1280,1536"}


def test_without_rights_on_aliases_there_is_one_size(deploy, moto):
    with refusing(moto, lambda exchange: "/aliases" in exchange.path or "/versions" in exchange.path) as url:
        done = deploy("--role", foreign_role(moto, "given"), env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url})
    assert "one memory size" in done.stderr
    assert sizes(moto) == {}


def test_scratch_buckets_are_private_expiring_encrypted_and_removed(deploy, skysort, moto):
    s3 = client("s3", moto)
    key = {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": "arn:aws:kms:us-east-1:123456789012:key/k"}
    encryption = {"Rules": [{"ApplyServerSideEncryptionByDefault": key, "BucketKeyEnabled": True}]}
    s3.put_bucket_encryption(Bucket="data", ServerSideEncryptionConfiguration=encryption)
    s3.put_bucket_versioning(Bucket="data", VersioningConfiguration={"Status": "Enabled"})

    assert "create the scratch bucket" in deploy(*LOCATIONS, "--scratch-buckets", 3, "--dry-run").stdout
    assert buckets(moto) == ["data"]
    deploy(*LOCATIONS, "--scratch-buckets", 3)
    scratch = variables(moto)["SKYSORT_SCRATCH"].split(",")
    assert buckets(moto) == ["data", *scratch] and len(scratch) == 3
    for name in scratch:
        assert all(s3.get_public_access_block(Bucket=name)["PublicAccessBlockConfiguration"].values())
        assert "Status" not in s3.get_bucket_versioning(Bucket=name)
        assert s3.get_bucket_lifecycle_configuration(Bucket=name)["Rules"][0]["Expiration"] == {"Days": 4}
        assert s3.get_bucket_encryption(Bucket=name)["ServerSideEncryptionConfiguration"] == encryption
        s3.put_object(Bucket=name, Key="_work/0123456789ab/runs-0/00000000", Body=b"left by a job")
    policy = client("iam", moto).get_role_policy(RoleName=ROLE, PolicyName="skysort-locations")["PolicyDocument"]
    assert policy["Statement"][-1]["Resource"] == [f"arn:aws:s3:::{scratch[0].removesuffix('0')}*"]
    assert deploy().stderr == ""

    deploy("--scratch-buckets", 2)
    assert variables(moto)["SKYSORT_SCRATCH"].split(",") == scratch[:2]
    assert buckets(moto) == ["data", *scratch[:2]]

    s3.delete_bucket_tagging(Bucket=scratch[1])
    assert "not made by skysort" in skysort(moto, "undeploy", status=1).stderr
    s3.put_bucket_tagging(Bucket=scratch[1], Tagging={"TagSet": [{"Key": "managed-by", "Value": "skysort"}]})
    skysort(moto, "undeploy")
    assert buckets(moto) == ["data"]


def test_no_data_is_put_in_a_scratch_bucket(deploy, skysort, moto):
    s3 = client("s3", moto)
    s3.put_object(Bucket="data", Key="raw/a", Body=bytes(100))
    deploy(*LOCATIONS, "--memory", "384MiB", "--scratch-buckets", 1)
    scratch = variables(moto)["SKYSORT_SCRATCH"]
    place = f"s3://{scratch}/kept/"
    local = ["--local", "--workers", 1]

    for refused in [
        deploy("--output", place, status=1),
        deploy("--input", place, status=1),
        deploy("--function", "other", "--output", place, status=1),
        skysort(moto, "sort", "s3://data/raw/", place, *local, status=2),
        skysort(moto, "gen", place, "--size", "1KB", *local, status=2),
    ]:
        assert "is a scratch bucket" in refused.stderr
    assert s3.list_objects_v2(Bucket=scratch)["KeyCount"] == 0

    alike = ["skysort-scratch-0", "skysort-scratch-of-our-data-team-0", f"{scratch}-copy"]
    for name in alike:
        s3.create_bucket(Bucket=name)
        deploy("--output", f"s3://{name}/", "--dry-run")
        skysort(moto, "gen", f"s3://{name}/made/", "--size", "1KB", *local)
    skysort(moto, "undeploy")
    assert buckets(moto) == sorted(["data", *alike])


def test_adding_a_location_from_another_build_changes_only_the_policy(deploy, worker, moto, tmp_path):
    functions = client("lambda", moto)
    deploy(*LOCATIONS, "--memory", "512MiB")
    first = sizes(moto)
    rebuilt = tmp_path / "worker"
    rebuilt.write_bytes(Path(worker).read_bytes() + b"\0")

    with refusing(moto, lambda exchange: exchange.command != "GET") as url:
        done = deploy("--output", "s3://data/new/", binary=rebuilt, env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url})
    assert "keeps its worker" in done.stderr
    assert allowed(moto, "s3:PutObject") == {"data/sorted/*", "data/new/*"}

    functions.update_function_configuration(FunctionName="skysort", Description="Workers of skysort 0.0.1.")
    deploy(*LOCATIONS, binary=rebuilt)
    assert sizes(moto) != first, "the worker of another version is replaced"


def test_a_buckets_own_key_is_found_or_asked_for(deploy, moto):
    arn = "arn:aws:kms:us-east-1:123456789012:key/"

    def encrypt(bucket, key):
        default = {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": key}
        s3 = client("s3", moto)
        s3.create_bucket(Bucket=bucket)
        rules = {"Rules": [{"ApplyServerSideEncryptionByDefault": default}]}
        s3.put_bucket_encryption(Bucket=bucket, ServerSideEncryptionConfiguration=rules)

    def keys(*arguments):
        printed = deploy("--output", "s3://data/sorted/", "--dry-run", *arguments).stdout
        return set(re.findall(f'"{arn}(.+)"', printed))

    encrypt("data", f"{arn}for-output")
    encrypt("by-id", "for-input")
    encrypt("managed", "alias/aws/s3")
    encrypt("by-alias", "alias/lake")
    assert keys("--input", "s3://by-id/", "--input", "s3://managed/") == {"for-output", "for-input"}
    assert "pass --kms-key" in deploy(*LOCATIONS, "--input", "s3://by-alias/", status=1).stderr
    assert keys("--input", "s3://by-alias/", "--kms-key", f"{arn}given") == {"for-output", "given"}


def s3_error(code):
    return f"<Error><Code>{code}</Code><Message>no</Message></Error>".encode()


def test_a_change_to_a_busy_bucket_is_repeated(deploy, moto):
    refused = set()

    def refuse_each_change_once(exchange):
        if exchange.command != "PUT" or exchange.path in refused:
            return exchange.forward(moto["AWS_ENDPOINT_URL"])
        refused.add(exchange.path)
        return exchange.reply(409, s3_error("OperationAborted"))

    with serving(refuse_each_change_once) as url:
        deploy(*LOCATIONS, "--scratch-buckets", 1, env=moto | {"AWS_ENDPOINT_URL_S3": url})
    assert len(refused) >= 4
    assert buckets(moto) == ["data", variables(moto)["SKYSORT_SCRATCH"]]


def test_a_new_deployment_has_sixteen_scratch_buckets_until_told_otherwise(deploy, moto):
    deploy(*LOCATIONS, "--memory", "384MiB", "--role", foreign_role(moto, "given"))
    assert len(variables(moto)["SKYSORT_SCRATCH"].split(",")) == 16 == len(buckets(moto)) - 1
    deploy("--scratch-buckets", 0)
    deploy(*LOCATIONS)
    assert buckets(moto) == ["data"]


@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_without_rights_on_buckets_there_are_no_scratch_buckets(deploy, moto, method):
    def deny(exchange):
        if exchange.command == method and "scratch" in exchange.path:
            return exchange.reply(403, s3_error("AccessDenied"))
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    arguments = [*LOCATIONS, "--memory", "512MiB", "--role", foreign_role(moto, "given")]
    with serving(deny) as url:
        env = moto | {"AWS_ENDPOINT_URL_S3": url}
        assert "lack a permission" in deploy(*arguments, "--scratch-buckets", 2, env=env, status=1).stderr
        assert "no scratch buckets" in deploy(*arguments, env=env).stderr
    assert "SKYSORT_SCRATCH" not in variables(moto)
    assert buckets(moto) == ["data"]


def test_an_endpoint_that_is_not_aws_is_named_as_such(deploy, moto):
    with serving(lambda exchange: exchange.reply(404, b"<html>Not found</html>")) as url:
        error = deploy(*LOCATIONS, env=moto | {"AWS_ENDPOINT_URL": url}, status=1).stderr
    assert "HTTP status 404" in error and "unhandled" not in error


def test_the_worker_holds_neither_the_simulator_nor_the_stand_in(worker):
    for word in [b"crates/sim/", b"crates/local-cloud/"]:
        assert word in Path(os.environ["SKYSORT"]).read_bytes()
        assert word not in Path(worker).read_bytes()


KEY = "arn:aws:kms:us-east-1:123456789012:key/"
SMALL = ["--memory", "384MiB", "--scratch-buckets", 3]


def encrypted_bucket(env, name, key=None, prefix=KEY):
    default = {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": prefix + key} if key else {"SSEAlgorithm": "AES256"}
    s3 = client("s3", env)
    s3.create_bucket(Bucket=name)
    rules = {"Rules": [{"ApplyServerSideEncryptionByDefault": default}]}
    s3.put_bucket_encryption(Bucket=name, ServerSideEncryptionConfiguration=rules)


def scratch_keys(env):
    def key(name):
        rules = client("s3", env).get_bucket_encryption(Bucket=name)["ServerSideEncryptionConfiguration"]["Rules"]
        return rules[0]["ApplyServerSideEncryptionByDefault"].get("KMSMasterKeyID")

    return {key(name) for name in variables(env)["SKYSORT_SCRATCH"].split(",")}


def policy_text(env):
    return str(client("iam", env).get_role_policy(RoleName=ROLE, PolicyName="skysort-locations")["PolicyDocument"])


def test_with_a_given_role_scratch_buckets_keep_their_key(deploy, moto):
    for name, key in [("secret", "first"), ("other", "second"), ("plain", None)]:
        encrypted_bucket(moto, name, key)
    deploy("--role", foreign_role(moto, "given"), "--output", "s3://secret/", *SMALL)
    assert writable(deploy("--output", "s3://plain/").stdout) == {"secret/*", "plain/*"}
    assert "different KMS keys" in deploy("--output", "s3://other/", status=1).stderr
    assert "data/more" in deploy("--input", "s3://data/more/").stdout
    assert scratch_keys(moto) == {KEY + "first"}


def test_the_role_gets_the_key_that_scratch_buckets_move_to(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    encrypted_bucket(moto, "data", "later")
    deploy()
    assert scratch_keys(moto) == {KEY + "later"}
    assert KEY + "later" in policy_text(moto)


def test_scratch_buckets_past_a_deleted_one_are_found(deploy, skysort, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    everything = buckets(moto)
    client("s3", moto).delete_bucket(Bucket=everything[1])
    assert deploy().stderr == f"- create the scratch bucket {everything[1]}\n"
    client("s3", moto).delete_bucket(Bucket=everything[1])
    skysort(moto, "undeploy")
    assert buckets(moto) == ["data"]


def test_undeploy_is_finished_without_rights_on_roles(deploy, skysort, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    client("lambda", moto).delete_function(FunctionName="skysort")
    with serving(lambda exchange: exchange.reply(403)) as url:
        assert "left alone" in skysort(moto | {"AWS_ENDPOINT_URL_IAM": url}, "undeploy").stderr
    assert buckets(moto) == ["data"]


def test_a_given_role_may_have_the_usual_name(deploy, skysort, moto):
    deploy("--role", foreign_role(moto, ROLE), *LOCATIONS, *SMALL)
    deploy()
    skysort(moto, "undeploy")
    assert (contents(moto), buckets(moto)) == ([ROLE], ["data"])


def test_a_deleted_bucket_is_withdrawn_from_the_role(deploy, moto):
    client("s3", moto).create_bucket(Bucket="old")
    deploy(*LOCATIONS, "--output", "s3://old/", *SMALL)
    client("s3", moto).delete_bucket(Bucket="old")
    assert "old no longer exists" in deploy().stderr
    assert allowed(moto, "s3:PutObject") == {"data/sorted/*"}


def test_two_deploys_at_once_keep_both_locations(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    both_are_writing, writers = threading.Barrier(2), itertools.count()

    def write_together(exchange):
        if b"Action=PutRolePolicy" in exchange.body and next(writers) < 2:
            both_are_writing.wait()
        exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(write_together) as url, ThreadPoolExecutor() as pool:
        env = moto | {"AWS_ENDPOINT_URL_IAM": url}
        list(pool.map(lambda name: deploy("--input", f"s3://data/{name}/", env=env), "ab"))
    assert allowed(moto, "s3:GetObject") == {"data/raw/*", "data/sorted/*", "data/a/*", "data/b/*"}


def test_adding_a_location_leaves_a_function_with_another_timeout_alone(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    client("lambda", moto).update_function_configuration(FunctionName="skysort", Timeout=600)
    with refusing(moto, lambda exchange: exchange.command != "GET" and "/tags/" not in exchange.path) as url:
        deploy("--output", "s3://data/new/", env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url})


def test_variables_that_cannot_be_read_stop_a_deploy(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    before = policy_text(moto)
    function = client("lambda", moto).get_function(FunctionName="skysort")
    function["Configuration"]["Environment"] = {"Error": {"ErrorCode": "AccessDenied", "Message": "KMS says no"}}

    def hide_variables(exchange):
        if exchange.path.rstrip("/").endswith("/functions/skysort"):
            return exchange.reply(200, function)
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(hide_variables) as url:
        done = deploy("--input", "s3://data/b/", env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1)
    assert "KMS says no" in done.stderr
    assert policy_text(moto) == before


def test_the_role_reaches_only_scratch_buckets_of_its_own_account(deploy, moto):
    policy, _ = json.JSONDecoder().raw_decode(deploy(*LOCATIONS, "--dry-run").stdout.split("\n", 1)[1])
    conditions = [it.get("Condition") for it in policy["Statement"] if "skysort-scratch" in str(it["Resource"])]
    assert conditions == [{"StringEquals": {"s3:ResourceAccount": "123456789012"}}]


def test_a_changed_scratch_bucket_is_mended_and_can_be_removed(deploy, skysort, moto):
    s3 = client("s3", moto)
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    _, exposed, lasting, versioned = buckets(moto)
    s3.delete_public_access_block(Bucket=exposed)
    s3.delete_bucket_lifecycle(Bucket=lasting)
    s3.put_bucket_versioning(Bucket=versioned, VersioningConfiguration={"Status": "Enabled"})
    s3.put_object(Bucket=versioned, Key="_work/0123456789ab/runs-0/00000000", Body=b"left by a job")
    steps = [f"- update the scratch bucket {name}" for name in [exposed, lasting]]
    assert deploy().stderr.splitlines() == [*steps, f"- suspend versioning in the scratch bucket {versioned}"]
    assert s3.get_bucket_versioning(Bucket=versioned)["Status"] == "Suspended"
    assert deploy().stderr == ""
    skysort(moto, "undeploy")
    assert buckets(moto) == ["data"]


def test_one_key_may_be_named_in_two_ways(deploy, moto):
    encrypted_bucket(moto, "data", "same")
    encrypted_bucket(moto, "by-id", "same", prefix="")
    deploy(*LOCATIONS, "--output", "s3://by-id/", *SMALL, "--dry-run")


def test_the_role_of_a_function_in_another_case_is_left_alone(deploy, skysort, moto):
    deploy(*LOCATIONS, *SMALL)

    def ignore_case(exchange):
        exchange.body = exchange.body.replace(b"Skysort", b"skysort")
        exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(ignore_case) as url:
        skysort(moto | {"AWS_ENDPOINT_URL_IAM": url}, "undeploy", "--function", "Skysort", status=1)
    assert contents(moto) == DEPLOYMENT


def test_a_policy_that_is_cut_short_is_not_taken_for_none(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    before = policy_text(moto)

    def cut(exchange):
        if b"Action=GetRolePolicy" in exchange.body:
            return exchange.reply(200, b"<GetRolePolicyResponse><GetRolePolicyResult><RoleName>r</RoleName><Pol")
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(cut) as url:
        deploy("--output", "s3://data/new/", env=moto | {"AWS_ENDPOINT_URL_IAM": url}, status=1)
    assert policy_text(moto) == before


def test_an_input_that_is_added_to_a_given_role_is_kept_read_only(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), "--output", "s3://data/", *SMALL)
    said = deploy("--input", "s3://data/raw/").stdout
    assert denied(said) == ["arn:aws:s3:::data/raw", "arn:aws:s3:::data/raw/*"]


def test_a_given_role_is_told_of_the_key_that_scratch_buckets_keep(deploy, moto):
    encrypted_bucket(moto, "secret", "first")
    deploy("--output", "s3://secret/", *SMALL)
    assert KEY + "first" in deploy("--role", foreign_role(moto, "given"), *LOCATIONS).stdout
    assert scratch_keys(moto) == {KEY + "first"}


def test_a_mended_scratch_bucket_keeps_the_tags_and_rules_of_others(deploy, moto):
    s3 = client("s3", moto)
    deploy(*LOCATIONS, *SMALL)
    where = {"Bucket": buckets(moto)[1]}
    tags = [*s3.get_bucket_tagging(**where)["TagSet"], {"Key": "cost-centre", "Value": "7"}]
    s3.put_bucket_tagging(**where, Tagging={"TagSet": tags})
    rule = {"ID": "theirs", "Status": "Enabled", "Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 1}}
    s3.put_bucket_lifecycle_configuration(**where, LifecycleConfiguration={"Rules": [rule]})
    deploy()
    assert s3.get_bucket_tagging(**where)["TagSet"] == tags
    rules = s3.get_bucket_lifecycle_configuration(**where)["Rules"]
    assert [it["ID"] for it in rules] == ["theirs", "expire-intermediates"]


def test_versioning_that_may_not_be_suspended_stops_no_deploy(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    client("s3", moto).put_bucket_versioning(Bucket=buckets(moto)[1], VersioningConfiguration={"Status": "Enabled"})

    def deny(exchange):
        if exchange.command == "PUT":
            return exchange.reply(403, s3_error("AccessDenied"))
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(deny) as url:
        assert "stays versioned" in deploy(env=moto | {"AWS_ENDPOINT_URL_S3": url}).stderr


def test_a_role_that_cannot_be_seen_is_not_called_up_to_date(deploy, moto):
    arn = foreign_role(moto, ROLE)
    deploy("--role", arn, *LOCATIONS, *SMALL)
    with without_iam(moto) as env:
        error = deploy(env=env, status=1).stderr
        assert "iam:GetRole" in error and f"--role {arn}" in error
        deploy("--role", arn, env=env)


@contextmanager
def overtaken(moto, service, is_held, overtake):
    """An environment in which the first request to `service` that `is_held` arrives only after `overtake` has run."""
    waiting = [overtake]

    def answer(exchange):
        if waiting and is_held(exchange):
            waiting.pop()()
        exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        yield moto | {f"AWS_ENDPOINT_URL_{service}": url}
    assert not waiting


def memory_and_scratch(env):
    memory = client("lambda", env).get_function_configuration(FunctionName="skysort")["MemorySize"]
    return memory, len(variables(env)["SKYSORT_SCRATCH"].split(",")), len(buckets(env)) - 1


@pytest.mark.parametrize("moment", ["/aliases", "/versions"])
def test_a_deploy_keeps_the_settings_of_one_that_overtakes_it(deploy, moto, moment):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    with overtaken(moto, "LAMBDA", lambda it: moment in it.path, lambda: deploy("--scratch-buckets", 4)) as env:
        deploy("--memory", "512MiB", env=env)
    assert memory_and_scratch(moto) == (512, 4, 4)


@pytest.mark.parametrize("service", ["IAM", "LAMBDA"])
def test_of_two_first_deploys_both_succeed(deploy, moto, service):
    arguments = [*LOCATIONS, *SMALL, *(["--role", foreign_role(moto, "given")] if service == "LAMBDA" else [])]

    def creates(exchange):
        return b"Action=CreateRole" in exchange.body or exchange.path.rstrip("/").endswith("/functions")

    with overtaken(moto, service, creates, lambda: deploy(*arguments)) as env:
        deploy(*arguments, env=env)
    assert memory_and_scratch(moto) == (384, 3, 3)


@pytest.mark.parametrize("role", ["its own", "given"])
@pytest.mark.parametrize("overtaker", ["the key", "the buckets"])
def test_scratch_buckets_that_are_added_beside_an_output_get_its_key(deploy, moto, role, overtaker):
    encrypted_bucket(moto, "secret", "first")
    deploy(*LOCATIONS, *SMALL, *(["--role", foreign_role(moto, "given")] if role == "given" else []))
    first, second = ["--output", "s3://secret/"], ["--scratch-buckets", 4]
    if overtaker == "the key":
        first, second = second, first
    service = "S3" if overtaker == "the key" else "LAMBDA"

    # The last thing that a plan reads of Lambda, or the first that it changes in S3.
    def is_held(exchange):
        return exchange.command == "PUT" if service == "S3" else "event-invoke-config" in exchange.path

    with overtaken(moto, service, is_held, lambda: deploy(*second)) as env:
        deploy(*first, env=env)
    assert scratch_keys(moto) == {KEY + "first"}


@known_issue
def test_a_policy_that_is_held_up_on_its_way_undoes_no_other(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    other = ["--input", "s3://data/b/"]
    with overtaken(moto, "IAM", lambda it: b"Action=PutRolePolicy" in it.body, lambda: deploy(*other)) as env:
        deploy("--input", "s3://data/a/", env=env)
    expect("data/b/*" in allowed(moto, "s3:GetObject"))


@contextmanager
def with_revisions(moto):
    """An environment in which the function has a `RevisionId`, which moto lacks. It is yielded with the number
    of the revision, which changes with every update."""
    revision = [0]

    def answer(exchange):
        reply = exchange.reply

        def add_revision(status, body, _headers):
            function = json.loads(body)
            function["Configuration"]["RevisionId"] = str(revision[0])
            reply(status, function)

        if exchange.command == "GET" and exchange.path.endswith("/functions/skysort"):
            exchange.reply = add_revision
        elif exchange.command == "PUT" and exchange.path.endswith("/configuration"):
            if json.loads(exchange.body).get("RevisionId") not in (None, str(revision[0])):
                return reply(412, {"message": "no match"}, [("x-amzn-ErrorType", "PreconditionFailedException")])
            revision[0] += 1
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        yield moto | {"AWS_ENDPOINT_URL": url}, revision


def test_settings_that_are_held_up_on_their_way_undo_no_others(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    with (
        with_revisions(moto) as (aws, _),
        overtaken(
            aws, "LAMBDA", lambda it: it.command == "PUT", lambda: deploy("--scratch-buckets", 4, env=aws)
        ) as env,
    ):
        deploy("--memory", "256MiB", env=env)
    assert memory_and_scratch(moto) == (256, 4, 4)


@pytest.mark.parametrize("fault", ["a revision for no reason", "a lost reply"])
def test_a_revision_that_is_out_of_date_stops_no_lone_deploy(deploy, moto, fault):
    def updates(exchange):
        return exchange.command == "PUT"

    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    with with_revisions(moto) as (aws, revision):
        if fault == "a lost reply":
            faulty = losing_a_reply(aws, "LAMBDA", updates)
        else:
            faulty = overtaken(aws, "LAMBDA", updates, lambda: revision.insert(0, 1000))
        with faulty as env:
            deploy("--memory", "512MiB", env=env)
    assert memory_and_scratch(moto) == (512, 3, 3)
    assert set(sizes(moto)) == {"mib-384"}


def statements(said):
    policy, _ = json.JSONDecoder().raw_decode(said[said.index("{") :])
    return policy["Statement"]


def denied(said):
    return [arn for it in statements(said) if it["Effect"] == "Deny" for arn in it["Resource"]]


def writable(said):
    arns = [arn for it in statements(said) if it["Sid"] == "ReadAndWriteOutputs" for arn in it["Resource"]]
    return {arn.removeprefix("arn:aws:s3:::") for arn in arns if arn.endswith("/*")}


@pytest.mark.parametrize("earlier_role", ["given", "another", "its own"])
def test_an_output_that_is_added_to_a_given_role_leaves_an_earlier_input_read_only(deploy, moto, earlier_role):
    given = ["--role", foreign_role(moto, "given")]
    roles = {"given": given, "another": ["--role", foreign_role(moto, "another")], "its own": []}
    deploy(*roles[earlier_role], *LOCATIONS, *SMALL)
    assert "arn:aws:s3:::data/raw/*" in denied(deploy(*given, "--output", "s3://data/").stdout)


def own_policy(env):
    return client("iam", env).get_role_policy(RoleName=ROLE, PolicyName="skysort-locations")["PolicyDocument"]


def role_in_use(env):
    return client("lambda", env).get_function_configuration(FunctionName="skysort")["Role"]


def leave_own_role(deploy, moto, *arguments):
    """Deploys with skysort's own role, and then with a given one. Returns the two options that name them."""
    deploy(*LOCATIONS, *SMALL)
    own, given = ["--role", role_in_use(moto)], ["--role", foreign_role(moto, "given")]
    deploy(*given, *arguments)
    return own, given


@contextmanager
def without_iam(moto):
    with serving(lambda exchange: exchange.reply(403)) as url:
        yield moto | {"AWS_ENDPOINT_URL_IAM": url}


@pytest.mark.parametrize("then", ["stays", "leaves again"])
def test_a_return_to_the_own_role_keeps_an_input_that_was_added_meanwhile(deploy, moto, then):
    own, given = leave_own_role(deploy, moto, "--input", "s3://data/second/")
    before = own_policy(moto)
    error = deploy(*own, status=1).stderr
    assert "read s3://data/second" in error and "--replace" in error
    assert (role_in_use(moto), own_policy(moto)) == (given[1], before)

    deploy(*own, *LOCATIONS, "--input", "s3://data/second/", "--replace")
    assert role_in_use(moto) == own[1]
    inputs = {"arn:aws:s3:::data/raw/*", "arn:aws:s3:::data/second/*"}
    if then == "leaves again":
        assert inputs <= set(denied(deploy(*given, "--output", "s3://data/").stdout))
        return
    deploy("--output", "s3://data/")
    assert inputs <= set(denied(json.dumps(own_policy(moto))))

    deploy("--output", "s3://data/only/", "--replace")
    assert "up to date" in deploy().stdout
    assert allowed(moto, "s3:GetObject") == {"data/only/*"}


def test_a_return_to_the_own_role_brings_back_no_output_that_was_withdrawn_meanwhile(deploy, moto):
    narrower = ["--input", "s3://data/raw/", "--output", "s3://data/sorted/new/", "--replace"]
    own, _ = leave_own_role(deploy, moto, *narrower)
    assert "--replace" in deploy(*own, status=1).stderr
    deploy(*own, *narrower)
    assert allowed(moto, "s3:PutObject") == {"data/sorted/new/*"}


def test_a_return_to_the_own_role_leaves_no_locations_behind_for_the_next_given_role(deploy, moto):
    own, given = leave_own_role(deploy, moto)
    deploy(*own)
    assert role_in_use(moto) == own[1]
    deploy(*own, "--input", "s3://data/second/")
    assert "data/second/*" in allowed(moto, "s3:GetObject")
    with without_iam(moto) as env:
        done = deploy(*given, "--output", "s3://data/", env=env)
    assert "--replace" in done.stderr and "Statement" not in done.stdout


@pytest.mark.parametrize("way", ["back to the own role", "to a given role"])
def test_an_outage_of_iam_is_not_taken_for_a_role_of_someone_else(deploy, moto, way):
    own, given = leave_own_role(deploy, moto, "--input", "s3://data/second/")
    role = own
    if way == "to a given role":
        deploy(*own, *LOCATIONS, "--input", "s3://data/second/", "--replace")
        role = given
    before = role_in_use(moto)
    with serving(lambda exchange: exchange.reply(503)) as url:
        assert "iam:GetRole" in deploy(*role, env=moto | {"AWS_ENDPOINT_URL_IAM": url}, status=1).stderr
    assert role_in_use(moto) == before


@pytest.mark.parametrize("stop", ["/configuration", "/tags/"])
def test_a_return_that_has_stopped_is_finished_by_its_repetition(deploy, moto, stop):
    own, given = leave_own_role(deploy, moto)
    # The first try puts this bucket's key in the policy, although neither the tags nor the command name it.
    key = f"arn:aws:kms:{REGION}:123456789012:key/k"
    rule = {"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": key}}
    client("s3", moto).create_bucket(Bucket="more")
    client("s3", moto).put_bucket_encryption(Bucket="more", ServerSideEncryptionConfiguration={"Rules": [rule]})
    line = [*own, "--output", "s3://more/"]
    with refusing(moto, lambda it: it.command != "GET" and stop in it.path) as url:
        deploy(*line, env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1)
    if stop == "/configuration":
        assert role_in_use(moto) == given[1]
        assert "arn:aws:s3:::data/raw/*" in denied(deploy("--output", "s3://data/", "--dry-run").stdout)
    deploy(*line)
    assert role_in_use(moto) == own[1]
    assert allowed(moto, "s3:PutObject") == {"data/sorted/*", "more/*"}
    assert key in json.dumps(own_policy(moto))
    assert "up to date" in deploy().stdout


def test_an_input_that_only_the_tags_have_is_neither_granted_nor_made_writable(deploy, moto):
    own, given = leave_own_role(deploy, moto, "--input", "s3://data/second/")
    # This passes for a given role. So it does in version 0.5.0, with any rights.
    with without_iam(moto) as env:
        deploy(*own, env=env)
    before = own_policy(moto)
    for role in [], given:
        assert "read s3://data/second" in deploy(*role, "--output", "s3://data/", status=1).stderr
    assert (role_in_use(moto), own_policy(moto)) == (own[1], before)
    deploy("--output", "s3://data/", "--input", "s3://data/second/")
    assert "arn:aws:s3:::data/second/*" in denied(json.dumps(own_policy(moto)))


def test_a_given_role_that_was_denied_adds_nothing_to_the_own(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    before, line = own_policy(moto), ["--role", foreign_role(moto, "given"), "--output", "s3://data/", "--replace"]
    with refusing(moto, lambda it: it.command == "PUT") as url:
        deploy(*line, env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1)
    deploy()
    assert own_policy(moto) == before


def test_an_input_that_is_added_to_a_given_role_leaves_an_earlier_output_writable(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    said = deploy("--input", "s3://data/").stdout
    assert (denied(said), writable(said)) == ([], {"data/sorted/*"})


def test_a_policy_for_a_given_role_is_whole_and_replaces_the_last(deploy, moto):
    given = ["--role", foreign_role(moto, "given")]
    deploy(*given, *LOCATIONS, *SMALL)
    assert "without --dry-run too" in deploy("--output", "s3://data/tried/", "--dry-run").stdout
    deploy("--input", "s3://data/more/")
    said = deploy("--output", "s3://data/more/sorted/").stdout
    assert (denied(said), writable(said)) == ([], {"data/sorted/*", "data/more/sorted/*"})
    assert "in place of any that was printed before" in said
    assert "kept read-only" in deploy("--output", "s3://data/", status=1).stderr
    assert statements(deploy().stdout) == statements(said)

    deploy(*(f"--input=s3://data/größer 100%/{week}/" for week in range(30)))
    deploy(*given, "--output", "s3://data/", "--replace")
    said = deploy().stdout
    assert (denied(said), writable(said)) == ([], {"data/*"})


def writes_locations(exchange):
    return b'"skysort-locations-' in exchange.body


def deploy_untagged(deploy, moto):
    """Leaves a function with a given role, as version 0.4.0 does."""
    with refusing(moto, writes_locations) as url:
        deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL, env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url})


def test_nor_is_a_policy_printed_for_another_role_while_earlier_locations_are_unknown(deploy, moto):
    deploy_untagged(deploy, moto)
    done = deploy("--role", foreign_role(moto, "another"), "--output", "s3://data/")
    assert "--replace" in done.stderr and "Statement" not in done.stdout


def test_added_scratch_buckets_get_the_key_of_an_overtaking_deploy_while_locations_are_unknown(deploy, moto):
    encrypted_bucket(moto, "secret", "first")
    deploy_untagged(deploy, moto)
    with overtaken(moto, "S3", lambda it: it.command == "PUT", lambda: deploy("--output", "s3://secret/")) as env:
        deploy("--scratch-buckets", 4, env=env)
    assert scratch_keys(moto) == {KEY + "first"}


def test_a_first_deploy_that_stops_once_its_function_exists_has_left_its_locations(deploy, moto):
    sent = []

    def follows_creation(exchange):
        sent.append(exchange.command == "POST" and exchange.path.rstrip("/").endswith("/functions"))
        return any(sent[:-1])

    line = ["--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL]
    with refusing(moto, follows_creation) as url:
        deploy(*line, env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1)
    assert "skysort" in contents(moto)
    said = deploy(*line).stdout
    assert "Statement" in said and writable(said) == {"data/sorted/*"}


def test_no_policy_is_printed_while_earlier_locations_are_unknown(deploy, moto):
    with refusing(moto, writes_locations) as url:
        untagging = moto | {"AWS_ENDPOINT_URL_LAMBDA": url}
        first = deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL, env=untagging)
        assert "cannot remember" in first.stderr and writable(first.stdout) == {"data/sorted/*"}
        for _ in range(2):
            done = deploy("--output", "s3://data/")
            assert "--replace" in done.stderr and "Statement" not in done.stdout
        deploy(*LOCATIONS, "--replace")
        assert "lambda:TagResource" in deploy("--input", "s3://data/b/", env=untagging, status=1).stderr
    assert "arn:aws:s3:::data/raw/*" in denied(deploy("--output", "s3://data/").stdout)


def test_a_given_role_keeps_the_locations_of_a_deploy_that_overtakes(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    with overtaken(moto, "S3", lambda it: "scratch" in it.path, lambda: deploy("--output", "s3://data/b/")) as env:
        deploy("--output", "s3://data/a/", env=env)
    assert writable(deploy().stdout) == {"data/sorted/*", "data/a/*", "data/b/*"}


def test_a_rule_of_the_older_form_is_kept_in_the_newer(deploy, moto):
    s3 = client("s3", moto)
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    where = {"Bucket": buckets(moto)[1]}
    rule = {"ID": "theirs", "Status": "Enabled", "Expiration": {"Days": 1}}
    s3.put_bucket_lifecycle_configuration(**where, LifecycleConfiguration={"Rules": [rule | {"Prefix": "logs/"}]})
    deploy()
    assert s3.get_bucket_lifecycle_configuration(**where)["Rules"][0] == rule | {"Filter": {"Prefix": "logs/"}}


def test_fips_and_dual_stack_do_not_apply_to_another_endpoint(deploy, skysort, moto):
    env = moto | {"AWS_USE_FIPS_ENDPOINT": "true", "AWS_USE_DUALSTACK_ENDPOINT": "true"}
    deploy(*LOCATIONS, *SMALL, env=env)
    assert "there is no Lambda function absent" in skysort(env, "jobs", "--function", "absent", status=1).stderr


@contextmanager
def losing_a_reply(moto, service, is_lost):
    """The variables with which the first request that `is_lost` is carried out, and gets no reply."""
    lost = []

    def answer(exchange):
        if not lost and is_lost(exchange):
            lost.append(exchange.path)
            exchange.reply = lambda *_: setattr(exchange, "close_connection", True)
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        yield moto | {f"AWS_ENDPOINT_URL_{service}": url}
    assert lost


def test_a_lost_reply_to_the_making_or_deleting_of_an_alias_stops_no_deploy(deploy, moto):
    with losing_a_reply(moto, "LAMBDA", lambda it: it.command == "POST" and "/aliases" in it.path) as env:
        deploy(*LOCATIONS, "--memory", "640MiB", "--scratch-buckets", 0, env=env)
    assert set(sizes(moto)) == {"mib-384", "mib-512", "mib-576"}
    with losing_a_reply(moto, "LAMBDA", lambda it: it.command == "DELETE" and "/aliases" in it.path) as env:
        deploy("--memory", "512MiB", env=env)
    assert set(sizes(moto)) == {"mib-384"}


def test_a_lost_reply_to_the_deleting_of_a_bucket_stops_no_undeploy(deploy, skysort, moto):
    deploy(*LOCATIONS, *SMALL)
    with losing_a_reply(moto, "S3", lambda it: it.command == "DELETE") as env:
        skysort(env, "undeploy")
    assert (buckets(moto), contents(moto)) == (["data"], [])


def test_a_deploy_that_stops_before_it_withdraws_a_size_is_finished_by_its_repetition(deploy, moto):
    deploy(*LOCATIONS, "--memory", "640MiB", "--scratch-buckets", 0)
    line = ["--input", "s3://data/more/", "--memory", "512MiB"]
    with refusing(moto, lambda it: it.command == "DELETE") as url:
        deploy(*line, env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1)
    deploy(*line)
    assert set(sizes(moto)) == {"mib-384"}


def test_a_version_that_is_published_late_gives_no_alias_another_size(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)

    def publishes(exchange):
        return exchange.command == "POST" and exchange.path.endswith("/versions")

    with overtaken(moto, "LAMBDA", publishes, lambda: deploy("--memory", "640MiB")) as env:
        deploy("--memory", "640MiB", env=env)
    assert {name: memory for name, (memory, _) in sizes(moto).items()} == {f"mib-{mib}": mib for mib in (384, 512, 576)}
    assert "up to date" in deploy().stdout


def test_a_size_that_an_overtaking_deploy_has_published_is_not_withdrawn(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, "--memory", "512MiB", "--scratch-buckets", 0)

    def lists_aliases(exchange):
        return exchange.path.split("?")[0].endswith("/aliases")

    with overtaken(moto, "LAMBDA", lists_aliases, lambda: deploy("--memory", "640MiB")) as env:
        said = deploy("--input", "s3://data/more/", "--memory", "512MiB", env=env).stderr
    # It has planned again, and withdrawn the size only once the function no longer offered it.
    assert said.rindex("its memory to 512 MiB") < said.rindex("delete the version with 512 MiB")
    assert set(sizes(moto)) == {"mib-384"}


@known_issue
def test_a_later_policy_for_a_given_role_has_the_location_of_a_dry_run(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)
    assert "data/tried/*" in writable(deploy("--output", "s3://data/tried/", "--dry-run").stdout)
    expect("data/tried/*" in writable(deploy("--output", "s3://data/later/").stdout))


@known_issue
def test_tags_that_are_held_up_on_their_way_undo_no_others(deploy, moto):
    deploy("--role", foreign_role(moto, "given"), *LOCATIONS, *SMALL)

    def writes_tags(exchange):
        return exchange.command == "POST" and "/tags/" in exchange.path

    with overtaken(moto, "LAMBDA", writes_tags, lambda: deploy("--output", "s3://data/b/")) as env:
        deploy("--output", "s3://data/a/", env=env)
    outputs = writable(deploy("--output", "s3://data/later/").stdout)
    assert "data/a/*" in outputs
    expect("data/b/*" in outputs)


def test_a_deployment_can_have_the_scratch_buckets_of_a_year(deploy, skysort, moto):
    deploy(*LOCATIONS, "--scratch-buckets", 256)
    assert len(buckets(moto)) == 1 + 256
    assert sum(len(name) + len(value) for name, value in variables(moto).items()) < 4096
    assert deploy().stderr == ""
    deploy("--scratch-buckets", 70)
    assert len(buckets(moto)) == 1 + 70
    skysort(moto, "undeploy")
    assert buckets(moto) == ["data"]
