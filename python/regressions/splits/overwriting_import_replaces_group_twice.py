"""Promises B1 and X6; export.md: "If another client commits to an incomplete group, import leaves
the group as it is, names it, and exits with 1".

Trigger: one `import --overwrite` runs without a fault. After its first page, another client commits
to the group.

Expected: the acknowledged commit remains.
With --control, the import runs without --overwrite.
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
        command = [
            BINARY,
            "import",
            directory,
            "--namespace",
            "target",
            "--endpoints",
            cluster.endpoints,
        ]
        process = subprocess.Popen(
            command + ([] if is_control else ["--overwrite"]), stderr=subprocess.PIPE, text=True
        )
        target = client.group("target", "chat")
        while target.stat().version == 0 and process.poll() is None:
            pass
        target.commit(puts={"note": b"acknowledged"})
        output = process.communicate(timeout=120)[1]
        actual = target.get("note")
        print(
            f"import: exit code {process.returncode}: {output.strip()}\nexpected: b'acknowledged'\nactual:   {actual!r}"
        )
        return actual is None


run_main(check_import)
