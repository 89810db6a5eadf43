"""`restore --accept-data-loss` must name the shards that it starts empty.

Trigger: the archive has lost the backups of one of three shards. With --control, it has all backups.
Expected: a warning names exactly that shard, and there is no warning if no shard starts empty.
"""

from harness import run_main, start_deployment


def check_warning(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "3")
        source.run_checked_command("backup")
        source.stop_nodes()
        for key in deployment.list_object_keys():
            if "/backups/shard-2/" in key and not is_control:
                deployment.request_object("DELETE", key)
        result = deployment.start_empty_nodes().run_command("restore", "--accept-data-loss")
        result.check_returncode()
        expected = [] if is_control else ["warning: the shards [2] have no backup, and start empty"]
        actual = [line for line in result.stderr.splitlines() if line.startswith("warning")]
        print(f"expected: {expected}\nactual: {actual}")
        return actual != expected


run_main(check_warning)
