"""`erase` keeps a trimmed record that shares its payload with a remaining record.

Promise: E1. Trigger: two records are appended together, and the first is trimmed.
With --control, both are trimmed.
Expected: after `erased`, no file has the trimmed record.
"""

import os

from harness import find_files, launch_cluster, run_main


def check_erasure(is_control):
    with launch_cluster("") as cluster:
        group, record = cluster.client.group("app", "chat"), os.urandom(32).hex().encode()
        group.commit(appends={"trace": [record, b"remaining"]})
        group.commit(trim_to_last={"trace": 0 if is_control else 1})
        cluster.run_checked_command("erase", "--max-wait", "100s")
        paths = find_files(cluster.directory, record)
        print(f"expected: 0 files have the record\nactual:   {len(paths)}")
        return bool(paths)


run_main(check_erasure)
