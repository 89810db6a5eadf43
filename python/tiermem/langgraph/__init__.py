"""A checkpointer and a store for LangGraph. They need the extra `tiermem[langgraph]`."""

from ._saver import TiermemSaver
from ._store import TiermemStore

__all__ = ["TiermemSaver", "TiermemStore"]
