"""Measures the LangGraph adapters. Run it with `cargo xtask bench-adapters`.

recall: the first read of month-old data in a new process, whose client has not connected yet.
storage: the stored bytes of threads whose state grows in different ways.
maintenance: `sweep_ttl` and `delete_for_runs` when they have nothing to delete.
"""

import argparse
import multiprocessing
import statistics
import time
import uuid
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import timedelta
from typing import Any

import numpy as np
from langchain_core.messages import AIMessage, ToolMessage
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from scripted_agent import create_config, create_input, generate_text
from thread_shapes import SHAPES
from traffic import measure_traffic

import tiermem
from tiermem.langgraph import TiermemSaver, TiermemStore

DIMENSION_COUNT = 1536
AGE = timedelta(days=30)
SINK_TIMEOUT_SECONDS = 600


class TimedSerializer(JsonPlusSerializer):
    """Sums the time of the framework's own deserialization."""

    seconds = 0.0

    def loads_typed(self, data: tuple[str, bytes]) -> Any:
        start_time = time.perf_counter()
        value = super().loads_typed(data)
        self.seconds += time.perf_counter() - start_time
        return value


def embed_texts(texts: Any) -> list[Any]:
    generators = (np.random.default_rng(zlib.crc32(text.encode())) for text in texts)
    return [generator.normal(size=DIMENSION_COUNT) for generator in generators]


INDEX: Any = {"dims": DIMENSION_COUNT, "embed": embed_texts, "fields": ["id"]}


@contextmanager
def create_namespace(client: tiermem.Client) -> Iterator[str]:
    namespace = f"benchmark-{uuid.uuid4().hex}"
    try:
        yield namespace
    finally:
        client.delete_namespace(namespace)


def write_thread(client: tiermem.Client, namespace: str, turn_count: int) -> list[str]:
    """Store a checkpoint for each message, as an agent does, and return the expected contents."""
    saver, config = TiermemSaver(client, namespace=namespace), create_config("source.")
    messages: list[Any] = []
    for index in range(turn_count):
        call = {"name": "search", "args": {"query": generate_text(str(index), 40)}, "id": "call"}
        for message in [
            *create_input(index)["messages"],
            AIMessage("", tool_calls=[call]),
            ToolMessage(generate_text(f"result {index}", 1800), tool_call_id="call"),
            AIMessage(generate_text(f"answer {index}", 700)),
        ]:
            messages.append(message)
            checkpoint, versions = empty_checkpoint(), {"messages": len(messages)}
            checkpoint.update(channel_values={"messages": messages}, channel_versions=versions)
            config = saver.put(config, checkpoint, {}, versions)
    return [message.content for message in messages]


def write_memories(client: tiermem.Client, namespace: str, item_count: int) -> list[str]:
    """Put the items one by one, as an agent does, and return the expected keys of the search."""
    store = TiermemStore(client, namespace=namespace, index=INDEX)
    keys = list(map(str, range(item_count)))
    for key in keys:
        store.put(("source",), key, {"id": key, "text": generate_text(key, 200)})
    vectors = np.array(embed_texts(keys))
    scores = vectors @ embed_texts(["query"])[0] / np.linalg.norm(vectors, axis=1)
    return [keys[index] for index in np.argsort(-scores)[:10]]


def create_old_copies(client: tiermem.Client, namespace: str, labels: list[str]) -> None:
    """Import the group "source." with `AGE` for each label, and wait until the copies have sunk."""
    copies = [client.group(namespace, f"{label}.") for label in labels]
    source, cursor = client.group(namespace, "source."), ""
    while cursor is not None:
        (page,) = source.read(ranges=[tiermem.RangeRead(cursor=cursor)]).ranges
        puts = {s.name: tiermem.Put(s.data, s.kind, metadata=s.metadata) for s in page.objects}
        for copy in copies:
            copy.commit(puts, idle_time=AGE)
        cursor = page.next_cursor
    deadline = time.monotonic() + SINK_TIMEOUT_SECONDS
    while any(copy.stat().fresh_bytes for copy in copies):
        assert time.monotonic() < deadline, f"the copies are fresh after {SINK_TIMEOUT_SECONDS} s"
        time.sleep(0.5)


def recall_once(namespace: str, label: str, is_thread: bool) -> tuple[list[str], list[float]]:
    """Return the result of the first call of this process, and its costs."""
    client, serde = tiermem.Client(timeout=120), TimedSerializer()
    saver = TiermemSaver(client, namespace=namespace, serde=serde)
    store = TiermemStore(client, namespace=namespace, index=INDEX)
    embed_texts(["load the random generator"])
    with measure_traffic() as traffic:
        start_time = time.perf_counter()
        if is_thread:
            found = saver.get(create_config(f"{label}."))["channel_values"]["messages"]
        else:
            found = store.search((label,), query="query")
        seconds = time.perf_counter() - start_time
    costs = [1e3 * seconds, 1e3 * serde.seconds, traffic.read_count, traffic.read_object_count]
    return [i.content if is_thread else i.key for i in found], [*costs, traffic.read_bytes / 1e6]


def measure_recall(client: tiermem.Client, arguments: argparse.Namespace) -> None:
    print("| Recall | Median ms | Max ms | Deserialization ms | Reads | Objects | MB |")
    cases = [(True, count) for count in arguments.turns]
    for is_thread, count in cases + [(False, count) for count in arguments.memories]:
        with create_namespace(client) as namespace:
            expected = (write_thread if is_thread else write_memories)(client, namespace, count)
            labels, samples = list(map(str, range(arguments.runs))), []
            create_old_copies(client, namespace, labels)
            for label in labels:
                with multiprocessing.get_context("spawn").Pool(1) as pool:
                    actual, costs = pool.apply(recall_once, (namespace, label, is_thread))
                assert actual == expected, "the result of the recall is wrong"
                samples.append(costs)
        medians = [statistics.median(column) for column in zip(*samples, strict=True)]
        cells = [f"{round(value, 1):g}" for value in (medians[0], max(samples)[0], *medians[1:])]
        print(f"| {count} {'turns' if is_thread else 'memories'} | {' | '.join(cells)} |")


def measure_storage(client: tiermem.Client, arguments: argparse.Namespace) -> None:
    print("| State | MB after 50 turns | MB after 100 turns |")
    for name, shape in SHAPES.items():
        with create_namespace(client) as namespace:
            graph, sizes = shape.create_graph(TiermemSaver(client, namespace=namespace)), []
            for index in range(100):
                graph.invoke(shape.create_input(index), create_config("thread"))
                sizes.append(client.group(namespace, "thread").stat().logical_bytes / 1e6)
        print(f"| {name} | {sizes[49]:.2f} | {sizes[99]:.2f} |")


def measure_maintenance(client: tiermem.Client, arguments: argparse.Namespace) -> None:
    print(f"| Call for {arguments.groups} groups | ms | Reads of groups |")
    with create_namespace(client) as threads, create_namespace(client) as items:
        saver, store = (
            TiermemSaver(client, namespace=threads),
            TiermemStore(client, namespace=items),
        )

        def create_groups(name: str) -> None:
            saver.put(create_config(name), empty_checkpoint(), {"run_id": name}, {})
            store.put((name,), "key", {}, ttl=1440)

        with ThreadPoolExecutor(32) as executor:
            list(executor.map(create_groups, (uuid.uuid4().hex for _ in range(arguments.groups))))
        calls: dict[str, Callable[[], object]] = {
            "sweep_ttl": store.sweep_ttl,
            "delete_for_runs": lambda: saver.delete_for_runs(["absent"]),
        }
        for name, call in calls.items():
            with measure_traffic() as traffic:
                start_time = time.perf_counter()
                call()
                milliseconds = 1e3 * (time.perf_counter() - start_time)
            print(f"| {name} | {milliseconds:.1f} | {traffic.read_count} |")


def main() -> None:
    parts = {
        "recall": measure_recall,
        "storage": measure_storage,
        "maintenance": measure_maintenance,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    parser.add_argument("--turns", type=int, nargs="*", default=[100, 1000])
    parser.add_argument("--memories", type=int, nargs="*", default=[1000, 12_000])
    parser.add_argument("--groups", type=int, default=20_000)
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    for name in arguments.parts:
        parts[name](tiermem.Client(timeout=120), arguments)


if __name__ == "__main__":
    main()
