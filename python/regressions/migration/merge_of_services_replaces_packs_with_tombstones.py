"""The documented merge of two archive services replaces live packs with empty objects.

Promises: B1, Z4 (a pack name is never reused or overwritten), and archive.md, "Move the archive":
"copy all objects below PREFIX/CLUSTER/. You can merge several bundled services into one in this way."

Trigger: two bundled services answer some requests with 503 for a while, during which old groups are
archived. Later the cluster is stopped, all objects of the second service are copied into the first
with an S3 client, and the nodes start with the first alone.
--no-clobber  The copy skips the keys that the first service has.
--control     No request fails.

Expected: all acknowledged values are readable after the merge.
"""

import signal
import sys
import time

import boto3
import botocore.config
from _archive_proxy import (
    DAY_S,
    FAST_ARCHIVE_CONFIG,
    count_cold_groups,
    list_read_failures,
    write_files,
)

from harness import run_main, start_cluster, wait_until

BUCKET = "tiermem"


def create_s3_client(service):
    config = botocore.config.Config(proxies={}, request_checksum_calculation="when_required")
    return boto3.client(
        "s3",
        endpoint_url=f"http://{service.endpoint}",
        aws_access_key_id="dummy",
        aws_secret_access_key="dummy",
        region_name="us-east-1",
        config=config,
    )


def list_sizes(s3):
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET)
    return {item["Key"]: item["Size"] for page in pages for item in page.get("Contents", [])}


def main(is_control):
    with start_cluster(config=FAST_ARCHIVE_CONFIG, shard_count=16, archive_count=2) as cluster:
        client, values = cluster.create_client(timeout_s=30), {}
        for service in [] if is_control else cluster.archives:
            service.set_faults(unavailable_probability=0.2)
        for prefix in ["ana", "bela", "chen"]:
            # The age makes the groups due for their automatic demotion now.
            values |= write_files(client, 30, prefix=prefix, idle_time=70 * DAY_S)
            wait_until(lambda: count_cold_groups(client, values) == len(values), 90, "demotion", 1)
        for service in cluster.archives:
            service.set_faults()
        time.sleep(8)
        cluster.wait_until_healthy(60)
        assert not list_read_failures(client, values), "a read failed before the merge"

        cluster.stop_nodes(signal_number=signal.SIGTERM)
        target, source = map(create_s3_client, cluster.archives)
        target_sizes, source_sizes = list_sizes(target), list_sizes(source)
        for key in source_sizes:
            if not ("--no-clobber" in sys.argv and key in target_sizes):
                body = source.get_object(Bucket=BUCKET, Key=key)["Body"].read()
                target.put_object(Bucket=BUCKET, Key=key, Body=body)
        shared_keys = [key for key in source_sizes if key.endswith(".pack") and key in target_sizes]
        print(
            "sizes of the packs on both services:",
            [(target_sizes[k], source_sizes[k]) for k in shared_keys],
        )
        cluster.archives.pop().stop()
        cluster.start_all_nodes()
        cluster.poll_until_healthy(20)

        failures = list_read_failures(cluster.create_client(timeout_s=10), values)
        print(f"expected: 0 of {len(values)} values are unreadable after the merge")
        print(f"actual:   {len(failures)}", [failure[:300] for failure in failures[:1]])
        print("problems:", [problem[:200] for problem in cluster.list_problems()[:1]])
        return bool(failures)


run_main(main)
