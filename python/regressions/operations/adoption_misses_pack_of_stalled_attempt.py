"""After `take-ownership`, a stalled attempt replaces local copies with a pack that the archive has lost.

Promises: R3 and B1.

Trigger: one attempt uploads two packs of a group. The archive fails after the verification of the first, and
before the marker of the second. It returns empty, and the operator runs `take-ownership`.

Expected: no payload loses local copies before the archive has it again.
With `--control`, the archive keeps its contents.
"""

import time

from _stalled_attempts import SLOW_ARCHIVE_CONFIG, list_pack_sizes, stall_attempt

from harness import run_main, start_cluster
from harness.values import generate_value


def reproduce_bug(is_control: bool) -> bool:
    config = '[policy]\nupload_delay = "3s"\n' + SLOW_ARCHIVE_CONFIG
    with start_cluster(5, config, shard_count=1) as cluster:
        archive, group = (
            cluster.archives[0],
            cluster.create_client(timeout_s=30).group("user", "group"),
        )
        values = {f"object-{index:02}": generate_value(str(index), 10**6) for index in range(24)}
        group.commit(puts=values)
        stall_attempt(archive, 2)
        archive.stop()
        if not is_control:
            archive.erase_directory()
        archive.start()
        cluster.run_checked_command("archive", "take-ownership")

        deadline, missing_bytes = time.monotonic() + 150, 0
        while (warm_bytes := group.stat().warm_bytes) < sum(map(len, values.values())):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the group is not uploaded again: {warm_bytes=}")
            missing_bytes = max(missing_bytes, warm_bytes - sum(list_pack_sizes(archive)))
            time.sleep(0.3)
        print(f"expected: 0 warm bytes without a pack\nactual:   {missing_bytes}")
        return missing_bytes > 0


run_main(reproduce_bug)
