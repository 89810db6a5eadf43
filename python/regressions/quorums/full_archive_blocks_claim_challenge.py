"""After an accepted loss in the control group, no pack of a full archive can be deleted.

Promise: E1, E2 and P9. `status` gives the remedy "raise the capacity of the archive, or delete data".

Trigger: two of five nodes stop, and the other three replace the claim and are destroyed. The archive is above its
capacity. The two restart, the loss is accepted, and three replacements join. The group that fills the archive is erased.

Expected: the erasure completes, at the latest after `archive take-ownership`.

With --control, the archive becomes full only after the replacements have joined.
"""

import os
import time

import tiermem
from harness import Cluster, run_main
from harness.membership import get_voters


def reduce_archive_capacity(cluster):
    cluster.archives[0].process.kill()
    cluster.archives[0].process.wait()
    config_path = cluster.directory / "archive.toml"
    config_path.write_text('[archive.emulator]\ncapacity = "2 MiB"\n')
    cluster.archives[0].config_path = config_path
    cluster.archives[0].start()


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        group = tiermem.Client(cluster.endpoints).group("bela", "files")
        group.commit(puts={"file": os.urandom(3 << 20)})
        cluster.run_checked_command("move", "bela/files", "archive")
        # The next control leader replaces the claim.
        voters = get_voters(cluster)[0]
        survivors, lost_nodes = voters[:2], voters[2:]
        for node in survivors:
            node.stop()
        time.sleep(7)
        for node in lost_nodes:
            node.destroy()
        if not is_control:
            reduce_archive_capacity(cluster)
        for node in survivors:
            node.start()
        time.sleep(2)
        names = [node.name for node in lost_nodes]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        for _ in lost_nodes:
            cluster.add_node().start(survivors)
        assert cluster.poll_until_healthy(40), "the cluster is not healthy"
        if is_control:
            reduce_archive_capacity(cluster)
        group.commit(delete_group=True)
        for arguments in [
            ("archive", "take-ownership"),
            ("erase", "bela/files", "--max-wait", "35s"),
        ]:
            result = cluster.run_command(*arguments)
            print(f"{arguments}: exit code {result.returncode} {result.stderr.splitlines()[-1:]}")
        return result.returncode != 0


run_main(main)
