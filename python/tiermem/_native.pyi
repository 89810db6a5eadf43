"""The Rust client. Kinds and tiers are the numbers of the gRPC enums."""

from datetime import timedelta
from typing import Generic, TypeAlias, TypedDict, TypeVar, final

_Result = TypeVar("_Result", covariant=True)

VERSION: str

Address: TypeAlias = tuple[str, str]
"""namespace, group"""
NameRange: TypeAlias = tuple[str, str, str]
"""prefix, start, end"""
SearchFields: TypeAlias = tuple[list[list[float]], str, str, bool]
"""embeddings, text, attributes_json, allow_mixed_dimensions"""
Put: TypeAlias = tuple[
    str, bytes | Upload, int, dict[str, str], bool, SearchFields | None, int | None
]
"""name, value, kind, metadata, if_absent, search fields, ttl_us"""
ObjectRead: TypeAlias = tuple[str, int, int | None, bool]
"""name, offset, length, metadata_only"""
RangeRead: TypeAlias = tuple[NameRange, bool, int, str, bool]
"""range, reverse, limit, cursor, metadata_only"""
TraceRead: TypeAlias = tuple[str, int | None, int, int | None]
"""name, last, offset, limit"""
Ttl: TypeAlias = tuple[int, int]
"""ttl_us, expiry_time_us"""
Object: TypeAlias = tuple[str, int, int, int, dict[str, str], bytes, int, int, Ttl | None]
"""name, kind, version, size, metadata, data, trace_length, trace_start_offset, TTL"""
Trace: TypeAlias = tuple[str, int, int, int, list[bytes], int, int]
"""name, version, length, first_offset, records, start_offset, created_version"""
Snapshot: TypeAlias = tuple[int, int, list[Object], list[tuple[list[Object], str]], list[Trace]]
"""version, tier, objects, ranges (objects, next_cursor), traces"""
SearchHit: TypeAlias = tuple[str, int, Object, float | None, str, str, int]
"""group, group_version, object, score, text, attributes_json, write_time_us"""
Stat: TypeAlias = tuple[int, int, int, tuple[int, int, int, int, int, int, int, int]]
"""version, tier, idle_time_us, the remaining fields of `GroupStat`"""
OverrideAddress: TypeAlias = tuple[str, str | None, str | None]
"""namespace, group, object"""
Target: TypeAlias = tuple[int, int]
"""latency_us, pinned tier; at least one is 0"""
Part: TypeAlias = tuple[int, str, int, int | None]
"""tier, reason, bytes, move_delay_us"""
Explanation: TypeAlias = tuple[
    Stat,
    str,
    str,
    list[float],
    list[tuple[int, int]],
    int | None,
    tuple[Target, str, int | None],
    list[Part],
]
"""stat, reason, description, cost of each tier, moves (tier, delay_us), upload_delay_us,
(target, target_scope, expiry_delay_us), parts"""
NamePage: TypeAlias = tuple[list[str], str]
"""names, next_cursor"""

class CommitArguments(TypedDict):
    puts: list[Put]
    appends: list[tuple[str, list[bytes]]]
    initial_offsets: list[tuple[str, int]]
    trim_before: list[tuple[str, int]]
    trim_to_last: list[tuple[str, int]]
    ttls_us: list[tuple[str, int | None]]
    deletes: list[str]
    delete_ranges: list[NameRange]
    delete_group: bool
    if_version: int | None
    if_object_versions: list[tuple[str, int]]
    if_trace_lengths: list[tuple[str, int]]
    last_access_time_us: int | None
    idle_time_us: int | None
    request_id: str | None

class SearchArguments(TypedDict):
    """The fields of the gRPC message `SearchRequest`."""

    namespace: str
    group: str | None
    group_prefix: str
    name_prefix: str
    vector: list[float]
    metric: int
    approximate: bool
    text: str | None
    filter_json: str
    written_after_us: int | None
    written_before_us: int | None
    limit: int
    offset: int
    metadata_only: bool
    no_touch: bool
    include_unranked: bool
    list_partial_groups: bool

@final
class CompletionQueue:
    def fileno(self) -> int:
        """Return a descriptor that is readable while tokens are queued."""
    def take_tokens(self) -> list[int]: ...

def prepare_fork() -> None:
    """Let the clients of a forked child cancel the abandoned writes of this process."""

@final
class Call(Generic[_Result]):
    @property
    def write_address(self) -> tuple[str, str | None] | None:
        """The namespace of a write, and its group unless it covers the whole namespace."""
    def wait(self) -> _Result:
        """Block without the GIL. An exception from a signal handler cancels the call."""
    def start(self, queue: CompletionQueue | None = None, token: int = 0) -> None:
        """Run the call in the background, and add `token` to `queue` when it ends."""
    def take_result(self) -> _Result:
        """Return the result of a call whose token has been queued."""
    def cancel(self) -> None: ...

@final
class Upload:
    def send_chunk(self, chunk: bytes) -> Call[bool]:
        """An empty chunk ends the value. The result is false if the commit has ended."""

@final
class Download:
    def read_chunk(self) -> Call[bytes | None]:
        """The result is `None` at the end."""

@final
class Follower:
    def wait_for_page(self) -> Call[object]:
        """Wait until there is a page with records, or until `close`."""
    def take_page(self) -> tuple[list[bytes], int, str]:
        """Return records, first_offset and cursor_prefix."""
    def close(self) -> None: ...

@final
class Appender:
    def append(self, record: bytes) -> None: ...
    def is_full(self) -> bool: ...
    def get_acknowledged_count(self) -> int: ...
    def flush(self) -> Call[object]: ...
    def close(self) -> Call[object]: ...
    def abort(self) -> bool:
        """Return whether this call has given up on any record."""

@final
class Client:
    def __new__(
        cls, endpoints: str, timeout: timedelta, token: str | None, ca_certificate: str | None
    ) -> Client: ...
    def with_timeout(self, timeout: timedelta) -> Client: ...
    def close(self) -> None: ...
    def create_request_id(self) -> Call[str]: ...
    def estimate_time(self) -> Call[float]: ...
    def get_cached_time_estimate(self) -> float | None: ...
    def sample_time_bounds(
        self, namespace: str, group: str | None
    ) -> Call[tuple[float, float, float, bool, bool]]: ...
    def get_cached_time_bounds(self) -> tuple[float, float, float, bool, bool] | None: ...
    def validate_commit(self, address: Address, puts: list[Put], deletes: list[str]) -> None: ...
    def commit(
        self, address: Address, arguments: CommitArguments
    ) -> Call[tuple[int, dict[str, int], list[str]]]: ...
    def read(
        self,
        address: Address,
        objects: list[ObjectRead],
        ranges: list[RangeRead],
        traces: list[TraceRead],
        touch: bool,
        if_changed_since: int | None = None,
    ) -> Call[Snapshot]: ...
    def read_many(
        self,
        addresses: list[Address],
        objects: list[ObjectRead],
        ranges: list[RangeRead],
        traces: list[TraceRead],
        touch: bool,
    ) -> Call[list[Snapshot]]: ...
    def search(self, arguments: SearchArguments) -> Call[tuple[int, list[SearchHit], list[str]]]:
        """The result is the version, the hits and the partial groups."""
    def get_search_fields(self, address: Address, name: str) -> Call[SearchFields | None]: ...
    def open_download(
        self, address: Address, selection: ObjectRead, touch: bool
    ) -> Call[tuple[Object, Download] | None]: ...
    def follow(self, address: Address, name: str, cursor: str | None) -> Follower: ...
    def open_appender(self, address: Address, name: str, max_delay_us: int) -> Appender: ...
    def wait_for_change(
        self, address: Address, after_version: int, max_wait_us: int
    ) -> Call[int]: ...
    def stat(self, address: Address) -> Call[Stat]: ...
    def explain(self, address: Address) -> Call[Explanation]: ...
    def prefetch(
        self, namespace: str, group: str | None, max_bytes: int | None
    ) -> Call[list[str]]: ...
    def set_overrides(
        self, address: OverrideAddress, target: Target | None, ttl_us: int | None
    ) -> Call[object]: ...
    def get_overrides(self, address: OverrideAddress) -> Call[tuple[Target, int | None]]: ...
    def move_group(self, address: Address, tier: int) -> Call[object]: ...
    def list_groups(
        self, namespace: str, prefix: str, tags: NameRange | None, unmarked: bool, cursor: str
    ) -> Call[NamePage]: ...
    def list_namespaces(self, prefix: str, cursor: str) -> Call[NamePage]: ...
    def create_token(
        self, tenant: str, namespace: str | None, lifetime_us: int | None, label: str
    ) -> Call[str]: ...
    def sign_token(
        self, namespace: str | None, read_namespaces: list[str], read_only: bool, lifetime_us: int
    ) -> Call[str]: ...
    def revoke_signed_tokens(self, namespace: str) -> Call[list[str]]: ...
    def erase(self, max_wait: timedelta) -> Call[tuple[str | None, list[str]]]: ...
    def delete_namespace(self, namespace: str, request_id: str | None) -> Call[object]: ...
