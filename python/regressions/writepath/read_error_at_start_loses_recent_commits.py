"""Checks P1 and G2: a transient read error during a start loses no acknowledged commit.

All nodes are killed right after some small commits. During the next start, the reads of segment files fail
with EIO for a few seconds. No stored byte is damaged. A node that exits is started again.

Expected: every value is readable. `--control` injects no error.
`--count N` fails only the first N reads of each node.
`--after-scan` injects the errors into four nodes once they have started, while the fifth completes the quorum.
`--two-lost` wipes two disks, and injects the errors into only one other node.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from harness import Cluster, find_files, run_checked, run_main
from harness.values import find_bad_reads, generate_value

VALUE_COUNT = 200
ERROR_COUNT = sys.argv[sys.argv.index("--count") + 1] if "--count" in sys.argv else "1000000"


def build_library(output_directory):
    path = output_directory / "read_errors.so"
    sources = [
        Path(__file__).with_name("_read_errors.c"),
        Path(harness.__file__).with_name("disable_aio.c"),
    ]
    run_checked("cc", "-shared", "-fPIC", "-o", path, *sources)
    return path


def run_case(is_control):
    with Cluster() as cluster:
        library, flag_path = build_library(cluster.directory), cluster.directory / "has_read_errors"
        cluster.start()
        cluster.wait_until_settled(stable_s=2)
        values = {
            f"user-{index}": generate_value(f"user-{index}", 500) for index in range(VALUE_COUNT)
        }

        def commit_value(namespace):
            cluster.client.group(namespace, "group").commit(puts={"object": values[namespace]})

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(commit_value, values))
        cluster.stop_nodes()

        is_after_scan = "--after-scan" in sys.argv
        faulty_nodes = cluster.nodes[:4] if is_after_scan else cluster.nodes
        if "--two-lost" in sys.argv:
            faulty_nodes = cluster.nodes[2:3]
            for node in cluster.nodes[:2]:
                node.erase_directory()
        for node in faulty_nodes:
            node.environment = {
                "LD_PRELOAD": str(library),
                "READ_ERROR_PATH": str(flag_path),
                "READ_ERROR_COUNT": "0" if is_control else ERROR_COUNT,
            }
        if not is_after_scan:
            flag_path.touch()
        for node in faulty_nodes:
            node.start()
        time.sleep(2)
        if is_after_scan:
            flag_path.touch()
            cluster.nodes[4].start()
            time.sleep(6)
        flag_path.unlink()
        error_counts = [len(node.list_log_lines("injected EIO")) for node in cluster.nodes]
        print("injected errors on each node:", error_counts)
        for node in cluster.nodes:
            if not node.is_running():
                node.start()

        is_healthy = cluster.poll_until_healthy(15)
        failures = find_bad_reads(cluster.create_client(timeout_s=1), values)
        if failures:
            time.sleep(8)
            sample = list(failures)[:10]
            stored_count = sum(bool(find_files(cluster.directory, values[name])) for name in sample)
            print(f"of {len(sample)} failed values, {stored_count} are still in a file")
            cluster.restart_all_nodes()
            is_healthy = cluster.poll_until_healthy(15)
            failures = find_bad_reads(cluster.create_client(timeout_s=1), values)
        absent_count = list(failures.values()).count("absent")
        print(f"expected: {VALUE_COUNT} of {VALUE_COUNT} acknowledged values are readable")
        print(
            f"actual:   {VALUE_COUNT - len(failures)}; {absent_count} are absent without an error, and "
            f"{len(failures) - absent_count} fail; {is_healthy=}; {str(cluster.list_problems())[:300]}"
        )
        return bool(failures)


run_main(run_case)
