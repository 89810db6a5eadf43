"""Promises S4 and B1: `tenant delete --recursive` refuses the writes in flight, and a new tenant
inherits nothing.

Trigger: an admin sends a Commit and a DeleteNamespace with `tiermem-tenant: acme` to a node that is
cut off from its peers. While that node retries the forwarding, the tenant is deleted and created
again, and the new tenant writes. Then the partition ends.

Expected: the new tenant has exactly its own write.
With --control, both calls carry a token of the old tenant in place of `tiermem-tenant`.
"""

import time

import tiermem
from harness import run_main, start_deployment
from harness.grpc_api import MemoryStub, api, open_plain_channel
from harness.network import set_peer_partition


def check_writes_in_flight(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        endpoints = ["--endpoints", f"127.0.0.1:{cluster.ports[0]}"]

        def create_tenant() -> str:
            cluster.run_checked_command("tenant", "create", "acme", *endpoints)
            return cluster.run_checked_command("token", "create", "acme", *endpoints).strip()

        old_token = create_tenant()
        metadata = [
            ("authorization", f"Bearer {old_token}") if is_control else ("tiermem-tenant", "acme")
        ]
        memory = MemoryStub(open_plain_channel(cluster.ports[3]))
        memory.GetRouting(api.GetRoutingRequest(), metadata=metadata)
        set_peer_partition(cluster.nodes[3], True, is_rejected=True)
        time.sleep(5)
        put = api.Put(name="state", data=b"data of the old tenant")
        calls = [
            memory.Commit.future(
                api.CommitRequest(namespace="old", group="chat", puts=[put]),
                metadata=metadata,
            ),
            memory.DeleteNamespace.future(
                api.DeleteNamespaceRequest(namespace="app"), metadata=metadata
            ),
        ]
        time.sleep(1)
        cluster.run_checked_command(
            "tenant", "delete", "acme", "--recursive", "--timeout", "60s", *endpoints
        )
        client = tiermem.Client(endpoints[1], token=create_tenant())
        client.group("app", "chat").commit(puts={"state": b"data of the new tenant"})
        set_peer_partition(cluster.nodes[3], False, is_rejected=True)
        print("results of the old calls:", [call.code().name for call in calls])
        actual = {
            name: client.group(name, "chat").get("state") for name in client.list_namespaces()
        }
        expected = {"app": b"data of the new tenant"}
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_writes_in_flight)
