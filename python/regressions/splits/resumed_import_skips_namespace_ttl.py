"""Promises X6 and P6: a repeated `import --overwrite` resumes, and gives the namespace the exported
overrides.

Trigger: the target namespace spans two shards, and has a short TTL. The export has a TTL of 30
days. The machine that runs the import and leads the second shard fails while the import sets that
TTL. The operator repeats the command.

Expected: after exit code 0, no imported group expires by the old TTL.
With --control, the first import does not run.
"""

import signal
import subprocess
import time

import tiermem
from harness import BINARY, Cluster, run_main, start_deployment, wait_until

NAMESPACE, OLD_TTL_S, NEW_TTL_S = "app", 20, 30 * 86_400


def find_leader_indexes(cluster: Cluster) -> tuple[int, int]:
    """Returns the node indexes of the leaders of the two shards of NAMESPACE."""
    wait_until(
        lambda: all(shard["leader"] for shard in cluster.list_shards()),
        30,
        "each shard has a leader",
    )
    shards = cluster.list_shards()
    index = max(range(len(shards)), key=lambda index: shards[index]["shard_id"])
    first, second = (
        int(shard["leader"].removeprefix("node-")) - 1 for shard in shards[index - 1 : index + 1]
    )
    return first, second


def check_resumed_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        client, directory = (
            tiermem.Client(cluster.endpoints, timeout=30),
            str(deployment.directory / "export"),
        )
        client.set_ttl(NAMESPACE, NEW_TTL_S)
        for name in ("a", "z"):
            client.group(NAMESPACE, name).commit(puts={"state": b"value"})
        cluster.run_checked_command("export", directory, "--namespace", NAMESPACE)
        cluster.run_checked_command("shard", "split", "--at", f"{NAMESPACE}/m")
        for _ in range(10):
            first_leader, second_leader = find_leader_indexes(cluster)
            if first_leader != second_leader:
                break
            cluster.nodes[second_leader].stop()
            time.sleep(3)
            cluster.nodes[second_leader].start()
            cluster.wait_until_healthy()
        assert first_leader != second_leader, "both shards have the same leader"
        client.set_ttl(NAMESPACE, OLD_TTL_S)
        old_overrides = client.get_overrides(NAMESPACE)

        cluster.nodes[second_leader].process.send_signal(signal.SIGSTOP)
        if not is_control:
            endpoint = f"127.0.0.1:{cluster.ports[first_leader]}"
            process = subprocess.Popen(
                [BINARY, "import", directory, "--overwrite", "--endpoints", endpoint]
            )
            while client.get_overrides(NAMESPACE) == old_overrides and process.poll() is None:
                pass
            process.kill()
            process.wait()
        cluster.nodes[second_leader].stop()
        cluster.nodes[second_leader].start()
        cluster.wait_until_healthy()

        result = cluster.run_command("import", directory, "--overwrite")
        print(f"import: exit code {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            return False
        time.sleep(OLD_TTL_S + 5)
        actual = list(client.list_groups(NAMESPACE))
        print(
            f"get_overrides: {client.get_overrides(NAMESPACE)}\nexpected: ['a', 'z']\nactual:   {actual}"
        )
        return actual != ["a", "z"]


run_main(check_resumed_import)
