"""A whole job on the deployed package, with an outside implementation of every service.

moto takes the deployment. The package that it was sent runs under AWS's Runtime Interface Emulator, against MinIO,
with credentials that MinIO limits to the deployed policy.
"""

import base64
import json
import subprocess
import threading

import pytest
from botocore.exceptions import ClientError
from support import assert_result, client, free_port, running, serving, temporary_keys, upload_records


def test_the_deployed_package_sorts_under_the_deployed_policy(skysort, worker, moto, minio, bucket, tmp_path):
    s3 = client("s3", minio)
    expected = upload_records(s3, bucket, ["raw/a", "raw/b", "raw/c"], 30_000)
    raw, out = f"s3://{bucket}/raw/", f"s3://{bucket}/sorted/"
    emulator_port, one_at_a_time = free_port(), threading.Lock()

    def lambda_api(exchange):
        if "/invocations" in exchange.path:
            with one_at_a_time:
                path = "/2015-03-31/functions/function/invocations"
                return exchange.forward(f"http://127.0.0.1:{emulator_port}", path)
        if "/account-settings" in exchange.path:
            limit = {"ConcurrentExecutions": 1, "UnreservedConcurrentExecutions": 1}
            return exchange.reply(200, {"AccountLimit": limit})
        if exchange.command == "POST" and exchange.path.rstrip("/").endswith("/functions"):
            (tmp_path / "package.zip").write_bytes(base64.b64decode(json.loads(exchange.body)["Code"]["ZipFile"]))
        return exchange.forward(moto["AWS_ENDPOINT_URL"])

    with serving(lambda_api) as url:
        laptop = moto | {"AWS_ENDPOINT_URL_LAMBDA": url, "AWS_ENDPOINT_URL_S3": minio["AWS_ENDPOINT_URL"]}
        # The output holds the input, so only the policy's Deny keeps the input read-only.
        places = ["--input", raw, "--output", f"s3://{bucket}/"]
        # MinIO has no PutPublicAccessBlock, without which deploy makes no scratch bucket.
        skysort(laptop, "deploy", *places, "--scratch-buckets", 0, "--worker-binary", worker)
        subprocess.run(["unzip", "-q", "package.zip"], cwd=tmp_path, check=True)
        function = client("lambda", moto).get_function_configuration(FunctionName="skysort")
        role = function["Role"].rpartition("/")[2]
        policy = client("iam", moto).get_role_policy(RoleName=role, PolicyName="skysort-locations")["PolicyDocument"]
        sandbox = minio | temporary_keys(minio, Policy=json.dumps(policy))
        # A name, so that the statically linked worker must use its own resolver.
        sandbox["AWS_ENDPOINT_URL"] = minio["AWS_ENDPOINT_URL"].replace("127.0.0.1", "localhost")
        sandbox["AWS_LAMBDA_FUNCTION_MEMORY_SIZE"] = str(function["MemorySize"])
        sandbox["AWS_LAMBDA_FUNCTION_TIMEOUT"] = str(function["Timeout"])

        # Without both addresses the emulator listens on every interface.
        addresses = ["--runtime-interface-emulator-address", f"127.0.0.1:{emulator_port}"]
        addresses += ["--runtime-api-address", f"127.0.0.1:{free_port()}"]
        with running(["aws-lambda-rie", *addresses, tmp_path / "bootstrap"], sandbox, emulator_port, cwd=tmp_path):
            report = skysort(laptop, "sort", raw, out, "--passes", 2, "--json").stdout.splitlines()[-1]
            skysort(laptop, "verify", out, "--input", raw)

    assert json.loads(report)["passes"] == 2
    assert_result(s3, bucket, "sorted/", expected)
    with pytest.raises(ClientError, match="AccessDenied"):
        client("s3", sandbox).put_object(Bucket=bucket, Key="raw/a", Body=b"")
    with pytest.raises(ClientError, match="AccessDenied"):
        client("s3", sandbox).delete_object(Bucket=bucket, Key="raw/a")
