"""Promises X2 and X3: an export keeps the search fields, and `import` restores an export that it has verified.

Trigger (plain use, unusual data): one group has 250 objects with 1,000 embeddings of 3 dimensions each, such as the
points of a route. Each object is within the documented limits, and has its own commit.
Expected: `import` exits with 0, and the copy has all objects.
With --control, the group has 150 such objects.
"""

import tiermem
from harness import run_main, start_cluster


def check_import(is_control: bool) -> bool:
    object_count = 150 if is_control else 250
    with start_cluster(shard_count=1) as cluster:
        client, directory = tiermem.Client(cluster.endpoints), cluster.directory / "export"
        points = [[1.0, float(index), 2.0] for index in range(1000)]
        for index in range(object_count):
            put = tiermem.Put(b"route", embedding=points)
            client.group("bela", "routes").commit(puts={f"route-{index}": put})
        cluster.run_checked_command("export", directory, "--namespace", "bela")
        cluster.run_checked_command("import", directory, "--verify-only")
        for _ in range(2):
            result = cluster.run_command("import", directory, "--namespace", "bela-copy")
            print(
                f"import: expected exit code 0, actual {result.returncode}: {result.stderr.strip()}"
            )
        page = client.group("bela-copy", "routes").read(ranges=[tiermem.RangeRead()]).ranges[0]
        print(f"imported objects: expected {object_count}, actual {len(page.objects)}")
        return result.returncode != 0 or len(page.objects) != object_count


run_main(check_import)
