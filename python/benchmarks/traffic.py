"""Counts the calls and bytes of the adapters, which unlike times do not depend on the machine."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any
from unittest import mock

from tiermem import Put, _group


@dataclass
class Traffic:
    read_count: int = 0
    commit_count: int = 0
    read_object_count: int = 0
    read_bytes: int = 0
    written_bytes: int = 0


@contextmanager
def measure_traffic() -> Iterator[Traffic]:
    traffic, read, commit = Traffic(), _group.read, _group.commit

    def count_read(*args: Any, **kwargs: Any) -> Any:
        traffic.read_count += 1
        snapshot = yield from read(*args, **kwargs)
        objects = [*snapshot.objects.values(), *(s for p in snapshot.ranges for s in p.objects)]
        traffic.read_object_count += len(objects)
        traffic.read_bytes += sum(len(stored.data) for stored in objects)
        return snapshot

    def count_commit(group: Any, puts: Any = None, *args: Any, **kwargs: Any) -> Any:
        traffic.commit_count += 1
        values: Any = (put.data if isinstance(put, Put) else put for put in (puts or {}).values())
        traffic.written_bytes += sum(map(len, values))
        return commit(group, puts, *args, **kwargs)

    with mock.patch.multiple(_group, read=count_read, commit=count_commit):
        yield traffic
