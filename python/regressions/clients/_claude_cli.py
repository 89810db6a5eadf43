"""Runs the CLI of the Claude Agent SDK against a mock of the Messages API on loopback."""

import json
import os
import re
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import claude_agent_sdk as sdk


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


async def run_query(store, prompt, **options):
    """Runs one turn in a new CLI process, and returns the session ID."""
    options = sdk.ClaudeAgentOptions(session_store=store, **options)
    messages = [message async for message in sdk.query(prompt=prompt, options=options)]
    return messages[-1].session_id
