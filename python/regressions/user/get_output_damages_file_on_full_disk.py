"""A failed `get --output` leaves a file with a part of the new value, and without its old content.

Promise: O5, and cli.md ("A regular FILE is replaced only by a complete download"). The script needs
root and `run_isolated`, to mount a file system and to run the command as another user.

Trigger: the user's file has the group root, as after `chown USER FILE`. Its file system has room
for the value once, but not twice.

Expected: the file has the old or the new content. With --control, it has the user's group.
"""

import os
import subprocess

from harness import BINARY, run_checked, run_main, start_cluster

USER_ID = 45001


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        old_value, new_value = os.urandom(1 << 20), os.urandom(6 << 20)
        cluster.client.group("bela", "trip").commit(puts={"state": new_value})
        cluster.directory.chmod(0o755)
        directory = cluster.directory / "output"
        directory.mkdir()
        run_checked("mount", "-t", "tmpfs", "-o", "size=10m,mode=0777", "tmpfs", directory)
        path = directory / "state"
        path.write_bytes(old_value)
        os.chown(path, USER_ID, USER_ID if is_control else 0)
        command = [BINARY, "get", "bela/trip/state", "--output", path]
        command += ["--endpoints", cluster.endpoints]
        result = subprocess.run(command, user=USER_ID, group=USER_ID, extra_groups=[], timeout=60)
        content = path.read_bytes()
        run_checked("umount", directory)
        state = {old_value: "old", new_value: "new"}.get(content, "neither")
        print("expected: the content is old or new")
        print(f"actual:   {state}, with {len(content)} bytes; exit code {result.returncode}")
        return state == "neither"


run_main(reproduce_bug)
