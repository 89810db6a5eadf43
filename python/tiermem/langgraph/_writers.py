"""Relates the calls of the saver that belong to one run or to one `update_state`.

LangGraph has no call for the start or the end of a run. The state of a run is therefore attached to
an object that lives as long as the run, and no cache evicts it.
"""

from __future__ import annotations

import enum
import threading
import weakref
from collections import OrderedDict
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any, TypeAlias

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import Checkpoint, CheckpointMetadata
from langgraph.checkpoint.base.id import uuid6

from ._fence import Fence
from ._layout import Record
from ._lineage import Lineage
from ._order import Pointer, ThreadState

_RUNTIME_KEY, _TASK_KEY = "__pregel_runtime", "__pregel_task_id"
"""LangGraph adds the first key to the config of a run, and both to that of a node or subgraph."""

_MAX_ENTRY_COUNT = 1 << 15

Address: TypeAlias = tuple[str, str]
"""A thread ID and a checkpoint namespace."""


class Origin(enum.Enum):
    """The caller of the saver. `GRAPH` is a run or `update_state`."""

    GRAPH = enum.auto()
    DIRECT = enum.auto()
    MIGRATION = enum.auto()


class Writer:
    """What one caller, such as a run with its subgraphs, knows about one thread.

    Attributes:
        fence: `None` before the first read.
        epoch: The least epoch for the next checkpoint of a graph.
        first_attempt_end: Set when the first attempt to commit has ended.
    """

    def __init__(self, origin: Origin, control: object = None) -> None:
        self.origin = origin
        self.fence: Fence | None = None
        self.epoch = 0
        self.has_committed = False
        self.first_attempt_end: threading.Event | None = None
        self._control = control  # Its address is a key of the registry, so it must stay allocated.
        self._lock = threading.Lock()

    def get_required_incarnation(self) -> str | None:
        return self.fence.incarnation if self.fence and self.origin is Origin.GRAPH else None

    def update_fence(self, fence: Fence) -> None:
        """Adopt `fence`, unless it is of another incarnation than a graph has read."""
        with self._lock:
            if self.get_required_incarnation() in (None, fence.incarnation):
                self.fence = fence

    def claim_first_attempt(self) -> tuple[bool, threading.Event]:
        """Return whether this is the first attempt to commit, and `first_attempt_end`."""
        with self._lock:
            is_first = self.first_attempt_end is None
            self.first_attempt_end = self.first_attempt_end or threading.Event()
            return is_first, self.first_attempt_end

    def raise_epoch(self, epoch: int) -> int:
        with self._lock:
            self.epoch = max(self.epoch, epoch)
            return self.epoch


@dataclass(slots=True)
class Context:
    """The state of `writer` in one checkpoint namespace.

    Attributes:
        lineage: Only a run has one.
        read_time: For an update, the time of the first read of its checkpoint, like `ts`.
    """

    writer: Writer
    pointer: Pointer | None = None
    lineage: Lineage | None = None
    read_time: str = ""

    def update_state(self, state: ThreadState) -> None:
        self.pointer = state.pointer
        # A read may be older than a concurrent commit of the same run.
        if self.writer.get_required_incarnation() is None:
            self.writer.update_fence(state.fence)
        # A subgraph may commit before its parent, so the epoch must be right from the start.
        self.writer.raise_epoch(state.max_rank.create_successor(str(uuid6())).epoch)


class WriterRegistry:
    """The contexts of one saver. `direct_origin` is that of calls from outside a graph."""

    def __init__(self, direct_origin: Origin = Origin.DIRECT) -> None:
        self._direct_origin = direct_origin
        self._start_time = _format_current_time()
        self._lock = threading.Lock()
        self._runs: weakref.WeakKeyDictionary[Any, dict[Address, Context]]
        self._runs = weakref.WeakKeyDictionary()
        self._run_writers: weakref.WeakValueDictionary[tuple[int, Address], Writer]
        self._run_writers = weakref.WeakValueDictionary()
        self._recent: OrderedDict[tuple[object, ...], Context] = OrderedDict()

    def get_context(self, config: RunnableConfig, address: Address) -> Context:
        """Return the context of the run of `config`, or else that of direct calls."""
        fields = config["configurable"]
        with self._lock:
            # A runtime allows no weak reference, but each run creates its own `stream_writer`.
            runtime = fields.get(_RUNTIME_KEY)
            if (anchor := getattr(runtime, "stream_writer", None)) is None:
                context = self._recent.get(address) or Context(Writer(self._direct_origin))
                self._add_recent(address, context)
                return context
            contexts = self._runs.setdefault(anchor, {})
            if address not in contexts:
                writer = self._get_run_writer(fields, address)
                contexts[address] = Context(writer, lineage=Lineage())
            return contexts[address]

    def _get_run_writer(self, fields: dict[str, Any], address: Address) -> Writer:
        """Return the writer of an enclosing graph on the same thread, or else a new one."""
        # A subgraph inherits `control` from its parent.
        control, thread_id = getattr(fields[_RUNTIME_KEY], "control", None), address[0]
        enclosing = ["", *(fields.get("checkpoint_map") or ())] if _TASK_KEY in fields else []
        for checkpoint_ns in enclosing:
            if writer := self._run_writers.get((id(control), (thread_id, checkpoint_ns))):
                return writer
        writer = self._run_writers[id(control), address] = Writer(Origin.GRAPH, control)
        return writer

    def _add_recent(self, key: tuple[object, ...], context: Context) -> None:
        self._recent[key] = context
        self._recent.move_to_end(key)
        if len(self._recent) > _MAX_ENTRY_COUNT:
            self._recent.popitem(last=False)

    def add_read(self, address: Address, record: Record, state: ThreadState) -> None:
        """Remember a read outside a run, because `update_state` starts with one."""
        context = Context(Writer(Origin.GRAPH), read_time=_format_current_time())
        context.update_state(state)
        # An update stores a child of the checkpoint, or with the source "fork" a sibling.
        keys = [
            (address, record.get_rank().checkpoint_id, False),
            (address, record.parent_id, True),
        ]
        with self._lock:
            if earlier := self._recent.get(keys[0]):
                context.read_time = min(context.read_time, earlier.read_time)
            for key in keys:
                self._add_recent(key, context)

    def remove_read(self, address: Address, checkpoint_id: str) -> None:
        with self._lock:
            self._recent.pop((address, checkpoint_id, False), None)

    def find_update(self, config: RunnableConfig, address: Address) -> Context | None:
        """Return the context of a read of the checkpoint of `config`, if a graph made `config`."""
        key = address, config["configurable"].get("checkpoint_id"), False
        return self._recent.get(key) if "recursion_limit" in config else None

    def find_update_of_checkpoint(
        self,
        config: RunnableConfig,
        address: Address,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
    ) -> Context | None:
        """Unlike a copied checkpoint, that of an update is newer than the read that precedes it."""
        context = None
        if metadata.get("source") == "fork":
            context = self._recent.get((address, config["configurable"].get("checkpoint_id"), True))
        elif metadata.get("source") in ("input", "update"):
            context = self.find_update(config, address)
            if not context and metadata["source"] == "update" and "recursion_limit" in config:
                # Other reads have displaced that of the update.
                context = Context(Writer(Origin.GRAPH), read_time=self._start_time)
        return context if context and context.read_time <= checkpoint["ts"] else None


def _format_current_time() -> str:
    return datetime.now(timezone.utc).isoformat()
