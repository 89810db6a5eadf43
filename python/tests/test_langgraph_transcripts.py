"""`TranscriptChannel` on `TiermemSaver`, against `InMemorySaver`."""

import random
from typing import Annotated, Any, TypedDict

import pytest
from langchain_core.messages import HumanMessage, RemoveMessage
from langgraph.channels.transcript import TranscriptChannel
from langgraph.checkpoint.base import TranscriptConflictError, empty_checkpoint
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.serde.types import _TranscriptEntry, _TranscriptRef, _TranscriptWrite
from scripted_agent import create_agent, create_input, summarize_messages
from test_langgraph_saver import create_config, read_stored_bytes
from traffic import measure_traffic

from tiermem import Client, ConflictError
from tiermem.langgraph import TiermemSaver

CONFIG = create_config()


class TranscriptState(TypedDict):
    messages: Annotated[list[Any], TranscriptChannel]


def test_agent_edits_forks_copies_and_prunes(client: Client, namespace: str) -> None:
    saver = TiermemSaver(client, namespace=namespace)
    agents = [create_agent(target, TranscriptState) for target in (InMemorySaver(), saver)]
    for agent in agents:
        agent.invoke(create_input(0), CONFIG)
        first = agent.get_state(CONFIG).config
        agent.invoke({"messages": [HumanMessage("abandoned", id="a")]}, CONFIG)
        agent.invoke(create_input(1), first)
        messages = [HumanMessage("kept", id="k"), HumanMessage("removed text", id="r")]
        agent.update_state(CONFIG, {"messages": messages}, as_node="tools")
        agent.update_state(CONFIG, {"messages": [RemoveMessage("r")]}, as_node="tools")
        with measure_traffic() as traffic:
            agent.invoke(create_input(2), CONFIG)
    assert traffic.read_count <= 5
    expected, actual = (
        [summarize_messages(state.values) for state in agent.get_state_history(CONFIG)]
        for agent in agents
    )
    assert actual == expected
    saver.copy_thread("thread", "copy")
    saver.prune(["thread"])
    stored = read_stored_bytes(client, namespace)
    assert (b"abandoned" in stored, b"removed text" in stored) == (False, False)
    for turn_index, config in enumerate([CONFIG, create_config("copy")], 3):
        state = agents[1].invoke(create_input(turn_index), config)
        assert summarize_messages(state)[:-4] == expected[0]
    with pytest.raises(ConflictError, match="unchanged copy"):
        saver.copy_thread("thread", "copy")


def get_outcome(method: Any, *args: Any, **kwargs: Any) -> Any:
    try:
        return method(*args, **kwargs)
    except ValueError:
        return "invalid"
    except TranscriptConflictError:
        return "conflict"


@pytest.mark.parametrize("seed", range(2))
def test_random_writes_match_the_in_memory_saver(client: Client, namespace: str, seed: int) -> None:
    generator, reference = random.Random(seed), InMemorySaver()
    savers = [TiermemSaver(client, namespace=namespace) for _ in range(2)]
    positions, puts, outcomes = [(CONFIG, "first", 0)], [], set()
    for step in range(200):
        config, transcript_id, base = generator.choice(positions[-3:])
        fork: Any = (None, None)
        if generator.random() < 0.3:
            base = generator.randint(0, base + 1)
            transcript_id, fork = f"fork {step}", (transcript_id, base)
        elif generator.random() < 0.2:
            base = max(0, base + generator.choice([-1, 1]))
        head = base + generator.randrange(3)
        entries = [_TranscriptEntry(seq, f"id {step}", step) for seq in range(base + 1, head + 1)]
        checkpoint = empty_checkpoint()
        write = _TranscriptWrite(transcript_id, base, head, entries, *fork)
        checkpoint.update(channel_values={"a": write}, channel_versions={"a": step})
        arguments = config, checkpoint, {}, {"a": step}
        is_replay = bool(puts) and generator.random() < 0.15
        if is_replay:
            checkpoint["id"] = puts[-1][1]["id"]
            arguments = generator.choice([arguments, puts[-1]])
        expected = get_outcome(reference.put, *arguments)
        assert get_outcome(generator.choice(savers).put, *arguments) == expected, write
        if isinstance(expected, str):
            outcomes.add(expected)
        elif not is_replay:
            positions.append((expected, transcript_id, head))
            puts.append(arguments)
        _, transcript_id, head = generator.choice(positions)
        ref = _TranscriptRef(transcript_id, generator.randint(0, head + 1))
        expected = get_outcome(reference.get_transcript, config=CONFIG, ref=ref)
        assert get_outcome(savers[0].get_transcript, config=CONFIG, ref=ref) == expected
    assert outcomes == {"invalid", "conflict"}
    assert len(puts) > 50
