"""A scripted model and a scripted compaction endpoint for the OpenAI Agents SDK."""

import itertools
import json
import re
from types import SimpleNamespace

from agents import Model, ModelResponse, Usage
from openai.types.responses import (
    ResponseFunctionToolCall,
    ResponseOutputMessage,
    ResponseOutputText,
)

_response_numbers = itertools.count()


def list_facts(items):
    """Return the sorted markers `fact-N` that occur in `items`, also inside a summary."""
    return sorted(set(re.findall(r"fact-\d+", json.dumps(items))))


class ScriptedModel(Model):
    """Records the facts of each exchange by response ID, as the Responses API stores them.

    It answers a user message that contains "look up" with a call of the tool `look_up`.
    """

    def __init__(self):
        self.facts_by_response = {}

    async def get_response(self, system_instructions, input, *args, **kwargs):
        number = next(_response_numbers)
        content = [ResponseOutputText(type="output_text", text=f"reply {number}", annotations=[])]
        message = ResponseOutputMessage(
            id=f"msg_{number}",
            type="message",
            role="assistant",
            status="completed",
            content=content,
        )
        if input[-1].get("role") == "user" and "look up" in input[-1]["content"]:
            message = ResponseFunctionToolCall(
                type="function_call", call_id=f"call_{number}", name="look_up", arguments="{}"
            )
        self.facts_by_response[f"resp_{number}"] = list_facts(input)
        return ModelResponse(output=[message], usage=Usage(), response_id=f"resp_{number}")

    def stream_response(self, *args, **kwargs):
        raise NotImplementedError("ScriptedModel does not stream")


def create_compaction_client(model):
    """Return a client whose summary contains every fact of its input."""

    async def compact(*, input=None, previous_response_id=None, **_):
        facts = (
            list_facts(input)
            if input is not None
            else model.facts_by_response[previous_response_id]
        )
        summary = {"type": "compaction", "encrypted_content": " ".join(facts)}
        return SimpleNamespace(output=[summary], usage=None)

    return SimpleNamespace(responses=SimpleNamespace(compact=compact))
