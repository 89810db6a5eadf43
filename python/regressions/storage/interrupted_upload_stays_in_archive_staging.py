"""The bundled archive keeps the data of an interrupted upload in `staging`, also after `erase` has
printed `erased`.

Promise: E1 and E2. Deleted data leaves all files, and `erase` prints `erased` only then.

Trigger: the network to the bundled archive fails for 45 s during the PUT of a pack. The kernel of
the node gives the connection up, so the service never receives its FIN. A power loss of the node
has the same effect. The group is erased after the network has recovered. The script lowers the
bandwidth of the service only to hit the PUT.

Expected: once `erase` has succeeded, no file of the archive contains the value.

With --control, the network fails for 7 s, so the PUT is cancelled too, but its FIN arrives. The
script needs root.
"""

import os
import subprocess
import threading
import time

import tiermem
from harness import Cluster, poll_until, run_checked, run_main
from harness.disks import create_tmpfs_directory

ARCHIVE_ADDRESS = "127.0.0.1:7399"
SECRET = b"passport-number-73519024"


def find_files(directory):
    result = subprocess.run(
        ["grep", "-rlF", SECRET.decode(), "."], cwd=directory, capture_output=True, text=True
    )
    return result.stdout.split()


def main(is_control):
    with Cluster(
        config='[archive.emulator]\nbandwidth = "5 MB"\n', directory=create_tmpfs_directory()
    ) as cluster:
        cluster.start()
        archive_directory, archive_port = (
            cluster.directory / "archive-1",
            ARCHIVE_ADDRESS.split(":")[1],
        )
        tiermem.Client(cluster.endpoints).group("bela", "documents").commit(
            puts={"scan": SECRET + os.urandom(15_600_000)}
        )
        move = threading.Thread(
            target=cluster.run_command, args=("move", "bela/documents", "archive")
        )
        move.start()
        assert poll_until(lambda: find_files(archive_directory / "staging"), 20, 0.02), (
            "no upload has begun"
        )
        for option in ["--dport", "--sport"]:
            run_checked("iptables", "-A", "INPUT", "-p", "tcp", option, archive_port, "-j", "DROP")
        time.sleep(7 if is_control else 45)
        run_checked("iptables", "-F", "INPUT")
        move.join()
        result = cluster.run_command("erase", "bela/documents", "--max-wait", "60s")
        print(f"erase: exit code {result.returncode}, {result.stdout.strip()!r}")
        time.sleep(40)
        paths = find_files(cluster.directory)
        print("expected: no file contains the value after a successful erase")
        print(f"actual:   {paths}, 40 s after the erase; healthy={cluster.is_healthy()}")
        return result.returncode == 0 and bool(paths)


run_main(main)
