"""`tiermem up` can never reopen its cluster once a node has been declared lost.

Promises: O2, O5 and O11; `up` reopens a directory (docs/reference/cli.md).

Trigger: the drain procedure of docs/operations on a cluster of `up --nodes 6`: drain node-6,
stop it, erase its directory, and declare it lost. Then stop `up` and start it again.

Expected: `up`, with or without `--nodes 5`, reopens the cluster, and the data is readable. With
`--control`, node-6 is drained and erased, but not declared lost.
"""

import json
import os
import shutil
import signal
import tempfile
from pathlib import Path

from _launcher import check_command, run_command

from harness import run_main, wait_until
from harness.launcher import run_launcher


def reproduce_bug(is_control: bool) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        data_directory = Path(directory, "data")
        with run_launcher(data_directory, "--nodes", "6") as start_error:
            if start_error:
                raise RuntimeError(start_error)
            check_command("put", "bela/trip/state", "--value", "Lisbon")
            check_command("node", "drain", "node-6")
            node = json.loads((data_directory / "cluster.json").read_text())["nodes"][5]
            os.kill(node["pid"], signal.SIGTERM)
            wait_until(lambda: not Path(f"/proc/{node['pid']}").exists(), 30, "node-6 has exited")
            shutil.rmtree(node["data_dir"])
            if not is_control:
                check_command("node", "declare-lost", "node-6")

        print("expected: up reopens the cluster, and get prints 'Lisbon'")
        for options in [[], ["--nodes", "5"]]:
            with run_launcher(data_directory, *options) as start_error:
                if start_error is None:
                    value = run_command("get", "bela/trip/state").stdout
                    print(f"actual:   up {options}: get printed {value!r}")
                    return value != "Lisbon"
                print(f"actual:   up {options}: {start_error}")
        return True


run_main(reproduce_bug)
