"""The clients. Each writes its calls and their results to a history, one line of JSON for each."""

import base64
import json
import random
import time
import zlib
from collections.abc import Callable
from typing import BinaryIO

from items import TOPICS, TRACE_NAME, WORDS, Json, create_data, create_search_fields, draw_vector
from transports import UNKNOWN, CallError, Transport, encode_data

Address = tuple[str, str | None]

# The share of commits that delete or overwrite. Without those, a group keeps its stored pages.
DELETION_SHARES = {"a": 0, "b": 0.03, "c": 0.5}
# A new namespace becomes the busiest one after this many seconds, so that the others cool.
SHIFT_INTERVAL = 10
WAVE_COHORT_COUNT, WAVE_COHORT_SIZE, WAVE_INTERVAL = 3, 400, 20
RESOLUTION_TIMEOUT = 400


def get_wave_address(index: int) -> Address:
    return f"wave-{index % 50}", f"g{index}"


def encode_commit(request: Json) -> Json:
    puts = [
        {"name": name, "data": encode_data(create_data(seed, size))}
        | (create_search_fields(seed) if is_searchable else {})
        for name, (seed, size, is_searchable) in request["puts"].items()
    ]
    records = [encode_data(create_data(*record)) for record in request["appends"]]
    appends = [{"name": TRACE_NAME, "records": records}]
    return {"delete_ranges": [], **request, "puts": puts, "appends": appends}


def summarize_response(operation: str, response: Json) -> Json:
    """Replace each payload by its CRC-32."""

    def hash_text(text: str) -> int:
        return zlib.crc32(base64.b64decode(text))

    def describe_object(item: Json) -> list[object]:
        return [item["name"], item["version"], hash_text(item["data"])]

    if operation == "get":
        return {"object": [response["version"], hash_text(response["data"])]}
    summary = {"version": response["version"]}
    if operation == "read":
        objects = [describe_object(item) for page in response["ranges"] for item in page["objects"]]
        traces = [[item["length"], *map(hash_text, item["records"])] for item in response["traces"]]
        return summary | {"objects": objects, "traces": traces, "tier": response.get("tier")}
    if operation == "search":
        fields = ("group", "group_version", "score", "text", "attributes")
        hits = [
            {"object": describe_object(hit)} | {field: hit.get(field) for field in fields}
            for hit in response["hits"]
        ]
        return summary | {"hits": hits}
    return summary | {"first_offsets": response["first_offsets"]}


class RecordingClient:
    def __init__(
        self, transport: Transport, history: BinaryIO, seed: str, has_search: bool
    ) -> None:
        self.transport, self.history, self.random = transport, history, random.Random(seed)
        self.has_search = has_search
        self.versions: dict[Address, int] = {}
        self.applied_writes: list[Callable[[], Json]] = []

    def record_call(
        self, operation: str, address: Address, request: Json, **fields: object
    ) -> Json:
        timeout = self.random.choice([0.05, 0.5, 2, 2, 3, 10])
        call = {"operation": operation, "namespace": address[0], "group": address[1]}
        call |= {"timeout": timeout, **fields}
        body = encode_commit(request) if "request_id" in call else request
        event = call | {"transport": self.transport.name, "request": request}
        event["start"] = time.monotonic()
        try:
            response = self.transport.send_call(call | {"body": body})
        except CallError as error:
            event |= {"end": time.monotonic(), "error": error.kind, "message": str(error)[-400:]}
        else:
            event |= {"end": time.monotonic(), "result": summarize_response(operation, response)}
            self.versions[address] = response["version"]
        event |= event.pop("interval", {})
        self.history.write(json.dumps(event).encode() + b"\n")
        return event

    def run_write(self, operation: str, address: Address, request: Json) -> None:
        """Repeat the write with its request ID until the outcome is definite."""
        try:
            call = {"operation": "request_id", "body": {}, "timeout": 1}
            request_id = self.transport.send_call(call)["request_id"]
        except CallError:
            return

        def send_attempt(is_retry: bool = True) -> Json:
            fields = {"request_id": request_id, "is_retry": is_retry}
            return self.record_call(operation, address, request, **fields)

        event, deadline = send_attempt(is_retry=False), time.monotonic() + RESOLUTION_TIMEOUT
        while event.get("error") == UNKNOWN and time.monotonic() < deadline:
            time.sleep(0.1)
            event = send_attempt()
        if "result" in event:
            self.applied_writes = [*self.applied_writes[-30:], send_attempt]

    def draw_name(self) -> str:
        return f"item/{self.random.randrange(300):03}"

    def draw_value(self, is_searchable: bool) -> list[object]:
        (size_limit,) = self.random.choices([200, 5000, 100_000, 1_500_000], [900, 95, 3, 0.3])
        return [self.random.getrandbits(48), self.random.randrange(8, size_limit), is_searchable]

    def draw_commit(self, address: Address, deletion_share: float) -> Json:
        draw = self.random.random
        request: Json = {"appends": [[self.random.getrandbits(48), self.random.randrange(8, 200)]]}
        names = [self.draw_name() for _ in range(70 if draw() < 0.02 else self.random.randrange(4))]
        if draw() >= deletion_share:
            names = [f"{name}-{self.random.getrandbits(32):x}" for name in names]
        elif draw() < 0.1:
            request["delete_ranges"] = [{"prefix": self.draw_name()[: self.random.choice([6, 7])]}]
        elif draw() < 0.01:
            request["delete_group"] = True
        elif (name := self.draw_name()) not in names:
            request["deletes"] = [name]
        if draw() < 0.1:
            request["if_version"] = self.versions.get(address, 0)
        return request | {
            "puts": {name: self.draw_value(draw() < 0.95 and self.has_search) for name in names}
        }

    def draw_search(self, is_touch: bool) -> Json:
        choose, draw = self.random.choice, self.random.random
        request: Json = {"limit": choose([1, 10, 60]), "offset": choose([0, 0, 7])}
        if draw() < 0.6:
            request["vector"] = draw_vector(self.random)
            request["metric"] = choose(["cosine", "dot", "l2"])
        if draw() < 0.5:
            request["text"] = " ".join(self.random.sample(WORDS, choose([1, 3])))
        elif "vector" in request and draw() < 0.2:
            request["exact"] = False
        if draw() < 0.4:
            request["filter"] = {"topic": {"$ne": choose(TOPICS)}, "rank": {"$gte": draw() * 100}}
        if draw() < 0.2:
            request["name_prefix"] = self.draw_name()[:6]
        return request | {"touch": is_touch}

    def read_group(
        self, address: Address, prefix: str, record_count: int, is_touch: bool, **fields: object
    ) -> Json:
        ranges = [{"prefix": prefix, "limit": 10_000}]
        traces = [{"name": TRACE_NAME, "last": record_count}]
        request = {"ranges": ranges, "traces": traces, "touch": is_touch}
        return self.record_call("read", address, request, **fields)

    def update_raw_value(self, address: Address, name: str, value: list[object]) -> None:
        event = self.record_call("get", address, {"name": name, "offset": self.random.randrange(3)})
        version = event["result"]["object"][0] if "result" in event else 0
        condition = {"name": name, "version": self.random.choice([version] * 3 + [0, 1])}
        request = {"puts": {name: value}, "appends": []}
        self.run_write("put", address, request | {"conditions": [condition]})

    def run_step(self, elapsed_time: float) -> None:
        draw, group = self.random.random, self.random.choice(list(DELETION_SHARES))
        newest_index, is_recent = int(elapsed_time / SHIFT_INTERVAL), draw() < 0.75
        namespace = f"user-{newest_index if is_recent else self.random.randint(0, newest_index)}"
        address, is_touch = (namespace, group), draw() < (0.7 if is_recent else 0.02)
        if not is_recent and draw() < 0.5:
            address = get_wave_address(self.random.randrange(WAVE_COHORT_COUNT * WAVE_COHORT_SIZE))
        if draw() < (0.4 if is_recent else 0.02):
            self.run_write("commit", address, self.draw_commit(address, DELETION_SHARES[group]))
        elif draw() < 0.03 and self.applied_writes:
            self.random.choice(self.applied_writes)()
        elif self.transport.name == "http" and is_recent and draw() < DELETION_SHARES[group]:
            self.update_raw_value(address, self.draw_name(), self.draw_value(is_searchable=False))
        elif draw() < 0.5 or not self.has_search:
            prefix = self.draw_name()[: 7 if address[0] == namespace else 5]
            self.read_group(address, prefix, 10, is_touch)
        else:
            scope = (namespace, None) if draw() < 0.25 else address
            self.record_call("search", scope, self.draw_search(is_touch))

    def read_final_state(self, address: Address, **fields: object) -> None:
        fields |= {"timeout": 60, "is_required": True}
        self.read_group(address, "item/", 100_000, is_touch=False, **fields)
        if self.has_search:
            self.record_call("search", address, self.draw_search(is_touch=False), **fields)
