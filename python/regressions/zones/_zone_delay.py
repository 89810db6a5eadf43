"""Delays the peer traffic between zones with a TCP proxy, as the distance between two zones does."""

import asyncio
import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator

PEER_PORT, PROXY_PORT, MAX_DURATION_S = 7401, 7411, 600


@contextlib.contextmanager
def delay_zone_links(zones: str, delay_s: float) -> Iterator[None]:
    """`zones` has the zone of each node that `add_zone_node` is going to define."""
    from harness.network import run_iptables
    from harness.servers import BASE_GROUP_ID

    hosts = [f"127.0.0.{11 + index}" for index in range(len(zones))]
    proxy = subprocess.Popen([sys.executable, __file__, str(delay_s), *hosts])
    for index, source_zone in enumerate(zones):
        for host, zone in zip(hosts, zones, strict=True):
            if zone != source_zone:
                match = (
                    f"-m owner --gid-owner {BASE_GROUP_ID + index} -d {host} --dport {PEER_PORT}"
                )
                run_iptables(f"-t nat -A OUTPUT -p tcp {match} -j DNAT --to {host}:{PROXY_PORT}")
    time.sleep(0.5)
    try:
        yield
    finally:
        proxy.kill()


async def forward_bytes(reader, writer, delay_s: float) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(delay_s, lambda data=data: writer.is_closing() or writer.write(data))
    loop.call_later(delay_s, writer.close)


async def run_proxy(delay_s: float, hosts: list[str]) -> None:
    async def serve_connection(reader, writer) -> None:
        try:
            target = await asyncio.open_connection(writer.get_extra_info("sockname")[0], PEER_PORT)
        except OSError:
            return writer.close()
        await asyncio.gather(
            forward_bytes(reader, target[1], delay_s), forward_bytes(target[0], writer, delay_s)
        )

    await asyncio.start_server(serve_connection, hosts, PROXY_PORT)
    await asyncio.sleep(MAX_DURATION_S)


if __name__ == "__main__":
    asyncio.run(run_proxy(float(sys.argv[1]), sys.argv[2:]))
