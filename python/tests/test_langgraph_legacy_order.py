"""The latest checkpoint of a thread of format 2 whose object versions an import has made equal."""

import pytest
from test_langgraph_saver import create_config, get_values, put_values

from tiermem import NameRange, Put, RangeRead
from tiermem.langgraph import TiermemSaver, _layout


@pytest.mark.parametrize("is_descendant", [False, True])
def test_direct_put_after_the_last_run(client, namespace, caplog, is_descendant):
    saver, group = TiermemSaver(client, namespace=namespace), client.group(namespace, "thread")
    root = put_values(saver, create_config(), {"writer": "root"})
    run = put_values(saver, root, {"writer": "run"})
    parent = put_values(saver, run if is_descendant else root, {"writer": "first put"})
    put_values(saver, parent, {"writer": "put"})
    records = group.read(ranges=[RangeRead(_layout.RECORDS)]).ranges[0].objects
    puts = {stored.name: Put(stored.data, metadata=stored.metadata) for stored in records}
    pointer = _layout.encode_marker({"id": run["configurable"]["checkpoint_id"]})
    group.commit(puts | {"h//": pointer}, delete_ranges=[NameRange()])
    saver = TiermemSaver(client, namespace=namespace)
    expected = {"writer": "put" if is_descendant else "run"}
    assert get_values(saver, create_config()) == expected
    assert ("order is unknown" in caplog.text) != is_descendant
    assert next(saver.list(create_config())).checkpoint["channel_values"] == expected
    saver.prune(["thread"])
    assert get_values(saver, create_config()) == expected
