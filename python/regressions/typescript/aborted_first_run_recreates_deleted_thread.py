"""The aborted first run of a thread stores its input after a deletion of the thread.

The first commit of worker A is delayed by 3 s. Its `invoke` is aborted after 1 s, and another worker
then deletes the thread. The control deletes after that commit has arrived.
"""

import asyncio
import time

from _delay_proxy import DelayProxy
from _node import Worker, run_node_file

from harness import SetupError, run_main, start_cluster

GROUP_ID = 42001


class CommitDelayProxy(DelayProxy):
    """Delays only a commit that creates a thread, which has the name of the stored format."""

    delayed_count = 0

    async def copy_stream(self, reader, writer, is_delayed: bool) -> None:
        is_request = not is_delayed
        while data := await reader.read(1 << 20):
            if is_request and self.delay_s and b"js-1" in data:
                self.delayed_count += 1
                await asyncio.sleep(self.delay_s)
            writer.write(data)
        writer.close()


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        proxy = CommitDelayProxy(cluster, GROUP_ID)
        worker_a = Worker(cluster, "_graph_worker.mjs", GROUP_ID)
        worker_b = Worker(cluster, "_delete_worker.mjs")
        worker_a.run_request()
        worker_b.run_request()

        proxy.delay_s = 3
        reply = worker_a.run_request(input="secret", abortMs=1000)
        proxy.delay_s = 0
        if "error" not in reply or not proxy.delayed_count:
            raise SetupError("the turn of worker A was not aborted during its first commit")
        if is_control:
            time.sleep(5)
        worker_b.run_request()
        time.sleep(5)

        checkpoints = run_node_file(cluster, "_delete_worker.mjs", "list")
        print(f"expected: []\nactual:   {checkpoints}")
        return checkpoints != []


run_main(reproduce_bug)
