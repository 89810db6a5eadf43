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
}


def has_content(event: Json) -> bool:
    result = event.get("result", {"version": 0})
    return all(result.values()) and all(hit["score"] for hit in result.get("hits", []))


def list_undetected_anomalies(events: list[Json]) -> list[str]:
    """Uses the namespace with the most raw reads, which are the rarest calls."""
    raw_reads = [event for event in events if event["operation"] == "get" and has_content(event)]
    ((namespace, _),) = Counter(event["namespace"] for event in raw_reads).most_common(1)
    events = [event for event in events if event["namespace"] == namespace]
    events.sort(key=lambda event: event["start"])
    undetected = []
    for name, (operation, mutate_event) in ANOMALIES.items():
        index, event = next(
            (index, copy.deepcopy(event))
            for index, event in enumerate(events)
            if event["operation"] == operation and has_content(event)
        )
        mutate_event(event)
        if not Checker([*events[:index], event, *events[index + 1 :]]).violations:
            undetected.append(name)
    return undetected
