"""Prints the median latency of `tiermem mcp` and of the Claude session store, for one caller.

It needs `tiermem` on `PATH`, and a cluster at `TIERMEM_ENDPOINTS`.
"""

import asyncio
import os
import statistics
import time
from collections.abc import Awaitable, Iterable
from typing import Any

import mcp
from scripted_agent import generate_text

import tiermem
from tiermem.claude_agent_sdk import TiermemSessionStore

NAMESPACE = "interface-latency"
CALL_COUNTS_BY_SIZE = {1000: 300, 900_000: 10}


async def measure_calls(label: str, calls: Iterable[Awaitable[Any]]) -> Any:
    """Print the median duration, and return the last result."""
    durations = []
    for call in calls:
        start_time = time.perf_counter()
        result = await call
        durations.append(time.perf_counter() - start_time)
        assert not getattr(result, "is_error", False), result
    print(f"  {label}: {1000 * statistics.median(durations):.2f} ms")
    return result


async def measure_mcp(text: str, names: list[str]) -> None:
    arguments = ["mcp", "--namespace", NAMESPACE]
    parameters = mcp.StdioServerParameters(command="tiermem", args=arguments, env=dict(os.environ))
    async with mcp.Client(parameters) as server:
        for tool_name, calls in {
            "save_memory": [{"name": name, "text": text} for name in names],
            "search_memories": [{"query": text[:30]} for _ in names],
            "read_memory": [{"name": name} for name in names],
        }.items():
            result = await measure_calls(
                tool_name, (server.call_tool(tool_name, call) for call in calls)
            )
        assert result.structured_content["text"] == text


async def measure_store(store: TiermemSessionStore, text: str, names: list[str]) -> None:
    keys: Any = [{"project_key": "project", "session_id": name} for name in names]
    entries: Any = [{"type": "assistant", "text": text}]
    await measure_calls("append", (store.append(key, entries) for key in keys))
    assert await measure_calls("load", map(store.load, keys)) == entries


async def main() -> None:
    client = tiermem.AsyncClient()
    for size, call_count in CALL_COUNTS_BY_SIZE.items():
        print(f"{call_count} values of {size} B:")
        text, names = generate_text("seed", size), list(map(str, range(call_count)))
        await measure_mcp(text, names)
        await measure_store(TiermemSessionStore(client, namespace=NAMESPACE), text, names)
        await client.delete_namespace(NAMESPACE)


if __name__ == "__main__":
    asyncio.run(main())
