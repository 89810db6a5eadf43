"""Promise X5: an export has one version of each group, whatever is written to it meanwhile.

Trigger: `tiermem export` reads a group at 1 MiB/s, while its last object is overwritten. Other
groups, which share their segments with the old value, are erased.

Expected: the export does not start the group again, so it has the old value.
With --control, nothing is erased.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from _slow_link import CLIENT_GROUP_ID, SlowLink

import tiermem
from harness import BINARY, launch_cluster, read_decoded_bytes, run_main

CONFIG = '[erasure]\ndeadline = "80s"\n'


def check_export(is_control: bool) -> bool:
    with (
        launch_cluster(config=CONFIG) as cluster,
        tempfile.TemporaryDirectory() as output_directory,
    ):
        client, old_value = tiermem.Client(cluster.endpoints), os.urandom(30_000)
        group = client.group("bela", "files")
        other_groups = [client.group("bela", f"other-{index}") for index in range(20)]
        group.commit({"audio": os.urandom(72 << 20)})
        group.commit({"notes": old_value})
        for other_group in other_groups:
            other_group.commit({"notes": os.urandom(30_000)})
        SlowLink(cluster.endpoints, 1 << 20)
        command = [BINARY, "export", output_directory, "--endpoints", cluster.endpoints]
        with subprocess.Popen(command, group=CLIENT_GROUP_ID) as export:
            time.sleep(8)
            group.commit({"notes": os.urandom(30_000)})
            if not is_control:
                for other_group in other_groups:
                    other_group.delete()
                client.erase(timeout=120)
        paths = Path(output_directory).glob("data-*.bin")
        has_old_value = any(old_value[-64:] in read_decoded_bytes(path) for path in paths)
        print("expected: exit code 0, has_old_value=True")
        print(f"actual:   exit code {export.returncode}, {has_old_value=}")
        return export.returncode != 0 or not has_old_value


run_main(check_export)
