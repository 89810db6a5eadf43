"""Reruns of a migration after the cluster has dropped writes without a trace in the entries."""

from unittest import mock

import pytest
from chat_graphs import create_chat, read_questions, run_turn
from test_langgraph_migration import backend
from test_langgraph_migration_ledger import (
    LEDGER_NAME,
    delete_ledgers,
    put_future_item,
    put_old_item,
    simulate_exceeded_quota,
)
from test_langgraph_migration_reruns import list_values, only_sqlite, saver, store
from test_langgraph_recovery import read_objects, restore_objects

from tiermem import NameRange, _group
from tiermem.langgraph import TiermemStore
from tiermem.langgraph.migration.__main__ import main

__all__ = ["backend", "saver", "store"]

pytestmark = only_sqlite

LOSS_STEP, RESTORE_STEP = 2**32, 2**40


def raise_versions(step, group_prefix):
    """Simulate a shard with the groups `group_prefix` that has skipped `step` versions."""
    commit = _group.Group.commit

    def commit_with_step(group, *arguments, **options):
        version = commit(group, *arguments, **options).version
        is_raised = version and group.name.startswith(group_prefix)
        return mock.Mock(version=version + step if is_raised else version)

    return mock.patch.object(_group.Group, "commit", commit_with_step)


def test_copy_that_a_loss_in_another_shard_has_dropped_is_a_failure(
    backend, saver, store, client, namespace, capsys
):
    for name in ("deleted", "lost"):
        run_turn(create_chat(backend.saver), "a", thread_id=name)
        backend.store.put((name,), name, {"n": 1})
    assert main(backend.arguments) == 0
    for name in ("deleted", "lost"):
        saver.delete_thread(name)
        store.delete((name,), name)
    with raise_versions(LOSS_STEP, "lost"):
        assert main(backend.arguments) == 1
    lines = capsys.readouterr().err.splitlines()
    names = [line.split(": ")[1] for line in lines if line.startswith("error")]
    assert names == ["thread 'lost'", "store namespace 'lost'"]
    assert list(client.list_groups(namespace)) == [LEDGER_NAME]


def test_item_that_a_loss_has_reverted_is_copied_again(backend, store, client, namespace):
    put_old_item(backend.store, 1)
    assert main(backend.arguments) == 0
    objects = read_objects(group := client.group(f"{namespace}-store", "user."))
    backend.store.put(("user",), "key", {"n": 2})
    assert main(backend.arguments) == 0
    restore_objects(group, objects)
    with raise_versions(LOSS_STEP, "user."):
        assert (main(backend.arguments), list_values(store)) == (0, {"key": 2})


@pytest.mark.parametrize(
    ("step", "group_prefix"),
    [(RESTORE_STEP, ""), (LOSS_STEP, LEDGER_NAME), (LOSS_STEP, "user.")],
)
def test_deleted_item_is_named_although_no_entry_remains(
    backend, client, namespace, capsys, step, group_prefix
):
    backend.store.put(("user",), "deleted", {"n": 1})
    assert main(backend.arguments) == 0
    backend.store.delete(("user",), "deleted")
    client.group(f"{namespace}-store", LEDGER_NAME).commit(delete_ranges=[NameRange("m/")])
    with raise_versions(step, group_prefix):
        assert main(backend.arguments) == 1
    assert "the source lacks the items ['deleted']" in capsys.readouterr().err


def test_pruned_source_without_a_copied_checkpoint_is_refused(backend, saver, capsys):
    run_turn(source := create_chat(backend.saver), "a")
    assert main(backend.arguments) == 0
    run_turn(source, "b")
    latest_id = "(SELECT max(checkpoint_id) FROM checkpoints)"
    for table in ("writes", "checkpoints"):
        backend.saver.conn.execute(f"DELETE FROM {table} WHERE checkpoint_id < {latest_id}")
    backend.saver.conn.commit()
    assert (main(backend.arguments), read_questions(create_chat(saver))) == (1, "a")
    assert "delete it there to replace it" in capsys.readouterr().err
    saver.delete_thread("thread")
    assert (main(backend.arguments), read_questions(create_chat(saver))) == (0, "ab")


def test_thread_whose_deletion_a_loss_has_reverted_is_a_failure(backend, client, namespace, capsys):
    for name in ("kept", "deleted"):
        run_turn(create_chat(backend.saver), "a", thread_id=name)
    assert main(backend.arguments) == 0
    objects = read_objects(group := client.group(namespace, "deleted"))
    backend.saver.delete_thread("deleted")
    assert main(backend.arguments) == 0
    restore_objects(group, objects)
    with raise_versions(LOSS_STEP, "deleted"):
        assert main(backend.arguments) == 1
    assert "error: thread 'deleted': the source lacks it" in capsys.readouterr().err


def test_absent_thread_is_a_failure_over_the_quota(backend, saver, capsys):
    run_turn(create_chat(backend.saver), "a")
    assert main(backend.arguments) == 0
    saver.delete_thread("thread")
    with simulate_exceeded_quota():
        assert main(backend.arguments) == 1
    assert "thread 'thread': QuotaExceededError: the check" in capsys.readouterr().err
    assert main(backend.arguments) == 0


def test_lost_item_is_a_failure_over_the_quota(backend, store, capsys):
    for key in ("kept", "lost"):
        backend.store.put(("user",), key, {"n": 1})
    assert main(backend.arguments) == 0
    store.delete(("user",), "lost")
    with raise_versions(LOSS_STEP, "user."), simulate_exceeded_quota():
        assert main(backend.arguments) == 1
    assert "may have dropped the items ['lost']" in capsys.readouterr().err


@pytest.mark.parametrize("put_item", [put_old_item, put_future_item])
@pytest.mark.parametrize("fault", ["no entry", "restore", "restore, unchanged source"])
def test_clocks_do_not_order_changes_without_a_valid_entry(
    backend, store, client, namespace, capsys, put_item, fault
):
    put_item(backend.store, 1)
    assert main(backend.arguments) == 0
    store.put(("user",), "key", {"n": 2})
    if fault != "restore, unchanged source":
        put_item(backend.store, 3)
    if fault == "no entry":
        delete_ledgers(client, namespace)
    with raise_versions(0 if fault == "no entry" else RESTORE_STEP, ""):
        assert (main(backend.arguments), list_values(store)) == (1, {"key": 2})
        assert "['key'] may have changed both" in capsys.readouterr().err
        put_item(backend.store, 2)
        assert (main(backend.arguments), list_values(store)) == (0, {"key": 2})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ADAPTER-139: no trace of the loss")
def test_copy_that_a_repair_of_version_5_has_dropped_is_a_failure(backend, client, namespace):
    """Such a repair skips no versions, so the group only returns to an earlier state."""
    backend.store.put(("user",), "kept", {"n": 1})
    main(backend.arguments)
    objects = read_objects(group := client.group(f"{namespace}-store", "user."))
    backend.store.put(("user",), "lost", {"n": 1})
    main(backend.arguments)
    restore_objects(group, objects)
    assert main(backend.arguments) == 1 or group.get("i/lost") is not None


def test_oversized_item_stops_no_other_item(backend, store, capsys):
    keys = ["a", "b" * 1100, "c"]
    for key in keys:
        backend.store.put(("user",), key, {"n": 1})
    for _ in range(2):
        assert (main(backend.arguments), list_values(store)) == (1, {"a": 1, "c": 1})
        assert keys[1] in capsys.readouterr().err


@pytest.mark.parametrize("ttl", [None, 60])
@pytest.mark.parametrize("fault", ["no entry", "restore"])
def test_put_with_an_equal_value_stays_without_a_valid_entry(
    backend, client, namespace, capsys, fault, ttl
):
    index = {"dims": 2, "embed": lambda texts: [[1.0, 0.0] for _ in texts]}
    indexed_store = TiermemStore(client, namespace=f"{namespace}-store", index=index)
    group = client.group(f"{namespace}-store", "user.")
    put_old_item(backend.store, 1)
    backend.store.put(("user",), "other", {"n": 1})
    assert main(backend.arguments) == 0
    indexed_store.put(("user",), "key", {"n": 1}, ttl=ttl)
    expected = group.get("i/key")
    if fault == "no entry":
        delete_ledgers(client, namespace)
    with raise_versions(0 if fault == "no entry" else RESTORE_STEP, ""):
        for _ in range(2):
            # With `ttl`, the item could also be an outdated copy that expires too early.
            assert (main(backend.arguments), group.get("i/key")) == (1 if ttl else 0, expected)
            assert ("['key'] may have changed both" in capsys.readouterr().err) == bool(ttl)
        backend.store.delete(("user",), "key")
        main(backend.arguments)
    assert group.get("i/key") == expected
