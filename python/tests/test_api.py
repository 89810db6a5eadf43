"""The features of the blocking client, against a real cluster."""

import io
import random
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest
from cluster import REPOSITORY

import tiermem
from tiermem import Client, Group, NameRange, ObjectRead, Put, RangeRead, TraceRead


def list_names(group: Group) -> list[str]:
    return [item.name for item in group.read(ranges=[RangeRead()]).ranges[0].objects]


def test_introductory_example(client: Client) -> None:
    client.delete_namespace("bela")  # The examples of the manual use it too.
    group = client.group("bela", "trip-planning")
    result = group.commit(
        puts={"state": b"Lisbon", "photo": tiermem.Put(b"\x89PNG", kind="blob")},
        appends={"tool-calls": [b"record 1", b"record 2"]},
        deletes=["draft"],
        if_version=0,
    )

    snapshot = group.read(["state", "photo", "draft"], traces={"tool-calls": 10})
    assert snapshot.version == result.version > 0
    assert {name: (item.kind, item.data) for name, item in snapshot.objects.items()} == {
        "state": ("state", b"Lisbon"),
        "photo": ("blob", b"\x89PNG"),
    }
    assert snapshot.traces["tool-calls"].records == [b"record 1", b"record 2"]
    assert snapshot.traces["tool-calls"].first_offset == 0

    assert group.stat().tier in ("dram", "nvme")
    group.move("archive")
    assert group.stat().tier == "archive"
    assert list(client.list_groups("bela", prefix="trip")) == ["trip-planning"]
    group.delete()
    assert group.read(["state"]).version == 0
    assert list(client.list_groups("bela")) == []
    client.delete_namespace("bela")


def test_readme_returns_from_the_archive(group: Group) -> None:
    path = REPOSITORY / "README.md"
    with path.open("rb") as file:
        version = group.commit({"README.md": file}).version
    group.move("archive")
    stat = group.stat()
    assert (stat.tier, stat.version, stat.cold_bytes) == ("archive", version, path.stat().st_size)
    assert group.get("README.md") == path.read_bytes()


def test_absent_group(group: Group) -> None:
    assert group.read(["a"], {"t": None}) == tiermem.Snapshot(0, None, {}, [], {})
    assert (group.stat().version, group.stat().tier, group.get("a")) == (0, None, None)
    group.delete()
    with pytest.raises(tiermem.NotFoundError):
        group.move("archive")
    with pytest.raises(tiermem.NotFoundError, match="'a'"):
        group.open("a")


def test_conditions_reject_the_whole_commit(group: Group) -> None:
    version = group.commit({"a": b"1"}, {"t": [b"x"]}).version
    with pytest.raises(tiermem.ConflictError):
        group.commit({"b": b"2"}, if_version=0)
    with pytest.raises(tiermem.ConflictError):
        group.commit({"b": b"2"}, if_object_versions={"a": 0})
    with pytest.raises(tiermem.ConflictError):
        group.commit({"b": b"2"}, if_trace_lengths={"t": 2})
    assert list_names(group) == ["a", "t"]
    group.commit(
        {"b": b"2"},
        if_version=version,
        if_object_versions={"a": version, "b": 0},
        if_trace_lengths={"t": 1},
    )
    assert group.get("b") == b"2"


def test_put_if_absent_skips(group: Group) -> None:
    group.commit({"a": b"old"})
    result = group.commit({"b": Put(b"new", if_absent=True), "a": Put(b"new", if_absent=True)})
    assert (result.skipped, group.get("a"), group.get("b")) == (["a"], b"old", b"new")


def test_range_reads_and_deletes(group: Group) -> None:
    group.commit({name: name.encode() for name in ["a", "m/1", "m/2", "m/3", "z"]})
    first = group.read(ranges=[RangeRead("m/", reverse=True, limit=2)]).ranges[0]
    assert [item.data for item in first.objects] == [b"m/3", b"m/2"]
    second_page = RangeRead("m/", reverse=True, limit=2, cursor=first.next_cursor)
    bounded = RangeRead(start="m/3", end="z", metadata_only=True)
    second, described = group.read(ranges=[second_page, bounded]).ranges
    assert ([item.name for item in second.objects], second.next_cursor) == (["m/1"], None)
    assert [(item.name, item.size, item.data) for item in described.objects] == [("m/3", 3, b"")]

    group.commit(delete_ranges=[NameRange(prefix="m/", start="m/2")])
    assert list_names(group) == ["a", "m/1", "z"]
    group.commit({"new": b""}, delete_group=True)
    assert list_names(group) == ["new"]


def test_byte_ranges_and_metadata(group: Group) -> None:
    value = Put(bytearray(b"0123456789"), "vector", metadata={"model": "é"})
    group.commit({"a": value, "b": memoryview(b"abc")})
    objects = group.read([ObjectRead("a", 7, 99), ObjectRead("b", metadata_only=True)]).objects
    assert (objects["a"].data, objects["a"].size, objects["a"].kind) == (b"789", 10, "vector")
    assert objects["a"].metadata == {"model": "é"}
    assert (objects["b"].data, objects["b"].size) == (b"", 3)


@pytest.mark.parametrize(
    ("selection", "first_offset", "expected"),
    [(None, 0, b"01234"), (2, 3, b"34"), (TraceRead(1, 2), 1, b"12"), (TraceRead(4), 4, b"4")],
)
def test_trace_reads(
    group: Group, selection: int | TraceRead | None, first_offset: int, expected: bytes
) -> None:
    group.commit(appends={"t": [b"0", b"1"]})
    assert group.commit(appends={"t": [b"2", b"3", b"4"]}).first_offsets == {"t": 2}
    trace = group.read(traces={"t": selection}).traces["t"]
    assert (trace.length, trace.first_offset, b"".join(trace.records)) == (
        5,
        first_offset,
        expected,
    )


def test_import_keeps_its_age_until_a_touch(client: Client, namespace: str) -> None:
    by_time, by_age = client.group(namespace, "time"), client.group(namespace, "age")
    age = timedelta(days=30)
    by_time.commit({"a": b"1"}, last_access_time=datetime.now(timezone.utc) - age)
    by_age.commit({"a": b"1"}, idle_time=age)
    for group in (by_time, by_age):
        assert group.get("a", touch=False) == b"1"
        assert group.stat().idle_time.total_seconds() == pytest.approx(
            age.total_seconds(), rel=0.01
        )
        group.get("a")
        assert group.stat().idle_time < timedelta(days=1)


def test_listings_span_pages_and_shards(client: Client, namespace: str) -> None:
    names = [f"{index:04}" for index in range(1010)]
    for name in names:
        client.group(namespace, name).commit({"a": b""})
    others = [f"{namespace}/{index:02}" for index in range(20)]
    for other in others:
        client.group(other, "group").commit({"a": b""})
    assert list(client.list_groups(namespace)) == names
    assert list(client.list_groups(namespace, prefix="100")) == names[1000:]
    assert list(client.list_namespaces(prefix=namespace)) == [namespace, *others]
    client.delete_namespace(namespace)
    assert list(client.list_groups(namespace)) == []
    assert list(client.list_namespaces(prefix=namespace)) == others


def test_files_stream_in_both_directions(group: Group, tmp_path: Path) -> None:
    data = random.Random(1).randbytes(5_000_001)
    group.commit({"a": io.BytesIO(data), "empty": io.BytesIO(), "b": io.BytesIO(b"x\ny\n")})
    with (tmp_path / "a").open("wb") as file:
        description = group.download("a", file)
    assert (description.kind, description.size) == ("blob", len(data))
    assert (tmp_path / "a").read_bytes() == data
    with group.open("a", offset=10, length=3_000_000) as reader:
        group.commit({"a": b"overwritten"})
        assert reader.read(5) + reader.read(2_000_000) + reader.read() == data[10:3_000_010]
    assert list(group.open("b")) == [b"x\n", b"y\n"]
    assert group.open("empty").read() == b""


def test_failing_source_leaves_the_group_unchanged(group: Group) -> None:
    class FailingFile(io.BytesIO):
        def read(self, size: int | None = -1, /) -> bytes:
            if self.tell() > 2_000_000:
                raise OSError("injected failure")
            return super().read(size)

    version = group.commit({"a": b"old"}).version
    with pytest.raises(OSError, match="injected failure"):
        group.commit({"a": FailingFile(bytes(9_000_000)), "b": b"new"})
    assert (group.stat().version, group.get("a")) == (version, b"old")


def test_request_id_counts_for_one_group_or_namespace(client: Client, namespace: str) -> None:
    request_id = client.create_request_id()
    for name in ("first", "second"):
        client.group(namespace, name).commit({"a": b"1"}, request_id=request_id)
    assert list(client.list_groups(namespace)) == ["first", "second"]
    client.delete_namespace(namespace, request_id=request_id)
    client.group(namespace, "later").commit({"a": b"1"})
    client.delete_namespace(namespace, request_id=request_id)
    assert list(client.list_groups(namespace)) == ["later"]


def test_request_id_applies_once(client: Client, group: Group) -> None:
    request_id = client.create_request_id()
    first = group.commit(appends={"t": [b"x"]}, request_id=request_id)
    assert group.commit(appends={"t": [b"x"]}, request_id=request_id) == first
    group.commit(appends={"t": [b"x"]})
    assert group.read(traces={"t": None}).traces["t"].records == [b"x", b"x"]
