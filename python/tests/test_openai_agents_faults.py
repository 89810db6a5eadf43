"""Processes append, pop, clear and compact one session while workers and nodes fail.

Each message has a unique ID, and a summary lists the IDs of its input. An ID therefore survives any
number of compactions, and the logs of the workers show whether one was lost or repeated.
"""

import asyncio
import itertools
import logging
import multiprocessing
import os
import random
import signal
import time
import uuid
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

from agents import Agent, Model, ModelResponse, OpenAIResponsesCompactionSession, Runner, Usage
from agents.extensions.memory import EncryptedSession
from cluster import run_cluster, wait_until
from openai.types.responses import ResponseOutputMessage, ResponseOutputText

import tiermem
from tiermem.openai_agents import TiermemSession

ROUND_COUNT = int(os.environ.get("TIERMEM_SESSION_FAULT_ROUNDS", "2"))
LAYOUTS = ["plain", "codec", "inner_encryption", "outer_encryption"]


class ListCodec:
    def encode(self, item):
        return [item]

    def decode(self, value):
        return value[0]


class ConstantModel(Model):
    async def get_response(self, *args, **kwargs):
        content = [ResponseOutputText(type="output_text", text="answer", annotations=[])]
        message = ResponseOutputMessage(
            id=uuid.uuid4().hex,
            type="message",
            role="assistant",
            status="completed",
            content=content,
        )
        return ModelResponse(output=[message], usage=Usage(), response_id=uuid.uuid4().hex)

    def stream_response(self, *args, **kwargs):
        raise NotImplementedError("ConstantModel does not stream")


def list_ids(items):
    return [id_ for item in items if item["role"] == "user" for id_ in item["content"].split()]


async def summarize_items(items):
    await asyncio.sleep(random.uniform(0, 0.01))
    return [{"role": "user", "content": " ".join(list_ids(items))}]


def create_session(client, session_id, layout):
    async def compact(model, input):
        return SimpleNamespace(output=await summarize_items(input))

    def encrypt_session(session):
        return EncryptedSession(session_id, session, "key", ttl=3600)

    session = TiermemSession(
        session_id, client, namespace=layout, codec=ListCodec() if layout == "codec" else None
    )
    session = OpenAIResponsesCompactionSession(
        session_id,
        encrypt_session(session) if layout == "inner_encryption" else session,
        client=SimpleNamespace(responses=SimpleNamespace(compact=compact)),
        compaction_mode="input",
        should_trigger_compaction=lambda context: True,
    )
    return encrypt_session(session) if layout == "outer_encryption" else session


async def write_randomly(client, layout):
    session_id, message_id = random.choice(["popped", "cleared"]), uuid.uuid4().hex[:12]
    session = create_session(client, session_id, layout)
    action = random.choice(["append", "run", "compact", "replace"])
    if action == "append":
        await session.add_items([{"role": "user", "content": message_id}])
    elif action == "run":
        await Runner.run(Agent(name="agent", model=ConstantModel()), message_id, session=session)
    elif action == "compact" or "encryption" in layout:
        await session.run_compaction({"force": True})
        return [("compacted", session_id, "-")]
    else:
        items, version = await session.underlying_session.get_snapshot()
        summary = await summarize_items(items)
        await session.underlying_session.replace_items(
            summary, if_version=version, allow_plaintext=True
        )
        return [("compacted", session_id, "-")]
    return [("added", session_id, message_id)]


async def write_or_cancel(client, layout):
    timeout_seconds = random.choice([None, None, random.uniform(0, 0.03)])
    with suppress(asyncio.TimeoutError, tiermem.ConflictError):
        return await asyncio.wait_for(write_randomly(client, layout), timeout_seconds)
    return [("failed", "-", "-")]


async def pop_and_clear(client, layout):
    await asyncio.sleep(0.03)
    item = await create_session(client, "popped", layout).pop_item()
    session = create_session(client, "cleared", layout)
    cleared_ids = list_ids(await session.get_items())
    await session.clear_session()
    events = [("removed", "popped", id_) for id_ in list_ids([item] if item else [])]
    return events + [("removed", "cleared", id_) for id_ in cleared_ids]


def run_worker(step, endpoints, log_path, stop_path):
    async def run_steps():
        client = tiermem.Client(endpoints, timeout=120)
        with log_path.open("a", buffering=1) as log:
            while not stop_path.exists():
                layout = random.choice(LAYOUTS)
                for event in await step(client, layout):
                    log.write(" ".join([layout, *event]) + "\n")

    logging.disable(logging.WARNING)
    asyncio.run(run_steps())


def test_no_item_is_lost_or_repeated(tmp_path):
    log_path, stop_path = tmp_path / "events", tmp_path / "stop"
    log_path.touch()
    processes = []

    def start_worker(step):
        arguments = step, cluster.endpoints, log_path, stop_path
        process = multiprocessing.get_context("spawn").Process(target=run_worker, args=arguments)
        process.start()
        processes.append(process)
        return process

    def wait_for_compactions():
        expected_count = log_path.read_text().count("compacted") + 100
        wait_until(lambda: log_path.read_text().count("compacted") >= expected_count)

    with run_cluster() as cluster, tiermem.Client(cluster.endpoints, timeout=120) as client:
        try:
            remover = start_worker(pop_and_clear)
            writers = [start_worker(write_or_cancel) for _ in range(3)]
            wait_until(lambda: "removed" in log_path.read_text())
            for pid in itertools.islice(itertools.cycle(cluster.node_pids), ROUND_COUNT):
                wait_for_compactions()
                writers.pop(0).kill()
                writers.append(start_worker(write_or_cancel))
                os.kill(pid, signal.SIGSTOP)
                time.sleep(2)
                os.kill(pid, signal.SIGCONT)
            for pid in cluster.node_pids[-2:]:
                wait_for_compactions()
                os.kill(pid, signal.SIGKILL)
            wait_for_compactions()
            stop_path.touch()
            for process in processes:
                process.join(120)
            assert remover.exitcode == 0
            assert {process.exitcode for process in processes} == {0, -signal.SIGKILL}
        finally:
            for process in processes:
                process.kill()

        events = [line.split() for line in log_path.read_text().splitlines()]
        print(Counter(event[1] for event in events))
        for layout, session_id in itertools.product(LAYOUTS, ["popped", "cleared"]):
            added_ids, removed_ids = (
                [event[3] for event in events if event[:3] == [layout, kind, session_id]]
                for kind in ("added", "removed")
            )
            stored_items = asyncio.run(create_session(client, session_id, layout).get_items())
            counts = Counter(removed_ids + list_ids(stored_items))
            assert set(counts.values()) == {1}, (layout, session_id)
            # A clear also deletes the items that were added after its worker read the session.
            if session_id == "popped":
                assert not set(added_ids) - set(counts), layout
