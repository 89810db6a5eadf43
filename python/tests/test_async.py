"""`AsyncClient`, against a real cluster."""

import asyncio
import io
import random

import pytest
from cluster import Cluster

import tiermem
from tiermem import AsyncClient


@pytest.mark.parametrize(
    ("blocking", "asynchronous"),
    [(tiermem.Client, AsyncClient), (tiermem.Group, tiermem.AsyncGroup)],
)
def test_async_classes_mirror_blocking_classes(blocking: type, asynchronous: type) -> None:
    def list_public_names(cls: type) -> list[str]:
        return [name for name in dir(cls) if not name.startswith("_")]

    assert list_public_names(blocking) == list_public_names(asynchronous)


def test_all_operations(cluster: Cluster, namespace: str) -> None:
    async def run() -> None:
        async with AsyncClient(cluster.endpoints, timeout=60) as client:
            group = client.group(namespace, "group")
            result = await group.commit({"a": b"1"}, {"t": [b"x"]}, if_version=0)
            with pytest.raises(tiermem.ConflictError):
                await group.commit({"a": b"2"}, if_version=0)
            await group.move("archive")
            assert (await group.stat()).tier == "archive"
            snapshot = await group.read(["a"], traces={"t": None})
            assert (snapshot.version, snapshot.traces["t"].records) == (result.version, [b"x"])
            assert [name async for name in client.list_groups(namespace)] == ["group"]
            assert [name async for name in client.list_namespaces(namespace)] == [namespace]
            await group.delete()
            await client.delete_namespace(namespace)
            assert await group.get("a") is None

    asyncio.run(run())


def test_concurrent_calls_on_successive_event_loops(cluster: Cluster, namespace: str) -> None:
    group = AsyncClient(cluster.endpoints, timeout=60).group(namespace, "group")

    async def append_concurrently() -> list[int]:
        results = await asyncio.gather(*(group.commit(appends={"t": [b"x"]}) for _ in range(500)))
        return sorted(result.first_offsets["t"] for result in results)

    assert asyncio.run(append_concurrently()) == list(range(500))
    assert asyncio.run(append_concurrently()) == list(range(500, 1000))


def test_streams_in_both_directions(cluster: Cluster, namespace: str) -> None:
    data = random.Random(1).randbytes(3_000_001)

    async def run() -> None:
        group = AsyncClient(cluster.endpoints, timeout=60).group(namespace, "group")
        await group.commit({"a": io.BytesIO(data)})
        async with await group.open("a") as source:
            await group.commit({"copy": source})
        file = io.BytesIO()
        await group.download("copy", file)
        assert file.getvalue() == data
        reader = await group.open("a")
        assert await reader.read(3) + b"".join([chunk async for chunk in reader]) == data

    asyncio.run(run())
