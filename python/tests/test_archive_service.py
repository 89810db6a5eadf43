"""A stock S3 client against the bundled archive service, without and with credentials."""

import configparser
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from botocore.exceptions import SSLError
from cluster import run_command
from s3_contract import Bucket, S3Contract, create_client, expect_error


@contextmanager
def run_archive(directory: Path, *arguments: str | Path) -> Iterator[str]:
    """Run the service on a free loopback port, and yield its `HOST:PORT`."""
    config_path = directory / "tiermem.toml"
    config_path.write_text('[archive.emulator]\nlatency_min = "1ms"\nlatency_p99 = "2ms"\n')
    command = [os.environ["TIERMEM_BINARY"], "archive", "run", "--listen", "127.0.0.1:0"]
    options = ("--data-dir", directory / "data", "--config", config_path, *arguments)
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            line = process.stdout.readline()
            assert line.startswith("listening on "), line
            yield line.split()[-1]
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def plain_options(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Any]]:
    with run_archive(tmp_path_factory.mktemp("plain")) as address:
        yield {"endpoint": f"http://{address}", "key_id": "any", "secret_key": "any"}


@pytest.fixture(scope="module")
def tls_options(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Any]]:
    directory = tmp_path_factory.mktemp("tls")
    credentials = directory / "credentials"
    run_command("init", "--credentials", credentials)
    keys = configparser.ConfigParser()
    keys.read(credentials / "archive.credentials")
    with run_archive(directory, "--credentials", credentials) as address:
        yield {
            "endpoint": f"https://{address}",
            "key_id": keys["default"]["aws_access_key_id"],
            "secret_key": keys["default"]["aws_secret_access_key"],
            "ca_path": credentials / "ca.pem",
        }


class TestArchiveService(S3Contract):
    @pytest.fixture(params=["plain_options", "tls_options"])
    def bucket(self, request: pytest.FixtureRequest) -> Bucket:
        return Bucket.create(create_client(**request.getfixturevalue(request.param)))

    def test_checksum_that_nodes_send_is_verified(self, bucket: Bucket) -> None:
        """It is not part of the contract, because SeaweedFS 4.18 ignores this header."""
        with expect_error(400, "BadDigest"):
            bucket.put_object("pack", b"data", ChecksumCRC64NVME="A" * 11 + "=")


def test_client_needs_the_keys_and_the_ca(tls_options: dict[str, Any]) -> None:
    with expect_error(403, "SignatureDoesNotMatch"):
        create_client(**tls_options | {"secret_key": "wrong"}).list_buckets()
    with expect_error(403, "InvalidAccessKeyId"):
        create_client(**tls_options | {"key_id": "wrong"}).list_buckets()
    with pytest.raises(SSLError):
        create_client(**tls_options | {"ca_path": None}).list_buckets()
