"""The HTTP API stores and returns the same data as the Python client."""

import json
import os
import random
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import timedelta
from http.client import HTTPException
from pathlib import Path
from urllib.parse import quote, urlsplit

import pytest
from cluster import REPOSITORY, run_cluster, run_command, wait_until
from http_client import encode_base64, open_connection, send_request

import tiermem

MIB = 1 << 20


@pytest.fixture
def urls(cluster, namespace):
    """The URL of `group` at each node. All but one of them forward."""
    return [f"{url}/v1/namespaces/{namespace}/groups/group" for url in cluster.http_endpoints]


@pytest.mark.parametrize("size", [0, 5, MIB, MIB + 1, 3 * MIB + 7])
def test_value_round_trips_at_every_node(urls, group, size):
    for url in urls:
        url, value = f"{url}/objects/a", os.urandom(size)
        for body in (value, iter([value[:3], value[3:]])):
            group.delete()
            put = send_request("PUT", f"{url}?kind=blob", body)
            stored = group.read(["a"]).objects["a"]
            assert (stored.data, stored.kind) == (value, "blob")
            assert put.decode_json()["version"] == stored.version
        for method, expected in (("GET", value), ("HEAD", b"")):
            response = send_request(method, url)
            assert (response.status, response.content) == (200, expected)
            assert response.headers["content-length"] == str(size)
            assert response.headers["etag"] == put.headers["etag"] == f'"{stored.version}"'
        send_request("DELETE", url).decode_json()
        assert send_request("GET", url).decode_json(404)["kind"] == "not_found"


def test_names_are_percent_decoded(cluster, client, namespace):
    names = [f"{namespace}/ü", "a/groups/b?#%2F+ ", "../\0\r\n<script>"]
    path = "/v1/namespaces/{}/groups/{}/objects/{}".format(*(quote(name, "") for name in names))
    send_request("PUT", f"{cluster.http_endpoints[0]}{path}//x/", b"1").decode_json()
    assert client.group(*names[:2]).get(names[2] + "//x/") == b"1"


def test_ranges_of_an_archived_value(urls, group):
    value = os.urandom(3 * MIB)
    etag = f'"{group.commit(puts={"a": value}).version}"'
    send_request("POST", f"{urls[0]}/move", {"tier": "archive"}).decode_json()
    cases = {"5-9": (5, 10), "7-": (7, 3 * MIB), "-4": (3 * MIB - 4, 3 * MIB)}
    for url in urls[:2]:
        url = f"{url}/objects/a?touch=false"
        for text, (start, end) in cases.items():
            response = send_request("GET", url, None, {"Range": f"bytes={text}", "If-Range": etag})
            assert (response.status, response.content) == (206, value[start:end])
            assert response.headers["content-range"] == f"bytes {start}-{end - 1}/{len(value)}"
        response = send_request("GET", url, None, {"Range": "bytes=5-9", "If-Range": '"old"'})
        assert (response.status, response.content) == (200, value)
        response = send_request("GET", url, None, {"Range": f"bytes={len(value)}-"})
        assert (response.status, response.headers["content-range"]) == (416, f"bytes */{3 * MIB}")
        assert send_request("GET", url, None, {"If-None-Match": etag}).status == 304
        assert send_request("GET", url, None, {"If-Match": '"old"'}).status == 412
    assert send_request("GET", urls[0]).decode_json()["tier"] == "archive"


def test_conditional_writes_lose_no_update(urls, group):
    url = f"{urls[0]}/objects/counter"
    for expected in (200, 412):
        send_request("PUT", url, b"0", {"If-None-Match": "*"}).decode_json(expected)

    def increment_counter(group_url):
        url, status = f"{group_url}/objects/counter", 412
        while status == 412:
            current = send_request("GET", url)
            headers = {"If-Match": current.headers["etag"]}
            status = send_request("PUT", url, str(int(current.content) + 1), headers).status
        assert status == 200

    with ThreadPoolExecutor(len(urls)) as pool:
        list(pool.map(increment_counter, urls * 6))
    send_request("DELETE", url, None, {"If-Match": '"0"'}).decode_json(412)
    assert int(group.get("counter")) == 6 * len(urls)


def test_commit_and_read_cover_every_field(urls, group):
    version = group.commit(puts=dict.fromkeys(["a", "b", "draft/1", "draft/2"], b"old")).version
    records = [encode_base64(bytes([index])) for index in range(5)]
    commit = {
        "if_version": version,
        "conditions": [{"name": "a", "version": version}, {"name": "t", "trace_length": 0}],
        "delete_ranges": [{"prefix": "draft/", "start": "draft/2"}],
        "deletes": ["b"],
        "puts": [
            {"name": "c", "data": "bmV3", "kind": "vector", "metadata": {"k": "ü"}},
            {"name": "a", "data": "", "if_absent": True},
        ],
        "appends": [{"name": name, "records": records} for name in "tu"],
        "trims": [{"name": "t", "keep_last": 3}, {"name": "u", "before_offset": 1}],
    }
    result = send_request("POST", f"{urls[0]}/commit", commit).decode_json()
    version = group.stat().version
    assert result == {"version": version, "first_offsets": [0, 0], "skipped_puts": [1]}
    conditions = [{"name": "a", "version": version}, {"name": "t", "trace_length": 0}]
    for body in [{"if_version": 0}, *({"conditions": [item]} for item in conditions)]:
        send_request("POST", f"{urls[1]}/commit", body).decode_json(409)
    read = {
        "objects": [{"name": "b"}, {"name": "c", "offset": 1, "length": 1}],
        "ranges": [{"end": "t", "reverse": True, "limit": 1, "metadata_only": True}],
        "traces": [{"name": "t", "last": 1}, {"name": "u", "offset": 2, "limit": 2}],
    }
    snapshot = send_request("POST", f"{urls[2]}/read", read).decode_json()
    expected = {"name": "c", "kind": "vector", "version": version, "size": 3, "data": "ZQ=="}
    assert snapshot["objects"] == [expected | {"metadata": {"k": "ü"}}]
    traces = [(t["start_offset"], t["first_offset"], t["records"]) for t in snapshot["traces"]]
    assert traces == [(2, 4, records[4:]), (1, 2, records[2:4])]
    assert [trace["created_version"] for trace in snapshot["traces"]] == [version] * 2
    [page] = snapshot["ranges"]
    assert [(item["name"], item["data"]) for item in page["objects"]] == [("draft/1", "")]
    read = {"ranges": [{"reverse": True, "cursor": page["next_cursor"]}]}
    [page] = send_request("POST", f"{urls[3]}/read", read).decode_json()["ranges"]
    assert ([item["name"] for item in page["objects"]], page["next_cursor"]) == (["c", "a"], None)


def test_search_of_a_group_and_a_namespace(urls):
    puts = [
        {"name": "a", "embedding": [1, 0], "text": "Lisbon", "attributes": {"year": 1}},
        {"name": "b", "embedding": [3, 3], "text": "Porto", "attributes": {"year": 2}},
    ]
    commit = {"puts": [put | {"data": "YQ=="} for put in puts]}
    version = send_request("POST", f"{urls[0]}/commit", commit).decode_json()["version"]
    cases = [
        ({"vector": [1, 0]}, ["a", "b"]),
        ({"vector": [1, 0], "metric": "dot", "limit": 1}, ["b"]),
        ({"filter": {"year": {"$gt": 1}}}, ["b"]),
        ({"text": "lisbon"}, ["a"]),
    ]
    for url in (*urls, urls[0].removesuffix("/groups/group")):
        for body, expected in cases:
            hits = send_request("POST", f"{url}/search", body).decode_json()["hits"]
            assert [hit["name"] for hit in hits] == expected
        expected = {"group": "group", "version": version, "data": "YQ==", "attributes": {"year": 1}}
        assert expected.items() <= hits[0].items()
        for vector in ([], [1], [1e300, 0]):
            send_request("POST", f"{url}/search", {"vector": vector}).decode_json(400)
        send_request("POST", f"{url}/search", {"filter": {"year": {"$x": 1}}}).decode_json(400)


def test_attributes_keep_every_bit_of_a_float(urls):
    attributes = {"values": [random.Random(seed).random() for seed in range(200)]}
    commit = {"puts": [{"name": "a", "data": "", "attributes": attributes}]}
    send_request("POST", f"{urls[0]}/commit", commit).decode_json()
    [hit] = send_request("POST", f"{urls[0]}/search", {}).decode_json()["hits"]
    assert hit["attributes"] == attributes


def test_attributes_keep_every_digit_of_an_integer(cluster, urls, group, namespace):
    attributes = {"user": [2**127 + 1, -(2**64) - 1]}
    commit = {"puts": [{"name": "a", "data": "", "attributes": attributes}]}
    send_request("POST", f"{urls[0]}/commit", commit).decode_json()
    assert group.get_search_fields("a").attributes == attributes
    output = run_command("search", namespace, "--json", "--endpoints", cluster.endpoints)
    for result in send_request("POST", f"{urls[0]}/search", {}).decode_json(), json.loads(output):
        assert [hit["attributes"] for hit in result["hits"]] == [attributes]


def test_search_takes_memory_in_proportion_to_its_response():
    def read_peak_bytes(pid):
        status = Path(f"/proc/{pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10

    put = tiermem.Put(b"", attributes={"points": [{"x": 0}] * 1000})
    with run_cluster() as cluster:
        group = tiermem.Client(cluster.endpoints, timeout=60).group("n", "g")
        for start in range(0, 1000, 100):
            group.commit({str(index): put for index in range(start, start + 100)})
        assert len(group.search(limit=1000).hits) == 1000
        previous_bytes = read_peak_bytes(cluster.node_pids[0])
        url = f"{cluster.http_endpoints[0]}/v1/namespaces/n/groups/g/search"
        response = send_request("POST", url, {"limit": 1000})
        assert len(response.decode_json()["hits"]) == 1000
        # Decoded attributes would take 90 times the bytes of their text.
        assert read_peak_bytes(cluster.node_pids[0]) - previous_bytes < 40 * len(response.content)


def test_connection_is_closed_when_it_stops_serving(urls):
    """The node discards input for 10 s after its idle timeout, and a full close would reset it."""
    with closing(open_connection(urls[0])) as connection:
        connection.request("GET", "/v1/request-id")
        connection.getresponse().read()
        assert connection.sock.recv(1) == b""
        connection.sock.sendall(bytes(32 * MIB))


def test_listings_and_deletions(cluster, client, namespace):
    base_url = f"{cluster.http_endpoints[0]}/v1/namespaces"
    url = f"{base_url}/{namespace}"
    for name in ("a1", "a2", "b"):
        client.group(namespace, name).commit()
    page = send_request("GET", f"{url}/groups?prefix=a&limit=1").decode_json()
    assert page["names"] == ["a1"]
    page = send_request("GET", f"{url}/groups?prefix=a&cursor={page['next_cursor']}").decode_json()
    assert page == {"names": ["a2"], "next_cursor": None}
    page = send_request("GET", f"{base_url}?prefix={namespace}").decode_json()
    assert page["names"] == [namespace]
    send_request("DELETE", f"{url}/groups/a1").decode_json()
    send_request("GET", f"{url}/groups/a1").decode_json(404)
    assert list(client.list_groups(namespace)) == ["a2", "b"]
    send_request("DELETE", url).decode_json()
    assert list(client.list_groups(namespace)) == []


def test_overrides_and_prefetch(urls, client, group, namespace):
    group.commit(puts={"a": b"1"})
    for url in (urls[0], urls[0].removesuffix("/groups/group")):
        overrides = {"target": {"pin": "nvme"}, "ttl_us": 3_600_000_000}
        for change in (overrides, {"target": None}):
            send_request("PATCH", f"{url}/overrides", change).decode_json()
            assert send_request("GET", f"{url}/overrides").decode_json() == overrides | change
        assert send_request("POST", f"{url}/prefetch", {}).decode_json()["groups"] == ["group"]
    assert group.get_overrides().ttl == client.get_overrides(namespace).ttl == timedelta(hours=1)


def test_retry_with_a_request_id_applies_once(cluster, urls, group):
    def issue_headers():
        issued = send_request("GET", f"{cluster.http_endpoints[0]}/v1/request-id").decode_json()
        return {"Tiermem-Request-Id": issued["request_id"]}

    append = ("POST", "commit", {"appends": [{"name": "t", "records": ["YQ=="]}]})
    for method, path, body in (append, ("PUT", "objects/a", bytes(2 * MIB))):
        headers = issue_headers()
        responses = [send_request(method, f"{url}/{path}", body, headers) for url in urls]
        assert len({response.decode_json()["version"] for response in responses}) == 1
        expired = {"Tiermem-Request-Id": f"{1:016x}{os.urandom(16).hex()}"}
        for url in urls:
            error = send_request(method, f"{url}/{path}", body, expired).decode_json(410)
            assert error["kind"] == "request_expired"
    send_request("PUT", f"{urls[0]}/objects/a", b"other", headers).decode_json(400)
    assert list(group.read(traces={"t": None}).traces["t"].records) == [b"a"]


@pytest.mark.parametrize("size", [10, 3 * MIB])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_truncated_upload_has_no_effect(urls, group, size, is_chunked):
    header = {"Transfer-Encoding": "chunked"} if is_chunked else {"Content-Length": str(size + 1)}
    body = b"%x\r\n%b\r\n" % (size, bytes(size)) if is_chunked else bytes(size)
    for url in urls:
        with closing(open_connection(url)) as connection:
            connection.request("PUT", f"{urlsplit(url).path}/objects/a", body, header)
            connection.sock.shutdown(socket.SHUT_WR)
            assert not connection.sock.recv(100).startswith(b"HTTP/1.1 200")
    assert group.stat().version == 0


@pytest.mark.parametrize(
    ("request_line", "body", "headers", "status", "message"),
    [
        ("POST /commit", "{", {}, 400, "line 1 column 1"),
        ("POST /commit", "{} {}", {}, 400, "trailing characters"),
        ("POST /commit", {"if_verison": 1}, {}, 400, "unknown field `if_verison`"),
        ("POST /commit", {"delete_ranges": [[]]}, {}, 400, "delete_ranges[0]"),
        ("POST /commit", {"puts": [{"name": "a", "data": "x y"}]}, {}, 400, "puts[0].data"),
        ("POST /commit", {"conditions": [{"name": "a"}]}, {}, 400, "`trace_length`"),
        ("POST /commit", {"deletes": ["a", "a"]}, {}, 400, "more than once"),
        ("POST /commit", {"deletes": ["a" * 1025]}, {}, 400, "limit of 1024"),
        ("POST /commit", {"deletes": [""] * 10**6}, {}, 413, "strings, arrays and objects"),
        ("POST /commit", None, {"Content-Length": str(65 * MIB)}, 413, "size of the JSON body"),
        ("POST /commit", {}, {"If-Match": '"1"'}, 400, "only to objects"),
        ("POST /commit", {}, {"Tiermem-Request-Id": "1"}, 400, "48 hexadecimal digits"),
        ("POST /commit", {}, {"Tiermem-Admission-Timeout": "5s"}, 400, "a number and a unit"),
        ("POST /commit", {}, {"Tiermem-Cluster-Identity": "1"}, 503, "cluster"),
        ("DELETE ", None, {"If-Match": '"1"'}, 400, "only to objects"),
        ("DELETE ?if_version=1", None, {}, 400, "unknown field `if_version`"),
        ("DELETE ", {"if_version": 1}, {}, 400, "takes no body"),
        ("DELETE /objects/a", {"if_version": 1}, {}, 400, "takes no body"),
        ("DELETE /objects/a", [b'{"if_version": 1}'], {}, 400, "takes no body"),
        ("GET /objects/a", {"touch": False}, {}, 400, "takes no body"),
        ("PUT /objects/a", "0\r\n\r\n", {"Transfer-Encoding": "gzip, chunked"}, 400, "`chunked`"),
        ("POST /search", {"filter": []}, {}, 400, "filter: expected an object"),
        ("DELETE /", None, {}, 404, "/v1/openapi.json"),
        ("DELETE /objects/", None, {}, 404, "/v1/openapi.json"),
        ("GET /commit", None, {}, 405, "method GET"),
        ("GET /objects/trace", None, {}, 400, "is a trace"),
        ("PUT /objects/%FF", "", {}, 400, "UTF-8"),
        ("PUT /objects/a", None, {"Content-Length": str(2**30 + 1)}, 413, "limit of 1073741824"),
        ("PUT /objects/a", "1", {"Content-Range": "bytes 0-0/9"}, 400, "content-range"),
        ("PUT /objects/a", "1", {"Content-Encoding": "gzip"}, 400, "content-encoding"),
        ("PUT /objects/a", "1", {"If-Match": "1"}, 400, "with its quotes"),
        ("PUT /objects/a", [bytes(MIB)] * 32, {"If-Match": "*"}, 400, "one ETag"),
        ("PUT /objects/a", "1", {"Origin": "http://page.example"}, 403, "Origin"),
        ("PUT /objects/a", "1", {"Host": "page.example"}, 403, "Host"),
        ("GET /objects/a", None, {"Sec-Fetch-Site": "cross-site"}, 403, "Sec-Fetch-Site"),
    ],
)
def test_refused_request_has_no_effect(urls, group, request_line, body, headers, status, message):
    version = group.commit(puts={"a": b"kept"}, appends={"trace": [b"1"]}).version
    method, path = request_line.split(" ")
    error = send_request(method, urls[0] + path, body, headers).decode_json(status)
    assert message in error["message"]
    assert group.stat().version == version


def test_stored_bytes_are_not_a_page(urls):
    url = f"{urls[0]}/objects/index.html"
    send_request("PUT", url, "<script></script>", {"Content-Type": "text/html"}).decode_json()
    headers = send_request("GET", url, None, {"Accept": "text/html"}).headers
    assert headers["content-type"] == "application/octet-stream"
    assert headers["content-disposition"] == "attachment"
    assert headers["x-content-type-options"] == "nosniff"
    assert "sandbox" in headers["content-security-policy"]


def test_own_cluster_identity_is_accepted(cluster, urls):
    issued = send_request("GET", f"{cluster.http_endpoints[0]}/v1/request-id").decode_json()
    assert issued["cluster_identity"] != "0"
    headers = {"Tiermem-Cluster-Identity": issued["cluster_identity"]}
    send_request("POST", f"{urls[1]}/read", {}, headers).decode_json()


def test_tokens_and_quotas_apply_over_tls(secure):
    path = "/v1/namespaces/n/groups/g/objects/a"
    token = secure.create_tenant("first", "--max-bytes", "1MiB")
    other_token = secure.create_tenant("second", "--max-requests-per-second", "1")
    assert secure.send_request(None, "GET", "/v1/openapi.json").decode_json()["security"]
    response = secure.send_request(None, "PUT", path, b"1")
    assert (response.status, response.headers["www-authenticate"]) == (401, "Bearer")
    secure.send_request(token, "PUT", path, b"1").decode_json()
    error = secure.send_request(token, "PUT", path, bytes(8 * MIB)).decode_json(507)
    assert error["kind"] == "quota_exceeded"
    assert secure.connect(token).group("n", "g").get("a") == b"1"
    assert {secure.send_request(other_token, "GET", path).status for _ in range(20)} == {404, 429}
    secure.run_command("token", "revoke", token.split(".")[2])
    secure.send_request(token, "GET", path).decode_json(401)


def test_suffix_range_counts_once_against_the_request_quota(secure):
    token = secure.create_tenant("ranges", "--max-requests-per-second", "1")
    secure.connect(token).group("n", "g").commit({"a": b"Lisbon"})
    url = f"{secure.cluster.http_endpoints[0]}/v1/namespaces/n/groups/g/objects/a"
    headers = {"Authorization": f"Bearer {token}", "Range": "bytes=-3"}
    ca_path = secure.directory / "ca.pem"
    wait_until(lambda: send_request("GET", url, None, headers, ca_path).content == b"bon", 30)


def test_valid_token_that_does_not_cover_a_request_is_identified(secure):
    url, ca_path = f"{secure.cluster.http_endpoints[0]}/v1/namespaces", secure.directory / "ca.pem"
    token = secure.create_tenant("selecting")
    headers = {"Authorization": f"bearer {token}"}
    send_request("GET", url, None, headers, ca_path).decode_json()
    headers["Tiermem-Tenant"] = "default"
    send_request("GET", url, None, headers, ca_path).decode_json(403)
    metrics_token = secure.run_command("token", "create", "--metrics")
    secure.send_request(metrics_token, "GET", "/v1/namespaces").decode_json(403)
    log = (secure.cluster.directory / "data/logs/node-1.log").read_text()
    for denied_token in token, metrics_token:
        assert re.search(rf"denied a call.* token_id={denied_token.split('.')[2]} ", log)


def test_revocation_interrupts_a_large_json_response(secure):
    token = secure.create_tenant("revoked")
    secure.connect(token).group("n", "g").commit({"a": bytes(48 * MIB)})
    url = secure.cluster.http_endpoints[0]
    with closing(open_connection(url, secure.directory / "ca.pem")) as connection:
        body, headers = '{"objects": [{"name": "a"}]}', {"Authorization": f"Bearer {token}"}
        connection.request("POST", "/v1/namespaces/n/groups/g/read", body, headers)
        response = connection.getresponse()
        assert response.status == 200
        secure.run_command("token", "revoke", token.split(".")[2])
        with pytest.raises((HTTPException, OSError)):
            response.read()


def test_examples_of_the_manual_run(cluster, client, namespace):
    text = (REPOSITORY / "docs/guide/http.md").read_text()
    script = "\n".join(re.findall(r"```sh\n(.*?)```", text, re.S)).replace("bela", namespace)
    script = script.replace("http://127.0.0.1:7402", cluster.http_endpoints[0])
    assert "LisbonLis" in subprocess.check_output(["bash", "-ec", script], text=True)
    snapshot = client.group(namespace, "trip").read(["state"], traces={"log": None})
    assert snapshot.objects["state"].data == b"Porto"
    assert list(snapshot.traces["log"].records) == [b"hello", b"once"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CLIENT-25: requests name no client")
def test_delayed_append_does_not_follow_the_next_one(urls, group):
    first, second = (
        json.dumps({"appends": [{"name": "log", "records": [encode_base64(record)]}]}).encode()
        for record in (b"first", b"second")
    )

    def delay_body():
        """The caller has given up on the first request, whose last byte the network delays."""
        yield first[:-1]
        send_request("POST", f"{urls[0]}/commit", json.loads(second))
        yield first[-1:]

    send_request("POST", f"{urls[0]}/commit", delay_body(), {"Content-Type": "application/json"})
    assert group.read(traces={"log": None}).traces["log"].records[-1] == b"second"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ADAPTER-135: no observed version")
def test_delayed_creation_does_not_restore_a_deleted_group(urls, group):
    appends = [{"name": "log", "records": [encode_base64(b"late")]}]
    body = json.dumps({"if_version": 0, "appends": appends}).encode()

    def delay_body():
        """The caller has crashed, and the network delays the last byte of its request."""
        yield body[:-1]
        group.commit({"state": b"value"})
        group.delete()
        yield body[-1:]

    send_request("POST", f"{urls[0]}/commit", delay_body(), {"Content-Type": "application/json"})
    assert "log" not in group.read(traces={"log": None}).traces
