"""A node decodes a commit with millions of operations before it checks the limit, which takes
gigabytes.

Promise: A2 (above 10,000 operations a commit gets `LimitExceeded`); bad input must not crash a
node.
Trigger: a tenant with a quota of 1 MiB and 1 request per second sends one 62 MiB commit with 32
million empty puts. `--control` sends a commit of the same size with one put.
Expected: an error, while the node stays below 2 GiB. The script kills a node above that limit.
"""

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, find_leader, open_channel, run_call
from harness.memory_limit import launch_limited_cluster, list_exited_names, list_memory_mib

MIB = 1 << 20


def encode_request(is_control):
    address = api.CommitRequest(namespace="n", group="g").SerializeToString()
    if is_control:
        return (
            address
            + api.CommitRequest(puts=[api.Put(name="o", data=bytes(62 * MIB))]).SerializeToString()
        )
    # Concatenated protobuf messages merge, so this is the encoding of a request with that many puts.
    return address + api.CommitRequest(puts=[api.Put()]).SerializeToString() * (31 * MIB)


def show_bug(is_control):
    request = encode_request(is_control)
    with launch_limited_cluster(has_credentials=True, node_limit_mib=2048) as cluster:
        token = create_tenant(cluster, "small", max_bytes=MIB)
        leader = find_leader(cluster, "n", "g", token)
        assert (
            cluster.run_command(
                "tenant", "set", "small", "--max-requests-per-second", "1"
            ).returncode
            == 0
        )
        result = run_call(
            open_channel(cluster, leader, token).unary_unary("/tiermem.v1.Memory/Commit"),
            request,
            60,
        )
        print(
            f"expected: an error for the request of {len(request) // MIB} MiB, and every node stays below 2048 MiB"
        )
        print(f"actual: {result}")
        print(
            f"peak memory in MiB: {list_memory_mib(cluster, 'VmHWM')}; killed at the limit: {cluster.memory_limit_kills}"
        )
        return cluster.memory_limit_kills or list_exited_names(cluster)


run_main(show_bug)
