"""A move to the archive reads the pack back from the buffer of a download, and drops the last intact copy.

Promise: R1 (the archive copy is read back before the last local copy is dropped, and a damaged pack is
repaired if a local copy exists), and B1.

Trigger: a client opens an archived file, which promotes it, and reads it slowly. One byte of its pack
is damaged. The group is then moved to the archive. Each group has the damage in another MiB.
--control  The downloads are closed before the damage.

Expected: all acknowledged values stay readable.
"""

import time

from _archive_proxy import FAST_ARCHIVE_CONFIG, list_read_failures, write_files

import tiermem
from harness import run_main, start_cluster, wait_until

CHUNK_BYTES, CHUNK_COUNT = 1 << 20, 12


def damage_chunk(service, chunk):
    for path in service.data_directory.glob("buckets/*/*"):
        if (offset := path.read_bytes().find(chunk[:64])) >= 0:
            with open(path, "r+b") as file:
                file.seek(offset + 100)
                file.write(bytes([chunk[100] ^ 1]))


def main(is_control):
    with start_cluster(config=FAST_ARCHIVE_CONFIG, shard_count=1) as cluster:
        client, service = cluster.create_client(timeout_s=60), cluster.archives[0]
        values = write_files(client, CHUNK_COUNT // 2, size=CHUNK_COUNT * CHUNK_BYTES)
        groups = [client.group(namespace, "chat") for namespace in values]
        for group in groups:
            group.move("archive")
        readers = [
            cluster.create_client(timeout_s=60).group(name, "chat").open("file") for name in values
        ]
        for reader in readers:
            reader.read(1000)

        def is_promoted(group):
            return group.stat().cold_bytes == 0

        wait_until(lambda: all(map(is_promoted, groups)), 30, "all groups are on NVMe")
        for reader in readers if is_control else []:
            reader.close()
        time.sleep(1)

        for index, (group, value) in enumerate(zip(groups, values.values(), strict=False)):
            damage_chunk(service, value[(2 * index + 1) * CHUNK_BYTES :])
            try:
                group.move("archive")
            except tiermem.TiermemError as error:
                print(f"the move failed: {error}")
        for reader in readers:
            reader.close()
        time.sleep(3)
        failures = list_read_failures(cluster.create_client(timeout_s=8), values)
        print(f"expected: 0 of {len(values)} values are unreadable")
        print(
            f"actual:   {len(failures)}",
            [failure[:7] for failure in failures],
            str(failures[:1])[:450],
        )
        return bool(failures)


run_main(main)
