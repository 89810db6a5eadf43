"""Sends the same calls through Python, HTTP and TypeScript.

Requests and responses have the JSON form of the HTTP API. A failed call raises `CallError`.
"""

import base64
import http.client
import io
import itertools
import json
import os
import random
import ssl
import subprocess
import threading
from collections.abc import Mapping
from concurrent.futures import Future
from pathlib import Path

from items import TRACE_NAME, Json

import tiermem

UNKNOWN = "OutcomeUnknownError"


class CallError(Exception):
    def __init__(self, kind: str, message: str) -> None:
        super().__init__(message)
        self.kind = kind


def encode_data(data: bytes) -> str:
    return base64.b64encode(data).decode()


class PythonTransport:
    name = "python"

    def __init__(self, hosts: list[str]) -> None:
        self.client = tiermem.Client([f"{host}:7400" for host in hosts])

    def send_call(self, call: Json) -> Json:
        try:
            return self._run_call(call, self.client.with_timeout(call["timeout"]))
        except tiermem.TiermemError as error:
            raise CallError(type(error).__name__, str(error)) from None

    def _run_call(self, call: Json, client: tiermem.Client) -> Json:
        body = dict(call["body"])
        if call["operation"] == "request_id":
            return {"request_id": client.create_request_id()}
        group = call["group"] and client.group(call["namespace"], call["group"])
        if call["operation"] == "get":
            with group.open(body["name"], offset=body["offset"]) as reader:
                return {"version": reader.object.version, "data": encode_data(reader.read())}
        if call["operation"] == "put":
            result = group.commit(
                puts={
                    put["name"]: io.BytesIO(base64.b64decode(put["data"])) for put in body["puts"]
                },
                if_object_versions={item["name"]: item["version"] for item in body["conditions"]},
                request_id=call["request_id"],
            )
            return {"version": result.version, "first_offsets": []}
        if call["operation"] == "commit":
            body["puts"] = {
                put["name"]: tiermem.Put(
                    base64.b64decode(put["data"]),
                    **{key: put[key] for key in put.keys() - {"name", "data"}},
                )
                for put in body["puts"]
            }
            body["appends"] = {TRACE_NAME: [base64.b64decode(body["appends"][0]["records"][0])]}
            body["delete_ranges"] = [tiermem.NameRange(**item) for item in body["delete_ranges"]]
            result = group.commit(**body, request_id=call["request_id"])
            return {"version": result.version, "first_offsets": [result.first_offsets[TRACE_NAME]]}
        if call["operation"] == "read":
            ranges = [tiermem.RangeRead(**item) for item in body["ranges"]]
            traces = {TRACE_NAME: body["traces"][0]["last"]}
            snapshot = group.read(ranges=ranges, traces=traces, touch=body["touch"])
            return {
                "version": snapshot.version,
                "tier": snapshot.tier,
                "ranges": [
                    {"objects": list(map(convert_object, page.objects))} for page in snapshot.ranges
                ],
                "traces": [
                    {"length": trace.length, "records": list(map(encode_data, trace.records))}
                    for trace in snapshot.traces.values()
                ],
            }
        result = group.search(**body) if group else client.search(call["namespace"], **body)
        fields = ("group", "group_version", "score", "text", "attributes")
        hits = [
            convert_object(hit) | {field: getattr(hit, field) for field in fields}
            for hit in result.hits
        ]
        return {"version": result.version, "hits": hits}


def convert_object(item: tiermem.Object | tiermem.SearchHit) -> Json:
    return {"name": item.name, "version": item.version, "data": encode_data(item.data)}


class HttpTransport:
    """Sends each call once to a random node, so that no retry hides a wrong "not applied"."""

    name = "http"

    def __init__(self, hosts: list[str]) -> None:
        self.hosts = hosts
        ca_path = os.environ.get("TIERMEM_CA_CERTIFICATE")
        self.tls_context = ssl.create_default_context(cafile=ca_path) if ca_path else None

    def send_call(self, call: Json) -> Json:
        operation, body = call["operation"], call["body"]
        if operation == "request_id":
            return json.loads(self._send_request(call, "GET", "/v1/request-id", None, {})[1])
        path = f"/v1/namespaces/{call['namespace']}"
        path += f"/groups/{call['group']}" if call["group"] else ""
        headers = {"Tiermem-Request-Id": call["request_id"]} if "request_id" in call else {}
        if operation == "get":
            path += f"/objects/{body['name']}"
            headers |= {"Range": f"bytes={body['offset']}-"} if body["offset"] else {}
            response_headers, data = self._send_request(call, "GET", path, None, headers)
            return {"version": int(response_headers["ETag"].strip('"')), "data": encode_data(data)}
        if operation == "put":
            (put,) = body["puts"]
            for condition in body.get("conditions", []):
                version = condition["version"]
                headers |= {"If-Match": f'"{version}"'} if version else {"If-None-Match": "*"}
            path, data = f"{path}/objects/{put['name']}", base64.b64decode(put["data"])
            response_headers, _ = self._send_request(call, "PUT", path, data, headers)
            return {"version": int(response_headers["ETag"].strip('"')), "first_offsets": []}
        headers["Content-Type"] = "application/json"
        path, data = f"{path}/{operation}", json.dumps(body).encode()
        return json.loads(self._send_request(call, "POST", path, data, headers)[1])

    def _send_request(
        self, call: Json, method: str, path: str, body: bytes | None, headers: dict[str, str]
    ) -> tuple[Mapping[str, str], bytes]:
        host = random.choice(self.hosts)
        if self.tls_context:
            headers = headers | {"Authorization": f"Bearer {os.environ['TIERMEM_TOKEN']}"}
            connection: http.client.HTTPConnection = http.client.HTTPSConnection(
                host, 7402, timeout=call["timeout"], context=self.tls_context
            )
        else:
            connection = http.client.HTTPConnection(host, 7402, timeout=call["timeout"])
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise CallError(UNKNOWN, f"{host}: {error!r}") from None
        finally:
            connection.close()
        if response.status < 300:
            return response.headers, data
        details = json.loads(data)
        kind = details["kind"].title().replace("_", "") + "Error"
        is_ambiguous = response.status == 500 or (call.get("is_retry") and not details["recorded"])
        if "request_id" in call and is_ambiguous:
            kind = UNKNOWN
        raise CallError(kind, f"{host}: {response.status} {details}")


class TypescriptTransport:
    """All threads share one Node.js process and its client."""

    name = "typescript"

    def __init__(self, hosts: list[str], package_directory: Path) -> None:
        endpoints = ",".join(f"{host}:7400" for host in hosts)
        command = ["node", Path(__file__).with_name("transport.mjs"), package_directory, endpoints]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.pending: dict[int, Future[Json]] = {}
        self.lock, self.call_ids = threading.Lock(), itertools.count()
        threading.Thread(target=self._read_replies, daemon=True).start()

    def _read_replies(self) -> None:
        for reply in map(json.loads, self.process.stdout):
            self.pending.pop(reply["id"]).set_result(reply)

    def send_call(self, call: Json) -> Json:
        with self.lock:
            call_id = next(self.call_ids)
            future = self.pending[call_id] = Future()
            self.process.stdin.write(json.dumps(call | {"id": call_id}).encode() + b"\n")
            self.process.stdin.flush()
        reply = future.result(timeout=call["timeout"] + 90)
        if "error" in reply:
            raise CallError(reply["error"], reply["message"])
        return reply["result"]


Transport = PythonTransport | HttpTransport | TypescriptTransport
