"""Promise X2: an interrupted `restore` resumes when it is repeated with the same options.

Trigger: the command is killed while it prints "waiting until every shard has a leader".

Expected: the repeated command prints the cluster ID and exits with 0.
With --control, the command is killed earlier, while the replicas are being loaded.
"""

import subprocess

from harness import BINARY, run_main, start_deployment


def check_repetition(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        source.run_checked_command("put", "bela/chat/state", "--value", "value")
        source.run_checked_command("backup")
        source.stop_nodes()

        message = "replicas are loaded" if is_control else "waiting until every shard has a leader"
        for _ in range(5):
            target = deployment.start_empty_nodes()
            command = [BINARY, "restore", "--endpoints", target.endpoints]
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
            ) as process:
                is_interrupted = any(message in line for line in process.stderr)
                process.kill()
            if is_interrupted:
                break
            target.stop_nodes()
        assert is_interrupted, f"restore never printed {message!r}"
        result = target.run_command("restore")
        print("expected: the repeated restore exits with 0")
        print(f"actual:   it exits with {result.returncode}: {result.stderr.splitlines()[-1]}")
        return result.returncode != 0


run_main(check_repetition)
