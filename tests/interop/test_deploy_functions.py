"""The extra worker functions, the driver function and its role, against moto."""

import json
from pathlib import Path

import pytest
import test_deploy
from support import REGION, client, expect, known_issue, serving
from test_deploy import (
    DEPLOYMENT,
    DRIVER_ROLE,
    LOCATIONS,
    ROLE,
    contents,
    foreign_role,
    grants,
    refusing,
    sizes,
    variables,
)

deploy = test_deploy.deploy

SMALL = ["--memory", "512MiB", "--scratch-buckets", 1]
FIRST = f"arn:aws:lambda:{REGION}:123456789012:function:skysort"


@pytest.fixture
def account(moto):
    """moto with what it lacks: a quota of 1,500, and each function's setting for recursion, which is yielded too."""
    recursion = {}

    def answer(exchange):
        *_, name, resource = exchange.path.rstrip("/").split("/")
        if resource == "account-settings":
            return exchange.reply(200, {"AccountLimit": {"ConcurrentExecutions": 1500}})
        if resource != "recursion-config":
            return exchange.forward(moto["AWS_ENDPOINT_URL"])
        if exchange.command == "PUT":
            recursion[name] = json.loads(exchange.body)["RecursiveLoop"]
        return exchange.reply(200, {"RecursiveLoop": recursion.get(name, "Terminate")})

    with serving(answer) as url:
        yield moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, recursion


def test_a_lone_function_gains_the_others_and_undeploy_removes_all(deploy, skysort, moto, account):
    env, recursion = account
    functions = client("lambda", moto)
    with refusing(moto, lambda exchange: "/skysort-" in exchange.path) as url:
        assert "with one function" in deploy(*LOCATIONS, *SMALL, env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}).stderr
    assert contents(moto) == ["skysort", ROLE]
    assert "SKYSORT_DRIVER_FUNCTION" not in variables(moto)

    deploy(env=env)
    extras = ["skysort-extra-1", "skysort-extra-2"]
    assert sorted(contents(moto)) == sorted(DEPLOYMENT + extras)
    offer = variables(moto)
    assert (offer["SKYSORT_DRIVER_FUNCTION"], offer["SKYSORT_EXTRA_FUNCTIONS"]) == ("skysort-driver", "2")
    found = {it["FunctionName"]: it for it in functions.list_functions()["Functions"]}
    driver = found.pop("skysort-driver")
    assert (driver["Role"].split("/")[-1], driver["MemorySize"], driver["Timeout"]) == (DRIVER_ROLE, 2048, 900)
    assert {(it["Role"].split("/")[-1], it["CodeSha256"]) for it in found.values()} == {(ROLE, driver["CodeSha256"])}
    assert [sizes(moto, name) for name in found] == [{"mib-384": (384, driver["CodeSha256"])}] * 3
    events = functions.get_function_event_invoke_config(FunctionName="skysort-driver")
    assert (events["MaximumRetryAttempts"], events["MaximumEventAgeInSeconds"]) == (0, 60)
    assert recursion == {"skysort-driver": "Allow"}

    of_workers, of_drivers = grants(moto, ROLE), grants(moto, DRIVER_ROLE)
    assert of_workers < of_drivers and all(action.startswith("s3:") for action, _ in of_workers)
    assert ("s3:ListBucketMultipartUploads", "arn:aws:s3:::data") in of_workers
    assert ("s3:AbortMultipartUpload", "arn:aws:s3:::data/sorted/*") in of_workers
    names = ["_job/", "part-????????????-????????", "_rejected/"]
    of_jobs = [f"{below}{name}*" for below in ["", "*/"] for name in names]
    assert of_drivers - of_workers == {
        *(("lambda:InvokeFunction", FIRST + ending) for ending in ["", ":*", "-extra-*", "-driver"]),
        ("lambda:GetFunctionConfiguration", FIRST),
        ("lambda:GetFunctionConcurrency", FIRST),
        ("lambda:GetAccountSettings", "*"),
        ("s3:ListBucketMultipartUploads", f"arn:aws:s3:::{offer['SKYSORT_SCRATCH'].removesuffix('0')}*"),
        *(("s3:GetObjectRetention", f"arn:aws:s3:::data/sorted{ending}") for ending in ["", "/*"]),
        *(("s3:DeleteObjectVersion", f"arn:aws:s3:::data/sorted/{pattern}") for pattern in of_jobs),
    }
    assert deploy(env=env).stderr == deploy(*LOCATIONS, env=env).stderr == ""

    deploy("--functions", 2, env=env)
    assert variables(moto)["SKYSORT_EXTRA_FUNCTIONS"] == "1"
    assert sorted(contents(moto)) == sorted(DEPLOYMENT + extras[:1])
    deploy("--input", "s3://data/more/", env=env)
    assert ("s3:GetObject", "arn:aws:s3:::data/more/*") in grants(moto, DRIVER_ROLE)

    skysort(env, "undeploy")
    assert contents(moto) == []


def test_with_a_given_role_the_driver_function_needs_one_too(deploy, skysort, moto):
    workers, drivers = foreign_role(moto, "for-workers"), foreign_role(moto, "for-drivers")
    assert "no --driver-role" in deploy(*LOCATIONS, *SMALL, "--role", workers).stderr
    assert "skysort-driver" not in contents(moto)

    assert "lambda:InvokeFunction" in deploy(*LOCATIONS, "--driver-role", drivers).stdout
    assert deploy().stderr == ""
    assert variables(moto)["SKYSORT_DRIVER_FUNCTION"] == "skysort-driver"
    assert client("lambda", moto).get_function_configuration(FunctionName="skysort-driver")["Role"] == drivers
    skysort(moto, "undeploy")
    assert contents(moto) == ["for-drivers", "for-workers"]


@pytest.mark.parametrize(
    "withdrawal",
    [
        ["--input", "s3://data/sorted/"],
        ["--replace"],
        ["--permissions-boundary", "arn:aws:iam::123456789012:policy/bound"],
    ],
)
def test_a_role_that_cannot_be_updated_keeps_no_right_that_is_withdrawn(deploy, moto, withdrawal):
    deploy(*LOCATIONS, *SMALL)
    assert ("s3:PutObject", "arn:aws:s3:::data/sorted/*") in grants(moto, DRIVER_ROLE)
    weeks = [f"--output=s3://data/results/2026-week-{week:02}/" for week in range(24)]
    assert "with one function" in deploy(*weeks, *withdrawal).stderr
    assert not {"skysort-driver", DRIVER_ROLE} & set(contents(moto))


def test_the_same_command_with_one_more_location_keeps_the_worker(deploy, moto, worker, tmp_path):
    roles = ["--role", foreign_role(moto, "for-workers"), "--driver-role", foreign_role(moto, "for-drivers")]
    command = [*LOCATIONS, *SMALL, *roles, "--functions", 2]
    deploy(*command)
    before = sizes(moto, "skysort")
    (tmp_path / "theirs").write_bytes(Path(worker).read_bytes() + b"\0")
    deploy(*command, "--input", "s3://data/more/", "--worker-binary", tmp_path / "theirs")
    assert before and sizes(moto, "skysort") == before


def test_the_same_command_makes_a_deleted_function_again(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    client("lambda", moto).delete_function(FunctionName="skysort-driver")
    deploy(*LOCATIONS, *SMALL)
    assert "skysort-driver" in contents(moto)


def test_no_withdrawal_succeeds_while_the_drivers_role_cannot_be_seen(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    with refusing(moto, lambda exchange: DRIVER_ROLE.encode() in exchange.body) as url:
        env = moto | {"AWS_ENDPOINT_URL_IAM": url}
        assert "with one function" in deploy(*LOCATIONS, env=env).stderr
        assert "iam:GetRole" in deploy("--output", "s3://data/other/", "--replace", env=env, status=1).stderr


def test_a_change_to_a_given_role_leaves_no_function_with_the_drivers_own(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    given = ["--role", foreign_role(moto, "theirs"), "--output", "s3://data/other/", "--replace"]
    with refusing(moto, lambda exchange: "skysort-driver" in exchange.path) as url:
        assert "lambda:GetFunction" in deploy(*given, env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1).stderr
    with refusing(moto, lambda exchange: True) as url:
        deploy(*given, env=moto | {"AWS_ENDPOINT_URL_IAM": url})
    assert "skysort-driver" not in contents(moto)
    assert deploy().stderr == ""


def test_so_it_does_if_it_is_stopped_and_repeated(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    given = ["--role", foreign_role(moto, "theirs"), "--output", "s3://data/other/", "--replace"]
    with refusing(moto, lambda exchange: True) as iam:
        blind = moto | {"AWS_ENDPOINT_URL_IAM": iam}
        with refusing(moto, lambda exchange: exchange.command == "DELETE") as url:
            deploy(*given, env=blind | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1)
        deploy(*given, env=blind)
    assert "skysort-driver" not in contents(moto)


def test_a_change_of_role_that_is_refused_deletes_no_function(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    with refusing(moto, lambda exchange: exchange.command == "PUT") as url:
        deploy("--role", foreign_role(moto, "theirs"), env=moto | {"AWS_ENDPOINT_URL_LAMBDA": url}, status=1)
    assert "skysort-driver" in contents(moto)


def test_a_given_role_for_drivers_may_have_the_usual_name(deploy, moto):
    deploy(*LOCATIONS, *SMALL, "--role", foreign_role(moto, ROLE), "--driver-role", foreign_role(moto, DRIVER_ROLE))
    assert "lambda:InvokeFunction" in deploy("--input", "s3://data/more/").stdout
    deploy()
    assert "skysort-driver" in contents(moto)


def test_the_drivers_role_keeps_a_boundary_of_its_own(deploy, moto):
    workers, drivers = (f"arn:aws:iam::123456789012:policy/{name}" for name in ["workers", "drivers"])
    deploy(*LOCATIONS, *SMALL, "--permissions-boundary", workers)
    iam = client("iam", moto)
    iam.put_role_permissions_boundary(RoleName=DRIVER_ROLE, PermissionsBoundary=drivers)
    deploy(*LOCATIONS)
    assert iam.get_role(RoleName=DRIVER_ROLE)["Role"]["PermissionsBoundary"]["PermissionsBoundaryArn"] == drivers


@known_issue
def test_a_change_to_a_given_role_leaves_the_workers_own_no_right_that_it_withdraws(deploy, moto):
    deploy(*LOCATIONS, *SMALL)
    deploy("--role", foreign_role(moto, "theirs"), "--output", "s3://data/other/", "--replace")
    expect(ROLE not in contents(moto) or ("s3:PutObject", "arn:aws:s3:::data/sorted/*") not in grants(moto, ROLE))
