"""Groups expire although `get_overrides` shows no TTL for their namespace.

Promises: P6 (a group is deleted only by the TTL that is in force) and B1, with the exception L11.

Trigger: a namespace spans eight shards. One client sets its TTL while another removes it, and both
calls succeed. One node is paused for 2 s meanwhile, so that one call can overtake the other;
without a pause, that is rare. This is repeated until the shards disagree. With `--control`, the
pauses are the same, but the removal begins after the other call returns.

Expected: if `get_overrides` shows no TTL after both calls, no group expires.
"""

import itertools
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster

TTL_S, PAUSE_S, DURATION_S, GROUP_NAMES = 20, 2, 110, "abcdefgh"


def try_set_ttl(client: tiermem.Client, ttl_s: int | None, delay_s: float) -> bool:
    time.sleep(delay_s)
    try:
        client.set_ttl("app", ttl_s)
        return True
    except tiermem.TiermemError:
        return False


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster() as cluster, ThreadPoolExecutor(1 if is_control else 2) as pool:
        clients = [cluster.create_client() for _ in range(2)]
        groups = [clients[0].group("app", name) for name in GROUP_NAMES]
        for group in groups:
            group.commit({"state": b"value"})
        for boundary in GROUP_NAMES[1:]:
            cluster.run_checked_command("shard", "split", "--at", f"app/{boundary}")
        cluster.wait_until_settled()

        deadline = time.monotonic() + DURATION_S
        for trial_count, node in enumerate(itertools.cycle(cluster.nodes), 1):
            clients[0].set_ttl("app", None)
            if time.monotonic() > deadline:
                break
            node.process.send_signal(signal.SIGSTOP)
            results = pool.map(try_set_ttl, clients, [TTL_S, None], [0, random.uniform(0, 0.8)])
            time.sleep(PAUSE_S)
            node.process.send_signal(signal.SIGCONT)
            if (
                all(list(results))
                and clients[0].get_overrides("app").ttl is None
                and any(group.explain().expiry_delay is not None for group in groups)
            ):
                break
        time.sleep(TTL_S + 5)
        lost_names = [group.name for group in groups if group.get("state") is None]
        print(
            f"after {trial_count} trials, get_overrides returns {clients[0].get_overrides('app')}"
        )
        print(f"expected: no group has expired\nactual:   expired groups: {lost_names}")
        return bool(lost_names)


run_main(reproduce_bug)
