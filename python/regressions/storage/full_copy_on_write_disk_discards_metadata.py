"""On a full copy-on-write file system, a reused Raft log file stays behind the active one, and a
later crash loses all data.

Promise: B1 and G4, and guarantees.md, "A disk is full": the node waits for space, and loses
nothing.

Trigger: the nodes are on btrfs, with default settings and commits of 200 kB. The file system has a
snapshot, and another file fills it for 2 s. That file is deleted, and the cluster becomes healthy.
Then all nodes are killed and restarted. The script inspects the files only to decide whether to
repeat the fault.

Expected: no node sets its metadata aside, and every value is readable after the restart.

With --control, the snapshot is taken, but the file system is not filled. The script needs root and
btrfs-progs.
"""

import contextlib
import os
import threading
import time

import tiermem
from harness import Cluster, run_checked, run_main
from harness.disks import create_tmpfs_directory, deallocate_log_reserves
from harness.values import check_values, write_values

VALUE_COUNT, WRITER_COUNT, MAX_ROUND_COUNT = 50, 15, 2


def fill_file_system(path):
    descriptor, step_bytes = os.open(path, os.O_CREAT | os.O_WRONLY), 1 << 28
    while step_bytes >= 4096:
        try:
            os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, step_bytes)
        except OSError:
            step_bytes //= 4
    os.close(descriptor)


def write_until_stopped(cluster, index, stop_event):
    group = tiermem.Client(cluster.endpoints, timeout=2.0).group(f"user-{index}", "load")
    while not stop_event.wait(0.25):
        with contextlib.suppress(tiermem.TiermemError):
            group.commit(puts={"state": os.urandom(200_000)})


def has_file_behind_active_one(node):
    paths = sorted((node.data_directory / "log").glob("*.raftlog"))
    return len(paths) > 1 and paths[-1].stat().st_mtime < paths[-2].stat().st_mtime


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        image_path, volume = cluster.directory / "volume.img", cluster.directory / "volume"
        volume.mkdir()
        run_checked("truncate", "-s", "2800M", image_path)
        run_checked("mkfs.btrfs", "-q", "-m", "single", image_path)
        run_checked("mount", "-o", "loop", image_path, volume)
        for node in cluster.nodes:
            node.data_directory = volume / node.name
        cluster.start()
        write_values(cluster, VALUE_COUNT)

        for _ in range(1 if is_control else MAX_ROUND_COUNT):
            stop_event = threading.Event()
            for index in range(WRITER_COUNT):
                threading.Thread(
                    target=write_until_stopped, args=(cluster, index, stop_event), daemon=True
                ).start()
            # Files are reused once the log has reached 128 MiB.
            time.sleep(15)
            stop_event.set()
            stop_event = threading.Event()
            threading.Thread(
                target=write_until_stopped, args=(cluster, 0, stop_event), daemon=True
            ).start()
            time.sleep(12)
            deallocate_log_reserves(volume)
            run_checked("btrfs", "subvolume", "snapshot", "-r", volume, volume / "snapshot")
            deadline = time.monotonic() + 2
            while time.monotonic() < deadline:
                if not is_control:
                    fill_file_system(volume / "other-file")
                time.sleep(0.02)
            stop_event.set()
            (volume / "other-file").unlink(missing_ok=True)
            run_checked("btrfs", "subvolume", "delete", "--commit-after", volume / "snapshot")
            time.sleep(4)
            assert cluster.poll_until_healthy(60), (
                "the cluster is not healthy after space was freed"
            )
            affected_count = sum(map(has_file_behind_active_one, cluster.nodes))
            print(f"healthy; {affected_count} nodes have a reused file behind the active one")
            if affected_count >= 3:
                break
        empty_paths = [path for path in volume.glob("node-*/log/0*") if path.stat().st_size == 0]
        print("empty log files:", len(empty_paths))
        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes:
            node.start()
        has_loss = check_values(cluster, VALUE_COUNT)
        print(
            *[
                line[28:260]
                for node in cluster.nodes
                for line in node.list_log_lines("Failed to open log file")
            ],
            sep="\n",
        )
        return has_loss or any(node.list_log_lines("metadata aside") for node in cluster.nodes)


run_main(main)
