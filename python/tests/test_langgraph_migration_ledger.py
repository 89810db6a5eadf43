"""Reruns of a migration after rewrites, restores, sweeps, and a release that kept no ledger."""

import time
from datetime import datetime, timedelta, timezone
from unittest import mock

import pytest
from chat_graphs import CONFIG, create_chat, read_questions, run_turn
from cluster import wait_until
from cluster_time import replace_cluster_time
from langgraph.store.sqlite import SqliteStore
from test_langgraph_migration import OLD_TIME, backend
from test_langgraph_migration_reruns import list_values, only_sqlite, saver, store
from test_langgraph_recovery import read_objects, restore_objects

from tiermem import Put, QuotaExceededError, RangeRead, UnavailableError, _group
from tiermem.langgraph import _store_writes
from tiermem.langgraph.migration import __main__ as command
from tiermem.langgraph.migration import _ledger, _store_items
from tiermem.langgraph.migration.__main__ import main

__all__ = ["backend", "saver", "store"]

LEDGER_NAME = ".tiermem-migration"


def rewrite_source(backend, part):
    """Change a part of the thread, and none of its keys."""
    connection, is_sqlite = backend.store.conn, isinstance(backend.store, SqliteStore)
    placeholder, data = "?" if is_sqlite else "%s", backend.saver.serde.dumps_typed(["redacted"])[1]
    saved = backend.saver.get_tuple(CONFIG)
    if part == "write":
        table, column = ("writes", "value") if is_sqlite else ("checkpoint_writes", "blob")
        query = f"UPDATE {table} SET {column} = {placeholder} WHERE channel = 'messages'"
        connection.execute(query, [data])
    elif part == "metadata":
        backend.saver.put(saved.parent_config, saved.checkpoint, saved.metadata | {"n": 1}, {})
    elif is_sqlite:
        saved.checkpoint["channel_values"]["messages"] = ["redacted"]
        backend.saver.put(saved.parent_config, saved.checkpoint, saved.metadata, {})
    else:
        query = "UPDATE checkpoint_blobs SET blob = %s WHERE channel = 'messages'"
        connection.execute(query, [data])


def remove_row_digests(client, namespace):
    """Keep only the digests of the keys, as earlier versions stored them."""
    for name, prefix, key in [("thread", "import", "source"), (LEDGER_NAME, "m/", "content")]:
        group = client.group(namespace, name)
        for stored in group.read(ranges=[RangeRead(prefix)]).ranges[0].objects:
            metadata = stored.metadata | {key: stored.metadata[key][:32]}
            group.commit({stored.name: Put(b"", metadata=metadata)})


def delete_ledgers(client, namespace):
    for name in (namespace, f"{namespace}-store"):
        client.group(name, LEDGER_NAME).commit(delete_group=True)


@pytest.mark.parametrize("part", ["metadata", "value", "write"])
def test_rerun_copies_a_rewritten_checkpoint(backend, saver, part):
    run_turn(create_chat(backend.saver), "a")
    assert main(backend.arguments) == 0
    rewrite_source(backend, part)
    assert main(backend.arguments) == 0
    assert list(saver.list(CONFIG)) == list(backend.saver.list(CONFIG))


@only_sqlite
@pytest.mark.parametrize("rerun_count", [0, 1])
@pytest.mark.parametrize("has_ledger", [False, True])
@pytest.mark.parametrize("is_continued", [False, True])
def test_digest_of_keys_hides_no_rewrite(
    backend, saver, client, namespace, is_continued, has_ledger, rerun_count
):
    run_turn(create_chat(backend.saver), "a")
    config = backend.saver.get_tuple(CONFIG).config
    assert main(backend.arguments) == 0
    remove_row_digests(client, namespace)
    if not has_ledger:
        delete_ledgers(client, namespace)
    if is_continued:
        run_turn(create_chat(saver), "b")
    for _ in range(rerun_count):
        assert main(backend.arguments) == 0
    rewrite_source(backend, "metadata")
    assert [main(backend.arguments), main(backend.arguments)] == [is_continued] * 2
    assert read_questions(create_chat(saver)) == ("ab" if is_continued else "a")
    assert ("n" in saver.get_tuple(config).metadata) != is_continued


@only_sqlite
def test_digest_of_keys_keeps_a_thread_deleted(backend, saver, client, namespace):
    run_turn(create_chat(backend.saver), "a")
    assert main(backend.arguments) == 0
    remove_row_digests(client, namespace)
    saver.delete_thread("thread")
    assert (main(backend.arguments), saver.get_tuple(CONFIG)) == (0, None)


def put_old_item(source_store, number):
    source_store.put(("user",), "key", {"n": number})
    times = f"created_at = '{OLD_TIME}', updated_at = '{OLD_TIME}'"
    source_store.conn.execute(f"UPDATE store SET {times} WHERE key = 'key'")


@pytest.mark.parametrize("is_changed", [False, True])
def test_rerun_follows_a_restore_of_the_source(backend, store, is_changed):
    for label, key in [("user", "key"), ("user", "later"), ("zone", "kept")]:
        backend.store.put((label,), key, {"n": 2})
    assert main(backend.arguments) == 0
    put_old_item(backend.store, 1)
    backend.store.delete(("user",), "later")
    if is_changed:
        store.put(("user",), "key", {"n": 3})
    assert main([*backend.arguments, "--jobs=1"]) == (1 if is_changed else 0)
    assert list_values(store) == {"key": 3 if is_changed else 1, "kept": 2}


@only_sqlite
def test_refresh_during_the_copy_of_an_older_item_is_a_failure(backend, store):
    for key in ("key", "kept"):
        backend.store.put(("user",), key, {"n": 2}, ttl=60)
    assert main(backend.arguments) == 0
    put_old_item(backend.store, 1)
    apply_changes = _store_items._apply_changes

    def refresh_and_apply(*arguments):
        store.get(("user",), "key", refresh_ttl=True)
        apply_changes(*arguments)

    with mock.patch.object(_store_items, "_apply_changes", refresh_and_apply):
        assert main(backend.arguments) == 1
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 1, "kept": 2})


def test_older_item_of_an_unproven_source_is_a_failure(backend, store, capsys):
    backend.store.put(("user",), "key", {"n": 2})
    assert main(backend.arguments) == 0
    put_old_item(backend.store, 1)
    assert [main(backend.arguments), main(backend.arguments)] == [1, 1]
    assert ("['key']" in capsys.readouterr().err, list_values(store)) == (True, {"key": 2})
    backend.store.put(("user",), "key", {"n": 1})
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 1})


@only_sqlite
def test_older_item_of_another_source_leaves_the_entry(backend, store, tmp_path):
    for key in ("key", "kept"):
        backend.store.put(("user",), key, {"n": 2})
    with SqliteStore.from_conn_string(path := str(tmp_path / "other.db")) as other:
        other.setup()
        put_old_item(other, 1)
    assert [main(backend.arguments), main([path, *backend.arguments[1:]])] == [0, 0]
    assert list_values(store) == {"key": 2, "kept": 2}
    backend.store.delete(("user",), "key")
    assert (main(backend.arguments), list_values(store)) == (0, {"kept": 2})


def test_copy_that_is_absent_after_a_restore_is_a_failure(
    backend, saver, store, client, namespace, capsys
):
    for name in ("kept", "lost"):
        run_turn(create_chat(backend.saver), "a", thread_id=name)
        backend.store.put((name,), name, {"n": 1})
    assert main(backend.arguments) == 0
    saver.delete_thread("lost")
    store.delete(("lost",), "lost")
    commit = _group.Group.commit

    def commit_after_restore(*arguments, **options):
        return mock.Mock(version=commit(*arguments, **options).version + 2**40)

    with mock.patch.object(_group.Group, "commit", commit_after_restore):
        for _ in range(2):
            assert main(backend.arguments) == 1
            lines = capsys.readouterr().err.splitlines()
            names = [line.split(": ")[1] for line in lines if "restore" in line]
            assert names == ["thread 'lost'", "store namespace 'lost'"]
    delete_ledgers(client, namespace)
    assert (main(backend.arguments), list_values(store)) == (0, {"kept": 1, "lost": 1})
    assert read_questions(create_chat(saver), "lost") == "a"


@pytest.mark.parametrize("interrupted_step", [None, "plan_thread_deletions", "plan_item_deletions"])
def test_copy_without_an_entry_that_the_source_lacks_is_named(
    backend, saver, store, client, namespace, capsys, interrupted_step
):
    for name in ("kept", "deleted"):
        run_turn(create_chat(backend.saver), "a", thread_id=name)
        backend.store.put((name,), name, {"n": 1})
    assert main(backend.arguments) == 0
    delete_ledgers(client, namespace)
    run_turn(create_chat(saver), "a", thread_id="native")
    backend.saver.delete_thread("deleted")
    backend.store.delete(("deleted",), "deleted")
    if interrupted_step:
        with mock.patch.object(command, interrupted_step, side_effect=UnavailableError("injected")):
            assert main(backend.arguments) == 1
    capsys.readouterr()
    for exit_code, level in [(1, "error"), (0, "warning")]:
        assert main(backend.arguments) == exit_code
        lines = capsys.readouterr().err.splitlines()
        actual = [line.split(": ")[:2] for line in lines if "the source lacks" in line]
        assert actual == [[level, "thread 'deleted'"], [level, "store namespace 'deleted'"]]
    assert read_questions(create_chat(saver), "deleted") == "a"
    assert list_values(store) == {"kept": 1, "deleted": 1}


@only_sqlite
def test_native_data_is_not_named(backend, saver, store, capsys):
    for name, checkpointer, items in [("a", backend.saver, backend.store), ("b", saver, store)]:
        run_turn(create_chat(checkpointer), "a", thread_id=name)
        items.put(("user",), name, {"n": 1})
    assert [main(backend.arguments), main(backend.arguments)] == [0, 0]
    assert "warning" not in capsys.readouterr().err


def refresh_source(backend, monkeypatch):
    """Advance the cluster time beyond a TTL of 60 minutes that the source has refreshed."""
    expiry_time = datetime.now(timezone.utc) + timedelta(minutes=110)
    backend.store.conn.execute(f"UPDATE store SET expires_at = '{expiry_time}'")
    replace_cluster_time(monkeypatch, lambda: time.time() + 80 * 60)


@pytest.mark.parametrize("is_deletion_recorded", [False, True])
def test_refresh_in_the_source_restores_a_swept_item_but_no_deleted_one(
    backend, store, monkeypatch, capsys, is_deletion_recorded
):
    for key in ("deleted", "swept"):
        backend.store.put(("user",), key, {"n": 1}, ttl=60)
    assert main(backend.arguments) == 0
    store.delete(("user",), "deleted")
    if is_deletion_recorded:
        assert main(backend.arguments) == 0
    refresh_source(backend, monkeypatch)
    assert store.sweep_ttl() == 1
    assert (main(backend.arguments), list_values(store)) == (not is_deletion_recorded, {"swept": 1})
    assert ("['deleted']" in capsys.readouterr().err) != is_deletion_recorded


@only_sqlite
@pytest.mark.parametrize("step", ["_create_provisional_entry", "_apply_changes"])
def test_sweep_during_a_rerun_is_no_deletion(backend, store, monkeypatch, step):
    backend.store.put(("user",), "key", {"n": 1}, ttl=60)
    assert main(backend.arguments) == 0
    refresh_source(backend, monkeypatch)
    run_step, swept_counts = getattr(_store_items, step), []

    def sweep_before_step(*arguments):
        swept_counts.append(store.sweep_ttl())
        return run_step(*arguments)

    with mock.patch.object(_store_items, step, sweep_before_step):
        assert (main(backend.arguments), swept_counts) == (1, [1])
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 1})


@only_sqlite
def test_expiry_that_a_rerun_has_applied_is_no_deletion(backend, store, monkeypatch):
    backend.store.put(("user",), "key", {"n": 1})
    assert main(backend.arguments) == 0
    backend.store.put(("user",), "key", {"n": 2}, ttl=60)
    backend.store.conn.execute(f"UPDATE store SET expires_at = '{OLD_TIME}'")
    assert (main(backend.arguments), list_values(store)) == (0, {})
    refresh_source(backend, monkeypatch)
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 2})


@pytest.mark.parametrize("is_expired_at_start", [False, True])
def test_sweep_after_the_read_of_the_ledger_is_a_failure(
    backend, store, monkeypatch, is_expired_at_start
):
    backend.store.put(("user",), "key", {"n": 1}, ttl=60)
    assert main(backend.arguments) == 0
    refresh_source(backend, monkeypatch)
    if not is_expired_at_start:
        replace_cluster_time(monkeypatch, time.time)
    read_entries, swept_counts = _ledger.Ledger.read_entries, []

    def read_and_sweep(ledger, names=None):
        entries = read_entries(ledger, names)
        if names:
            refresh_source(backend, monkeypatch)
            swept_counts.append(store.sweep_ttl())
        return entries

    with mock.patch.object(_ledger.Ledger, "read_entries", read_and_sweep):
        assert (main(backend.arguments), swept_counts) == (1, [1])
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 1})


def test_sweep_that_keeps_the_entry_is_a_failure(
    backend, store, client, namespace, monkeypatch, capsys
):
    backend.store.put(("user",), "key", {"n": 1}, ttl=60)
    assert main(backend.arguments) == 0
    refresh_source(backend, monkeypatch)
    with mock.patch.object(_store_writes, "remove_expired_entries", return_value=()):
        assert store.sweep_ttl() == 1
    for _ in range(2):
        assert (main(backend.arguments), "['key']" in capsys.readouterr().err) == (1, True)
    delete_ledgers(client, namespace)
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 1})


def test_sweep_after_an_interrupted_copy_of_a_new_ttl_is_no_deletion(backend, store, monkeypatch):
    backend.store.put(("user",), "key", {"n": 1})
    assert main(backend.arguments) == 0
    backend.store.put(("user",), "key", {"n": 2}, ttl=60)
    apply_changes = _store_items._apply_changes

    def apply_and_fail(*arguments):
        apply_changes(*arguments)
        raise UnavailableError("injected")

    with mock.patch.object(_store_items, "_apply_changes", apply_and_fail):
        assert main(backend.arguments) == 1
    refresh_source(backend, monkeypatch)
    assert store.sweep_ttl() == 1
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 2})


@pytest.mark.parametrize("has_ledger", [False, True])
def test_rewritten_copy_with_a_digest_of_keys_fails_once(
    backend, saver, client, namespace, capsys, has_ledger
):
    run_turn(create_chat(backend.saver), "a")
    assert main(backend.arguments) == 0
    remove_row_digests(client, namespace)
    if not has_ledger:
        delete_ledgers(client, namespace)
    saved = saver.get_tuple(CONFIG)
    saver.put(saved.parent_config, saved.checkpoint, saved.metadata | {"n": 2}, {})
    assert [main(backend.arguments), main(backend.arguments)] == [1, 0]
    assert saved.checkpoint["id"] in capsys.readouterr().err
    rewrite_source(backend, "metadata")
    assert (main(backend.arguments), saver.get_tuple(CONFIG).metadata["n"]) == (1, 2)
    saver.delete_thread("thread")
    assert (main(backend.arguments), saver.get_tuple(CONFIG)) == (0, None)


def simulate_version_step(client, namespace, monkeypatch):
    """Make all existing ledger objects precede a restore."""
    last_versions = {
        name: client.group(name, LEDGER_NAME).read(["absent"]).version
        for name in (namespace, f"{namespace}-store")
    }

    def precedes_restore(ledger, name):
        return ledger._entry_versions[name] <= last_versions[ledger.namespace]

    monkeypatch.setattr(_ledger.Ledger, "precedes_restore", precedes_restore)


def test_deletion_that_a_restore_has_undone_is_named(
    backend, saver, store, client, namespace, monkeypatch, capsys
):
    for name in ("kept", "deleted"):
        run_turn(create_chat(backend.saver), "a", thread_id=name)
        backend.store.put((name,), name, {"n": 1})
    assert main(backend.arguments) == 0
    groups = [client.group(namespace, "deleted"), client.group(f"{namespace}-store", "deleted.")]
    backups = list(map(read_objects, groups))
    backend.saver.delete_thread("deleted")
    backend.store.delete(("deleted",), "deleted")
    assert (main(backend.arguments), list_values(store)) == (0, {"kept": 1})
    for number in (2, 3):
        for group, backup in zip(groups, backups, strict=True):
            restore_objects(group, backup)
        simulate_version_step(client, namespace, monkeypatch)
        backend.store.put(("kept",), "kept", {"n": number})
        for exit_code, level in [(1, "error"), (0, "warning")]:
            assert main(backend.arguments) == exit_code
            lines = capsys.readouterr().err.splitlines()
            actual = [line.split(": ")[:2] for line in lines if "the source lacks" in line]
            assert actual == [[level, "thread 'deleted'"], [level, "store namespace 'deleted'"]]


@pytest.mark.parametrize("change", ["turn", "rewrite"])
def test_continued_copy_that_a_restore_has_reverted_is_a_failure(
    backend, saver, client, namespace, monkeypatch, change
):
    run_turn(create_chat(backend.saver), "a")
    assert main(backend.arguments) == 0
    if change == "turn":
        run_turn(create_chat(backend.saver), "b")
    else:
        remove_row_digests(client, namespace)
        rewrite_source(backend, "metadata")
    backup = read_objects(group := client.group(namespace, "thread"))
    assert main(backend.arguments) == 0
    restore_objects(group, backup)
    simulate_version_step(client, namespace, monkeypatch)
    run_turn(create_chat(saver), "c")
    assert (main(backend.arguments), read_questions(create_chat(saver))) == (1, "ac")


def simulate_exceeded_quota():
    commit = _group.Group.commit

    def refuse_puts(group, puts=None, **options):
        if puts:
            raise QuotaExceededError("injected")
        return commit(group, **options)

    return mock.patch.object(_group.Group, "commit", refuse_puts)


@only_sqlite
@pytest.mark.parametrize("deleted_keys", [[], ["target"], ["source"], ["source", "target"]])
def test_rerun_without_copies_needs_no_quota(backend, store, deleted_keys):
    run_turn(create_chat(backend.saver), "a")
    backend.store.put(("user",), "key", {"n": 1})
    stores = {"source": backend.store, "target": store}
    for key in stores:
        backend.store.put(("user",), key, {"n": 1}, ttl=60)
    assert main(backend.arguments) == 0
    for key in deleted_keys:
        stores[key].delete(("user",), key)
    with simulate_exceeded_quota():
        assert main(backend.arguments) == 0
    assert {item.key for item in store.search(("user",))} == {"key", *stores} - {*deleted_keys}


@only_sqlite
def test_rerun_applies_deletions_after_a_refused_copy(backend, store, capsys):
    for key in ("kept", "deleted"):
        backend.store.put(("user",), key, {"n": 1})
    assert main(backend.arguments) == 0
    backend.store.delete(("user",), "deleted")
    backend.store.put(("other",), "refused", {"n": 1})
    with simulate_exceeded_quota():
        assert main(backend.arguments) == 1
    assert "store namespace 'other': QuotaExceededError" in capsys.readouterr().err
    assert {item.key for item in store.search(())} == {"kept"}
    assert main(backend.arguments) == 0
    assert {item.key for item in store.search(())} == {"kept", "refused"}


def put_future_item(source_store, number):
    """Put an item as a source does whose clock is `number` hours ahead."""
    source_store.put(("user",), "key", {"n": number})
    update_time = datetime.now(timezone.utc) + timedelta(hours=number)
    source_store.conn.execute(f"UPDATE store SET updated_at = '{update_time}'")


def test_unchanged_item_with_a_future_time_replaces_no_update(backend, store, capsys):
    put_future_item(backend.store, 1)
    assert main(backend.arguments) == 0
    store.put(("user",), "key", {"n": 2})
    for _ in range(2):
        assert (main(backend.arguments), list_values(store)) == (0, {"key": 2})
        assert "warning: store namespace 'user': the item 'key'" in capsys.readouterr().err
    put_future_item(backend.store, 3)
    assert (main(backend.arguments), list_values(store)) == (1, {"key": 2})


@pytest.mark.parametrize("is_source_later", [False, True])
def test_item_that_has_changed_on_both_sides_fails(backend, store, capsys, is_source_later):
    backend.store.put(("user",), "key", {"n": 1})
    assert main(backend.arguments) == 0
    first, second = (store, backend.store) if is_source_later else (backend.store, store)
    first.put(("user",), "key", {"n": 2})
    second.put(("user",), "key", {"n": 3})
    backend.store.put(("user",), "other", {"n": 4})
    for _ in range(2):
        expected = {"key": 2 if is_source_later else 3, "other": 4}
        assert (main(backend.arguments), list_values(store)) == (1, expected)
        assert "['key'] may have changed both" in capsys.readouterr().err
    first.put(("user",), "key", {"n": 3})
    for _ in range(2):
        assert (main(backend.arguments), list_values(store)) == (0, {"key": 3, "other": 4})


@pytest.mark.parametrize("rerun_count", [1, 2])
@pytest.mark.parametrize("is_source_later", [False, True])
def test_resolved_conflict_follows_the_source(backend, store, is_source_later, rerun_count):
    backend.store.put(("user",), "key", {"n": 1})
    assert main(backend.arguments) == 0
    start_second = int(time.time())
    for side in (store, backend.store) if is_source_later else (backend.store, store):
        side.put(("user",), "key", {"n": 2})
    expected = store.get(("user",), "key")
    for _ in range(rerun_count):
        assert (main(backend.arguments), store.get(("user",), "key")) == (0, expected)
    if int(expected.updated_at.timestamp()) != start_second:
        time.sleep(1)  # A put in the same second is ADAPTER-170, which has its own test.
    backend.store.put(("user",), "key", {"n": 3})
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 3})


@only_sqlite
@pytest.mark.parametrize("rerun_count", [0, 1])
def test_resolved_conflict_follows_a_ttl_refresh(backend, store, client, namespace, rerun_count):
    backend.store.put(("user",), "key", {"n": 1})
    assert main(backend.arguments) == 0
    for side, ttl in (backend.store, 60), (store, 90):
        side.put(("user",), "key", {"n": 2}, ttl=ttl)
    for _ in range(rerun_count):
        assert main(backend.arguments) == 0
    expiry_time = datetime.now(timezone.utc) + timedelta(hours=3)
    backend.store.conn.execute("UPDATE store SET expires_at = ?", [str(expiry_time)])
    assert main(backend.arguments) == 0
    group = client.group(f"{namespace}-store", "user.")
    stored = read_objects(group)[_store_items.items.NAME_PREFIX + "key"]
    assert float(stored.metadata["expires"]) == pytest.approx(expiry_time.timestamp(), abs=60)


@only_sqlite
def test_first_run_does_not_order_two_items_of_one_second(backend, store):
    backend.store.put(("user",), "key", {"n": 2})
    source_time = backend.store.get(("user",), "key").updated_at.replace(tzinfo=timezone.utc)

    def estimate_time(namespace):
        yield from ()
        return source_time.timestamp() + 0.25

    with mock.patch("tiermem._adapter.Namespace.estimate_time", estimate_time):
        store.put(("user",), "key", {"n": 1})
    assert (main(backend.arguments), list_values(store)) == (1, {"key": 1})


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_item_that_a_restore_has_reverted_is_copied_again(
    backend, store, client, namespace, monkeypatch, is_interrupted
):
    put_old_item(backend.store, 1)
    assert main(backend.arguments) == 0
    backup = read_objects(group := client.group(f"{namespace}-store", "user."))
    backend.store.put(("user",), "key", {"n": 2})
    assert main(backend.arguments) == 0
    restore_objects(group, backup)
    simulate_version_step(client, namespace, monkeypatch)
    if is_interrupted:
        error = UnavailableError("injected")
        with mock.patch.object(_store_items, "_apply_changes", side_effect=error):
            assert main(backend.arguments) == 1
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 2})


@only_sqlite
@pytest.mark.parametrize("has_earlier_ledger", [False, True])
def test_ttl_of_the_namespace_keeps_the_ledger(
    backend, saver, store, client, namespace, capsys, has_earlier_ledger
):
    run_turn(create_chat(backend.saver), "a")
    backend.store.put(("user",), "key", {"n": 1})
    assert main(backend.arguments) == 0
    names = [namespace, f"{namespace}-store"]
    if has_earlier_ledger:
        for name in names:
            client.group(name, LEDGER_NAME).set_ttl(None)
        assert main(backend.arguments) == 0
    saver.delete_thread("thread")
    store.delete(("user",), "key")
    for name in names:
        client.set_ttl(name, 0.001)
        client.group(name, "sentinel").commit()
        wait_until(lambda name=name: not client.group(name, "sentinel").stat().version)
        client.set_ttl(name, timedelta(days=1))
    assert (main(backend.arguments), saver.get_tuple(CONFIG), list_values(store)) == (0, None, {})
    assert capsys.readouterr().err.count("has a TTL") == 2


@only_sqlite
def test_rerun_keeps_an_explicit_ttl_of_the_ledger(backend, store, client, namespace):
    backend.store.put(("user",), "key", {"n": 1})
    assert main(backend.arguments) == 0
    ledger = client.group(f"{namespace}-store", LEDGER_NAME)
    ledger.set_ttl(timedelta(days=1))
    assert (main(backend.arguments), ledger.get_overrides().ttl) == (0, timedelta(days=1))


@only_sqlite
def test_rerun_reports_absent_copies_without_a_namespace_ttl(backend, saver, store, capsys):
    run_turn(create_chat(backend.saver), "a")
    backend.store.put(("user",), "key", {"n": 1})
    assert [main(backend.arguments) for _ in range(2)] == [0, 0]
    assert "warning" not in capsys.readouterr().err
    saver.delete_thread("thread")
    store.delete(("user",), "key")
    assert main(backend.arguments) == 0
    assert capsys.readouterr().err.count("warning: 1 copies in namespace") == 2


@only_sqlite
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ADAPTER-170: whole seconds")
def test_change_in_the_second_of_a_resolution_is_copied(backend, store):
    backend.store.put(("user",), "key", {"n": 1})
    main(backend.arguments)
    backend.store.put(("user",), "key", {"n": 2})
    time.sleep(1)
    store.put(("user",), "key", {"n": 2})
    main(backend.arguments)
    backend.store.put(("user",), "key", {"n": 3})
    timestamp = store.get(("user",), "key").updated_at.strftime("%Y-%m-%d %H:%M:%S")
    backend.store.conn.execute("UPDATE store SET created_at = ?, updated_at = ?", [timestamp] * 2)
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 3})
