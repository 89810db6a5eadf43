"""Tokens that are limited to a namespace or expire, on every interface, and the audit log."""

import io
import json
import subprocess
import time
from contextlib import suppress

import pytest
from cluster import wait_until

import tiermem

LARGE_VALUE = bytes(3 << 20)
CLIENT_CALLS = {
    "commit": lambda _, group, __: group.commit(puts={"a": b"1"}),
    "upload": lambda _, group, __: group.commit(puts={"b": io.BytesIO(LARGE_VALUE)}),
    "read": lambda _, group, __: group.get("a"),
    "download": lambda _, group, __: group.download("a", io.BytesIO()),
    "search": lambda _, group, __: group.search(text="a"),
    "search_namespace": lambda client, _, name: client.search(name, text="a"),
    "read_many": lambda client, _, name: client.read_many([(name, "g")], ["a"]),
    "stat": lambda _, group, __: group.stat(),
    "explain": lambda _, group, __: group.explain(),
    "move": lambda _, group, __: group.move("nvme"),
    "prefetch": lambda client, _, name: client.prefetch(name),
    "set_ttl": lambda client, _, name: client.set_ttl(name, 3600),
    "get_overrides": lambda client, _, name: client.get_overrides(name),
    "list_groups": lambda client, _, name: list(client.list_groups(name)),
    "delete_namespace": lambda client, _, name: client.delete_namespace(name),
}


def read_audit_lines(secure):
    paths = (secure.cluster.directory / "data/logs").glob("node-*")
    return [line for path in paths for line in path.read_text().splitlines() if " audit: " in line]


def test_client_reaches_only_its_namespace(secure):
    owner = secure.connect(secure.create_tenant("clients"))
    client = secure.connect(secure.run_command("token", "create", "clients", "--namespace", "bela"))
    for name in ("bel", "bela2"):
        version = owner.group(name, "g").commit(puts={"a": b"private"}).version
        for call in CLIENT_CALLS.values():
            with pytest.raises(tiermem.PermissionDeniedError, match="another namespace"):
                call(client, client.group(name, "g"), name)
        assert owner.group(name, "g").stat().version == version
    for call in CLIENT_CALLS.values():
        call(client, client.group("bela", "g"), "bela")


def test_every_http_route_of_another_namespace_is_refused(secure):
    token = secure.run_command("token", "create", "--namespace", "own", "--expires-in", "1h")
    paths = secure.send_request(None, "GET", "/v1/openapi.json").decode_json()["paths"]
    routes = [(method, path) for path in paths if "{namespace}" in path for method in paths[path]]
    assert len(routes) >= 18
    for method, path in routes:
        body = {"tier": "nvme"} if path.endswith("/move") else {}
        for namespace, expected in (("own", {200, 404}), ("other", {403})):
            url = path.format(namespace=namespace, group="g", name="a")
            if "/follow/" in path and namespace == "own":
                # A valid cursor would start an endless response.
                url, expected = f"{url}?cursor=malformed", {400}
            url += "?timeout_us=0" if path.endswith("/wait") else ""
            assert secure.send_request(token, method.upper(), url, body).status in expected, url


def test_listings_and_exports_show_no_other_namespace(secure, tmp_path):
    owner = secure.connect(secure.create_tenant("listings"))
    token = secure.run_command("token", "create", "listings", "--namespace", "bela")
    client = secure.connect(token)
    for name in ("ada", "bela2", "bela3", "zoe"):
        owner.group(name, "g").commit(puts={"a": b"1"})
    for expected in ([], ["bela"]):
        assert (
            list(client.list_namespaces()) == list(client.list_namespaces(prefix="b")) == expected
        )
        queries = {"limit=1": expected, "cursor=b": expected, "cursor=bela": [], "prefix=bela2": []}
        for query, names in queries.items():
            page = secure.send_request(token, "GET", f"/v1/namespaces?{query}").decode_json()
            assert page == {"names": names, "next_cursor": None}
        client.group("bela", "g").commit(puts={"a": b"1"})
    (tmp_path / "token").write_text(token)
    export_command = ["export", tmp_path / "export", "--token-file", tmp_path / "token"]
    # Its manifest would claim all namespaces of the tenant.
    with pytest.raises(subprocess.CalledProcessError):
        secure.run_command(*export_command)
    secure.run_command(*export_command, "--namespace", "bela")
    copy = secure.connect(secure.create_tenant("copy"))
    secure.run_command("import", tmp_path / "export", "--tenant", "copy")
    assert list(copy.list_namespaces()) == ["bela"]


def test_expiry_ends_open_connections_and_uploads(secure):
    admin = secure.connect((secure.directory / "admin.token").read_text().strip())
    secure.run_command("tenant", "create", "expiry")
    start_time = time.monotonic()
    token = admin.create_token("expiry", expires_in=10)
    group = secure.connect(token).group("n", "g")
    assert group.get("a") is None

    def is_refused():
        with suppress(tiermem.PermissionDeniedError):
            return group.get("a")
        return True

    class DelayedFile(io.BytesIO):
        def read(self, size=-1):
            if self.tell() >= len(LARGE_VALUE):
                wait_until(is_refused)
            return super().read(size)

    with pytest.raises(tiermem.TiermemError, match="expired"):
        group.commit(puts={"a": DelayedFile(2 * LARGE_VALUE)})
    assert time.monotonic() - start_time >= 10
    error = secure.send_request(token, "GET", "/v1/namespaces").decode_json(401)
    assert error["message"] == "the token has expired"
    # It succeeds only for a tenant without data and without valid tokens.
    secure.run_command("tenant", "delete", "expiry")


def test_limits_are_listed_and_validated(secure):
    token = secure.run_command("token", "create", "--namespace", "a\nb", "--expires-in", "1h")
    row = json.loads(secure.run_command("token", "list", "--json"))[-1]
    assert (row["tenant"], row["namespace"]) == ("default", "a\nb")
    assert row["expiry_time"] > row["creation_time"]
    cases = {
        ("--namespace", ""): "name is empty",
        ("--expires-in", "0s"): "must be positive",
        ("--expires-in", "1000years"): "exceeds the limit",
        ("absent", "--namespace", "a"): "does not exist",
        ("--admin", "--expires-in", "1h"): "cannot be used with",
    }
    for arguments, expected in cases.items():
        with pytest.raises(subprocess.CalledProcessError) as error:
            secure.run_command("token", "create", *arguments)
        assert expected in error.value.stderr
    with pytest.raises(tiermem.PermissionDeniedError, match="admin"):
        secure.connect(token).create_token()


def test_audit_log_has_operator_calls_and_denials(secure):
    token = secure.run_command("token", "create", "--namespace", "own", "--label", "a\nforged")
    _, _, token_id, secret = token.split(".")
    client = secure.connect(token)
    for call in (client.erase, client.group("private-name", "g").stat):
        with pytest.raises(tiermem.PermissionDeniedError):
            call()
    assert secure.send_request(token, "GET", "/metrics").status == 401
    secure.run_command("token", "revoke", token_id)
    assert secure.send_request(token, "GET", "/v1/namespaces/private-name/groups").status == 401
    with pytest.raises(subprocess.CalledProcessError):
        secure.run_command("token", "revoke", "99999")
    lines = read_audit_lines(secure)
    for fields in (
        ['call="CreateToken"', "client=127.0.0.1:", f"created_token_id={token_id} ", "forged"],
        ['call="RevokeToken"', "token_id=0", 'outcome="ok"', f"id: {token_id} "],
        ['call="RevokeToken"', 'outcome="not_found"', "id: 99999"],
        ["denied", 'call="Erase"', f"token_id={token_id} "],
        ["denied", 'call="stat"', f"token_id={token_id} ", "another namespace"],
        ["denied", 'call="http"', f"token_id={token_id} ", "admin token"],
        ["denied", 'call="http"', f"token {token_id} has been revoked"],
    ):
        assert any(all(field in line for field in fields) for line in lines), fields
    assert not any(secret in line or "private-name" in line for line in lines)
