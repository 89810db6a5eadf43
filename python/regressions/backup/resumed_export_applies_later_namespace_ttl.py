"""Promise X5: an export has one version of each group, resumes, and keeps overrides.

Trigger: an export is interrupted after it has written a group. The owner then exempts that group with the TTL
`never`, and sets a TTL on its namespace. The export is resumed and imported.

Expected: the imported group does not expire, because it never had a finite TTL in the source.
With --control, both TTLs are set before the export starts.
"""

import math
import os
import subprocess
import time

import tiermem
from harness import BINARY, run_main, start_deployment, wait_until
from harness.deployment import ARCHIVE_PORT

TTL_S = 10


def check_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        client, value = tiermem.Client(cluster.endpoints, timeout=30), os.urandom(20).hex()
        profile, cold_group = client.group("bela", "profile"), client.group("other", "cold")
        profile.commit(puts={"state": value.encode()})
        cold_group.commit(puts={"state": b"cold"})
        cold_group.move("archive")

        def set_ttls() -> None:
            profile.set_ttl(math.inf)
            client.set_ttl("bela", TTL_S)

        if is_control:
            set_ttls()
        # The export cannot read the cold group while the archive service is stopped.
        deployment.archives[ARCHIVE_PORT].process.kill()
        deployment.archives[ARCHIVE_PORT].process.wait()
        output_directory = deployment.directory / "export"
        export = subprocess.Popen(
            [BINARY, "export", str(output_directory), "--endpoints", cluster.endpoints]
        )
        deployment.processes.append(export)
        wait_until(
            lambda: any(value.encode() in p.read_bytes() for p in output_directory.glob("data-*")),
            20,
            "the export has the profile",
        )
        export.kill()
        export.wait()
        deployment.start_archive(deployment.archive_ports[0])
        if not is_control:
            set_ttls()
        cluster.run_checked_command("export", str(output_directory))
        cluster.run_checked_command("tenant", "create", "target")
        cluster.run_checked_command("import", str(output_directory), "--tenant", "target")
        time.sleep(TTL_S + 8)
        actual = [
            cluster.run_command("get", "bela/profile/state", "--tenant", tenant).stdout
            for tenant in ["default", "target"]
        ]
        print(f"source and target\nexpected: {[value] * 2}\nactual:   {actual}")
        return actual != [value] * 2


run_main(check_import)
