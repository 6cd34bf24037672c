"""`doctor` passes only a deployment whose every function can be run."""

import json
import re

import pytest
from support import client, serving


@pytest.mark.parametrize("stand_in", [["--functions", "3", "--link", "4MiB", "--memory", "256MiB"]], indirect=True)
@pytest.mark.parametrize("denied", ["skysort-extra-2", "skysort-driver"])
def test_a_function_that_may_not_be_invoked_is_named(skysort, stand_in, denied):
    client("s3", stand_in).create_bucket(Bucket="job")

    def answer(exchange):
        if f"/functions/{denied}/" in exchange.path:
            return exchange.reply(403, {"__type": "AccessDeniedException", "message": "not authorized"})
        return exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        env = stand_in | {"AWS_ENDPOINT_URL_LAMBDA": url}
        done = skysort(env, "doctor", "--output=s3://job/out/", "--duration=500ms", "--json", status=1)
    checks = json.loads(done.stdout)["checks"]
    assert denied in [it["on"].split()[0] for it in checks if it["needed"] and it["problem"]]
    tried = {it["action"] for it in checks if it["who"] == "drivers"}
    assert ("s3:PutObject" in tried) == (denied != "skysort-driver")


@pytest.mark.parametrize("stand_in", [["--link", "4MiB", "--memory", "256MiB"]], indirect=True)
@pytest.mark.parametrize(
    ("pattern", "status", "action"),
    [
        (r"DELETE /job/.*uploadId", 403, "list and abort uploads"),
        (r"GET /job.*\?uploads", 403, "list and abort uploads"),
        (r"POST /job/.*uploadId", 501, "multipart upload"),
        (r"DELETE /job/.*uploadId", 204, "multipart upload"),
    ],
)
def test_an_output_whose_uploads_cannot_be_revoked_is_named(skysort, stand_in, pattern, status, action):
    client("s3", stand_in).create_bucket(Bucket="job")

    def answer(exchange):
        if re.match(pattern, f"{exchange.command} {exchange.path}"):
            return exchange.reply(status)
        return exchange.forward(stand_in["AWS_ENDPOINT_URL"])

    with serving(answer) as url:
        env = stand_in | {"AWS_ENDPOINT_URL_S3": url}
        done = skysort(env, "doctor", "--output=s3://job/out/", "--duration=500ms", "--json", status=1)
    checks = json.loads(done.stdout)["checks"]
    assert [(it["who"], it["action"]) for it in checks if it["needed"] and it["problem"]] == [("you", action)]
