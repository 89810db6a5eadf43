"""Promises U2, S1 and X2: search fields need `upgrade finalize`, a search sees every acknowledged commit, and an
import keeps the search fields.

Trigger (plain use): during the rolling upgrade from f5579644, the new command line puts and imports objects with
search fields. An upgraded leader refuses them, but a leader that still runs f5579644 acknowledges them.
Expected: each command fails, or a search finds its object after `upgrade finalize`.
With --control, all nodes are upgraded before the commands.
"""

import os
import signal
import time

import tiermem
from harness import BINARY, Cluster, Node, run_main, select_binary, start_deployment

NAMESPACE_COUNT = 10


def upgrade_nodes(cluster: Cluster, nodes: list[Node]) -> None:
    for node in nodes:
        node.stop(signal.SIGTERM)
        node.start().wait_until_started()
        cluster.wait_until_healthy()


def check_search_fields(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source, directory = (
            deployment.create_cluster("--shards", "1"),
            deployment.directory / "export",
        )
        source.run_checked_command("put", "bela/notes/trip", "--value", "v", "--text", "Lisbon")
        source.run_checked_command("export", directory, "--namespace", "bela")
        source.stop_nodes()

        select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
        cluster = deployment.create_cluster()
        select_binary(BINARY)
        upgraded_count = 5 if is_control else 1
        upgrade_nodes(cluster, cluster.nodes[:upgraded_count])
        acknowledged = []
        for index in range(NAMESPACE_COUNT):
            commands = {
                f"put-{index}": [
                    "put",
                    f"put-{index}/notes/trip",
                    "--value",
                    "v",
                    "--text",
                    "Lisbon",
                ],
                f"import-{index}": ["import", directory, "--namespace", f"import-{index}"],
            }
            for namespace, arguments in commands.items():
                if cluster.run_command(*arguments).returncode == 0:
                    acknowledged.append(namespace)
        upgrade_nodes(cluster, cluster.nodes[upgraded_count:])
        cluster.run_checked_command("upgrade", "finalize")
        time.sleep(3)

        client = tiermem.Client(cluster.endpoints)
        missing = [name for name in acknowledged if not client.search(name, text="Lisbon").hits]
        print(f"{len(acknowledged)} of {2 * NAMESPACE_COUNT} commands exited with 0")
        print(f"acknowledged objects that no search finds: expected [], actual {missing}")
        return bool(missing)


run_main(check_search_fields)
