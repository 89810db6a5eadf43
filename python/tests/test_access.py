"""Tokens, TLS and quotas, on a cluster with credentials."""

import asyncio
import pickle
from pathlib import Path

import pytest
from secure_cluster import SecureCluster

import tiermem


def test_token_selects_the_tenant(secure: SecureCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    token, other_token = secure.create_tenant("a"), secure.create_tenant("b")
    client = secure.connect(token)
    client.group("n", "g").commit(puts={"state": b"of a"})
    assert secure.connect(other_token).group("n", "g").get("state") is None
    assert pickle.loads(pickle.dumps(client)).group("n", "g").get("state") == b"of a"
    assert token not in repr(client)
    with pytest.raises(tiermem.PermissionDeniedError, match="TIERMEM_TOKEN"):
        secure.connect(None).group("n", "g").get("state")

    async def read_state() -> bytes | None:
        async with tiermem.AsyncClient(secure.endpoints, timeout=60) as async_client:
            return await async_client.group("n", "g").get("state")

    monkeypatch.setenv("TIERMEM_TOKEN", token)
    monkeypatch.setenv("TIERMEM_CA_CERTIFICATE", str(secure.directory / "ca.pem"))
    assert asyncio.run(read_state()) == b"of a"
    secure.run_command("token", "revoke", token.split(".")[2])
    with pytest.raises(tiermem.PermissionDeniedError, match="revoked"):
        asyncio.run(read_state())


def test_quotas_have_named_errors(secure: SecureCluster) -> None:
    token = secure.create_tenant("small", "--max-bytes=10", "--max-requests-per-second=1")
    client = secure.connect(token)
    with pytest.raises(tiermem.QuotaExceededError):
        client.group("n", "g").commit(puts={"state": bytes(11)})

    def exceed_rate() -> None:
        for _ in range(100):
            client.with_timeout(0.5).group("n", "g").stat()

    with pytest.raises(tiermem.RateLimitedError):
        exceed_rate()
    client.delete_namespace("n")


def test_invalid_credentials_are_not_quoted(tmp_path: Path) -> None:
    with pytest.raises(tiermem.InvalidArgumentError, match="token") as failure:
        tiermem.Client("127.0.0.1:1", token="hunter2")
    assert "hunter2" not in str(failure.value)
    with pytest.raises(tiermem.InvalidArgumentError, match=r"absent\.pem"):
        tiermem.Client("127.0.0.1:1", ca_certificate=tmp_path / "absent.pem")
