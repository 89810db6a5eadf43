"""`import` puts the exported TTL on a group that another client has taken over, and that TTL deletes its commit.

Promise: X6, P6 and docs/operations/export.md: "If another client commits to an incomplete group, import leaves the group as it is".
Trigger (plain use): while a default import sets the object targets of a group, a client commits to that group and sets
a TTL of one day. The import then sets the exported TTL without a condition, and only afterwards notices the commit.
Expected: the group keeps the TTL of one day, and the commit.
Control: the client writes after the import has ended.
"""

import subprocess
import time
from datetime import timedelta

import tiermem
from harness import BINARY, run_main, start_deployment

EXPORTED_TTL = timedelta(seconds=8)


def reproduce_bug(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, export_directory = (
            deployment.create_cluster(),
            str(deployment.directory / "export"),
        )
        group = tiermem.Client(cluster.endpoints).group("bela", "group")
        object_names = [f"object-{index}" for index in range(500)]
        group.commit(puts=dict.fromkeys(object_names, b"exported"))
        for name in object_names:
            group.set_target("nvme", object_name=name)
        group.set_ttl(EXPORTED_TTL)
        cluster.run_checked_command("export", export_directory, "--namespace", "bela")
        group.delete()

        importer = subprocess.Popen(
            [BINARY, "import", export_directory, "--endpoints", cluster.endpoints],
            stderr=subprocess.PIPE,
            text=True,
        )
        deployment.processes.append(importer)
        while group.read([]).version == 0 and importer.poll() is None:
            time.sleep(0.002)
        if is_control:
            importer.wait(60)
        group.commit(puts={"state": b"acknowledged"})
        group.set_ttl(timedelta(days=1))
        stderr = importer.communicate(timeout=60)[1]
        has_conflict = importer.returncode == 1 and "another client wrote to" in stderr
        if not is_control and not has_conflict:
            raise RuntimeError(f"the import did not report the commit: stderr={stderr!r}")
        print(
            f"import: exit code {importer.wait(60)}; TTL: expected 1 day, actual {group.get_overrides().ttl}"
        )
        time.sleep(EXPORTED_TTL.total_seconds() + 7)
        has_commit = "state" in group.read(["state"]).objects
        print(f"the acknowledged commit exists: expected True, actual {has_commit}")
        return not has_commit


if __name__ == "__main__":
    run_main(reproduce_bug)
