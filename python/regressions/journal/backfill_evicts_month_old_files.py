"""An import of year-old files evicts the month-old files of another tenant, which then miss the 50
ms target.

Promises: B6 (a month-old file is recalled in under 50 ms), P1 and P8 (a scan evicts only its own
data).

Trigger, without a fault: month-old files fill 62% of the NVMe tier, which is below the 70% to which
relief evicts. Another tenant imports half a tier of year-old files at full speed. All of those
belong in the archive. With `--control`, the same import waits for its uploads after each batch of 4
MiB.

Expected: no month-old file is cold afterwards.
"""

import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster, wait_until

NODE_MIB, FILE_BYTES, BATCH_LENGTH, DAY_S = 96, 256 << 10, 16, 86_400
TIER_FILE_COUNT = 5 * (NODE_MIB << 20) // FILE_BYTES


def reproduce_bug(is_control: bool) -> bool:
    with (
        start_cluster(config=f'[nvme]\ncapacity = "{NODE_MIB} MiB"\n') as cluster,
        ThreadPoolExecutor(16) as pool,
    ):

        def list_groups(tenant: str, tier_share: float) -> list[tiermem.Group]:
            cluster.run_checked_command("tenant", "create", tenant)
            token = cluster.run_checked_command("token", "create", tenant).strip()
            client = tiermem.Client(cluster.endpoints, token=token, timeout=60)
            return [
                client.group(f"user-{index}", "files")
                for index in range(int(tier_share * TIER_FILE_COUNT))
            ]

        def import_files(groups: list[tiermem.Group], age_days: int, batch_length: int) -> None:
            def try_commit(group: tiermem.Group) -> bool:
                try:
                    group.commit(
                        {"file": tiermem.Put(os.urandom(FILE_BYTES), "blob")},
                        idle_time=age_days * DAY_S,
                    )
                    return True
                except tiermem.TierFullError:
                    return False

            for start in range(0, len(groups), batch_length):
                batch = groups[start : start + batch_length]
                list(
                    pool.map(
                        lambda group: wait_until(
                            lambda: try_commit(group), 60, "the commit succeeds"
                        ),
                        batch,
                    )
                )
                wait_until(
                    lambda: cluster.get_status()["fresh_bytes"] == 0, 60, "all files are uploaded"
                )

        def list_cold_groups() -> list[tiermem.Group]:
            return [group for group in month_old_groups if group.stat().cold_bytes]

        month_old_groups, year_old_groups = (
            list_groups("resident", 0.62),
            list_groups("importer", 0.5),
        )
        import_files(month_old_groups, 30, BATCH_LENGTH)
        time.sleep(10)
        assert not list_cold_groups(), "month-old files are cold before the import"
        import_files(year_old_groups, 365, BATCH_LENGTH if is_control else len(year_old_groups))
        time.sleep(15)

        cold_groups, latencies_ms = list_cold_groups(), []
        print(
            f"warm data fills {cluster.get_status()['warm_bytes'] / (5 * NODE_MIB << 20):.0%} of the tier"
        )
        print(
            f"expected: 0 of {len(month_old_groups)} month-old files are cold\nactual:   {len(cold_groups)}"
        )
        print(*(group.explain().description for group in cold_groups[:1]))
        for group in (cold_groups or month_old_groups)[:20]:
            start_time = time.monotonic()
            group.get("file")
            latencies_ms.append(1000 * (time.monotonic() - start_time))
        print(f"median recall: {statistics.median(latencies_ms):.0f} ms")
        return bool(cold_groups)


run_main(reproduce_bug)
