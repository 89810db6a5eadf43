"""Promise X2: `restore` rebuilds a cluster from the newest backups, if those are intact.

Trigger: one byte is wrong in the manifest of a replaced backup, which no later backup uses.

Expected: the restore succeeds, at the latest with --accept-data-loss, and has the newest values.
With --control, no byte is changed.
"""

from harness import run_main, start_deployment

# See "Backups" in docs/internals/formats.md.
MANIFEST_SUFFIX = f"-{3 << 29}.pack"


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        source.run_checked_command("put", "bela/chat/state", "--value", "first")
        source.run_checked_command("backup")
        replaced_key = max(
            key for key in deployment.list_object_keys() if key.endswith(MANIFEST_SUFFIX)
        )
        # The first backup after a change of leader has all rows.
        for index in range(5):
            source.nodes[index].stop()
            source.nodes[index].start()
            source.wait_until_healthy()
        source.run_checked_command("put", "bela/chat/state", "--value", "second")
        source.run_checked_command("backup")
        source.stop_nodes()
        content = bytearray(deployment.request_object("GET", replaced_key))
        content[-1] ^= 0 if is_control else 1
        deployment.request_object("PUT", replaced_key, bytes(content))

        target, value = deployment.start_empty_nodes(), None
        for options in [[], ["--accept-data-loss"]]:
            result = target.run_command("restore", *options)
            print(
                f"restore {options} exited with {result.returncode}: {result.stderr.splitlines()[-1]}"
            )
            if result.returncode == 0:
                value = target.run_checked_command("get", "bela/chat/state")
                break
        print(f"expected: 'second'\nactual:   {value!r}")
        return value != "second"


run_main(check_restore)
