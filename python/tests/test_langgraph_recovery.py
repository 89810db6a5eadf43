"""The checkpointer after a restore of the cluster, and after an interrupted deletion of a run."""

import itertools
from unittest import mock

import pytest
from chat_graphs import CONFIG, create_chat, read_questions, run_turn
from test_langgraph_runs import create_saver
from test_langgraph_saver import create_config, put_values

from tiermem import (
    TAG_PREFIX,
    NameRange,
    OutcomeUnknownError,
    Put,
    QuotaExceededError,
    RangeRead,
    UnavailableError,
    _group,
)
from tiermem.langgraph import _maintenance

__all__ = ["create_saver"]


def read_objects(group):
    return {s.name: s for s in group.read(ranges=[RangeRead(limit=10_000)]).ranges[0].objects}


def restore_objects(group, backup):
    """Like a restore, keep the versions of the objects that have not changed since `backup`."""
    current = read_objects(group)
    puts = {n: Put(s.data, metadata=s.metadata) for n, s in backup.items() if current.get(n) != s}
    group.commit(puts, deletes=list(current.keys() - backup.keys()))


@pytest.mark.parametrize("other_turns", ["", "o"])
def test_run_after_a_restore_uses_no_lost_item(create_saver, client, namespace, other_turns):
    stale, group = create_chat(create_saver()), client.group(namespace, "thread")
    run_turn(stale, "a")
    config, backup = stale.get_state(CONFIG).config, read_objects(group)
    run_turn(stale, "x")
    stale.get_state(config)
    restore_objects(group, backup)
    for text in other_turns:
        run_turn(create_chat(create_saver()), text)
    messages = run_turn(stale, "b")["messages"]
    assert "x" not in [message.content for message in messages]
    assert read_questions(create_chat(create_saver())) == f"a{other_turns}b"


@pytest.mark.parametrize("is_writer", [False, True])
@pytest.mark.parametrize("lost_count", [1, 70])
def test_put_after_a_restore_uses_no_lost_item(
    create_saver, client, namespace, lost_count, is_writer
):
    writer, group = create_saver(), client.group(namespace, "thread")
    stale, items = writer if is_writer else create_saver(), ["first" * 1000, "second"]
    config = latest = put_values(writer, create_config(), {"items": items})
    backup = read_objects(group)
    for count in range(1, lost_count + 1):
        latest = put_values(writer, latest, {"items": [*items, *map(str, range(count))]})
    stale.get_tuple(config)
    restore_objects(group, backup)
    config = put_values(stale, config, {"items": [*items, "next"]})
    values = create_saver().get_tuple(config).checkpoint["channel_values"]
    assert values == {"items": [*items, "next"]}


@pytest.mark.parametrize("has_tags", [False, True])
def test_repeated_deletion_of_a_run_leaves_none_of_its_data(
    create_saver, client, namespace, monkeypatch, has_tags
):
    monkeypatch.setattr(_maintenance, "MAX_COUNT", 2)
    saver, commit = create_saver(), _group.commit
    for commit_count in itertools.count(1):
        name = str(commit_count)
        group = client.group(namespace, name)
        kept = put_values(saver, create_config(name), {"items": ["a", "b"]}, run_id="kept")
        put_values(saver, kept, {"items": ["a", "b", "secret"], "text": "secret" * 99}, run_id=name)
        if not has_tags:
            group.commit(delete_ranges=[NameRange(TAG_PREFIX), NameRange("h/")])
        effects = [mock.DEFAULT] * commit_count + [UnavailableError("injected")]
        with mock.patch.object(_group, "commit", wraps=commit, side_effect=effects):
            try:
                saver.delete_for_runs([name])
                break
            except UnavailableError:
                pass
        saver.delete_for_runs([name])
        objects = read_objects(group)
        assert [s.name for s in objects.values() if b"secret" in s.data] == []
        assert sum(key.startswith(f"{TAG_PREFIX}run/") for key in objects) == 1
        latest = create_saver().get_tuple(create_config(name))
        assert latest.checkpoint["channel_values"] == {"items": ["a", "b"]}
    assert commit_count > 6


def test_deletion_that_could_not_be_resumed_is_refused(create_saver, client, namespace):
    saver, group, commit = create_saver(), client.group(namespace, "thread"), _group.commit
    put_values(saver, create_config(), {"text": "secret" * 99}, run_id="run")
    group.commit(delete_ranges=[NameRange(TAG_PREFIX), NameRange("h/")])
    expected = read_objects(group)

    def refuse_puts(target, puts, **options):
        if puts:
            raise QuotaExceededError("injected")
        return commit(target, puts, **options)

    with mock.patch.object(_group, "commit", refuse_puts):
        with mock.patch.object(_maintenance, "MAX_COUNT", 2), pytest.raises(QuotaExceededError):
            saver.delete_for_runs(["run"])
        assert read_objects(group) == expected
        saver.delete_for_runs(["run"])
    assert read_objects(group) == {}


@pytest.mark.parametrize("kind", ["value", "transcript"])
@pytest.mark.parametrize("interrupted_call", ["delete_for_runs", "copy_thread"])
def test_deletion_of_a_run_leaves_none_of_its_data_in_a_copy(
    create_saver, client, namespace, monkeypatch, interrupted_call, kind
):
    monkeypatch.setattr(_maintenance, "MAX_COUNT", 3)
    saver, commit = create_saver(), _group.commit
    for commit_count in itertools.count(1):
        name, copy_name = str(commit_count), f"copy{commit_count}"
        if kind == "value":
            kept = put_values(saver, create_config(name), {"text": "a" * 999}, run_id="a")
            put_values(saver, kept, dict.fromkeys("xyz", "secret" * 99), run_id="secret")
        else:
            for text in ("a", "secret"):
                run_turn(create_chat(saver, kind), text, thread_id=name)
        effects = [mock.DEFAULT] * commit_count + [UnavailableError("injected")]
        arguments = (name, copy_name) if interrupted_call == "copy_thread" else (["secret"],)
        error_type = OutcomeUnknownError if interrupted_call == "copy_thread" else UnavailableError
        with mock.patch.object(_group, "commit", wraps=commit, side_effect=effects):
            try:
                getattr(saver, interrupted_call)(*arguments)
                break
            except error_type:
                pass
        if interrupted_call == "delete_for_runs":
            saver.copy_thread(name, copy_name)
        saver.delete_for_runs(["secret"])
        objects = read_objects(client.group(namespace, copy_name))
        assert [s.name for s in objects.values() if b"secret" in s.data] == []
        if interrupted_call == "copy_thread":
            saver.copy_thread(name, copy_name)
        if kind == "value":
            latest = create_saver().get_tuple(create_config(copy_name))
            assert latest.checkpoint["channel_values"] == {"text": "a" * 999}
        else:
            assert read_questions(create_chat(create_saver(), kind), copy_name) == "a"
    assert commit_count > 2
