"""The calls that inspect and steer placement, against a real cluster."""

import asyncio
from datetime import timedelta

import pytest
from cluster import Cluster

import tiermem


def test_explain(cluster: Cluster, group: tiermem.Group) -> None:
    with pytest.raises(tiermem.NotFoundError):
        group.explain()
    group.commit(puts={"state": bytes(1000)}, idle_time=timedelta(hours=1))
    explanation = group.explain()
    assert (explanation.tier, explanation.reason) == ("nvme", "recall_window")
    assert explanation.monthly_cost == pytest.approx(3 * 0.08e-6)
    assert [(move.tier, move.delay.days) for move in explanation.moves] == [("archive", 61)]
    assert explanation.upload_delay is not None
    assert explanation.upload_delay <= timedelta(hours=5)

    asynchronous = tiermem.AsyncClient(cluster.endpoints, timeout=60)
    explanation = asyncio.run(asynchronous.group(group.namespace, group.name).explain())
    assert explanation.stat.idle_time >= timedelta(hours=1)


def test_prefetch(cluster: Cluster, client: tiermem.Client, namespace: str) -> None:
    for name, idle_days in [("old", 3), ("new", 1), ("middle", 2)]:
        client.group(namespace, name).commit({"a": bytes(100)}, idle_time=timedelta(days=idle_days))
    assert client.prefetch(namespace, max_bytes=250) == ["new", "middle"]
    old = client.group(namespace, "old")
    assert not old.prefetch(max_bytes=99)
    assert old.stat().idle_time >= timedelta(days=3)
    asynchronous = tiermem.AsyncClient(cluster.endpoints, timeout=60)
    assert asyncio.run(asynchronous.group(namespace, "old").prefetch())
    assert asyncio.run(asynchronous.prefetch("absent")) == []
    with pytest.raises(tiermem.NotFoundError):
        client.group(namespace, "absent").prefetch()
