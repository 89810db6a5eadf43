"""Checks G2 and G15: after a power cut with one dead machine, `declare-lost` resumes the shards.

With the default configuration, 16 writers add tiny values to 16 groups of one namespace, 200 in each commit.
All nodes are then killed, and four are started again. Expected: `declare-lost` of the fifth succeeds within 50 s,
and a value is readable. `--control` sets `nvme.max_inline_commit_size` to 0.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, SetupError, run_main

WRITER_COUNT = 16
PUTS_PER_COMMIT = 200
VALUE_COUNT = 1_600_000
LOAD_TIMEOUT_S = 75
DECLARATION_TIMEOUT_S = 50
VALUE = b"12345678"


def load_values(group):
    """Returns the number of acknowledged values."""
    value_count, deadline = 0, time.monotonic() + LOAD_TIMEOUT_S
    while value_count < VALUE_COUNT // WRITER_COUNT and time.monotonic() < deadline:
        indexes = range(value_count, value_count + PUTS_PER_COMMIT)
        try:
            group.commit(puts={str(index): VALUE for index in indexes})
            value_count += PUTS_PER_COMMIT
        except tiermem.TiermemError:
            time.sleep(0.1)
    return value_count


def run_case(is_control):
    config = "[nvme]\nmax_inline_commit_size = 0\n" if is_control else ""
    with Cluster(5, config, omits_stopped_nodes=True) as cluster:
        cluster.start()
        groups = [cluster.client.group("bulk", f"group-{index}") for index in range(WRITER_COUNT)]
        start_time = time.monotonic()
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            value_count = sum(pool.map(load_values, groups))
        print(
            f"{value_count} values in {time.monotonic() - start_time:.0f} s; healthy={cluster.is_healthy()}"
        )
        if value_count < VALUE_COUNT // 2:
            raise SetupError(f"the machine is too slow: value_count={value_count}")

        cluster.stop_nodes()
        for node in cluster.nodes[:4]:
            node.start()
        time.sleep(8)
        deadline, attempt_count = time.monotonic() + DECLARATION_TIMEOUT_S, 1
        while (result := cluster.run_command("node", "declare-lost", "node-5")).returncode != 0:
            if time.monotonic() > deadline:
                break
            attempt_count += 1
            time.sleep(6)
        try:
            value = (
                cluster.create_client(timeout_s=5 if result.returncode else 30)
                .group("bulk", "group-0")
                .get("0")
            )
        except tiermem.TiermemError as error:
            value = type(error).__name__
        print(f"expected: declare-lost exits with 0, and the read returns {VALUE}")
        print(
            f"actual:   exit code {result.returncode} at attempt {attempt_count}; {value}; {result.stderr[:170]}"
        )
        return result.returncode != 0 or value != VALUE


run_main(run_case)
