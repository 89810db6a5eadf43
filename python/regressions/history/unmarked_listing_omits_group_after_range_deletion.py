"""After an acknowledged range deletion has removed the empty tag, the `unmarked` listing omits the
group.

Promises: A8 (tags change atomically with the data, and `unmarked` listings find their groups), A5
(a deleted range disappears at once).
Trigger: a range deletion covers the empty tag and over about 500 objects that sort before it, such
as `#item/1`. No fault, default settings.
Expected: once the commit has returned, `list_groups(unmarked=True)` has the group. `--control`
deletes 100 objects, which the commit removes itself.
"""

import tiermem
from harness import SetupError, run_main
from harness.network import start_cluster_on_hosts

TRIAL_COUNT = 10


def run_case(is_control):
    with start_cluster_on_hosts() as cluster:
        client, omission_count = tiermem.Client(cluster.endpoints), 0
        for index in range(TRIAL_COUNT):
            group = client.group(f"user-{index}", "chat")
            puts = {f"#item/{number:04}": b"1" for number in range(100 if is_control else 5000)}
            group.commit(puts=puts | {tiermem.TAG_PREFIX: b"", "state": b"1"})
            group.commit(delete_ranges=[tiermem.NameRange(end="state")])
            names = list(client.list_groups(group.namespace, unmarked=True))
            if group.get(tiermem.TAG_PREFIX) is not None:
                raise SetupError("the empty tag still exists")
            omission_count += names != ["chat"]
        print(f"expected: 0 omissions; actual: {omission_count} in {TRIAL_COUNT} trials")
        return omission_count


run_main(run_case)
