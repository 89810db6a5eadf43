"""A Node.js worker thread ignores its `TIERMEM_TOKEN`, and acts as the tenant of the main thread.

The control passes that variable as the option `token`.
"""

from _node import run_node_file

from harness import launch_cluster, run_main

EXPECTED_RESULT = {"workerRead": "globex", "mainRead": "acme"}


def reproduce_bug(is_control: bool) -> bool:
    with launch_cluster(has_credentials=True) as cluster:
        tokens = []
        for tenant in ("acme", "globex"):
            cluster.run_checked_command("tenant", "create", tenant)
            tokens.append(cluster.run_checked_command("token", "create", tenant).strip())
        arguments = [*tokens, cluster.credentials / "ca.pem", "control" if is_control else "test"]
        result = run_node_file(cluster, "_worker_environment.mjs", *arguments)
    print(f"expected: {EXPECTED_RESULT}\nactual:   {result}")
    return result != EXPECTED_RESULT


run_main(reproduce_bug)
