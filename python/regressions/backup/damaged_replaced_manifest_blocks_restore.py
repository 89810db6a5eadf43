"""Promise X2: `restore` rebuilds a cluster from the newest backups, if those are intact.

Trigger: one byte is wrong in the manifest of a replaced backup, which no later backup uses.

Expected: the restore succeeds, at the latest with --accept-data-loss, and has the newest values.
With --control, no byte is changed.
"""

from _deployment import run_scenario, start_deployment

# See "Backups" in docs/internals/formats.md.
MANIFEST_SUFFIX = f"-{3 << 29}.pack"


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        source.run_command("put", "bela/chat/state", "--value", "first")
        source.run_command("backup")
        replaced_key = max(
            key for key in deployment.list_object_keys() if key.endswith(MANIFEST_SUFFIX)
        )
        # The first backup after a change of leader has all rows.
        for index in range(5):
            source.kill_node(index)
            source.start_node(index)
            source.wait_until_healthy()
        source.run_command("put", "bela/chat/state", "--value", "second")
        source.run_command("backup")
        source.kill_all_nodes()
        content = bytearray(deployment.request_object("GET", replaced_key))
        content[-1] ^= 0 if is_control else 1
        deployment.request_object("PUT", replaced_key, bytes(content))

        target, value = deployment.start_empty_nodes(), None
        for options in [[], ["--accept-data-loss"]]:
            result = target.try_command("restore", *options)
            print(
                f"restore {options} exited with {result.returncode}: {result.stderr.splitlines()[-1]}"
            )
            if result.returncode == 0:
                value = target.run_command("get", "bela/chat/state")
                break
        print(f"expected: 'second'\nactual:   {value!r}")
        return value != "second"


run_scenario(check_restore)
