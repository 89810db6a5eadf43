"""With a closed output, `node restart` passes the broken pipe on, and leaves a node stopped.

Promise: M5, and cli.md ("Any other command completes its work"). The rest of CLI-2.

Trigger: `tiermem node restart -- COMMAND | head -1`, where COMMAND prints one line between the stop
and the start of its node.

Expected: all five nodes restart.

With --control, the output goes to `cat`.
"""

import os
import shlex
import subprocess

from harness import BINARY, run_main, start_cluster


def run(is_control):
    with start_cluster() as cluster:
        cluster.wait_until_settled()
        for node in cluster.nodes:
            (cluster.directory / f"restart-{node.name}.sh").write_text(
                f"kill {node.process.pid}\nsleep 3\necho stopped\n"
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
        pids = (cluster.directory / "pids").read_text().split()
        subprocess.run(["sh", "-c", f"kill -9 {' '.join(pids)}"])
        print("expected: restart_count=5, stopped_names=[]")
        print(f"actual:   restart_count={len(pids)}, {stopped_names=}")
        return stopped_names or len(pids) < 5


run_main(run)
