"""The warm copies on a node that no peer can connect to are never rebuilt, and their reads take 1.6 s.

Its pre-votes and heartbeats still arrive, so it counts as responsive and up. The control also blocks
its outgoing connections.
"""

import time

from _zones import start_zone_cluster, write_values

from harness import run_main, wait_until
from harness.network import run_iptables

CONFIG = """
[policy]
upload_delay = "1s"
[dram]
capacity = "1 MiB"
[cluster]
failure_timeout = "12s"
"""


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbcc", CONFIG) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(90)], 100_000)
        wait_until(
            lambda: cluster.get_status()["fresh_bytes"] == 0, 90, "all payloads are uploaded"
        )
        node = cluster.nodes[0]
        for option in ("-d", "-s") if is_control else ("-d",):
            run_iptables(f"-A INPUT -p tcp {option} {node.host} --dport {node.peer_port} -j DROP")
        time.sleep(40)
        client, durations_s = cluster.create_client(range(2, 7)), []
        for name in values:
            start_time = time.monotonic()
            client.group(name, "group").read(["object"], touch=False)
            durations_s.append(time.monotonic() - start_time)
        slow_count = sum(duration_s > 1 for duration_s in durations_s)
        print(
            "expected: after three times failure_timeout, the warm copies of the node are rebuilt"
        )
        print(
            f"actual:   {slow_count} of {len(values)} reads take over 1 s, at most {max(durations_s):.2f} s"
        )
        return slow_count > 3


run_main(reproduce_bug)
