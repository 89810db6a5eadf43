"""Promise X5: an export resumes, and keeps overrides.

Trigger: an export of the build TIERMEM_RELEASED_BINARY is interrupted. The command line is upgraded before
the nodes, and resumes that export. No override changes.

Expected: the manifest has the TTL and the pin of the namespace, or the resume is refused.
With --control, the current build also runs the interrupted export.
"""

import json
import os
import subprocess

from harness import BINARY, run_main, select_binary, start_deployment

RELEASED_BINARY = os.environ["TIERMEM_RELEASED_BINARY"]


def check_export(is_control: bool) -> bool:
    select_binary(RELEASED_BINARY)
    with start_deployment() as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        endpoint_options = ["--endpoints", cluster.endpoints]
        for group, size in [("a", 10), ("b", 1 << 20)]:
            arguments = [RELEASED_BINARY, "put", f"bela/{group}/state", *endpoint_options]
            subprocess.run(arguments, input=os.urandom(size), check=True, capture_output=True)
        cluster.run_checked_command("override", "bela", "--ttl", "30d", "--target", "nvme")
        output_directory = deployment.directory / "export"
        # The file size limit interrupts the export within the second group.
        prefix = ["sh", "-c", "trap '' XFSZ; ulimit -f 16; exec \"$@\"", "sh"]
        arguments = ["export", str(output_directory), "--concurrency=1", *endpoint_options]
        first_binary = BINARY if is_control else RELEASED_BINARY
        result = subprocess.run([*prefix, first_binary, *arguments], capture_output=True, text=True)
        assert "is incomplete" in result.stderr, result.stderr

        select_binary(BINARY)
        result = cluster.run_command("export", str(output_directory))
        print(f"export exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            assert "choose another directory" in result.stderr
            return False
        actual = json.loads((output_directory / "manifest.json").read_text())["export"]["overrides"]
        print(f"expected: a TTL and a pin for bela\nactual:   {actual}")
        return not all(actual.get("bela", {}).get(key) for key in ["ttl_us", "pin"])


run_main(check_export)
