"""`restore --cluster-id` in upper case blames another restore, and leaves a claim.

Promise: backup.md (`--cluster-id ID` selects the source), and BACKUP-66 (a refusal leaves no claim).

Trigger: a clone is started with the hexadecimal cluster ID in upper case.
--control  The ID is in lower case.

Expected: the command succeeds, or refuses the ID and leaves no claim.
"""

import json

from harness import run_main, start_deployment


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        source.client.group("bela", "chat").commit({"state": b"value"})
        source.run_checked_command("backup")
        cluster_id = deployment.list_object_keys()[0].split("/")[0]
        clone = deployment.start_empty_nodes()
        result = clone.run_command(
            "restore", "--clone", "--cluster-id", cluster_id if is_control else cluster_id.upper()
        )
        claims = json.loads(source.run_checked_command("archive", "claims", "--json"))
        has_copy_claim = any(claim["is_copy"] for claim in claims)
        print("expected: success, or no claim of a copy")
        print(f"actual:   {result.returncode=} {has_copy_claim=} {result.stderr.splitlines()[-1]}")
        return result.returncode != 0 and has_copy_claim


run_main(check_restore)
