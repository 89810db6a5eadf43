"""With a codec that redacts a part of each user message, no automatic compaction ever happens.

Promise OA5: a compaction works with a codec, and the guide names redaction as a use of one. The
history must be compacted, or the run must raise an error. With --control, the codec changes nothing.
"""

import asyncio
import json

from _openai import ScriptedModel, create_compaction_client
from agents import Agent, OpenAIResponsesCompactionSession, Runner

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession

TURN_COUNT = 30


class RedactionCodec:
    def __init__(self, secret):
        self.secret = secret

    def encode(self, item):
        return json.loads(json.dumps(item).replace(self.secret, "[redacted]"))

    def decode(self, value):
        return value


async def run_turns(client, is_control):
    model, codec = ScriptedModel(), RedactionCodec("absent" if is_control else "555-0100")
    session = OpenAIResponsesCompactionSession(
        "chat", TiermemSession("chat", client, codec=codec), client=create_compaction_client(model)
    )
    try:
        for index in range(TURN_COUNT):
            await Runner.run(
                Agent(name="a", model=model), f"555-0100: fact-{index}", session=session
            )
    except tiermem.TiermemError as error:
        print(f"the compaction was refused: {error!r}")
        return False
    item_count = len(await session.get_items())
    print(f"expected: fewer than {2 * TURN_COUNT} items\nactual:   {item_count} items")
    return item_count >= 2 * TURN_COUNT


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        return asyncio.run(run_turns(cluster.client, is_control))


run_main(reproduce_bug)
