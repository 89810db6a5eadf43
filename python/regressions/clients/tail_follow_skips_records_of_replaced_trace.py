"""`tail --follow` silently skips the first records of a trace that has been deleted and created
again.

Promise (B3): the appends of a trace are read back in order, with no gaps.

Trigger: while `tail --follow` prints a trace of 3 records, one commit replaces the group with a
trace of 5 records (`delete_group=True` with `appends`). `--control` appends the 5 records without
the deletion.

Expected: `tail` prints all 5 new records, or reports the replacement, as it does for a shorter
trace.
"""

import subprocess
import time

import tiermem
from harness import BINARY, launch_cluster, run_main


def check_tail(is_control: bool) -> bool:
    with launch_cluster() as cluster:
        group = tiermem.Client(cluster.endpoints).group("bela", "trip")
        group.commit(appends={"log": [b"old 0", b"old 1", b"old 2"]})
        command = [
            BINARY,
            "tail",
            "--follow",
            "--from",
            "0",
            "bela/trip/log",
            "--endpoints",
            cluster.endpoints,
        ]
        tail = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        for index in range(3):
            assert tail.stdout.readline() == b"old %d\n" % index
        records = [b"new %d" % index for index in range(5)]
        group.commit(appends={"log": records}, delete_group=not is_control)
        time.sleep(3)
        exit_code = tail.poll()
        tail.kill()
        output, diagnostics = tail.communicate()
    print(f"expected: {records}, or a diagnostic")
    print(f"actual:   {output.splitlines()}, {diagnostics=}, {exit_code=}")
    return output.splitlines() != records and not diagnostics


run_main(check_tail)
