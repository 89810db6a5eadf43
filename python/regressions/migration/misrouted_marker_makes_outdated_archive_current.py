"""One marker PUT that reaches an outdated copy makes that copy current, and the real archive outdated.

Promises: R3 (an outdated archive is detected), and R2 (the warning ends within a minute of recovery).

Trigger: the endpoint leads to an outdated replica for one request, the PUT of a sequence marker. Later it
fails over to that replica for good, which lacks the only copy of an archived value.
--control  The marker PUT is not misrouted.

Expected: the real archive still takes packs, and the outdated one takes none.
"""

import os
import shutil
import time

from _archive_proxy import DAY_S, FAST_ARCHIVE_CONFIG, Proxy, write_files

import tiermem
from harness import ArchiveService, Cluster, run_main, wait_until

PROXY_PORT = 9101


def try_move(client, prefix):
    """Archives a new group, and returns the error or None."""
    [namespace] = write_files(client, 1, prefix=prefix)
    try:
        client.group(namespace, "chat").move("archive")
    except tiermem.TiermemError as error:
        return str(error)[:330]
    return None


def check_markers(is_control):
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1"
    )
    config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'
    with Cluster(config=config + FAST_ARCHIVE_CONFIG) as cluster:
        primary, replica = cluster.add_archive(), ArchiveService(cluster.directory, "replica", 9102)
        cluster.archives.append(replica)
        route = {"port": primary.port, "next_marker_port": None}

        def handle_request(request):
            port = route["port"]
            if request.command == "PUT" and "/sequence/" in request.path:
                port, route["next_marker_port"] = route["next_marker_port"] or port, None
            request.send_reply(*request.forward(port))

        Proxy(PROXY_PORT, handle_request)
        cluster.start(shard_count=1)
        client = cluster.create_client(timeout_s=8)
        time.sleep(5)
        shutil.copytree(primary.data_directory, replica.data_directory)
        replica.start()
        assert try_move(client, "cold") is None
        time.sleep(8)

        route["next_marker_port"] = primary.port if is_control else replica.port
        write_files(client, 1, prefix="warm", idle_time=30 * DAY_S)
        wait_until(lambda: route["next_marker_port"] is None, 40, "the next marker")
        time.sleep(5)
        primary_error = try_move(client, "second")
        print(f"move to the real archive: {primary_error or 'succeeded'}")
        route["port"] = replica.port
        time.sleep(5)
        replica_error = try_move(client, "third")
        print(f"move to the outdated archive: {replica_error or 'succeeded'}")
        return bool(primary_error) or not replica_error


run_main(check_markers)
