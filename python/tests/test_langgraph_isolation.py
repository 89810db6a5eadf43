"""The adapters replace nothing in LangGraph or LangChain."""

import subprocess
import sys
from pathlib import Path

PROGRAM = """
import sys
from chat_graphs import create_chat, run_turn
from langgraph.checkpoint.memory import InMemorySaver

def collect_attributes():
    packages = "langgraph", "langchain_core"
    modules = [module for name, module in sys.modules.items() if name.startswith(packages)]
    classes = [
        value
        for module in modules
        for value in vars(module).values()
        if isinstance(value, type) and value.__module__.startswith(packages)
    ]
    owners = modules + classes
    return {(owner, key): value for owner in owners for key, value in vars(owner).items()}

run_turn(create_chat(InMemorySaver()), "a")
before = collect_attributes()
assert len(before) > 1000 and "tiermem" not in sys.modules

from tiermem import Client
from tiermem.langgraph import TiermemSaver, TiermemStore

client = Client(sys.argv[1])
run_turn(create_chat(TiermemSaver(client, namespace=sys.argv[2])), "a")
TiermemStore(client, namespace=sys.argv[2] + "-store").put(("user",), "key", {})
after = collect_attributes()
print([key[1] for key, value in before.items() if after.get(key) is not value])
"""


def test_adapters_patch_no_module_or_class(cluster, namespace):
    command = [sys.executable, "-c", PROGRAM, cluster.endpoints, namespace]
    output = subprocess.check_output(command, cwd=Path(__file__).parent, text=True)
    # LangGraph itself updates this variable for each checkpoint ID.
    assert output == "['_last_v6_timestamp']\n"
