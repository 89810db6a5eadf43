"""Runs the script of each fixed bug as a test, and that of each open bug as an expected failure.

Without --all, it runs only the open bugs that bugs.toml lists as deterministic.
A script starts its own cluster from `TIERMEM_BINARY`, and exits with 1 if its bug shows, with 0 if
not, and with 2 if its set-up failed. With `--control`, it leaves the trigger out. Scripts use fixed
ports, mount file systems and add firewall rules, so they must run in their own namespaces.
The scripts of upgrades also need an earlier release; see `[releases]` in bugs.toml.
Unless a script exits with 0, its output and its server logs stay in `target/regression-logs`.
"""

import os
import shutil
import subprocess
import sys

import pytest

TIMEOUT_S = 1000
ISOLATION_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *("bash", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?'),
    # The name of process 1 tells harness/network.py that the script has its own namespaces.
    "run_isolated",
]
ENVIRONMENT = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "LANGSMITH_TRACING": "false",
    "OPENAI_AGENTS_DISABLE_TRACING": "1",
    "PYTHONDONTWRITEBYTECODE": "1",
    "TMPDIR": "/dev/shm",
}


def test_script(
    script, is_fixed, is_deterministic, checkout, release_environment, log_directory, node_project
):
    if subprocess.run([*ISOLATION_COMMAND, "true"]).returncode != 0:
        pytest.skip("network, mount and PID namespaces need root and iproute2")
    if (
        "TIERMEM_OLD_NODE_PROJECT" in script.read_text()
        and "TIERMEM_OLD_NODE_PROJECT" not in os.environ
    ):
        pytest.skip("TIERMEM_OLD_NODE_PROJECT must name a project with the npm package of 95fe88a6")
    timeout_command = ["timeout", "--signal=KILL", str(TIMEOUT_S)]
    # The scripts import `harness` from this directory.
    import_paths = filter(None, [os.environ.get("PYTHONPATH"), os.path.dirname(__file__)])
    paths = {
        "KEPT_LOG_DIRECTORY": str(log_directory),
        "PYTHONPATH": os.pathsep.join(import_paths),
        "TIERMEM_CHECKOUT": str(checkout),
        "TIERMEM_NODE_PROJECT": os.environ.get("TIERMEM_NODE_PROJECT", str(node_project)),
    }
    output_path = log_directory / "output.log"
    with output_path.open("wb") as output:
        exit_code = subprocess.run(
            [*timeout_command, *ISOLATION_COMMAND, sys.executable, script],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            cwd=checkout,
            env={**os.environ, **ENVIRONMENT, **release_environment, **paths},
        ).returncode
    print(output_path.read_text(errors="replace"))
    if exit_code == 0:
        shutil.rmtree(log_directory)
    if is_fixed:
        assert exit_code == 0, f"the logs are in {log_directory}"
    elif exit_code == 1:
        pytest.xfail("listed in docs/reference/known-issues.md")
    elif is_deterministic:
        pytest.fail(f"exit code {exit_code}, expected 1; if it is fixed, update the known issues")
    else:
        pytest.skip(f"{script.name} depends on timing, and exited with {exit_code} instead of 1")
