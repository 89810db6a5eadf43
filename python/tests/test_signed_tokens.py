"""Signed tokens in Python, HTTP and the command line."""

import asyncio
import json

import pytest
from http_client import open_event_stream
from test_token_limits import CLIENT_CALLS, read_audit_lines

import tiermem

WRITES = {"commit", "upload", "move", "set_ttl", "delete_namespace"}


@pytest.mark.parametrize("read_only", [False, True])
def test_each_call_needs_its_right(secure, read_only):
    owner = secure.connect(secure.create_tenant(f"rights-{read_only}".lower()))
    token = owner.sign_token(namespace="bela", read_namespaces=["handbook"], read_only=read_only)
    client = secure.connect(token)
    calls = {
        "follow": lambda _, group, __: next(group.follow("log")),
        "wait": lambda _, group, __: group.wait_for_change(0),
        **CLIENT_CALLS,
    }
    for name in ("bela2", "handbook", "bela"):
        version = owner.group(name, "g").commit({"a": b"1"}, {"log": [b"1"]}).version
        may_write = name == "bela" and not read_only
        for call_name, call in calls.items():
            if name != "bela2" and (may_write or call_name not in WRITES):
                call(client, client.group(name, "g"), name)
                continue
            with pytest.raises(tiermem.PermissionDeniedError, match=r"namespace|read-only"):
                call(client, client.group(name, "g"), name)
        assert owner.group(name, "g").stat().version == (0 if may_write else version)


def test_read_only_token_changes_nothing_through_http(secure):
    owner_token = secure.create_tenant("http")
    version = secure.connect(owner_token).group("bela", "g").commit({"a": b"1"}).version
    body = {"namespace": "bela", "read_only": True, "lifetime_us": 3_600_000_000}
    token = secure.send_request(owner_token, "POST", "/v1/signed-tokens", body).decode_json()[
        "token"
    ]
    paths = secure.send_request(None, "GET", "/v1/openapi.json").decode_json()["paths"]
    for path in (path for path in paths if "{namespace}" in path and "/follow/" not in path):
        for method in paths[path]:
            is_read = method == "get" or path.endswith(("/read", "/search", "/prefetch"))
            url = path.format(namespace="bela", group="g", name="a")
            body = {"tier": "nvme"} if path.endswith("/move") else {}
            status = secure.send_request(token, method.upper(), url, body).status
            assert status == (200 if is_read else 403), (method, url)
    assert secure.connect(token).group("bela", "g").stat().version == version

    url = f"{secure.cluster.http_endpoints[0]}/v1/namespaces/bela/groups/g/follow/log"
    headers = {"Authorization": f"Bearer {token}"}
    with open_event_stream(url, headers, secure.directory / "ca.pem") as events:
        response = secure.send_request(owner_token, "DELETE", "/v1/namespaces/bela/signed-tokens")
        assert response.decode_json() == {"unreached_nodes": []}
        (error,) = events
    assert json.loads(error["data"])["kind"] == "permission_denied"
    assert secure.send_request(token, "GET", "/v1/namespaces").status == 401
    lines = [line for line in read_audit_lines(secure) if "RevokeSignedTokens" in line]
    assert lines
    assert "bela" not in "".join(lines)


def test_changed_token_is_refused(secure):
    secure.create_tenant("other")
    token = secure.connect(secure.create_tenant("changed")).sign_token("bela")
    prefix, tenant, signer_id, paseto = token.split(".", 3)
    for parts in [
        ("other", signer_id, paseto),
        (tenant, "0", paseto),
        ("", "0", paseto),
        (tenant, signer_id, paseto[:-8]),
        (tenant, signer_id, "v4.local."),
    ]:
        assert (
            secure.send_request(".".join([prefix, *parts]), "GET", "/v1/namespaces").status == 401
        )


def test_commands_sign_and_revoke(secure):
    options = ["--namespace", "bela", "--read-namespace", "a", "--read-namespace", "b"]
    client = secure.connect(secure.run_command("token", "sign", *options, "--expires-in", "1d"))
    client.group("bela", "g").commit()
    assert client.group("b", "g").stat().version == 0
    secure.run_command("token", "revoke-signed", "bela")
    with pytest.raises(tiermem.PermissionDeniedError, match="revoked"):
        client.group("bela", "g").stat()


def test_cluster_without_credentials_enforces_the_rights(cluster, namespace):
    async def run():
        platform = tiermem.AsyncClient(cluster.endpoints, timeout=60)
        token = await platform.sign_token(namespace=namespace, read_only=True, expires_in=3600)
        group = tiermem.AsyncClient(cluster.endpoints, 60, token).group(namespace, "g")
        assert (await group.stat()).version == 0
        with pytest.raises(tiermem.PermissionDeniedError, match="read-only"):
            await group.commit()
        assert await platform.revoke_signed_tokens(namespace) == []
        with pytest.raises(tiermem.PermissionDeniedError, match="revoked"):
            await group.stat()

    asyncio.run(run())


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ({"read_namespaces": "handbook"}, TypeError),
        ({"read_only": "no"}, TypeError),
        ({"expires_in": None}, TypeError),
        ({"expires_in": 0}, tiermem.InvalidArgumentError),
        ({"expires_in": 8 * 86_400}, tiermem.LimitExceededError),
    ],
)
def test_bad_argument_is_refused(client, arguments, expected):
    with pytest.raises(expected):
        client.sign_token("bela", **arguments)
