"""A read fails from 64 MiB of names and metadata, although the documented limit is 256 MiB.

Promise (A2; api.md): one read may select "about 50,000 objects with 4 KiB of metadata", and the
clients stream data that exceeds one gRPC message.

Trigger: one read of two pages, each of 10,000 objects with 4 KiB of metadata. `--control` reads one
page.

Expected: the read returns all selected objects.
"""

import tiermem
from harness import launch_cluster, run_main


def check_read(is_control: bool) -> bool:
    with launch_cluster() as cluster:
        group = tiermem.Client(cluster.endpoints, timeout=60).group("bela", "trip")
        put = tiermem.Put(b"x", metadata={"k": "v" * 4095})
        for batch_index in range(20):
            group.commit(
                puts={f"{batch_index // 10}/{batch_index}/{index}": put for index in range(1000)}
            )
        ranges = [
            tiermem.RangeRead(prefix=prefix, limit=10_000)
            for prefix in ("0" if is_control else "01")
        ]
        print(f"expected: {len(ranges) * 10_000} objects")
        try:
            object_count = sum(len(page.objects) for page in group.read(ranges=ranges).ranges)
        except tiermem.TiermemError as error:
            print(f"actual:   {error!r}")
            return True
        print(f"actual:   {object_count} objects")
        return object_count != len(ranges) * 10_000


run_main(check_read)
