"""`erase` reports a shard without a leader if a trimmed payload is in a damaged pack.

Promise: E2, and docs/operations/erasure.md: the cause follows `cannot rewrite a payload with trimmed records`.
Trigger: the pack of a trimmed trace is corrupt, and all nodes run. With --control, the pack is intact.
Expected: no message of `erase` gives the leadership as the cause of the failed rewrite.
"""

import os

from harness import find_files, launch_cluster, run_main


def check_messages(is_control):
    with launch_cluster("") as cluster:
        group, marker = cluster.client.group("app", "chat"), os.urandom(32).hex().encode()
        group.commit(appends={"trace": [b"trimmed", marker]})
        group.commit(trim_to_last={"trace": 1})
        group.move("archive")
        for path in find_files(cluster.directory, marker):
            if "archive" in path.parts and not is_control:
                path.write_bytes(path.read_bytes().replace(marker, bytes(len(marker))))
        output = cluster.run_command("erase", "--max-wait", "45s").stderr
        messages = {line for line in output.splitlines()[:-1] if "cannot rewrite" in line}
        wrong_count = sum("no reachable leader" in message for message in messages)
        print(*sorted(messages), sep="\n")
        print(f"expected: 0 messages blame the leader\nactual:   {wrong_count} of {len(messages)}")
        return wrong_count > 0


run_main(check_messages)
