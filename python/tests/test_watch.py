"""Followers, appenders, waits and conditional reads in Python, HTTP and the command line."""

import asyncio
import base64
import itertools
import json
import math
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from cluster import REPOSITORY, run_command
from http_client import open_event_stream, send_request

import tiermem

RECORDS = [b"%d" % index for index in range(2500)]


def test_follower_receives_what_an_appender_sends(group):
    with ThreadPoolExecutor() as executor, group.follow("output") as follower:
        received = executor.submit(lambda: list(itertools.islice(follower, len(RECORDS))))
        with group.open_appender("output") as appender:
            for record in RECORDS:
                appender.append(bytearray(record))
        assert appender.acknowledged_count == len(RECORDS)
        records = received.result(120)
        assert [(record.offset, record.data) for record in records] == list(enumerate(RECORDS))
        remainder = executor.submit(list, follower)
        follower.close()
        assert remainder.result(120) == []
    assert next(group.follow("output", cursor=records[1200].cursor)) == records[1201]
    group.commit(trim_to_last={"output": 1})
    with pytest.raises(tiermem.ConflictError, match="trimmed to offset 2499"):
        next(group.follow("output", records[0].cursor))
    assert next(group.follow("output")) == records[-1]


def test_cancelled_wait_loses_no_record(cluster, namespace):
    async def run():
        group = tiermem.AsyncClient(cluster.endpoints, timeout=60).group(namespace, "group")
        received = []
        async with group.follow("output") as follower, group.open_appender("output") as appender:
            for index, record in enumerate(RECORDS[:40]):
                task = asyncio.ensure_future(anext(follower))
                appender.append(record)
                if index % 2:
                    await appender.flush()
                await asyncio.sleep(0)
                task.cancel()
                (result,) = await asyncio.gather(task, return_exceptions=True)
                received += [result.data] if isinstance(result, tiermem.Record) else []
            while len(received) < 40:
                received.append((await asyncio.wait_for(anext(follower), 120)).data)
        assert received == RECORDS[:40]
        version = (await group.stat()).version
        wait = asyncio.ensure_future(group.wait_for_change(version, math.inf))
        assert await group.read(["a"], if_changed_since=version) is None
        assert (await group.commit(puts={"a": b"1"})).version == await asyncio.wait_for(wait, 120)

    asyncio.run(run())


def test_exit_flushes_after_an_exception_and_reports_a_refusal(group):
    def append_and_fail():
        with group.open_appender("output", max_delay=60) as appender:
            appender.append(b"1")
            appender.append(b"2")
            raise KeyError

    with pytest.raises(KeyError):
        append_and_fail()
    assert group.read(traces={"output": None}).traces["output"].records == [b"1", b"2"]
    group.commit(puts={"value": b""})
    with (
        pytest.raises(tiermem.TiermemError, match="the first 0 of 1 records"),
        group.open_appender("value") as appender,
    ):
        appender.append(b"1")


def test_conditional_read_and_wait_compare_the_version_of_the_group(group):
    assert group.read(["prompt"], if_changed_since=0) is None
    version = group.commit(puts={"prompt": b"1"}).version
    assert group.read(["prompt"], if_changed_since=0).objects["prompt"].data == b"1"
    assert group.read(["prompt"], if_changed_since=version) is None
    assert group.wait_for_change(after_version=version, timeout=0.01) == version
    group.delete()
    assert group.wait_for_change(after_version=version, timeout=0) == 0
    assert group.read(["prompt"], if_changed_since=version).version == 0


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        (lambda group: group.follow(""), tiermem.InvalidArgumentError),
        (lambda group: group.follow("log", cursor=""), tiermem.InvalidArgumentError),
        (lambda group: group.follow("log", cursor=5), TypeError),
        (lambda group: next(group.follow("log", cursor="5")), tiermem.InvalidArgumentError),
        (lambda group: group.follow("log", cursor="5" * 2000), tiermem.LimitExceededError),
        (lambda group: group.open_appender("log", max_delay=61), tiermem.LimitExceededError),
        (lambda group: group.open_appender("log", max_delay=None), TypeError),
        (lambda group: group.open_appender("log").append("text"), TypeError),
        (lambda group: group.wait_for_change(-1), tiermem.InvalidArgumentError),
        (lambda group: group.wait_for_change(0, math.nan), tiermem.InvalidArgumentError),
        (lambda group: group.read(if_changed_since="1"), TypeError),
    ],
)
def test_bad_argument_changes_nothing(group, call, expected):
    with pytest.raises(expected):
        call(group)
    assert group.stat().version == 0


def test_events_resume_on_any_node_and_end_with_an_error(cluster, group):
    paths = [
        f"{url}/v1/namespaces/{group.namespace}/groups/group" for url in cluster.http_endpoints
    ]
    headers = {}
    for offset, path in enumerate(paths):
        with open_event_stream(f"{path}/follow/a/b", headers) as events:
            group.commit(appends={"a/b": [b"\n\xff%d" % offset]})
            event = next(events)
        record = json.loads(event["data"])
        assert record["offset"] == offset
        assert base64.b64decode(record["data"]) == b"\n\xff%d" % offset
        headers = {"Last-Event-ID": event["id"]}
    with open_event_stream(f"{paths[0]}/follow/a/b?cursor={event['id']}") as events:
        group.delete()
        (error,) = events
    assert (error["event"], json.loads(error["data"])["kind"]) == ("error", "conflict")
    assert send_request("GET", f"{paths[0]}/follow/a/b", headers=headers).status == 409
    assert send_request("GET", f"{paths[0]}/follow/other", headers=headers).status == 400


def test_http_waits_and_reads_conditionally(cluster, group):
    path = f"{cluster.http_endpoints[0]}/v1/namespaces/{group.namespace}/groups/group"
    with ThreadPoolExecutor() as executor:
        wait = executor.submit(send_request, "GET", f"{path}/wait?timeout_us=100000000")
        version = group.commit(puts={"a": b"1"}).version
        assert wait.result().decode_json() == {"version": version}
    query = f"after_version={version}&timeout_us="
    assert send_request("GET", f"{path}/wait?{query}1000").decode_json() == {"version": version}
    assert send_request("GET", f"{path}/wait?{query}3600000001").status == 400
    for known_version, expected_count in [(version, 0), (0, 1)]:
        body = {"objects": [{"name": "a"}], "if_changed_since": known_version}
        response = send_request("POST", f"{path}/read", body).decode_json()
        assert (response["version"], len(response["objects"])) == (version, expected_count)


@contextmanager
def start_command(cluster, *arguments):
    command = [os.environ["TIERMEM_BINARY"], *map(str, arguments), "--timeout=60"]
    command.append(f"--endpoints={cluster.endpoints}")
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def test_tail_waits_for_a_trace_skips_a_trim_and_fails_at_a_replacement(cluster, group):
    with start_command(cluster, "tail", "--follow", f"{group.namespace}/group/log") as tail:
        assert "waiting for the trace" in tail.stderr.readline()
        group.commit(appends={"log": [b"0"]})
        assert tail.stdout.readline() == "0\n"
        group.commit(appends={"log": [b"1", b"2", b"3"]}, trim_to_last={"log": 1})
        assert tail.stdout.readline() == "3\n"
        group.commit(delete_group=True, appends={"log": RECORDS[:9]})
        assert (tail.wait(120), tail.stdout.read()) == (1, "")
        assert re.search("records 1 to 2 have been trimmed\n.*was replaced", tail.stderr.read())


def test_commands_exit_with_3_while_the_group_is_unchanged(cluster, group):
    address = f"{group.namespace}/group"
    with start_command(cluster, "wait", address, "--after-version", 0) as wait:
        version = group.commit(puts={"a": b"1"}).version
        assert (wait.wait(120), wait.stdout.read()) == (0, f"{version}\n")
    for arguments, expected in [
        (["wait", address, "--max-wait", "10ms"], f"{version}\n"),
        (["get", f"{address}/a", "--if-changed-since", version], ""),
    ]:
        with start_command(cluster, *arguments) as process:
            assert (process.wait(120), process.stdout.read()) == (3, expected)
    options = ["--if-changed-since=0", "--timeout=60", f"--endpoints={cluster.endpoints}"]
    assert run_command("get", f"{address}/a", *options) == "1"


def test_guide_runs(cluster, namespace, monkeypatch):
    monkeypatch.setenv("TIERMEM_ENDPOINTS", cluster.endpoints)
    examples = re.findall(
        r"```python\n(.*?)```", (REPOSITORY / "docs/guide/follow.md").read_text(), re.S
    )
    assert examples
    exec("\n".join(examples).replace('"bela"', repr(namespace)), {})
