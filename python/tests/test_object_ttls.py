"""The TTL of an object through Python, HTTP and the command line, against a real cluster."""

import io
import json
import math
import os
import subprocess
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest
from cluster import wait_until
from http_client import send_request

import tiermem
from tiermem import Put

DAY = timedelta(days=1)
DAY_US = 86_400_000_000


def list_ttls(group):
    page = group.read(ranges=[tiermem.RangeRead(limit=10_000, metadata_only=True)]).ranges[0]
    return {stored.name: stored.ttl for stored in page.objects}


def is_in_one_day(time):
    return abs(time - datetime.now(UTC) - DAY) < timedelta(minutes=10)


@pytest.fixture
def run_cli(cluster):
    def run_command(*arguments, expected_code=0):
        command = [os.environ["TIERMEM_BINARY"], *map(str, arguments)]
        environment = os.environ | {"TIERMEM_ENDPOINTS": cluster.endpoints}
        result = subprocess.run(command, capture_output=True, text=True, env=environment)
        assert result.returncode == expected_code, result.stderr
        return result.stdout

    return run_command


def test_only_objects_with_a_running_ttl_expire(group):
    names = ["overwritten", "refreshed", "removed", "skipped"]
    version = group.commit(
        puts={name: Put(b"1", text="lisbon", ttl=DAY) for name in names}, appends={"log": [b"1"]}
    ).version
    for stored in [group.read(["skipped"]).objects["skipped"], *group.search(text="lisbon").hits]:
        assert stored.ttl == DAY
        assert is_in_one_day(stored.expiry_time)
    last_version = group.commit(
        puts={
            "overwritten": b"2",
            "skipped": Put(b"2", if_absent=True, ttl=0.001),
            "file": Put(io.BytesIO(bytes(3 << 20)), text="lisbon", ttl=0.001),
        },
        ttls={"refreshed": 2 * DAY, "removed": None, "log": 0.001, "absent": DAY},
    ).version
    expected = {"overwritten": None, "refreshed": 2 * DAY, "removed": None, "skipped": DAY}
    wait_until(lambda: list_ttls(group) == expected)
    assert {hit.name for hit in group.search(text="lisbon").hits} == set(names[1:])
    with pytest.raises(tiermem.ConflictError):
        group.commit(if_version=last_version)
    group.commit(if_object_versions={"refreshed": version, "file": 0})
    assert group.stat().object_count == 4


@pytest.mark.parametrize(
    ("ttl", "expected"),
    [
        (0, tiermem.InvalidArgumentError),
        (timedelta(seconds=-1), tiermem.InvalidArgumentError),
        (math.nan, tiermem.InvalidArgumentError),
        (math.inf, tiermem.InvalidArgumentError),
        (timedelta(days=400_000), tiermem.LimitExceededError),
        ("1", TypeError),
        (True, TypeError),
    ],
)
def test_invalid_ttl_changes_nothing(group, ttl, expected):
    for arguments in [{"puts": {"a": Put(b"", ttl=ttl)}}, {"puts": {"a": b""}, "ttls": {"a": ttl}}]:
        with pytest.raises(expected, match=r"(?i)ttl"):
            group.commit(**arguments)
    assert group.stat().version == 0


def test_ttls_over_http_at_every_node(cluster, namespace, group):
    for endpoint in cluster.http_endpoints:
        url = f"{endpoint}/v1/namespaces/{namespace}/groups/group"
        send_request("PUT", f"{url}/objects/a?ttl_us={DAY_US}", b"1").decode_json()
        time_us = int(send_request("HEAD", f"{url}/objects/a").headers["tiermem-expiry-time-us"])
        assert is_in_one_day(datetime.fromtimestamp(time_us / 1e6, UTC))
        body = {"puts": [{"name": "b", "data": "", "ttl_us": DAY_US}], "ttls_us": {"a": None}}
        version = send_request("POST", f"{url}/commit", body).decode_json()["version"]
        page = send_request("POST", f"{url}/read", {"ranges": [{}]}).decode_json()["ranges"][0]
        assert [stored.get("ttl_us") for stored in page["objects"]] == [None, DAY_US]
        assert "tiermem-expiry-time-us" not in send_request("GET", f"{url}/objects/a").headers
        for ttl_us in [0, -1, 1.5, 1 << 62]:
            send_request("PUT", f"{url}/objects/a?ttl_us={ttl_us}", b"2").decode_json(400)
            send_request("POST", f"{url}/commit", {"ttls_us": {"a": ttl_us}}).decode_json(400)
        assert group.stat().version == version


def test_ttls_on_the_command_line(run_cli, namespace, group):
    address = f"{namespace}/group/a"
    run_cli("put", address, "--value=1", "--ttl=0s", expected_code=2)
    run_cli("expire", address, "1d", expected_code=1)
    run_cli("put", address, "--value=1", "--ttl=1d")
    stat = json.loads(run_cli("stat", address, "--json"))
    time, name = run_cli("ls", "--expiry", f"{namespace}/group").split()
    assert (stat["ttl"], name) == ("1day", "a")
    assert all(is_in_one_day(datetime.fromisoformat(text)) for text in [time, stat["expiry_time"]])
    run_cli("expire", address, "none")
    assert run_cli("ls", "--expiry", f"{namespace}/group").split() == ["-", "a"]
    run_cli("expire", address, "1ms")
    wait_until(lambda: group.get("a") is None)


def test_expire_command_changes_the_ttl_of_a_trace(run_cli, namespace, group):
    group.commit(appends={"log": [b"1"]})
    for text, expected in [("1d", DAY), ("none", None)]:
        run_cli("expire", f"{namespace}/group/log", text)
        assert list_ttls(group) == {"log": expected}
    run_cli("expire", f"{namespace}/group/log", "1ns")
    wait_until(lambda: list_ttls(group) == {})


def test_export_keeps_ttls_which_start_after_the_import(run_cli, client, group, tmp_path):
    group.commit(puts={f"{index:04}": Put(b"1", ttl=DAY) for index in range(2500)})
    group.commit(puts={"plain": b""}, appends={"log": [b"1"] * 9000}, ttls={"log": 2 * DAY})
    run_cli("export", tmp_path / "export", "--namespace", group.namespace)
    assert json.loads((tmp_path / "export/manifest.json").read_text())["version"] == 5
    copy = client.group(f"{group.namespace}-copy", "group")
    run_cli("import", tmp_path / "export", "--namespace", copy.namespace)
    assert list_ttls(copy) == list_ttls(group)

    # The expiry time is an estimate that moves with each read, until the TTL has started.
    def read_expiry_times():
        return [stored.expiry_time for stored in copy.read(["0000", "log"]).objects.values()]

    wait_until(lambda: read_expiry_times() == read_expiry_times())


def test_erase_removes_the_name_and_the_bytes_of_an_expired_object(cluster, client, group):
    name, data = os.urandom(16).hex(), os.urandom(64)

    def find_files():
        matches = []
        for path in cluster.directory.rglob("*"):
            with suppress(FileNotFoundError, IsADirectoryError):
                content = path.read_bytes()
                if name.encode() in content or data in content:
                    matches.append(path)
        return matches

    group.commit({name: Put(data, ttl=DAY), "kept": Put(b"1", ttl=DAY)})
    group.move("archive")
    assert find_files()
    group.commit(ttls={name: 0.001})
    wait_until(lambda: list(list_ttls(group)) == ["kept"])
    client.erase(timeout=240)
    assert find_files() == []


def test_tenant_above_its_quota_can_set_ttls_and_gets_the_space_back(secure):
    group = secure.connect(secure.create_tenant("ttl", "--max-bytes=100000")).group("n", "g")
    group.commit(appends={"log": [bytes(90_000)]})
    secure.run_command("tenant", "set", "ttl", "--max-bytes=50000")

    def can_commit():
        with suppress(tiermem.QuotaExceededError):
            return group.commit({"state": bytes(10_000)})

    wait_until(lambda: not can_commit())
    group.commit(ttls={"log": 0.001})
    wait_until(can_commit)
