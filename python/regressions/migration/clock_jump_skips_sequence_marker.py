"""The rest of ARCHIVE-15: after a jump of one monotonic clock, a pack becomes the only copy without a marker.

Promises: R3 (an outdated archive is detected), G1 (whatever the clocks), and archive.md: the cluster
writes a sequence marker "before it relies on a new pack".

Trigger: the monotonic clock of a shard leader jumps forward right after a warm upload. The groups are
moved to the archive. 15 s later, the archive fails over to a replica from before that upload. If
`status` warns, the operator returns to the real archive.
--control  No clock jumps.

Expected: the outdated archive is detected, and all acknowledged values stay readable.
"""

import os
import shutil
import time

from _archive_proxy import DAY_S, FAST_ARCHIVE_CONFIG, Proxy, list_read_failures, write_files
from consensus._machine_pause import install_clock_offsets, shift_clocks

from harness import ArchiveService, Cluster, SetupError, poll_until, run_main, wait_until
from harness.membership import get_voters

PROXY_PORT, JUMP_S = 9101, 60


def main(is_control):
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1"
    )
    config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'
    with Cluster(config=config + FAST_ARCHIVE_CONFIG) as cluster:
        install_clock_offsets(cluster)
        primary, replica = cluster.add_archive(), ArchiveService(cluster.directory, "replica", 9102)
        cluster.archives.append(replica)
        route, marker_paths = {"port": primary.port}, []

        def handle_request(request):
            if request.command == "PUT" and "/sequence/" in request.path:
                marker_paths.append(request.path)
            request.send_reply(*request.forward(route["port"]))

        Proxy(PROXY_PORT, handle_request)
        cluster.start(shard_count=1)
        client = cluster.create_client(timeout_s=10)
        write_files(client, 1, prefix="first")
        for _ in range(5):
            control_leader, leader = (voters[0] for voters in get_voters(cluster).values())
            if leader is not control_leader:
                break
            leader.stop()
            time.sleep(4)
            leader.start()
            cluster.wait_until_healthy(60)
        else:
            raise SetupError("one node leads both shards")
        for attempt_index in range(4):
            time.sleep(15)
            replica.erase_directory()
            marker_paths.clear()
            shutil.copytree(primary.data_directory, replica.data_directory)
            values = write_files(client, 1, prefix=f"user-{attempt_index}", idle_time=30 * DAY_S)
            group = client.group(*values, "chat")
            wait_until(lambda: group.stat().warm_bytes, 60, "the upload", 0.01)
            shift_clocks(leader, 0 if is_control else JUMP_S, 0)
            group.move("archive")
            time.sleep(15)
            if is_control or not marker_paths:
                break
        print(
            f"markers since the upload: {len(marker_paths)}; cold_bytes={group.stat().cold_bytes}"
        )
        replica.start()
        route["port"] = replica.port

        def list_warnings():
            return [
                text for text in map(str, cluster.get_status()["warnings"]) if "outdated" in text
            ]

        write_files(client, 1, prefix="probe", idle_time=70 * DAY_S)
        is_detected = poll_until(list_warnings, 20, 1)
        if is_detected:
            route["port"] = primary.port
        failures = list_read_failures(client, values)
        print("expected: the outdated archive is detected, or no value is unreadable")
        print(f"actual:   is_detected={is_detected}", [failure[:330] for failure in failures])
        return bool(failures) and not is_detected


run_main(main)
