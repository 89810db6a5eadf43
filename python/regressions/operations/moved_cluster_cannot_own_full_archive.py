"""A moved cluster cannot take the ownership of a full archive, so it can never delete the packs that fill it.

Promises: "The archive may be slow, full or unreachable" (docs/reference/guarantees.md), and the remedies in `status`:
"run `tiermem archive take-ownership`" and "raise the capacity of the archive, or delete data".

Trigger: the packs exceed the capacity of the archive. The operator stops the cluster, moves its directories,
starts it at the same addresses, deletes most of the data, and runs `take-ownership`.

Expected: the command succeeds, the running client reads again, and `erase` makes space in the archive.
With `--control`, the nodes restart on their original directories, with an equally full archive.
"""

import shutil
import signal

from harness import poll_until, run_main, start_cluster
from harness.values import find_bad_reads, write_groups


def try_command(cluster, *arguments: str) -> bool:
    result = cluster.run_command(*arguments)
    print(f"{' '.join(arguments)}: exit code {result.returncode} {result.stderr.strip()[:200]}")
    return result.returncode == 0


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1) as cluster:
        client, archive = cluster.create_client(timeout_s=3), cluster.archives[0]
        write_groups(client, "large", 1, 3_000_000)
        cluster.run_checked_command("move", "large-0/group", "archive")
        values = write_groups(client, "user", 1, 5_000)
        archive.stop(signal.SIGTERM)
        cluster.config_path.write_text('[archive.emulator]\ncapacity = "2 MB"\n')
        archive.start()

        cluster.stop_nodes(signal_number=signal.SIGTERM)
        for number, node in cluster.nodes_by_number.items():
            if not is_control:
                new_directory = cluster.directory / f"moved-{number}"
                node.data_directory = shutil.copytree(node.data_directory, new_directory)
            cluster.start_node(number)
        cluster.run_checked_command("rm", "large-0", "--recursive")

        has_ownership = poll_until(lambda: try_command(cluster, "archive", "take-ownership"), 15, 5)
        failed_reads = list(find_bad_reads(client, values))
        max_wait = "90s" if has_ownership else "20s"
        is_erased = try_command(cluster, "erase", "large-0/group", "--max-wait", max_wait)
        print("expected: has_ownership=True, failed_reads=[], is_erased=True")
        print(f"actual:   {has_ownership=}, {failed_reads=}, {is_erased=}")
        return not (has_ownership and is_erased) or bool(failed_reads)


run_main(reproduce_bug)
