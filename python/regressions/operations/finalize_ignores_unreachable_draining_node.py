"""`upgrade finalize` succeeds while a node that is still draining does not answer.

Promise (U2; docs/operations): "`finalize` is refused while a node supports less or does not
answer, unless that node is lost or drained."

Trigger: node-6 crashes with all its replicas and payloads, and the operator starts to drain it.

Expected: `finalize` is refused while `node list` shows node-6 as draining and unreachable. With
`--control`, no drain is started.
"""

from harness import run_main, start_cluster
from harness.values import write_groups


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6) as cluster:
        write_groups(cluster.create_client(), "user", 50, 300_000)
        cluster.stop_nodes([6])
        if not is_control:
            cluster.run_command("node", "drain", "node-6", "--no-wait")
        result = cluster.run_command("upgrade", "finalize")
        state = cluster.get_status()["nodes"][5]["state"]
        print("expected: finalize is refused, unless node-6 is drained or lost")
        print(
            f"actual:   node-6 is {state}; exit code {result.returncode}: {(result.stdout + result.stderr).strip()}"
        )
        return result.returncode == 0 and state not in ("drained", "lost")


run_main(reproduce_bug)
