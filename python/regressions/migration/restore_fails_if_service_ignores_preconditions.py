"""`restore` cannot load intact backups from a service that ignores `If-None-Match`.

Promises: K1 and K3.

Trigger: the service, or a gateway before it, accepts `If-None-Match: *` without evaluating it, which the
archive.md of 95fe88a6 permits. The script starts to omit the header after a confirmed backup. All nodes
are lost, and the operator restores the cluster.
--control  The service evaluates the header.

Expected: within RESTORE_TIMEOUT_S (default 40), the values are readable.
"""

import os
import subprocess
import time

from _archive_proxy import FAST_ARCHIVE_CONFIG, Proxy, list_read_failures, write_files

from harness import Cluster, run_main

PROXY_PORT = 9101
RESTORE_TIMEOUT_S = float(os.environ.get("RESTORE_TIMEOUT_S", "40"))


def check_restore(is_control):
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1"
    )
    config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'
    with Cluster(config=config + FAST_ARCHIVE_CONFIG) as cluster:
        service, omitted_headers = cluster.add_archive(), []

        def handle_request(request):
            request.send_reply(*request.forward(service.port, omitted_headers))

        Proxy(PROXY_PORT, handle_request)
        cluster.start(shard_count=1)
        values = write_files(cluster.client, 3)
        cluster.run_checked_command("backup")
        cluster.stop_nodes()
        if not is_control:
            omitted_headers.append("if-none-match")
        for node in cluster.nodes:
            node.erase_directory()
        cluster.start_all_nodes()

        start_time = time.monotonic()
        try:
            result = cluster.run_command("restore", timeout_s=RESTORE_TIMEOUT_S)
            outcome, output = f"exit code {result.returncode}", result.stderr
        except subprocess.TimeoutExpired as error:
            outcome, output = "still running", (error.stderr or b"").decode()
        print(f"restore after {time.monotonic() - start_time:.0f} s: {outcome}, {output=}")
        log_count = sum(len(node.list_log_lines("If-None-Match")) for node in cluster.nodes)
        print(f"log lines that name the header: {log_count}")
        failures = list_read_failures(cluster.create_client(timeout_s=3), values)
        print(f"unreadable values: expected 0, actual {len(failures)} of {len(values)}")
        return bool(failures)


run_main(check_restore)
