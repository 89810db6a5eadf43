"""The cluster drops two of three copies for a pack, and then accepts an archive that lacks that pack.

Promises: R3 (an outdated archive is detected), B1, and archive.md: the cluster writes a sequence marker
"before it relies on a new pack".

Trigger: the archive fails over to a replica that lags by one upload. If `status` warns, the operator
returns to the real archive, as archive.md says. Then one node is destroyed.
--exchange  The rest of ARCHIVE-15: no node is destroyed. The groups are moved to the archive, and the
            endpoint leads to the first service again for about a second, right after a shared check.
--control   The failover comes 20 s after the upload. With --exchange, only the exchange is left out.

Expected: all acknowledged values stay readable.
"""

import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _archive_proxy import DAY_S, FAST_ARCHIVE_CONFIG, Proxy, list_read_failures, write_files

import tiermem
from harness import ArchiveService, Cluster, poll_until, run_main, wait_until

PROXY_PORT = 9101
HAS_EXCHANGE = "--exchange" in sys.argv


def move_group(client, namespace):
    try:
        client.group(namespace, "chat").move("archive")
    except tiermem.TiermemError as error:
        print(f"the move of {namespace} failed: {str(error)[:150]}")


def main(is_control):
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1"
    )
    config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'
    with Cluster(config=config + FAST_ARCHIVE_CONFIG, omits_stopped_nodes=True) as cluster:
        primary = cluster.add_archive()
        replica = ArchiveService(cluster.directory, "replica", 9102)
        cluster.archives.append(replica)
        route = {"port": primary.port}
        Proxy(PROXY_PORT, lambda request: request.send_reply(*request.forward(route["port"])))
        cluster.start(shard_count=1)
        client = cluster.create_client(timeout_s=8)

        def write_warm_files(prefix, count):
            values = write_files(client, count, prefix=prefix, idle_time=30 * DAY_S)
            groups = [client.group(namespace, "chat") for namespace in values]
            wait_until(lambda: all(g.stat().warm_bytes for g in groups), 60, "the upload", 0.02)
            return values

        def count_markers():
            listing = primary.fetch_path("/tiermem?list-type=2").decode()
            return listing.count("/sequence/")

        first_values = write_warm_files("first", 1)
        time.sleep(15)
        # A marker in the background can precede the failover by chance, so the set-up is repeated.
        for attempt_index in range(4):
            replica.stop()
            replica.erase_directory()
            marker_count = count_markers()
            shutil.copytree(primary.data_directory, replica.data_directory)
            replica.start()
            values = write_warm_files(f"user-{attempt_index}", 8)
            is_late = is_control and not HAS_EXCHANGE
            time.sleep(20 if is_late else 0)
            route["port"] = replica.port
            time.sleep(1)
            if is_late or count_markers() == marker_count or attempt_index == 3:
                break
            route["port"] = primary.port
            time.sleep(12)

        def list_warnings():
            return [
                text for text in map(str, cluster.get_status()["warnings"]) if "outdated" in text
            ]

        write_files(client, 1, prefix="probe", idle_time=70 * DAY_S)
        is_detected = poll_until(list_warnings, 20, 1)
        print(f"the outdated archive is detected: {is_detected}; healthy: {cluster.is_healthy()}")
        if is_detected:
            route["port"] = primary.port
            poll_until(lambda: not list_warnings(), 30, 1)
        if HAS_EXCHANGE:
            accepted_port = route["port"]
            move_group(client, *first_values)
            route["port"] = accepted_port if is_control else primary.port
            with ThreadPoolExecutor(len(values)) as pool:
                pool.map(lambda namespace: move_group(client, namespace), values)
                time.sleep(1)
                route["port"] = accepted_port
        else:
            # The node whose segments have the warm copies is not known, so each is stopped in turn.
            for node in cluster.nodes:
                node.stop()
                if list_read_failures(cluster.create_client(timeout_s=5), values):
                    print(f"{node.name} is destroyed")
                    node.erase_directory()
                    node.start()
                    break
                node.start()
                cluster.poll_until_healthy(20)
        time.sleep(5)
        failures = list_read_failures(cluster.create_client(timeout_s=8), values)
        print(f"expected: 0 of {len(values)} values are unreadable")
        print(f"actual:   {len(failures)}", [failure[:330] for failure in failures[:1]])
        return bool(failures)


run_main(main)
