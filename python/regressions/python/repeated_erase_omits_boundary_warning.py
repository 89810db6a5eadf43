"""erasure.md: if a shard boundary keeps the start of an erased name, "the Python call issues the
same warning as a `RuntimeWarning`".

Trigger: a long-running process with Python's default warning filters erases two groups, one after
the other. Each is the only group whose name begins like the boundary "users/bel".

Expected: both calls of `erase` warn. With --control, the process sets the filter "always".
"""

import warnings

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    messages, warning_counts = [], []
    if is_control:
        warnings.simplefilter("always")
    # `catch_warnings` would reset the registry of the warnings that have been shown.
    warnings.showwarning = lambda message, *_: messages.append(str(message))
    with start_cluster(shard_count=1) as cluster:
        cluster.run_checked_command("shard", "split", "--at", "users/bel")
        for name in ["bela", "belinda"]:
            group = cluster.client.group("users", name)
            group.commit(puts={"profile": b"data"})
            group.commit(delete_group=True)
            messages.clear()
            cluster.client.erase(timeout=60)
            warning_counts.append(sum("lower boundaries" in message for message in messages))
    if warning_counts[0] == 0:
        raise SetupError("the first erasure has not warned")
    print(f"expected: warning_counts=[1, 1]\nactual:   warning_counts={warning_counts}")
    return warning_counts[1] == 0


run_main(reproduce_bug)
