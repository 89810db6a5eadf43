"""The sequential specification of one group, written from docs/reference/api.md."""

from dataclasses import dataclass, field

from history import (
    Commit,
    ObjectView,
    Read,
    SnapshotView,
    TraceView,
    Value,
    compute_digest,
    compute_value_digest,
)

from tiermem import CommitResult, NameRange, ObjectRead, TraceRead


@dataclass(frozen=True)
class Entry:
    """An object has one item in `values`, and a trace has one for each untrimmed record."""

    version: int
    values: tuple[Value, ...]
    is_trace: bool
    start_offset: int = 0

    @property
    def length(self) -> int:
        return self.start_offset + len(self.values)

    @property
    def size(self) -> int:
        return sum(value.size for value in self.values)


@dataclass(frozen=True)
class State:
    version: int = 0
    entries: dict[str, Entry] = field(default_factory=dict)


def contains_name(name_range: NameRange, name: str) -> bool:
    # Python orders strings by code point, which equals the order of their UTF-8 bytes.
    is_before_end = not name_range.end or name < name_range.end
    return name.startswith(name_range.prefix) and name >= name_range.start and is_before_end


def evaluate_conditions(state: State, commit: Commit) -> bool:
    absent = Entry(0, (), True)
    versions, lengths = commit.if_object_versions.items(), commit.if_trace_lengths.items()
    return (
        commit.if_version in (None, state.version)
        and all(state.entries.get(name, absent).version == value for name, value in versions)
        and all(state.entries.get(name, absent).length == value for name, value in lengths)
    )


def trim_trace(entry: Entry, offset: int, version: int) -> Entry:
    offset = min(offset, entry.length)
    if offset <= entry.start_offset:
        return entry
    return Entry(version, entry.values[offset - entry.start_offset :], True, offset)


def apply_commit(state: State, commit: Commit, version: int) -> tuple[State, CommitResult] | None:
    """Return the next state and the expected result, or `None` if the commit cannot apply."""
    if not evaluate_conditions(state, commit):
        return None
    entries = {
        name: entry
        for name, entry in state.entries.items()
        if not commit.delete_group
        and name not in commit.deletes
        and not any(contains_name(name_range, name) for name_range in commit.delete_ranges)
    }
    result = CommitResult(version, {}, [])
    for name, value in commit.puts.items():
        if value.if_absent and name in entries:
            result.skipped.append(name)
        else:
            entries[name] = Entry(version, (value,), False)
    for name, records in commit.appends.items():
        previous = entries.get(name, Entry(0, (), True))
        result.first_offsets[name] = previous.length
        entries[name] = Entry(version, (*previous.values, *records), True, previous.start_offset)
    for name in commit.trim_before.keys() & entries.keys():
        entries[name] = trim_trace(entries[name], commit.trim_before[name], version)
    for name in commit.trim_to_last.keys() & entries.keys():
        offset = entries[name].length - commit.trim_to_last[name]
        entries[name] = trim_trace(entries[name], offset, version)
    is_absent = not entries and (commit.delete_group or state.version == 0)
    if (version == 0) != is_absent:
        return None
    return State(version, entries), result


def describe_object(state: State, selection: ObjectRead) -> ObjectView | None:
    entry = state.entries.get(selection.name)
    if entry is None:
        return None
    name, digest = selection.name, compute_digest(b"")
    if entry.is_trace:
        return ObjectView(name, "trace", entry.version, entry.size, {}, digest, entry.length)
    value = entry.values[0]
    if not selection.metadata_only:
        digest = compute_value_digest(value, selection.offset, selection.length)
    return ObjectView(name, value.kind, entry.version, value.size, {"t": value.token}, digest, 0)


def select_records(entry: Entry, selection: int | TraceRead | None) -> TraceView:
    length, start_offset = entry.length, entry.start_offset
    offset, limit = 0, None
    if isinstance(selection, TraceRead):
        offset, limit = selection.offset, selection.limit
    elif selection is not None:
        offset = max(0, length - selection)
    offset = max(offset, start_offset)
    values = entry.values[offset - start_offset :][:limit]
    digests = [compute_value_digest(value) for value in values]
    return TraceView(entry.version, length, offset if digests else None, digests, start_offset)


def evaluate_read(state: State, read: Read) -> SnapshotView:
    snapshot = SnapshotView(state.version, {}, [], {})
    for selection in read.objects:
        if view := describe_object(state, selection):
            snapshot.objects[selection.name] = view
    for page, last_name in read.ranges:
        names = [
            name
            for name in sorted(state.entries, reverse=page.reverse)
            if contains_name(page, name)
            and (last_name is None or (name < last_name if page.reverse else name > last_name))
        ]
        selections = [ObjectRead(name, 0, None, page.metadata_only) for name in names[: page.limit]]
        views = [view for item in selections if (view := describe_object(state, item))]
        snapshot.pages.append((views, len(names) > page.limit))
    for name, records in read.traces.items():
        if name in state.entries:
            snapshot.traces[name] = select_records(state.entries[name], records)
    return snapshot
