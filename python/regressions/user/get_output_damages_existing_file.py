"""`get --output` truncates a redirected log, and changes the owner of a file that it replaces.

Promise: O5 ("`--output` replaces a file only when complete").

Triggers: `tiermem get ADDRESS --output /dev/stdout >> FILE`; and root replaces a file with mode 0600
of a service account, which then cannot read it.

Expected: the value follows the earlier lines, and the replaced file keeps its owner.

With --control, `--output` is `-`, and root owns the file.
"""

import os
import subprocess

from _commands import build_environment

from harness import BINARY, run_main, start_cluster


def run(is_control):
    with start_cluster() as cluster:
        cluster.run_checked_command("put", "bela/trip/state", "--value", "Lisbon")
        log_path, state_path = cluster.directory / "collected", cluster.directory / "state"
        log_path.write_text("earlier line\n")
        command = [
            BINARY,
            "get",
            "bela/trip/state",
            "--output",
            "-" if is_control else "/dev/stdout",
        ]
        with open(log_path, "ab") as log:
            subprocess.run(command, env=build_environment(cluster), stdout=log, check=True)
        owner = 0 if is_control else 1234
        state_path.touch(0o600)
        os.chown(state_path, owner, owner)
        cluster.run_checked_command("get", "bela/trip/state", "--output", state_path)
        expected, actual = (
            ("earlier line\nLisbon", owner),
            (log_path.read_text(), state_path.stat().st_uid),
        )
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(run)
