"""Promise C1, and operations.md: a running client follows a move "if the nodes keep their directories and
exchange their addresses".

Trigger: all nodes exchange their addresses, and later restart one at a time. The client makes no call in between.
Expected: the client reads its value. With `--control`, the nodes do not restart after the move.
"""

import signal

import tiermem
from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster() as cluster:
        group = cluster.create_client().group("app", "chat")
        group.commit({"value": b"original"})
        cluster.wait_until_settled(stable_s=2)
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        ports = [node.port for node in cluster.nodes]
        for node, port in zip(cluster.nodes, ports[1:] + ports[:1], strict=True):
            node.port = port
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        cluster.wait_until_healthy(90)
        for number in [] if is_control else cluster.nodes_by_number:
            cluster.stop_nodes([number], signal.SIGTERM)
            cluster.start_node(number)
            cluster.wait_until_healthy(90)
        cluster.create_client().group("app", "chat").commit({"value": b"moved"})
        for _ in range(2):
            try:
                return group.read(["value"]).objects["value"].data != b"moved"
            except tiermem.TiermemError as error:
                print(f"{type(error).__name__}: {error}")
        return True


run_main(reproduce_bug)
