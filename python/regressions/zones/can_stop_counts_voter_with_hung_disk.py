"""A voter whose fsyncs hang counts as active, although it acknowledges nothing.

`status` shows `log_stalled`, but says that the cluster survives two more failures, and `node can-stop`
allows the stop of two other nodes. No shard commits after that. The control has no hung disk.
"""

import time

from _zones import get_status_line, start_zone_cluster, write_values

import tiermem
from harness import poll_until, run_main
from harness.fsync_faults import prepare_fsync_fault


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbc") as cluster:
        hung_node = cluster.nodes[4]
        flag_path = prepare_fsync_fault(hung_node)
        hung_node.stop()
        cluster.start_node(hung_node.number)
        cluster.wait_until_settled(60, 2)
        if not is_control:
            flag_path.touch()
        names = [f"user-{index}" for index in range(40)]
        write_values(cluster.client.with_timeout(30), names, 1000)

        def list_codes() -> list[str]:
            return sorted({condition["code"] for condition in cluster.get_status()["conditions"]})

        poll_until(lambda: is_control or "log_stalled" in list_codes(), 30)
        time.sleep(5)
        print("status:  ", get_status_line(cluster, "survives"), list_codes())
        result = cluster.run_command("node", "can-stop", "--zone", "a")
        print(f"can-stop exits with {result.returncode}: {result.stdout}{result.stderr}".strip())
        if result.returncode == 0:
            cluster.stop_nodes([1, 2], 15)
        client, errors = cluster.create_client(), []
        for name in names[:3]:
            try:
                client.group(name, "group").commit(puts={"object": b"new"})
            except tiermem.TiermemError as error:
                errors.append(type(error).__name__)
        print("expected: can-stop refuses, or 3 of 3 commits succeed after the stop")
        print(f"actual:   failed commits: {errors}")
        return bool(errors)


run_main(reproduce_bug)
