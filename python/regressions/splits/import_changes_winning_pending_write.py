"""Promises X5 and F1: an imported thread equals its source, in which the first pending write to an
index wins.

Trigger: one task stores its pending writes twice, first one write and then two, as two workers do
that run the same step. The namespace is exported and imported.

Expected: `get_tuple` returns the same pending writes for each thread in both namespaces.
With --control, both calls store one write.
"""

from langgraph.checkpoint.base import empty_checkpoint

import tiermem
from harness import run_main, start_deployment
from tiermem.langgraph import TiermemSaver

THREAD_COUNT = 20


def check_pending_writes(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        client, directory = tiermem.Client(cluster.endpoints), str(deployment.directory / "export")
        saver, configs = TiermemSaver(client, namespace="source"), []
        for index in range(THREAD_COUNT):
            config = {"configurable": {"thread_id": f"thread-{index}", "checkpoint_ns": ""}}
            configs.append(saver.put(config, empty_checkpoint(), {}, {}))
            saver.put_writes(configs[-1], [("answer", "first")], f"task-{index}")
            writes = [("answer", "second")] + ([] if is_control else [("note", "extra")])
            saver.put_writes(configs[-1], writes, f"task-{index}")
        cluster.run_checked_command("export", directory, "--namespace", "source")
        cluster.run_checked_command("import", directory, "--namespace", "target")

        def list_answers(namespace: str) -> list[str]:
            reader = TiermemSaver(client, namespace=namespace)
            return [reader.get_tuple(config).pending_writes[0][2] for config in configs]

        expected, actual = list_answers("source"), list_answers("target")
        print(
            f"expected: 'first' in {expected.count('first')} threads\nactual:   'first' in {actual.count('first')}"
        )
        return actual != expected


run_main(check_pending_writes)
