"""A demotion drops all three local copies without reading the archive copy back.

Promise: R1. guarantees.md: "tiermem verifies each upload, and reads the archive copy back before a
demotion or a repair drops the last local copy."

Trigger: the storage of the service damages each pack after the service has verified the checksum of
the PUT. Old groups are imported, so that they go from three local copies straight to the archive.
--control  No pack is damaged.

Expected: all acknowledged values stay readable.
"""

import os
import time

from _archive_proxy import (
    DAY_S,
    FAST_ARCHIVE_CONFIG,
    Proxy,
    count_cold_groups,
    list_read_failures,
    write_files,
)

from harness import Cluster, poll_until, run_main

PROXY_PORT = 9101


def damage_stored_pack(directory, body):
    """Inverts one byte in each 4 KiB of the payloads of the file that stores `body`."""
    for path in directory.glob("buckets/*/*"):
        content = bytearray(path.read_bytes())
        if content.startswith(body):
            for offset in range(2048, len(body) - 4096, 4096):
                content[offset] ^= 0xFF
            with open(path, "r+b") as file:
                file.write(content)


def main(is_control):
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1"
    )
    config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'
    with Cluster(config=config + FAST_ARCHIVE_CONFIG) as cluster:
        service, pack_methods = cluster.add_archive(), []

        def handle_request(request):
            reply = request.forward(service.port)
            if request.is_pack_upload() and not is_control:
                damage_stored_pack(service.data_directory, request.body)
            if request.path.endswith(".pack"):
                pack_methods.append(request.command)
            request.send_reply(*reply)

        Proxy(PROXY_PORT, handle_request)
        cluster.start(shard_count=2)
        client = cluster.create_client(timeout_s=5)
        values = write_files(client, 20, idle_time=70 * DAY_S)
        poll_until(lambda: count_cold_groups(client, values) == len(values), 25, 1)
        time.sleep(3)
        counts = {method: pack_methods.count(method) for method in ["PUT", "HEAD", "GET"]}
        print(f"cold groups: {count_cold_groups(client, values)}; requests for packs: {counts}")
        failures = list_read_failures(client, values)
        print(f"expected: 0 of {len(values)} values are unreadable")
        print(f"actual:   {len(failures)}", [failure[:330] for failure in failures[:1]])
        return bool(failures)


run_main(main)
