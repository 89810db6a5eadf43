"""The latest checkpoint of a thread of format 1 or 2, which has no epochs."""

import pytest
from chat_graphs import create_chat, read_questions, run_turn
from test_langgraph_runs import shift_clock
from test_langgraph_saver import create_config, get_values, put_values

from tiermem import ConflictError, InvalidArgumentError, NameRange, Put, RangeRead
from tiermem.langgraph import TiermemSaver, _layout


def downgrade_thread(group, pointer_config=None, *, is_imported=True):
    """Rewrite a thread in format 2 with a pointer, or else in format 1.

    An import gives all objects one version. Otherwise the records keep their order of commits.
    """
    format_byte = b"\2" if pointer_config else b"\1"
    records = group.read(ranges=[RangeRead(_layout.RECORDS)]).ranges[0].objects
    puts = {}
    for stored in sorted(records, key=lambda stored: stored.version):
        metadata = {k: v for k, v in stored.metadata.items() if k != _layout.EPOCH_KEY}
        puts[stored.name] = Put(format_byte + stored.data[1:], metadata=metadata)
    if pointer_config:
        puts["h//"] = _layout.encode_marker({"id": get_checkpoint_id(pointer_config)})
    group.commit(delete_ranges=[NameRange(_layout.POINTERS)])
    for batch in [puts] if is_imported else [{name: put} for name, put in puts.items()]:
        group.commit(batch)


def get_checkpoint_id(config):
    return config["configurable"]["checkpoint_id"]


def check_refusals(saver, group, candidates):
    """Every call that depends on the latest checkpoint must name the `candidates`."""
    version = group.stat().version
    for call in (
        lambda: saver.get_tuple(create_config()),
        lambda: next(saver.list(create_config())),
        lambda: next(saver.list({"configurable": {"thread_id": "thread"}})),
        lambda: saver.get_delta_channel_history(config=create_config(), channels=["messages"]),
        lambda: saver.prune(["thread"]),
        lambda: saver.copy_thread("thread", "copy"),
    ):
        with pytest.raises(ConflictError, match="is the latest") as raised:
            call()
        assert all(get_checkpoint_id(config) in str(raised.value) for config in candidates)
    assert group.stat().version == version
    listed = [saved.config for saved in saver.list(None)]
    assert all(saver.get_tuple(config).config in listed for config in candidates)


@pytest.mark.parametrize("is_imported", [False, True])
@pytest.mark.parametrize("is_descendant", [False, True])
def test_direct_put_beside_the_last_run(client, namespace, is_descendant, is_imported):
    saver, group = TiermemSaver(client, namespace=namespace), client.group(namespace, "thread")
    root = put_values(saver, create_config(), {"writer": "root"})
    run = put_values(saver, root, {"writer": "run"})
    parent = put_values(saver, run if is_descendant else root, {"writer": "first put"})
    direct = put_values(saver, parent, {"writer": "put"})
    downgrade_thread(group, run, is_imported=is_imported)
    saver = TiermemSaver(client, namespace=namespace)
    expected = {"writer": "put" if is_descendant else "run"}
    if is_imported and not is_descendant:
        check_refusals(saver, group, [run, direct])
        with pytest.raises(InvalidArgumentError, match=get_checkpoint_id(run)):
            saver.set_latest_checkpoint(root)
        for _ in range(2):
            saver.set_latest_checkpoint(run)
    assert get_values(saver, create_config()) == expected
    assert next(saver.list(create_config())).checkpoint["channel_values"] == expected
    saver.prune(["thread"])
    assert get_values(saver, create_config()) == expected


def write_skewed_thread(client, namespace, *, is_fork, is_imported):
    """Store the turns a, b and c in format 1, c with a slow clock. Return the ends of b and c."""
    graph, ends = create_chat(TiermemSaver(client, namespace=namespace)), []
    for text, offset_seconds in [("a", 0), ("b", 600), ("c", 300)]:
        with shift_clock(offset_seconds):
            run_turn(graph, text, ends[0] if is_fork and text == "c" else None)
        ends.append(graph.get_state(create_config()).config)
    downgrade_thread(client.group(namespace, "thread"), is_imported=is_imported)
    return ends[1:]


@pytest.mark.parametrize("chosen_index", [0, 1])
@pytest.mark.parametrize("is_fork", [False, True])
@pytest.mark.parametrize("is_imported", [False, True])
def test_turn_of_a_slow_clock_is_not_hidden(client, namespace, is_fork, is_imported, chosen_index):
    ends = write_skewed_thread(client, namespace, is_fork=is_fork, is_imported=is_imported)
    graph = create_chat(saver := TiermemSaver(client, namespace=namespace))
    check_refusals(saver, client.group(namespace, "thread"), ends)
    with pytest.raises(ConflictError, match="is the latest"):
        saver.delete_for_runs(["a"])
    saver.set_latest_checkpoint(ends[chosen_index])
    expected = ["ab", "ac" if is_fork else "abc"][chosen_index]
    assert read_questions(graph) == expected
    run_turn(graph, "d")
    saver.prune(["thread"])
    assert read_questions(graph) == expected + "d"
