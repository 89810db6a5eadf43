"""Lets a test set the time that the adapters get from the cluster."""

from collections.abc import Callable

import pytest

from tiermem._adapter import Namespace, TimeBounds
from tiermem._operation import Operation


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
