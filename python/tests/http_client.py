"""Plain HTTP requests, without the path normalization and the retries of a client library."""

import base64
import json
import ssl
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from dataclasses import dataclass
from email.message import Message
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit


@dataclass
class Response:
    status: int
    headers: Message
    content: bytes

    def decode_json(self, expected_status: int = 200) -> Any:
        assert self.status == expected_status, self.content
        assert self.headers["content-type"] == "application/json"
        return json.loads(self.content)


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def open_connection(url: str, ca_certificate: Path | None = None) -> HTTPConnection:
    if ca_certificate is None:
        return HTTPConnection(urlsplit(url).netloc, timeout=120)
    context = ssl.create_default_context(cafile=ca_certificate)
    return HTTPSConnection(urlsplit(url).netloc, timeout=120, context=context)


def send_request(
    method: str,
    url: str,
    body: Any = None,
    headers: Mapping[str, str] | None = None,
    ca_certificate: Path | None = None,
) -> Response:
    """Send a dictionary `body` as JSON, and an iterator in chunks."""
    body = json.dumps(body) if isinstance(body, dict) else body
    with closing(open_connection(url, ca_certificate)) as connection:
        connection.request(method, "/" + url.split("/", 3)[3], body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


@contextmanager
def open_event_stream(
    url: str, headers: Mapping[str, str] | None = None, ca_certificate: Path | None = None
) -> Iterator[Iterator[dict[str, str]]]:
    """Start to receive server-sent events. The iterator yields the fields of each."""

    def iterate_events() -> Iterator[dict[str, str]]:
        lines = []
        while line := response.readline().decode():
            if line == "\n" and lines:
                yield dict(line.rstrip("\n").split(": ", 1) for line in lines)
                lines = []
            elif line[0] not in ":\n":
                lines.append(line)

    with closing(open_connection(url, ca_certificate)) as connection:
        connection.request("GET", "/" + url.split("/", 3)[3], None, headers or {})
        response = connection.getresponse()
        assert (response.status, response.headers["content-type"]) == (200, "text/event-stream")
        yield iterate_events()
