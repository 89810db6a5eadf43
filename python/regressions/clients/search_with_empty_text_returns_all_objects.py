"""A search for an empty text returns every searchable object.

Promise (docs/guide/search.md): the hits of `text` are the objects with any of its words.

Trigger: `text=""`. `--control` searches for a space, which has no word either.

Expected: no hit, or `InvalidArgumentError` as for an empty vector.
"""

import tiermem
from harness import launch_cluster, run_main


def check_search(is_control: bool) -> bool:
    with launch_cluster() as cluster:
        group = tiermem.Client(cluster.endpoints).group("bela", "memories")
        group.commit(puts={"fact": tiermem.Put(b"", text="Lisbon in May")})
        try:
            names = [hit.name for hit in group.search(text=" " if is_control else "").hits]
        except tiermem.InvalidArgumentError:
            names = []
    print(f"expected: []\nactual:   {names}")
    return bool(names)


run_main(check_search)
