"""A retry of an applied commit fails as "not applied" if an equal argument iterates in another
order.

Promise (A4, A3): a retry with the same request ID and content returns the first result.
`create_request_id` exists for a caller that repeats a commit after its own crash.

Trigger: two processes run the same statement with one request ID. `deletes` is a set, whose order
depends on the hash seed of the process. `--control` gives both processes the same seed.

Expected: both processes print the same result.
"""

import os
import subprocess
import sys

import tiermem
from harness import launch_cluster, run_main

PROGRAM = """
import sys, tiermem
group = tiermem.Client(sys.argv[1]).group("bela", "trip")
try:
    print(group.commit(appends={"log": [b"paid"]}, deletes={"a", "b", "c", "d", "e"}, request_id=sys.argv[2]))
except tiermem.InvalidArgumentError as error:
    print(repr(error))
"""


def check_retry(is_control: bool) -> bool:
    with launch_cluster() as cluster:
        request_id = tiermem.Client(cluster.endpoints).create_request_id()
        command = [sys.executable, "-c", PROGRAM, cluster.endpoints, request_id]
        first_result, second_result = [
            subprocess.check_output(
                command, env={**os.environ, "PYTHONHASHSEED": seed}, text=True
            ).strip()
            for seed in ("1", "1" if is_control else "2")
        ]
    print(f"expected: {first_result}\nactual:   {second_result}")
    return first_result != second_result


run_main(check_retry)
