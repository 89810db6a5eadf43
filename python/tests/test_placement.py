"""The calls that inspect and steer placement, against a real cluster."""

import asyncio
import math
import os
from datetime import timedelta

import pytest
from cluster import Cluster, wait_until

import tiermem


def test_cost_counts_stored_bytes(group: tiermem.Group) -> None:
    group.commit(puts={"state": bytes(1000)}, idle_time=timedelta(hours=1))
    stat = group.stat()
    assert 0 < stat.stored_bytes < 100
    assert stat.logical_bytes == stat.fresh_bytes == 1000
    assert group.explain().monthly_cost == pytest.approx(3 * 0.08e-9 * stat.stored_bytes)


def test_explain(cluster: Cluster, group: tiermem.Group) -> None:
    with pytest.raises(tiermem.NotFoundError):
        group.explain()
    group.commit(puts={"state": os.urandom(1000)}, idle_time=timedelta(hours=1))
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


def test_targets(cluster: Cluster, client: tiermem.Client, group: tiermem.Group) -> None:
    client.set_target(group.namespace, 0.05)
    assert client.get_overrides(group.namespace).target == timedelta(milliseconds=50)
    with pytest.raises(tiermem.NotFoundError):
        group.set_target("dram")
    group.commit(puts={"state": b"Lisbon"}, idle_time=timedelta(days=1))
    asynchronous = tiermem.AsyncClient(cluster.endpoints, timeout=60)
    asyncio.run(
        asynchronous.group(group.namespace, group.name).set_target("dram", object_name="state")
    )
    assert group.get_overrides(object_name="state") == tiermem.Overrides("dram", None)
    explanation = group.explain()
    assert (explanation.target, explanation.target_scope) == ("dram", "object")
    with pytest.raises(tiermem.ConflictError):
        group.move("archive")
    group.set_target(None, object_name="state")
    assert group.explain().target_scope == "namespace"
    for invalid in [0, -1, "ssd"]:
        with pytest.raises(tiermem.InvalidArgumentError):
            group.set_target(invalid)


def test_ttl(client: tiermem.Client, group: tiermem.Group) -> None:
    group.commit(puts={"state": b"Lisbon"})
    group.set_ttl(math.inf)
    client.set_ttl(group.namespace, 0.001)
    assert group.get_overrides().ttl == timedelta.max
    assert group.explain().expiry_delay is None
    with pytest.raises(tiermem.InvalidArgumentError):
        group.set_ttl(0)
    group.set_ttl(None)
    wait_until(lambda: group.stat().version == 0, 60)
