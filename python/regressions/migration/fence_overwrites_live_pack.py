"""A node overwrites a live pack with an empty object if the service ignores `If-None-Match`.

Promises: B1, R1, and Z4 (a pack name is never reused or overwritten). archive.md only demands that
the service "must accept `If-None-Match: *` on a PUT", and its test of the settings passes.

Trigger: the service, or a gateway before it, accepts that header without evaluating it. The first PUT
of each pack gets one 502, and its retry succeeds.
--control  The service evaluates the header.

Expected: the cluster refuses such a service, or all acknowledged values stay readable.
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

from harness import Cluster, SetupError, poll_until, run_main

PROXY_PORT = 9101


def main(is_control):
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1"
    )
    config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'
    with Cluster(config=config + FAST_ARCHIVE_CONFIG) as cluster:
        service, failed_paths, empty_puts = cluster.add_archive(), set(), []

        def handle_request(request):
            if request.is_pack_upload() and request.path not in failed_paths:
                failed_paths.add(request.path)
                return request.send_reply(502)
            reply = request.forward(service.port, [] if is_control else ["if-none-match"])
            if request.command == "PUT" and request.path in failed_paths and not request.body:
                empty_puts.append(reply[0])
            request.send_reply(*reply)

        Proxy(PROXY_PORT, handle_request)
        try:
            cluster.start(shard_count=2)
        except (SetupError, TimeoutError):
            output = "".join(node.log_path.read_text(errors="replace") for node in cluster.nodes)
            if is_control or "if-none-match" not in f"{output}{cluster.list_problems()}".lower():
                raise
            print("the cluster refuses the service, and names If-None-Match")
            return False
        client = cluster.create_client(timeout_s=10)
        # The age makes the groups due for their automatic demotion now.
        values = write_files(client, 20, idle_time=70 * DAY_S)
        poll_until(lambda: count_cold_groups(client, values) == len(values), 40, 1)
        time.sleep(10)
        print(
            f"cold groups: {count_cold_groups(client, values)}; replies to empty PUTs: {empty_puts}"
        )
        print("before the reads: healthy =", cluster.is_healthy())
        failures = list_read_failures(client, values)
        print(f"expected: 0 of {len(values)} values are unreadable")
        print(f"actual:   {len(failures)}", [failure[:300] for failure in failures[:1]])
        return bool(failures)


run_main(main)
