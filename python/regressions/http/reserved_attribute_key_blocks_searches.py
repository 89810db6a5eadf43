"""After the upgrade, one stored attribute key of serde_json fails all searches of its namespace.

Promise: S1, S7, U1. A regression of the Cargo feature `raw_value`.
TIERMEM_RELEASED_BINARY is the program of 95fe88a6.

Trigger: that build has stored attributes with the key `$serde_json::private::RawValue`.

Expected: after the upgrade, a search finds both objects, and an export can be imported.

With --control, the key has no special meaning.
"""

import json
import os

from _http_api import send_request

from harness import BINARY, run_main, select_binary, start_cluster


def run(is_control):
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster() as cluster:
        key = "key" if is_control else "$serde_json::private::RawValue"
        for address, attributes in [("bela/a/plain", {"k": 1}), ("bela/b/odd", {"z": {key: "x"}})]:
            options = ["--value", "v", "--attributes", json.dumps(attributes)]
            cluster.run_checked_command("put", address, *options)
        cluster.run_checked_command("search", "bela")
        select_binary(BINARY)
        cluster.restart_all_nodes()
        cluster.wait_until_healthy()
        search = cluster.run_command("search", "bela")
        try:
            path = "/v1/namespaces/bela/search"
            response = send_request(cluster.nodes[0], "POST", path, {}, timeout_s=30)
        except TimeoutError:
            response = "no response in 30 s"
        cluster.run_checked_command("export", cluster.directory / "export")
        verification = cluster.run_command("import", cluster.directory / "export", "--overwrite")
        print("expected: two hits, and no error")
        print(f"actual:   search: {search.stdout!r} {search.stderr.strip()[-150:]}")
        print(f"          HTTP: {response}")
        print(f"          import: {verification.stderr.strip()}")
        return search.returncode or verification.returncode


run_main(run)
