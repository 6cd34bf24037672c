"""A function that someone has put in a VPC, against moto."""

import json
import urllib.request

import pytest
import test_deploy
from support import client, serving
from test_deploy import LOCATIONS

deploy = test_deploy.deploy

SORT = ["sort", "s3://data/raw/", "s3://data/sorted/", "--record-size", 100, "--dry-run"]


@pytest.fixture
def published():
    """The VPC that the function had as each of its versions was published."""
    return []


@pytest.fixture
def network(moto, published):
    """moto with a quota, and a function whose VPC the test chooses."""
    vpc = {}

    def answer(exchange):
        resource = exchange.path.rstrip("/").split("/")[-1]
        if (exchange.command, resource) == ("POST", "versions") and "/skysort/" in exchange.path:
            published.append(dict(vpc))
        if resource == "account-settings":
            return exchange.reply(200, {"AccountLimit": {"UnreservedConcurrentExecutions": 100}})
        if exchange.command != "GET" or resource not in ("skysort", "configuration") or not vpc:
            return exchange.forward(moto["AWS_ENDPOINT_URL"])
        request = urllib.request.Request(moto["AWS_ENDPOINT_URL"] + exchange.path, headers=dict(exchange.headers))
        with urllib.request.urlopen(request) as reply:
            function = json.load(reply)
        function.get("Configuration", function)["VpcConfig"] = vpc
        return exchange.reply(200, function)

    with serving(answer) as url:
        yield moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, vpc


def test_the_smaller_sizes_follow_the_function_from_network_to_network(deploy, skysort, moto, network, published):
    env, vpc = network
    deploy(*LOCATIONS, "--memory", "512MiB", "--scratch-buckets", 1)
    client("s3", moto).put_object(Bucket="data", Key="raw/a.dat", Body=bytes(range(100)) * 50)

    def is_small():
        return "384 MiB" in (done := skysort(env, *SORT)).stdout + done.stderr

    assert is_small()
    vpc.update(VpcId="vpc-1", SubnetIds=["subnet-1"])
    deploy("--vpc-has-s3-endpoint", env=env)
    assert published == [vpc] and is_small()
    for move in [{"SubnetIds": ["subnet-2"]}, {"SecurityGroupIds": ["sg-1"]}, {"VpcId": "", "SubnetIds": []}]:
        published.clear()
        vpc.update(move)
        assert not is_small()
        deploy(env=env)
        assert published == [vpc] and is_small()
    deploy(env=env)
    assert published == [vpc]


def test_no_job_starts_in_a_vpc_until_a_deploy_says_that_it_has_an_endpoint(deploy, skysort, moto, network):
    env, vpc = network
    deploy(*LOCATIONS, "--memory", "512MiB", "--scratch-buckets", 1)
    s3 = client("s3", moto)
    s3.put_object(Bucket="data", Key="raw/a.dat", Body=bytes(range(100)) * 50)

    def is_refused():
        return "NAT gateway" in skysort(env, *SORT).stderr

    assert not is_refused()
    vpc.update(VpcId="vpc-1", SubnetIds=["subnet-1"])
    refusal = skysort(env, *SORT[:-1], status=1).stderr
    assert "vpc-1" in refusal and "skysort deploy --function skysort --vpc-has-s3-endpoint" in refusal
    assert [it["Key"] for it in s3.list_objects_v2(Bucket="data")["Contents"]] == ["raw/a.dat"]

    assert "--vpc-has-s3-endpoint" in deploy(env=env).stderr
    assert is_refused()
    deploy(*LOCATIONS, "--vpc-has-s3-endpoint", env=env)
    assert not is_refused()
    assert "NAT" not in deploy("--memory", "640MiB", env=env).stderr
    assert not is_refused()

    vpc.update(VpcId="vpc-2")
    assert is_refused()
    vpc.update(VpcId="", SubnetIds=[])
    assert not is_refused()
