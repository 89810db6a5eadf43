"""The runbook "The index or log is damaged" (docs/operations/runbooks.md) must not destroy intact data.

Trigger (rare fault): the Raft logs of three members are damaged beyond repair, so they quarantine their metadata. Their
segments are intact, and the two other members have every entry. The script passes as many names to `declare-lost` as the
runbook does. Without a command of its own, the runbook leads to that for three lost members.
Expected: every value is readable afterwards, or the command refuses to discard the only copies of payloads.
With --control, the script follows `status` instead: "stop one of them and run `tiermem node declare-lost NAME`".
"""

import re
import time
from collections import Counter
from pathlib import Path

import tiermem
from harness import Cluster, Node, SetupError, run_main, start_cluster, wait_until
from harness.values import find_bad_reads, write_groups


def select_holders(cluster: Cluster, values: dict[str, bytes]) -> list[Node]:
    """Returns the three nodes that have the only copies of the most values."""
    contents = {
        node: b"".join(path.read_bytes() for path in (node.data_directory / "segments").iterdir())
        for node in cluster.nodes
    }
    holder_counts = Counter(
        tuple(node for node in cluster.nodes if value in contents[node])
        for value in values.values()
    )
    for holders, _ in holder_counts.most_common():
        if len(holders) == 3:
            return list(holders)
    raise SetupError("no value has exactly three copies")


def count_declared_nodes() -> int:
    """Returns the number of names in the `declare-lost` command of the runbook."""
    runbooks = (Path(__file__).parents[3] / "docs/operations/runbooks.md").read_text()
    section = runbooks.split("## The index or log is damaged")[1].split("\n## ")[0]
    command = re.search(r"tiermem node declare-lost (.*) --accept-data-loss", section)
    return len(command[1].split()) if command else 3


def check_runbook(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        values = write_groups(cluster.client, "user", 100, 20_000)
        time.sleep(5)
        damaged_nodes = select_holders(cluster, values)
        cluster.stop_nodes([node.number for node in damaged_nodes])
        for node in damaged_nodes:
            with open(min((node.data_directory / "log").glob("v6-*")), "r+b") as file:
                file.write(b"x" * 4096)
            node.start()
            wait_until(
                lambda: node.list_log_lines("metadata aside"), 20, f"{node.name} quarantines"
            )
        wait_until(lambda: "voters are empty" in str(cluster.list_problems()), 30, "voters_missing")
        print(f"status: {cluster.list_problems()[-1]}")

        lost_nodes = damaged_nodes[: 1 if is_control else count_declared_nodes()]
        names = [node.name for node in lost_nodes]
        cluster.stop_nodes([node.number for node in lost_nodes])
        result = cluster.run_command("node", "declare-lost", *names, "--accept-data-loss")
        print(f"declare-lost {names} exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            return False
        cluster.excluded_nodes = lost_nodes
        for _ in lost_nodes:
            cluster.join_node()
        cluster.poll_until_healthy(20)
        failures = find_bad_reads(tiermem.Client(cluster.endpoints, timeout=2), values)
        print(f"unreadable values: expected 0, actual {len(failures)} of {len(values)}")
        print(*list(failures.values())[:1])
        return bool(failures)


run_main(check_runbook)
