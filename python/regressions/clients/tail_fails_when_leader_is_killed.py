"""`tail` exits with 1 if the leader is killed while a page of records is streamed.

Promise (G2, A7): a shard serves without client errors if its leader is killed, and downloads
resume.

Trigger: `tail --from 0` prints a trace of 72 MB, and the leader of its shard is killed after the
first line. `--control` kills no node.

Expected: `tail` prints all records and exits with 0.
"""

import json
import subprocess
import time

import tiermem
from harness import BINARY, launch_cluster, run_main


def check_tail(is_control: bool) -> bool:
    records = [b"%08000d" % index for index in range(9000)]
    with launch_cluster() as cluster:
        tiermem.Client(cluster.endpoints, timeout=60).group("bela", "trip").commit(
            appends={"log": records}
        )
        time.sleep(3)
        shards = json.loads(cluster.run_command("shard", "list", "--json").stdout)
        leader_name = next(shard["leader"] for shard in shards if shard["group_count"])
        command = [BINARY, "tail", "--from", "0", "bela/trip/log", "--endpoints", cluster.endpoints]
        tail = subprocess.Popen(command, stdout=subprocess.PIPE)
        output = tail.stdout.readline()
        if not is_control:
            cluster.nodes[[node.name for node in cluster.nodes].index(leader_name)].stop()
        lines, exit_code = (output + tail.stdout.read()).splitlines(), tail.wait()
    print(
        f"expected: {len(records)} records, exit code 0\nactual:   {len(lines)} records, exit code {exit_code}"
    )
    return lines != records


run_main(check_tail)
