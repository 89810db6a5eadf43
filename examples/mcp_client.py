"""Calls the tools of `tiermem mcp`, as an MCP host does for its model. Each run adds a memory.

It needs `tiermem up`, `tiermem` on `PATH`, and `pip install mcp`.
"""

import asyncio
import os

from mcp import Client, StdioServerParameters


async def main() -> None:
    arguments = ["mcp", "--namespace", "example-mcp"]
    server = StdioServerParameters(command="tiermem", args=arguments, env=dict(os.environ))
    async with Client(server) as client:
        result = await client.call_tool("search_memories", {"query": "lisbon", "limit": 50})
        memory_count = len(result.structured_content["memories"])
        print(f"Found {memory_count} memories of Lisbon.")
        await client.call_tool("save_memory", {"text": f"Trip {memory_count + 1} to Lisbon"})


if __name__ == "__main__":
    asyncio.run(main())
