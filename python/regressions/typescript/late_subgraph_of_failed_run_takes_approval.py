"""A node that has timed out starts its subgraph later, and gets the approval of the next turn.

The node waits for a slow model call, and then invokes the subgraph without its config. In the
control, the slow call is inside the subgraph.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster

EXPECTED_PAYMENTS = ["c: approved"]


def reproduce_bug(is_control: bool) -> bool:
    variant = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_late_subgraph.mjs", "timeout", variant)
    print(f"expected: payments {EXPECTED_PAYMENTS}")
    print(f"actual:   {result}")
    if not result.get("error"):
        raise SetupError("turn b has not failed")
    return result.get("payments") != EXPECTED_PAYMENTS


run_main(reproduce_bug)
