"""A cancelled `save_memory` or `delete_memory` keeps running, and destroys a later acknowledged save.

Promise: B1 and B2 (an acknowledged write survives, and no read returns an older one). tools.rs says that a
change "replaces no later change if it is delayed".
Trigger: the leader is paused. The host cancels a save or a deletion after 0.3 s, and then saves a new text
under that name, which is acknowledged after the failover. `--control` awaits the first call instead.
Expected: `read_memory` returns the text of the last call.
"""

import asyncio
import contextlib
import os

from _http_api import find_leader
from mcp import Client, MCPError, StdioServerParameters

from harness import BINARY, SetupError, run_main, start_cluster

ROUND_COUNT, NAME_COUNT = 8, 10


async def edit_memory(client, name, tool, timeout_s):
    """Returns whether the last save was acknowledged and then lost."""
    arguments = {"name": name, "text": "cancelled"} if tool == "save_memory" else {"name": name}
    with contextlib.suppress(MCPError):  # The client sends `notifications/cancelled`.
        await client.call_tool(tool, arguments, read_timeout_seconds=timeout_s)
    result = await client.call_tool("save_memory", {"name": name, "text": "final"})
    if result.is_error:
        return False
    await asyncio.sleep(2)
    memory = await client.call_tool("read_memory", {"name": name})
    actual = memory.content[0].text
    is_lost = "does not exist" in actual if memory.is_error else '"text":"final"' not in actual
    if is_lost:
        print(
            f"after a cancelled {tool}, the save returned {result.content[0].text}; read: {actual}"
        )
    return is_lost


async def count_lost_saves(cluster, timeout_s):
    environment = {**os.environ, "TIERMEM_ENDPOINTS": cluster.endpoints}
    arguments = ["mcp", "--namespace=bela"]
    server = StdioServerParameters(command=str(BINARY), args=arguments, env=environment)
    async with Client(server) as client:
        for round_index in range(ROUND_COUNT):
            names = [f"note-{round_index}-{index}" for index in range(NAME_COUNT)]
            for name in names:
                if (
                    await client.call_tool("save_memory", {"name": name, "text": "first"})
                ).is_error:
                    raise SetupError(f"cannot save {name!r}")
            leader, tools = find_leader(cluster), ["save_memory", "delete_memory"] * NAME_COUNT
            leader.pause()
            edits = [
                edit_memory(client, *pair, timeout_s) for pair in zip(names, tools, strict=False)
            ]
            lost_count = sum(await asyncio.gather(*edits))
            leader.resume()
            if lost_count:
                print(f"in failover {round_index + 1}")
                return lost_count
            cluster.wait_until_healthy()
    return 0


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        lost_count = asyncio.run(count_lost_saves(cluster, 60 if is_control else 0.3))
        print(f"expected: 0 acknowledged saves are lost\nactual:   {lost_count}")
        return lost_count > 0


run_main(show_bug)
