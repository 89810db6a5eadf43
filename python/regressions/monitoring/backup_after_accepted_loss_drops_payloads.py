"""After `declare-lost --accept-data-loss`, the next backup silently drops payloads that the
previous backup has.

Promise: X1 (`tiermem backup` covers all earlier writes) and X2 (a restore refuses while data is
missing).

Trigger: all writes are in a confirmed backup. Three of five nodes are destroyed, and the operator
follows the documented remedy. Some groups are then unreadable. After the next backup, the operator
restores the cluster. `backup.retention` is 2 s, only to show without an hour of waiting that the
earlier backup is then deleted.

Expected: the groups of the first backup are readable in the repaired cluster, or at least after the
restore.

With --control, the operator restores without following the remedy.
"""

import shutil
import time
from pathlib import Path

from _accepted_loss import count_unreadable_groups, replace_three_nodes, write_backed_up_groups

from harness import launch_cluster, read_decoded_bytes, run_main


def count_absent_payloads(cluster, values):
    contents = [
        read_decoded_bytes(path)
        for path in Path(cluster.archives[0].data_directory).glob("buckets/*/*")
    ]
    return sum(
        not any(groups["chat"] in content for content in contents) for groups in values.values()
    )


def run(is_control):
    with launch_cluster('[backup]\nretention = "2s"\n') as cluster:
        values = write_backed_up_groups(cluster)
        if not is_control:
            replace_three_nodes(cluster, values)
            unreadable_count = count_unreadable_groups(cluster, values)
            print(f"after the remedy: {unreadable_count} of {len(values)} groups are unreadable")
            if unreadable_count == 0:
                return False
        print(
            "payloads that the archive lacks before the next backup:",
            count_absent_payloads(cluster, values),
        )
        for namespace in values:
            cluster.client.group(namespace, "draft").commit(puts={"state": b"draft"})
        print("backup:", cluster.run_command("backup", "--max-wait", "20s").stdout.strip())
        time.sleep(25)
        print("payloads that the archive lacks after it:", count_absent_payloads(cluster, values))

        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes:
            shutil.rmtree(node.data_directory)
            node.start()
        time.sleep(2)
        restore = cluster.run_command("restore", timeout_s=60)
        print("restore:", restore.returncode, restore.stderr.strip().splitlines()[-1:])
        unreadable_count = count_unreadable_groups(cluster, values)
        status = cluster.get_status()
        print("restored cluster:", status["health"], status["problems"][:2])
        print(f"expected: 0 unreadable groups after the restore\nactual: {unreadable_count}")
        return unreadable_count > 0


run_main(run)
