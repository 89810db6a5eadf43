"""An acknowledged change of a namespace skips its later shards if its first shard splits at that
moment.

Promises: B1 and P6 (a group is deleted only by the TTL that is in force), A5, and architecture.md,
"Splits": the deletion of a namespace, and a change of its overrides, "is complete when the call
returns".

Trigger: a namespace spans two shards. The first also has the keys below the namespace, and splits
there (`shard split --at NAMESPACE`) while one client alternately sets and removes the TTL of the
namespace. No fault is injected.
--delete The client alternately creates a group and deletes the namespace.
--control The first shard does not split.

Expected: after each acknowledged call, a group in the second shard shows its effect. After an
acknowledged removal of the TTL, that group is never deleted.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import launch_cluster, run_main

TTL_S = 20
WORKER_COUNT, MAX_TRIAL_COUNT, DURATION_S = 4, 120, 110


def check_namespace_writes(is_control):
    with launch_cluster() as cluster:
        client, end_time = cluster.client.with_timeout(60), time.monotonic() + DURATION_S
        violations, has_loss = [], threading.Event()

        def change_ttl(namespace, group):
            client.set_ttl(namespace, TTL_S)
            if group.explain().expiry_delay is None:
                violations.append(
                    f"set_ttl({namespace!r}, {TTL_S}) returned, but {group!r} has no TTL"
                )
            client.set_ttl(namespace, None)
            if group.explain().expiry_delay is not None:
                has_loss.set()
                time.sleep(TTL_S + 3)
                violations.append(
                    f"set_ttl({namespace!r}, None) returned, and get_overrides gives {client.get_overrides(namespace)}, "
                    f"but {group!r} kept the TTL; its value is now {group.get('state')!r}"
                )

        def delete_namespace(namespace, group):
            group.commit({"state": b"value"})
            client.delete_namespace(namespace)
            if group.get("state") is not None:
                has_loss.set()
                time.sleep(5)
                violations.append(
                    f"delete_namespace({namespace!r}) returned, but 5 s later {group!r} has {group.get('state')!r}"
                )

        def run_trial(index):
            if has_loss.is_set() or time.monotonic() > end_time:
                return False
            namespace = f"app-{index}"
            group = client.group(namespace, "z")
            group.commit({"state": b"value"})
            cluster.run_checked_command("shard", "split", "--at", f"{namespace}/m")
            arguments = ["status"] if is_control else ["shard", "split", "--at", namespace]
            command = threading.Thread(target=cluster.run_checked_command, args=arguments)
            command.start()
            while command.is_alive():
                (delete_namespace if "--delete" in sys.argv else change_ttl)(namespace, group)
            return True

        with ThreadPoolExecutor(WORKER_COUNT) as executor:
            trial_count = sum(executor.map(run_trial, range(MAX_TRIAL_COUNT)))
        print(
            f"expected: 0 incomplete calls in {trial_count} trials\nactual:   {len(violations)}",
            *violations,
            sep="\n  ",
        )
        return bool(violations)


run_main(check_namespace_writes)
