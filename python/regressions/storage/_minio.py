"""Starts MinIO on loopback. The program is MINIO_BINARY, or `minio` in PATH (conda-forge:
minio-server).
"""

import os
import subprocess
import tempfile

import boto3
import botocore.config

from harness import poll_until, run_checked
from harness.files import decode_content

MINIO_PORT, BUCKET = 9100, "memory"
KEY_ID, SECRET_KEY = "test-key-id", "test-secret-key"


def format_archive_config(port=MINIO_PORT, bucket=BUCKET):
    return f'[archive]\nurl = "s3://{bucket}/production"\nendpoint = "http://127.0.0.1:{port}"\n'


def start_minio():
    """Creates BUCKET, sets the variables for the nodes, and returns an S3 client."""
    directory = tempfile.mkdtemp(prefix="minio-")
    run_checked("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", directory)
    os.environ.update(
        AWS_ACCESS_KEY_ID=KEY_ID, AWS_SECRET_ACCESS_KEY=SECRET_KEY, AWS_REGION="us-east-1"
    )
    variables = {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": directory}
    subprocess.Popen(
        [
            os.environ.get("MINIO_BINARY", "minio"),
            "server",
            "--address",
            f"127.0.0.1:{MINIO_PORT}",
            f"{directory}/data",
        ],
        env={
            **os.environ,
            **variables,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "GOMAXPROCS": "4",
        },
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    config = botocore.config.Config(
        retries={"max_attempts": 0}, proxies={}, request_checksum_calculation="when_required"
    )
    client = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{MINIO_PORT}", config=config)

    def create_bucket():
        try:
            return client.create_bucket(Bucket=BUCKET)
        except Exception:
            return None

    assert poll_until(create_bucket, 30), "MinIO did not start"
    return client


def find_versions(s3, marker):
    """Returns the key, the version ID and `IsLatest` of each object version that contains `marker`."""
    matches = []
    for page in s3.get_paginator("list_object_versions").paginate(Bucket=BUCKET):
        for version in page.get("Versions", []):
            if version["Key"].endswith(".pack") and version["Size"] > 0:
                body = s3.get_object(
                    Bucket=BUCKET, Key=version["Key"], VersionId=version["VersionId"]
                )["Body"].read()
                matches += (
                    [(version["Key"], version["VersionId"], version["IsLatest"])]
                    if marker in decode_content(body)
                    else []
                )
    return matches
