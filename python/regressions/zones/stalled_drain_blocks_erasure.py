"""Checks E1 and E2: a drain that waits for space must not keep deleted data on the draining node.

Six nodes are over 90% full, and one of them is drained. Its replicas move, and its copies wait for space.
A value of which it has a copy is then deleted. `--control` omits the drain.
"""

from _stalled_drain import CONFIG, fill_tier, start_stalled_drain

from harness import find_files, run_main, start_cluster
from harness.values import generate_value

VALUE_BYTES = 300_000


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, CONFIG) as cluster:
        cluster.wait_until_settled(stable_s=2)
        node, names = cluster.nodes[1], fill_tier(cluster, VALUE_BYTES)
        name = next(n for n in names if find_files(node.data_directory, generate_value(n, 64)))
        if not is_control:
            start_stalled_drain(cluster, node)
        result = cluster.run_command("erase", f"{name}/group", "--max-wait", "50s")
        marker = generate_value(name, 64)
        holders = [n.name for n in cluster.nodes if find_files(n.data_directory, marker)]
        print("expected: `erase` exits with 0, and no node has the deleted value")
        print(f"actual:   exit code {result.returncode}, the value is on {holders}")
        print(result.stderr.strip().splitlines()[-1] if result.returncode else "")
        return bool(result.returncode or holders)


run_main(reproduce_bug)
