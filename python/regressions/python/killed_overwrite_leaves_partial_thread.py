"""After a worker is killed in a large `copy_thread(overwrite=True)`, the target is in neither state.

Promises LC12 and those of the brief: a read returns an acknowledged state or fails. The target must
have its old state or that of the source, or its read must raise an error.
`iptables` drops the last commit of the copy, so that the kill precedes it reliably.
With --control, the copy finishes.
"""

import multiprocessing
import subprocess
import time

from _chat import build_graph, create_config, list_texts, send_message
from langchain_core.messages import RemoveMessage
from langgraph.graph.message import REMOVE_ALL_MESSAGES

import tiermem
from harness import SetupError, run_main, start_cluster

TURN_COUNT = 2300


def overwrite_thread(endpoints):
    build_graph(endpoints).checkpointer.copy_thread("draft", "trip", overwrite=True)


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        graph = build_graph(cluster.endpoints)
        send_message(graph, "trip", "original")
        for index in range(TURN_COUNT):
            if index % 10 == 1:
                removal = {"messages": [RemoveMessage(REMOVE_ALL_MESSAGES)]}
                graph.update_state(create_config("draft"), removal)
            send_message(graph, "draft", f"turn {index}")
        expected = [list_texts(graph, thread_id)[-1:] for thread_id in ("trip", "draft")]
        latest_id = graph.checkpointer.get_tuple(create_config("draft")).checkpoint["id"]
        ports = ",".join(map(str, cluster.ports))
        rule = f"-p tcp -m multiport --dports {ports} -m string --algo bm --string {latest_id}"
        if not is_control:
            subprocess.run(["iptables", "-A", "INPUT", *rule.split(), "-j", "DROP"], check=True)
        target = cluster.client.group("langgraph", "trip")
        old_version, deadline = target.stat().version, time.monotonic() + 60
        context = multiprocessing.get_context("spawn")
        worker = context.Process(target=overwrite_thread, args=[cluster.endpoints], daemon=True)
        worker.start()
        while target.stat().version == old_version:
            if time.monotonic() > deadline:
                raise SetupError("the copy has not started after 60 s")
        if not is_control:
            worker.kill()
        worker.join()
        time.sleep(1)
        if not is_control:
            # A read of the target may name that ID, so the rule ends with the connections of the worker.
            for port in cluster.ports:
                command = f"ss --kill state fin-wait-1 dst 127.0.0.1:{port}"
                subprocess.run(command.split(), capture_output=True)
            subprocess.run(["iptables", "-D", "INPUT", *rule.split(), "-j", "DROP"], check=True)
        try:
            actual = list_texts(build_graph(cluster.endpoints), "trip")[-1:]
        except tiermem.TiermemError as error:
            print(f"the read is refused: {error!r}")
            return False
        print(f"last message\n  expected: one of {expected}\n  actual:   {actual}")
        return actual not in expected


if __name__ == "__main__":
    run_main(reproduce_bug)
