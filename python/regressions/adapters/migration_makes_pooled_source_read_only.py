"""Promise F7: the migration only reads the source, and may run while the application uses it.

Trigger: the source URL is that of the application, a PgBouncer in transaction mode.
The script needs `postgres` and `pgbouncer` on PATH.

Expected: the application can still store checkpoints after the migration.
`--control` gives the migration the direct URL of PostgreSQL.
"""

import psycopg
from _graphs import PlainState, build_chat_graph, create_config, create_input
from _postgresql import format_url, run_pgbouncer, run_postgresql
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.postgres import PostgresSaver

from harness import Cluster
from harness.script import IS_CONTROL


def run_turn(url: str, text: str) -> str:
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        try:
            graph = build_chat_graph(PlainState, PostgresSaver(connection))
            graph.invoke(create_input(text), create_config("thread"))
        except psycopg.Error as error:
            return repr(error)
    return "success"


def check_source(cluster: Cluster) -> bool:
    with run_postgresql() as directory, run_pgbouncer(directory) as pooled_url:
        with PostgresSaver.from_conn_string(format_url(directory)) as saver:
            saver.setup()
        assert run_turn(pooled_url, "one") == "success"
        result = run_migration(cluster, format_url(directory) if IS_CONTROL else pooled_url)
        print(f"migration: exit code {result.returncode}; {result.stdout.splitlines()[:1]}")
        outcomes = {run_turn(pooled_url, text) for text in ("two", "three", "four")}
        return compare_results(
            "later turns of the application on PostgreSQL", {"success"}, outcomes
        )


run_scenario(check_source)
