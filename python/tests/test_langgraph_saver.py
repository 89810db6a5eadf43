"""`TiermemSaver` against the conformance suite and against `InMemorySaver`."""

import asyncio
import copy
import random
import threading
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from typing import Any, TypedDict
from unittest import mock

import pytest
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import BaseCheckpointSaver, empty_checkpoint
from langgraph.checkpoint.conformance import checkpointer_test, validate
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.graph import START, StateGraph

import tiermem
from tiermem import Client
from tiermem.langgraph import TiermemSaver

CHANNELS = ["messages", "a/b", "", "🧠\0"]


@pytest.fixture
def saver(client: Client, namespace: str) -> TiermemSaver:
    return TiermemSaver(client, namespace=namespace)


def create_config(thread_id: str = "thread", checkpoint_ns: str = "", **fields: Any) -> Any:
    return {"configurable": {"thread_id": thread_id, "checkpoint_ns": checkpoint_ns, **fields}}


def put_values(
    saver: BaseCheckpointSaver[Any], parent: RunnableConfig, values: dict[str, Any], **metadata: Any
) -> RunnableConfig:
    checkpoint = empty_checkpoint()
    versions: Any = dict.fromkeys(values, checkpoint["id"])
    checkpoint.update(channel_values=values, channel_versions=versions)
    return saver.put(parent, checkpoint, metadata, versions)


def get_values(saver: BaseCheckpointSaver[Any], config: RunnableConfig) -> dict[str, Any]:
    checkpoint = saver.get(config)
    assert checkpoint is not None
    return checkpoint["channel_values"]


def read_stored_bytes(client: Client, namespace: str) -> bytes:
    snapshot = client.group(namespace, "thread").read(ranges=[tiermem.RangeRead(limit=10_000)])
    return b"".join(item.data for item in snapshot.ranges[0].objects)


def test_all_81_conformance_tests_pass(saver: TiermemSaver, client: Client, namespace: str) -> None:
    @checkpointer_test(name="TiermemSaver")
    async def create_saver() -> AsyncIterator[TiermemSaver]:
        yield saver
        client.delete_namespace(namespace)

    results = asyncio.run(validate(create_saver)).results.values()
    assert [failure for result in results for failure in result.failures] == []
    assert sum(result.tests_passed for result in results) == 81


def generate_value(generator: random.Random, old: Any) -> Any:
    def generate_item() -> Any:
        text = str(generator.randrange(5)) * generator.choice([1, 300])
        options = [text, None, {"day": date(2020, 1, len(text) % 9 + 1)}, AIMessage(text), b"\0"]
        return generator.choice(options)

    if generator.random() < 0.15:
        return generator.choice([generate_item(), [], [1.5, 2.5], 0, b""])
    items = list(old) if isinstance(old, list) else []
    if generator.random() < 0.4:
        start = generator.randint(0, len(items))
        items[start : start + generator.randrange(4)] = [generate_item()] * generator.randrange(2)
    return items + [generate_item() for _ in range(generator.randrange(4))]


@pytest.mark.parametrize("seed", range(2))
def test_random_operations_match_the_in_memory_saver(
    client: Client, namespace: str, seed: int
) -> None:
    generator, reference = random.Random(seed), InMemorySaver()
    # Each has its own cache, like a separate process.
    savers = [TiermemSaver(client, namespace=namespace, cache_bytes=n) for n in (0, 1 << 30)]
    configs: list[Any] = [create_config("../🧠 %", "a:1|b/\0"), create_config()]
    for step in range(250):
        saver, action = generator.choice(savers), generator.random()
        config = generator.choice(configs[-2:] if generator.random() < 0.8 else configs)
        fields = config["configurable"]
        if action < 0.45:
            parent = reference.get(config) if "checkpoint_id" in fields else None
            checkpoint = copy.deepcopy(parent) or empty_checkpoint()
            # The IDs of odd seeds come from a clock that jumps backwards.
            checkpoint["id"] = f"{generator.randrange(1000) if seed % 2 else 0:03}-{step:03}"
            versions = dict.fromkeys(generator.sample(CHANNELS, generator.randrange(3)), step)
            checkpoint["channel_versions"] |= versions
            values = checkpoint["channel_values"]
            for channel in versions:
                old = values.pop(channel, None)
                if generator.random() < (0.2 if channel == "a/b" else 0.9):
                    values[channel] = generate_value(generator, old)
            arguments: Any = (config, checkpoint, {"step": step % 3}, versions)
            configs.append(saver.put(*arguments))
            assert configs[-1] == reference.put(*arguments)
        elif action < 0.7 and "checkpoint_id" in fields:
            channels = generator.sample([*CHANNELS, "__error__", "__interrupt__"], 3)
            writes = [(channel, step) for channel in channels[: generator.randrange(4)]]
            arguments = (config, writes, generator.choice("abc"), generator.choice(["", "x", "y"]))
            saver.put_writes(*arguments)
            reference.put_writes(*arguments)
        elif action < 0.705:
            saver.delete_thread(fields["thread_id"])
            reference.delete_thread(fields["thread_id"])
        elif action < 0.78:
            scope = create_config(fields["thread_id"], fields["checkpoint_ns"])
            options: Any = {
                "filter": generator.choice([None, {"step": 1}]),
                "before": generator.choice([None, config]),
                "limit": generator.choice([None, 0, 3]),
            }
            selection = generator.choice([scope, config])
            assert list(saver.list(selection, **options)) == list(
                reference.list(selection, **options)
            )
        else:
            config = generator.choice([config, *configs[:2]])
            assert saver.get_tuple(config) == reference.get_tuple(config)
            options = {"config": config, "channels": generator.sample(CHANNELS, 2)}
            if "checkpoint_id" in config["configurable"] and not reference.get_tuple(config):
                with pytest.raises(tiermem.ConflictError, match="was deleted"):
                    saver.get_delta_channel_history(**options)
                continue
            history = saver.get_delta_channel_history(**options)
            assert history == reference.get_delta_channel_history(**options)

    def list_contents(source: BaseCheckpointSaver[Any], thread_id: str) -> list[Any]:
        found = source.list({"configurable": {"thread_id": thread_id}})
        contents = [(c.checkpoint, c.metadata, c.pending_writes) for c in found]
        return sorted(contents, key=lambda content: content[0]["id"])

    savers[0].copy_thread("thread", "copy")
    assert list_contents(savers[1], "copy") == list_contents(reference, "thread")
    savers[0].prune(["thread", "../🧠 %"])
    for config in configs[:2]:
        assert savers[1].get_tuple(config) == reference.get_tuple(config)


def test_item_changed_in_place_is_stored(saver: TiermemSaver) -> None:
    items = [AIMessage("a", additional_kwargs={"tags": []}), {"count": 1}]
    first = put_values(saver, create_config(), {"items": items})
    original = copy.deepcopy(items)
    items[0].additional_kwargs["tags"].append("new")
    items[1]["count"] = True
    second = put_values(saver, first, {"items": items})
    assert repr(get_values(saver, second)["items"]) == repr(items)
    assert repr(get_values(saver, first)["items"]) == repr(original)


@pytest.mark.parametrize("extra_value", [None, date(2020, 1, 1)])
@pytest.mark.parametrize("reverts_during_put", [False, True])
@pytest.mark.parametrize("previous_items", [[], ["starts a new log" * 1000]], ids=len)
def test_temporary_change_during_a_put_is_not_in_the_next_checkpoint(
    client: Client, namespace: str, previous_items: Any, reverts_during_put: bool, extra_value: Any
) -> None:
    items = [{"id": index, "status": "idle", "extra": extra_value} for index in range(3)]
    is_racing = True

    def set_status(status: str) -> None:
        for item in items:
            item["status"] = status

    class MutatingSerializer(EncryptedSerializer):
        def dumps_typed(self, obj: Any) -> tuple[str, bytes]:
            index = obj.get("id") if isinstance(obj, dict) else None
            if is_racing and index == 0:
                set_status("busy")
            serialized = super().dumps_typed(obj)
            if reverts_during_put and index == 1:
                set_status("idle")
            return serialized

    saver = TiermemSaver(client, namespace=namespace, serde=MutatingSerializer(RandomizedCipher()))
    config = put_values(saver, create_config(), {"items": previous_items})
    config = put_values(saver, config, {"items": items})
    is_racing = False
    set_status("idle")
    config = put_values(saver, config, {"items": items})
    assert get_values(saver, config) == {"items": items}


class RacingSerializer(JsonPlusSerializer):
    """Simulates a node that changes `item` in place during each serialization, and reverts it."""

    item: Any = None

    def dumps_typed(self, obj: Any) -> tuple[str, bytes]:
        if self.item is None:
            return super().dumps_typed(obj)
        with mock.patch.dict(self.item, status="busy"):
            return super().dumps_typed(obj)


class CustomEncryptedSerializer(EncryptedSerializer):
    """Has its own `dumps_typed`, so the saver cannot encrypt in its place."""

    def dumps_typed(self, obj: Any) -> tuple[str, bytes]:
        type_name, data = super().dumps_typed(obj)
        return type_name, data[::-1]

    def loads_typed(self, data: tuple[str, bytes]) -> Any:
        return super().loads_typed((data[0], data[1][::-1]))


@pytest.mark.parametrize("wrapper", [None, EncryptedSerializer, CustomEncryptedSerializer])
@pytest.mark.parametrize("extra_value", [None, date(2020, 1, 1)])
@pytest.mark.parametrize("is_message", [False, True])
def test_change_reverted_within_one_serialization_is_not_in_the_next_checkpoint(
    client: Client, namespace: str, is_message: bool, extra_value: Any, wrapper: Any
) -> None:
    racing = RacingSerializer()
    racing.item = {"status": "idle", "extra": extra_value}
    item = (
        ToolMessage("", tool_call_id="call", artifact=[racing.item]) if is_message else racing.item
    )
    serde = wrapper(RandomizedCipher(), racing) if wrapper else racing
    saver = TiermemSaver(client, namespace=namespace, serde=serde)
    config = put_values(saver, create_config(), {"items": [item]})
    racing.item = None
    config = put_values(saver, config, {"items": [item]})
    assert get_values(saver, config) == {"items": [item]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ADAPTER-117: put gets a live object")
def test_checkpoint_lacks_a_change_that_the_next_node_reverts(
    client: Client, namespace: str
) -> None:
    is_changed, is_stored = threading.Event(), threading.Event()

    class DelayedSaver(TiermemSaver):
        """The thread of the put that follows the first node starts during the second one."""

        def put(self, config: Any, checkpoint: Any, metadata: Any, new_versions: Any) -> Any:
            if metadata["step"] == 1:
                is_changed.wait()
            try:
                return super().put(config, checkpoint, metadata, new_versions)
            finally:
                if metadata["step"] == 1:
                    is_stored.set()

    class State(TypedDict):
        item: dict[str, str]

    def change_and_revert(state: State) -> None:
        state["item"]["status"] = "busy"
        is_changed.set()
        is_stored.wait()
        state["item"]["status"] = "idle"

    nodes: Any = [("first", lambda _: {"item": {"status": "idle"}}), ("second", change_and_revert)]
    builder = StateGraph(State).add_sequence(nodes).add_edge(START, "first")
    graph = builder.compile(DelayedSaver(client, namespace=namespace))
    graph.invoke({"item": {}}, create_config())
    states = graph.get_state_history(create_config())
    assert {"item": {"status": "busy"}} not in [state.values for state in states]


def test_repeated_reads_return_equal_and_independent_messages(saver: TiermemSaver) -> None:
    call = {"name": "tool", "args": {"values": [1.0, True, None, b"\0"]}, "id": "call"}
    messages = [
        AIMessage([{"type": "text", "text": "a"}], tool_calls=[call], extra_field=1),
        ToolMessage("b", tool_call_id="call", artifact={1: date(2020, 1, 1), "tuple": (1,)}),
    ]
    config = put_values(saver, create_config(), {"messages": messages})
    expected = saver.serde.loads_typed(saver.serde.dumps_typed(messages))
    for _ in range(3):
        actual = get_values(saver, config)["messages"]
        assert [(type(m), m.__getstate__()) for m in actual] == [
            (type(m), m.__getstate__()) for m in expected
        ]
        actual[0].tool_calls[0]["args"]["values"].clear()
        actual[1].content = "changed"


class RandomizedCipher:
    """Like a real cipher, it returns different bytes for the same input."""

    def encrypt(self, plaintext: bytes) -> tuple[str, bytes]:
        return "reversed", random.randbytes(8) + plaintext[::-1]

    def decrypt(self, ciphername: str, ciphertext: bytes) -> bytes:
        return ciphertext[8:][::-1]


@pytest.mark.parametrize("window_length", [5, 1000])
def test_each_item_is_stored_about_once_and_encrypted(
    client: Client, namespace: str, window_length: int
) -> None:
    config, messages = create_config(), []
    for index in range(40):
        serde = EncryptedSerializer(RandomizedCipher())
        saver = TiermemSaver(client, namespace=namespace, serde=serde)
        messages = [*messages, AIMessage(f"secret {index}" + "x" * 10_000)][-window_length:]
        config = put_values(saver, config, {"messages": messages})
    stored = read_stored_bytes(client, namespace)
    assert len(stored) < 40 * 10_000 * (2 if window_length == 5 else 1.1)
    assert b"secret" not in stored
    assert get_values(saver, config) == {"messages": messages}


def test_prune_removes_the_bytes_of_removed_items(
    saver: TiermemSaver, client: Client, namespace: str
) -> None:
    config = put_values(saver, create_config(), {"items": ["kept", "removed"], "a": "removed" * 99})
    saver.put_writes(config, [("items", "removed")], "task")
    config = put_values(saver, config, {"items": ["kept", "added"]})
    TiermemSaver(client, namespace=namespace).prune(["thread"])
    assert b"removed" not in read_stored_bytes(client, namespace)
    config = put_values(saver, config, {"items": ["kept", "added", "last"]})
    values = get_values(TiermemSaver(client, namespace=namespace), config)
    assert values == {"items": ["kept", "added", "last"]}


def test_deletion_of_runs_keeps_other_checkpoints_and_their_items(saver: TiermemSaver) -> None:
    deleted = put_values(saver, create_config(), {"items": ["a"]}, run_id="run")
    kept = put_values(saver, deleted, {"items": ["a", "b"]})
    saver.delete_for_runs(["", "run"])
    assert saver.get(deleted) is None
    assert get_values(saver, kept) == {"items": ["a", "b"]}


def test_concurrent_forks_prunes_and_reads_see_whole_lists(
    saver: TiermemSaver, client: Client, namespace: str
) -> None:
    root = put_values(saver, create_config(), {"items": ["root"], "count": 1})

    def extend_fork(name: str) -> None:
        own_saver, config, items = TiermemSaver(client, namespace=namespace), root, ["root"]
        for index in range(25):
            items = [*items, f"{name}{index}"]
            config = put_values(own_saver, config, {"items": items, "count": len(items)})
            values = get_values(saver, create_config())
            writer = values["items"][1][0]
            assert values["items"][1:] == [f"{writer}{i}" for i in range(values["count"] - 1)]
            if index % 8 == 7:
                own_saver.prune(["thread"])

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(extend_fork, "abc"))


def test_thread_larger_than_a_commit_or_a_page(saver: TiermemSaver) -> None:
    """The writes of each task are an object, so 10,200 tasks exceed the limits of 10,000."""
    parent = put_values(saver, create_config(), {"delta": "seed"})
    child = put_values(saver, parent, {})

    async def put_tasks() -> None:
        writes = [("delta", 1), ("__error__", 2), ("__resume__", 3)]
        for start in range(0, 10_200, 200):
            task_ids = map(str, range(start, start + 200))
            await asyncio.gather(*(saver.aput_writes(parent, writes, task) for task in task_ids))

    asyncio.run(put_tasks())
    saver.copy_thread("thread", "copy")
    history = saver.get_delta_channel_history(config=create_config("copy"), channels=["delta"])
    assert (history["delta"]["seed"], len(history["delta"]["writes"])) == ("seed", 10_200)
    saver.prune(["thread"])
    assert [found.config for found in saver.list(create_config())] == [child]


@pytest.mark.parametrize("size", [401_000, 17_000_000, 80_000_000])
def test_large_checkpoint_round_trips(client: Client, namespace: str, size: int) -> None:
    data = random.Random(size).randbytes(size // 2)
    values = {"value": data, "items": [data, bytes(range(256)), b""]}
    put_values(TiermemSaver(client, namespace=namespace), create_config(), values)
    is_equal = get_values(TiermemSaver(client, namespace=namespace), create_config()) == values
    assert is_equal
    client.delete_namespace(namespace)


def test_invalid_input_is_named_and_changes_nothing(
    saver: TiermemSaver, client: Client, namespace: str
) -> None:
    config = put_values(saver, create_config(), {"a": 1})
    with pytest.raises(tiermem.InvalidArgumentError, match="strategy is 'all'"):
        saver.prune(["thread"], strategy="all")
    with pytest.raises(TypeError, match="thread_ids must be a list"):
        saver.prune("thread", strategy="delete")
    with pytest.raises(tiermem.LimitExceededError, match="10000"):
        put_values(saver, config, {str(index): ["item"] for index in range(10_000)})
    assert get_values(saver, create_config()) == {"a": 1}
    client.group(namespace, "thread").commit({"c//z": b"\x09"})
    with pytest.raises(tiermem.TiermemError, match="format version 09"):
        saver.get_tuple(create_config())
