"""Every operator of a store filter selects the documented items, or the filter is refused."""

from datetime import date
from typing import Any

import pytest
from langgraph.store.base import PutOp

from tiermem import Client, InvalidArgumentError
from tiermem.langgraph import TiermemStore

VALUES: dict[str, Any] = {
    "a": {"rank": 1, "tags": ["red", 1], "trip": {"city": "Lisbon"}},
    "b": {"rank": 2, "tags": ["dark red", {"id": 1}], "trip": {"city": "Porto"}},
    "c": {"rank": True, "tags": "dark red", "trip": None},
    "d": {},
}


@pytest.mark.parametrize(
    ("fields", "expected_keys"),
    [
        ({"$or": [{"rank": 1}, {"rank": 2}]}, "ab"),
        ({"$or": [{"rank": 1}, {"rank": 2}], "trip": {"city": "Porto"}}, "b"),
        ({"$or": []}, ""),
        ({"$and": []}, "abcd"),
        ({"$and": [{"rank": {"$gte": 1}}, {"$not": {"rank": 2}}]}, "a"),
        ({"trip": {"$or": [{"city": "Porto"}, {"city": "Faro"}]}}, "b"),
        ({"rank": {"$not": {"$gt": 1}}}, "acd"),
        ({"rank": {"$in": [1.0, None]}}, "ad"),
        ({"rank": {"$nin": [1, 2]}}, "cd"),
        ({"tags": {"$contains": "red"}}, "ac"),
        ({"tags": {"$contains": {"id": 1}}}, "b"),
        ({"tags": {"$contains": True}}, ""),
        ({"trip": {"$exists": True}}, "abc"),
        ({"trip": {"$exists": False}}, "d"),
        ({"trip": {"city": {"$exists": True}}}, "ab"),
        ({"trip": None}, "cd"),
    ],
    ids=str,
)
def test_operator_selects_items(
    client: Client, namespace: str, fields: Any, expected_keys: str
) -> None:
    store = TiermemStore(client, namespace=namespace)
    store.batch([PutOp(("user",), key, value) for key, value in VALUES.items()])
    assert "".join(item.key for item in store.search((), filter=fields)) == expected_keys


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"$nor": [{"rank": 1}]}, r"operator '\$nor'"),
        ({"$or": [{"rank": 1}, {"tags": [{"$regex": "r"}]}]}, r"operator '\$regex'"),
        ({"$or": {"rank": 1}}, "needs a list of filters"),
        ({"$and": [1]}, "needs a dict"),
        ({"$not": 1}, "needs a filter"),
        ({"rank": {"$in": "12"}}, "needs a list of values"),
        ({"rank": {"$exists": "false"}}, "needs True or False"),
        ({"rank": {"$gt": date(2020, 1, 1)}}, "needs a JSON value"),
        ({1: "a"}, "string keys"),
    ],
    ids=str,
)
def test_invalid_filter_is_refused_without_any_item(
    client: Client, namespace: str, fields: Any, message: str
) -> None:
    with pytest.raises(InvalidArgumentError, match=message):
        TiermemStore(client, namespace=namespace).search((), filter=fields)
