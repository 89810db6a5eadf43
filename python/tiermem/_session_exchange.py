"""Determines whether a response of the model, and thus its summary, has the items of a session."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from agents.run_internal import items as sdk_items


class ModelExchange(NamedTuple):
    """The digests of the input and output items of a response, and how the SDK computed them."""

    digests: tuple[str, ...]
    reasoning_id_policy: Any
    ignores_ids: bool

    def contains_items(self, items: Iterable[Any]) -> bool:
        """Return whether `items` are a subsequence of the items of the response."""
        remaining_digests = iter(self.digests)
        return all(
            any(map(self._compute_digests(item).__contains__, remaining_digests))
            for item in sdk_items.normalize_input_items_for_api(list(items))
        )

    def find_last_turn_end(self, items: Sequence[Any]) -> int:
        """Return the end index of the last turn that the response has, or else `len(items)`."""
        end_index = len(items)
        for index, item in reversed(list(enumerate(items))):
            if isinstance(item, dict) and item.get("role") == "user":
                if self.contains_items(items[index:end_index]):
                    return end_index
                end_index = index
        return len(items)

    def _compute_digests(self, item: Any) -> set[str | None]:
        """The runner may have sent a reasoning item with or without its ID."""
        variants = [
            item,
            *sdk_items.apply_reasoning_item_id_policy([item], self.reasoning_id_policy),
        ]
        return {
            sdk_items.digest_input_item(variant, ignore_ids_for_matching=self.ignores_ids)
            for variant in variants
        }
