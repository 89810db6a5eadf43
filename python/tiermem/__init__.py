"""Client of tiermem, a tiered store for the long-term memory of AI agents.

>>> client = tiermem.Client("127.0.0.1:7400")
>>> group = client.group("bela", "trip-planning")
>>> result = group.commit(puts={"state": b"Lisbon"}, appends={"tool-calls": [b"search"]})
>>> group.read(["state"], traces={"tool-calls": 10}).objects["state"].data
b'Lisbon'
"""

from . import _native
from ._client import AsyncClient, Client
from ._errors import (
    ConflictError,
    InvalidArgumentError,
    LimitExceededError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    QuotaExceededError,
    RateLimitedError,
    TierFullError,
    TiermemError,
    UnavailableError,
)
from ._group import AsyncGroup, Group
from ._reader import AsyncObjectReader, ObjectReader
from ._types import (
    TAG_PREFIX,
    CommitResult,
    Explanation,
    GroupStat,
    Kind,
    Metric,
    NameRange,
    Object,
    ObjectRead,
    Overrides,
    Part,
    PlannedMove,
    Put,
    RangePage,
    RangeRead,
    SearchFields,
    SearchHit,
    SearchResult,
    Snapshot,
    Tier,
    Trace,
    TraceRead,
)
from ._watch import Appender, AsyncAppender, AsyncFollower, Follower, Record

__version__ = _native.VERSION

__all__ = [
    "TAG_PREFIX",
    "Appender",
    "AsyncAppender",
    "AsyncClient",
    "AsyncFollower",
    "AsyncGroup",
    "AsyncObjectReader",
    "Client",
    "CommitResult",
    "ConflictError",
    "Explanation",
    "Follower",
    "Group",
    "GroupStat",
    "InvalidArgumentError",
    "Kind",
    "LimitExceededError",
    "Metric",
    "NameRange",
    "NotFoundError",
    "Object",
    "ObjectRead",
    "ObjectReader",
    "OutcomeUnknownError",
    "Overrides",
    "Part",
    "PermissionDeniedError",
    "PlannedMove",
    "Put",
    "QuotaExceededError",
    "RangePage",
    "RangeRead",
    "RateLimitedError",
    "Record",
    "SearchFields",
    "SearchHit",
    "SearchResult",
    "Snapshot",
    "Tier",
    "TierFullError",
    "TiermemError",
    "Trace",
    "TraceRead",
    "UnavailableError",
]
