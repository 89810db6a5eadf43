"""Checks E1, E2 and G10: one corrupt copy on a draining node does not block every erasure.

Six nodes are full, and the drain of one waits for space. The first header and the directory of one
of its segments are damaged. The values in it have two intact copies. `--control` damages nothing.
"""

import time

from _stalled_drain import CONFIG, fill_tier, start_stalled_drain

from harness import run_main, start_cluster

VALUE_BYTES = 300_000
NOTE_BYTES = 2000


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, CONFIG) as cluster:
        cluster.wait_until_settled(stable_s=2)
        names = fill_tier(cluster, VALUE_BYTES, NOTE_BYTES)
        # The restart closes the segments.
        cluster.restart_all_nodes()
        cluster.wait_until_settled(stable_s=2)
        node = cluster.nodes[-1]
        start_stalled_drain(cluster, node)
        time.sleep(5)
        path = max(node.data_directory.glob("segments/*.segment"), key=lambda p: p.stat().st_size)
        if not is_control:
            with path.open("r+b") as file:
                for offset in (10, path.stat().st_size - 4):
                    file.seek(offset)
                    byte = file.read(1)[0]
                    file.seek(offset)
                    file.write(bytes([byte ^ 1]))
        cluster.client.group(names[0], "group").commit(deletes=["note"])
        result = cluster.run_command("erase", "--max-wait", "70s")
        cluster.print_problems()
        print("expected: `erase` exits with 0")
        print(f"actual:   exit code {result.returncode}")
        print(result.stderr.strip().splitlines()[-1] if result.returncode else "")
        return bool(result.returncode)


run_main(reproduce_bug)
