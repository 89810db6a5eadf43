"""Promises F7 and F1: a migration verifies each checkpoint or names a failure, and the saver works
with any serializer.

Trigger: the application uses `PostgresSaver` with its own serializer, here one based on `pickle`.
The script needs `postgres` on PATH.

Expected: `TiermemSaver` with the same serializer reads the thread, or the migration exits with 1.
`--control` uses the default serializer.
"""

import pickle
from typing import Any

import psycopg
from _graphs import (
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _postgresql import format_url, run_postgresql
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.postgres import PostgresSaver

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("thread")


class PickleSerializer:
    def dumps_typed(self, value: Any) -> tuple[str, bytes]:
        return "pickle", pickle.dumps(value)

    def loads_typed(self, data: tuple[str, bytes]) -> Any:
        return pickle.loads(data[1])


def check_migration(cluster: Cluster) -> bool:
    serde = None if IS_CONTROL else PickleSerializer()
    with (
        run_postgresql() as directory,
        psycopg.connect(format_url(directory), autocommit=True) as connection,
    ):
        source_saver = PostgresSaver(connection, serde=serde)
        source_saver.setup()
        source = build_chat_graph(PlainState, source_saver)
        source.invoke(create_input("one"), CONFIG)
        expected = list_texts(source.get_state(CONFIG).values)
        result = run_migration(cluster, format_url(directory))
    print(f"migration: exit code {result.returncode}; {result.stdout.splitlines()[:1]}")
    if result.returncode == 1 and "'thread'" in result.stderr:
        return True
    result.check_returncode()
    target = build_chat_graph(PlainState, create_saver(cluster.endpoints, serde=serde))
    try:
        actual = list_texts(target.get_state(CONFIG).values)
    except Exception as error:
        actual = repr(error)
    return compare_results("messages in tiermem", expected, actual)


run_scenario(check_migration)
