"""Runs each program of `examples/` twice: the second process must remember the first."""

import os
import subprocess
import sys

import pytest
from cluster import REPOSITORY, Cluster

EXPECTED_OUTPUTS = {
    "claude_session_store.py": ["Lisbon: this is question 1.", "this is question 2."],
    "http_agent.py": ["Recalled 0 messages", "Recalled 2 messages"],
    "langgraph_agent.py": ["The thread has 4 messages.", "The thread has 8 messages."],
    "langgraph_store.py": ["0 memories from earlier runs", "3 memories from earlier runs"],
    "mcp_client.py": ["Found 0 memories", "Found 1 memories"],
    "openai_agents_session.py": ["This is question 1.", "This is question 2."],
    "user_token.py": ["visit 1. I see ['example-bela']", "visit 2."],
}


@pytest.mark.parametrize("name", sorted(path.name for path in REPOSITORY.glob("examples/*.py")))
def test_example_resumes(cluster: Cluster, name: str) -> None:
    command = [sys.executable, str(REPOSITORY / "examples" / name)]
    environment = os.environ | {"TIERMEM_ENDPOINTS": cluster.endpoints}
    environment["TIERMEM_HTTP_ENDPOINT"] = cluster.http_endpoints[0]
    environment["PATH"] = f"{os.path.dirname(os.environ['TIERMEM_BINARY'])}:{os.environ['PATH']}"
    for expected in EXPECTED_OUTPUTS[name]:
        assert expected in subprocess.check_output(command, env=environment, text=True, timeout=300)
