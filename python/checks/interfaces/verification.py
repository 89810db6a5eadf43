"""Checks a history against a sequential model of each group.

The acknowledged writes of a group are replayed in version order. Each answer must equal the state
of the version that it names, and the versions of all calls must follow their real-time order.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from bursts import count_bursts
from clients import Address
from item_lists import check_item_lists
from items import Json, create_search_fields, hash_data, hash_search_fields
from ranking import Key, is_ranking_valid
from transports import UNKNOWN

GROUP_OPERATIONS = {"commit", "read", "search", "put", "get"}
EXPECTED_ERRORS = {UNKNOWN, "UnavailableError", "ConflictError", "TierFullError"}
# A namespace search names no version of a group without hits, so the possible ones are tried.
MAX_COMBINATION_COUNT = 100


class Value(NamedTuple):
    version: int
    seed: int
    size: int
    is_searchable: bool


@dataclass
class State:
    version: int = 0
    objects: dict[str, Value] = field(default_factory=dict)
    record_hashes: tuple[int, ...] = ()
    # The group cannot have had this state before `earliest_time` or after `latest_time`.
    earliest_time: float = -math.inf
    latest_time: float = math.inf
    observers: list[Json] = field(default_factory=list)

    def describe_object(self, name: str, offset: int = 0) -> list[object] | None:
        value = self.objects.get(name)
        return value and [name, value.version, hash_data(value.seed, value.size, offset)]

    def describe_content(self) -> Json:
        """Describe what an export keeps, in the form of `exports.describe_group`."""
        values = self.objects.items()
        return {
            "objects": {name: hash_data(value.seed, value.size) for name, value in values},
            "records": list(self.record_hashes),
            "search_fields": {
                name: hash_search_fields(**create_search_fields(value.seed))
                for name, value in values
                if value.is_searchable
            },
        }

    def has_conflict(self, request: Json) -> bool:
        return request.get("if_version", self.version) != self.version or any(
            condition["version"] != getattr(self.objects.get(condition["name"]), "version", 0)
            for condition in request.get("conditions", [])
        )

    def apply_write(self, write: Json) -> "State":
        request, version = write["request"], write["result"]["version"]
        base = State() if request.get("delete_group") else self
        prefixes = tuple(item["prefix"] for item in request.get("delete_ranges", []))
        objects = {key: item for key, item in base.objects.items() if not key.startswith(prefixes)}
        for name in request.get("deletes", []):
            objects.pop(name, None)
        objects |= {name: Value(version, *fields) for name, fields in request["puts"].items()}
        hashes = base.record_hashes + tuple(hash_data(*record) for record in request["appends"])
        return State(version, objects, hashes, write["start"], observers=[write])


class Checker:
    def __init__(self, events: list[Json]) -> None:
        self.counts: Counter[str] = Counter()
        self.violations: list[tuple[str, Json]] = []
        self.chains: dict[Address, list[State]] = defaultdict(lambda: [State()])
        events = sorted(events, key=lambda event: event["start"])
        for rule, is_satisfied, event in check_item_lists(events):
            self._check_rule(rule, is_satisfied, event)
        if bursts := [event for event in events if event["operation"] == "burst"]:
            self._check_bursts(bursts)
        exports = [event for event in events if event["operation"] == "export"]
        events = [event for event in events if event["operation"] in GROUP_OPERATIONS]
        writes = self._merge_attempts([event for event in events if "request_id" in event])
        reads = [event for event in events if "request_id" not in event]
        self._replay_writes([write for write in writes if "result" in write])
        for event in events:
            self._check_error(event)
        answers = [event for event in reads if "result" in event and event["operation"] != "get"]
        observations = [(event, self._observe_versions(event)) for event in answers]
        for chain in self.chains.values():
            self._check_order(chain)
        for event, states in observations:
            if states is not None and event["operation"] == "read":
                self._check_read(event, states[event["group"]])
            elif states is not None:
                self._check_search(event, states)
        for event in reads:
            if event["operation"] == "get" and event.get("error") in (None, "NotFoundError"):
                self._check_raw_value(event)
        for event in exports:
            self._check_export(event)
        for write in writes:
            if write.get("error") == "ConflictError":
                states = self._list_states(write, write["group"])
                has_cause = any(state.has_conflict(write["request"]) for state in states)
                self._check_rule("a conflict has a cause", has_cause, write)

    def _check_rule(self, rule: str, is_satisfied: bool, event: Json) -> bool:
        self.counts[rule] += 1
        if not is_satisfied:
            self.violations.append((rule, event))
        return is_satisfied

    def _check_error(self, event: Json) -> None:
        if event.get("is_required"):
            self._check_rule("a call succeeds while its shard must serve", "result" in event, event)
        if "error" in event and (event["operation"], event["error"]) != ("get", "NotFoundError"):
            self._check_rule("an error is documented", event["error"] in EXPECTED_ERRORS, event)

    def _merge_attempts(self, events: list[Json]) -> list[Json]:
        attempts_by_id, writes = defaultdict(list), []
        for event in events:
            attempts_by_id[event["request_id"]].append(event)
        for attempts in attempts_by_id.values():
            definite = [event for event in attempts if event.get("error") != UNKNOWN]
            if self._check_rule("a write gets a definite outcome", bool(definite), attempts[-1]):
                writes.append(definite[0] | {"start": attempts[0]["start"]})
            for event in definite[1:]:
                is_equal = event.get("result") == definite[0].get("result")
                self._check_rule("a retry returns the first result", is_equal, event)
        return writes

    def _replay_writes(self, writes: list[Json]) -> None:
        for write in sorted(writes, key=lambda write: write["result"]["version"]):
            chain, request = self.chains[write["namespace"], write["group"]], write["request"]
            previous, state = chain[-1], chain[-1].apply_write(write)
            offsets = [len(state.record_hashes) - 1] if request["appends"] else []
            is_valid = state.version > previous.version and not previous.has_conflict(request)
            is_valid &= write["result"]["first_offsets"] == offsets
            self._check_rule("a write follows the previous one", is_valid, write)
            chain.append(state)

    def _observe_versions(self, event: Json) -> dict[str, State] | None:
        """Return the state of each group whose version `event` names, or None for a violation."""
        result, states = event["result"], {}
        versions = {(hit["group"], hit["group_version"]) for hit in result.get("hits", [])}
        if event["group"]:
            versions.add((event["group"], result["version"]))
        for group, version in versions:
            chain = self.chains[event["namespace"], group]
            state = chain[bisect.bisect_right(chain, version, key=lambda item: item.version) - 1]
            is_valid = state.version == version and group not in states
            if not self._check_rule("an answer has one acknowledged version", is_valid, event):
                return None
            state.observers.append(event)
            states[group] = state
        return states

    def _check_order(self, chain: list[State]) -> None:
        for previous, state in itertools.pairwise(chain):
            start_times = [event["start"] for event in previous.observers]
            state.earliest_time = max(state.earliest_time, previous.earliest_time, *start_times)
        latest_time = math.inf
        for state in reversed(chain):
            state.latest_time = latest_time
            for event in state.observers:
                is_ordered = event["start"] <= state.latest_time
                is_ordered &= event["end"] >= state.earliest_time
                self._check_rule("versions follow real time", is_ordered, event)
                latest_time = min(latest_time, event["end"])

    def _list_states(self, event: Json, group: str) -> list[State]:
        return [
            state
            for state in self.chains[event["namespace"], group]
            if state.earliest_time <= event["end"] and state.latest_time >= event["start"]
        ]

    def _check_read(self, event: Json, state: State) -> None:
        request, result, hashes = event["request"], event["result"], state.record_hashes
        prefix, record_count = request["ranges"][0]["prefix"], request["traces"][0]["last"]
        names = sorted(name for name in state.objects if name.startswith(prefix))
        objects = list(map(state.describe_object, names))
        traces = [[len(hashes), *hashes[-record_count:]]] if hashes else []
        is_equal = (result["objects"], result["traces"]) == (objects, traces)
        self._check_rule("a read equals its version", is_equal, event)

    def _check_raw_value(self, event: Json) -> None:
        name, offset = event["request"]["name"], event["request"]["offset"]
        actual = [name, *event["result"]["object"]] if "result" in event else None
        states = self._list_states(event, event["group"])
        is_current = any(state.describe_object(name, offset) == actual for state in states)
        self._check_rule("a raw value is current", is_current, event)

    def _check_bursts(self, events: list[Json]) -> None:
        for event in events:
            violations = event["result"]["violations"]
            self._check_rule("each call of a burst is right", not violations, {"calls": violations})
        commit_count, burst_count = count_bursts(events)
        self.counts.update(
            {"commits in bursts": commit_count, "changes to a high rate": burst_count}
        )
        self._check_rule("ten bursts reach a high rate", burst_count >= 10, {"count": burst_count})

    def _check_export(self, event: Json) -> None:
        copies = event["result"]["groups"]
        groups = {group for namespace, group in self.chains if namespace == event["namespace"]}
        for group in groups | copies.keys():
            copy = copies.get(group, State().describe_content())
            states = self._list_states(event, group)
            is_equal = any(state.describe_content() == copy for state in states)
            self._check_rule(
                "an imported group equals one version", is_equal, event | {"group": group}
            )

    def _check_search(self, event: Json, states: dict[str, State]) -> None:
        hits = event["result"]["hits"]
        is_equal = all(is_hit_valid(hit, states[hit["group"]]) for hit in hits)
        self._check_rule("each hit equals its version", is_equal, event)
        candidates = {group: [state] for group, state in states.items()}
        if not event["group"]:
            for namespace, group in self.chains:
                if namespace == event["namespace"] and group not in states:
                    candidates[group] = self._list_states(event, group)
        is_valid = False
        for index, objects in enumerate(combine_states(candidates)):
            if index == MAX_COMBINATION_COUNT:
                self.counts["rankings skipped for too many possible versions"] += 1
                return
            if is_valid := is_ranking_valid(objects, event["request"], hits):
                break
        self._check_rule("a ranking equals brute force", is_valid, event)


def combine_states(candidates: dict[str, list[State]]) -> Iterator[dict[Key, Json]]:
    """Yield the search fields for each choice of one state for each group."""
    for states in itertools.product(*candidates.values()):
        yield {
            (group, name): create_search_fields(value.seed)
            for group, state in zip(candidates, states, strict=True)
            for name, value in state.objects.items()
            if value.is_searchable
        }


def is_hit_valid(hit: Json, state: State) -> bool:
    name = hit["object"][0]
    if hit["object"] != state.describe_object(name):
        return False
    fields = create_search_fields(state.objects[name].seed)
    return (hit["text"], hit["attributes"]) == (fields["text"], fields["attributes"])
