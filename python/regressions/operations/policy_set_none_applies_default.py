"""`tiermem policy set KEY=none` is accepted for every key, and silently stores the built-in
default.

Promise (O9): an invalid value changes nothing. docs/reference/configuration.md defines `none` only as the
removal of a target.

Trigger: the files set `archive.durable = false` and `policy.recall_window = "365d"`, and the
operator sets both keys to `none`.

Expected: the command is refused, or the values of the files stay in force. With `--control`, the
operator runs `policy reset` for the keys.
"""

import json

from harness import run_main, start_cluster

CONFIG = '[archive]\ndurable = false\n[policy]\nrecall_window = "365d"\n'
KEYS = ["archive.durable", "policy.recall_window"]


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, CONFIG) as cluster:
        arguments = ["reset", *KEYS] if is_control else ["set", *(f"{key}=none" for key in KEYS)]
        exit_code = cluster.run_command("policy", *arguments).returncode
        policy = json.loads(cluster.run_checked_command("policy", "show", "--json"))
        expected, actual = (
            {key: policy[source][key] for key in KEYS} for source in ["file_values", "values"]
        )
        print(f"expected: {expected}")
        print(f"actual:   {actual}, after exit code {exit_code}")
        return actual != expected


run_main(reproduce_bug)
