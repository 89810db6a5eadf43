"""A leader whose client port and peer port drop all packets keeps its shards for 4 s.

Its followers answer its heartbeats over the connections that it has opened, until an attempt to
connect to it has timed out. The control blocks no port.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main
from harness.network import run_iptables, start_cluster_on_hosts

GROUP_COUNT = 100
TRIAL_COUNT = 3
# A leader resigns after 1 s without a quorum. A follower needs 3 s to find a peer port unreachable.
MAX_COMMIT_DURATION_S = 3


def run_commits(client: tiermem.Client) -> tuple[float, int]:
    """Commits to all groups at once, and returns the longest duration and the number of errors."""

    def run_commit(index: int) -> tuple[float, bool]:
        start_time, has_failed = time.monotonic(), False
        try:
            client.group(f"user-{index}", "group").commit(puts={"state": b"value"})
        except tiermem.TiermemError:
            has_failed = True
        return time.monotonic() - start_time, has_failed

    with ThreadPoolExecutor(GROUP_COUNT) as pool:
        durations, failures = zip(*pool.map(run_commit, range(GROUP_COUNT)), strict=True)
    return round(max(durations), 1), sum(failures)


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster_on_hosts() as cluster:
        results = []
        for trial_index in range(TRIAL_COUNT):
            cluster.wait_until_settled()
            leaders = Counter(shard["leader"] for shard in cluster.list_shards())
            leader = [node for node in cluster.nodes if leaders[node.name]][trial_index]
            run_commits(cluster.client)
            if not is_control:
                run_iptables(f"-A INPUT -p tcp -d {leader.host} --dport 7400:7401 -j DROP")
            results.append(run_commits(cluster.client))
            run_iptables("-F INPUT")
        print(f"expected: each commit succeeds within {MAX_COMMIT_DURATION_S} s")
        print(f"actual:   (duration_s, error_count) of the trials: {results}")
        return any(duration_s > MAX_COMMIT_DURATION_S or count for duration_s, count in results)


run_main(reproduce_bug)
