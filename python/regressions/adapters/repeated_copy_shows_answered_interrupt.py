"""After a repeated `copy_thread`, the target shows one interrupt, but a resume answers another.

The copy adds the first answer of the source, and keeps the first interrupt of the target.
`--control` omits the first copy.
"""

from typing import TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_scenario
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

from harness import Cluster
from harness.script import IS_CONTROL

QUESTIONS = ["read the file?", "delete the file?"]


class State(TypedDict):
    text: str


def check_copy(cluster: Cluster) -> bool:
    questions_by_answer: dict[str, str] = {}

    def ask_questions(state: State) -> None:
        for question in QUESTIONS:
            questions_by_answer[interrupt(question)] = question

    saver = create_saver(cluster.endpoints)
    builder = StateGraph(State).add_node(ask_questions).add_edge(START, "ask_questions")
    graph = builder.compile(checkpointer=saver)
    graph.invoke({"text": ""}, create_config("source"))
    if not IS_CONTROL:
        saver.copy_thread("source", "target")
    graph.invoke(Command(resume="no"), create_config("source"))
    saver.copy_thread("source", "target")
    (pending,) = graph.get_state(create_config("target")).interrupts
    graph.invoke(Command(resume="yes"), create_config("target"))
    return compare_results("question answered by 'yes'", pending.value, questions_by_answer["yes"])


run_scenario(check_copy)
