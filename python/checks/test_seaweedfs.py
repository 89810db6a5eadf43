"""The S3 contract, the demo and a chaos run against SeaweedFS. `cargo xtask test-s3` runs it."""

import json
import os
import secrets
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from cluster import START_TIMEOUT_SECONDS, find_base_port
from s3_contract import Bucket, S3Contract, create_client

KEY_ID = "tiermem-test"


@dataclass
class Server:
    endpoint: str
    secret_key: str

    def create_bucket(self) -> Bucket:
        return Bucket.create(create_client(self.endpoint, KEY_ID, self.secret_key))

    def run_program(self, name: str, *arguments: str | Path) -> None:
        """Run a program beside `TIERMEM_BINARY`, with the keys of this server as its only ones."""
        environment = {key: value for key, value in os.environ.items() if key[:4] != "AWS_"}
        environment |= {"AWS_ACCESS_KEY_ID": KEY_ID, "AWS_SECRET_ACCESS_KEY": self.secret_key}
        program = Path(os.environ["TIERMEM_BINARY"]).with_name(name)
        subprocess.run([program, *arguments], env=environment, check=True)


def build_command(directory: Path, base_port: int) -> list[str]:
    """Every listener is on loopback or in `directory`, and telemetry is off."""
    weed = shutil.which("weed")
    assert weed, "`weed` is not in PATH; install the package `seaweedfs` from conda-forge"
    options: dict[str, object] = {
        "dir": directory,
        "ip": "127.0.0.1",
        "ip.bind": "127.0.0.1",
        "master.telemetry": "false",
        "master.volumeSizeLimitMB": 256,
        "volume.max": 200,
        "filer.localSocket": directory / "filer.sock",
        "s3": "true",
        "s3.config": directory / "s3.json",
        "s3.localSocket": directory / "s3.sock",
        "s3.port.iceberg": 0,
    }
    for index, service in enumerate(("s3", "master", "volume", "filer")):
        options[f"{service}.port"] = base_port + 2 * index
        options[f"{service}.port.grpc"] = base_port + 2 * index + 1
    return [weed, "server", *(f"-{name}={value}" for name, value in options.items())]


def wait_until_writable(server: Server, process: subprocess.Popen[bytes], log_path: Path) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            server.create_bucket().put_object("probe", b"probe")
            return
        except (BotoCoreError, ClientError) as error:
            if process.poll() is not None or time.monotonic() > deadline:
                pytest.fail(f"SeaweedFS did not start: {error}\n{log_path.read_text()}")
            time.sleep(0.5)


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    base_port = find_base_port()
    server = Server(f"http://127.0.0.1:{base_port}", secrets.token_hex(20))
    with tempfile.TemporaryDirectory(prefix="tiermem-seaweedfs-") as name:
        directory, log_path = Path(name), Path(name, "weed.log")
        keys = [{"accessKey": KEY_ID, "secretKey": server.secret_key}]
        identity = {"name": KEY_ID, "credentials": keys, "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        command = build_command(directory, base_port)
        with (
            log_path.open("wb") as log,
            subprocess.Popen(command, cwd=name, env={"HOME": name}, stderr=log) as process,
        ):
            try:
                wait_until_writable(server, process, log_path)
                yield server
            finally:
                process.kill()


@pytest.fixture
def bucket(server: Server) -> Bucket:
    return server.create_bucket()


def check_packs(bucket: Bucket) -> None:
    keys = [key for page in bucket.list_pages() for key in page]
    print(f"the bucket has {len(keys)} packs")
    assert keys
    assert all(key.startswith("prefix/") and key.endswith(".pack") for key in keys), keys


class TestSeaweedFs(S3Contract):
    pass


def test_demo(server: Server, bucket: Bucket, tmp_path: Path) -> None:
    config_path = tmp_path / "tiermem.toml"
    config_path.write_text(
        f'[archive]\nurl = "s3://{bucket.name}/prefix"\nendpoint = "{server.endpoint}"\n'
    )
    server.run_program("tiermem", "demo", "--config", config_path)
    check_packs(bucket)


def test_chaos(server: Server, bucket: Bucket) -> None:
    archive = [f"--archive-url=s3://{bucket.name}/prefix", f"--archive-endpoint={server.endpoint}"]
    server.run_program("tiermem-verify", "chaos", "--duration=3m", *archive)
    check_packs(bucket)
