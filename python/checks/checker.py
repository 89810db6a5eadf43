"""Checks a record against the promises. It needs no cluster.

Each group must have a linearization. Acknowledged versions fix the order of most commits, so the
search branches only on deletions, which have no version. A commit that was refused is left out, so
any effect of it makes a later observation impossible.
"""

from collections import defaultdict
from dataclasses import replace

from history import Event
from model import State, apply_commit, describe_object, evaluate_conditions, evaluate_read

SEARCH_STEP_LIMIT = 1_000_000
EXPECTED_ERRORS = {
    "commit": {"ConflictError", "TierFullError", "UnavailableError"},
    "move": {"NotFoundError", "TierFullError", "UnavailableError", "OutcomeUnknownError"},
    "download": {"NotFoundError", "UnavailableError", "ConflictError"},
    "delete_namespace": {"UnavailableError", "OutcomeUnknownError"},
}


def check_history(events: list[Event]) -> list[str]:
    """Return one message for each violation."""
    violations = [message for event in events if (message := check_event(event))]
    for tenant in sorted({event.tenant for event in events}):
        groups = split_by_group([event for event in events if event.tenant == tenant])
        for (namespace, name), group_events in sorted(groups.items()):
            for check in (check_linearizability, check_holds):
                if message := check(group_events):
                    violations.append(f"{tenant}:{namespace}/{name}: {message}")
    return violations


def check_event(event: Event) -> str | None:
    if event.error and event.error not in EXPECTED_ERRORS.get(
        event.operation, {"UnavailableError"}
    ):
        return f"unexpected error: {format_event(event)}"
    if event.repeated_result not in (None, event.error or event.result):
        return f"a repeated request ID returned {event.repeated_result}: {format_event(event)}"
    is_listing = event.operation.startswith("list_") and not event.error
    if is_listing and event.result != sorted(set(event.result)):
        return f"a listing is not strictly ascending: {format_event(event)}"
    return None


def format_event(event: Event) -> str:
    outcome = f"{event.error}: {event.message}" if event.error else str(event.result)
    return (
        f"[{event.start_time:.3f}, {event.end_time:.3f}] {event.operation} "
        f"{event.namespace}/{event.group} {str(event.request)[:300]} -> {outcome[:300]}"
    )


def split_by_group(events: list[Event]) -> dict[tuple[str, str], list[Event]]:
    """Project listings and namespace deletions onto each group that they concern."""
    groups: dict[tuple[str, str], list[Event]] = defaultdict(list)
    for event in events:
        if event.group:
            groups[event.namespace, event.group].append(event)
        elif event.operation == "list_groups" and not event.error:
            for name in event.result:
                groups.setdefault((event.namespace, name), [])
    for event in (event for event in events if not event.group):
        for (namespace, name), group_events in groups.items():
            if event.operation == "delete_namespace" and namespace == event.namespace:
                is_unknown = event.error == "OutcomeUnknownError"
                group_events.append(replace(event, end_time=float("inf")) if is_unknown else event)
            elif event.error:
                continue
            elif event.operation == "nvme_full" and namespace == "holds":
                group_events.append(event)
            elif event.operation == "list_groups" and namespace == event.namespace:
                if name.startswith(event.request) or name in event.result:
                    is_valid = name.startswith(event.request)
                    exists = name in event.result if is_valid else None
                    group_events.append(replace(event, operation="exists", result=exists))
            elif event.operation == "list_namespaces" and namespace not in event.result:
                group_events.append(replace(event, operation="exists", result=False))
    return groups


def is_mutation(event: Event) -> bool:
    if event.operation == "delete_namespace":
        return event.error in ("", "OutcomeUnknownError")
    return event.operation == "commit" and not event.error


def is_observation(event: Event) -> bool:
    if event.operation == "commit":
        return event.error == "ConflictError"
    is_answered = event.error in ("", "NotFoundError")
    return is_answered and event.operation not in ("delete_namespace", "nvme_full")


def matches_state(event: Event, state: State) -> bool:
    expected: object
    match event.operation:
        case "commit":
            return not evaluate_conditions(state, event.request)
        case "move":
            return (state.version == 0) == (event.error == "NotFoundError")
        case "read":
            if event.result.version != state.version:
                return False
            expected = evaluate_read(state, event.request)
        case "download":
            expected = describe_object(state, event.request)
        case "cli_get":
            view = describe_object(state, event.request)
            expected = view and view.digest
        case "stat":
            size = sum(entry.size for entry in state.entries.values())
            stat = event.result
            actual = (stat.version, stat.object_count, stat.logical_bytes)
            return actual == (state.version, len(state.entries), size)
        case "exists":
            expected = state.version != 0
        case _:
            raise ValueError(f"unknown operation {event.operation!r}")
    return bool(event.result == expected)


def get_version(event: Event) -> int:
    return int(event.result.version) if event.operation == "commit" else 0


def apply_mutation(event: Event, state: State) -> State | None:
    if event.operation == "delete_namespace":
        return State()
    outcome = apply_commit(state, event.request, event.result.version)
    return outcome[0] if outcome and outcome[1] == event.result else None


def check_linearizability(group_events: list[Event]) -> str | None:
    events = [event for event in group_events if is_mutation(event) or is_observation(event)]
    events.sort(key=lambda event: event.start_time)
    versions = sorted(filter(None, map(get_version, filter(is_mutation, events))))
    if len(set(versions)) != len(versions):
        return "two commits were acknowledged with the same version"
    # A node of the search: the state, the count of applied `versions`, the count of started
    # events, and the indexes of the started events that are not linearized yet.
    stack: list[tuple[State, int, int, tuple[int, ...]]] = [(State(), 0, 0, ())]
    visited: set[tuple[int, tuple[int, ...], int, int]] = set()
    furthest = (-1, "")
    while stack and len(visited) < SEARCH_STEP_LIMIT:
        state, version_count, start_count, pending = stack.pop()
        # An observation changes nothing, so it is linearized as soon as it matches.
        pending = tuple(
            index
            for index in pending
            if is_mutation(events[index]) or not matches_state(events[index], state)
        )
        deadline = min((events[index].end_time for index in pending), default=float("inf"))
        while start_count < len(events) and events[start_count].start_time <= deadline:
            event = events[start_count]
            if is_mutation(event) or not matches_state(event, state):
                pending += (start_count,)
                deadline = min(deadline, event.end_time)
            start_count += 1
        if deadline == float("inf"):
            return None
        key = (start_count, pending, state.version, hash(frozenset(state.entries.items())))
        if key in visited:
            continue
        visited.add(key)
        if start_count - len(pending) > furthest[0]:
            blocked = min((events[index] for index in pending), key=lambda event: event.end_time)
            furthest = (start_count - len(pending), f"{state.version}: {format_event(blocked)}")
        for index in sorted(pending, key=lambda index: -events[index].end_time):
            if not is_mutation(events[index]):
                continue
            version = get_version(events[index])
            if version and version != versions[version_count]:
                continue
            if next_state := apply_mutation(events[index], state):
                remaining = tuple(other for other in pending if other != index)
                stack.append((next_state, version_count + bool(version), start_count, remaining))
    if stack:
        return f"the search exceeded SEARCH_STEP_LIMIT at version {furthest[1]}"
    return f"not linearizable after version {furthest[1]}"


def check_holds(events: list[Event]) -> str | None:
    """After a move of a group that has one client, `stat` shows that tier until the next touch."""
    held_tier, move_time = None, 0.0
    full_periods = [event for event in events if event.operation == "nvme_full"]
    for event in sorted(events, key=lambda event: event.start_time):
        if event.namespace != "holds":
            return None
        if event.operation == "move":
            held_tier, move_time = None if event.error else event.request, event.start_time
        elif event.operation in ("commit", "download"):
            held_tier = None
        elif event.operation == "stat" and not event.error:
            # docs/reference/placement.md exempts a hold in DRAM, and one on NVMe that is 95% full.
            is_exempt = held_tier == "nvme" and any(
                period.start_time < event.end_time and move_time < period.end_time
                for period in full_periods
            )
            if held_tier not in (None, "dram", event.result.tier) and not is_exempt:
                return f"the hold in {held_tier} ended without a touch: {format_event(event)}"
    return None
