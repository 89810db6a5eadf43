"""Shows that the checker can fail: it must reject each mutated copy of a valid record."""

import copy
from collections.abc import Callable
from dataclasses import replace
from typing import TypeAlias

from checker import check_history
from history import Event

# A mutation edits the event and returns True, or returns False if it does not fit the event.
Mutation: TypeAlias = Callable[[Event], bool]
MUTATIONS: list[Mutation] = []


def register_mutation(mutation: Mutation) -> Mutation:
    MUTATIONS.append(mutation)
    return mutation


def get_trace_digests(event: Event) -> list[str]:
    trace = event.result.traces.get("log") if event.operation == "read" else None
    return trace.digests if trace else []


def is_append(event: Event) -> bool:
    return event.operation == "commit" and event.result.first_offsets.get("log", 0) > 0


@register_mutation
def lose_acknowledged_write(event: Event) -> bool:
    if event.operation != "read" or not event.result.objects:
        return False
    event.result.objects.popitem()
    return True


@register_mutation
def serve_stale_read(event: Event) -> bool:
    """Delay an early read, whose content stays consistent, to after the end of the run."""
    event.start_time += 1e6
    event.end_time += 1e6
    return event.operation == "read" and event.result.version > 0 and "log" in event.request.traces


@register_mutation
def reorder_trace_records(event: Event) -> bool:
    get_trace_digests(event).reverse()
    return len(get_trace_digests(event)) > 1


@register_mutation
def duplicate_trace_record(event: Event) -> bool:
    digests = get_trace_digests(event)
    digests.extend(digests[-1:])
    return bool(digests)


@register_mutation
def undo_trim(event: Event) -> bool:
    trace = event.result.traces.get("log") if event.operation == "read" else None
    if not trace or not trace.start_offset:
        return False
    event.result.traces["log"] = replace(trace, start_offset=0)
    return True


@register_mutation
def replace_object_data(event: Event) -> bool:
    if event.operation != "read" or len(event.result.objects) < 2:
        return False
    first, second, *_ = event.result.objects.values()
    event.result.objects[first.name] = replace(first, digest=second.digest)
    return bool(first.digest != second.digest)


@register_mutation
def shift_append_offset(event: Event) -> bool:
    if not is_append(event):
        return False
    event.result.first_offsets["log"] += 1
    return True


@register_mutation
def violate_trace_length_condition(event: Event) -> bool:
    if not is_append(event):
        return False
    event.request.if_trace_lengths["log"] = 10**9
    return True


@register_mutation
def hide_skipped_put(event: Event) -> bool:
    return event.operation == "commit" and bool(event.result.skipped and event.result.skipped.pop())


@register_mutation
def change_repeated_result(event: Event) -> bool:
    event.repeated_result = "ConflictError"
    return event.operation == "commit"


@register_mutation
def skip_object_in_page(event: Event) -> bool:
    if event.operation != "read" or not event.result.pages or not event.result.pages[0][0]:
        return False
    event.result.pages[0][0].pop()
    return True


@register_mutation
def list_absent_group(event: Event) -> bool:
    if event.operation != "list_groups":
        return False
    event.result.append("😀")
    return True


def create_refusal_mutation(error: str, events: list[Event]) -> Mutation:
    reads = [event for event in events if event.operation == "read" and not event.error]
    observed_versions = {(read.group, read.result.version) for read in reads if read.result.version}

    def refuse_applied_commit(event: Event) -> bool:
        event.error = error
        return is_append(event) and (event.group, event.result.version) in observed_versions

    refuse_applied_commit.__name__ += f"_with_{error}"
    return refuse_applied_commit


def check_mutations(all_events: list[Event]) -> tuple[int, list[str]]:
    """Return the count of mutated records and a message for each that was not rejected."""
    events = [event for event in all_events if event.namespace == "user-0"]
    events.sort(key=lambda event: event.start_time)
    errors = ("ConflictError", "TierFullError", "UnavailableError")
    mutations = MUTATIONS + [create_refusal_mutation(error, events) for error in errors]
    failures = []
    for mutation in mutations:
        for index, event in enumerate(events):
            if not event.error and mutation(mutated := copy.deepcopy(event)):
                record = [*events[:index], mutated, *events[index + 1 :]]
                if not check_history([item for item in record if item.group in ("", event.group)]):
                    failures.append(f"the checker accepted {mutation.__name__}")
                break
        else:
            failures.append(f"no event fits {mutation.__name__}")
    return len(mutations), failures
