"""Emulates the clocks of a paused virtual machine with a preloaded library. It needs a C compiler."""

import mmap
import signal
import struct
import subprocess
import time
from pathlib import Path

# The file of _suspend.c gets a second count of nanoseconds, which CLOCK_REALTIME does not count.
REALTIME_BRANCH = (
    "if (result == 0 && clock == CLOCK_REALTIME) *time = add_nanoseconds(*time, -offset_ns[1]);"
)


def install_clock_offsets(cluster):
    """Preloads the library into all nodes. Call it before they start."""
    source = Path(__file__).with_name("_suspend.c").read_text()
    source = source.replace("return result;", f"{REALTIME_BRANCH} return result;")
    library_path = cluster.directory / "machine_pause.so"
    command = ["cc", "-shared", "-fPIC", "-O2", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=source, text=True, check=True)
    for node in cluster.nodes:
        offset_path = cluster.directory / f"{node.name}.offsets"
        offset_path.write_bytes(bytes(16))
        node.environment = {
            "LD_PRELOAD": str(library_path),
            "SUSPEND_OFFSET_FILE": str(offset_path),
        }


def shift_clocks(node, monotonic_s, wall_s):
    """Adds these seconds to the clocks of the stopped `node`."""
    with open(node.environment["SUSPEND_OFFSET_FILE"], "r+b") as file:
        offsets = mmap.mmap(file.fileno(), 16)
        monotonic_ns, wall_ns = struct.unpack("qq", offsets)
        monotonic_ns, wall_ns = (
            monotonic_ns - int(monotonic_s * 10**9),
            wall_ns - int(wall_s * 10**9),
        )
        offsets[:] = struct.pack("qq", monotonic_ns, wall_ns)


def skip_uptime(cluster, duration_s):
    """Advances all clocks of all nodes equally, in place of a wait."""
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    for node in cluster.nodes:
        shift_clocks(node, duration_s, duration_s)
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGCONT)


def jump_clocks(node, duration_s):
    """Advances both clocks of the running `node`."""
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shift_clocks(node, duration_s, duration_s)
    node.process.send_signal(signal.SIGCONT)
