"""`delete_for_runs` and `sweep_ttl` read only the groups that they may change."""

from datetime import timedelta
from types import SimpleNamespace

import pytest
from cluster import Cluster, run_command, wait_until
from cluster_time import replace_cluster_time
from secure_cluster import SecureCluster
from test_langgraph_saver import create_config, put_values
from traffic import measure_traffic

import tiermem
from tiermem import TAG_PREFIX, Client, NameRange, Put, RangeRead
from tiermem.langgraph import TiermemSaver, TiermemStore


def copy_without_tags(client: Client, namespace: str, source: str, target: str) -> tiermem.Group:
    """Create a month-old group that lacks its tags, like one of format 1."""
    (page,) = client.group(namespace, source).read(ranges=[RangeRead(start="a")]).ranges
    puts = {stored.name: Put(stored.data, metadata=stored.metadata) for stored in page.objects}
    group = client.group(namespace, target)
    group.commit(puts, idle_time=timedelta(days=30.5))
    return group


def test_listing_by_tags_spans_shards(client: Client, cluster: Cluster, namespace: str) -> None:
    for name, tags in {"a": ["", "red"], "b": ["blue"], "y": [""], "z": ["red", "rose"]}.items():
        client.group(namespace, name).commit({TAG_PREFIX + tag: b"" for tag in tags})
    run_command("shard", "split", "--at", f"{namespace}/m", "--endpoints", cluster.endpoints)
    assert set(client.list_groups(namespace, tags=NameRange("r"))) == {"a", "z"}
    assert set(client.list_groups(namespace, "z", tags=NameRange())) == {"z"}
    assert list(client.list_groups(namespace, unmarked=True)) == ["b", "z"]
    assert list(client.list_groups(f"{namespace}-other", tags=NameRange())) == []
    with pytest.raises(tiermem.InvalidArgumentError, match="tags or unmarked"):
        list(client.list_groups(namespace, tags=NameRange(), unmarked=True))


def test_deletion_of_runs_reads_only_their_threads(client: Client, namespace: str) -> None:
    saver = TiermemSaver(client, namespace=namespace)
    for name in map(str, range(30)):
        first = put_values(saver, create_config(name), {}, run_id=f"first {name}")
        put_values(saver, first, {}, run_id=f"second {name}")
    saver.copy_thread("7", "copy")
    with measure_traffic() as traffic:
        saver.delete_for_runs(["absent"])
    assert traffic.read_count == 0
    old, expiring = (copy_without_tags(client, namespace, "7", name) for name in ("old", "ttl"))
    expiring.set_ttl(timedelta(days=90))
    version = expiring.stat().version
    saver.delete_for_runs(["absent"])
    assert (old.stat().idle_time.days, expiring.stat().version) == (30, version)
    assert list(client.list_groups(namespace, unmarked=True)) == ["ttl"]
    with measure_traffic() as traffic:
        saver.delete_for_runs(["second 7"])
    assert traffic.read_count == 2 * 4
    assert list(saver.list(None, filter={"run_id": "second 7"})) == []
    assert len(list(saver.list(None))) == 2 * 33 - 4


@pytest.mark.usefixtures("without_object_ttls")
def test_sweep_reads_only_groups_that_are_due(
    client: Client, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = SimpleNamespace(minutes=0)
    replace_cluster_time(monkeypatch, lambda: clock.minutes * 60.0)
    store = TiermemStore(client, namespace=namespace)

    def sweep_at(minutes: int) -> tuple[int, bool]:
        clock.minutes = minutes
        with measure_traffic() as traffic:
            return store.sweep_ttl(), traffic.read_count > 0

    store.put(("endless",), "key", {})
    for ttl in (30, 10, 20):
        store.put(("user",), str(ttl), {}, ttl=ttl)
    assert sweep_at(1) == (0, False)
    old = copy_without_tags(client, namespace, "user.", "old.")
    assert [sweep_at(2), sweep_at(8)] == [(0, True), (0, False)]
    assert old.stat().idle_time.days == 30
    assert store.get(("user",), "10")
    assert [sweep_at(11), sweep_at(17)] == [(1, True), (0, False)]
    assert [sweep_at(21), sweep_at(29), sweep_at(30)] == [(3, True), (0, False), (2, True)]
    assert sweep_at(1000) == (0, False)
    store.delete(("endless",), "key")
    assert list(client.list_groups(namespace)) == []


def test_prune_works_over_the_quota(secure: SecureCluster) -> None:
    client = secure.connect(secure.create_tenant("full"))
    saver = TiermemSaver(client)
    first = put_values(saver, create_config(), {"items": ["a"]}, run_id="first")
    second = put_values(saver, first, {"items": ["a", "b"]}, run_id="second")
    secure.run_command("tenant", "set", "full", "--max-bytes", "1B")

    def is_quota_enforced() -> bool:
        try:
            client.group("other", "group").commit({"name": b"data"})
        except tiermem.QuotaExceededError:
            return True
        return False

    wait_until(is_quota_enforced)
    saver.prune(["thread"])
    assert [saved.config for saved in saver.list(None)] == [second]
