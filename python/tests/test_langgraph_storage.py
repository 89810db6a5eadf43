"""The stored size of threads, and the values that share items to keep it linear."""

import asyncio
import copy
import random
from collections import deque
from typing import Any

import pytest
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.types import Send
from test_langgraph_saver import create_config, get_values, put_values, read_stored_bytes
from thread_shapes import SHAPES
from traffic import measure_traffic

from tiermem import Client
from tiermem.langgraph import TiermemSaver, _log

CONFIG = create_config()


class MirroredSaver(TiermemSaver):
    """Repeats each write on `reference`."""

    def __init__(self, client: Client, namespace: str, reference: InMemorySaver) -> None:
        super().__init__(client, namespace=namespace)
        self.reference = reference

    def put(self, config: Any, *args: Any) -> Any:
        args = copy.deepcopy(args)
        self.reference.put(config, *args)
        return super().put(config, *args)

    def put_writes(self, config: Any, writes: Any, task_id: str, task_path: str = "") -> None:
        writes = copy.deepcopy(writes)
        self.reference.put_writes(config, writes, task_id, task_path)
        super().put_writes(config, writes, task_id, task_path)


def list_contents(saver: Any, thread_id: str = "thread") -> dict[str, Any]:
    found = saver.list({"configurable": {"thread_id": thread_id}})
    return {saved.checkpoint["id"]: (saved.checkpoint, saved.pending_writes) for saved in found}


@pytest.mark.parametrize("shape_name", SHAPES)
def test_late_turns_store_as_much_as_early_turns(
    client: Client, namespace: str, shape_name: str
) -> None:
    shape, reference = SHAPES[shape_name], InMemorySaver()
    graphs = [shape.create_graph(MirroredSaver(client, namespace, reference)) for _ in range(2)]
    sizes = []
    for index in range(36):
        graphs[index % 3 == 0].invoke(shape.create_input(index), CONFIG, durability="sync")
        sizes.append(client.group(namespace, "thread").stat().logical_bytes)
    assert sizes[35] - sizes[32] < 1.15 * (sizes[20] - sizes[17])
    assert list_contents(TiermemSaver(client, namespace=namespace)) == list_contents(reference)


def change_value(generator: random.Random, value: Any, shared: list[Any]) -> Any:
    """Return `value` with one random change at a random depth."""
    leaves = ["", None, 1, True, [], {}, (1, 2), [0.5] * 20, str(generator.random()) * 20]
    if type(value) not in (list, dict) or generator.random() < 0.05:
        containers = [
            {f"key {index}": generator.choice(leaves) for index in range(20)},
            dict.fromkeys(range(20)),
            {"history": shared},
            [Send("node", {"history": shared}), Send("other", 1), "text"],
            shared,
            tuple(shared),
            deque(shared, 500),
            [{"history": shared}, tuple(shared), [deque(shared)], "text"],
        ]
        return copy.deepcopy(generator.choice(leaves + containers * 2))
    value = copy.copy(value)
    keys = list(value) if type(value) is dict else range(len(value))
    if keys and (action := generator.random()) < 0.6:
        key = generator.choice(keys)
        if action < 0.2:
            del value[key]
        else:
            value[key] = change_value(generator, value[key], shared)
    elif type(value) is dict:
        value[str(generator.random())] = generator.choice(leaves)
    else:
        value += generator.choices(leaves, k=3)
    return value


@pytest.mark.parametrize("seed", range(3))
def test_random_nested_values_match_the_in_memory_saver(
    client: Client, namespace: str, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_log, "_CHUNKS_PER_PAGE", 3)
    generator, reference = random.Random(seed), InMemorySaver()
    savers = [MirroredSaver(client, namespace, reference) for _ in range(2)]
    states = {name: [(create_config("thread", name), None)] for name in ("", "a:1", "a:1|b:2")}
    shared: list[Any] = []
    for step in range(120):
        saver, name = generator.choice(savers), generator.choice(list(states))
        shared = [*shared[generator.random() < 0.1 :], f"item {step}" * 10]
        parent, value = generator.choice(states[name][-2:])
        value = change_value(generator, value, shared)
        config = put_values(saver, parent, {"shared": shared, "value": value})
        states[name].append((config, value))
        for write_count in range(generator.randrange(3)):
            writes = [("value", change_value(generator, value, shared)), ("shared", shared)]
            generator.choice(savers).put_writes(config, writes[: write_count + 1], "task")
        if step % 40 == 39:
            saver.copy_thread("thread", str(step))
            assert list_contents(saver, str(step)) == list_contents(saver)
            saver.prune(["thread"])
            actual, expected = list_contents(saver, str(step)), list_contents(reference)
            assert len(actual) >= 40
            assert actual == {key: expected[key] for key in actual}
        for config in map(create_config, ["thread"] * 3, states):
            assert generator.choice(savers).get_tuple(config) == reference.get_tuple(config)


def test_prune_removes_the_bytes_of_a_deleted_dict_entry(client: Client, namespace: str) -> None:
    saver, notes = TiermemSaver(client, namespace=namespace), dict.fromkeys(map(str, range(30)))
    config = put_values(saver, CONFIG, {"notes": notes | {"7": "secret"}})
    put_values(saver, config, {"notes": notes})
    saver.prune(["thread"])
    assert b"secret" not in read_stored_bytes(client, namespace)
    assert list(get_values(saver, CONFIG)["notes"].items()) == list(notes.items())


def test_recall_of_a_long_list_reads_few_objects(client: Client, namespace: str) -> None:
    saver, config = TiermemSaver(client, namespace=namespace), CONFIG
    items = [f"{index:1000}" for index in range(270)]
    for length in range(1, len(items) + 1):
        config = put_values(saver, config, {"items": items[:length]})
    with measure_traffic() as traffic:
        assert get_values(TiermemSaver(client, namespace=namespace), CONFIG) == {"items": items}
    assert traffic.read_count == 2
    assert traffic.read_object_count < 25
    assert traffic.read_bytes < 1.05 * 1000 * len(items)
    assert read_stored_bytes(client, namespace).count(items[7].encode()) == 1


@pytest.mark.parametrize("wrap_items", [tuple, deque, lambda items: [{"notes": items}]])
def test_other_sequences_grow_linearly(client: Client, namespace: str, wrap_items: Any) -> None:
    saver, config = TiermemSaver(client, namespace=namespace), CONFIG
    items, sizes = [f"{index:1000}" for index in range(80)], []
    for length in range(1, len(items) + 1):
        config = put_values(saver, config, {"value": wrap_items(items[:length])})
        sizes.append(client.group(namespace, "thread").stat().logical_bytes)
    assert sizes[79] - sizes[39] < 40 * 2000
    expected = saver.serde.loads_typed(saver.serde.dumps_typed(wrap_items(items)))
    assert get_values(TiermemSaver(client, namespace=namespace), CONFIG) == {"value": expected}


def test_reused_bytearray_changes_no_checkpoint(client: Client, namespace: str) -> None:
    saver, buffer = TiermemSaver(client, namespace=namespace), bytearray(b"first")
    config = put_values(saver, CONFIG, {"items": [buffer]})
    buffer[:] = b"other"
    assert get_values(saver, config) == {"items": [b"first"]}


@pytest.mark.parametrize("task_count", [1, 5100])
def test_step_with_many_writes_that_share_items(
    client: Client, namespace: str, task_count: int
) -> None:
    saver = TiermemSaver(client, namespace=namespace)
    config = put_values(saver, CONFIG, {"labels": ["shared"]})
    writes = [("labels", ["shared", *(f"{i}-{n}" for n in range(7))]) for i in range(5100)]

    async def put_tasks() -> None:
        for start in range(0, task_count, 100):
            indexes = range(task_count)[start : start + 100]
            await asyncio.gather(
                *(saver.aput_writes(config, writes[i::task_count], f"{i:04}") for i in indexes)
            )

    asyncio.run(put_tasks())
    saved = TiermemSaver(client, namespace=namespace).get_tuple(CONFIG)
    assert [write[1:] for write in saved.pending_writes] == writes
