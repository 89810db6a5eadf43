"""After the failure of one of three zones of four nodes, some of the other nodes count as slow.

Promise: G14. The round trip between any two zones is 20 ms, and no node is slower than another.
Without the failed zone, some nodes have two probe peers in their own zone, and the others have one.

Expected: `status` has no `node_slow`. With --control, no zone fails.
"""

import time

from _load import Load
from _zone_delay import delay_zone_links
from _zones import start_zone_cluster

from harness import run_main
from harness.membership import get_voters

ZONES = "aaaabbbbcccc"
ONE_WAY_DELAY_S = 0.01
CONFIG = '[cluster]\nfailure_timeout = "8s"\n'
SAMPLE_COUNT = 10


def reproduce_bug(is_control: bool) -> bool:
    with delay_zone_links(ZONES, ONE_WAY_DELAY_S), start_zone_cluster(ZONES, CONFIG, 24) as cluster:
        load = Load(cluster.format_endpoints(range(1, 9)), 100, 2, 0.05).start(80)
        if not is_control:
            cluster.stop_nodes(range(9, 13))
        time.sleep(25)
        samples = []
        for _ in range(SAMPLE_COUNT):
            time.sleep(1)
            conditions = [c for c in cluster.get_status()["conditions"] if c["code"] == "node_slow"]
            samples.append({name for condition in conditions for name in condition["node_names"]})
        leader_names = {voters[0].name for voters in get_voters(cluster).values()}
        load.stop()
        slow_names = set.intersection(*samples)
        print("expected: no node is slow")
        print(f"actual:   slow in all {SAMPLE_COUNT} samples: {sorted(slow_names)}")
        print(f"leaders:  {sorted(leader_names)}")
        print(*conditions[:1])
        return bool(slow_names)


run_main(reproduce_bug)
