"""A LangGraph agent whose conversation outlives its process. Each run adds a turn.

It needs `tiermem up` and `pip install './python[langgraph]' langgraph`, but no API key.
"""

from langchain_core.messages import AIMessage, HumanMessage, ToolMessage
from langchain_core.runnables import RunnableConfig
from langchain_core.tools import tool
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition

import tiermem
from tiermem.langgraph import TiermemSaver


@tool
def get_weather(city: str) -> str:
    """Return the weather in a city."""
    return f"It is sunny in {city}."


def call_model(state: MessagesState) -> MessagesState:
    """A scripted model. Use `model.bind_tools([get_weather]).invoke(...)` for a real one."""
    last = state["messages"][-1]
    if isinstance(last, ToolMessage):
        return {"messages": [AIMessage(last.content)]}
    call = {"name": "get_weather", "args": {"city": "Lisbon"}, "id": f"call-{last.id}"}
    return {"messages": [AIMessage("", tool_calls=[call])]}


def main() -> None:
    graph = StateGraph(MessagesState)
    graph.add_node("model", call_model)
    graph.add_node("tools", ToolNode([get_weather]))
    graph.add_edge(START, "model")
    graph.add_conditional_edges("model", tools_condition)
    graph.add_edge("tools", "model")

    with tiermem.Client() as client:
        agent = graph.compile(checkpointer=TiermemSaver(client, namespace="example-threads"))
        config: RunnableConfig = {"configurable": {"thread_id": "trip-planning"}}
        question: MessagesState = {"messages": [HumanMessage("How is the weather in Lisbon?")]}
        messages = agent.invoke(question, config)["messages"]
        print(messages[-1].content)
        print(f"The thread has {len(messages)} messages.")

        # A thread is a group. An idle one sinks by itself; the next run recalls it.
        client.group("example-threads", "trip-planning").move("archive")


if __name__ == "__main__":
    main()
