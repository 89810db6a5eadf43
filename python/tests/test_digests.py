"""Callers without a client library can have their bytes checked in both directions."""

import hashlib
import json
import os
from contextlib import closing

import pytest
from http_client import encode_base64, open_connection, send_request

MIB = 1 << 20
WANT_DIGEST = {"Want-Content-Digest": "sha-256=1"}


def format_digest(content, algorithm="sha-256"):
    digest = hashlib.new(algorithm.replace("-", ""), content).digest()
    return f"{algorithm}=:{encode_base64(digest)}:"


@pytest.fixture
def urls(cluster, namespace):
    """The URL of `group` at each node. All but one of them forward."""
    return [f"{url}/v1/namespaces/{namespace}/groups/group" for url in cluster.http_endpoints]


@pytest.mark.parametrize("size", [1, MIB, 2 * MIB, 2 * MIB + 7])
def test_changed_value_is_not_stored(urls, group, size):
    value = os.urandom(size)
    changed = value[:-1] + bytes([value[-1] ^ 1])
    for url in urls:
        group.delete()
        for name, algorithm in [("Content-Digest", "sha-256"), ("Repr-Digest", "sha-512")]:
            headers = {name: format_digest(value, algorithm)}
            for body in (changed, iter([changed])):
                error = send_request("PUT", f"{url}/objects/a", body, headers).decode_json(400)
                assert "does not match" in error["message"]
        assert group.get("a") is None
        send_request("PUT", f"{url}/objects/a", value, headers).decode_json()
        assert group.get("a") == value


def test_every_route_refuses_a_wrong_or_unsupported_digest(cluster, urls, group):
    version = group.commit(puts={"a": b"1"}).version
    commit = json.dumps({"deletes": ["a"]}).encode()
    requests = [
        ("POST", f"{urls[0]}/commit", commit),
        ("DELETE", f"{urls[0]}/objects/a", b""),
        ("DELETE", urls[0], b"{}"),
        ("GET", f"{urls[0]}/objects/a", b""),
        ("GET", f"{cluster.http_endpoints[0]}/v1/openapi.json", b""),
        ("GET", f"{cluster.http_endpoints[0]}/metrics", b""),
    ]
    for method, url, body in requests:
        valid = format_digest(body)
        for headers in [
            {"Content-Digest": format_digest(b"other")},
            {"Content-Digest": f"{valid}, {format_digest(b'other', 'sha-512')}"},
            {"Content-Digest": f"{valid}, {format_digest(body, 'md5')}"},
            {"Content-Digest": valid[:-1]},
            {"Content-Digest": ""},
            {"Content-MD5": encode_base64(hashlib.md5(body).digest())},
            {"Digest": valid.replace(":", "")},
        ]:
            error = send_request(method, url, body, headers).decode_json(400)
            assert error["kind"] == "invalid_argument", (url, headers)
    assert group.stat().version == version
    for method, url, body in reversed(requests):
        assert (
            send_request(method, url, body, {"Content-Digest": format_digest(body)}).status == 200
        )


def test_digest_in_a_trailer_is_verified(urls, group):
    def put_value(value, announcement):
        with closing(open_connection(urls[0])) as connection:
            body = b"5\r\n%b\r\n0\r\nContent-Digest: %b\r\n\r\n"
            body %= (value, format_digest(b"Porto").encode())
            headers = {"Transfer-Encoding": "chunked", **announcement}
            connection.request("PUT", f"/{urls[0].split('/', 3)[3]}/objects/a", body, headers)
            return connection.getresponse().status

    assert put_value(b"Pisa!", {"Trailer": "Content-Digest"}) == put_value(b"Pisa!", {}) == 400
    assert group.get("a") is None
    assert put_value(b"Porto", {"Trailer": "Content-Digest"}) == 200
    assert group.get("a") == b"Porto"


def test_responses_have_the_requested_digest(cluster, urls, group):
    group.commit(puts={"empty": b"", "small": b"1", "large": os.urandom(6 * MIB)})
    for url, root in zip(urls, cluster.http_endpoints, strict=True):
        for method, target, body, headers, expected_status in [
            ("GET", f"{url}/objects/empty", None, {}, 200),
            ("GET", f"{url}/objects/small", None, {}, 200),
            ("GET", f"{url}/objects/large", None, {}, 200),
            ("GET", f"{url}/objects/large", None, {"Range": f"bytes=-{5 * MIB}"}, 206),
            ("GET", f"{url}/objects/absent", None, {}, 404),
            ("POST", f"{url}/read", {"objects": [{"name": "large"}]}, {}, 200),
            ("POST", f"{url}/commit", {}, {}, 200),
            ("GET", f"{root}/v1/absent", None, {}, 404),
            ("GET", f"{root}/api/node", None, {}, 200),
        ]:
            response = send_request(method, target, body, headers | WANT_DIGEST)
            assert response.status == expected_status, target
            assert response.headers["content-digest"] == format_digest(response.content), target
    headers = {"Want-Content-Digest": "sha-256=1, sha-512=5, md5=9"}
    response = send_request("GET", f"{urls[0]}/objects/small", None, headers)
    assert response.headers["content-digest"] == format_digest(b"1", "sha-512")
    head = send_request("HEAD", f"{urls[0]}/objects/small", None, WANT_DIGEST)
    assert (head.headers["content-length"], head.headers["content-digest"]) == ("1", None)
