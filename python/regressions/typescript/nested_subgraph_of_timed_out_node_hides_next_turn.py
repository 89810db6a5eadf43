"""The subgraph of a timed-out node inside another subgraph hides the next confirmed turn.

The retry of the node succeeds, so no run fails. The first attempt ends after the next turn.
In the control, the node belongs to the root graph.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_nested_timeout.mjs", "control" if is_control else "test")
    print('expected: "next" starts with "confirmed"')
    print(f"actual:   {result}")
    return not result["next"].startswith(result["confirmed"])


run_main(reproduce_bug)
