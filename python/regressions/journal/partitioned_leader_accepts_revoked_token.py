"""After `token revoke` has succeeded, the token still reads and overwrites data on the other side
of a partition.

Promise: S3, with the exception L26 (docs/operations/security.md).

Trigger: iptables cuts three of seven nodes off from the others. They are a quorum of a data shard,
but not of the control group. The token is revoked on the larger side, and then used on the smaller
one. Each node runs with its own group ID, which the iptables rules match. `--control` leaves the
partition out.

Expected: `token revoke` fails or names the nodes that it has not reached, or the token is refused
15 s later.
"""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import tiermem
from harness import Cluster, run_main
from harness.membership import get_leader_replicas

BASE_GROUP_ID, NAMESPACE_COUNT = 61000, 60


def drop_peer_traffic(cluster: Cluster, sources: set[int], destinations: set[int]) -> None:
    for source in sources:
        for destination in destinations:
            rule = ["-p", "tcp", "--dport", str(cluster.nodes_by_number[destination].port + 1)]
            rule += ["-m", "owner", "--gid-owner", str(BASE_GROUP_ID + source)]
            subprocess.run(
                ["iptables", "-A", "OUTPUT", "-o", "lo", *rule, "-j", "DROP"], check=True
            )


def reproduce_bug(is_control: bool) -> bool:
    with TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        cluster, credentials = (
            Cluster(0, directory=Path(directory), omits_stopped_nodes=True),
            Path(directory, "credentials"),
        )
        stack.callback(cluster.kill_servers)
        cluster.run_checked_command("init", "--credentials", str(credentials))
        os.environ["TIERMEM_CREDENTIALS"] = str(credentials)
        cluster.add_archive()
        for number in range(1, 8):
            cluster.define_node(number).group_id = BASE_GROUP_ID + number
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        cluster.run_checked_command("init")
        cluster.wait_until_settled()
        cluster.run_checked_command("tenant", "create", "acme")
        token, valid_token = (
            cluster.run_checked_command("token", "create", "acme").strip() for _ in range(2)
        )

        def create_client(numbers: set[int], token: str) -> tiermem.Client:
            return tiermem.Client(
                cluster.format_endpoints(numbers),
                token=token,
                ca_certificate=credentials / "ca.pem",
            )

        owner = create_client(set(cluster.nodes_by_number), valid_token)
        for index in range(NAMESPACE_COUNT):
            owner.group(f"user-{index}", "chat").commit({"state": b"secret"})
        control_voters, *data_voters = (
            set(r["voter_numbers"]) for r in get_leader_replicas(cluster).values()
        )
        voters = max(data_voters, key=lambda voters: len(voters - control_voters))
        minority = set(sorted(voters, key=lambda number: number in control_voters)[:3])
        majority = set(cluster.nodes_by_number) - minority
        if not is_control:
            drop_peer_traffic(cluster, minority, majority)
            drop_peer_traffic(cluster, majority, minority)
        time.sleep(8)
        result = cluster.run_command(
            "token",
            "revoke",
            token.split(".")[-2],
            "--timeout=60s",
            endpoints=cluster.format_endpoints(majority),
        )
        output = result.stdout + result.stderr
        print(f"token revoke exits with {result.returncode}: {output!r}")
        time.sleep(15)
        client = create_client(minority, token)

        def try_token(index: int) -> bool:
            group, has_read = client.group(f"user-{index}", "chat"), False
            with contextlib.suppress(tiermem.TiermemError):
                has_read = group.get("state") == b"secret"
                group.commit({"state": b"overwritten"})
            return has_read

        with ThreadPoolExecutor(NAMESPACE_COUNT) as pool:
            read_count = sum(pool.map(try_token, range(NAMESPACE_COUNT)))
        write_count = sum(
            owner.group(f"user-{index}", "chat").get("state") != b"secret"
            for index in range(NAMESPACE_COUNT)
        )
        print(f"expected: the revoked token reads 0 and overwrites 0 of {NAMESPACE_COUNT} groups")
        print(
            f"actual:   it reads {read_count} and overwrites {write_count} through the nodes {sorted(minority)}"
        )
        is_confirmed = result.returncode == 0 and not any(
            f"node-{number}" in output for number in minority
        )
        return is_confirmed and read_count + write_count > 0


run_main(reproduce_bug)
