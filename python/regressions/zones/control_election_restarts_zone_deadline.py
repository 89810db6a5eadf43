"""A new control leader starts the 31 timeouts of a zone outage again.

The control leader restarts once, after 25 of the 31 timeouts. The control has no restart.
"""

import time

from _zones import start_zone_cluster, write_values

from harness import poll_until, run_main
from harness.membership import get_voters

FAILURE_TIMEOUT_S = 2
CONFIG = f'[cluster]\nfailure_timeout = "{FAILURE_TIMEOUT_S}s"\n'


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aaabbbccc", CONFIG) as cluster:
        write_values(cluster.client, [f"user-{index}" for index in range(40)], 1000)
        cluster.stop_nodes([1, 2, 3])
        outage_time = time.monotonic()
        time.sleep(25 * FAILURE_TIMEOUT_S)
        if not is_control:
            leader = get_voters(cluster)[0][0]
            leader.stop(15)
            cluster.start_node(leader.number)
            print(f"{leader.name} has restarted")

        def is_deferred() -> bool:
            return any(c["code"] == "repair_deferred" for c in cluster.get_status()["conditions"])

        poll_until(lambda: not is_deferred(), 40 * FAILURE_TIMEOUT_S, 0.5)
        timeout_count = (time.monotonic() - outage_time) / FAILURE_TIMEOUT_S
        print("expected: the replacement of the zone starts after about 31 timeouts")
        print(f"actual:   after {timeout_count:.0f} timeouts; still deferred: {is_deferred()}")
        return timeout_count > 45


run_main(reproduce_bug)
