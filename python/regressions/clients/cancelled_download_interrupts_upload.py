"""On a slow link, a cancelled download ends a forwarded upload of the same client.

Promises CL2 and CL9. The client cannot reach the leader, so another node forwards its calls. `tc`
limits the responses to 2 Mbit/s. An upload has passed 64 MiB, and its source now yields 2 kB/s. The
client cancels a download, and sends a small commit. The probe of that commit replaces the working
connection, and the upload cannot be repeated. With --control, no download starts.
"""

import asyncio
import contextlib
import os
from pathlib import Path

import tiermem
from harness import SetupError, run_checked, run_main, start_cluster
from harness.network import run_iptables

FAST_BYTES, CHUNK_BYTES = 70 << 20, 1 << 18


class SlowingSource:
    sent_bytes, is_finished = 0, False

    async def read(self, size=-1):
        if self.sent_bytes < FAST_BYTES:
            self.sent_bytes += CHUNK_BYTES
            return bytes(CHUNK_BYTES)
        await asyncio.sleep(0.5)
        return b"" if self.is_finished else bytes(1000)


def limit_downloads(ports):
    if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
        raise SetupError("this script changes the loopback interface, so it needs run_isolated")
    run_checked("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 2mbit",
        "qdisc add dev lo parent 1:1 bfifo limit 60000",
    ]
    for port in ports:
        match = f"u32 match ip sport {port} 0xffff"
        commands.append(f"filter add dev lo parent 1: protocol ip {match} flowid 1:1")
    for command in commands:
        run_checked("tc", *command.split())


async def check_upload(endpoints, follower_ports, is_control):
    group, source = tiermem.AsyncClient(endpoints).group("bela", "files"), SlowingSource()
    await group.commit(puts={"video": os.urandom(20_000_000)})
    await group.get("video")  # The kernel enlarges the send buffer of the node.
    limit_downloads(follower_ports)
    upload = asyncio.ensure_future(group.commit(puts={"recording": source}))
    while source.sent_bytes < FAST_BYTES and not upload.done():
        await asyncio.sleep(0.1)
    await asyncio.sleep(1)
    if upload.done():
        raise SetupError(f"the upload has ended early: {upload!r}")
    if not is_control:
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(group.get("video"), 1)
    for index in range(3):
        with contextlib.suppress(tiermem.OutcomeUnknownError):
            await group.commit(puts={"note": str(index).encode()})
    source.is_finished, result = True, "OK"
    try:
        await upload
    except tiermem.OutcomeUnknownError as error:
        result = repr(error)
    print(f"expected: OK\nactual:   {result}")
    return result != "OK"


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled(stable_s=2)
        leader_name = cluster.list_shards()[-1]["leader"]
        leader_port = next(node.port for node in cluster.nodes if node.name == leader_name)
        match = f"--dport {leader_port} -m owner --gid-owner {os.getgid()}"
        run_iptables(f"-A OUTPUT -p tcp {match} -j REJECT --reject-with tcp-reset")
        follower_ports = [port for port in cluster.ports if port != leader_port]
        return asyncio.run(check_upload(cluster.endpoints, follower_ports, is_control))


run_main(reproduce_bug)
