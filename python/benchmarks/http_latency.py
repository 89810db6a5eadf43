"""Compares the median latency of the HTTP API with that of the Python client, for one caller.

Usage: http_latency.py CLUSTER_JSON, for a cluster of `tiermem up` without credentials.
"""

import base64
import json
import os
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

import tiermem

NAMESPACE = "http-latency"
CALL_COUNTS = {1 << 10: 1000, 1 << 20: 40, 32 << 20: 3}


def measure_median_ms(call: Callable[[], object], call_count: int) -> float:
    durations = []
    for _ in range(call_count):
        start_time = time.perf_counter()
        call()
        durations.append(time.perf_counter() - start_time)
    return 1000 * statistics.median(durations)


def send_request(connection: HTTPConnection, method: str, path: str, body: bytes | None) -> bytes:
    connection.request(method, f"/v1/namespaces/{NAMESPACE}/groups/g/{path}", body)
    response = connection.getresponse()
    content = response.read()
    assert response.status == 200, content
    return content


def main() -> None:
    manifest = json.loads(Path(sys.argv[1]).read_text())
    endpoints = ",".join(manifest["endpoints"])
    admin = tiermem.Client(endpoints)
    limited = tiermem.Client(
        endpoints, token=admin.create_token(namespace=NAMESPACE, expires_in=600)
    )
    for size, call_count in CALL_COUNTS.items():
        value = os.urandom(size)
        for label, client in (("Python", admin), ("Python with a limited token", limited)):
            group = client.group(NAMESPACE, "g")
            write_ms = measure_median_ms(partial(group.commit, puts={"a": value}), call_count)
            read_ms = measure_median_ms(partial(group.get, "a"), call_count)
            print(f"{size} B, {label}: commit {write_ms:.2f} ms, get {read_ms:.2f} ms")
        commit = {"puts": [{"name": "a", "data": base64.b64encode(value).decode()}]}
        for request in (
            ("PUT", "objects/a", value),
            ("GET", "objects/a", None),
            ("POST", "commit", json.dumps(commit).encode()),
            ("POST", "read", b'{"objects": [{"name": "a"}]}'),
        ):
            medians = []
            for url in manifest["http_endpoints"]:
                connection = HTTPConnection(url.removeprefix("http://"))
                medians.append(
                    measure_median_ms(partial(send_request, connection, *request), call_count)
                )
                assert send_request(connection, "GET", "objects/a", None) == value
            summary = (
                f"fastest node {min(medians):.2f} ms, median {statistics.median(medians):.2f} ms"
            )
            print(f"{size} B, {request[0]} {request[1]}: {summary}")
    admin.delete_namespace(NAMESPACE)


if __name__ == "__main__":
    main()
