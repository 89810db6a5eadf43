"""Promises X1 and X2: `restore` uses the newest backup of each key range.

Trigger: an accepted loss drops two splits: one of a shard that has lost all members, and one of a shard
that resumes. The second shard then gets new values, which are backed up.

Expected: some `restore` returns the newest backed-up values of both shards.
With --control, the second shard does not split.
"""

import time

from _dropped_split import GROUP_NAMES, DroppedSplitScenario

import tiermem
from harness import run_main, start_deployment

CONFIG = '[backup]\nmax_age = "10s"\nretention = "1h"\n'


def check_restore(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        scenario = DroppedSplitScenario(deployment)
        namespaces = [scenario.find_namespace([5]), scenario.find_namespace([3, 4])]
        for namespace in namespaces:
            scenario.write_groups(namespace, b"before the split")
        scenario.cluster.run_checked_command("backup")
        scenario.kill_survivors()
        for namespace in namespaces[: 1 if is_control else 2]:
            scenario.split_shard(namespace)
        scenario.write_groups(namespaces[0], b"after the split")
        time.sleep(20)
        loss_time = scenario.accept_loss()
        scenario.client = tiermem.Client(scenario.cluster.endpoints, timeout=60)
        scenario.write_groups(namespaces[1], b"after the loss")
        time.sleep(20)
        scenario.cluster.stop_nodes()
        expected = [b"after the split"] * 2 + [b"after the loss"] * 2
        assert all(map(deployment.find_archive_files, expected)), "the archive lacks a value"
        print(f"expected: {expected}")
        for options in [(), ("--at", loss_time), ("--accept-data-loss",)]:
            restored = deployment.start_empty_nodes()
            result = restored.run_command("restore", "--clone", *options, timeout_s=60)
            actual = result.stderr
            if result.returncode == 0:
                client = tiermem.Client(restored.endpoints, timeout=30)
                groups = [client.group(n, name) for n in namespaces for name in GROUP_NAMES]
                actual = [group.get("state") for group in groups]
            print(f"restore {options}: {actual}")
            restored.stop_nodes()
            if actual == expected:
                return False
        return True


run_main(check_restore)
