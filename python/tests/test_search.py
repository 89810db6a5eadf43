"""Searches and `read_many`, against a real cluster."""

import asyncio
import json
import math
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from cluster import run_cluster, run_command, wait_until

import tiermem
from tiermem import InvalidArgumentError, LimitExceededError, Put

FACTS = {
    "a": Put(b"1", embedding=[1, 0], text="Lisbon in May", attributes={"topic": "travel"}),
    "b": Put(b"2", embedding=np.array([3.0, 3.0]), text="Lisbon", attributes={"rank": 2}),
    "c": Put(b"", embedding=[[-1, 0], [0, 0.5]], metadata={"key": "value"}),
    "d": Put(b"4", text="Porto"),
    "state": b"not searchable",
}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, "abcd"),
        ({"vector": [1, 0.1]}, "abc"),
        ({"vector": [1, 0.1], "metric": "dot"}, "bac"),
        ({"vector": [1, 0.1], "metric": "l2", "exact": False}, "acb"),
        ({"vector": [0, 1], "limit": 1, "offset": 1}, "b"),
        ({"vector": [0, 1], "limit": 1, "filter": {"topic": "travel"}}, "a"),
        ({"text": "LISBON?"}, "ba"),
        ({"text": "!"}, ""),
        ({"text": "may porto", "vector": [0, 1]}, "acdb"),
        ({"filter": {"rank": {"$nin": {2, 3}}}, "name_prefix": "d"}, "d"),
    ],
    ids=str,
)
def test_search_returns_the_expected_names(group, options, expected):
    version = group.commit(FACTS).version
    result = group.search(**options)
    assert (result.version, "".join(hit.name for hit in result.hits)) == (version, expected)


def test_hit_has_its_object_and_reads_omit_the_fields(cluster, group):
    assert group.search(vector=[1]) == tiermem.SearchResult(0, [])
    group.commit(FACTS | {"large": Put(bytes(range(256)) * 20_000, text="large")})
    async_group = tiermem.AsyncClient(cluster.endpoints).group(group.namespace, group.name)
    (hit,) = asyncio.run(async_group.search(vector=[2, 0], limit=1)).hits
    assert (hit.score, hit.data, hit.size, hit.group) == (1, b"1", 1, group.name)
    assert (hit.text, hit.attributes) == ("Lisbon in May", {"topic": "travel"})
    assert (
        group.search(text="large").hits[0].data == group.get("large") == bytes(range(256)) * 20_000
    )
    assert group.search(text="large", metadata_only=True).hits[0].data == b""
    stored = group.read([tiermem.ObjectRead("large", 2**20, 2)]).objects["large"]
    assert (stored.data, stored.size) == (b"\0\1", 256 * 20_000)
    assert group.get_search_fields("c") == tiermem.SearchFields([[-1, 0], [0, 0.5]], "", {})
    assert group.get_search_fields("state") is None

    group.commit({"a": b"no fields", "e": Put(b"", text="later")}, deletes=["b"])
    assert group.search(text="lisbon").hits == []
    write_time = group.search(text="later").hits[0].write_time
    assert [hit.name for hit in group.search(written_after=write_time).hits] == ["e"]
    assert [hit.name for hit in group.search(written_before=write_time).hits] == ["c", "d", "large"]


def test_empty_text_has_no_hit(group):
    group.commit(FACTS)
    assert group.search(text="").hits == []


def test_retry_may_reorder_the_attributes(client, group):
    request_id = client.create_request_id()
    results = [
        group.commit({"a": Put(b"", attributes={"trip": attributes})}, request_id=request_id)
        for attributes in ({"day": 2, "city": "Porto"}, {"city": "Porto", "day": 2})
    ]
    assert results[0] == results[1]
    with pytest.raises(InvalidArgumentError, match="request ID"):
        group.commit({"a": Put(b"", attributes={"trip": {"day": 3}})}, request_id=request_id)


def test_invalid_input_is_refused_without_effect(group):
    version = group.commit(FACTS).version
    for options, error, message in [
        ({"vector": [1, 2, 3]}, InvalidArgumentError, "has 2 dimensions"),
        ({"vector": [1, math.nan]}, InvalidArgumentError, "NaN at index 1"),
        ({"vector": []}, InvalidArgumentError, "0 dimensions"),
        ({"vector": ["1"]}, TypeError, "must have numbers"),
        ({"vector": [1] * 20_000}, LimitExceededError, "dimension count"),
        ({"metric": "manhattan"}, InvalidArgumentError, "metric"),
        ({"filter": {"a": {"$regex": "b"}}}, InvalidArgumentError, "regex"),
        ({"filter": {"a": math.nan}}, InvalidArgumentError, "valid JSON"),
        ({"limit": 100_001}, LimitExceededError, "limit"),
    ]:
        with pytest.raises(error, match=message):
            group.search(**options)
    for options, error, message in [
        ({"embedding": [1, 2, 3]}, InvalidArgumentError, r"\[2, 3\] dimensions"),
        ({"embedding": [1, 1e200]}, InvalidArgumentError, "inf at index 1"),
        ({"embedding": [[1, 2], [1]]}, InvalidArgumentError, "2 and 1 dimensions"),
        ({"attributes": {"a": 10**400}}, InvalidArgumentError, "attributes"),
        ({"text": "x" * 10**6}, LimitExceededError, "text and attributes"),
    ]:
        with pytest.raises(error, match=message):
            group.commit({"new": Put(b"", **options)})
    assert group.stat().version == version


def test_namespace_has_the_same_hits_in_one_shard_and_in_three():
    generator, words = random.Random(0), ["red", "green", "blue", "black", "white"]
    with run_cluster() as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for name in ["a", "g1", "g2", "g3", "g4"]:
            puts = {}
            for index in range(50):
                text = " ".join(generator.choices(words, k=generator.randint(1, 6)))
                embedding = [generator.random() for _ in range(4)]
                puts[f"{name}/{index}"] = Put(b"", embedding=embedding, text=text)
            client.group("split", name).commit(puts)
            client.group("whole", "group").commit(puts if name != "a" else {})

        def compare_searches():
            vector, text = {"vector": [1, 2, 3, 4]}, {"text": "red blue"}
            for options in [{}, vector, text, vector | text]:
                actual = client.search("split", "g", limit=70, offset=5, **options).hits
                expected = client.group("whole", "group").search(limit=70, offset=5, **options).hits
                assert [(h.name, h.score) for h in actual] == [(h.name, h.score) for h in expected]
                assert all(hit.name.startswith(hit.group) for hit in actual)

        compare_searches()
        for name in ("g2", "g4"):
            run_command("shard", "split", "--at", f"split/{name}", "--endpoints", cluster.endpoints)
        compare_searches()


def test_text_scores_of_a_split_namespace_belong_to_the_snapshots_of_its_hits() -> None:
    with run_cluster() as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for name in ("h", "p"):
            run_command("shard", "split", "--at", f"split/{name}", "--endpoints", cluster.endpoints)

        def toggle_text(group_name: str, commit_count: int) -> None:
            for index in range(commit_count):
                put = Put(b"", text=["Porto", "Lisbon"][index % 2])
                client.group("split", group_name).commit({"fact": put})

        for name in "amz":
            toggle_text(name, 1)
        with ThreadPoolExecutor() as executor:
            writers = [executor.submit(toggle_text, name, 400) for name in "amz"]
            is_finished = False
            while not is_finished:
                is_finished = all(writer.done() for writer in writers)
                scores = [hit.score for hit in client.search("split", text="lisbon").hits]
                # All three texts have one word, so the number of hits determines their score.
                expected = math.log(4 / (len(scores) + 0.5))
                assert scores == pytest.approx([expected] * len(scores))
        assert ([writer.result() for writer in writers], len(scores)) == ([None] * 3, 3)


def test_size_limit_of_a_split_namespace_counts_only_the_hits() -> None:
    values = {f"{index:02}": bytes([index]) * (4 << 20) for index in range(18)}
    with run_cluster() as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=60)
        run_command("shard", "split", "--at", "split/09", "--endpoints", cluster.endpoints)
        for name, data in values.items():
            client.group("split", name).commit({"file": Put(data, embedding=[1], text="map")})
        hits = client.search("split", vector=[1], text="map", offset=8, limit=2).hits
        assert [hit.group for hit in hits if hit.data == values[hit.group]] == ["08", "09"]
        with pytest.raises(LimitExceededError, match="the hits are too large"):
            client.search("split", text="map", limit=18)
        # Even without their data, the candidates of one shard exceed a message.
        put = Put(b"x", attributes={"report": "r" * 900_000})
        for start in (0, 40):
            puts = {f"{index:02}": put for index in range(start, start + 40)}
            client.group("split", "reports").commit(puts)
        hits = client.search("split", filter={"report": {"$exists": True}}, offset=78).hits
        expected = [(name, b"x", put.attributes) for name in ("78", "79")]
        assert [(hit.name, hit.data, hit.attributes) for hit in hits] == expected


def test_export_and_command_line_keep_the_fields(cluster, group, tmp_path):
    address, endpoints = f"{group.namespace}/{group.name}", ("--endpoints", cluster.endpoints)
    group.commit(FACTS | {"large": Put(bytes(range(251)) * 70_000, embedding=[1, 1])})
    fields = ["--embedding", "[-2, 1]", "--text", "Faro\n", "--attributes", '{"rank": 1}']
    run_command("put", f"{address}/e", "--value", "5", *fields, *endpoints)

    def describe_hits():
        hits = group.search(vector=[1, 2], text="porto faro").hits
        return [(h.name, h.score, h.data, h.text, h.attributes, h.write_time) for h in hits]

    expected = describe_hits()
    run_command("export", tmp_path, "--namespace", group.namespace, *endpoints)
    group.delete()
    run_command("import", tmp_path, *endpoints)
    assert (len(expected), describe_hits() == expected) == (6, True)
    options = ["--vector", "-1,0", "--metric", "dot", "--filter", '{"rank": {"$lt": 2}}']
    (hit,) = json.loads(run_command("search", address, *options, "--json", *endpoints))["hits"]
    assert (hit["name"], hit["score"], hit["attributes"]) == ("e", 2, {"rank": 1})
    table = run_command("search", group.namespace, "--text", "faro", *endpoints)
    assert table.splitlines()[1].split()[1:] == [f"{address}/e", r"Faro\n"]


def test_fields_count_against_the_quota_and_stay_in_their_tenant(secure):
    client, other = (secure.connect(secure.create_tenant(name)) for name in ("first", "second"))
    group = client.group("user", "facts")
    group.commit(FACTS)
    assert (len(client.search("user").hits), other.search("user").hits) == (4, [])
    secure.run_command("tenant", "set", "first", "--max-bytes", "100KB")

    def is_refused():
        try:
            group.commit({"long": Put(b"", text="x" * 200_000)})
        except tiermem.QuotaExceededError:
            return True
        group.commit(deletes=["long"])
        return False

    wait_until(is_refused)


def test_read_many_keeps_the_order_of_the_groups(client, namespace):
    addresses = [(f"{namespace}-{index % 7}", str(index)) for index in range(300)]
    for address in addresses[::3]:
        client.group(*address).commit({"state": address[1].encode()}, {"log": [b"1", b"2"]})
    expected = [client.group(*address).read(["state"], {"log": 1}) for address in addresses]
    actual = client.read_many(addresses, ["state"], {"log": 1})
    assert [(s.objects, s.traces) for s in actual] == [(s.objects, s.traces) for s in expected]
    assert (actual[3].objects["state"].data, client.read_many([])) == (b"3", [])
    with pytest.raises(InvalidArgumentError, match="group name is empty"):
        client.read_many([(namespace, "")])
