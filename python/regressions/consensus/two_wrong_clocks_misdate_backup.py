"""BACKUP-58: a backup gets the time of two wrong clocks.

Promise: K3 (`restore --at` takes the newest backups before a time).
Trigger: two of five nodes are down, and the clocks of two others jump forward by a day. A value is
written and backed up. A clone is then restored with --at set to a time after that backup.
With --control, the clocks do not jump.

Expected: the clone has the value.
"""

import time

from _machine_pause import install_clock_offsets, jump_clocks

from harness import run_main, start_deployment
from harness.deployment import format_current_time


def check_backup_time(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.define_cluster("source", [7400 + 4 * index for index in range(5)], "")
        source.directory.mkdir(exist_ok=True)
        install_clock_offsets(source)
        source.start_all_nodes()
        source.run_checked_command("init", "--shards", "1")
        source.wait_until_healthy()
        group = source.create_client(timeout_s=30).group("bela", "chat")
        group.commit({"state": b"old"})
        source.run_checked_command("backup")
        for node in source.nodes[3:]:
            node.stop()
        group.commit({"state": b"new"})
        for node in [] if is_control else source.nodes[1:3]:
            jump_clocks(node, 86_400)
        time.sleep(5)
        source.run_checked_command("backup")
        source.stop_nodes()
        time.sleep(2)
        clone = deployment.restore_cluster("--clone", "--at", format_current_time())
        value = clone.client.group("bela", "chat").get("state")
        print(f"expected b'new', actual {value!r}")
        return value != b"new"


run_main(check_backup_time)
