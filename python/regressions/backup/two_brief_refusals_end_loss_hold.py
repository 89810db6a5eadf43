"""operations.md: after an accepted loss, only `erase` and "an archive that keeps refusing uploads as
full for 90 s" end the hold before `backup.retention`.

Trigger: the archive is full twice for a few seconds, and has ample space for the 92 s in between.

Expected: a clone with `--at` has the groups that the accepted loss has dropped.
With --control, the archive is full only once.
"""

import contextlib
import os
import time

import tiermem
from harness import run_main, start_deployment
from harness.deployment import ARCHIVE_PORT, format_current_time

GROUP_NAMES = ["a-parent", "z-child"]


def check_clone(is_control: bool) -> bool:
    with start_deployment('[erasure]\nrestart_hold = "1s"\n') as deployment:
        cluster, archive = (
            deployment.create_cluster("--shards", "2"),
            deployment.archives[ARCHIVE_PORT].process,
        )
        cluster.run_checked_command("backup")
        for index in [1, 2]:
            cluster.nodes[index].stop()
        cluster.run_checked_command("shard", "split", "--at", "bela/m", "--timeout", "40s")
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for name in GROUP_NAMES:
            client.group("bela", name).commit(puts={"state": os.urandom(2000)})
        cluster.run_checked_command("backup")
        loss_time = format_current_time()
        cluster.stop_nodes()
        for index in [1, 2]:
            cluster.nodes[index].start()
        time.sleep(3)
        options = "--accept-data-loss", "--timeout", "60s"
        cluster.run_checked_command("node", "declare-lost", "node-1", "node-4", "node-5", *options)
        cluster.add_nodes([7700, 7704, 7708])
        for index in [5, 6, 7]:
            cluster.nodes[index].start()
        cluster.wait_until_healthy()
        cluster.run_checked_command("backup")
        group = tiermem.Client(cluster.endpoints, timeout=3).group("other", "group")
        second_capacity = "1 GiB" if is_control else "1 B"
        for capacity, duration_s in [
            ("1 B", 2),
            ("1 GiB", 92),
            (second_capacity, 2),
            ("1 GiB", 35),
        ]:
            archive.kill()
            archive.wait()
            config = f'archive.emulator.capacity = "{capacity}"'
            (deployment.directory / "config.toml").write_text(config)
            archive = deployment.start_archive(ARCHIVE_PORT).process
            group.commit(puts={"state": os.urandom(5000)})
            with contextlib.suppress(tiermem.TiermemError):
                group.move("archive")
                print(f"the move succeeded with capacity={capacity}")
            time.sleep(duration_s)
        clone = deployment.start_empty_nodes()
        clone.run_checked_command("restore", "--clone", "--at", loss_time)
        actual = [*tiermem.Client(clone.endpoints).list_groups("bela")]
        print(f"expected: {GROUP_NAMES}\nactual:   {actual}")
        return actual != GROUP_NAMES


run_main(check_clone)
