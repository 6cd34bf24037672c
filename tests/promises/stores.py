"""The checker's own access to a job's files, in a bucket or a local folder."""

import contextlib
import os
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Protocol

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

#: What the names of the stand-in's scratch buckets start with.
SCRATCH = "skysort-scratch-"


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

    def uploads(self, prefix: str) -> list[str]:
        """The key of each multipart upload that is open under the prefix."""


class Bucket:
    def __init__(self, s3: Any, bucket: str) -> None:
        self.client, self.bucket = s3, bucket

    @staticmethod
    def create(env: Mapping[str, str], name: str) -> "Bucket":
        s3 = client("s3", env)
        s3.create_bucket(Bucket=name)
        return Bucket(s3, name)

    def scratch_buckets(self) -> list[str]:
        """Those of the stand-in that holds this bucket."""
        return [it["Name"] for it in self.client.list_buckets()["Buckets"] if it["Name"].startswith(SCRATCH)]

    def address(self, key: str) -> str:
        return f"s3://{self.bucket}/{key}"

    def put(self, key: str, data: bytes, metadata: Mapping[str, str] | None = None) -> None:
        self.client.put_object(**self._place(key), Body=data, Metadata=metadata or {})

    def get(self, key: str) -> bytes | None:
        try:
            return bytes(self.client.get_object(**self._place(key))["Body"].read())
        except ClientError as error:
            if error.response["Error"]["Code"] == "NoSuchKey":
                return None
            raise

    def delete(self, key: str) -> None:
        self.client.delete_object(**self._place(key))

    def metadata(self, key: str) -> dict[str, str]:
        return dict(self.client.head_object(**self._place(key))["Metadata"])

    def versions(self, prefix: str) -> dict[str, str]:
        return self._list(self.bucket, prefix)

    def uploads(self, prefix: str) -> list[str]:
        listing = self.client.list_multipart_uploads(Bucket=self.bucket, Prefix=prefix)
        return [upload["Key"] for upload in listing.get("Uploads", [])]

    def _list(self, bucket: str, prefix: str) -> dict[str, str]:
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
        return {item["Key"]: item["ETag"] for page in pages for item in page.get("Contents", [])}

    def _place(self, key: str) -> dict[str, str]:
        return {"Bucket": self.bucket, "Key": key}


@contextlib.contextmanager
def _unless_lost() -> Iterator[None]:
    """A bucket that a scenario has deleted or denied shows nothing until it is back."""
    try:
        yield
    except ClientError as error:
        if error.response["Error"]["Code"] not in ("NoSuchBucket", "AccessDenied"):
            raise


class BucketWithScratch(Bucket):
    """Shows what the scratch buckets hold as if it lay under `output`, but for the folders that `foreign` gives."""

    def __init__(self, bucket: Bucket, output: str, scratch: list[str], foreign: Callable[[], tuple[str, ...]]) -> None:
        super().__init__(bucket.client, bucket.bucket)
        self.output, self.scratch, self.foreign = output, scratch, foreign
        self._homes: dict[str, str] = {}

    def versions(self, prefix: str) -> dict[str, str]:
        with ThreadPoolExecutor(8) as pool:
            listings = pool.map(self._list_scratch, self.scratch)
            found, foreign = super().versions(prefix), self.foreign()
        for bucket, listing in zip(self.scratch, listings, strict=True):
            own = {self.output + key: tag for key, tag in listing.items() if not key.startswith(foreign)}
            self._homes |= dict.fromkeys(own, bucket)
            found |= own
        return {key: tag for key, tag in found.items() if key.startswith(prefix)}

    def uploads(self, prefix: str) -> list[str]:
        found, foreign = super().uploads(prefix), self.foreign()
        for bucket in self.scratch:
            with _unless_lost():
                keys = Bucket(self.client, bucket).uploads("")
                found += (self.output + key for key in keys if not key.startswith(foreign))
        return [key for key in found if key.startswith(prefix)]

    def _list_scratch(self, bucket: str) -> dict[str, str]:
        with _unless_lost():
            return self._list(bucket, "")
        return {}

    def _place(self, key: str) -> dict[str, str]:
        """Where a listing last showed it."""
        if key in self._homes:
            return {"Bucket": self._homes[key], "Key": key.removeprefix(self.output)}
        return super()._place(key)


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

    def uploads(self, prefix: str) -> list[str]:
        return []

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
