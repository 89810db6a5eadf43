"""The HTTP API and the MCP server round an integer attribute beyond 64 bits, without an error.

Promise: MCP5 (`read_memory` returns the attributes) and B2 (a read returns what was written). search.md says
only that filters compare such integers as floats.
Trigger: the attribute `{"user": UUID.int}`. `--control` uses 2^64 - 1.
Expected: each interface returns the written integer, as the Python client does, or refuses the write.
"""

import asyncio
import os

from _http_api import format_group_path, send_request
from mcp import Client, StdioServerParameters

import tiermem
from harness import BINARY, run_main, start_cluster


async def call_tool(cluster, name, arguments):
    environment = {**os.environ, "TIERMEM_ENDPOINTS": cluster.endpoints}
    server = StdioServerParameters(
        command=str(BINARY), args=["mcp", "--namespace=bela"], env=environment
    )
    async with Client(server) as client:
        return await client.call_tool(name, arguments)


def show_bug(is_control):
    user_id = 2**64 - 1 if is_control else 0x6F1C2A9E_41D3_4B7A_9C55_0123456789AB
    attributes = {"user": user_id}
    with start_cluster(shard_count=1) as cluster:
        node, path = cluster.nodes[0], format_group_path("bela", "memories")
        group = cluster.client.group("bela", "memories")
        group.commit(puts={"python": tiermem.Put(b"note", text="note", attributes=attributes)})
        put = {"name": "http", "data": "", "text": "note", "attributes": attributes}
        send_request(node, "POST", f"{path}/commit", {"puts": [put]})
        arguments = {"name": "mcp", "text": "note", "attributes": attributes}
        asyncio.run(call_tool(cluster, "save_memory", arguments))
        http_hits = send_request(node, "POST", f"{path}/search", {}).parse_json()["hits"]
        memory = asyncio.run(
            call_tool(cluster, "read_memory", {"name": "python"})
        ).structured_content
        values = {
            (hit.name, "python"): hit.attributes["user"] for hit in group.search(text="note").hits
        }
        values |= {(hit["name"], "http"): hit["attributes"]["user"] for hit in http_hits}
        values["python", "mcp"] = memory["attributes"]["user"]
        print(f"expected: {user_id}")
        for (writer, reader), value in values.items():
            print(f"actual:   {value!r} (written by {writer}, read by {reader})")
        return any(value != user_id for value in values.values())


run_main(show_bug)
