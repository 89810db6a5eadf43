"""Promise S4: `tenant delete --recursive` revokes the tokens of the tenant and deletes its data.

Trigger: one node is cut off from its peers while a tenant is created. That node is the first
endpoint of the deletion, and the partition ends while the command runs. Each round deletes
TENANT_COUNT tenants at staggered times.

Expected: if the command exits with 0, the tenant is gone and its token reads nothing.
With --control, the partition begins after the creation of the tenants.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, run_main, start_deployment
from harness.network import set_peer_partition

MAX_ROUND_COUNT, TENANT_COUNT = 10, 10


def run_round(cluster: Cluster, round_index: int, is_control: bool) -> bool:
    cluster.wait_until_healthy()
    if not is_control:
        set_peer_partition(cluster.nodes[0], True)
    other_endpoint = f"127.0.0.1:{cluster.ports[1]}"

    def create_tenant(tenant: str) -> tiermem.Group:
        cluster.run_checked_command("tenant", "create", tenant, "--endpoints", other_endpoint)
        token = cluster.run_checked_command(
            "token", "create", tenant, "--endpoints", other_endpoint
        ).strip()
        group = tiermem.Client(other_endpoint, token=token).group("bela", "chat")
        group.commit(puts={"state": b"personal data"})
        return group

    tenants = [f"tenant-{round_index}-{index}" for index in range(TENANT_COUNT)]
    with ThreadPoolExecutor(TENANT_COUNT) as executor:
        groups = dict(zip(tenants, executor.map(create_tenant, tenants), strict=False))
    if is_control:
        set_peer_partition(cluster.nodes[0], True)
    with ThreadPoolExecutor(TENANT_COUNT) as executor:
        results = {}
        for tenant in groups:
            arguments = [
                "tenant",
                "delete",
                tenant,
                "--recursive",
                "--endpoints",
                f"127.0.0.1:{cluster.ports[0]}",
            ]
            results[tenant] = executor.submit(cluster.run_command, *arguments)
            time.sleep(0.5)
        set_peer_partition(cluster.nodes[0], False)
    time.sleep(3)
    listing = cluster.run_checked_command("tenant", "list", "--json")
    deleted = [tenant for tenant, result in results.items() if result.result().returncode == 0]
    remaining = [tenant for tenant in deleted if f'"{tenant}"' in listing]
    print(
        f"expected: none of {len(deleted)} deleted tenants remains\nactual:   {len(remaining)} remain"
    )
    for tenant in remaining:
        print(f"  the token of {tenant} reads {groups[tenant].get('state')!r}")
    return bool(remaining)


def check_tenant_deletion(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        return any(run_round(cluster, index, is_control) for index in range(MAX_ROUND_COUNT))


run_main(check_tenant_deletion)
