"""New items of the store expire by the TTL of their object."""

import itertools
import time
from dataclasses import replace
from datetime import datetime, timedelta, timezone

import pytest
from cluster import wait_until
from cluster_time import refuse_object_ttls, replace_cluster_time

from tiermem import _group
from tiermem.langgraph import TiermemStore, _store_writes

LABELS = ("user",)


@pytest.fixture
def store(client, namespace):
    return TiermemStore(client, namespace=namespace)


@pytest.fixture
def group(client, namespace):
    return client.group(namespace, "user.")


def read_object(group):
    return group.read(["i/key"]).objects["i/key"]


def list_keys(store):
    return [item.key for item in store.search(LABELS, refresh_ttl=False)]


def test_item_that_was_put_under_disputed_clocks_expires_in_time(store, monkeypatch):
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, time.time, 86_400)
        store.put(LABELS, "key", {}, ttl=1e-5)
        store.put(LABELS, "live", {}, ttl=60)
    wait_until(lambda: store.get(LABELS, "key", refresh_ttl=False) is None)
    assert list_keys(store) == ["live"]


@pytest.mark.parametrize("is_search", [False, True])
def test_refresh_writes_no_data(store, group, is_search):
    store.put(LABELS, "key", {"n": 1}, ttl=60)
    before, version = read_object(group), group.stat().version
    (item,) = store.search(LABELS) if is_search else [store.get(LABELS, "key")]
    after = read_object(group)
    assert (item.value, after.version, after.ttl) == ({"n": 1}, before.version, timedelta(hours=1))
    assert group.stat().version > version
    store.put(LABELS, "key", {})
    assert read_object(group).ttl is None


@pytest.mark.parametrize("change", ["put", "delete"])
def test_refresh_does_not_follow_a_concurrent_change(store, group, monkeypatch, change):
    store.put(LABELS, "key", {}, ttl=60)
    store.put(LABELS, "other", {}, ttl=60)
    commit = _group.commit

    def change_and_commit(*args, **options):
        monkeypatch.undo()
        store.put(LABELS, "key", {}) if change == "put" else store.delete(LABELS, "key")
        return commit(*args, **options)

    monkeypatch.setattr(_group, "commit", change_and_commit)
    keys = [item.key for item in store.search(LABELS)]
    assert sorted(keys) == (["key", "other"] if change == "put" else ["other"])
    assert change == "delete" or read_object(group).ttl is None


def test_overdue_item_is_neither_returned_nor_refreshed(store, group, monkeypatch):
    store.put(LABELS, "key", {}, ttl=60)
    wait_until(lambda: read_object(group).expiry_time == read_object(group).expiry_time)
    store.put(LABELS, "live", {})
    version = group.stat().version
    replace_cluster_time(monkeypatch, lambda: time.time() + 7200)
    assert store.get(LABELS, "key") is None
    assert [item.key for item in store.search(LABELS, limit=1)] == ["live"]
    assert group.stat().version == version


def test_estimate_of_a_wrong_clock_hides_no_item(store, monkeypatch):
    store.put(LABELS, "key", {}, ttl=60)
    create_object, seconds = _group.create_object, itertools.count()

    def estimate_in_the_past(fields):
        expiry_time = datetime.fromtimestamp(next(seconds), timezone.utc)
        return replace(create_object(fields), expiry_time=expiry_time)

    monkeypatch.setattr(_group, "create_object", estimate_in_the_past)
    assert store.get(LABELS, "key", refresh_ttl=False)


def test_overwrite_converts_an_item_with_an_expiry_time(store, group, monkeypatch):
    refuse_object_ttls(monkeypatch)
    store.put(LABELS, "key", {}, ttl=60)
    assert (read_object(group).ttl, "expires" in read_object(group).metadata) == (None, True)
    monkeypatch.undo()
    created_at = store.get(LABELS, "key").created_at
    store.put(LABELS, "key", {}, ttl=1e12)
    assert read_object(group).ttl == timedelta(days=365_000)
    assert store.get(LABELS, "key").created_at == created_at


def test_sweep_deletes_a_group_whose_last_item_expires_meanwhile(store, group, monkeypatch):
    store.put(LABELS, "key", {}, ttl=60)
    replace_cluster_time(monkeypatch, lambda: time.time() + 7200)
    reset_tags = _store_writes._reset_tags

    def expire_and_reset_tags(*args):
        group.commit(deletes=["i/key"])
        return reset_tags(*args)

    monkeypatch.setattr(_store_writes, "_reset_tags", expire_and_reset_tags)
    assert (store.sweep_ttl(), group.stat().version) == (0, 0)


def test_sweep_deletes_the_group_of_expired_items(store, group, monkeypatch):
    store.put(LABELS, "key", {}, ttl=60)
    replace_cluster_time(monkeypatch, lambda: time.time() + 7200)
    assert (store.sweep_ttl(), read_object(group).ttl) == (0, timedelta(hours=1))
    group.commit(ttls={"i/key": 0.001})
    wait_until(lambda: group.get("i/key") is None)
    assert (store.list_namespaces(), store.sweep_ttl(), group.stat().version) == ([], 0, 0)
