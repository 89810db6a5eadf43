"""The metadata scrub discards a replica while two other voters are down, which stops the shard.

Promise: docs/reference/guarantees.md: "A node sets its metadata aside only while all voters of its shards are
active, so a scrub never costs a shard its quorum." Also G2.

Trigger: two followers of an idle cluster are killed. One second later, a byte in an old record of
the Raft log of a third is flipped. `scrub.metadata_interval` is 1 s, so that the scrub finds it
within seconds.

Expected: the third node reports the damage and keeps its metadata, and the shard serves.

With --control, the byte is flipped 15 s after the kills.
"""

import time

from harness import Cluster, run_main
from harness.membership import get_voters
from harness.values import read_value, write_value, write_values

# A write of the log rewrites its last partial block from memory, which would undo damage in it.
BLOCK_BYTES, DAMAGE_OFFSET = 4096, 100


def main(is_control):
    with Cluster(5, '[scrub]\nmetadata_interval = "1s"\n', omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        assert write_value(cluster.endpoints, "bela", "trip", b"value")
        write_values(cluster, 100)
        time.sleep(3)
        leaders = [members[0] for members in get_voters(cluster).values()]
        damaged_node, *killed_nodes = [node for node in cluster.nodes if node not in leaders][:3]
        time.sleep(20)
        for node in killed_nodes:
            node.stop()
        time.sleep(15 if is_control else 1)
        log_paths = sorted((damaged_node.data_directory / "log").glob("*.raftlog"))
        log_content = b"".join(path.read_bytes() for path in log_paths)
        assert any(log_content[BLOCK_BYTES:]), "the Raft log ends in its first block"
        with open(log_paths[0], "r+b") as log_file:
            log_file.seek(DAMAGE_OFFSET)
            flipped_byte = log_file.read(1)[0] ^ 0xFF
            log_file.seek(DAMAGE_OFFSET)
            log_file.write(bytes([flipped_byte]))
        time.sleep(10)
        log = damaged_node.read_log()
        assert "the scrub found corrupt metadata" in log, "the scrub did not find the damage"
        value = read_value(cluster.endpoints, "bela", "trip", 10)
        print("expected: read b'value', is_metadata_discarded=False")
        print(
            f"actual:   read {value}, is_metadata_discarded={'set corrupt metadata aside' in log}"
        )
        return value != b"value"


run_main(main)
