"""Promises B1 and X6; export.md: "After a failure or a kill, repeat the command to resume", and "If
another client commits to an incomplete group, import leaves the group as it is, names it, and exits
with 1".

Trigger: `import --overwrite` is killed within a group. Another client commits to that incomplete
group, and the command is repeated.

Expected: the acknowledged commit remains, and the exit code is 1.
With --control, both imports run without --overwrite.
"""

import subprocess
import time

import tiermem
from harness import BINARY, run_main, start_deployment


def check_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, directory = deployment.create_cluster(), str(deployment.directory / "export")
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for _ in range(40):
            client.group("source", "chat").commit(appends={"log": [bytes(100)] * 10_000})
        cluster.run_checked_command("export", directory, "--namespace", "source")
        arguments = ["import", directory, "--namespace", "target"]
        arguments += [] if is_control else ["--overwrite"]
        process = subprocess.Popen([BINARY, *arguments, "--endpoints", cluster.endpoints])
        target = client.group("target", "chat")
        while target.stat().version == 0 and process.poll() is None:
            pass
        process.kill()
        process.wait()
        time.sleep(1)
        markers = tiermem.RangeRead(prefix=".tiermem-import-")
        if not target.read(ranges=[markers]).ranges[0].objects:
            raise RuntimeError("the import completed before the kill")
        target.commit(puts={"note": b"acknowledged"})
        result = cluster.run_command(*arguments)
        expected, actual = (1, b"acknowledged"), (result.returncode, target.get("note"))
        print(f"import: {result.stderr.strip()}\nexpected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_import)
