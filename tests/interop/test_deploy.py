"""`deploy` and `undeploy` against moto."""

import json
import os
import shutil
from pathlib import Path

import pytest
from support import REGION, client, serving

ROLE = f"skysort-worker-{REGION}"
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
    return [function["FunctionName"] for function in functions] + [role["RoleName"] for role in roles]


def allowed(env, action):
    policy = client("iam", env).get_role_policy(RoleName=ROLE, PolicyName="skysort-locations")["PolicyDocument"]
    statements = [it for it in policy["Statement"] if it["Effect"] == "Allow" and action in it["Action"]]
    return {arn.removeprefix("arn:aws:s3:::") for it in statements for arn in it["Resource"] if arn.endswith("/*")}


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
    assert sorted(contents(moto)) == ["bystander", "skysort", ROLE]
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
    assert contents(moto) == ["skysort", ROLE]
