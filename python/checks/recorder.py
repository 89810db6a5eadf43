"""Sends calls through the public package and records them."""

import io
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from history import (
    Commit,
    Event,
    ObjectView,
    Read,
    SnapshotView,
    TraceView,
    Value,
    compute_digest,
)

import tiermem


def create_object_view(item: tiermem.Object, data: bytes | None = None) -> ObjectView:
    digest = compute_digest(item.data if data is None else data)
    return ObjectView(
        item.name, item.kind, item.version, item.size, item.metadata, digest, item.trace_length
    )


def create_put(value: Value) -> tiermem.Put:
    data = value.generate_data()
    return tiermem.Put(
        io.BytesIO(data) if value.streamed else data,
        value.kind,
        metadata={"t": value.token},
        if_absent=value.if_absent,
    )


class Recorder:
    def __init__(self, endpoints: list[str], client: tiermem.Client) -> None:
        self.endpoints, self.client = endpoints, client
        self.events: list[Event] = []
        self.cursors: list[str | None] = []

    def record_call(
        self, operation: str, address: tuple[str, str], request: object, call: Callable[[], object]
    ) -> Event:
        event = Event(operation, *address, request, time.monotonic())
        self.events.append(event)
        self._run_attempt(event, call)
        return event

    def _run_attempt(self, event: Event, call: Callable[[], object]) -> None:
        try:
            event.result, event.error = call(), ""
        except tiermem.TiermemError as error:
            event.error, event.message = type(error).__name__, str(error)
            if isinstance(error, tiermem.OutcomeUnknownError):
                event.request_id = error.request_id
                event.unknown_count += 1
        event.end_time = time.monotonic()

    def _send_commit(self, event: Event) -> tiermem.CommitResult:
        commit: Commit = event.request
        return self.client.group(event.namespace, event.group).commit(
            {name: create_put(value) for name, value in commit.puts.items()},
            {name: map(Value.generate_data, values) for name, values in commit.appends.items()},
            commit.deletes,
            if_version=commit.if_version,
            if_object_versions=commit.if_object_versions,
            if_trace_lengths=commit.if_trace_lengths,
            delete_ranges=commit.delete_ranges,
            delete_group=commit.delete_group,
            trim_before=commit.trim_before,
            trim_to_last=commit.trim_to_last,
            request_id=event.request_id,
        )

    def record_commit(
        self, address: tuple[str, str], commit: Commit, request_id: str | None = None
    ) -> Event:
        event = Event("commit", *address, commit, time.monotonic(), request_id=request_id)
        self.events.append(event)
        self.retry_commit(event)
        return event

    def retry_commit(self, event: Event) -> None:
        self._run_attempt(event, lambda: self._send_commit(event))

    def repeat_commit(self, event: Event) -> None:
        """Send a commit that has a definite result again, with the same request ID."""
        try:
            event.repeated_result = self._send_commit(event)
        except tiermem.OutcomeUnknownError:
            return
        except tiermem.TiermemError as error:
            event.repeated_result = type(error).__name__

    def get_unresolved_commits(self) -> list[Event]:
        return [
            event
            for event in self.events
            if event.operation == "commit" and event.error == "OutcomeUnknownError"
        ]

    def resolve_commits(self) -> None:
        """Retry each unknown outcome on a healthy cluster. The checker rejects any that remains."""
        self.client = self.client.with_timeout(60)
        for event in self.get_unresolved_commits():
            self.retry_commit(event)

    def record_read(self, address: tuple[str, str], read: Read, touch: bool) -> Event:
        def send_read() -> SnapshotView:
            snapshot = self.client.group(*address).read(
                read.objects, read.traces, ranges=[page for page, _ in read.ranges], touch=touch
            )
            self.cursors = [page.next_cursor for page in snapshot.ranges]
            return SnapshotView(
                snapshot.version,
                {name: create_object_view(item) for name, item in snapshot.objects.items()},
                [
                    (list(map(create_object_view, page.objects)), page.next_cursor is not None)
                    for page in snapshot.ranges
                ],
                {
                    name: TraceView(
                        trace.version,
                        trace.length,
                        trace.first_offset if trace.records else None,
                        list(map(compute_digest, trace.records)),
                        trace.start_offset,
                    )
                    for name, trace in snapshot.traces.items()
                },
            )

        return self.record_call("read", address, read, send_read)

    def record_download(self, address: tuple[str, str], selection: tiermem.ObjectRead) -> Event:
        def download_object() -> ObjectView:
            file = io.BytesIO()
            description = self.client.group(*address).download(
                selection.name, file, offset=selection.offset, length=selection.length
            )
            return create_object_view(description, file.getvalue())

        return self.record_call("download", address, selection, download_object)

    def record_cli_get(self, binary: Path, address: tuple[str, str], name: str) -> None:
        start_time = time.monotonic()
        options = ["--endpoints", ",".join(self.endpoints), "--timeout", "2s"]
        command = [str(binary), "get", "/".join([*address, name]), *options]
        process = subprocess.run(command, capture_output=True, timeout=120)
        if process.returncode == 0:
            request, digest = tiermem.ObjectRead(name), compute_digest(process.stdout)
            event = Event("cli_get", *address, request, start_time, time.monotonic(), digest)
            self.events.append(event)

    def record_stat(self, address: tuple[str, str]) -> Event:
        return self.record_call("stat", address, None, self.client.group(*address).stat)

    def record_move(self, address: tuple[str, str], tier: tiermem.Tier) -> Event:
        group = self.client.group(*address)
        return self.record_call("move", address, tier, lambda: group.move(tier))

    def record_group_listing(self, namespace: str, prefix: str) -> Event:
        names = self.client.list_groups(namespace, prefix)
        return self.record_call("list_groups", (namespace, ""), prefix, lambda: list(names))

    def record_namespace_listing(self) -> Event:
        names = self.client.list_namespaces()
        return self.record_call("list_namespaces", ("", ""), None, lambda: list(names))

    def record_namespace_deletion(self, namespace: str) -> Event:
        return self.record_call(
            "delete_namespace",
            (namespace, ""),
            None,
            lambda: self.client.delete_namespace(namespace),
        )
