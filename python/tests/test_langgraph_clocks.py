"""The TTLs of store items follow the time of the cluster."""

import time
from unittest import mock

import pytest
from cluster_time import replace_cluster_time

from tiermem import Client, UnavailableError
from tiermem._adapter import DisputedTime
from tiermem.langgraph import TiermemStore


@pytest.mark.parametrize("skew_days", [-90, 90])
def test_wrong_client_clock_expires_no_item(client: Client, namespace: str, skew_days: int) -> None:
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "before", {}, ttl=60)
    with mock.patch("time.time", return_value=time.time() + skew_days * 86_400):
        store.put(("user",), "during", {}, ttl=60)
        assert store.get(("user",), "before", refresh_ttl=True)
        assert len(store.search(("user",))) == 2
        assert store.list_namespaces() == [("user",)]
        assert store.sweep_ttl() == 0
    assert store.sweep_ttl() == 0
    assert len(store.search(("user",))) == 2


def test_sweep_waits_for_a_confirmed_time(
    client: Client, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "key", {}, ttl=60)
    for is_confirmed, expected_count in [(False, 0), (True, 1)]:
        replace_cluster_time(monkeypatch, lambda: time.time() + 86_400, is_confirmed)
        assert store.sweep_ttl() == expected_count


@pytest.mark.parametrize("skew_seconds", [-86_400, 86_400])
def test_unconfirmed_time_decides_no_ttl(client, namespace, monkeypatch, skew_seconds):
    store = TiermemStore(client, namespace=namespace)
    for key in ("expiring", "replaced"):
        store.put(("user",), key, {}, ttl=60)
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, lambda: time.time() + skew_seconds, is_confirmed=False)
        for run_operation in [
            lambda: store.put(("user",), "refused", {}, ttl=60),
            lambda: store.get(("user",), "expiring"),
            lambda: store.search(("user",)),
            store.list_namespaces,
        ]:
            with pytest.raises(UnavailableError, match="confirmed cluster time"):
                run_operation()
        store.put(("user",), "replaced", {"n": 1})
        assert store.get(("user",), "replaced").value == {"n": 1}
    assert [item.key for item in store.search(("user",))] == ["expiring", "replaced"]


@pytest.mark.parametrize("skew_seconds", [-7200, 7200])
def test_wrong_cached_time_deletes_no_item(client, namespace, monkeypatch, skew_seconds):
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "before", {}, ttl=60)
    native = mock.Mock(wraps=client._native)
    native.get_cached_cluster_time = lambda: time.time() + skew_seconds
    with monkeypatch.context() as patch:
        patch.setattr(client, "_native", native)
        store.put(("user",), "during", {}, ttl=60)
        store.get(("user",), "before", refresh_ttl=True)
        assert store.sweep_ttl() == 0
    assert [item.key for item in store.search(("user",))] == ["before", "during"]


def replace_with_disputed_time(monkeypatch, skew_seconds):
    """Half of the nodes have the correct time. The others and this client have `skew_seconds`."""

    def get_time():
        now = time.time()
        return DisputedTime(now + skew_seconds, *sorted([now, now + skew_seconds]))

    replace_cluster_time(monkeypatch, get_time)


def test_refresh_keeps_a_later_expiry_time(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "key", {}, ttl=60)
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, lambda: time.time() - 7200)
        assert store.get(("user",), "key", refresh_ttl=True)
    assert store.get(("user",), "key")


def test_disputed_time_starts_no_ttl_in_the_past(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, lambda: time.time() - 3000)
        store.put(("user",), "refreshed", {}, ttl=60)
        replace_with_disputed_time(patch, -7200)
        store.put(("user",), "new", {}, ttl=60)
        assert store.get(("user",), "refreshed", refresh_ttl=True)
    replace_cluster_time(monkeypatch, lambda: time.time() + 3000)
    assert [item.key for item in store.search(("user",))] == ["new", "refreshed"]


def test_disputed_time_omits_no_live_item(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    replace_cluster_time(monkeypatch, lambda: time.time() - 600)
    for label, ttl_minutes in [("expired", 1), ("disputed", 60), ("live", 600)]:
        store.put((label,), "key", {}, ttl=ttl_minutes)
    replace_with_disputed_time(monkeypatch, 7200)
    for run_operation in [
        lambda: store.get(("disputed",), "key"),
        lambda: store.search(("disputed",)),
        store.list_namespaces,
    ]:
        with pytest.raises(UnavailableError, match="the clocks of the nodes range"):
            run_operation()
    store.put(("disputed",), "key", {}, ttl=60)
    assert store.list_namespaces() == [("disputed",), ("live",)]


def test_ttl_starts_at_the_time_of_the_leader_after_a_read(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    native = mock.Mock(wraps=client._native)
    native.get_cached_cluster_time = time.time
    with monkeypatch.context() as patch:
        patch.setattr(client, "_native", native)
        store.put(("user",), "key", {}, ttl=60)
        store.get(("user",), "key", refresh_ttl=True)
    assert [name for name, _, _ in native.method_calls] == 2 * [
        "read",
        "get_cluster_time",
        "commit",
    ]
    assert native.get_cluster_time.call_args_list == 2 * [mock.call(namespace, "user.", False)]
