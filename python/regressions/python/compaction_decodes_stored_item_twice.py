"""With a codec that decodes in place, each run fails once an automatic compaction is due.

Promises OA3 and OA5: a codec applies to every item that is read, and does not change a compaction.
The compaction passes the same parsed value to `decode` twice, so the second call gets a decoded item.
With --control, `decode` returns a copy and leaves its argument unchanged.
"""

import asyncio
import base64
import json

from _openai import ScriptedModel, create_compaction_client
from agents import Agent, OpenAIResponsesCompactionSession, Runner

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession

TURN_COUNT = 13


class ContentCodec:
    """Encodes the field `content`, as a codec that encrypts only that field does."""

    def __init__(self, copies_value):
        self.copies_value = copies_value

    def encode(self, item):
        if "content" not in item:
            return item
        return {**item, "content": base64.b64encode(json.dumps(item["content"]).encode()).decode()}

    def decode(self, value):
        if self.copies_value:
            value = dict(value)
        if "content" in value:
            value["content"] = json.loads(base64.b64decode(value["content"]))
        return value


async def run_turns(endpoints, is_control):
    """Return the numbers of the failed turns, and whether the session has a summary."""
    model, failed_turns = ScriptedModel(), []
    stored = TiermemSession("chat", tiermem.AsyncClient(endpoints), codec=ContentCodec(is_control))
    session = OpenAIResponsesCompactionSession(
        "chat", stored, client=create_compaction_client(model)
    )
    for number in range(1, TURN_COUNT + 1):
        try:
            await Runner.run(Agent(name="a", model=model), f"fact-{number}", session=session)
        except (TypeError, ValueError) as error:
            print(f"turn {number}: {error!r}")
            failed_turns.append(number)
    return failed_turns, any(item.get("type") == "compaction" for item in await stored.get_items())


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        actual = asyncio.run(run_turns(cluster.endpoints, is_control))
    print(f"expected (failed turns, has summary): ([], True)\nactual: {actual}")
    return actual != ([], True)


if __name__ == "__main__":
    run_main(reproduce_bug)
