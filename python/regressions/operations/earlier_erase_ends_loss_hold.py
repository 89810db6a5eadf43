"""A `tiermem erase` that has returned before an accepted loss ends the hold of that loss.

Promise in docs/operations: after an accepted loss, the cluster deletes nothing in the archive for
`backup.retention`, so that the dropped writes can be recovered.

Trigger: right after `tiermem erase` has returned, three of five nodes fail and are declared lost.

Expected: all packs from before the loss still exist OBSERVATION_S after the deletion of a group.
With `--control`, there is no `tiermem erase`.
"""

from xml.etree import ElementTree

from harness import poll_until, run_main, start_cluster, wait_until
from harness.http_client import send_http_request
from harness.values import write_groups

OBSERVATION_S = 40
# No backup pins the packs of deleted groups, so only the hold keeps them.
CONFIG = "[backup]\nenabled = false\n"


def list_pack_names(cluster) -> set[str]:
    listing = send_http_request(cluster.archives[0].port, "/tiermem?list-type=2")[1]
    keys = ElementTree.fromstring(listing).findall("{*}Contents/{*}Key")
    return {key.text for key in keys if key.text.endswith(".pack")}


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, CONFIG, shard_count=2) as cluster:
        client = cluster.create_client()
        for namespace in write_groups(client, "agent", 2, 200_000):
            client.group(namespace, "group").move("archive")
        if not is_control:
            cluster.run_checked_command("erase")
        cluster.stop_nodes([1, 2, 3])
        expected_names = list_pack_names(cluster)
        command = ["node", "declare-lost", "node-1", "node-2", "node-3", "--accept-data-loss"]
        wait_until(lambda: cluster.run_command(*command).returncode == 0, 60, "declare-lost")
        for number in (6, 7, 8):
            cluster.start_node(number, [4, 5])
        cluster.wait_until_healthy(90)
        cluster.run_checked_command("rm", "agent-0/group")
        poll_until(lambda: expected_names - list_pack_names(cluster), OBSERVATION_S, 1)
        deleted_names = sorted(expected_names - list_pack_names(cluster))
        print(f"expected: no deleted pack\nactual:   {deleted_names}")
        return bool(deleted_names)


run_main(reproduce_bug)
