"""The abandoned first attempt of a successful `policy set` undoes a later, acknowledged `policy
set`.

Promise: O9 (a value of `policy set` holds until it is changed).
Trigger: node-3 receives the first command while it cannot reach its peers, and the command then
loses its link to node-3. It retries on another node and exits with 0. A second command sets another
value and exits with 0. node-3 then reaches its peers again.
Expected: `policy show` has the second value. `--control` cuts the same links, but sends the first
command to node-2, so that it makes only one attempt.
"""

import json
import subprocess
import time

from harness import BINARY, run_main
from harness.network import (
    drop_connections,
    map_source_address,
    partition_hosts,
    restore_network,
    start_cluster_on_hosts,
)

OPERATOR_GROUP_ID, OPERATOR_HOST = 6000, "127.0.1.1"
TRIAL_COUNT = 3


def run_trial(cluster, is_control):
    def run_command(*arguments):
        command = [BINARY, *arguments, "--endpoints", cluster.nodes[0].endpoint]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    node = cluster.nodes[2]
    drop_connections(node.host, ",".join(peer.host for peer in cluster.nodes if peer is not node))
    endpoint = (cluster.nodes[1] if is_control else node).endpoint
    command = [BINARY, "policy", "set", "backup.enabled=false", "--endpoints", endpoint]
    first_change = subprocess.Popen(command, group=OPERATOR_GROUP_ID, stdout=subprocess.DEVNULL)
    time.sleep(0.15)
    partition_hosts([OPERATOR_HOST], [node.host])
    if first_change.wait() != 0:
        print("the first policy set failed, so the trial has no result")
        return False
    run_command("policy", "set", "backup.enabled=true")
    # Only the link between the operator and node-3 stays down.
    for _ in cluster.nodes[1:]:
        subprocess.run(["iptables", "-D", "INPUT", "1"], check=True)
    time.sleep(7)
    actual = json.loads(run_command("policy", "show", "--json"))["values"]["backup.enabled"]
    print(f"expected: backup.enabled=true; actual: backup.enabled={actual}")
    return str(actual).lower() != "true"


def run_case(is_control):
    with start_cluster_on_hosts() as cluster:
        map_source_address(OPERATOR_GROUP_ID, OPERATOR_HOST)
        reversal_count = 0
        for _ in range(TRIAL_COUNT):
            reversal_count += run_trial(cluster, is_control)
            restore_network()
            cluster.poll_until_healthy(60)
            time.sleep(3)
        return reversal_count


run_main(run_case)
