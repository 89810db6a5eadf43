"""Promise C1, and operations.md: a running client "follows a move if the node at one of its endpoints keeps its
address and directory".

Trigger: the cluster is moved to new directories and takes the ownership. A client then connects. Nodes 3 to 5 get
new addresses while nodes 1 and 2 run, and those two later restart. The client makes no call in between.
Expected: the client reads its value. With `--control`, nodes 1 and 2 also restart once before the client connects.
"""

import shutil
import signal

import tiermem
from harness import run_main, start_cluster, wait_until


def restart_first_nodes(cluster) -> None:
    for number in (1, 2):
        cluster.stop_nodes([number], signal.SIGTERM)
        cluster.start_node(number)
        cluster.wait_until_healthy(90)


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled(stable_s=2)
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        for number, node in cluster.nodes_by_number.items():
            new_directory = cluster.directory / f"moved-{number}"
            node.data_directory = shutil.copytree(node.data_directory, new_directory)
            cluster.start_node(number)
        cluster.wait_until_healthy(90)
        arguments = ("archive", "take-ownership")
        wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 30, "take-ownership")
        if is_control:
            restart_first_nodes(cluster)
        group = cluster.create_client().group("app", "chat")
        group.commit({"value": b"original"})
        cluster.wait_until_settled(stable_s=2)

        cluster.stop_nodes([3, 4, 5], signal.SIGTERM)
        for number in (3, 4, 5):
            cluster.nodes_by_number[number].move_to_port(cluster.nodes_by_number[number].port + 100)
        for number in (3, 4, 5):
            cluster.start_node(number)
        cluster.wait_until_settled(stable_s=2)
        restart_first_nodes(cluster)
        cluster.create_client().group("app", "chat").commit({"value": b"moved"})
        for _ in range(2):
            try:
                return group.read(["value"]).objects["value"].data != b"moved"
            except tiermem.TiermemError as error:
                print(f"{type(error).__name__}: {error}")
        return True


run_main(reproduce_bug)
