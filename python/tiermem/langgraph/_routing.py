"""Selects the tiermem namespace of a thread, also for the configs that the saver has returned."""

from __future__ import annotations

from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import CheckpointTuple

from .._adapter import Namespace, NamespaceRouter

_LANGGRAPH_KEYS = {"thread_id", "checkpoint_ns", "checkpoint_id", "checkpoint_map"}


class _RoutedThreadId(str):
    """LangGraph builds the config of a subgraph from the thread ID of its parent alone."""

    namespace: str

    def __str__(self) -> str:
        """LangGraph applies `str` to the thread ID of a config, which must keep `namespace`."""
        return self


def _select_application_fields(config: RunnableConfig) -> dict[str, Any]:
    fields = config.get("configurable", {})
    return {k: v for k, v in fields.items() if k not in _LANGGRAPH_KEYS and not k.startswith("__")}


class ThreadRouter(NamespaceRouter[RunnableConfig]):
    def resolve_key(self, key: RunnableConfig) -> Namespace:
        thread_id = key.get("configurable", {}).get("thread_id")
        if isinstance(thread_id, _RoutedThreadId) and not (
            self.fixed or _select_application_fields(key)
        ):
            return self.get_namespace(thread_id.namespace)
        return super().resolve_key(key)

    def extend_config(self, result: RunnableConfig, config: RunnableConfig) -> RunnableConfig:
        """Make `result`, of a call with `config`, select the same namespace."""
        if self.fixed:
            return result
        thread_id = _RoutedThreadId(result["configurable"]["thread_id"])
        thread_id.namespace = self.resolve_key(config).name
        fields = _select_application_fields(config) | result["configurable"]
        return {"configurable": fields | {"thread_id": thread_id}}

    def extend_tuple(self, result: CheckpointTuple, config: RunnableConfig) -> CheckpointTuple:
        parent_config = result.parent_config and self.extend_config(result.parent_config, config)
        own_config = self.extend_config(result.config, config)
        return result._replace(config=own_config, parent_config=parent_config)
