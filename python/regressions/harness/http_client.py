"""Sends HTTP requests to the servers of a script, without a proxy."""

import ssl
import urllib.error
import urllib.request
from pathlib import Path


def fetch_url(
    url: str,
    method: str = "GET",
    body: bytes | None = None,
    timeout_s: float = 10,
    credentials: Path | None = None,
) -> bytes:
    """Raises HTTPError for an error status. `credentials` has ca.pem and admin.token."""
    request = urllib.request.Request(url, body, method=method)
    request.add_header("Content-Type", "application/octet-stream")
    handlers: list[urllib.request.BaseHandler] = [urllib.request.ProxyHandler({})]
    if credentials:
        token = (credentials / "admin.token").read_text().strip()
        request.add_header("Authorization", f"Bearer {token}")
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        handlers.append(urllib.request.HTTPSHandler(context=context))
    with urllib.request.build_opener(*handlers).open(request, timeout=timeout_s) as response:
        return bytes(response.read())


def send_http_request(
    port: int,
    path: str,
    method: str = "GET",
    body: bytes | None = None,
    timeout_s: float = 10,
    credentials: Path | None = None,
    host: str = "127.0.0.1",
) -> tuple[int, str]:
    """Returns 200 or the error status, and the body."""
    url = f"{'https' if credentials else 'http'}://{host}:{port}{path}"
    try:
        return 200, fetch_url(url, method, body, timeout_s, credentials).decode(errors="replace")
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode(errors="replace")
