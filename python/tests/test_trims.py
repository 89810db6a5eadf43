"""Trims of traces and the parts of a group, against a real cluster."""

import pytest
from cluster import wait_until

import tiermem


def test_trim_keeps_offsets(group: tiermem.Group) -> None:
    group.commit(appends={"log": [b"0", b"1", b"2", b"3"]}, trim_before={"log": 1})
    result = group.commit(appends={"log": [b"4"]}, trim_to_last={"log": 2})
    assert result.first_offsets == {"log": 4}
    snapshot = group.read(["log"], traces={"log": tiermem.TraceRead(offset=1)})
    trace = snapshot.traces["log"]
    assert (trace.start_offset, trace.first_offset, trace.length) == (3, 3, 5)
    assert trace.records == [b"3", b"4"]
    assert (snapshot.objects["log"].trace_start_offset, snapshot.objects["log"].size) == (3, 2)
    result = group.commit(appends={"copy": trace.records}, initial_offsets={"copy": 3})
    assert result.first_offsets == {"copy": 3}
    with pytest.raises(tiermem.InvalidArgumentError, match=r"trim_before\['log'\] is -1"):
        group.commit(trim_before={"log": -1})


def test_explain_lists_the_part_that_a_pin_has_moved(group: tiermem.Group) -> None:
    group.commit(puts={"state": bytes(10), "video": bytes(1000)})
    group.set_target("archive", object_name="video")
    wait_until(lambda: group.stat().cold_bytes == 1000)
    state, video = group.explain().parts
    assert (state.tier, state.reason, state.size) == ("nvme", "recently_written", 10)
    assert video == tiermem.Part("archive", "pinned", 1000, None)


def test_created_version_reveals_a_replaced_trace(group: tiermem.Group) -> None:
    def read_created_version() -> int:
        return group.read(traces={"log": tiermem.TraceRead(offset=1)}).traces["log"].created_version

    expected = group.commit(appends={"log": [b"a", b"b"]}).version
    group.commit(appends={"log": [b"c"]}, trim_to_last={"log": 1})
    assert read_created_version() == expected
    group.commit(deletes=["log"])
    expected = group.commit(appends={"log": [b"d", b"e"]}).version
    assert read_created_version() == expected
