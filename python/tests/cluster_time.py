"""Lets a test set the time that the adapters get from the cluster."""

from collections.abc import Callable

import pytest

from tiermem import InvalidArgumentError, Put, _group
from tiermem._adapter import Namespace, TimeBounds
from tiermem._operation import Operation


def refuse_object_ttls(monkeypatch: pytest.MonkeyPatch) -> None:
    """As at cluster version 7, so that the items of a store get expiry times in their metadata."""
    commit = _group.commit

    def commit_without_ttls(group, puts=None, *args, **options):
        if any(isinstance(put, Put) and put.ttl for put in (puts or {}).values()):
            raise InvalidArgumentError("the TTLs of objects need cluster version 8")
        return commit(group, puts, *args, **options)

    monkeypatch.setattr(_group, "commit", commit_without_ttls)


def replace_cluster_time(
    monkeypatch: pytest.MonkeyPatch,
    get_time: Callable[[], float],
    skew_seconds: float = 0,
    can_lower_times: bool = True,
) -> None:
    """Give half of the nodes the time of `get_time`, and the others that plus `skew_seconds`."""

    def estimate_time(_: Namespace) -> Operation[float]:
        yield from ()
        return get_time() + skew_seconds

    def sample_time_bounds(_: Namespace, _group_name: str | None = None) -> Operation[TimeBounds]:
        yield from ()
        now = get_time()
        earliest, latest = sorted([now, now + skew_seconds])
        is_precise = abs(skew_seconds) <= 2
        return TimeBounds(earliest, latest, now + skew_seconds, is_precise, can_lower_times)

    monkeypatch.setattr(Namespace, "estimate_time", estimate_time)
    monkeypatch.setattr(Namespace, "sample_time_bounds", sample_time_bounds)
    monkeypatch.setattr(Namespace, "get_cached_time_bounds", lambda _: None)
