"""Channel versions: integers, or strings in a thread that comes from another saver.

LangGraph compares the versions of a checkpoint with each other. It asks for the first version of a
channel without naming the thread, so that version must compare with both types.
"""

from __future__ import annotations

from typing import Any

from langgraph.checkpoint.base import ChannelVersions, Checkpoint

from . import _layout as layout


class ComparableVersion(int):
    """An integer that also compares with a string version, by the counter of that."""

    def __lt__(self, other: Any) -> bool:
        return _compute_sort_key(self) < _compute_sort_key(other)

    def __le__(self, other: Any) -> bool:
        return _compute_sort_key(self) <= _compute_sort_key(other)

    def __gt__(self, other: Any) -> bool:
        return not self <= other

    def __ge__(self, other: Any) -> bool:
        return not self < other

    def __reduce__(self) -> tuple[type, tuple[int]]:
        return int, (int(self),)


def _compute_sort_key(version: Any) -> tuple[float, str]:
    if isinstance(version, str):
        counter, _, suffix = version.partition(".")
        return int(counter or 0), suffix
    return strip_subclass(version), ""


def strip_subclass(version: Any) -> Any:
    return int(version) if isinstance(version, ComparableVersion) else version


def strip_subclasses(versions: ChannelVersions) -> ChannelVersions:
    return {name: strip_subclass(version) for name, version in versions.items()}


def create_next_version(current: Any) -> Any:
    if current is None:
        return ComparableVersion(1)
    if not isinstance(current, str):
        return (
            ComparableVersion(current + 1)
            if isinstance(current, ComparableVersion)
            else current + 1
        )
    counter = current.partition(".")[0]
    return f"{int(counter) + 1:0{len(counter)}}.{layout.create_random_id()}"


def unify_version_types(checkpoint: Checkpoint) -> None:
    """Convert the integer versions of a loaded `checkpoint` that also has string versions."""
    current = checkpoint["channel_versions"]
    if example := next((v for v in current.values() if isinstance(v, str)), None):
        width = len(example.partition(".")[0])
        for versions in [current, *checkpoint.get("versions_seen", {}).values()]:
            versions |= {n: f"{v:0{width}}" for n, v in versions.items() if isinstance(v, int)}
