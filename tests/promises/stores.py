"""The checker's own access to a job's files, in a bucket or a local folder."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Protocol

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError


def client(service: str, env: Mapping[str, str]) -> Any:
    """A client of the stand-in that printed `env`."""
    return boto3.client(
        service,
        endpoint_url=env["AWS_ENDPOINT_URL"],
        aws_access_key_id=env["AWS_ACCESS_KEY_ID"],
        aws_secret_access_key=env["AWS_SECRET_ACCESS_KEY"],
        aws_session_token=env.get("AWS_SESSION_TOKEN"),
        region_name="us-east-1",
        verify=env.get("AWS_CA_BUNDLE"),
        config=Config(s3={"addressing_style": "path"}, retries={"mode": "legacy", "max_attempts": 10}, proxies={}),
    )


class Store(Protocol):
    bucket: str

    def address(self, key: str) -> str:
        """The key as the command line takes it."""

    def put(self, key: str, data: bytes) -> None: ...

    def get(self, key: str) -> bytes | None: ...

    def delete(self, key: str) -> None: ...

    def versions(self, prefix: str) -> dict[str, str]:
        """Every key under the prefix, with a tag that changes when its bytes do."""


class Bucket:
    def __init__(self, env: Mapping[str, str], bucket: str) -> None:
        self.bucket = bucket
        self.client = client("s3", env)
        self.client.create_bucket(Bucket=bucket)

    def address(self, key: str) -> str:
        return f"s3://{self.bucket}/{key}"

    def put(self, key: str, data: bytes) -> None:
        self.client.put_object(Bucket=self.bucket, Key=key, Body=data)

    def get(self, key: str) -> bytes | None:
        try:
            return bytes(self.client.get_object(Bucket=self.bucket, Key=key)["Body"].read())
        except ClientError as error:
            if error.response["Error"]["Code"] == "NoSuchKey":
                return None
            raise

    def delete(self, key: str) -> None:
        self.client.delete_object(Bucket=self.bucket, Key=key)

    def versions(self, prefix: str) -> dict[str, str]:
        return self._list(self.bucket, prefix)

    def _list(self, bucket: str, prefix: str) -> dict[str, str]:
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
        return {item["Key"]: item["ETag"] for page in pages for item in page.get("Contents", [])}

    def metadata(self, key: str) -> dict[str, str]:
        return dict(self.client.head_object(Bucket=self.bucket, Key=key)["Metadata"])


class BucketWithScratch(Bucket):
    """Lists what the scratch buckets hold as if it lay under `output`."""

    def __init__(self, env: Mapping[str, str], bucket: str, output: str, scratch: list[str]) -> None:
        super().__init__(env, bucket)
        self.output, self.scratch = output, scratch

    def versions(self, prefix: str) -> dict[str, str]:
        found = super().versions(prefix)
        for bucket in self.scratch:
            found |= {self.output + key: tag for key, tag in self._list(bucket, "").items()}
        return {key: tag for key, tag in found.items() if key.startswith(prefix)}


class Folder:
    """`seen_at` is where this process reaches the folder, if the product runs in another mount namespace."""

    bucket = ""

    def __init__(self, path: Path, seen_at: Path | None = None) -> None:
        self.path = path
        self.seen_at = seen_at or path

    def address(self, key: str) -> str:
        return str(self.path / key)

    def put(self, key: str, data: bytes) -> None:
        (self.seen_at / key).parent.mkdir(parents=True, exist_ok=True)
        (self.seen_at / key).write_bytes(data)

    def get(self, key: str) -> bytes | None:
        try:
            return (self.seen_at / key).read_bytes()
        except FileNotFoundError:
            return None

    def delete(self, key: str) -> None:
        (self.seen_at / key).unlink(missing_ok=True)

    def versions(self, prefix: str) -> dict[str, str]:
        found = {}
        for folder, _, names in os.walk(self.seen_at / prefix):
            for path in (Path(folder, name) for name in names):
                try:
                    stat = path.stat()
                except FileNotFoundError:
                    continue
                found[str(path.relative_to(self.seen_at))] = f"{stat.st_ino}-{stat.st_size}-{stat.st_mtime_ns}"
        return found
