"""SEARCH-24: during an upgrade, a text search across shards fails for Hiragana.

Promise: U1 (nodes upgrade while serving). Trigger: a namespace spans shards whose leaders run
different releases, which split the query into different words. TIERMEM_RELEASED_BINARY must be
95fe88a6.

Expected: the search succeeds after the upgrade of each node. With --control, the word is ASCII.
"""

import os
import signal

import tiermem
from harness import BINARY, SetupError, run_main, select_binary, start_cluster

GROUP_NAMES = "abcdef"


def check_search_during_upgrade(is_control: bool) -> bool:
    word = "sushi" if is_control else "すし"
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster(shard_count=1) as cluster:
        client = cluster.create_client()
        for name in GROUP_NAMES:
            client.group("bela", name).commit(puts={"note": tiermem.Put(b"", text=word)})
        for name in GROUP_NAMES[1:]:
            cluster.run_checked_command("shard", "split", "--at", f"bela/{name}")
        select_binary(BINARY)
        upgraded_names, has_mixed_leaders = set(), False
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start().wait_until_started()
            upgraded_names.add(node.name)
            cluster.wait_until_settled(stable_s=2)
            leaders = [shard["leader"] for shard in cluster.list_shards()]
            has_mixed_leaders |= len({leader in upgraded_names for leader in leaders}) == 2
            try:
                hit_count = len(client.search("bela", text=word).hits)
            except tiermem.UnavailableError as error:
                # The set-up has failed if a search for an ASCII word times out too.
                client.search("bela", text="sushi")
                print(f"expected: {len(GROUP_NAMES)} hits\nactual:   {error}")
                return True
            if hit_count != len(GROUP_NAMES):
                raise SetupError(f"hit_count={hit_count}, expected {len(GROUP_NAMES)}")
        if not has_mixed_leaders:
            raise SetupError("both releases never led shards at the same time")
        return False


run_main(check_search_during_upgrade)
