"""Valid commits with many metadata keys take over 20 times the memory for which they are admitted.

Promise: A2 (10,000 operations, 4 KiB of metadata each) and A9; one client must not exhaust the memory of a node.
Trigger: a tenant with a quota of 1 MiB sends 5 concurrent commits of 61 MiB. Each has 10,000 puts with 800 metadata
keys of 2 bytes. `--control` sends commits of the same size with data in place of the metadata.
Expected: errors, while the node stays below 2 GiB. The script kills a node above that limit.
"""

from string import ascii_letters

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, find_leader, open_channel
from harness.memory_limit import launch_limited_cluster, list_exited_names, list_memory_mib

MIB = 1 << 20
COMMIT_COUNT, PUT_COUNT = 5, 10_000


def encode_request(is_control):
    metadata = {first + second: "" for first in ascii_letters[:40] for second in ascii_letters[:20]}
    put = (
        api.Put(name="#####", data=bytes(6400))
        if is_control
        else api.Put(name="#####", metadata=metadata)
    )
    template = api.CommitRequest(puts=[put]).SerializeToString()
    # Concatenated protobuf messages merge.
    puts = b"".join(template.replace(b"#####", b"%05d" % index) for index in range(PUT_COUNT))
    return api.CommitRequest(namespace="n", group="g").SerializeToString() + puts


def show_bug(is_control):
    request = encode_request(is_control)
    with launch_limited_cluster(has_credentials=True, node_limit_mib=2048) as cluster:
        token = create_tenant(cluster, "small", max_bytes=MIB)
        leader = find_leader(cluster, "n", "g", token)
        channels = [open_channel(cluster, leader, token) for _ in range(COMMIT_COUNT)]
        calls = [
            channel.unary_unary("/tiermem.v1.Memory/Commit").future(request, timeout=40)
            for channel in channels
        ]
        print(
            f"expected: errors for the requests of {len(request) // MIB} MiB, and every node stays below 2048 MiB"
        )
        print("actual:", [call.code().name for call in calls])
        print(
            f"peak memory in MiB: {list_memory_mib(cluster, 'VmHWM')}; killed at the limit: {cluster.memory_limit_kills}"
        )
        return cluster.memory_limit_kills or list_exited_names(cluster)


run_main(show_bug)
