"""The LangGraph store. Each operation is defined once, for `batch` and `abatch`."""

from __future__ import annotations

import functools
import itertools
import logging
import math
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent import futures
from contextlib import suppress
from dataclasses import replace
from typing import Any, NamedTuple

from langgraph.store.base import (
    BaseStore,
    GetOp,
    IndexConfig,
    Item,
    ListNamespacesOp,
    Op,
    PutOp,
    Result,
    SearchItem,
    SearchOp,
    TTLConfig,
    validate_op_namespace,
)
from langgraph.store.base.embed import ensure_embeddings, get_text_at_path

from .. import _group
from .._adapter import (
    MAX_ATTEMPT_COUNT,
    Backoff,
    CommitSequence,
    Namespace,
    NamespaceRouter,
    TimeBounds,
    preserve_age,
    select_prefix,
)
from .._arguments import check_integer, convert_put, create_type_error
from .._client import AsyncClient, Client
from .._errors import InvalidArgumentError, TiermemError
from .._operation import (
    MethodCall,
    Operation,
    make_async,
    make_blocking,
    run_async,
    run_blocking,
    run_concurrently,
)
from .._types import Object, Put
from . import _expiry as expiry
from . import _items as items
from . import _store_writes as writes
from . import _tags as tags
from ._filters import matches_condition
from ._item_upgrade import upgrade_group
from ._items import StoredItem
from ._namespaces import NamespaceListing
from ._search import ItemSearch

_CONCURRENT_GROUP_COUNT = 16
_MAX_TTL_SECONDS = 1000 * 365 * 86_400
_LONGEST_TIME = 2**33 / 3
"""A Unix time with as many digits as any other, for the validation of sizes."""

_logger = logging.getLogger("tiermem")


class _Embedder(NamedTuple):
    """The blocking or the asynchronous methods of an embedding model."""

    embed_documents: Callable[[list[str]], Any]
    embed_query: Callable[[str], Any]


class _Put(NamedTuple):
    """A `PutOp` that is ready to be committed. A `value_json` of `None` deletes."""

    name: str
    value_json: str | None
    vectors: list[bytes]
    ttl_minutes: float | None

    def measure_bytes(self) -> int:
        return items.measure_search_fields(self.value_json or "", self.vectors)

    def encode(
        self, old: Object | None, updated: float, now: TimeBounds | None, is_server_ttl: bool
    ) -> Put | None:
        """Encode the item with the creation time of the live item `old` that it replaces.

        `now` is required if `old` has an expiry time, or if a TTL is not `is_server_ttl`.
        """
        if self.value_json is None:
            return None
        if old and now and expiry.get_expiry_time(old) <= now.earliest:
            old = None
        created = float(old.metadata["created"]) if old else updated
        if is_server_ttl:
            times = items.encode_times(created, updated, None, None)
            ttl = self.ttl_minutes and min(self.ttl_minutes * 60, _MAX_TTL_SECONDS)
            return replace(items.encode_item(self.value_json, self.vectors, times), ttl=ttl)
        times = items.encode_times(created, updated, self.ttl_minutes, None)
        if self.ttl_minutes and now:
            times |= expiry.encode_expiry(self.ttl_minutes * 60, now)
        return items.encode_item(self.value_json, self.vectors, times)


class TiermemStore(BaseStore):
    """Long-term memory with filters, TTL and exact semantic search."""

    supports_ttl = True

    def __init__(
        self,
        client: Client | AsyncClient,
        *,
        namespace: str | Callable[[tuple[str, ...]], str] = "langgraph-store",
        group_prefix: str = "",
        index: IndexConfig | None = None,
        ttl: TTLConfig | None = None,
    ) -> None:
        """Create a store. It needs no set-up.

        Args:
            client: Either kind serves both the blocking and the asynchronous methods.
            namespace: The tiermem namespace, or a function that derives it from the first labels.
            group_prefix: It precedes the labels in the name of each group.
            index: The embedding model and the fields for semantic search.
            ttl: The defaults for expiry. Reads omit expired items.
        """
        self._router = NamespaceRouter(client, namespace, group_prefix)
        self.index_config = index
        self.embeddings = ensure_embeddings(index.get("embed")) if index else None
        self.ttl_config = ttl
        self._sweeper: tuple[threading.Event, threading.Thread] | None = None

    def batch(self, ops: Iterable[Op]) -> list[Result]:
        """Run the reads of `ops`, and then their puts.

        The puts to one namespace are one commit, up to 4,000 puts and 48 MiB.
        """
        model = self.embeddings
        embedder = _Embedder(model.embed_documents, model.embed_query) if model else None
        return run_blocking(self._run_batch(list(ops), embedder))

    async def abatch(self, ops: Iterable[Op]) -> list[Result]:
        """`batch` for asyncio."""
        model = self.embeddings
        embedder = _Embedder(model.aembed_documents, model.aembed_query) if model else None
        return await run_async(self._run_batch(list(ops), embedder))

    def _sweep_ttl(self) -> Operation[int]:
        """Delete empty groups, and expired items without an object TTL. Count those items."""
        deleted_count, now = 0, None
        for namespace in (yield from self._router.list_namespaces()):
            now = now or (yield from namespace.sample_time_bounds())
            tag_bounds = tags.EXPIRY_PREFIX, tags.format_expiry_tag(now.earliest)
            visit_group = functools.partial(writes.sweep_group, namespace, now.earliest)
            is_own_name = functools.partial(self._is_own_group, namespace)
            deleted_count += yield from tags.visit_groups(
                namespace, [tag_bounds], visit_group, is_own_name
            )
        return deleted_count

    sweep_ttl = make_blocking(_sweep_ttl)
    asweep_ttl = make_async(_sweep_ttl)

    def _build_indexes(self) -> Operation[None]:
        """Upgrade the items of earlier releases now, instead of at their next search."""
        for namespace in (yield from self._router.list_namespaces()):
            for group_name in (yield from namespace.list_groups()):
                if self._is_own_group(namespace, group_name):
                    group = namespace.get_group(group_name)
                    idle_seconds = (yield from _group.stat(group)).idle_time.total_seconds()
                    yield from upgrade_group(preserve_age(group, idle_time=idle_seconds))

    build_indexes = make_blocking(_build_indexes)
    abuild_indexes = make_async(_build_indexes)

    def start_ttl_sweeper(
        self, sweep_interval_minutes: float | None = None
    ) -> futures.Future[None]:
        """Run `sweep_ttl` on a daemon thread, by default at the interval of `ttl` or 5 minutes.

        The result completes when the thread ends, and cancelling it stops the thread.
        """
        configured = (self.ttl_config or {}).get("sweep_interval_minutes")
        interval_seconds = 60 * (sweep_interval_minutes or configured or 5)
        self.stop_ttl_sweeper(0)
        stop = threading.Event()
        future: futures.Future[None] = futures.Future()
        future.add_done_callback(lambda _: stop.set())

        def run_sweeps() -> None:
            while not stop.wait(interval_seconds):
                try:
                    self.sweep_ttl()
                except Exception:
                    _logger.exception("the TTL sweep failed; the next is in %s s", interval_seconds)
            if future.set_running_or_notify_cancel():
                future.set_result(None)

        thread = threading.Thread(target=run_sweeps, name="tiermem-ttl-sweeper", daemon=True)
        thread.start()
        self._sweeper = stop, thread
        return future

    def stop_ttl_sweeper(self, timeout: float | None = None) -> bool:
        """Stop the sweeper after its current sweep, and return whether it ended in `timeout` s."""
        if self._sweeper is None:
            return True
        stop, thread = self._sweeper
        stop.set()
        thread.join(timeout)
        return not thread.is_alive()

    def _get_namespace(self, group_name: str) -> Namespace:
        return self._router.resolve_key(items.parse_labels(group_name))

    def _get_prefix_namespace(self, prefix: str) -> Namespace:
        """Return the namespace of all groups with `prefix`, which further labels cannot change."""
        namespace = self._get_namespace(prefix)
        if self._get_namespace(f"{prefix}\0.").name != namespace.name:
            raise InvalidArgumentError(
                f"the prefix {items.parse_labels(prefix)} is too short to select one namespace"
            )
        return namespace

    def _is_own_group(self, namespace: Namespace, group_name: str) -> bool:
        with suppress(InvalidArgumentError):
            is_routed = self._get_namespace(group_name).name == namespace.name
            return is_routed and items.is_group_name(group_name)
        return False

    def _run_batch(self, ops: list[Op], embedder: _Embedder | None) -> Operation[list[Result]]:
        for op in ops:
            validate_op_namespace(op)
        put_ops = {(op.namespace, op.key): op for op in ops if isinstance(op, PutOp)}
        puts_by_group = yield from self._prepare_puts(list(put_ops.values()), embedder)
        commits = [
            (group_name, batch)
            for group_name, puts in puts_by_group.items()
            for batch in items.split_batches(puts, _Put.measure_bytes)
        ]
        # The first commit checks its own limits.
        for group_name, batch in commits[1:]:
            self._validate_puts(group_name, batch)
        results: list[Result] = []
        for op in ops:
            if isinstance(op, GetOp):
                results.append((yield from self._get_item(op)))
            elif isinstance(op, SearchOp):
                results.append((yield from self._search_items(op, embedder)))
            elif isinstance(op, ListNamespacesOp):
                results.append((yield from self._list_namespaces(op)))
            elif isinstance(op, PutOp):
                results.append(None)
            else:
                raise create_type_error("an item of ops", "a LangGraph store operation", op)
        with CommitSequence("the batch") as sequence:
            for group_name, batch in commits:
                if (yield from self._commit_puts(group_name, batch)):
                    sequence.has_committed = True
        return results

    def _validate_puts(self, group_name: str, puts: Sequence[_Put]) -> None:
        """Raise the error with which the client would refuse the commit of `puts`."""
        now = TimeBounds(_LONGEST_TIME, _LONGEST_TIME, _LONGEST_TIME, False, False)
        changes = {put.name: put.encode(None, _LONGEST_TIME, now, False) for put in puts}
        group = self._get_namespace(group_name).get_group(group_name)
        group._client.validate_commit(
            group._address,
            [convert_put(name, put, []) for name, put in changes.items() if put],
            [name for name, put in changes.items() if not put],
        )

    def _commit_puts(self, group_name: str, puts: Sequence[_Put]) -> Operation[writes.Changes]:
        namespace, has_ttl = self._get_namespace(group_name), any(put.ttl_minutes for put in puts)

        def encode_puts(
            is_server_ttl: bool, old: Mapping[str, Object]
        ) -> Operation[writes.Changes]:
            replaced = [old[put.name] for put in puts if put.value_json and put.name in old]
            now = None
            if has_ttl and not is_server_ttl:
                now = yield from namespace.sample_time_bounds(group_name)
            elif expiry.can_any_expire(replaced):
                now = yield from namespace.fetch_time_bounds(group_name)
            updated = now.estimate if now else (yield from namespace.estimate_time())
            return {
                put.name: put.encode(old.get(put.name), updated, now, is_server_ttl) for put in puts
            }

        group, names = namespace.get_group(group_name), [put.name for put in puts]
        update_items = functools.partial(writes.update_items, group, names, precedes_refreshes=True)
        try:
            return (yield from update_items(functools.partial(encode_puts, True)))
        except InvalidArgumentError:
            if not has_ttl:
                raise
        # Cluster version 8 is not active.
        return (yield from update_items(functools.partial(encode_puts, False)))

    def _prepare_puts(
        self, ops: list[PutOp], embedder: _Embedder | None
    ) -> Operation[dict[str, list[_Put]]]:
        """Serialize and embed the values, so that an invalid one fails before any commit."""
        texts_by_op = [self._extract_texts(op) if embedder else [] for op in ops]
        texts = list(dict.fromkeys(itertools.chain(*texts_by_op)))
        vectors = (yield MethodCall(embedder.embed_documents, texts)) if embedder and texts else []
        vectors_by_text = dict(zip(texts, map(self._encode_vector, vectors), strict=True))
        puts_by_group: dict[str, list[_Put]] = {}
        for op, op_texts in zip(ops, texts_by_op, strict=True):
            if op.ttl is not None and not 0 < op.ttl < math.inf:
                raise InvalidArgumentError(f"ttl is {op.ttl!r}, but must be positive and finite")
            put = _Put(
                items.format_item_name(op.key),
                None if op.value is None else items.encode_value(op.value),
                [vectors_by_text[text] for text in op_texts],
                None if op.ttl is None else float(op.ttl),
            )
            puts_by_group.setdefault(items.format_group_name(op.namespace), []).append(put)
        return puts_by_group

    def _extract_texts(self, op: PutOp) -> list[str]:
        if op.value is None or op.index is False:
            return []
        config: dict[str, Any] = dict(self.index_config or {})
        # `SqliteStore` reads `text_fields` instead of `fields`.
        default_paths = config.get("fields") or config.get("text_fields") or ["$"]
        paths = default_paths if op.index is None else op.index
        paths = [paths] if isinstance(paths, str) else paths
        return [text for path in paths for text in get_text_at_path(dict(op.value), path)]

    def _encode_vector(self, vector: Sequence[float]) -> bytes:
        dims = (self.index_config or {}).get("dims", len(vector))
        if len(vector) != dims:
            raise InvalidArgumentError(f"an embedding has {len(vector)} values, but dims is {dims}")
        return items.encode_vector(vector)

    def _get_item(self, op: GetOp) -> Operation[Item | None]:
        if not op.namespace:
            return None
        group_name = items.format_group_name(op.namespace)
        namespace = self._get_namespace(group_name)
        group = namespace.get_group(group_name)
        name = items.format_item_name(op.key)

        def read_item() -> Operation[list[Object]]:
            objects = list((yield from _group.read(group, [name])).objects.values())
            items.check_items(objects)
            return objects

        while stored := (yield from expiry.find_live_item(namespace, group.name, read_item)):
            item = StoredItem.decode(group.name, stored)
            if (yield from expiry.find_overdue_items(namespace, [item])):
                break
            if not op.refresh_ttl or (yield from self._refresh_items([item])):
                return item.create_item()
        return None

    def _search_items(
        self, op: SearchOp, embedder: _Embedder | None
    ) -> Operation[list[SearchItem]]:
        """Return matches by falling score, or without a query in name order."""
        end = check_integer("offset", op.offset) + check_integer("limit", op.limit)
        prefix = items.format_group_name(op.namespace_prefix)
        namespace = self._get_prefix_namespace(prefix)
        search = ItemSearch(namespace, prefix, op.filter)
        query = None
        if embedder and op.query:
            query = self._encode_vector((yield MethodCall(embedder.embed_query, op.query)))
        now = namespace.get_cached_time_bounds()
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            matches = yield from search.find_items(query, end, now)
            # An item may have expired during the reads, and another one then takes its rank.
            if expiry.can_any_expire(item.stored for item in matches):
                now = yield from namespace.fetch_time_bounds(matches[0].group_name)
            search.exclude_items((yield from expiry.find_overdue_items(namespace, matches)))
            results = [item for item in matches[op.offset :] if search.is_live(item, now)]
            is_final = attempt_index == MAX_ATTEMPT_COUNT - 1 or all(
                search.is_live(item, now) for item in matches
            )
            if is_final and (not op.refresh_ttl or (yield from self._refresh_items(results))):
                break
        return [item.create_search_item() for item in results]

    def _list_namespaces(self, op: ListNamespacesOp) -> Operation[list[tuple[str, ...]]]:
        end = check_integer("offset", op.offset) + check_integer("limit", op.limit)
        conditions = op.match_conditions or ()
        path = next((c.path for c in conditions if c.match_type == "prefix"), ())
        prefix = items.format_group_name(list(itertools.takewhile(lambda p: p != "*", path)))
        listing = NamespaceListing(self._get_prefix_namespace(prefix), prefix)
        found: dict[tuple[str, ...], None] = {}

        def add_if_live(labels: tuple[str, ...]) -> Operation[None]:
            if (yield from self._has_live_item(items.format_group_name(labels))):
                found[labels[: op.max_depth]] = None

        batch: list[tuple[str, ...]] = []
        while len(found) < end and (labels := (yield from listing.read_next())):
            is_match = all(matches_condition(labels, condition) for condition in conditions)
            if is_match and labels[: op.max_depth] not in found:
                batch.append(labels)
            if len(batch) == _CONCURRENT_GROUP_COUNT:
                yield from run_concurrently(list(map(add_if_live, batch)))
                batch = []
        yield from run_concurrently(list(map(add_if_live, batch)))
        return sorted(found)[op.offset : end]

    def _has_live_item(self, group_name: str) -> Operation[bool]:
        namespace = self._get_namespace(group_name)
        group = namespace.get_group(group_name)
        selection = select_prefix(items.NAME_PREFIX, metadata_only=True)

        def read_all_items() -> Operation[list[Object]]:
            """One live item proves the result. Only its absence needs pages of one version."""
            backoff = Backoff(group)
            while True:
                objects: list[Object] = []
                versions: set[int] = set()
                cursor: str | None = ""
                while cursor is not None:
                    next_page = replace(selection, cursor=cursor)
                    snapshot = yield from _group.read(group, ranges=[next_page], touch=False)
                    (page,) = snapshot.ranges
                    page.objects = list(filter(items.is_item, page.objects))
                    objects += page.objects
                    versions.add(snapshot.version)
                    now = yield from namespace.fetch_time_bounds(group_name)
                    if any(expiry.get_expiry_time(stored) > now.latest for stored in page.objects):
                        return page.objects
                    cursor = page.next_cursor
                if len(versions) == 1:
                    return objects
                yield from backoff.wait()

        snapshot = yield from _group.read(group, ranges=[replace(selection, limit=1)], touch=False)
        if not (objects := snapshot.ranges[0].objects):
            return False
        if items.is_item(objects[0]):
            if not expiry.can_any_expire(objects):
                return True
            now = yield from namespace.fetch_time_bounds(group_name)
            if expiry.get_expiry_time(objects[0]) > now.latest:
                return True
        stored = yield from expiry.find_live_item(namespace, group_name, read_all_items)
        return stored is not None

    def _refresh_items(self, read_items: list[StoredItem]) -> Operation[bool]:
        """Restart the TTL of the items, and return `False` if one has expired since the read.

        A refusal, such as that of a quota, is logged and does not fail the read.
        """
        objects_by_group: dict[str, list[Object]] = {}
        for item in read_items:
            if item.stored.ttl or "ttl" in item.stored.metadata:
                objects_by_group.setdefault(item.group_name, []).append(item.stored)
        are_live = True
        try:
            for group_name, objects in objects_by_group.items():
                namespace = self._get_namespace(group_name)
                are_live &= yield from writes.refresh_items(namespace, group_name, objects)
        except TiermemError as error:
            _logger.warning("the TTL of the items that were read is unchanged: %s", error)
        return are_live
