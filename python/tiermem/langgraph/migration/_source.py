"""Read-only access to the tables of LangGraph's PostgreSQL and SQLite backends."""

from __future__ import annotations

import hashlib
import json
import sqlite3
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import numpy as np
from langgraph.checkpoint.serde.base import SerializerProtocol

from .._layout import compute_digest


@dataclass
class Source:
    """A database, and the framework's own saver for it. Threads can share both.

    Attributes:
        placeholder: The driver's replacement for the question marks in a query.
        columns_query: Selects the `name` of each column of a table.
        location: A digest of the address of the database, without credentials.
        open_transaction: Encloses each use of `saver`.
    """

    saver: Any
    placeholder: str
    columns_query: str
    location: str
    open_transaction: Callable[[], AbstractContextManager[None]] = nullcontext

    def fetch_rows(self, query: str, *parameters: object) -> list[dict[str, Any]]:
        with self.open_transaction(), self.saver.lock:
            cursor = self.saver.conn.execute(query.replace("?", self.placeholder), parameters)
            names = [column[0] for column in cursor.description]
            return [dict(zip(names, row, strict=True)) for row in cursor.fetchall()]

    def list_columns(self, table: str) -> list[str]:
        """Return no name if `table` does not exist."""
        return [row["name"] for row in self.fetch_rows(self.columns_query, table)]

    def list_distinct_values(self, table: str, column: str) -> list[str]:
        query = f"SELECT DISTINCT {column} FROM {table}"
        return [row[column] for row in self.fetch_rows(query)] if self.list_columns(table) else []


@contextmanager
def open_source(location: str, serde: SerializerProtocol) -> Iterator[Source]:
    """Open a PostgreSQL URL, or else the path of a SQLite file."""
    if location.startswith(("postgres://", "postgresql://")):
        import psycopg
        from langgraph.checkpoint.postgres import PostgresSaver

        # A pooler shares its sessions with the application, so no setting or prepared statement
        # may outlive a transaction.
        with psycopg.Connection[Any].connect(
            location, autocommit=True, prepare_threshold=None
        ) as connection:
            connection.read_only = True
            lock = threading.Lock()

            @contextmanager
            def open_transaction() -> Iterator[None]:
                with lock, connection.transaction():
                    yield

            with open_transaction():
                schemas = connection.execute("SELECT current_schema()").fetchall()
            address = connection.info.host, connection.info.port, connection.info.dbname, schemas
            query = "SELECT attname AS name FROM pg_attribute WHERE attrelid = to_regclass(?)"
            digest = compute_digest(repr(address))
            yield Source(
                PostgresSaver(connection, serde=serde), "%s", query, digest, open_transaction
            )
    else:
        from langgraph.checkpoint.sqlite import SqliteSaver

        uri = f"{Path(location).resolve().as_uri()}?mode=ro"
        with closing(sqlite3.connect(uri, uri=True, check_same_thread=False)) as database:
            database.create_function("sha256", 1, lambda data: hashlib.sha256(data or b"").digest())
            saver = SqliteSaver(database, serde=serde)
            source = Source(
                saver, "?", "SELECT name FROM pragma_table_info(?)", compute_digest(uri)
            )
            # The set-up of the saver would write to the database.
            saver.is_setup = True
            saver._has_task_path = "task_path" in source.list_columns("writes")
            yield source


def decode_time(value: datetime | str) -> float:
    """Return the Unix time. SQLite's own timestamps are UTC, but name no zone."""
    time = datetime.fromisoformat(value) if isinstance(value, str) else value
    return time.replace(tzinfo=time.tzinfo or timezone.utc).timestamp()


def decode_embedding(value: bytes | str) -> Any:
    """Decode the bytes of sqlite-vec or the text of pgvector."""
    return np.frombuffer(value, np.float32) if isinstance(value, bytes) else json.loads(value)
