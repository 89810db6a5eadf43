"""Targets and TTLs, defined once for namespaces, groups and objects."""

from __future__ import annotations

import math
from datetime import datetime, timedelta, timezone

from . import _native
from ._arguments import MAX_INTEGER, convert_positive_duration, convert_tier
from ._operation import Operation, run_call
from ._types import TIERS, Overrides, Tier

_NEVER_US = MAX_INTEGER


def create_duration(microseconds: int | None) -> timedelta | None:
    if microseconds is None:
        return None
    return timedelta.max if microseconds == _NEVER_US else timedelta(microseconds=microseconds)


def convert_ttl(ttl: _native.Ttl) -> tuple[timedelta, datetime]:
    """Return the TTL of an object and its end."""
    ttl_us, expiry_time_us = ttl
    expiry_time = datetime.fromtimestamp(expiry_time_us / 10**6, timezone.utc)
    return timedelta(microseconds=ttl_us), expiry_time


def create_target(fields: _native.Target) -> Tier | timedelta | None:
    latency_us, tier = fields
    return TIERS[tier] or create_duration(latency_us or None)


def set_target(
    client: _native.Client, address: _native.OverrideAddress, target: object
) -> Operation[None]:
    if isinstance(target, str):
        fields = (0, convert_tier(target))
    else:
        fields = (convert_positive_duration("target", target) or 0, 0)
    yield client.set_overrides(address, fields, None)


def set_ttl(
    client: _native.Client, address: _native.OverrideAddress, ttl: object
) -> Operation[None]:
    is_endless = ttl in (math.inf, timedelta.max)
    ttl_us = _NEVER_US if is_endless else (convert_positive_duration("ttl", ttl) or 0)
    yield client.set_overrides(address, None, ttl_us)


def get_overrides(client: _native.Client, address: _native.OverrideAddress) -> Operation[Overrides]:
    target, ttl_us = yield from run_call(client.get_overrides(address))
    return Overrides(create_target(target), create_duration(ttl_us))
