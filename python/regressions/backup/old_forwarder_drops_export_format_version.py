"""During the upgrade from 95fe88a6, no command line can export search fields through an old node.

Promises: X1 and X2, A11 (any node forwards any request), U1 (nodes upgrade while serving).

Trigger: all nodes but one run the current build. The command line reaches only the old one, as behind
a load balancer or a firewall, and that node forwards the export to a new leader.
--control  That node is upgraded too.

Expected: the export of the current command line succeeds.
"""

import os
import signal
import subprocess

import tiermem
from harness import BINARY, SetupError, run_checked, run_main, select_binary, start_cluster
from harness.membership import get_voters

RELEASED_BINARY = os.environ["TIERMEM_RELEASED_BINARY"]


def check_export(is_control):
    select_binary(RELEASED_BINARY)
    with start_cluster(shard_count=1) as cluster:
        cluster.client.group("bela", "notes").commit({"note": tiermem.Put(b"value", text="Lisbon")})
        forwarder, *other_nodes = cluster.nodes
        for node in [*other_nodes, forwarder]:
            select_binary(RELEASED_BINARY if node is forwarder and not is_control else BINARY)
            node.stop(signal.SIGTERM)
            node.start().wait_until_started()
            cluster.wait_until_healthy()
        if list(get_voters(cluster).values())[-1][0] is forwarder:
            raise SetupError("the forwarder leads the shard")
        for node in other_nodes:
            rule = f"-A OUTPUT -p tcp --dport {node.port} -m owner --gid-owner {os.getgid()}"
            run_checked("iptables", *rule.split(), "-j", "REJECT", "--reject-with", "tcp-reset")
        exit_codes = {}
        for name, binary in [("released", RELEASED_BINARY), ("current", BINARY)]:
            arguments = ["export", cluster.directory / name, "--namespace", "bela"]
            result = subprocess.run(
                [binary, *arguments, "--endpoints", forwarder.endpoint],
                capture_output=True,
                text=True,
                timeout=60,
            )
            print(f"{name} command line exited with {result.returncode}: {result.stderr.strip()}")
            exit_codes[name] = result.returncode
        return exit_codes["current"] != 0


run_main(check_export)
