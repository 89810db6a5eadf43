"""`get --output` drops the ACL of a file, and gives the rights of its mask to the owning group.

Promise: O5, and cli.md ("keeps its mode and owner"). The rest of CLI-4. The script needs root.

Trigger: a file with mode 0600 that `setfacl -m u:USER:r` has shared with one user.

Expected: that user can still read the file, and a member of its group still cannot.

With --control, the file is not replaced.
"""

import os
import struct
import subprocess

from harness import run_main, start_cluster

READER_ID, MEMBER_ID, GROUP_ID, NO_ID = 45001, 45002, 45003, 2**32 - 1
# The tag, rights and ID of the owner, the reader, the group, the mask and all others.
ACL_ENTRIES = [(1, 6, NO_ID), (2, 4, READER_ID), (4, 0, NO_ID), (16, 4, NO_ID), (32, 0, NO_ID)]


def can_read(path, user_id, group_id):
    result = subprocess.run(["test", "-r", path], user=user_id, group=group_id, extra_groups=[])
    return result.returncode == 0


def run(is_control):
    with start_cluster() as cluster:
        cluster.run_checked_command("put", "bela/trip/state", "--value", "private")
        cluster.directory.chmod(0o755)
        path = cluster.directory / "output"
        path.write_text("old")
        os.chown(path, 0, GROUP_ID)
        entries = b"".join(struct.pack("<HHI", *entry) for entry in ACL_ENTRIES)
        os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + entries)
        if not is_control:
            cluster.run_checked_command("get", "bela/trip/state", "--output", path)
        reader_can_read = can_read(path, READER_ID, READER_ID)
        member_can_read = can_read(path, MEMBER_ID, GROUP_ID)
        print("expected: reader_can_read=True, member_can_read=False")
        print(f"actual:   {reader_can_read=}, {member_can_read=}")
        return member_can_read or not reader_can_read


run_main(run)
