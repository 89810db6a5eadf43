"""`declare-lost` bars the only three holders of acknowledged values without `--accept-data-loss`.

Promise: O5 and L7. Only `--accept-data-loss` drops acknowledged writes.
Trigger: three nodes stop in turn, with intact disks. Each is replaced as a voter before the next stops, but the repair of
their payload copies is behind, here because the other nodes have little NVMe. The operator runs the commands that
`status` prints. Unlike in QUORUM-4, the three are no longer members of any shard.
Expected: the third command is refused, and all values are readable once that node runs again.
Control: only two nodes are declared lost.
"""

import time

from harness import run_main, start_cluster, wait_until
from harness.membership import get_leader_replicas
from harness.values import find_bad_reads, write_groups

CONFIG = '[cluster]\nfailure_timeout = "3s"\nmax_moves_per_node = 0\n[archive]\ndurable = false\n'
HOLDER_NUMBERS = [1, 2, 3]


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, CONFIG, shard_count=1) as cluster:
        cluster.config_path.write_text(CONFIG + '[nvme]\ncapacity = "4 MiB"\n')
        for number in range(4, 9):
            cluster.define_node(number).stop()
            cluster.start_node(number)
            cluster.wait_until_healthy(90)
        cluster.wait_until_settled()
        values = write_groups(cluster.create_client(), "user", 32, 1 << 20)
        cluster.wait_until_healthy(90)

        def is_replaced(number: int) -> bool:
            leaders = get_leader_replicas(cluster).values()
            return len(leaders) == 2 and all(
                number not in leader["voter_numbers"] and leader["active_voter_count"] == 5
                for leader in leaders
            )

        for number in HOLDER_NUMBERS:
            cluster.stop_nodes([number])
            wait_until(lambda: is_replaced(number), 60, f"node-{number} is no voter")
        status = cluster.try_get_status()
        print(f"healthy: {status['healthy']}", *status["problems"], *status["warnings"], sep="\n")
        for number in HOLDER_NUMBERS[: 2 if is_control else 3]:
            result = cluster.run_command("node", "declare-lost", f"node-{number}")
            print(
                f"declare-lost node-{number}: exit code {result.returncode} {result.stderr.strip()}"
            )
        for number in HOLDER_NUMBERS:
            cluster.start_node(number)
        time.sleep(10)
        failures = find_bad_reads(cluster.create_client(range(4, 9), timeout_s=5), values)
        print(
            f"unreadable values: expected 0, actual {len(failures)} of {len(values)}",
            *list(failures.values())[:1],
        )
        print("node-3:", cluster.nodes_by_number[3].read_log().splitlines()[-1])
        return bool(failures)


if __name__ == "__main__":
    run_main(reproduce_bug)
