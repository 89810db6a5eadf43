"""O1, M4: `status` shows the conditions of the cluster, and `can-stop` allows a safe stop.

The nodes advertise DNS names, as those of the Helm chart do. The first of two name servers is down, so
glibc resolves each name after 5 s. All nodes are ready, and commits succeed. With `--control`, both name
servers answer.
"""

import time

from _dns import start_name_servers

from harness import Cluster, SetupError, run_main

ROUND_COUNT = 3


def reproduce_bug(is_control):
    with Cluster() as cluster:
        first_server, _ = start_name_servers(cluster.directory, 2)
        for node in cluster.nodes:
            node.extra_arguments = ["--advertise-host", f"{node.name}.tiermem.test"]
        cluster.start(shard_count=1)
        cluster.wait_until_settled()
        first_server.is_down = not is_control

        print(f"expected: healthy in at least one of {ROUND_COUNT} rounds")
        for _ in range(ROUND_COUNT):
            cluster.client.group("user", "group").commit(puts={"object": b"value"})
            if any(node.fetch_http("/health/ready")[0] != 200 for node in cluster.nodes):
                raise SetupError("a node is not ready")
            status = cluster.get_status()
            print(f"actual: healthy={status['healthy']}", *status["problems"][:2], sep="\n  ")
            if status["healthy"]:
                return False
            time.sleep(5)
        result = cluster.run_command("node", "can-stop", "node-1")
        print(f"can-stop exits with {result.returncode}: {result.stdout}{result.stderr}")
        return True


run_main(reproduce_bug)
