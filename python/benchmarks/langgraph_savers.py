"""Compares TiermemSaver with the PostgreSQL saver. Run it with `cargo xtask bench-langgraph`.

The savers take turns on the same conversation, so they see the same machine. Every final state is
read back through a new saver and compared with that of the in-memory saver.
"""

import argparse
import functools
import os
import statistics
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Any

import psycopg
from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.postgres import PostgresSaver
from psycopg.rows import dict_row
from scripted_agent import create_agent, create_config, create_input, summarize_messages

import tiermem
from tiermem.langgraph import TiermemSaver

CONFIG = create_config("thread")
WARM_UP_TURN_COUNT = 10
TABLES = ["checkpoints", "checkpoint_blobs", "checkpoint_writes"]


@dataclass
class Backend:
    """An empty store. `count_bytes` returns the size of one copy, with names and keys."""

    create_saver: Callable[[], BaseCheckpointSaver[Any]]
    count_bytes: Callable[[], int]


@contextmanager
def open_tiermem() -> Iterator[Backend]:
    namespace = f"bench-{uuid.uuid4().hex}"
    with tiermem.Client(timeout=60) as client:

        def count_bytes() -> int:
            group, cursor, byte_count = client.group(namespace, "thread"), None, 0
            while True:
                selection = tiermem.RangeRead(cursor=cursor, metadata_only=True)
                (page,) = group.read(ranges=[selection]).ranges
                byte_count += sum(item.size + len(item.name) for item in page.objects)
                if not (cursor := page.next_cursor):
                    return byte_count

        yield Backend(lambda: TiermemSaver(client, namespace=namespace), count_bytes)
        client.delete_namespace(namespace)


@contextmanager
def open_postgresql(compression: str) -> Iterator[Backend]:
    """Connect as `PostgresSaver.from_conn_string` does, to the server of the `PG*` variables."""
    schema = f"bench_{uuid.uuid4().hex}"
    with psycopg.connect(autocommit=True, prepare_threshold=0, row_factory=dict_row) as connection:
        query = "SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"
        standby_count = connection.execute(query).rowcount
        if standby_count != 2:
            raise SystemExit(f"PostgreSQL has {standby_count} synchronous standbys, expected 2")
        connection.execute(f"CREATE SCHEMA {schema}")
        connection.execute(f"SET search_path = {schema}")
        connection.execute(f"SET default_toast_compression = {compression}")
        PostgresSaver(connection).setup()

        def count_bytes() -> int:
            # Compressed column values only: no indexes, row headers, free space or WAL.
            query = "SELECT attname FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0"
            byte_count = 0
            for table in TABLES:
                for row in connection.execute(query, [table]).fetchall():
                    total = f'SELECT sum(pg_column_size("{row["attname"]}")) AS size FROM {table}'
                    byte_count += sum(row["size"] or 0 for row in connection.execute(total))
            return byte_count

        yield Backend(lambda: PostgresSaver(connection), count_bytes)
        connection.execute(f"DROP SCHEMA {schema} CASCADE")


BACKENDS = {
    "tiermem": open_tiermem,
    "postgresql-pglz": functools.partial(open_postgresql, "pglz"),
    "postgresql-lz4": functools.partial(open_postgresql, "lz4"),
}


class TimedAgent:
    """An agent whose saver records the start and end time of each call."""

    def __init__(self, saver: BaseCheckpointSaver[Any]) -> None:
        self.intervals: list[tuple[float, float]] = []
        self.turn_seconds = 0.0
        for name in ("get_tuple", "put", "put_writes"):
            setattr(saver, name, self.add_timer(getattr(saver, name)))
        self.graph = create_agent(saver)

    def add_timer(self, method: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(method)
        def call_method(*args: Any, **kwargs: Any) -> Any:
            start = time.perf_counter()
            result = method(*args, **kwargs)
            self.intervals.append((start, time.perf_counter()))
            return result

        return call_method

    def run_turn(self, turn_index: int, seed: int, durability: Any) -> None:
        graph_input, start = create_input(turn_index, seed), time.perf_counter()
        self.graph.invoke(graph_input, CONFIG, durability=durability)
        self.turn_seconds += time.perf_counter() - start

    def compute_storage_seconds(self) -> float:
        """Return the time during which at least one call was running."""
        total = covered_until = 0.0
        for start, end in sorted(self.intervals):
            total += max(0.0, end - max(start, covered_until))
            covered_until = max(covered_until, end)
        return total


def measure_conversation(turn_count: int, seed: int, durability: str) -> dict[str, list[float]]:
    """Return by backend the storage and the wall time of a turn in ms, and the stored MB."""
    reference = create_agent(InMemorySaver())
    for turn_index in range(turn_count):
        expected = reference.invoke(create_input(turn_index, seed), CONFIG, durability="exit")
    with ExitStack() as stack:
        backends = {name: stack.enter_context(opener()) for name, opener in BACKENDS.items()}
        agents = {name: TimedAgent(backend.create_saver()) for name, backend in backends.items()}
        for turn_index in range(turn_count):
            for agent in agents.values():
                agent.run_turn(turn_index, seed, durability)
        for name, backend in backends.items():
            state = create_agent(backend.create_saver()).get_state(CONFIG).values
            if summarize_messages(state) != summarize_messages(expected):
                raise SystemExit(f"{name} returned a wrong state after {turn_count} turns")
        return {
            name: [
                agent.compute_storage_seconds() * 1000 / turn_count,
                agent.turn_seconds * 1000 / turn_count,
                backends[name].count_bytes() / 1e6,
            ]
            for name, agent in agents.items()
        }


def print_report(runs: list[dict[str, list[float]]]) -> None:
    for name in BACKENDS:
        columns = zip(*(run[name] for run in runs), strict=True)
        cells = [f"{statistics.median(c):.2f} ({min(c):.2f}-{max(c):.2f})" for c in columns]
        print(f"  {name:16} storage ms {cells[0]}  turn ms {cells[1]}  MB {cells[2]}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turns", type=int, nargs="+", default=[50, 200], metavar="COUNT")
    parser.add_argument("--runs", type=int, default=3, metavar="COUNT")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--durability", choices=["async", "sync", "exit"], default="async")
    arguments = parser.parse_args()
    os.environ["LANGSMITH_TRACING_V2"] = "false"
    measure_conversation(WARM_UP_TURN_COUNT, 0, arguments.durability)
    for turn_count in arguments.turns:
        seeds = range(arguments.seed, arguments.seed + arguments.runs)
        runs = [measure_conversation(turn_count, seed, arguments.durability) for seed in seeds]
        print(f"{turn_count} turns, median (range) of {arguments.runs} runs:")
        print_report(runs)


if __name__ == "__main__":
    main()
