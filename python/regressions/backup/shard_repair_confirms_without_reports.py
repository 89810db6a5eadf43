"""`shard repair` prints "has resumed" when the halted replicas stop answering.

Promise: O8 and C4 (exit code 0 means success).
Trigger: the three halted nodes are paused right after the command has authorized the repair.
Expected: the command fails, or the shard serves.
Control: no node is paused.
"""

import signal
import threading
import time

from _wrong_row import (
    create_cluster_with_wrong_row,
    halt_shard,
    is_shard_serving,
    list_halted_nodes,
)

from harness import run_main, start_deployment, wait_until


def run_attempt(is_control: bool, delay_s: float) -> bool | None:
    """Returns None if a replica has resumed before the pause."""
    with start_deployment() as deployment:
        cluster = create_cluster_with_wrong_row(deployment)
        halt_shard(cluster)
        wait_until(lambda: len(list_halted_nodes(cluster)) >= 3, 30, "three replicas have halted")
        halted_names = list_halted_nodes(cluster)

        def pause_halted_nodes() -> None:
            for name in [] if is_control else halted_names:
                cluster.nodes[int(name.removeprefix("node-")) - 1].process.send_signal(
                    signal.SIGSTOP
                )

        time.sleep(delay_s)
        threading.Timer(0.15, pause_halted_nodes).start()
        result = cluster.run_command("shard", "repair", "1", "--timeout", "20s")
        print(f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
        resumed_names = [
            name
            for name in halted_names
            if "resuming the replica" in (cluster.directory / f"{name}.log").read_text()
        ]
        print(f"halted: {halted_names}; resumed according to their logs: {resumed_names}")
        if resumed_names and not is_control:
            return None
        return result.returncode == 0 and not is_shard_serving(cluster)


def reproduce_bug(is_control: bool) -> bool:
    for delay_s in [0.4, 0.7, 0.1, 0.5]:
        has_bug = run_attempt(is_control, delay_s)
        if has_bug is not None:
            return has_bug
    raise RuntimeError("in each attempt, a replica has resumed before the pause")


if __name__ == "__main__":
    run_main(reproduce_bug)
