"""The remedy for a lost payload deletes its whole group, which may have intact objects.

Promise: M2 (each condition has its cause and its remedy).

Trigger: one object of a group is archived, a second one is written, and the pack is lost. The
operator deletes what `status` names.

Expected: the second object stays, the cluster becomes healthy, and the backup and the export, which
the lost payload has stopped, complete.

With --control, no pack is lost.
"""

import os
import tempfile
from pathlib import Path

from harness import launch_cluster, read_decoded_bytes, run_main, wait_until


def run(is_control):
    with launch_cluster() as cluster, tempfile.TemporaryDirectory() as export_directory:
        group, lost_value = cluster.client.group("bela", "chat"), os.urandom(2000)
        group.commit(puts={"lost": lost_value})
        group.move("archive")
        paths = (cluster.archives[0].data_directory / "buckets").rglob("*")
        for path in [] if is_control else list(filter(Path.is_file, paths)):
            if lost_value in read_decoded_bytes(path):
                path.unlink()
        group.commit(puts={"intact": b"value"})
        if not is_control:
            print(cluster.run_command("backup").stderr)
            print(cluster.run_command("export", export_directory).stderr)
            wait_until(
                lambda: not cluster.is_healthy(), 60, "status reports the pack", interval_s=0.25
            )
            problems = " ".join(cluster.get_status()["problems"])
            print(problems)
            names_objects = "only the unreadable objects" in problems
            cluster.run_checked_command("rm", "bela/chat/lost" if names_objects else "bela/chat")
        cluster.wait_until_healthy()
        cluster.run_checked_command("backup")
        cluster.run_checked_command("export", export_directory)
        cluster.run_checked_command("import", export_directory, "--verify-only")
        actual = group.get("intact", touch=False)
        print(f"expected: b'value'\nactual:   {actual}")
        return actual != b"value"


run_main(run)
