"""What nodes and stock clients assume of an S3 service. Each test needs the fixture `bucket`."""

import io
import os
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest import mock

import boto3
import pytest
from boto3.s3.transfer import TransferConfig
from botocore.config import Config
from botocore.exceptions import ClientError

MAX_PAGE_LENGTH = 1000


def create_client(endpoint: str, key_id: str, secret_key: str, ca_path: Path | None = None) -> Any:
    """Create a boto3 client that uses no shared file, proxy or instance metadata."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    environment["AWS_EC2_METADATA_DISABLED"] = "true"
    environment["AWS_CONFIG_FILE"] = environment["AWS_SHARED_CREDENTIALS_FILE"] = os.devnull
    with mock.patch.dict(os.environ, environment, clear=True):
        return boto3.Session(key_id, secret_key, region_name="us-east-1").client(
            "s3",
            endpoint_url=endpoint,
            verify=str(ca_path) if ca_path else None,
            config=Config(proxies={}, retries={"total_max_attempts": 1}, max_pool_connections=32),
        )


@dataclass
class Bucket:
    client: Any
    name: str

    @classmethod
    def create(cls, client: Any) -> "Bucket":
        name = f"test-{uuid.uuid4().hex}"
        client.create_bucket(Bucket=name)
        return cls(client, name)

    def put_object(self, key: str, data: bytes, **options: Any) -> Any:
        return self.client.put_object(Bucket=self.name, Key=key, Body=data, **options)

    def read_object(self, key: str, **options: Any) -> bytes:
        return bytes(self.client.get_object(Bucket=self.name, Key=key, **options)["Body"].read())

    def list_pages(self, operation: str = "list_objects_v2", **options: Any) -> list[list[str]]:
        pages = self.client.get_paginator(operation).paginate(Bucket=self.name, **options)
        return [[item["Key"] for item in page.get("Contents", [])] for page in pages]


@contextmanager
def expect_error(status: int, code: str) -> Iterator[None]:
    with pytest.raises(ClientError) as failure:
        yield
    response = failure.value.response
    assert (response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"]) == (
        status,
        code,
    )


class S3Contract:
    def test_object_is_readable_and_listed_after_its_put(self, bucket: Bucket) -> None:
        key, data = "shard-1/a b+c%20é.pack", os.urandom(300_000)
        bucket.put_object(key, data, ContentType="application/x-test", Metadata={"owner": "bela"})
        assert bucket.read_object(key) == data
        assert bucket.list_pages(Prefix="shard-1/") == [[key]]
        head = bucket.client.head_object(Bucket=bucket.name, Key=key)
        assert (head["ContentLength"], head["ContentType"]) == (len(data), "application/x-test")
        assert {name.lower(): value for name, value in head["Metadata"].items()} == {
            "owner": "bela"
        }

    def test_ranges_are_clamped_or_refused(self, bucket: Bucket) -> None:
        bucket.put_object("pack", b"0123456789")
        cases = {"2-4": b"234", "7-": b"789", "-3": b"789", "8-99": b"89", "-99": b"0123456789"}
        for byte_range, expected in cases.items():
            assert bucket.read_object("pack", Range=f"bytes={byte_range}") == expected
        with expect_error(416, "InvalidRange"):
            bucket.read_object("pack", Range="bytes=11-20")

    def test_absent_key_differs_from_absent_bucket(self, bucket: Bucket) -> None:
        with expect_error(404, "NoSuchKey"):
            bucket.read_object("absent", Range="bytes=0-9")
        with expect_error(404, "NoSuchBucket"):
            Bucket(bucket.client, "absent-bucket").read_object("absent", Range="bytes=0-9")
        with expect_error(404, "404"):
            bucket.client.head_object(Bucket=bucket.name, Key="absent")

    def test_conditional_put_has_one_winner(self, bucket: Bucket) -> None:
        def try_create(index: int) -> int:
            try:
                response = bucket.put_object("pack", bytes([index]) * 100_000, IfNoneMatch="*")
            except ClientError as error:
                response = error.response
            return int(response["ResponseMetadata"]["HTTPStatusCode"])

        with ThreadPoolExecutor(8) as pool:
            statuses = list(pool.map(try_create, range(8)))
        assert statuses.count(200) == 1
        assert set(statuses) <= {200, 409, 412}
        with expect_error(412, "PreconditionFailed"):
            bucket.put_object("pack", b"other", IfNoneMatch="*")
        assert bucket.read_object("pack") == bytes([statuses.index(200)]) * 100_000

    def test_put_with_a_wrong_checksum_stores_nothing(self, bucket: Bucket) -> None:
        with expect_error(400, "BadDigest"):
            bucket.put_object("pack", b"data", ContentMD5="A" * 22 + "==")
        assert bucket.list_pages() == [[]]

    def test_delete_is_idempotent(self, bucket: Bucket) -> None:
        for key in "abc":
            bucket.put_object(key, b"")
        for _ in range(2):
            bucket.client.delete_object(Bucket=bucket.name, Key="a")
        keys = [{"Key": "b"}, {"Key": "absent"}]
        response = bucket.client.delete_objects(Bucket=bucket.name, Delete={"Objects": keys})
        assert "Errors" not in response
        assert bucket.list_pages() == [["c"]]

    def test_listing_has_pages_in_key_order(self, bucket: Bucket) -> None:
        keys = [f"shard-1/{index:04}" for index in range(MAX_PAGE_LENGTH + 5)]
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda key: bucket.put_object(key, b""), [*keys, "shard-10/0"]))
        for operation in ("list_objects", "list_objects_v2"):
            pages = bucket.list_pages(operation, Prefix="shard-1/")
            assert pages == [keys[:MAX_PAGE_LENGTH], keys[MAX_PAGE_LENGTH:]]
        listing = bucket.client.list_objects_v2(Bucket=bucket.name, Delimiter="/")
        assert [item["Prefix"] for item in listing["CommonPrefixes"]] == ["shard-1/", "shard-10/"]

    def test_managed_transfers_round_trip(self, bucket: Bucket) -> None:
        data, download = os.urandom(11 << 20), io.BytesIO()
        config = TransferConfig(multipart_threshold=5 << 20, multipart_chunksize=5 << 20)
        bucket.client.upload_fileobj(io.BytesIO(data), bucket.name, "large", Config=config)
        source = {"Bucket": bucket.name, "Key": "large"}
        bucket.client.copy_object(CopySource=source, Bucket=bucket.name, Key="copy")
        bucket.client.download_fileobj(bucket.name, "copy", download, Config=config)
        assert download.getvalue() == data
