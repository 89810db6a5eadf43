"""Checks the calls of the framework adapters and of MCP, which append to lists and read them."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from items import Json
from transports import UNKNOWN

# A store and the memories of MCP are sets.
UNORDERED_FRAMEWORKS = {"store", "mcp"}
# A failed run of a graph can leave pending writes, which the next run discards.
NON_ATOMIC_FRAMEWORKS = {"saver"}
EXPECTED_ERRORS = {UNKNOWN, "UnavailableError", "ConflictError"}


def check_item_lists(events: list[Json]) -> Iterator[tuple[str, bool, Json]]:
    """Yield each rule, whether an event satisfies it, and that event. `events` are sorted."""
    events_by_list = defaultdict(list)
    for event in events:
        if event["operation"] in ("append_item", "list_items"):
            events_by_list[event["namespace"], event["request"]["list"]].append(event)
            if "error" in event:
                is_expected = event["error"] in EXPECTED_ERRORS and not event.get("is_required")
                yield "an adapter fails only as documented", is_expected, event
    for calls in events_by_list.values():
        appends = {e["request"]["item"]: e for e in calls if e["operation"] == "append_item"}
        reads = [e for e in calls if e["operation"] == "list_items" and "result" in e]
        for read in reads:
            for rule, is_satisfied in check_read(read, appends, reads):
                yield rule, is_satisfied, read


def check_read(
    read: Json, appends: dict[str, Json], reads: list[Json]
) -> Iterator[tuple[str, bool]]:
    items, framework = read["result"]["items"], read["request"]["framework"]
    is_atomic = framework not in NON_ATOMIC_FRAMEWORKS
    required = {
        item for item, call in appends.items() if "result" in call and call["end"] < read["start"]
    }
    yield "a list has each acknowledged item", required <= set(items)
    possible = {
        item
        for item, call in appends.items()
        if call["start"] < read["end"] and (call.get("error") in (None, UNKNOWN) or not is_atomic)
    }
    has_no_duplicate = len(set(items)) == len(items)
    yield "a list has no duplicate or refused item", has_no_duplicate and set(items) <= possible
    is_ordered = framework not in UNORDERED_FRAMEWORKS
    if is_ordered:
        calls = [appends[item] for item in items if "result" in appends.get(item, {})]
        pairs = itertools.combinations(calls, 2)
        yield "a list is in real-time order", all(a["start"] < b["end"] for a, b in pairs)
    if is_atomic:
        earlier = [other["result"]["items"] for other in reads if other["end"] < read["start"]]
        is_extended = all(
            other == items[: len(other)] if is_ordered else set(other) <= set(items)
            for other in earlier
        )
        yield "a list extends each earlier read", is_extended
