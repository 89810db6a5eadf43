"""After the loss of the archive, `node can-stop` and `status` still count the copies in its packs.

Each warm payload then has one copy. `scheduler.rate` and active clients make the repair take a
minute, as a large amount of data would. The control keeps the archive.
"""

import time

from _zones import count_failed_reads, get_status_line, run_reader, start_zone_cluster, write_values

from harness import poll_until, run_main, wait_until

CONFIG = """
[policy]
upload_delay = "1s"
[scheduler]
mode = "fixed"
rate = "1 MB"
[dram]
capacity = "1 MiB"
[backup]
enabled = false
"""


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbc", CONFIG) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(300)], 400_000)
        wait_until(
            lambda: cluster.get_status()["fresh_bytes"] == 0, 90, "all payloads are uploaded"
        )

        def list_codes() -> list[str]:
            return sorted({condition["code"] for condition in cluster.get_status()["conditions"]})

        with run_reader(cluster, list(values)):
            if not is_control:
                cluster.archives[0].destroy()
                cluster.archives[0].start()
                poll_until(list_codes, 30)
                print(cluster.run_checked_command("archive", "take-ownership").strip())
                poll_until(lambda: "repair_pending" in list_codes(), 20)
            result = cluster.run_command("node", "can-stop", "--zone", "a", "--wait", "15s")
            print("status:  ", get_status_line(cluster, "survives"), list_codes())
            print(
                f"can-stop exits with {result.returncode}: {result.stdout}{result.stderr}".strip()
            )
            if result.returncode == 0:
                cluster.stop_nodes([1, 2], 15)
            time.sleep(1)
            failures = count_failed_reads([n for n in cluster.nodes if n.is_running()], values)
        print(f"expected: can-stop refuses, or all {len(values)} values stay readable")
        print(f"actual:   failed reads: {dict(failures)}")
        return bool(failures)


run_main(reproduce_bug)
