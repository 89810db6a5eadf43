"""`--zone "rack-1 "` is a zone of its own, which `node list` shows as `rack-1`.

Promise: O1 (`survives`), M4. A node name with white space is refused, but a zone is not checked.

Trigger: the zone of two nodes has a trailing space, as from a quoted variable or an inventory file.
A carriage return from a start script with CRLF has the same effect, but `node list` shows that one.

Expected: the node refuses or trims the zone, or `node list` shows the difference. Otherwise, neither
`status` nor `can-stop` approves the loss of rack-1, which has three of the five nodes.

With --control, the zones have no space.
"""

import time

from harness import Cluster, run_main


def run(is_control):
    typed_zone = "rack-1" if is_control else "rack-1 "
    with Cluster() as cluster:
        for node, zone in zip(
            cluster.nodes, ["rack-1", typed_zone, typed_zone, "rack-2", "rack-3"], strict=False
        ):
            node.extra_arguments = ["--zone", zone]
        cluster.add_archive()
        cluster.start_node(2)
        if not cluster.nodes[1].is_running():
            print("the node has refused the zone")
            return False
        cluster.stop_nodes([2])
        cluster.start()
        cluster.wait_until_settled()
        table = cluster.run_checked_command("node", "list")
        numbers = [
            int(row.split()[0][-1]) for row in table.splitlines() if row.split()[3] == "rack-1"
        ]
        tolerance = cluster.get_status()["tolerance"]
        can_stop = cluster.run_command("node", "can-stop", "--zone", "rack-1").returncode == 0
        is_approved = can_stop or "rack-1" in tolerance["zones"]
        print(
            table,
            [
                line
                for line in cluster.run_command("status").stdout.splitlines()
                if "survives" in line
            ],
        )
        cluster.stop_nodes(numbers)
        time.sleep(2)
        is_serving = cluster.run_command("put", "bela/trip/state", "--value", "1").returncode == 0
        print("expected: the cluster serves without a zone whose loss is approved")
        print(
            f"actual:   can_stop={can_stop}, tolerance={tolerance}; without nodes {numbers}: is_serving={is_serving}"
        )
        return is_approved and not is_serving


run_main(run)
