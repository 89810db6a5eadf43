"""`get --output` fails for a user who may write both the file and its directory.

Promise: O5. A regression. The script needs root, to run the command as another user.

Triggers: the file belongs to the user but has the group root, as after `chown USER FILE`; or
it is a group-writable file of a colleague in a shared directory.

Expected: the file has the new value.

With --control, the files have the user and the group of the caller.
"""

import os
import subprocess

from harness import BINARY, run_main, start_cluster

USER_ID, COLLEAGUE_ID = 45001, 45002


def run(is_control):
    with start_cluster() as cluster:
        cluster.run_checked_command("put", "bela/trip/state", "--value", "new")
        cluster.directory.chmod(0o755)
        directory = cluster.directory / "output"
        directory.mkdir()
        os.chown(directory, USER_ID, USER_ID)
        directory.chmod(0o2775)
        contents = []
        for name, owner in [("own", (USER_ID, 0)), ("shared", (COLLEAGUE_ID, USER_ID))]:
            path = directory / name
            path.write_text("old")
            path.chmod(0o664)
            os.chown(path, *((USER_ID, USER_ID) if is_control else owner))
            command = [BINARY, "get", "bela/trip/state", "--output", path]
            command += ["--endpoints", cluster.endpoints]
            subprocess.run(command, user=USER_ID, group=USER_ID, extra_groups=[], timeout=60)
            contents.append(path.read_text())
        print("expected: ['new', 'new']")
        print(f"actual:   {contents}")
        return contents != ["new", "new"]


run_main(run)
