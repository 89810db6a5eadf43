"""Two of five nodes behind a congested link are not detected if they form the second of two zones.

Promise: G14, and slow-nodes.md, which has no exception for zones.
Trigger: the zones have three and two nodes, and no distance between them. Then the link between them
gets a delay of 100 ms in each direction.
--control  The same links get that delay, but the nodes have no zones.

Expected: `node_slow` names both nodes within TIMEOUT_S.
"""

import asyncio
import contextlib
import subprocess
import sys
import time
from pathlib import Path

from _zones import start_zone_cluster

from harness import poll_until, run_main
from harness.network import run_iptables
from harness.servers import BASE_GROUP_ID

ZONES, ONE_WAY_DELAY_S = "aaabb", 0.1
HOSTS = [f"127.0.0.{11 + index}" for index in range(len(ZONES))]
PEER_PORT, FIRST_PROXY_PORT, MAX_DURATION_S, TIMEOUT_S = 7401, 7500, 300, 30
FAULT_PATH = Path("/dev/shm/link-delay")


async def forward_bytes(reader, writer, delay_s: float) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            if FAULT_PATH.exists() and delay_s:
                loop.call_later(delay_s, lambda d=data: writer.is_closing() or writer.write(d))
            else:
                writer.write(data)
    loop.call_later(delay_s, writer.close)


async def serve_connection(reader, writer) -> None:
    host, port = writer.get_extra_info("sockname")
    delay_s = ONE_WAY_DELAY_S * (ZONES[port - FIRST_PROXY_PORT] != ZONES[HOSTS.index(host)])
    try:
        target = await asyncio.open_connection(host, PEER_PORT)
    except OSError:
        return writer.close()
    await asyncio.gather(
        forward_bytes(reader, target[1], delay_s), forward_bytes(target[0], writer, delay_s)
    )


async def run_proxy() -> None:
    """The port of a connection identifies its source node."""
    for index in range(len(ZONES)):
        await asyncio.start_server(serve_connection, HOSTS, FIRST_PROXY_PORT + index)
    await asyncio.sleep(MAX_DURATION_S)


def reproduce_bug(is_control: bool) -> bool:
    for index in range(len(ZONES)):
        match = f"-m owner --gid-owner {BASE_GROUP_ID + index} --dport {PEER_PORT}"
        run_iptables(f"-t nat -A OUTPUT -p tcp {match} -j DNAT --to :{FIRST_PROXY_PORT + index}")
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.Popen([sys.executable, __file__, "--proxy"]).kill)
        stack.callback(FAULT_PATH.unlink, missing_ok=True)
        cluster = stack.enter_context(start_zone_cluster([""] * 5 if is_control else ZONES, "", 5))

        def list_slow_names() -> set[str]:
            conditions = [c for c in cluster.get_status()["conditions"] if c["code"] == "node_slow"]
            return {name for condition in conditions for name in condition["node_names"]}

        time.sleep(5)
        FAULT_PATH.touch()
        expected = {"node-4", "node-5"}
        is_detected = poll_until(lambda: list_slow_names() >= expected, TIMEOUT_S, 1)
        print(f"expected: node_slow names {sorted(expected)} within {TIMEOUT_S} s")
        print(f"actual:   {sorted(list_slow_names())}")
        return not is_detected


if "--proxy" in sys.argv:
    asyncio.run(run_proxy())
else:
    run_main(reproduce_bug)
