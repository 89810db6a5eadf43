"""An `up` that fails still stores its `--nodes` and `--credentials`. The rest of CLI-5.

Promise: O8, O7, and cli.md ("A start that fails keeps the previous configuration").

Triggers, each on an existing directory:
- `--nodes 7` with a `--config` whose `dram.capacity` exceeds the memory;
- TIERMEM_CREDENTIALS of another cluster is exported, and that cluster has port 7403.

Expected: after the failure, `up --nodes 5` starts, and a plain `up` serves plain HTTP as before.

With --control, the failing starts have neither `--nodes` nor credentials.
"""

import json
import os
import shutil
import socket
import tempfile
from pathlib import Path

from harness import BINARY, SetupError, run_checked, run_main
from harness.launcher import run_launcher


def try_start(data_directory, *options):
    with run_launcher(data_directory, *options, timeout_s=90) as error:
        return error


def run(is_control):
    with tempfile.TemporaryDirectory() as directory:
        data_directory, config_path = Path(directory, "data"), Path(directory, "config.toml")
        credentials = Path(directory, "credentials")
        run_checked(BINARY, "init", "--credentials", credentials)
        if error := try_start(data_directory):
            raise SetupError(error)

        if not is_control:
            os.environ["TIERMEM_CREDENTIALS"] = str(credentials)
        with socket.create_server(("127.0.0.1", 7403)):
            if try_start(data_directory) is None:
                raise SetupError("up has started although port 7403 is in use")
        os.environ.pop("TIERMEM_CREDENTIALS", None)
        if error := try_start(data_directory):
            raise SetupError(error)
        url = json.loads((data_directory / "cluster.json").read_text())["dashboard_url"]

        config_path.write_text('[dram]\ncapacity = "256 TiB"\n')
        options = [] if is_control else ["--nodes", 7]
        if try_start(data_directory, "--config", config_path, *options) is None:
            raise SetupError("the invalid configuration was accepted")
        count_error = try_start(data_directory, "--nodes", 5)
        shutil.rmtree(credentials)
        credentials_error = try_start(data_directory)
        print("expected: an http URL, and no error")
        print(f"actual:   {url=}, {count_error=}")
        print(f"          without the foreign credentials: {credentials_error=}")
        return url.startswith("https") or count_error or credentials_error


run_main(run)
