"""Searches, defined once for groups and namespaces."""

from __future__ import annotations

import json
from collections.abc import Mapping
from datetime import datetime, timezone
from typing import Any

from . import _arguments as arguments
from . import _native
from ._errors import InvalidArgumentError, LimitExceededError
from ._operation import Operation, run_call
from ._overrides import convert_ttl
from ._types import KINDS, METRICS, Metric, SearchHit, SearchResult, Vector

_MAX_UINT32 = 2**32 - 1


def _check_count(parameter: str, value: object) -> int:
    if (count := arguments.check_integer(parameter, value)) > _MAX_UINT32:
        raise LimitExceededError(f"{parameter} is {count}, which exceeds its limit")
    return count


def create_request(
    address: tuple[str, str | None, str],
    *,
    vector: Vector | None = None,
    text: str | None = None,
    filter: Mapping[str, Any] | None = None,
    limit: int = 10,
    offset: int = 0,
    metric: Metric = "cosine",
    exact: bool = True,
    name_prefix: str = "",
    written_after: datetime | float | None = None,
    written_before: datetime | float | None = None,
    metadata_only: bool = False,
    touch: bool = True,
) -> _native.SearchArguments:
    """Convert the arguments of `Group.search`. `address` is the namespace, group and prefix."""
    if metric not in METRICS:
        raise InvalidArgumentError(f"metric is {metric!r}, but must be 'cosine', 'dot' or 'l2'")
    if not _check_count("limit", limit):
        raise InvalidArgumentError("limit is 0, but must be positive")
    convert_time = arguments.convert_microseconds
    return {
        "namespace": arguments.check_string("namespace", address[0]),
        "group": address[1],
        "group_prefix": arguments.check_string("prefix", address[2]),
        "name_prefix": arguments.check_string("name_prefix", name_prefix),
        "vector": [] if vector is None else arguments.convert_vector("vector", vector),
        "metric": METRICS.index(metric),
        "approximate": not exact,
        "text": None if text is None else arguments.check_string("text", text),
        "filter_json": "" if filter is None else arguments.convert_json("filter", filter),
        "written_after_us": convert_time("written_after", written_after, datetime),
        "written_before_us": convert_time("written_before", written_before, datetime),
        "limit": int(limit),
        "offset": _check_count("offset", offset),
        "metadata_only": bool(metadata_only),
        "no_touch": not touch,
        "include_unranked": False,
        "list_partial_groups": False,
    }


def run_search(client: _native.Client, request: _native.SearchArguments) -> Operation[SearchResult]:
    version, hits, _ = yield from run_call(client.search(request))
    return SearchResult(version, list(map(_create_hit, hits)))


def _create_hit(fields: _native.SearchHit) -> SearchHit:
    group, group_version, stored, score, text, attributes_json, write_time_us = fields
    name, kind, version, size, metadata, data, _, _, ttl = stored
    attributes = json.loads(attributes_json) if attributes_json else {}
    write_time = datetime.fromtimestamp(write_time_us / 10**6, timezone.utc)
    description = KINDS[kind], version, size, metadata, write_time
    hit = SearchHit(name, score, data, attributes, text, group, group_version, *description)
    if ttl is not None:
        hit.ttl, hit.expiry_time = convert_ttl(ttl)
    return hit
