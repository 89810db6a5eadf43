"""Promises X4, O7, B1 and B2: a drill does not harm its source, and a cluster accepts no message of
its copy.

Trigger: node-1 of the source has been drained and retired, but the other nodes still list it in
`--join`. Its address now hosts a node of a clone, whose own `--join` lists only nodes of the clone,
as documented. While node-5 of the clone is down, node-5 and node-6 of the source are paused for 12
s.

Expected: the endpoints of the source return the values of the source, and keep the writes that they
have acknowledged after the end of the drill.
With --control, the clone does not use the retired address.
"""

import collections
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_deployment

NAMESPACES = [f"user-{index}" for index in range(40)]


def call_groups(cluster, function, namespaces=NAMESPACES, timeout_s: float = 8) -> list:
    """Calls `function` on a group of each namespace. An error is returned as the name of its class."""
    client = tiermem.Client(cluster.endpoints, timeout=timeout_s)

    def call_group(namespace: str):
        try:
            return function(client.group(namespace, "chat"))
        except tiermem.TiermemError as error:
            return type(error).__name__

    with ThreadPoolExecutor(len(NAMESPACES)) as executor:
        return list(executor.map(call_group, namespaces))


def write_values(cluster, value: bytes) -> list[str]:
    """Returns the namespaces of the acknowledged commits."""
    results = call_groups(cluster, lambda group: group.commit(puts={"state": value}), timeout_s=20)
    return [
        name
        for name, result in zip(NAMESPACES, results, strict=False)
        if isinstance(result, tiermem.CommitResult)
    ]


def count_values(cluster, namespaces=NAMESPACES) -> dict:
    return dict(
        collections.Counter(call_groups(cluster, lambda group: group.get("state"), namespaces))
    )


def check_drill(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "4", node_count=6)
        source.run_checked_command("node", "drain", "node-1")
        source.nodes[0].stop()
        source.fixed_endpoints = source.endpoints.split(",", 1)[1]
        source.run_checked_command("node", "declare-lost", "node-1")
        source.wait_until_healthy()
        assert write_values(source, b"backed up") == NAMESPACES
        source.run_checked_command("backup")

        clone = deployment.start_empty_nodes(
            ports=[7496 if is_control else source.ports[0], 7500, 7504, 7508, 7512]
        )
        clone.run_checked_command("restore", "--clone")
        clone.wait_until_healthy()
        assert write_values(clone, b"clone") == write_values(source, b"source") == NAMESPACES
        time.sleep(5)

        clone.nodes[4].stop()
        for signal_number in [signal.SIGSTOP, signal.SIGCONT]:
            for index in [4, 5]:
                source.nodes[index].process.send_signal(signal_number)
            time.sleep(12)
        during_drill, expected = count_values(source), {b"source": len(NAMESPACES)}
        print(f"expected reads from the source during the drill: {expected}")
        print(f"actual reads from the source during the drill:   {during_drill}")
        acknowledged = write_values(source, b"acknowledged")

        clone.stop_nodes()
        time.sleep(15)
        after_drill = count_values(source, acknowledged)
        print(f"expected reads after the drill: {{b'acknowledged': {len(acknowledged)}}}")
        print(
            f"actual reads after the drill:   {after_drill}, health {source.try_get_status().get('health')!r}"
        )
        has_bug = during_drill != expected or set(after_drill) != {b"acknowledged"}
        if has_bug:
            source.stop_nodes()
            for index in range(1, 6):
                source.nodes[index].start()
            time.sleep(15)
            print(f"after a restart of the source:  {count_values(source, acknowledged)},", end=" ")
            print("exit codes", [source.nodes[index].process.poll() for index in range(1, 6)])
            print(source.run_command("node", "list").stdout)
        return has_bug


run_main(check_drill)
