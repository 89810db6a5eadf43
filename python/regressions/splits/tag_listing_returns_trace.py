"""Promises A8 and B2: tags change atomically with the data, and a trace is no tag.

Trigger: one commit replaces a tagged group of 30,000 objects with a group whose trace has the name
of the old tag.

Expected: the listing by that tag is empty after the commit.
With --control, the old group has 10 objects.
"""

import tiermem
from harness import run_main, start_deployment

NAME = tiermem.TAG_PREFIX + "city/Lisbon"


def check_listing(is_control: bool) -> bool:
    with start_deployment() as deployment:
        client = tiermem.Client(deployment.create_cluster().endpoints, timeout=60)
        group = client.group("bela", "chat")
        group.commit(puts={NAME: b""})
        for batch in range(1 if is_control else 3):
            group.commit(
                puts={f"{batch}-{index}": b"x" for index in range(10 if is_control else 10_000)}
            )
        group.commit(delete_group=True, appends={NAME: [b"record"]})
        actual = list(client.list_groups("bela", tags=tiermem.NameRange(prefix="city/")))
        print(f"expected: []\nactual:   {actual}")
        return bool(actual)


run_main(check_listing)
