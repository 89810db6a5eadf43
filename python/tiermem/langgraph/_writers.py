"""Relates the calls of the saver that belong to one run or to one `update_state`.

LangGraph has no call for the start or the end of a run. The state of a run is therefore attached to
an object that lives as long as the run, and no cache evicts it.
"""

from __future__ import annotations

import enum
import inspect
import threading
import weakref
from collections import OrderedDict
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from datetime import datetime, timezone
from typing import Any, TypeAlias

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import Checkpoint, CheckpointMetadata
from langgraph.checkpoint.base.id import uuid6

from ._fence import Fence
from ._layout import Record, format_record_name
from ._lineage import Lineage
from ._order import Pointer, ThreadState

_RUNTIME_KEY, _TASK_KEY = "__pregel_runtime", "__pregel_task_id"
"""LangGraph adds the first key to the config of a run, and both to that of a node or subgraph."""

_CALL_KEY = "__pregel_call"
"""In the config of a node, a `partial` whose first argument is a weak reference to its task."""

_DURABILITY_KEY = "__pregel_durability"

_MAX_ENTRY_COUNT = 1 << 15
_MAX_LOCAL_ENTRY_COUNT = 8

Address: TypeAlias = tuple[tuple[str, str], str]
"""The address of the group of a thread, and a checkpoint namespace."""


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
        has_reread_fence: `fence` may come from a prune that followed an own commit.
        first_attempt_end: Set when the first attempt to commit has ended.
    """

    def __init__(self, origin: Origin, control: object = None) -> None:
        self.origin = origin
        self.fence: Fence | None = None
        self.epoch = 0
        self.has_committed = False
        self.has_reread_fence = False
        self.first_attempt_end: threading.Event | None = None
        self._control = control  # Its address is a key of the registry, so it must stay allocated.
        self._lock = threading.Lock()

    def get_required_incarnation(self) -> str | None:
        return self.fence.incarnation if self.fence and self.origin is Origin.GRAPH else None

    def has_missed_copy(self, fence: Fence) -> bool:
        """Return whether `fence` is that of a copy after the first read of a graph."""
        if self.origin is not Origin.GRAPH or self.fence is None:
            return False
        return fence.copy_id not in ("", self.fence.copy_id)

    def can_adopt(self, fence: Fence) -> bool:
        """Return false after a deletion or a copy, which outdate what a graph has read."""
        is_same_incarnation = self.get_required_incarnation() in (None, fence.incarnation)
        return is_same_incarnation and not self.has_missed_copy(fence)

    def update_fence(self, fence: Fence) -> None:
        with self._lock:
            if self.can_adopt(fence):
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


@dataclass(slots=True)
class _RunContexts:
    """The contexts of one run, and of the calls that its nodes make with its `stream_writer`.

    Attributes:
        thread: The address of the thread of the run itself.
        retired: The contexts in deleted incarnations of other threads, newest first.
    """

    thread: tuple[str, str]
    current: dict[Address, Context] = field(default_factory=dict)
    retired: list[tuple[Address, Context]] = field(default_factory=list)

    def find_context(self, address: Address, checkpoint_id: str | None) -> Context | None:
        """Return the newest context that has seen `checkpoint_id`, or else the current one."""
        current = self.current.get(address)
        if self.retired and checkpoint_id:
            name = format_record_name(address[1], checkpoint_id)
            for context in [current, *(old for key, old in self.retired if key == address)]:
                if context and context.lineage and name in context.lineage.stored_names:
                    return context
        return current


_local_reads: ContextVar[tuple[tuple[object, Context], ...]] = ContextVar("reads", default=())
"""The last entries of `add_read` in this thread or task, which no concurrent read evicts."""


class WriterRegistry:
    """The contexts of one saver. `direct_origin` is that of calls from outside a graph."""

    def __init__(self, direct_origin: Origin = Origin.DIRECT) -> None:
        self._direct_origin = direct_origin
        self._local_key = object()
        self._start_time = _format_current_time()
        self._lock = threading.Lock()
        self._runs: weakref.WeakKeyDictionary[Any, _RunContexts]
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
            run = self._runs.setdefault(anchor, _RunContexts(address[0]))
            found = run.find_context(address, fields.get("checkpoint_id"))
            return found or self._add_run_context(run, fields, address)

    def renew_context(self, config: RunnableConfig, address: Address) -> Context | None:
        """Return a context for a new incarnation, if a node addresses another thread than its own.

        Such a node makes independent calls, each of which starts with a read.
        """
        fields = config["configurable"]
        if not _is_foreign_thread(fields):
            return None
        with self._lock:
            run = self._runs[fields[_RUNTIME_KEY].stream_writer]
            if run.thread == address[0]:
                return None
            addresses = [key for key in run.current if key[0] == address[0]]
            run.retired[:0] = [(key, run.current.pop(key)) for key in addresses]
            return self._add_run_context(run, fields, address)

    def _add_run_context(
        self, run: _RunContexts, fields: dict[str, Any], address: Address
    ) -> Context:
        run.current[address] = Context(self._get_run_writer(fields, address), lineage=Lineage())
        return run.current[address]

    def _get_run_writer(self, fields: dict[str, Any], address: Address) -> Writer:
        """Return the writer of an enclosing graph on the same thread, or else a new one."""
        # A subgraph inherits `control` from its parent, but concurrent runs may share one too.
        # A graph with `checkpointer=False` has no entry in `_runs`.
        parent = next(filter(None, map(self._runs.get, _iterate_parent_anchors(fields))), None)
        control, thread = getattr(fields[_RUNTIME_KEY], "control", None), address[0]
        enclosing = ["", *(fields.get("checkpoint_map") or ())] if _TASK_KEY in fields else []
        for checkpoint_ns in [] if _is_foreign_thread(fields) else enclosing[::-1]:
            if parent and (context := parent.current.get((thread, checkpoint_ns))):
                return context.writer
            if writer := self._run_writers.get((id(control), (thread, checkpoint_ns))):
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
            if earlier := self._find_read(keys[0]):
                context.read_time = min(context.read_time, earlier.read_time)
            for key in keys:
                self._add_recent(key, context)
        entries = (*_local_reads.get(), *(((self._local_key, key), context) for key in keys))
        _local_reads.set(entries[-_MAX_LOCAL_ENTRY_COUNT:])

    def _find_read(self, key: tuple[object, ...]) -> Context | None:
        return self._recent.get(key) or dict(_local_reads.get()).get((self._local_key, key))

    def remove_read(self, address: Address, checkpoint_id: str) -> None:
        key = address, checkpoint_id, False
        with self._lock:
            self._recent.pop(key, None)
        _local_reads.set(tuple(e for e in _local_reads.get() if e[0] != (self._local_key, key)))

    def find_update(self, config: RunnableConfig, address: Address) -> Context | None:
        """Return the context of a read of the checkpoint of `config`, if a graph made `config`."""
        key = address, config["configurable"].get("checkpoint_id"), False
        return self._find_read(key) if "recursion_limit" in config else None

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
            context = self._find_read((address, config["configurable"].get("checkpoint_id"), True))
        elif metadata.get("source") in ("input", "update"):
            context = self.find_update(config, address)
            if not context and metadata["source"] == "update" and "recursion_limit" in config:
                # Other reads have displaced that of the update.
                context = Context(Writer(Origin.GRAPH), read_time=self._start_time)
        return context if context and context.read_time <= checkpoint["ts"] else None


def stores_only_on_exit(config: RunnableConfig) -> bool:
    """Return whether `config` is that of a root graph whose run stores nothing before its end."""
    fields = config["configurable"]
    return fields.get(_DURABILITY_KEY) == "exit" and _TASK_KEY not in fields


def _iterate_parent_anchors(fields: dict[str, Any]) -> Iterator[object]:
    """Yield the `stream_writer` of each run that encloses that of `fields`, innermost first."""
    call = fields.get(_CALL_KEY)
    while inspect.isfunction(call):  # The timeout of a node wraps it in a closure.
        call = inspect.getclosurevars(call).nonlocals.get("call")
    reference = next(iter(getattr(call, "args", ())), None)
    if task := reference() if isinstance(reference, weakref.ref) else None:
        yield task.config["configurable"][_RUNTIME_KEY].stream_writer
        yield from _iterate_parent_anchors(task.config["configurable"])


def _is_foreign_thread(fields: dict[str, Any]) -> bool:
    """Return whether `fields` derive from the config of a node that runs on another thread."""
    node = getattr(fields.get(_RUNTIME_KEY), "execution_info", None)
    return node is not None and str(node.thread_id) != str(fields["thread_id"])


def _format_current_time() -> str:
    return datetime.now(timezone.utc).isoformat()
