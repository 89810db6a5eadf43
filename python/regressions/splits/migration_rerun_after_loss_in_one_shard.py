"""frameworks.md: a copy that is absent after an accepted data loss is a failure of a rerun.

Trigger: a rerun copies one thread and deletes another. An accepted loss drops both commits, but not
those of the ledger, which is in another shard. The next rerun is over the quota. The last one has
space, and a source without the lost thread.

Expected: the first of them fails for the lost thread, and one of them for the deleted one.
With --control, there is no quota, and no thread is deleted.
"""

import itertools
import os
import subprocess
import sys
from typing import TypedDict

from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph

import tiermem
from harness import Cluster, run_main, start_deployment, wait_until


class State(TypedDict):
    text: str


def split_namespace(cluster: Cluster) -> tuple[str, list[str]]:
    """Return a namespace and the voters of its threads, of which the first lacks the ledger."""
    namespaces = {
        int(cluster.run_checked_command("shard", "split", "--at", f"app-{index}/m")): f"app-{index}"
        for index in range(24)
    }
    for index in range(5, 8):
        cluster.add_node(cluster.ports[-1] + 4)
        cluster.nodes[index].start()
    results = []

    def find_moved_shard() -> bool:
        for lower, upper in itertools.pairwise(cluster.list_shards()):
            names = sorted(upper["replicas"], key=lower["replicas"].count)
            is_moved = len(names) == len(lower["replicas"]) and names[0] not in lower["replicas"]
            if is_moved and upper["shard_id"] in namespaces:
                results.append((namespaces[upper["shard_id"]], names))
        # The replicas must be equal in 20 listings, since the balancer may still move them.
        return bool(results) and results.count(results[-1]) >= 20

    wait_until(find_moved_shard, 90, "the halves of a split have different voters")
    return results[-1]


def is_commit_refused(group: tiermem.Group) -> bool:
    try:
        group.commit({"probe": b"value"})
    except tiermem.QuotaExceededError:
        return True
    group.delete()
    return False


def check_reruns(is_control: bool) -> bool:
    with start_deployment() as deployment:
        path, cluster = f"{deployment.directory}/source.db", deployment.create_cluster()
        namespace, voter_names = split_namespace(cluster)
        voter_indexes = [int(name.removeprefix("node-")) - 1 for name in voter_names]

        def run_migration() -> subprocess.CompletedProcess[str]:
            command = [sys.executable, "-m", "tiermem.langgraph.migration", path]
            command += ["--endpoints", cluster.endpoints, "--namespace", namespace]
            result = subprocess.run(command, capture_output=True, text=True, timeout=120)
            print(f"exit code {result.returncode}: {result.stderr}")
            return result

        with SqliteSaver.from_conn_string(path) as source:
            builder = StateGraph(State).add_node("model", lambda _: {}).add_edge(START, "model")
            graph = builder.compile(source)
            for thread_id in ("thread-kept", "thread-deleted"):
                graph.invoke({"text": "a"}, {"configurable": {"thread_id": thread_id}})
            run_migration().check_returncode()
            graph.invoke({"text": "a"}, {"configurable": {"thread_id": "thread-lost"}})
            if not is_control:
                source.delete_thread("thread-deleted")
            for index in voter_indexes[3:]:
                cluster.nodes[index].stop()
            run_migration().check_returncode()
            for index in voter_indexes[:3]:
                cluster.nodes[index].stop()
            for index in voter_indexes[3:]:
                cluster.nodes[index].start()
            arguments = "node", "declare-lost", *voter_names[:3], "--accept-data-loss"
            wait_until(lambda: not cluster.run_command(*arguments).returncode, 60, "declare-lost")
            client = tiermem.Client(cluster.endpoints, timeout=60)
            assert list(client.list_groups(namespace))[1:] == ["thread-deleted", "thread-kept"]
            probe = client.group(namespace, "thread-probe")
            if not is_control:
                client.group("other", "large").commit({"state": os.urandom(2 << 20)})
                cluster.run_checked_command("tenant", "set", "default", "--max-bytes", "1MiB")
                wait_until(lambda: is_commit_refused(probe), 30, "the quota is exceeded")
            errors = run_migration().stderr
            is_loss_reported = "error: thread 'thread-lost'" in errors
            cluster.run_checked_command("tenant", "set", "default", "--max-bytes", "1GiB")
            wait_until(lambda: not is_commit_refused(probe), 30, "the quota has space")
            source.delete_thread("thread-lost")
            # The quota is approximate, so either rerun can be the first that is able to write.
            errors += run_migration().stderr
            is_deletion_reported = "error: thread 'thread-deleted': the source lacks it" in errors
        return not (is_loss_reported and (is_control or is_deletion_reported))


run_main(check_reruns)
