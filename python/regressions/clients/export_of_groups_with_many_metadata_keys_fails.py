"""Promises X5 and A2: an export keeps all valid metadata.

Trigger: four groups each have 1,000 objects with 2,112 metadata keys, the data of EXPORT-6. There is
no fault.

Expected: each of three exports exits with 0.
With --control, the same 4 KiB of metadata are one value.
"""

import tempfile

import tiermem
from harness import launch_cluster, run_main

GROUP_COUNT, EXPORT_COUNT = 4, 3


def check_exports(is_control: bool) -> bool:
    characters = [chr(code) for code in range(128)]
    keys = characters + [first + second for first in characters for second in characters][:1984]
    metadata = {"k": "v" * 4095} if is_control else dict.fromkeys(keys, "")
    with launch_cluster() as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for group_index in range(GROUP_COUNT):
            for start in range(0, 1000, 100):
                names = map(str, range(start, start + 100))
                puts = dict.fromkeys(names, tiermem.Put(b"", metadata=metadata))
                client.group("bela", f"group-{group_index}").commit(puts)
        exit_codes = []
        for _ in range(EXPORT_COUNT):
            cluster.wait_until_healthy()
            with tempfile.TemporaryDirectory() as directory:
                result = cluster.run_command("export", directory)
            print(result.stderr.strip())
            exit_codes.append(result.returncode)
        print(f"expected: {[0] * EXPORT_COUNT}\nactual:   {exit_codes}")
        return any(exit_codes)


run_main(check_exports)
