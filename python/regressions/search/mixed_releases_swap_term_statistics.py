"""search.md: text scores are BM25 over all texts of the searched groups. upgrade.md: clients keep
working during a rolling upgrade.

Trigger: a namespace spans shards whose leaders run different releases. The query has a word that
the new release folds to another position in the sorted terms: "Łódź" becomes "lodz", not "łodz".
With --japanese, the query has hiragana, for which the releases have different term counts.
TIERMEM_RELEASED_BINARY must be 95fe88a6.

Expected: each search during the upgrade has the first hit and the score that it has before and
after the upgrade. With --control, the words are ASCII.
"""

import os
import signal
import sys

import tiermem
from harness import BINARY, SetupError, run_main, select_binary, start_cluster

GROUP_NAMES = "abcdef"
# The changelog allows it while both releases run, if they split the query differently.
REFUSAL = ("UNAVAILABLE", None)


def main(is_control: bool) -> bool:
    rare_word = "Lodz" if is_control else "すし" if "--japanese" in sys.argv else "Łódź"
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster(shard_count=1) as cluster:
        client = cluster.create_client()
        for name in GROUP_NAMES:
            puts = {f"trip-{index}": tiermem.Put(b"", text="trip") for index in range(20)}
            client.group("bela", name).commit(puts=puts)
        client.group("bela", "f").commit(puts={"city": tiermem.Put(b"", text=rare_word)})
        for name in GROUP_NAMES[1:]:
            cluster.run_checked_command("shard", "split", "--at", f"bela/{name}")
        cluster.wait_until_settled()

        def search_first_hit() -> tuple[str, float | None]:
            try:
                hit = client.search("bela", text=f"{rare_word} trip", limit=1).hits[0]
            except tiermem.UnavailableError:
                return REFUSAL
            except tiermem.TiermemError as error:
                return repr(error), None
            return hit.name, None if "--japanese" in sys.argv else round(hit.score, 3)

        expected, results = search_first_hit(), []
        print(f"expected: {expected}")
        select_binary(BINARY)
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start().wait_until_started()
            cluster.wait_until_settled(stable_s=2)
            results.append(search_first_hit())
            leaders = [shard["leader"] for shard in cluster.list_shards()]
            print(f"actual:   {results[-1]} after the upgrade of {node.name}; leaders {leaders}")
        if expected[0] != "city" or results[-1] != expected:
            raise SetupError("the results before and after the upgrade differ")
        allows_refusal = "--japanese" in sys.argv and not is_control
        return any(r != expected and not (allows_refusal and r == REFUSAL) for r in results)


run_main(main)
