"""Forced erasure, against a real cluster."""

import pytest

import tiermem


def test_erase_waits_and_names_what_remains(client: tiermem.Client, namespace: str) -> None:
    deleted, kept = client.group(namespace, "deleted"), client.group(namespace, "kept")
    deleted.commit({"state": b"secret"})
    kept.commit({"state": b"kept"})
    deleted.delete()
    with pytest.raises(tiermem.UnavailableError, match="erasure is not complete"):
        client.erase(timeout=0.1)
    assert client.erase(timeout=240) == []
    assert (deleted.get("state"), kept.get("state")) == (None, b"kept")
