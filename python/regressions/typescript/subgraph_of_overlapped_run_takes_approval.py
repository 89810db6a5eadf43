"""The earlier of two overlapping delta runs fails, but its subgraph gets the later run's approval.

The earlier run enters the subgraph after the later one has asked for an approval in it. In the
control, the earlier run continues only after that approval.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster

EXPECTED_PAYMENTS = ["c: approved"]


def reproduce_bug(is_control: bool) -> bool:
    variant = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_late_subgraph.mjs", "overlap", variant)
    print(f"expected: payments {EXPECTED_PAYMENTS}")
    print(f"actual:   {result}")
    if not result.get("error"):
        raise SetupError("turn b has not failed")
    return result.get("payments") != EXPECTED_PAYMENTS


run_main(reproduce_bug)
