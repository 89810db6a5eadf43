"""Lets a test set the time that the adapters get from the cluster."""

from collections.abc import Callable

import pytest

from tiermem._adapter import Namespace
from tiermem._operation import Operation


def replace_cluster_time(
    monkeypatch: pytest.MonkeyPatch, get_time: Callable[[], float], is_confirmed: bool = True
) -> None:
    def get_cluster_time(_: Namespace, **_options: bool) -> Operation[tuple[float, bool]]:
        yield from ()
        return get_time(), is_confirmed

    monkeypatch.setattr(Namespace, "get_cluster_time", get_cluster_time)
