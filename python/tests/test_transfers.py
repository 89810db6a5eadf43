"""Downloads into unusual files, forks during uploads, and the data commands under faults."""

import asyncio
import io
import json
import os
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest import mock

import pytest
from cluster import REPOSITORY, run_cluster, run_command

import tiermem
from tiermem import _group
from tiermem._operation import run_blocking


@contextmanager
def start_command(endpoints, *arguments):
    command = [os.environ["TIERMEM_BINARY"], *map(str, arguments), "--endpoints", endpoints]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def test_running_commit_holds_no_python_object(cluster, namespace):
    """A native thread that releases one holds a lock, which a forked child inherits."""
    value, reference_counts = os.urandom(1 << 20), []

    class Source:
        def read(self, size):
            reference_counts.append(sys.getrefcount(value))
            return b""

    group = tiermem.Client(cluster.endpoints, timeout=60).group(namespace, "group")
    for size in (100, 1 << 20):
        value = os.urandom(size)
        group.commit({"a": Source(), "b": value})
    assert reference_counts[0] == reference_counts[1]


def test_retry_may_iterate_over_a_set_in_another_order(client, group):
    class ReversedSet(set):
        def __iter__(self):
            return reversed(list(super().__iter__()))

    request_id, names = client.create_request_id(), list("abcdefgh")
    results = [
        group.commit(appends={"log": [b"record"]}, deletes=set_type(names), request_id=request_id)
        for set_type in (set, ReversedSet)
    ]
    assert results[0] == results[1]


def test_retry_may_pass_a_file_in_place_of_bytes(client, group):
    request_id = client.create_request_id()
    results = [
        group.commit(
            {"a": tiermem.Put(value_type(b"first"), "blob"), "b": b"second"}, request_id=request_id
        )
        for value_type in (bytes, io.BytesIO)
    ]
    assert results[0] == results[1]


def test_retry_may_list_its_operations_in_another_order(client, group):
    request_id = client.create_request_id()
    group.commit({"value-a": b"old"}, appends={"trace-b": [b"old"], "trace-c": [b"old"] * 2})
    results = [
        group.commit(
            puts={f"value-{name}": tiermem.Put(name.encode(), if_absent=True) for name in names},
            appends={f"trace-{name}": [b"record"] for name in names},
            deletes=list(names),
            delete_ranges=[tiermem.NameRange(prefix=name) for name in names],
            if_object_versions=dict.fromkeys(names, 0),
            request_id=request_id,
        )
        for names in ("bca", "abc", "cab")
    ]
    for result in results:
        assert (result.version, list(result.skipped)) == (results[0].version, ["value-a"])
        assert result.first_offsets == {"trace-a": 0, "trace-b": 1, "trace-c": 2}
    assert [group.get(f"value-{name}") for name in "abc"] == [b"old", b"b", b"c"]


def test_commit_reads_files_in_the_order_of_puts(group):
    stream = io.BytesIO(b"HEADbody data")

    class LimitedReader:
        def __init__(self, end_offset):
            self.end_offset = end_offset

        def read(self, size):
            return stream.read(max(0, min(size, self.end_offset - stream.tell())))

    group.commit({"header": LimitedReader(4), "flag": b"1", "body": tiermem.Put(LimitedReader(13))})
    assert [group.get(name) for name in ("header", "flag", "body")] == [b"HEAD", b"1", b"body data"]


def test_trace_is_not_read_as_an_empty_value(group):
    group.commit(appends={"log": [b"record"]})
    for read_value in (group.get, group.open):
        with pytest.raises(tiermem.InvalidArgumentError, match="is a trace"):
            read_value("log")


def test_download_to_a_full_nonblocking_pipe_fails(group):
    group.commit({"value": bytes(2 << 20)})
    descriptors = os.pipe2(os.O_NONBLOCK)
    with (
        open(descriptors[0], "rb"),
        open(descriptors[1], "wb", buffering=0) as pipe,
        pytest.raises(BlockingIOError),
    ):
        group.download("value", pipe)


def test_download_to_a_stream_writer_waits_for_its_buffer(cluster, group):
    value = os.urandom(8 << 20)
    group.commit({"value": value})

    async def download_value():
        (_, writer), (reader, other_writer) = [
            await asyncio.open_connection(sock=end) for end in socket.socketpair()
        ]
        client = tiermem.AsyncClient(cluster.endpoints, timeout=60)
        source = client.group(group.namespace, group.name)
        download = asyncio.create_task(source.download("value", writer))
        await asyncio.wait([download], timeout=1)
        assert not download.done()
        assert await reader.readexactly(len(value)) == value
        await download
        writer.close()
        other_writer.close()

    asyncio.run(download_value())


def test_get_replaces_the_file_behind_a_link_and_keeps_its_mode(cluster, group, tmp_path):
    group.commit({"value": b"new"})
    target, link = tmp_path / "target", tmp_path / "link"
    target.write_bytes(b"old")
    target.chmod(0o666)
    link.symlink_to(target.name)
    arguments = ["get", f"{group.namespace}/group/value", "--output", link]
    with target.open("rb") as old_file, start_command(cluster.endpoints, *arguments) as process:
        assert process.wait() == 0
        assert old_file.read() == b"old", "the file was written in place"
    assert (link.is_symlink(), target.read_bytes()) == (True, b"new")
    assert target.stat().st_mode & 0o777 == 0o666


def test_get_to_a_closed_standard_output_succeeds(cluster, group):
    group.commit({"value": bytes(2 << 20)})
    arguments = ["get", f"{group.namespace}/group/value", "--output", "/dev/stdout"]
    with start_command(cluster.endpoints, *arguments) as process:
        assert process.stdout.read(1) == b"\0"
        process.stdout.close()
        assert process.wait() == 0


def test_tail_reports_a_trace_that_a_longer_one_has_replaced(cluster, group):
    group.commit(appends={"log": [b"old"]})
    with start_command(cluster.endpoints, "tail", f"{group.namespace}/group/log", "-f") as process:
        assert process.stdout.readline() == b"old\n"
        group.commit(appends={"log": [b"first", b"second"]}, delete_group=True)
        assert process.stdout.readline() == b""
        assert b"was replaced" in process.stderr.read()


def test_tail_continues_after_its_leader_is_killed():
    records = [b"%8000d" % index for index in range(8000)]
    with run_cluster() as cluster:
        group = tiermem.Client(cluster.endpoints, timeout=60).group("bela", "trip")
        group.commit(appends={"log": records})
        listing = run_command("shard", "list", "--json", "--endpoints", cluster.endpoints)
        (leader,) = (shard["leader"] for shard in json.loads(listing) if shard["group_count"])
        arguments = ["tail", "bela/trip/log", "--from", 0, "--timeout", "60s"]
        with start_command(cluster.endpoints, *arguments) as process:
            first_line = process.stdout.readline()
            os.kill(cluster.node_pids[int(leader.removeprefix("node-")) - 1], signal.SIGKILL)
            is_complete = (first_line + process.stdout.read()).splitlines() == records
            assert (process.wait(), is_complete) == (0, True), process.stderr.read()


def test_forked_child_may_close_its_inherited_descriptors(cluster, group):
    group.commit({"value": b"data"})
    if (pid := os.fork()) == 0:
        try:
            os.closerange(3, 1024)
            client = tiermem.Client(cluster.endpoints, timeout=60)
            os._exit(client.group(group.namespace, group.name).get("value") != b"data")
        finally:
            os._exit(2)
    assert os.waitpid(pid, 0)[1] == 0


def test_package_uses_no_global_state_of_tokio():
    """Only about one fork in 200 hangs with `parking_lot`, so this checks the build instead."""
    command = ["cargo", "tree", "--package=tiermem-python", "--edges=normal", "--invert=tokio"]
    command += ["--depth=0", "--format={f}"]
    features = subprocess.check_output(command, cwd=REPOSITORY, text=True).strip().split(",")
    assert "net" in features
    assert not {"parking_lot", "process", "signal"} & set(features)


def test_get_to_a_closed_named_pipe_fails(cluster, group, tmp_path):
    group.commit({"value": bytes(2 << 20)})
    os.mkfifo(path := tmp_path / "pipe")
    arguments = ["get", f"{group.namespace}/group/value", "--output", path]
    with start_command(cluster.endpoints, *arguments) as process:
        with path.open("rb") as pipe:
            assert pipe.read(1) == b"\0"
        assert process.wait() == 1


def test_deletion_of_an_empty_range_creates_no_group(group):
    assert group.commit(delete_ranges=[tiermem.NameRange(start="k", end="k")]).version == 0


def test_upload_does_not_wait_for_a_whole_chunk_of_a_pipe():
    read_descriptor, write_descriptor = os.pipe()
    upload = mock.Mock()
    upload.send_chunk.side_effect = EOFError
    with open(read_descriptor, "rb") as reader, ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_blocking, _group._feed_uploads([(upload, reader)]))
        with open(write_descriptor, "wb", buffering=0) as writer:
            writer.write(b"first")
            assert isinstance(future.exception(timeout=20), EOFError)
    upload.send_chunk.assert_called_once_with(b"first")
