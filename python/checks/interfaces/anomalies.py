"""Injects anomalies into a valid history, each of which the checker must detect."""

import copy
from collections import Counter
from collections.abc import Callable

from items import Json
from verification import Checker


def delay_call(event: Json) -> None:
    event.update(start=event["start"] + 10_000, end=event["end"] + 10_000)


def fail_call(error: str) -> Callable[[Json], None]:
    def replace_result(event: Json) -> None:
        del event["result"]
        event["error"] = error

    return replace_result


def increment_result(*path: str | int) -> Callable[[Json], None]:
    def increment_field(event: Json) -> None:
        container = event["result"]
        for key in path[:-1]:
            container = container[key]
        container[path[-1]] += 1

    return increment_field


def replace_first_records(event: Json) -> None:
    for group in event["result"]["groups"].values():
        group["records"] = [0, *group["records"][1:]]


ANOMALIES: dict[str, tuple[str, Callable[[Json], object]]] = {
    "stale read": ("read", delay_call),
    "wrong byte": ("read", increment_result("objects", 0, 2)),
    "lost object": ("read", lambda event: event["result"]["objects"].pop()),
    "gap in a trace": ("read", lambda event: event["result"]["traces"][0].pop(1)),
    "duplicate append": ("commit", increment_result("first_offsets", 0)),
    "refused commit is applied": ("commit", fail_call("UnavailableError")),
    "wrong ETag": ("get", increment_result("object", 0)),
    "stale search": ("search", delay_call),
    "omitted best hit": ("search", lambda event: event["result"]["hits"].pop(0)),
    "hit of another version": ("search", increment_result("hits", 0, "object", 1)),
    "wrong score": ("search", increment_result("hits", 0, "score")),
    "internal error": ("search", fail_call("TiermemError")),
    "import changes a record": ("export", replace_first_records),
    "import loses groups": ("export", lambda event: event["result"]["groups"].clear()),
    "stale list": ("list_items", delay_call),
    "duplicate item": (
        "list_items",
        lambda event: (items := event["result"]["items"]).append(items[0]),
    ),
}


def has_content(event: Json) -> bool:
    result = event.get("result", {"version": 0})
    return all(result.values()) and all(hit["score"] for hit in result.get("hits", []))


def list_undetected_anomalies(events: list[Json]) -> list[str]:
    """Uses, for each operation that the history has, the namespace with the most such calls."""
    events = sorted(events, key=lambda event: event["start"])
    undetected = []
    for name, (operation, mutate_event) in ANOMALIES.items():
        calls = [
            event for event in events if event["operation"] == operation and has_content(event)
        ]
        if not calls and operation in ("export", "list_items"):
            continue
        ((namespace, _),) = Counter(event["namespace"] for event in calls).most_common(1)
        original = next(event for event in calls if event["namespace"] == namespace)
        mutate_event(mutated := copy.deepcopy(original))
        others = [e for e in events if e["namespace"] == namespace and e is not original]
        if not Checker([*others, mutated]).violations:
            undetected.append(name)
    return undetected
