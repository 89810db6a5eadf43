"""The erasure loop of a node ignores a lowered `erasure.deadline` for up to 10 minutes.

Promise: E1 (deleted data leaves all files within `erasure.deadline`; configuration.md allows "a
minute or more").

Trigger: `tiermem policy set erasure.deadline=90s` on a running cluster, and then the deletion of a
group. With `--control` the cluster starts with that deadline in its configuration file.

Expected: 100 s after the deletion no file has the value, and the cluster is healthy.
"""

import os
import time

from harness import find_files, launch_cluster, run_main


def check_deadline(is_control):
    with launch_cluster('[erasure]\ndeadline = "90s"\n' if is_control else "") as cluster:
        time.sleep(5)
        cluster.run_checked_command("policy", "set", "erasure.deadline=90s")
        group, value = cluster.client.group("app", "chat"), os.urandom(32).hex().encode()
        group.commit({"state": value})
        group.delete()
        time.sleep(100)
        paths, status = find_files(cluster.directory, value), cluster.get_status()
        print("expected: 0 files have the value, healthy=True")
        print(
            f"actual:   {len(paths)} files have the value, healthy={status['healthy']}, {status['problems'][:1]}"
        )
        return bool(paths)


run_main(check_deadline)
