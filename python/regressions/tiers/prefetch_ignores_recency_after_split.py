"""The prefetch of a namespace that spans shards takes the wrong groups, and more than 1,000.

Promise: P7 (a prefetch promotes at most 1,000 most recently used groups within `max_bytes`).

Trigger: with default settings, a namespace has 1,500 groups, so that its shard splits
automatically. Groups with higher names have been used more recently. With `--control`,
`split.automatic` is false.

Expected: a budget of 10 groups selects the 10 most recently used, and the default budget at most
1,000.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import launch_cluster, run_main, wait_until

GROUP_COUNT = 1500
VALUE_BYTES = 100


def check_prefetch(is_control):
    with launch_cluster("[split]\nautomatic = false\n" if is_control else "") as cluster:
        names = [f"chat-{index:05}" for index in range(GROUP_COUNT)]

        def import_group(index):
            group = cluster.client.group("app", names[index])
            group.commit({"state": os.urandom(VALUE_BYTES)}, idle_time=(GROUP_COUNT - index) * 600)

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(import_group, range(GROUP_COUNT)))
        if not is_control:
            wait_until(
                lambda: sum(bool(shard["group_count"]) for shard in cluster.list_shards()) > 1,
                90,
                "the shard has split",
                interval_s=0.25,
            )
        cluster.wait_until_healthy()

        selected = sorted(cluster.client.prefetch("app", max_bytes=10 * VALUE_BYTES))
        print(f"expected: {names[-10:]}\nactual:   {selected}")
        selected_count = len(cluster.client.prefetch("app"))
        print(f"expected: at most 1000 groups\nactual:   {selected_count} groups")
        return selected != names[-10:] or selected_count > 1000


run_main(check_prefetch)
