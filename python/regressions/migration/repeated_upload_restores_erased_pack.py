"""ERASE-41: a pack reappears after `erased`, if a proxy repeats its upload.

Promises: E2 and E4.
Trigger: a proxy keeps the answered PUT of a pack, and sends it again after the erasure of its group.
With --control, the proxy repeats nothing.

Expected: the archive refuses the repeated PUT, so no file has the value.
"""

import copy
import os
import secrets

from _archive_proxy import FAST_ARCHIVE_CONFIG, Proxy, Request

from harness import Cluster, SetupError, find_files, run_main

PROXY_PORT = 9101
SECRET = secrets.token_hex(12).encode()


def check_erasure(is_control: bool) -> bool:
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1"
    )
    config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'
    with Cluster(config=config + FAST_ARCHIVE_CONFIG) as cluster:
        archive = cluster.add_archive()
        uploads: list[Request] = []

        def handle_request(request: Request) -> None:
            if request.is_pack_upload() and SECRET in request.body:
                # The handler of a connection is reused for its later requests.
                uploads.append(copy.copy(request))
            request.send_reply(*request.forward(archive.port))

        Proxy(PROXY_PORT, handle_request)
        cluster.start(shard_count=1)
        group = cluster.client.group("alice", "documents")
        group.commit(puts={"passport": SECRET + os.urandom(3000)})
        group.move("archive")
        if not uploads:
            raise SetupError("no upload has the value")
        cluster.run_checked_command("erase", "alice/documents", "--max-wait=60s")
        statuses = [] if is_control else [upload.forward(archive.port)[0] for upload in uploads]
        paths = find_files(archive.data_directory, SECRET)
        print(f"repeated uploads: {statuses}; files with the value: expected [], actual {paths}")
        # The cluster may already have removed an accepted pack again.
        return bool(paths) or 200 in statuses


run_main(check_erasure)
