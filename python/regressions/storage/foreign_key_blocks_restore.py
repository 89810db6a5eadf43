"""One unrelated object with a doubled slash or a control character in its key makes `restore` wait
without end.

Promise: X2. `restore` rebuilds a cluster from the bucket alone.

Trigger: someone stores a note as `PREFIX//notes.txt` beside the cluster, as `aws s3 cp notes.txt
"$URL/"` does if URL ends with a slash. S3 permits that key, but `object_store` fails the whole
listing that includes it.

Expected: `restore` completes within 40 s, and every value is readable.

With --control, the key is `PREFIX/notes/notes.txt`. The script needs root for its mount.
"""

import http.client
import shutil
import subprocess
import time

from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory
from harness.values import check_values, write_values

ARCHIVE_ADDRESS = "127.0.0.1:7399"
VALUE_COUNT = 10
CONFIG = f'[archive]\nurl = "s3://tiermem/production"\nendpoint = "http://{ARCHIVE_ADDRESS}"\n'


def main(is_control):
    with Cluster(config=CONFIG, directory=create_tmpfs_directory()) as cluster:
        for node in cluster.nodes:
            node.environment = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
        cluster.add_archive()
        cluster.start(shard_count=1)
        write_values(cluster, VALUE_COUNT)
        cluster_id = cluster.get_status()["cluster_id"]
        assert cluster.run_command("backup").returncode == 0, "the backup failed"
        connection = http.client.HTTPConnection(ARCHIVE_ADDRESS)
        connection.request(
            "PUT", f"/tiermem/production/{'notes' if is_control else ''}/notes.txt", b"text"
        )
        assert connection.getresponse().status == 200, "the PUT of the note failed"
        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes:
            shutil.rmtree(node.data_directory)
            node.start()
        time.sleep(1)
        try:
            print("restore: exit code", cluster.run_command("restore", timeout_s=40).returncode)
        except subprocess.TimeoutExpired as error:
            print("expected: restore completes")
            print(
                f"actual:   not complete after 40 s; its output ends with {(error.stderr or b'')[-300:]}"
            )
            print(
                "with --cluster-id: exit code",
                cluster.run_command("restore", "--cluster-id", cluster_id).returncode,
            )
            return True
        return check_values(cluster, VALUE_COUNT)


run_main(main)
