"""Promises X4 and B1: a drill does not harm its source, and an acknowledged write is kept.

Trigger: the source is stopped, and a clone runs at three of its five addresses. A running client of the
source commits meanwhile. Then the clone is stopped, and the source returns.

Expected: the source has every write that was acknowledged to its client, and serves that client again.
With --control, the clone uses other addresses.
"""

import contextlib

import tiermem
from harness import run_main, start_deployment


def check_client(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        group = tiermem.Client(source.endpoints, timeout=15).group("user", "chat")
        expected = b"before the drill"
        group.commit(puts={"state": expected})
        source.run_checked_command("backup")
        source.stop_nodes()

        ports = [7488, 7492, 7496] if is_control else source.ports[:3]
        clone = deployment.start_empty_nodes(ports=[*ports, 7500, 7504])
        clone.run_checked_command("restore", "--clone")
        clone.wait_until_healthy()
        with contextlib.suppress(tiermem.TiermemError):
            group.commit(puts={"state": b"acknowledged"})
            expected = b"acknowledged"

        clone.stop_nodes()
        source.start_all_nodes()
        source.wait_until_healthy()
        actual = group.get("state")
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_client)
