"""The expiry times of store items without an object TTL follow the time of the cluster."""

import time
from unittest import mock

import pytest
from cluster_time import replace_cluster_time

from tiermem import Client, UnavailableError
from tiermem._adapter import Namespace, TimeBounds
from tiermem.langgraph import TiermemStore

pytestmark = pytest.mark.usefixtures("without_object_ttls")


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


def list_keys(store):
    return [item.key for item in store.search(("user",), refresh_ttl=False)]


def test_sweep_deletes_by_the_earliest_time(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "key", {}, ttl=60)
    for skew_seconds, expected_count in [(-86_400, 0), (86_400, 1)]:
        replace_cluster_time(monkeypatch, lambda: time.time() + 86_400, skew_seconds)
        assert store.sweep_ttl() == expected_count


def test_items_without_a_ttl_need_no_clock_samples(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    store.put(("expiring",), "key", {}, ttl=60)
    error = UnavailableError("no quorum of clocks")
    monkeypatch.setattr(Namespace, "sample_time_bounds", mock.Mock(side_effect=error))
    monkeypatch.setattr(Namespace, "get_cached_time_bounds", lambda _: None)
    for run_operation in [
        lambda: store.put(("user",), "refused", {}, ttl=60),
        lambda: store.get(("expiring",), "key"),
        lambda: store.search(("expiring",)),
        store.list_namespaces,
    ]:
        with pytest.raises(UnavailableError, match="no quorum of clocks"):
            run_operation()
    store.put(("user",), "key", {"n": 1})
    store.delete(("expiring",), "key")
    assert store.get(("user",), "key").value == {"n": 1}
    assert (list_keys(store), store.list_namespaces()) == (["key"], [("user",)])


@pytest.mark.parametrize("skew_seconds", [-7200, 7200])
def test_wrong_cached_time_deletes_no_item(client, namespace, monkeypatch, skew_seconds):
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "before", {}, ttl=60)
    native, cached_time = mock.Mock(wraps=client._native), time.time() + skew_seconds
    native.get_cached_time_estimate = lambda: cached_time
    native.get_cached_time_bounds = lambda: TimeBounds(*3 * [cached_time], True, True)
    with monkeypatch.context() as patch:
        patch.setattr(client, "_native", native)
        store.put(("user",), "during", {}, ttl=60)
        store.get(("user",), "before", refresh_ttl=True)
        assert store.sweep_ttl() == 0
    assert list_keys(store) == ["before", "during"]


def test_refresh_by_a_node_of_version_5_keeps_a_later_expiry_time(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "key", {}, ttl=60)
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, lambda: time.time() - 7200, can_lower_times=False)
        assert store.get(("user",), "key", refresh_ttl=True)
    assert store.get(("user",), "key")


def test_refresh_lowers_an_expiry_time_in_the_future(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, lambda: time.time() + 86_400)
        store.put(("user",), "key", {}, ttl=60)
    assert store.get(("user",), "key", refresh_ttl=True)
    replace_cluster_time(monkeypatch, lambda: time.time() + 3700)
    assert (list_keys(store), store.sweep_ttl()) == ([], 1)


@pytest.mark.parametrize("is_refresh", [False, True])
def test_sweep_lowers_an_expiry_time_from_disputed_clocks(
    client, namespace, monkeypatch, is_refresh
):
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "key", {"n": 1}, ttl=60)
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, time.time, 3000)
        if is_refresh:
            store.get(("user",), "key", refresh_ttl=True)
        else:
            store.put(("user",), "key", {"n": 1}, ttl=60)
        assert store.sweep_ttl() == 0
    assert store.sweep_ttl() == 0
    replace_cluster_time(monkeypatch, lambda: time.time() + 3500)
    assert store.get(("user",), "key", refresh_ttl=False).value == {"n": 1}
    replace_cluster_time(monkeypatch, lambda: time.time() + 3700)
    assert (list_keys(store), store.sweep_ttl()) == ([], 1)


def test_sweep_checks_a_correct_expiry_time_only_once(client, namespace, monkeypatch):
    store, group = TiermemStore(client, namespace=namespace), client.group(namespace, "user.")
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, lambda: time.time() - 60, -86_400)
        store.put(("user",), "key", {}, ttl=60)
    results = [(store.sweep_ttl(), group.stat().version) for _ in range(2)]
    assert results[0] == results[1]
    replace_cluster_time(monkeypatch, lambda: time.time() + 3570)
    assert store.sweep_ttl() == 1


def test_disputed_time_starts_no_ttl_in_the_past(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, lambda: time.time() - 3000)
        store.put(("user",), "refreshed", {}, ttl=60)
        replace_cluster_time(patch, time.time, -7200)
        store.put(("user",), "new", {}, ttl=60)
        assert store.get(("user",), "refreshed", refresh_ttl=True)
    replace_cluster_time(monkeypatch, lambda: time.time() + 3000)
    assert list_keys(store) == ["new", "refreshed"]


def test_disputed_time_omits_no_live_item(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    replace_cluster_time(monkeypatch, lambda: time.time() - 600)
    for label, ttl_minutes in [("expired", 1), ("disputed", 60), ("live", 600)]:
        store.put((label,), "key", {}, ttl=ttl_minutes)
    replace_cluster_time(monkeypatch, time.time, 7200)
    for run_operation in [
        lambda: store.get(("disputed",), "key"),
        lambda: store.search(("disputed",)),
        store.list_namespaces,
    ]:
        with pytest.raises(UnavailableError, match="the clocks of the nodes range"):
            run_operation()
    store.put(("disputed",), "key", {}, ttl=60)
    assert store.list_namespaces() == [("disputed",), ("live",)]


def test_item_that_expires_within_precise_bounds_is_live(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    replace_cluster_time(monkeypatch, lambda: 1000)
    store.put(("user",), "key", {}, ttl=1)
    replace_cluster_time(monkeypatch, lambda: 1059.5, 1)
    assert (store.sweep_ttl(), list_keys(store)) == (0, ["key"])


@pytest.mark.parametrize(
    "read_items",
    [
        lambda store: store.get(("user",), "key", refresh_ttl=False),
        list_keys,
        TiermemStore.list_namespaces,
    ],
)
def test_refresh_between_a_read_and_its_time_hides_no_item(
    client, namespace, monkeypatch, read_items
):
    store = TiermemStore(client, namespace=namespace)
    replace_cluster_time(monkeypatch, lambda: 1000)
    store.put(("user",), "key", {}, ttl=1)

    def refresh_and_sample(self, group_name):
        replace_cluster_time(monkeypatch, lambda: 1050)
        assert store.get(("user",), "key", refresh_ttl=True)
        replace_cluster_time(monkeypatch, lambda: 1070)
        return self.sample_time_bounds(group_name)

    monkeypatch.setattr(Namespace, "sample_time_bounds", refresh_and_sample)
    assert read_items(store)


@pytest.mark.parametrize("is_sweep", [False, True])
def test_delayed_write_of_an_expiry_time_does_not_cancel_a_refresh(
    client, namespace, monkeypatch, is_sweep
):
    store = TiermemStore(client, namespace=namespace)
    replace_cluster_time(monkeypatch, lambda: 1000, 3000 if is_sweep else 0)
    store.put(("user",), "key", {}, ttl=1)

    def write_and_sample(self, group_name):
        # Another worker has sampled its time 40 s ago, and commits after the read of this one.
        replace_cluster_time(monkeypatch, lambda: 1010)
        if is_sweep:
            store.sweep_ttl()
        else:
            store.get(("user",), "key", refresh_ttl=True)
        replace_cluster_time(monkeypatch, lambda: 1050)
        return self.sample_time_bounds(group_name)

    monkeypatch.setattr(Namespace, "sample_time_bounds", write_and_sample)
    assert store.get(("user",), "key", refresh_ttl=True)
    replace_cluster_time(monkeypatch, lambda: 1100)
    assert (store.sweep_ttl(), list_keys(store)) == (0, ["key"])


@pytest.mark.parametrize("is_search", [False, True])
def test_item_that_expires_before_its_refresh_is_not_returned(
    client, namespace, monkeypatch, is_search
):
    store = TiermemStore(client, namespace=namespace)
    replace_cluster_time(monkeypatch, lambda: 1000)
    store.put(("user",), "expiring", {}, ttl=1)
    store.put(("user",), "live", {}, ttl=2)

    def expire_and_sample(self, group_name):
        replace_cluster_time(monkeypatch, lambda: 1061)
        return self.sample_time_bounds(group_name)

    cached_bounds = TimeBounds(1059, 1059, 1059, True, True)
    monkeypatch.setattr(Namespace, "get_cached_time_bounds", lambda _: cached_bounds)
    monkeypatch.setattr(Namespace, "sample_time_bounds", expire_and_sample)
    if is_search:
        assert [item.key for item in store.search(("user",), limit=1, refresh_ttl=True)] == ["live"]
    else:
        assert store.get(("user",), "expiring", refresh_ttl=True) is None


def test_ttl_starts_at_a_time_that_is_sampled_after_the_read(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    native = mock.Mock(wraps=client._native)
    native.get_cached_time_bounds = lambda: TimeBounds(*3 * [time.time()], True, True)
    with monkeypatch.context() as patch:
        patch.setattr(client, "_native", native)
        store.put(("user",), "key", {}, ttl=60)
        store.get(("user",), "key", refresh_ttl=True)
    call_names = [name for name, _, _ in native.method_calls]
    # The first attempt of the put has an object TTL.
    first_index = len(call_names) - 6
    assert not {"sample_time_bounds", "commit"} & set(call_names[:first_index])
    assert call_names[first_index:] == 2 * ["read", "sample_time_bounds", "commit"]
    assert native.sample_time_bounds.call_args_list == 2 * [mock.call(namespace, "user.")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TIME-24: the start is unknown")
def test_item_that_was_put_under_disputed_clocks_expires_in_time(client, namespace, monkeypatch):
    store = TiermemStore(client, namespace=namespace)
    replace_cluster_time(monkeypatch, time.time, 86_400)
    store.put(("user",), "key", {}, ttl=60)
    replace_cluster_time(monkeypatch, lambda: time.time() + 7200)
    assert store.get(("user",), "key", refresh_ttl=False) is None
