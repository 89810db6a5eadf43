"""One successful `tenant delete --recursive` also deletes the next tenant of that name, with its
acknowledged writes.

Promises: B1 (an acknowledged write survives partitions), S4 (a new tenant of that name is
independent of the old one).
Trigger: node-3 receives the request while it cannot reach its peers, and the command then loses its
link to node-3. The command retries on another node and exits with 0. The tenant is created again,
and a value is written. When node-3 reaches its peers again, about a second later, it continues with
the first attempt.
Expected: the new tenant, its token and its value remain. `--control` cuts the same links, but sends
the command to node-2, so that it makes only one attempt.
"""

import subprocess
import time

import tiermem
from harness import BINARY, SetupError, run_main
from harness.network import (
    drop_connections,
    map_source_address,
    partition_hosts,
    restore_network,
    start_cluster_on_hosts,
)

OPERATOR_GROUP_ID, OPERATOR_HOST = 6000, "127.0.1.1"
TRIAL_COUNT = 3


def run_trial(cluster, tenant, is_control):
    def run_command(*arguments):
        command = [BINARY, *arguments, "--endpoints", cluster.nodes[0].endpoint]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    node = cluster.nodes[2]
    run_command("tenant", "create", tenant)
    run_command("put", "bela/trip/state", "--value", "old", "--tenant", tenant)

    drop_connections(node.host, ",".join(peer.host for peer in cluster.nodes if peer is not node))
    start_time = time.monotonic()
    endpoint = (cluster.nodes[1] if is_control else node).endpoint
    command = [BINARY, "tenant", "delete", tenant, "--recursive", "--endpoints", endpoint]
    deletion = subprocess.Popen(command, group=OPERATOR_GROUP_ID)
    time.sleep(0.15)
    partition_hosts([OPERATOR_HOST], [node.host])
    if deletion.wait() != 0:
        print("tenant delete failed, so the trial has no result")
        return False

    run_command("tenant", "create", tenant)
    client = tiermem.Client(cluster.nodes[0].endpoint, token=run_command("token", "create", tenant))
    group = client.group("bela", "trip")
    group.commit(puts={"state": b"new"})
    # Only the link between the operator and node-3 stays down.
    for _ in cluster.nodes[1:]:
        subprocess.run(["iptables", "-D", "INPUT", "1"], check=True)
    cut_duration_s = time.monotonic() - start_time
    time.sleep(7)
    restore_network()
    try:
        actual = group.get("state")
    except tiermem.TiermemError as error:
        actual = error
    is_listed = tenant in run_command("tenant", "list")
    as_admin = cluster.run_command("get", "bela/trip/state", "--tenant", tenant)
    print(
        f"cut of {cut_duration_s:.1f} s; expected: b'new'; actual: {actual!r}; tenant is listed: {is_listed}"
    )
    print("  read by an admin:", as_admin.stdout or as_admin.stderr.strip())
    return actual != b"new" and as_admin.stdout != "new"


def run_case(is_control):
    with start_cluster_on_hosts() as cluster:
        map_source_address(OPERATOR_GROUP_ID, OPERATOR_HOST)
        loss_count = 0
        for index in range(TRIAL_COUNT):
            loss_count += run_trial(cluster, f"acme-{index}", is_control)
            restore_network()
            if not cluster.poll_until_healthy(60):
                raise SetupError("the cluster is not healthy after 60 s")
            time.sleep(3)
        print(f"expected: 0 losses; actual: {loss_count} in {TRIAL_COUNT} trials")
        return loss_count


run_main(run_case)
