"""On nodes that were emptied for a restore, `status` suggests `init`, and does not mention `restore`.

Promise: O1 (each condition has its remedy). After `init`, the nodes can no longer take the restore.
With --control, the nodes keep their data.
"""

import shutil

from harness import run_main, start_cluster


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.client.group("bela", "trip").commit({"state": b"Lisbon"})
        cluster.run_checked_command("backup")
        for node in cluster.nodes:
            node.stop()
        for node in [] if is_control else cluster.nodes:
            shutil.rmtree(node.data_directory)
        cluster.start_all_nodes()
        result = cluster.run_command("status")
        output = result.stdout + result.stderr
        print(f"expected: no `init` without `restore`\nactual:   {output}")
        return "tiermem init" in output and "restore" not in output


run_main(show_bug)
