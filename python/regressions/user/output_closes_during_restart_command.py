"""If its output closes while a command runs, `node restart` still leaves a node stopped.

Promise: M5, and cli.md ("Any other command completes its work"). The rest of CLI-2.

Trigger: `tiermem node restart -- COMMAND | head -1`, where COMMAND prints one line before the stop
of its node, and one before the start.

Expected: all five nodes restart.

With --control, the output goes to `cat`.
"""

import os
import shlex
import signal
import subprocess

from harness import BINARY, run_main, start_cluster


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        cluster.wait_until_settled()
        for node in cluster.nodes:
            (cluster.directory / f"restart-{node.name}.sh").write_text(
                f"echo stopping\nkill {node.process.pid}\nsleep 3\necho stopped\n"
                f"{shlex.join(node.process.args)} >> {node.log_path} 2>&1 &\n"
                f"echo $! >> {cluster.directory}/pids\n"
            )
        command = shlex.quote(f'sh "{cluster.directory}/restart-$NODE_NAME.sh"')
        reader = "cat" if is_control else "head -1"
        subprocess.run(
            ["sh", "-c", f'"$0" node restart -- sh -c {command} | {reader}', BINARY],
            env={**os.environ, "TIERMEM_ENDPOINTS": cluster.endpoints},
            timeout=200,
        )
        stopped_names = [node.name for node in cluster.nodes if not node.is_listening()]
        pid_path = cluster.directory / "pids"
        pids = pid_path.read_text().split() if pid_path.exists() else []
        for pid in pids:
            os.kill(int(pid), signal.SIGKILL)
        print("expected: restart_count=5, stopped_names=[]")
        print(f"actual:   restart_count={len(pids)}, {stopped_names=}")
        return stopped_names or len(pids) < 5


run_main(reproduce_bug)
