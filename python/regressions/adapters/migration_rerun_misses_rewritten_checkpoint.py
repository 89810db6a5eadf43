"""Promise F7; frameworks.md: "run it again for the difference", "Each checkpoint is read back and
compared".

Trigger: between two migrations, the application redacts a message in the source: it stores the
latest checkpoint again under its ID with `put`, which SqliteSaver and PostgresSaver treat as an upsert.

Expected: the rerun copies the change, or names the thread and exits with 1.
With --control, the redaction precedes the first migration.
"""

from pathlib import Path

from _graphs import (
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.sqlite import SqliteSaver

from harness import Cluster
from harness.script import IS_CONTROL


def check_rerun(cluster: Cluster) -> bool:
    path, config = str(Path(cluster.directory, "source.db")), create_config("thread")
    with SqliteSaver.from_conn_string(path) as source:
        source_graph = build_chat_graph(PlainState, source)
        source_graph.invoke(create_input("card 4111"), config)
        if not IS_CONTROL:
            run_migration(cluster, path).check_returncode()
        saved = source.get_tuple(config)
        for message in saved.checkpoint["channel_values"]["messages"]:
            message.content = "[redacted]"
        source.put(saved.parent_config, saved.checkpoint, saved.metadata | {"redacted": True}, {})
        expected = source_graph.get_state(config)
    result = run_migration(cluster, path)
    print(f"migration: exit code {result.returncode}: {result.stdout}")
    actual = build_chat_graph(PlainState, create_saver(cluster.endpoints)).get_state(config)
    summaries = [(list_texts(s.values), s.metadata.get("redacted")) for s in (expected, actual)]
    is_reported = result.returncode == 1 and "thread 'thread'" in result.stderr
    return compare_results("messages and metadata", *summaries) or is_reported


run_scenario(check_rerun)
