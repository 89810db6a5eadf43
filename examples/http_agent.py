"""One agent turn over HTTP and JSON, with only the standard library.

Start a cluster with `tiermem up`, and run this program twice. `TIERMEM_HTTP_ENDPOINT` selects
another node, and `TIERMEM_TOKEN` supplies a token.
"""

import base64
import hashlib
import json
import os
import time
from http.client import HTTPException
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

ENDPOINT = os.environ.get("TIERMEM_HTTP_ENDPOINT", "http://127.0.0.1:7402")
GROUP_PATH = "/v1/namespaces/example-http/groups/conversation"
RETRYABLE_STATUSES = {429, 500, 503, 504}
MAX_ATTEMPT_COUNT = 10


def compute_digest(content: bytes) -> str:
    """The `Content-Digest` that reveals a change of `content` in transit."""
    return f"sha-256=:{base64.b64encode(hashlib.sha256(content).digest()).decode()}:"


def call_api(path: str, body: object = None, request_id: str | None = None) -> Any:
    """GET `path`, or POST `body` to it. A write needs `request_id`, because it may be repeated."""
    content = b"" if body is None else json.dumps(body).encode()
    request = Request(ENDPOINT + path, content or None)
    request.add_header("Content-Digest", compute_digest(content))
    request.add_header("Want-Content-Digest", "sha-256=1")
    request.add_header("Content-Type", "application/json")
    if token := os.environ.get("TIERMEM_TOKEN"):
        request.add_header("Authorization", f"Bearer {token}")
    if request_id:
        request.add_header("Tiermem-Request-Id", request_id)
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            with urlopen(request, timeout=30) as response:
                reply = response.read()
                if response.headers["Content-Digest"] == compute_digest(reply):
                    return json.loads(reply)
                cause = "the response has changed in transit"
        except HTTPError as error:
            cause = json.load(error)["message"]
            if error.code not in RETRYABLE_STATUSES:
                break
        except (OSError, HTTPException) as error:
            cause = str(error)
        time.sleep(1)
    raise RuntimeError(f"{path} failed with request_id={request_id}: {cause}")


def main() -> None:
    snapshot = call_api(f"{GROUP_PATH}/read", {"traces": [{"name": "messages", "last": 10}]})
    records = [record for trace in snapshot["traces"] for record in trace["records"]]
    print(f"Recalled {len(records)} messages:", [base64.b64decode(record) for record in records])

    messages = [b"Where should I go in May?", b"Lisbon."]
    new_records = [base64.b64encode(message).decode() for message in messages]
    commit = {
        "if_version": snapshot["version"],  # Fails if another turn has committed since the read.
        "appends": [{"name": "messages", "records": new_records}],
    }
    request_id = call_api("/v1/request-id")["request_id"]
    print("Committed version", call_api(f"{GROUP_PATH}/commit", commit, request_id)["version"])


if __name__ == "__main__":
    main()
