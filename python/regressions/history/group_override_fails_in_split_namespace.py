"""A TTL or a target of one group never succeeds once its namespace spans shards.

Promises: P4 and P6 (a group can have its own target and TTL), A4 (a retry returns the first
result).
Trigger: one namespace with 1,300 groups, which the default `split.spread_group_count` splits. No
fault.
Expected: `set_ttl` and `set_target` succeed for every group and object. `--control` creates 300
groups, so that the namespace stays in one shard.
"""

import json
import math
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import SetupError, poll_until, run_main
from harness.network import start_cluster_on_hosts


def run_case(is_control):
    with start_cluster_on_hosts() as cluster, ThreadPoolExecutor(32) as pool:
        client = tiermem.Client(cluster.endpoints)

        def count_shards():
            return len(json.loads(cluster.run_command("shard", "list", "--json").stdout))

        initial_shard_count = count_shards()
        groups = [
            client.group("bela", f"chat-{index:04}") for index in range(300 if is_control else 1300)
        ]
        list(pool.map(lambda group: group.commit(puts={"state": b"1"}), groups))
        if not is_control and not poll_until(
            lambda: count_shards() > initial_shard_count, 90, interval_s=0.3
        ):
            raise SetupError("the namespace did not split within 90 s")
        time.sleep(3)
        if not cluster.poll_until_healthy(60):
            raise SetupError("the cluster is not healthy")
        calls = {
            "set_ttl(inf)": lambda group: group.set_ttl(math.inf),
            "set_target('nvme')": lambda group: group.set_target("nvme"),
            "set_target(0.05, 'state')": lambda group: group.set_target(0.05, object_name="state"),
        }

        def run_call(case):
            group, call_name = case
            try:
                calls[call_name](group)
            except tiermem.TiermemError as error:
                return f"{group.name}.{call_name}: {type(error).__name__}: ...{str(error)[-260:]}"

        cases = [(group, name) for group in groups[:: len(groups) // 10] for name in calls]
        failures = list(filter(None, pool.map(run_call, cases)))
        print(f"expected: {len(cases)} of {len(cases)} calls succeed on a healthy cluster")
        print(
            f"actual: {len(failures)} calls fail; shard_count={count_shards()}",
            *failures[:2],
            sep="\n  ",
        )
        return failures


run_main(run_case)
