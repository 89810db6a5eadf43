"""With one node down and two wrong clocks, a commit with search fields fails.

Promise: T1 (two wrong clocks fail no commit). Each put of the LangGraph store has such fields.
With --control, the clocks do not jump.
"""

import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main

JUMP_S = 86400


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        cluster.nodes[4].stop()
        for node in [] if is_control else cluster.nodes[2:4]:
            node.process.send_signal(signal.SIGSTOP)
            shift_clocks(node, JUMP_S, JUMP_S)
        for node in cluster.nodes[2:4]:
            node.process.send_signal(signal.SIGCONT)
        time.sleep(12)
        group = tiermem.Client(cluster.endpoints).group("bela", "notes")
        group.commit({"plain": b"note"})
        try:
            group.commit({"searchable": tiermem.Put(b"note", text="note")})
        except tiermem.UnavailableError as error:
            print(f"expected: no error\nactual:   {error}")
            return True
        return False


run_main(main)
