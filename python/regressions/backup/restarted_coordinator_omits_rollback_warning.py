"""A clone with `--incomplete-backups skip` rolls a shard back without naming it.

Promise: the command warns of the shards that start from earlier backups (`rolled_back_shard_ids`).

Trigger: the coordinating node restarts while the nodes load the earlier backup.
--control  No node restarts.

Expected: a warning names the shard.
"""

import subprocess

from _lost_pack import create_incomplete_backup

from harness import BINARY, SetupError, run_main, start_deployment


def check_warning(is_control: bool) -> bool:
    with start_deployment() as deployment:
        create_incomplete_backup(deployment)
        restored = deployment.start_empty_nodes()
        options = ["--clone", "--accept-data-loss", "--incomplete-backups=skip"]
        process = subprocess.Popen(
            [BINARY, "restore", *options, "--endpoints", restored.endpoints],
            stderr=subprocess.PIPE,
            text=True,
        )
        deployment.processes.append(process)
        load_count, previous_count, has_warning = 0, 0, False
        for line in process.stderr:
            has_warning |= "start from earlier backups" in line
            if line.endswith("replicas are loaded\n"):
                loaded_count = int(line.split()[0])
                starts_load, previous_count = previous_count == 0 < loaded_count, loaded_count
                load_count += starts_load
                if starts_load and load_count == 2 and not is_control:
                    restored.nodes[0].stop()
                    restored.nodes[0].start()
        if process.wait() != 0 or restored.client.group("bela", "chat").get("state") != b"old":
            raise SetupError("the command has not restored the earlier backup")
        print(f"expected: has_warning=True\nactual:   {has_warning=}")
        return not has_warning


run_main(check_warning)
