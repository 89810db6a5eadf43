"""One item that tiermem cannot store stops the migration of all other items of its namespace.

Promise LM4: if the command cannot copy an item, it reports that name and continues with the others.
The SQLite store has 50 notes, and one page whose key is a URL of 1,100 bytes.
With --control, the URL has 1,000 bytes.
"""

import subprocess
import sys

from langgraph.store.sqlite import SqliteStore

from harness import run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE, NOTE_COUNT = ("ada", "files"), 50


def reproduce_bug(is_control):
    url = "https://example.com/page?signature=".ljust(1000 if is_control else 1100, "a")
    with start_cluster() as cluster:
        path = str(cluster.directory / "source.db")
        with SqliteStore.from_conn_string(path) as source:
            source.setup()
            source.put(NAMESPACE, url, {"text": "page"})
            for number in range(NOTE_COUNT):
                source.put(NAMESPACE, f"note-{number}", {"text": f"note {number}"})
        command = [sys.executable, "-m", "tiermem.langgraph.migration", path]
        for _ in range(2):
            result = subprocess.run(
                [*command, "--endpoints", cluster.endpoints], capture_output=True, text=True
            )
        print(f"exit code {result.returncode}: {result.stderr}")
        items = TiermemStore(cluster.client).search(NAMESPACE, limit=1000)
        note_count = sum(item.key.startswith("note-") for item in items)
        print(f"notes in tiermem\n  expected: {NOTE_COUNT}\n  actual:   {note_count}")
        return note_count != NOTE_COUNT


run_main(reproduce_bug)
