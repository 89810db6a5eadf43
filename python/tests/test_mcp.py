"""`tiermem mcp`, through the official Python client."""

import asyncio
import json
import os
import subprocess
from collections.abc import AsyncIterator
from contextlib import closing, suppress
from datetime import timedelta
from typing import Any

import mcp
import pytest
from cluster import Cluster, find_base_port

import tiermem

pytestmark = pytest.mark.anyio


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


def start_server(endpoints: str, *arguments: str, token: str = "", **options: Any) -> mcp.Client:
    parameters = mcp.StdioServerParameters(
        command=os.environ["TIERMEM_BINARY"],
        args=["mcp", *arguments],
        env={"TIERMEM_ENDPOINTS": endpoints, "TIERMEM_TOKEN": token},
    )
    return mcp.Client(parameters, **options)


@pytest.fixture
async def server(cluster: Cluster, namespace: str) -> AsyncIterator[mcp.Client]:
    async with start_server(cluster.endpoints, "--namespace", namespace, "--timeout=60") as server:
        yield server


async def call_tool(server: mcp.Client, tool_name: str, **arguments: Any) -> Any:
    result = await server.call_tool(tool_name, arguments)
    assert not result.is_error, result.content
    return result.structured_content


async def get_error(server: mcp.Client, tool_name: str, **arguments: Any) -> str:
    result: Any = await server.call_tool(tool_name, arguments)
    assert result.is_error
    return str(result.content[0].text)


async def find_names(server: mcp.Client, tool_name: str, **arguments: Any) -> list[str]:
    return [
        entry["name"] for entry in (await call_tool(server, tool_name, **arguments))["memories"]
    ]


async def read_pages(server: mcp.Client, tool_name: str, **arguments: Any) -> list[Any]:
    """Return all pages of a result, and check the size of each."""
    key, pages = "cursor" if tool_name == "list_memories" else "offset", []
    while True:
        result: Any = await server.call_tool(tool_name, arguments)
        assert len(result.content[0].text.encode()) < 42_000
        pages.append(result.structured_content)
        if (position := pages[-1][f"next_{key}"]) is None:
            return pages
        arguments[key] = position


@pytest.mark.parametrize("mode", ["auto", "legacy"])
async def test_tools_are_listed_while_the_cluster_is_down(mode: str) -> None:
    endpoint = f"127.0.0.1:{find_base_port()}"
    async with start_server(endpoint, "--namespace=a", "--timeout=100ms", mode=mode) as server:
        tools: Any = (await server.list_tools()).tools
        assert {tool.name: bool(tool.annotations.read_only_hint) for tool in tools} == {
            "save_memory": False,
            "search_memories": True,
            "read_memory": True,
            "list_memories": True,
            "delete_memory": False,
        }
        assert endpoint in await get_error(server, "list_memories")


async def test_memories_are_saved_found_and_deleted(server: mcp.Client) -> None:
    trip = {"name": "trip", "text": "Lisbon in May", "attributes": {"rank": 2}}
    saved = await call_tool(server, "save_memory", **trip, embedding=[1, 0])
    long_text = "Lisbon " + "é" * 5000
    await call_tool(server, "save_memory", name="notes", text=long_text, embedding=[0, 1])
    memory = await call_tool(server, "read_memory", name="trip")
    state = {"version": saved["version"], "saved_at": memory["saved_at"]}
    assert memory == trip | state | {"has_embedding": True, "next_offset": None}
    assert await find_names(server, "search_memories", query="may") == ["trip"]
    assert await find_names(server, "search_memories", filter={"rank": {"$gt": 1}}) == ["trip"]
    (hit,) = (await call_tool(server, "search_memories", vector=[0, 1], limit=1))["memories"]
    assert hit["truncated"]
    assert long_text.startswith(hit["text"])
    assert (await call_tool(server, "read_memory", name="notes"))["text"] == long_text
    cursor = (await call_tool(server, "list_memories", limit=1))["next_cursor"]
    assert await find_names(server, "list_memories", cursor=cursor) == ["trip"]
    for expected in (True, False):
        assert await call_tool(server, "delete_memory", name="trip") == {"deleted": expected}
    assert await find_names(server, "search_memories", query="lisbon") == ["notes"]


async def test_repeated_save_without_a_name_stores_one_memory(server: mcp.Client) -> None:
    results = [await call_tool(server, "save_memory", text=text) for text in "aab"]
    assert [result["replaced"] for result in results] == [False, True, False]
    assert len(await find_names(server, "list_memories")) == 2


async def test_attributes_keep_every_digit_of_an_integer(
    server: mcp.Client, client: tiermem.Client, namespace: str
) -> None:
    attributes = [{"user": 2**127 + offset} for offset in (1, 2)]
    for expected in attributes:
        name = (await call_tool(server, "save_memory", text="note", attributes=expected))["name"]
        fields: Any = client.group(namespace, "memories").get_search_fields(name)
        result: Any = await server.call_tool("read_memory", {"name": name})
        memories = result.structured_content, json.loads(result.content[0].text)
        assert [fields.attributes, *(memory["attributes"] for memory in memories)] == [expected] * 3
    hits = (await call_tool(server, "search_memories"))["memories"]
    assert sorted((hit["attributes"] for hit in hits), key=str) == attributes


@pytest.mark.parametrize("tool_name", ["save_memory", "delete_memory"])
async def test_cancelled_change_spares_a_later_save(
    cluster: Cluster, client: tiermem.Client, namespace: str, tool_name: str
) -> None:
    is_released = asyncio.Event()

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def forward_later(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await is_released.wait()
        node = await asyncio.open_connection(*cluster.endpoints.split(",")[0].split(":"))
        await asyncio.gather(copy_bytes(reader, node[1]), copy_bytes(node[0], writer))

    group = client.group(namespace, "memories")
    with closing(await asyncio.start_server(forward_later, "127.0.0.1")) as proxy:
        endpoint = f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        async with start_server(endpoint, "--namespace", namespace, "--timeout=60") as server:
            arguments = {"name": "a"} | ({"text": "old"} if tool_name == "save_memory" else {})
            with pytest.raises(mcp.MCPError):
                await server.call_tool(tool_name, arguments, read_timeout_seconds=0.3)
            await server.list_tools()  # Its reply follows the cancellation.
            group.commit({"a": tiermem.Put(b"later", text="later")})
            is_released.set()
            for index in range(10):
                await call_tool(server, "save_memory", text=f"other {index}")
    assert group.get("a") == b"later"


async def test_deletion_fences_a_cancelled_save(
    server: mcp.Client, client: tiermem.Client, namespace: str
) -> None:
    for index in range(150):
        save = asyncio.create_task(call_tool(server, "save_memory", name=str(index), text="a"))
        await asyncio.sleep(index % 15 * 0.0005)
        save.cancel()
        await asyncio.gather(save, return_exceptions=True)
        await call_tool(server, "delete_memory", name=str(index))
    assert await find_names(server, "list_memories") == []


async def test_one_of_concurrent_conditional_saves_succeeds(server: mcp.Client) -> None:
    async def count_saves(**options: Any) -> int:
        arguments = [{"name": "a", "text": str(index), **options} for index in range(10)]
        results = await asyncio.gather(*(server.call_tool("save_memory", a) for a in arguments))
        return sum(not result.is_error for result in results)

    assert await count_saves(if_version=0) == 1
    assert await count_saves() == 10


async def test_bad_input_changes_nothing(
    server: mcp.Client, client: tiermem.Client, namespace: str
) -> None:
    group = client.group(namespace, "memories")
    version = (await call_tool(server, "save_memory", name="note", text="é"))["version"]
    cases: list[tuple[str, Any, str]] = [
        ("save_memory", {}, "text"),
        ("save_memory", {"text": ""}, "text is empty"),
        ("save_memory", {"text": "a" * 1_000_001}, "1000000"),
        ("save_memory", {"text": "a", "name": "a" * 1025}, "1024"),
        ("save_memory", {"text": "a", "namespace": "other"}, "unknown field"),
        ("search_memories", {"limit": 0}, "limit is 0"),
        ("search_memories", {"filter": {"a": {"$like": 1}}}, "$like"),
        ("read_memory", {"name": "absent"}, "does not exist"),
        ("read_memory", {"name": "note", "offset": 1}, "offset is 1"),
        ("read_memory", {"name": "note", "if_version": 1 << 50}, "if_version is"),
        ("save_memory", {"name": "absent", "attributes": {"a": 1}}, "text is empty"),
        ("search_memories", {"limit": "many"}, "limit: invalid type"),
        ("delete_memory", {"name": "note", "if_version": 0}, "if_version is 0"),
    ]
    for tool_name, arguments, expected in cases:
        assert expected in await get_error(server, tool_name, **arguments)
    assert group.stat().version == version


async def test_tools_leave_foreign_objects_alone(
    server: mcp.Client, client: tiermem.Client, namespace: str
) -> None:
    group = client.group(namespace, "memories")
    puts: dict[str, Any] = {"binary": b"\xff", "large": b"a" * (2 << 20), "plain": b"tea"}
    puts["metadata"] = tiermem.Put(b"tea", text="tea", metadata={"owner": "app"})
    puts |= {f"fact-{index}": tiermem.Put(b"{...}", text="tea") for index in range(8)}
    group.commit(puts=puts, appends={"log": [b"record"]})
    for name in ("a", "g", "z"):
        version = (await call_tool(server, "save_memory", name=name, text="green tea"))["version"]
    for name in [*puts, "log"]:
        for tool_name in ("read_memory", "delete_memory", "save_memory"):
            text = {"text": "new"} if tool_name == "save_memory" else {}
            assert "another program" in await get_error(server, tool_name, name=name, **text)
    assert group.stat().version == version
    calls: dict[str, Any] = {"list_memories": {}, "search_memories": {"query": "tea"}}
    for limit in (1, 2, 50):
        for tool_name, arguments in calls.items():
            pages = await read_pages(server, tool_name, limit=limit, **arguments)
            assert [entry["name"] for page in pages for entry in page["memories"]] == [*"agz"]
            assert len(pages[0]["memories"]) == min(limit, 3)


async def test_update_keeps_what_it_omits(server: mcp.Client) -> None:
    await call_tool(server, "save_memory", name="seat", text="aisle", embedding=[0.6, 0.8])
    changes: list[Any] = [{"text": "aisle", "attributes": {"a": 1}}, {"attributes": {"a": 2}}]
    for change in changes:
        assert "warning" not in await call_tool(server, "save_memory", name="seat", **change)
        (hit,) = (await call_tool(server, "search_memories", vector=[0.6, 0.8]))["memories"]
        assert (hit["text"], hit["attributes"]) == ("aisle", change["attributes"])
    result = await call_tool(server, "save_memory", name="seat", text="window")
    assert "embedding" in result["warning"]
    memory = await call_tool(server, "read_memory", name="seat")
    assert (memory["attributes"], memory["has_embedding"]) == ({"a": 2}, False)
    await call_tool(server, "save_memory", name="seat", attributes={})
    assert (await call_tool(server, "read_memory", name="seat"))["attributes"] == {}


async def test_update_keeps_the_ttl(
    server: mcp.Client, client: tiermem.Client, namespace: str
) -> None:
    group, ttl = client.group(namespace, "memories"), timedelta(days=14)
    group.commit({"seat": tiermem.Put(b"aisle", text="aisle", ttl=ttl)})
    changes: list[Any] = [{"attributes": {"a": 1}}, {"text": "window"}]
    for change in changes:
        await call_tool(server, "save_memory", name="seat", **change)
        assert group.read(["seat"]).objects["seat"].ttl == ttl


@pytest.mark.parametrize("tool_name", ["list_memories", "search_memories"])
async def test_foreign_object_with_the_size_of_its_text_is_skipped(
    server: mcp.Client, client: tiermem.Client, namespace: str, tool_name: str
) -> None:
    client.group(namespace, "memories").commit({"fact": tiermem.Put(b"[1]", text="tea")})
    assert await find_names(server, tool_name) == []


@pytest.mark.parametrize("placeholder", [None, "", []])
async def test_placeholder_counts_as_an_absent_argument(
    server: mcp.Client, placeholder: Any
) -> None:
    tools: Any = {tool.name: tool for tool in (await server.list_tools()).tools}

    async def call_with_placeholders(tool_name: str, **arguments: Any) -> Any:
        unused = dict.fromkeys(tools[tool_name].input_schema["properties"], placeholder)
        return await call_tool(server, tool_name, **unused | arguments)

    name = (await call_with_placeholders("save_memory", text="null"))["name"]
    assert (await call_with_placeholders("read_memory", name=name))["text"] == "null"
    for tool_name in ("search_memories", "list_memories"):
        assert len((await call_with_placeholders(tool_name))["memories"]) == 1
    assert await call_with_placeholders("delete_memory", name=name) == {"deleted": True}


async def test_quoted_arguments_are_decoded(server: mcp.Client) -> None:
    attributes = json.dumps({"owner": 2**100 + 1}, indent=1)
    saved = {"name": "7", "text": "[]", "embedding": "[1, 0]", "if_version": "0"}
    await call_tool(server, "save_memory", attributes=attributes, **saved)
    query = {"vector": "[1, 0]", "limit": "5", "offset": 0.0}
    assert await find_names(server, "search_memories", filter=attributes, **query) == ["7"]
    assert await find_names(server, "search_memories", filter={"owner": 2**100 + 2}) == []


async def test_large_results_have_pages_that_a_host_accepts(
    server: mcp.Client, client: tiermem.Client, namespace: str
) -> None:
    text, attributes = 'Minutes é\x01"' * 20_000, {"page": 'ferry "é" ' * 9000}
    await call_tool(server, "save_memory", name="minutes", text=text, attributes=attributes)
    parts = await read_pages(server, "read_memory", name="minutes")
    assert "".join(part["text"] for part in parts) == text
    assert json.loads("".join(part.get("attributes_part", "") for part in parts)) == attributes
    names, text = [f"{index:01000}" for index in range(60)], "ferry " * 500
    put = tiermem.Put(text.encode(), text=text, attributes=attributes)
    client.group(namespace, "memories").commit(dict.fromkeys(names, put))
    calls: dict[str, Any] = {
        "search_memories": {"query": "ferry", "limit": 50},
        "list_memories": {"prefix": "0"},
    }
    for tool_name, arguments in calls.items():
        pages = await read_pages(server, tool_name, **arguments)
        assert [entry["name"] for page in pages for entry in page["memories"]] == names


async def test_schemas_have_no_number_formats_and_no_nullable_arguments(server: mcp.Client) -> None:
    tools: Any = (await server.list_tools()).tools
    for tool in tools:
        assert '"format"' not in json.dumps([tool.input_schema, tool.output_schema])
        assert all(isinstance(p["type"], str) for p in tool.input_schema["properties"].values())


async def test_token_of_another_namespace_is_refused(
    cluster: Cluster, client: tiermem.Client
) -> None:
    token = client.create_token(namespace="other")
    async with start_server(cluster.endpoints, "--namespace=bela", token=token) as server:
        assert "another namespace" in await get_error(server, "search_memories")


@pytest.mark.parametrize(("name", "expected_code"), [("bela", 0), ("", 1)])
def test_server_without_input_exits(name: str, expected_code: int) -> None:
    command = [os.environ["TIERMEM_BINARY"], "mcp", "--namespace", name]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=60)
    assert (result.returncode, result.stdout) == (expected_code, b"")


@pytest.mark.parametrize(
    ("text", "expected_code", "expected_message"),
    [
        pytest.param("cut \ud83d", -32700, "surrogate", id="unpaired_surrogate"),
        pytest.param(json.loads("[" * 200 + "]" * 200), -32700, "recursion", id="deep_nesting"),
        pytest.param("a" * (40 << 20), -32600, "16777216 bytes", id="long_line"),
    ],
)
def test_request_that_cannot_be_decoded_gets_an_error(
    cluster: Cluster, namespace: str, text: Any, expected_code: int, expected_message: str
) -> None:
    host = {"protocolVersion": "2025-06-18", "clientInfo": {"name": "test", "version": "1"}}
    call = {"name": "save_memory", "arguments": {"text": text}}
    messages: list[dict[str, Any]] = [
        {"id": 1, "method": "initialize", "params": host | {"capabilities": {}}},
        {"method": "notifications/initialized"},
        {"id": 2, "method": "tools/call", "params": call},
        {"method": "tools/call", "params": call, "id": 3},
        {"method": "notifications/cancelled", "params": {"reason": "\ud83d"}},
        {"method": "tools/call", "params": {"name": "\ud83d"}, "id": "last field"},
        {"id": 4, "method": "ping"},
    ]
    lines = "".join(json.dumps({"jsonrpc": "2.0"} | message) + "\n\n" for message in messages)
    command = [os.environ["TIERMEM_BINARY"], "mcp", f"--namespace={namespace}"]
    command += [f"--endpoints={cluster.endpoints}"]
    output = subprocess.check_output(command, input=lines, text=True, timeout=60)
    replies = [json.loads(line) for line in output.splitlines()]
    assert [reply.get("id") for reply in replies] == [1, 2, 3, "last field", 4]
    assert replies[1]["error"]["code"] == expected_code
    assert expected_message in replies[1]["error"]["message"]
