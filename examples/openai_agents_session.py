"""An agent of the OpenAI Agents SDK whose session outlives its process. Each run adds a turn.

It needs `tiermem up` and `pip install './python[openai-agents]'`, but no API key.
"""

import asyncio
from typing import Any, NoReturn

from agents import Agent, Model, ModelResponse, Runner, Usage, set_tracing_disabled
from openai.types.responses import ResponseOutputMessage, ResponseOutputText

import tiermem
from tiermem.openai_agents import TiermemSession


class ScriptedModel(Model):
    """Counts the questions in its input. Omit `model` from the agent for a real one."""

    async def get_response(
        self, system_instructions: str | None, input: Any, *args: Any, **kwargs: Any
    ) -> ModelResponse:
        question_count = sum(item.get("role") == "user" for item in input)
        text = f"This is question {question_count}."
        message = ResponseOutputMessage(
            id=f"message-{question_count}",
            type="message",
            role="assistant",
            status="completed",
            content=[ResponseOutputText(type="output_text", text=text, annotations=[])],
        )
        return ModelResponse(output=[message], usage=Usage(), response_id=None)

    def stream_response(self, *args: Any, **kwargs: Any) -> NoReturn:
        raise NotImplementedError("ScriptedModel does not stream")


async def main() -> None:
    set_tracing_disabled(True)
    async with tiermem.AsyncClient() as client:
        session = TiermemSession("trip-planning", client, namespace="example-sessions")
        agent = Agent(name="assistant", model=ScriptedModel())
        result = await Runner.run(agent, "How many questions have I asked?", session=session)
        print(result.final_output)


if __name__ == "__main__":
    asyncio.run(main())
