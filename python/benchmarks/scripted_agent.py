"""A LangGraph tool-calling agent with a scripted model, for benchmarks and tests.

A turn adds a question, a tool call, its result and an answer: about 3.7 KB of serialized messages.
Their content depends only on the seed and on the length of the history.
"""

import random
import string
from collections.abc import Sequence
from typing import Annotated, Any, TypedDict

from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage, BaseMessage, HumanMessage, ToolMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from langchain_core.runnables import RunnableConfig
from langchain_core.tools import tool
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.graph.state import CompiledStateGraph
from langgraph.prebuilt import ToolNode, tools_condition

MESSAGES_PER_TURN = 4

_VOCABULARY_RANDOM = random.Random(0)
_WORDS = [
    "".join(_VOCABULARY_RANDOM.choices(string.ascii_lowercase, k=_VOCABULARY_RANDOM.randint(2, 9)))
    for _ in range(5000)
]
_RANKED_WORDS = [word for rank, word in enumerate(_WORDS, 1) for _ in range(5000 // rank)]


def generate_text(seed: str, length: int) -> str:
    """Return words with Zipf frequencies, which are compressible like prose."""
    return " ".join(random.Random(seed).choices(_RANKED_WORDS, k=length // 3))[:length]


@tool
def search_documents(query: str) -> str:
    """Search the documents."""
    return generate_text(query, 1800)


class ScriptedModel(BaseChatModel):
    """Calls the tool after a question, and answers after its result."""

    @property
    def _llm_type(self) -> str:
        return "scripted"

    def _generate(self, messages: list[BaseMessage], *args: Any, **kwargs: Any) -> ChatResult:
        message_id, seed = f"model-{len(messages)}", f"{len(messages)} {messages[-1].content}"
        if isinstance(messages[-1], ToolMessage):
            reply = AIMessage(generate_text(seed, 700), id=message_id)
        else:
            arguments = {"query": generate_text(seed, 40)}
            call = {"name": search_documents.name, "args": arguments, "id": f"call-{len(messages)}"}
            reply = AIMessage("", tool_calls=[call], id=message_id)
        return ChatResult(generations=[ChatGeneration(message=reply)])


def append_batches(messages: list[Any], batches: Sequence[list[Any]]) -> list[Any]:
    return [*messages, *(message for batch in batches for message in batch)]


class DeltaState(TypedDict):
    messages: Annotated[list[Any], DeltaChannel(append_batches, snapshot_frequency=30)]


def create_agent(
    saver: BaseCheckpointSaver[Any] | None, state_type: type = MessagesState
) -> CompiledStateGraph[Any]:
    model = ScriptedModel()
    graph = StateGraph(state_type)
    graph.add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode([search_documents]))
    graph.add_edge(START, "model")
    graph.add_conditional_edges("model", tools_condition)
    graph.add_edge("tools", "model")
    return graph.compile(checkpointer=saver)


def create_config(thread_id: str) -> RunnableConfig:
    return {"configurable": {"thread_id": thread_id}}


def create_input(turn_index: int, seed: int = 0) -> dict[str, Any]:
    question = generate_text(f"{seed} {turn_index}", 200)
    return {"messages": [HumanMessage(question, id=f"question-{turn_index}")]}


def summarize_messages(state: dict[str, Any]) -> list[tuple[Any, ...]]:
    """Return the messages without their IDs, which are random for tool results."""
    return [(m.type, m.content, getattr(m, "tool_calls", None)) for m in state["messages"]]
