"""Usage errors exit with 1, and two standard spellings are refused.

Promise: O5 ("2 for invalid usage"), H2 (a bearer token; HTTP ignores the case of the scheme).

Expected: each usage error exits with 2; `Authorization: bearer` and an RFC 3339 offset are accepted.

With --control, the usage errors are those that the argument parser finds, the scheme is `Bearer`, and
the time ends with `Z`.
"""

import subprocess

from harness import launch_cluster, run_main

USAGE_ERRORS = [
    ["tenant", "set", "default"],
    ["token", "revoke", "abc"],
    ["tenant", "create", "Acme"],
    ["up", "--nodes", "3"],
    ["ls", "--endpoints", "127.0.0.1"],
]


def run(is_control):
    with launch_cluster(has_credentials=True) as cluster:
        commands = [["tenant", "set"], ["up", "--nodes", "x"]] if is_control else USAGE_ERRORS
        exit_codes = [cluster.run_command(*command).returncode for command in commands]
        time = "2026-05-01T00:00:00" + ("Z" if is_control else "+02:00")
        search_code = cluster.run_command("search", "bela", "--written-after", time).returncode
        token = (cluster.credentials / "admin.token").read_text().strip()
        header = f"Authorization: {'Bearer' if is_control else 'bearer'} {token}"
        options = [
            "-s",
            "-o",
            "/dev/null",
            "-w",
            "%{http_code}",
            "--cacert",
            cluster.credentials / "ca.pem",
        ]
        url = f"https://127.0.0.1:{cluster.nodes[0].port + 2}/v1/namespaces"
        status = subprocess.check_output(["curl", *options, "-H", header, url], text=True)
        expected, actual = ([2] * len(commands), 0, "200"), (exit_codes, search_code, status)
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(run)
