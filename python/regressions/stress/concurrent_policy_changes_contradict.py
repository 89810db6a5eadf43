"""Two concurrent `policy set` commands both succeed, and one confirmed value is not in effect.

Promise: O9: `policy set` refuses a change that violates the requirement of a dependent key.
Trigger: `backup.retention=7d` and `erasure.deadline=8h` at once, on two nodes. `--control` runs them in turn.
Expected: at most one of the two succeeds.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import run_main, start_cluster

ROUND_COUNT = 15


def show_bug(is_control):
    with (
        start_cluster(shard_count=1) as cluster,
        ThreadPoolExecutor(1 if is_control else 2) as pool,
    ):
        violation_count = 0
        for _ in range(ROUND_COUNT):
            cluster.run_checked_command(
                "policy", "set", "backup.retention=30m", "erasure.deadline=56d"
            )
            futures = [
                pool.submit(cluster.run_command, "policy", "set", change, endpoints=node.endpoint)
                for change, node in zip(
                    ("backup.retention=7d", "erasure.deadline=8h"), cluster.nodes, strict=False
                )
            ]
            if all(future.result().returncode == 0 for future in futures):
                violation_count += 1
                if violation_count == 1:
                    lines = cluster.run_checked_command("policy", "show").splitlines()
                    print(
                        *(line for line in lines if "retention" in line or "deadline" in line),
                        sep="\n",
                    )
        print(f"expected: both succeed in 0 of {ROUND_COUNT} rounds\nactual: {violation_count}")
        return violation_count


run_main(show_bug)
