"""After the objects of two archive services have been copied to one, no node starts, not even for a restore.

Promise: docs/operations/archive.md, "When you move the archive, copy all objects below `PREFIX/CLUSTER/`", and X2 (restore).

Trigger, without a fault: the cluster stops, all objects of its two services are copied to one new service, and the
nodes start with that one. Then empty nodes restore the cluster from it.

Expected: both clusters run, and return all values.
With `--control`, each service is copied to its own new service.
"""

import re
import signal
import subprocess
import time

from harness import run_main, start_cluster
from harness.http_client import send_http_request
from harness.values import find_bad_reads, write_groups


def copy_objects(source, target) -> None:
    for key in re.findall(
        "<Key>(.*?)</Key>", send_http_request(source.port, "/tiermem?list-type=2")[1]
    ):
        target.fetch_path(f"/tiermem/{key}", "PUT", source.fetch_path(f"/tiermem/{key}"))


def check_cluster(cluster, values, description: str) -> bool:
    stopped_nodes = [node for node in cluster.nodes if not node.is_running()]
    failure_count = len(find_bad_reads(cluster.create_client(cluster.nodes_by_number, 3), values))
    print(
        f"{description}: expected 0 stopped nodes and 0 failed reads, actual {len(stopped_nodes)} and {failure_count}"
    )
    print(*[node.read_log().splitlines()[-1] for node in stopped_nodes[:1]])
    return bool(stopped_nodes) or failure_count > 0


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1, archive_count=2) as cluster:
        values = write_groups(cluster.create_client(), "user", 6, 5_000)
        for namespace in values:
            cluster.run_checked_command("move", f"{namespace}/group", "archive")
        cluster.run_checked_command("backup")
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        sources = list(cluster.archives)
        for source in sources:
            if is_control or source is sources[0]:
                cluster.add_archive()
            copy_objects(source, cluster.archives[-1])
            source.stop()
        del cluster.archives[:2]
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        time.sleep(8)
        has_bug = check_cluster(cluster, values, "restart")

        cluster.stop_nodes()
        for number, node in cluster.nodes_by_number.items():
            node.erase_directory()
            cluster.start_node(number)
        try:
            result = cluster.run_command("restore", timeout_s=45)
            print(f"restore: exit code {result.returncode}, {result.stderr[-400:]}")
        except subprocess.TimeoutExpired:
            print("restore: no end within 45 s")
        return check_cluster(cluster, values, "restore") or has_bug


run_main(reproduce_bug)
