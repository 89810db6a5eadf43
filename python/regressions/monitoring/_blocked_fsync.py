"""Simulates a disk that stops completing flushes: fsync and fdatasync block while a flag file
exists.
"""

import subprocess
from pathlib import Path

SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_disk(void) {
    const char *path = getenv("FSYNC_BLOCK_PATH");
    while (path && access(path, F_OK) == 0) usleep(10000);
}

int fsync(int descriptor) { wait_for_disk(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_for_disk(); return syscall(SYS_fdatasync, descriptor); }
"""


def install_fsync_faults(cluster):
    """Restarts all nodes with the preloaded library, and returns the path of the flag file of each."""
    library_path = cluster.data_directory.parent / "blocked_fsync.so"
    aio_source_path = Path(__file__).resolve().parents[1] / "_disable_aio.c"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", aio_source_path, "-o", library_path],
        input=SOURCE,
        text=True,
        check=True,
    )
    flag_paths = [Path(f"{library_path}.{node['name']}") for node in cluster.nodes]
    for node, flag_path in zip(cluster.nodes, flag_paths, strict=False):
        cluster.kill_process(node)
        node["command"] = [
            "env",
            f"LD_PRELOAD={library_path}",
            f"FSYNC_BLOCK_PATH={flag_path}",
            *node["command"],
        ]
        cluster.start_process(node)
    cluster.wait_until_healthy()
    return flag_paths
