"""One request counts several times against the request quota, so it can fail on every attempt.

Promise: C7 (`--max-requests-per-second` counts the requests of the tenant, with a burst of one second).
Trigger: a tenant with 4 requests per second searches a namespace of 4 shards by vector, at the leader of the
first shard. It makes one request every 1.5 s. `--control` does not split the namespace.
Expected: no request is rate limited.
"""

import time

from _http_api import format_group_path, send_request
from _secure_cluster import create_tenant, start_secure_cluster

from harness import SetupError, run_main


def show_bug(is_control):
    with start_secure_cluster() as cluster:
        token = create_tenant(cluster, "acme")
        for group in "abcd":
            body = {"puts": [{"name": "fact", "data": "", "embedding": [1, 0]}]}
            path = f"{format_group_path('bela', group)}/commit"
            if (
                response := send_request(cluster.nodes[0], "POST", path, body, token=token)
            ).status != 200:
                raise SetupError(f"commit: {response}")
        for group in "" if is_control else "abc":
            cluster.run_checked_command("shard", "split", "--tenant=acme", f"--at=bela/{group}")
        cluster.wait_until_settled()
        cluster.run_checked_command("tenant", "set", "acme", "--max-requests-per-second=4")
        statuses = {node.name: [] for node in cluster.nodes}
        for _ in range(3):
            time.sleep(1.5)
            for node in cluster.nodes:
                path, body = "/v1/namespaces/bela/search", {"vector": [1, 0]}
                statuses[node.name].append(
                    send_request(node, "POST", path, body, token=token).status
                )
        print(f"expected: only 200\nactual:   {statuses}")
        return any(429 in values for values in statuses.values())


run_main(show_bug)
