"""After a policy change above 80% of NVMe, space relief never evicts a group with one pinned object
again.

Promises: P9 and placement.md, "Full tiers" (relief evicts the parts that were used longest ago, so
that commits succeed while the archive has space) and P4 (a target applies only to the objects that
take it).

Trigger: `policy.targets.state = "nvme"` pins 100 bytes of each group. Unpinned files are added
continuously, so that relief evicts old ones. While NVMe is over 80% full, the operator changes
`policy.upload_delay`. The tier must stay above 80% afterwards, so the change is repeated in each
round. With `--control` the policy is not changed.

Expected: relief continues to evict files to the healthy archive, so commits do not fail for good.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import SetupError, launch_cluster, run_main

GROUP_COUNT = 40
FILE_BYTES = 300_000
EXPECTED_FILE_COUNT = 600
STALL_TIMEOUT_S = 45
CONFIG = '[nvme]\ncapacity = "64 MiB"\n[policy.targets]\nstate = "nvme"\n'


def add_files(groups):
    """Returns the number of accepted commits."""

    def add_file(group):
        try:
            group.commit({os.urandom(8).hex(): tiermem.Put(os.urandom(FILE_BYTES), "blob")})
            return True
        except (tiermem.TierFullError, tiermem.OutcomeUnknownError, tiermem.UnavailableError):
            return False

    with ThreadPoolExecutor(GROUP_COUNT) as executor:
        accepted_count = sum(executor.map(add_file, groups))
    time.sleep(1)
    return accepted_count


def describe_usage(cluster):
    status = cluster.get_status()
    nvme_mib = [node["nvme_bytes"] >> 20 for node in status["nodes"]]
    return (
        f"nvme_mib={nvme_mib} of 64, warm_mib={status['warm_bytes'] >> 20}, cold_mib={status['cold_bytes'] >> 20}, "
        f"pending_migrations={status['migrations']['pending']}, healthy={status['healthy']}"
    )


def check_relief(is_control):
    with launch_cluster(CONFIG) as cluster:
        groups = [cluster.client.group(f"user-{index}", "chat") for index in range(GROUP_COUNT)]
        for group in groups:
            group.commit({"state": bytes(100)})
        for _ in range(60):
            add_files(groups)
            if all(group.stat().cold_bytes > 0 for group in groups):
                break
        else:
            raise SetupError(
                f"relief has not evicted a part of each group: {describe_usage(cluster)}"
            )
        print("before the trigger:", describe_usage(cluster))

        accepted_count, last_success_time = 0, time.monotonic()
        while (
            accepted_count < EXPECTED_FILE_COUNT
            and time.monotonic() - last_success_time < STALL_TIMEOUT_S
        ):
            if new_count := add_files(groups):
                accepted_count, last_success_time = accepted_count + new_count, time.monotonic()
                if not is_control:
                    cluster.run_checked_command(
                        "policy", "set", f"policy.upload_delay={3600 + accepted_count}s"
                    )
        print(f"expected: {EXPECTED_FILE_COUNT} further files are accepted")
        print(f"actual:   {accepted_count} were accepted; {describe_usage(cluster)}")
        return accepted_count < EXPECTED_FILE_COUNT


run_main(check_relief)
