"""A retry of an applied commit fails as "not applied" if equal attributes have another key order.

Promise (docs/guide/errors.md): a retry with the same request ID and content returns the first result.

Trigger: the retry lists the keys of `attributes` in reverse order, as a caller may that has reloaded
them after its own crash. `--control` keeps the order.

Expected: both attempts have the same result.
"""

import tiermem
from harness import launch_cluster, run_main


def check_retry(is_control: bool) -> bool:
    entries = [("topic", "travel"), ("rank", 2)]
    results: list[object] = []
    with launch_cluster() as cluster:
        client = tiermem.Client(cluster.endpoints)
        group, request_id = client.group("bela", "trip"), client.create_request_id()
        for attempt_entries in (entries, entries if is_control else entries[::-1]):
            puts = {"fact": tiermem.Put(b"", attributes=dict(attempt_entries))}
            try:
                results.append(group.commit(puts=puts, request_id=request_id))
            except tiermem.InvalidArgumentError as error:
                results.append(error)
    print(f"expected: {results[0]!r}\nactual:   {results[1]!r}")
    return results[0] != results[1]


run_main(check_retry)
