"""The subgraph of a failed run stores a late checkpoint, which hides the next confirmed turn.

The run fails because its node exceeds its `timeout`. The node invokes the subgraph without its
config. The control passes the config.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_orphaned_subgraph.mjs", mode)
    print('expected: "next" starts with "confirmed"')
    print(f"actual:   {result}")
    return not result["next"].startswith(result["confirmed"])


run_main(reproduce_bug)
