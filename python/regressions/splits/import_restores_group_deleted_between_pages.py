"""Promises E1 and X6; export.md: "If another client commits to an incomplete group, import leaves the
group as it is, names it, and exits with 1".

Trigger: one `import` into an empty namespace runs without a fault. After its first page, another
client reads the group and deletes it.

Expected: the group stays deleted until the command is repeated.
With --control, the client deletes all objects of the group instead of the group.
"""

import subprocess

import tiermem
from harness import BINARY, run_main, start_deployment


def check_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, directory = deployment.create_cluster(), str(deployment.directory / "export")
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for _ in range(40):
            client.group("source", "chat").commit(appends={"log": [bytes(100)] * 10_000})
        cluster.run_checked_command("export", directory, "--namespace", "source")
        arguments = ["import", directory, "--namespace", "target", "--endpoints", cluster.endpoints]
        process = subprocess.Popen([BINARY, *arguments], stderr=subprocess.PIPE, text=True)
        target = client.group("target", "chat")
        while not target.read(traces={"log": 1}).traces and process.poll() is None:
            pass
        if is_control:
            target.commit(delete_ranges=[tiermem.NameRange()])
        else:
            target.delete()
        if process.poll() is not None:
            raise RuntimeError("the import ended before the deletion")
        output = process.communicate(timeout=120)[1]
        trace = target.read(traces={"log": 1}).traces.get("log")
        print(f"import: exit code {process.returncode}: {output.strip()}")
        print(f"expected: 0 records\nactual:   {trace.length if trace else 0} records")
        return trace is not None


run_main(check_import)
