"""After an outage, the Claude store hides the acknowledged turns before it (ADAPTER-149).

Promises B1, B3 and CA1. Three nodes are down during turn 2, so the SDK drops its batch. The store
accepts turn 3, whose parent it lacks. `get_session_messages_from_store` then omits turn 1, and the
model does not receive turn 1 in a fork. With --control, there is no outage.
"""

import asyncio
import json
import os
import re
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import claude_agent_sdk as sdk

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.claude_agent_sdk import TiermemSessionStore

STOPPED_NUMBERS = [1, 2, 3]


def extract_questions(value):
    return re.findall(r"question-\d+", json.dumps(value))


class MockModel(BaseHTTPRequestHandler):
    """Answers each request of the Messages API with a constant text."""

    latest_questions = None

    def log_message(self, *_):
        pass

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        MockModel.latest_questions = extract_questions(request["messages"])
        usage = {"input_tokens": 10, "output_tokens": 1}
        message = {"id": f"msg_{uuid.uuid4().hex}", "role": "assistant", "usage": usage}
        message |= {"type": "message", "model": request["model"], "content": []}
        events = {
            "message_start": {"message": message},
            "content_block_start": {"index": 0, "content_block": {"type": "text", "text": ""}},
            "content_block_delta": {"index": 0, "delta": {"type": "text_delta", "text": "answer"}},
            "content_block_stop": {"index": 0},
            "message_delta": {"delta": {"stop_reason": "end_turn"}, "usage": usage},
            "message_stop": {},
        }
        self.send_response(200)
        self.send_header("content-type", "text/event-stream")
        self.end_headers()
        for name, fields in events.items():
            data = json.dumps({"type": name, **fields})
            self.wfile.write(f"event: {name}\ndata: {data}\n\n".encode())


def start_mock_model(directory):
    """Points the bundled CLI at a mock on loopback, and at a new home below `directory`."""
    server = ThreadingHTTPServer(("127.0.0.1", 0), MockModel)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for name in list(os.environ):
        if re.match("ANTHROPIC|CLAUDE|.*_PROXY$", name.upper()):
            del os.environ[name]
    home_directory = directory / "home"
    home_directory.mkdir()
    os.chdir(home_directory)
    os.environ.update(
        HOME=str(home_directory),
        ANTHROPIC_BASE_URL=f"http://127.0.0.1:{server.server_port}",
        ANTHROPIC_API_KEY="mock",
        CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC="1",
    )


async def run_turn(agent, prompt, expects_mirror_error=False):
    """Returns the session ID."""
    await agent.query(prompt)
    messages = [message async for message in agent.receive_response()]
    has_error = any(isinstance(message, sdk.MirrorErrorMessage) for message in messages)
    if has_error != expects_mirror_error:
        raise SetupError(f"prompt {prompt[:20]!r} has has_error={has_error}")
    return messages[-1].session_id


async def run_turn_in_outage(cluster, agent, prompt, is_control):
    await asyncio.sleep(1)
    if is_control:
        await run_turn(agent, prompt)
        return
    cluster.stop_nodes(STOPPED_NUMBERS)
    await run_turn(agent, prompt, expects_mirror_error=True)
    for number in STOPPED_NUMBERS:
        cluster.start_node(number)
    cluster.wait_until_healthy()


async def read_questions(store, session_id):
    messages = await sdk.get_session_messages_from_store(store, session_id)
    return extract_questions([message.message for message in messages])


async def resume_session(store, session_id):
    """Returns the earlier questions that the model receives in the next turn."""
    options = sdk.ClaudeAgentOptions(session_store=store, resume=session_id)
    async for _ in sdk.query(prompt="continue", options=options):
        pass
    return MockModel.latest_questions


async def resume_fork(store, session_id):
    fork = await sdk.fork_session_via_store(store, session_id)
    return await resume_session(store, fork.session_id)


async def run_session(cluster, is_control):
    store = TiermemSessionStore(tiermem.AsyncClient(cluster.endpoints))
    async with sdk.ClaudeSDKClient(sdk.ClaudeAgentOptions(session_store=store)) as agent:
        session_id = await run_turn(agent, "question-1")
        await run_turn_in_outage(cluster, agent, "question-2", is_control)
        await run_turn(agent, "question-3")
    reader = TiermemSessionStore(tiermem.AsyncClient(cluster.endpoints))
    expected, has_bug = ["question-1", "question-3"], False
    for read in (read_questions, resume_fork, resume_session):
        actual = await read(reader, session_id)
        print(f"{read.__name__}\nexpected: at least {expected}\nactual:   {actual}")
        has_bug |= not set(expected) <= set(actual)
    return has_bug


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        start_mock_model(cluster.directory)
        return asyncio.run(run_session(cluster, is_control))


run_main(reproduce_bug)
