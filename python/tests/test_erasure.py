"""Forced erasure, against a real cluster."""

import multiprocessing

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


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_erase_does_not_reuse_the_erasure_of_a_forked_child(
    client: tiermem.Client, group: tiermem.Group
) -> None:
    client.erase(timeout=240)  # The child inherits all state that this call initializes.
    child = multiprocessing.get_context("fork").Process(target=client.erase)
    child.start()
    child.join()
    assert child.exitcode == 0
    group.commit({"state": b"secret"})
    group.delete()
    with pytest.raises(tiermem.UnavailableError, match="erasure is not complete"):
        client.erase(timeout=0.1)
