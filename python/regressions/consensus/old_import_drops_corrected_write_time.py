"""An import by the previous release silently stores the provisional write time of a document.

Promise: X2. Trigger: a document is committed while two nodes are down and two
clocks are an hour ahead. After the correction of its time, this release exports it, and the CLI
of the previous release imports it. TIERMEM_RELEASED_BINARY must be 95fe88a6.

Expected: the import keeps the corrected time, or fails. With --control, this release imports.
"""

import os
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import BINARY, Cluster, run_main, select_binary, wait_until

JUMP_S = 3600


def main(is_control):
    with Cluster(omits_stopped_nodes=True) as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        cluster.stop_nodes([4, 5])
        time.sleep(3)
        for node in cluster.nodes[1:3]:
            node.pause()
        time.sleep(0.1)
        for node in cluster.nodes[1:3]:
            shift_clocks(node, JUMP_S, JUMP_S)
            node.resume()
        time.sleep(3)
        client = cluster.create_client(timeout_s=20)
        client.group("bela", "notes").commit({"note": tiermem.Put(b"note", text="note")})
        commit_time = time.time()

        def get_error_s(namespace):
            return client.search(namespace).hits[0].write_time.timestamp() - commit_time

        wait_until(lambda: get_error_s("bela") > JUMP_S - 5, 1, "the time is provisional")
        for node in cluster.nodes[3:]:
            node.start()
        wait_until(lambda: abs(get_error_s("bela")) < 5, 30, "the time is corrected")
        export_directory = cluster.directory / "export"
        cluster.run_checked_command("export", export_directory, "--namespace", "bela")
        select_binary(BINARY if is_control else os.environ["TIERMEM_RELEASED_BINARY"])
        result = cluster.run_command("import", export_directory, "--namespace", "copy")
        print("expected: the import fails, or the copy has an error under 5 s")
        if result.returncode != 0:
            print(f"actual:   {result.stderr}")
            return is_control
        print(f"actual:   exit code 0, and an error of {get_error_s('copy'):.0f} s")
        return abs(get_error_s("copy")) >= 5


run_main(main)
