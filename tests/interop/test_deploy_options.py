"""What an organisation needs of `deploy`, against moto: tags, a boundary, bucket keys and a template."""

import base64
import hashlib
import json
import os
import subprocess

import pytest
import test_deploy
from support import client, serving
from test_deploy import (
    DRIVER_ROLE,
    KEY,
    LOCATIONS,
    ROLE,
    buckets,
    contents,
    encrypted_bucket,
    foreign_role,
    s3_error,
    variables,
)

deploy = test_deploy.deploy

BOUNDARY = "arn:aws:iam::123456789012:policy/"
SMALL = ["--memory", "384MiB", "--scratch-buckets", 2]
OWNER = {"managed-by": "skysort"}


def scratch(env):
    return variables(env)["SKYSORT_SCRATCH"].split(",")


def as_dict(tags):
    return {tag["Key"]: tag["Value"] for tag in tags}


def role(env, name=ROLE):
    return client("iam", env).get_role(RoleName=name)["Role"]


def every_resources_tags(env):
    of_buckets = [client("s3", env).get_bucket_tagging(Bucket=name)["TagSet"] for name in scratch(env)]
    of_function = client("lambda", env).get_function(FunctionName="skysort")["Tags"]
    return [of_function, as_dict(role(env)["Tags"]), *map(as_dict, of_buckets)]


def test_tags_and_a_boundary_are_given_changed_and_kept(deploy, moto):
    deploy(*LOCATIONS, *SMALL, "--tag", "team=a b", "--tag", "cost=1", "--permissions-boundary", BOUNDARY + "one")
    assert every_resources_tags(moto) == [OWNER | {"team": "a b", "cost": "1"}] * 4
    assert role(moto)["PermissionsBoundary"]["PermissionsBoundaryArn"] == BOUNDARY + "one"

    change = ["--tag", "cost=2", "--permissions-boundary", BOUNDARY + "two"]
    deploy(*change)
    assert deploy(*change).stderr == ""
    deploy("--scratch-buckets", 3)
    assert every_resources_tags(moto) == [OWNER | {"team": "a b", "cost": "2"}] * 5
    assert role(moto)["PermissionsBoundary"]["PermissionsBoundaryArn"] == BOUNDARY + "two"

    assert "reserved" in deploy("--tag", "Managed-By=me", status=2).stderr
    assert "your administrator" in deploy("--role", foreign_role(moto, "given"), *change, status=1).stderr


def test_a_new_bucket_and_a_new_role_are_waited_for(deploy, moto):
    missed = set()

    def is_first(change):
        return change not in missed and not missed.add(change)

    def s3(exchange):
        if exchange.command == "PUT" and "?" in exchange.path and is_first(exchange.path.split("?")[1]):
            return exchange.reply(404, s3_error("NoSuchBucket"))
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    def iam(exchange):
        if b"Action=PutRolePolicy" in exchange.body and is_first("policy"):
            return exchange.reply(404, b"<ErrorResponse>" + s3_error("NoSuchEntity") + b"</ErrorResponse>")
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(s3) as s3_url, serving(iam) as iam_url:
        deploy(*LOCATIONS, *SMALL, env=moto | {"AWS_ENDPOINT_URL_S3": s3_url, "AWS_ENDPOINT_URL_IAM": iam_url})
    assert missed == {"policy", "publicAccessBlock", "lifecycle", "tagging"}
    assert deploy().stderr == ""


@pytest.mark.parametrize(("algorithm", "has_bucket_key"), [("aws:kms", True), ("aws:kms:dsse", False)])
def test_scratch_buckets_have_a_bucket_key_though_the_output_has_none(deploy, moto, algorithm, has_bucket_key):
    s3 = client("s3", moto)
    default = {"SSEAlgorithm": algorithm, "KMSMasterKeyID": KEY + "k"}
    rule = {"ApplyServerSideEncryptionByDefault": default, "BucketKeyEnabled": False}
    s3.put_bucket_encryption(Bucket="data", ServerSideEncryptionConfiguration={"Rules": [rule]})
    deploy(*LOCATIONS, *SMALL, "--role", foreign_role(moto, "given"))

    def rules(name):
        return s3.get_bucket_encryption(Bucket=name)["ServerSideEncryptionConfiguration"]["Rules"]

    assert [rules(name) for name in scratch(moto)] == [[rule | {"BucketKeyEnabled": has_bucket_key}]] * 2
    assert rules("data") == [rule]
    assert deploy().stderr == ""


def linted(printed, tmp_path):
    path = tmp_path / "template.json"
    path.write_text(printed.stdout)
    lint = subprocess.run(["cfn-lint", path], capture_output=True, text=True)
    assert lint.returncode == 0, lint.stdout + lint.stderr
    return {name: it["Properties"] for name, it in json.loads(printed.stdout)["Resources"].items()}


def role_as_declared(env, role_name):
    found = role(env, role_name)
    policy = client("iam", env).get_role_policy(RoleName=role_name, PolicyName="skysort-locations")
    return {name: found[name] for name in ["RoleName", "Description", "AssumeRolePolicyDocument", "Tags"]} | {
        "PermissionsBoundary": found["PermissionsBoundary"]["PermissionsBoundaryArn"],
        "Policies": [{name: policy[name] for name in ["PolicyName", "PolicyDocument"]}],
    }


def bucket_as_declared(env, name):
    s3 = client("s3", env)
    [encryption] = s3.get_bucket_encryption(Bucket=name)["ServerSideEncryptionConfiguration"]["Rules"]
    encryption["ServerSideEncryptionByDefault"] = encryption.pop("ApplyServerSideEncryptionByDefault")
    [expiry] = s3.get_bucket_lifecycle_configuration(Bucket=name)["Rules"]
    assert expiry.pop("Filter") == {"Prefix": ""}
    expiry |= {"Id": expiry.pop("ID"), "ExpirationInDays": expiry.pop("Expiration")["Days"]}
    return {
        "BucketName": name,
        "BucketEncryption": {"ServerSideEncryptionConfiguration": [encryption]},
        "LifecycleConfiguration": {"Rules": [expiry]},
        "PublicAccessBlockConfiguration": s3.get_public_access_block(Bucket=name)["PublicAccessBlockConfiguration"],
        "Tags": s3.get_bucket_tagging(Bucket=name)["TagSet"],
    }


def test_the_template_declares_what_deploy_makes(deploy, worker, moto, tmp_path):
    encrypted_bucket(moto, "secret", "k")
    locations = ["--input", "s3://data/größer ${x}*/", "--output", "s3://secret/sorted/"]
    arguments = [*locations, *SMALL, "--tag", "team=a", "--permissions-boundary", BOUNDARY + "one"]
    with serving(lambda exchange: exchange.reply(403)) as denied:
        no_rights = moto | {"AWS_ENDPOINT_URL_IAM": denied, "AWS_ENDPOINT_URL_LAMBDA": denied}
        printed = deploy(*arguments, "--print", "cloudformation", env=no_rights)
    declared = linted(printed, tmp_path)
    assert (contents(moto), buckets(moto)) == ([], ["data", "secret"])

    deploy(*arguments)
    assert deploy(*arguments, "--print", "cloudformation").stdout == printed.stdout
    # Without a bucket, the AWS CLI refuses a template of over 51,200 bytes.
    assert "--template-file skysort.json --s3-bucket BUCKET" in printed.stderr
    assert declared.pop("Role") == role_as_declared(moto, ROLE)
    assert declared.pop("DriverRole") == role_as_declared(moto, DRIVER_ROLE)
    for number, name in enumerate(scratch(moto)):
        assert declared.pop(f"Scratch{number}") == bucket_as_declared(moto, name)

    functions = client("lambda", moto)
    # moto does not keep this setting.
    assert declared["DriverFunction"].pop("RecursiveLoop") == "Allow"
    for kind, function_name in [("", "skysort"), ("Driver", "skysort-driver")]:
        found = functions.get_function(FunctionName=function_name)
        function = declared.pop(f"{kind}Function")
        assert function.pop("Code")["S3Key"] in printed.stderr
        assert function.pop("Role") == {"Fn::GetAtt": [f"{kind}Role", "Arn"]}
        assert as_dict(function.pop("Tags")) == found["Tags"]
        assert function == {name: found["Configuration"][name] for name in function} and len(function) == 8
        events = functions.get_function_event_invoke_config(FunctionName=function_name)
        limits = {name: events[name] for name in ["MaximumRetryAttempts", "MaximumEventAgeInSeconds"]}
        target = {"FunctionName": {"Ref": f"{kind}Function"}, "Qualifier": "$LATEST"}
        assert declared.pop(f"{kind}Events") == target | limits
    assert declared == {}

    command = [os.environ["SKYSORT"], "deploy", "--print", "worker", "--worker-binary", worker]
    zipped = subprocess.run(command, env=moto, stdout=subprocess.PIPE, check=True).stdout
    deployed = {it["CodeSha256"] for it in functions.list_functions()["Functions"]}
    assert deployed == {base64.b64encode(hashlib.sha256(zipped).digest()).decode()}


def test_a_template_for_a_given_role_has_no_role_and_one_size(deploy, moto, tmp_path):
    arn = foreign_role(moto, "given")
    printed = deploy(*LOCATIONS, "--role", arn, "--print", "cloudformation")
    declared = linted(printed, tmp_path)
    assert set(declared) == {"Function", "Events", *(f"Scratch{number}" for number in range(16))}
    assert declared["Function"]["Role"] == arn
    assert "skysort-locations-0" in as_dict(declared["Function"]["Tags"])
    assert list(declared["Function"]["Environment"]["Variables"]) == ["SKYSORT_SCRATCH"]
    assert "the template has one" in printed.stderr and "data/sorted/*" in printed.stderr


def test_a_name_that_cloudformation_would_replace_is_refused(deploy):
    refused = deploy("--output", "s3://data/{{resolve:ssm:secret}}/", "--print", "cloudformation", status=1)
    assert "would replace" in refused.stderr and refused.stdout == ""
