"""A late PUT of its own claim makes a cluster stop all pack deletions until `archive forget`.

Promises: E1, E3 (deleted data leaves all packs, also after a late PUT) and M2 (a condition has its
documented cause). The cluster has no copy.

Trigger: The archive applies one PUT of a claim after 120 s. Meanwhile, splits replace the claim 66
times, so the cluster map no longer lists that ID. With `--control` they replace it 40 times.

Expected: `status` has no warning `archive_shared`, and `erase` succeeds.
"""

import json
import os
import time

from harness import SetupError, find_files, launch_cluster, poll_until, run_main

PUT_DELAY_S = 120


def list_claims(cluster):
    result = cluster.run_command("archive", "claims", "--json")
    return {claim["id"] for claim in json.loads(result.stdout or "[]")}


def check_erasure(is_control):
    with launch_cluster() as cluster:
        group, value = cluster.client.group("user", "chat"), os.urandom(1000)
        group.commit({"value": value})
        group.move("archive")

        start_time = time.monotonic()
        cluster.archives[0].set_faults(late_write_probability=1, late_write_delay=f"{PUT_DELAY_S}s")
        cluster.run_checked_command("shard", "split", "--at", "first")
        time.sleep(6)
        cluster.archives[0].set_faults()
        cluster.run_command("archive", "claims")

        claim_ids = set()
        while len(claim_ids) < (40 if is_control else 66):
            if time.monotonic() > start_time + PUT_DELAY_S:
                raise SetupError(f"only {len(claim_ids)} claims preceded the late PUT")
            cluster.run_command("shard", "split", "--at", os.urandom(4).hex())
            claim_ids |= list_claims(cluster)
        print(f"{len(claim_ids)} claims after {time.monotonic() - start_time:.0f} s")
        time.sleep(start_time + PUT_DELAY_S + 8 - time.monotonic())

        print(cluster.run_checked_command("archive", "claims"))
        group.delete()
        result = cluster.run_command("erase", "--max-wait", "150s" if is_control else "45s")
        is_shared = poll_until(
            lambda: "archive_shared" in str(cluster.get_status()), 3, interval_s=0.25
        )
        print("expected: archive_shared=False, erase exit_code=0")
        print(f"actual:   archive_shared={is_shared}, erase exit_code={result.returncode}")
        print(result.stderr[-600:], [path.name for path in find_files(cluster.directory, value)])
        return is_shared


run_main(check_erasure)
