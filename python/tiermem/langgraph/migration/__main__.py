"""Copy the threads and store items of LangGraph from PostgreSQL or SQLite into tiermem.

The source is only read. Everything keeps its age and is verified after the copy. Repeat the command
to resume it, or to apply what has changed in the source since.
"""

from __future__ import annotations

import argparse
import functools
import sys
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer

from ..._adapter import split_list
from ..._client import Client
from ..._errors import QuotaExceededError
from ._ledger import RECOPY_INSTRUCTIONS, Ledger
from ._serde import VerbatimSerializer
from ._source import open_source
from ._store_items import import_items, list_unrecorded_items, plan_item_deletions
from ._threads import import_thread, list_unrecorded_threads, plan_thread_deletions

_NAMES_PER_REPORT = 1000


def _parse_arguments(words: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m tiermem.langgraph.migration", description=__doc__)
    parser.add_argument("source", help="a postgresql:// URL, or the path of a SQLite file")
    parser.add_argument("--endpoints", help="default: TIERMEM_ENDPOINTS, or else 127.0.0.1:7400")
    for option, default in [("--namespace", "langgraph"), ("--store-namespace", "langgraph-store")]:
        parser.add_argument(option, default=default, help="default: %(default)s")
    parser.add_argument(
        "--encrypted", action="store_true", help="the threads are encrypted with LANGGRAPH_AES_KEY"
    )
    parser.add_argument("--jobs", type=int, default=8, help="concurrent copies; default: 8")
    parser.add_argument("--timeout", type=float, default=30, help="of a call; default: 30 seconds")
    arguments = parser.parse_args(words)
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}, but must be positive")
    if arguments.namespace == arguments.store_namespace:
        parser.error("--namespace and --store-namespace must differ")
    return arguments


def _run_tasks(kind: str, action: str, tasks: Mapping[str, Callable[[], bool]], jobs: int) -> int:
    """Report the progress and each failure, and return the count of failures."""

    def try_import(name: str) -> str:
        try:
            return action if tasks[name]() else "unchanged"
        except Exception as error:  # One unreadable thread must not stop the others.
            print(f"error: {kind} {name!r}: {type(error).__name__}: {error}", file=sys.stderr)
            return "failed"

    names, counts = list(tasks), Counter({action: 0, "unchanged": 0, "failed": 0})
    with ThreadPoolExecutor(jobs) as executor:
        for batch in split_list(names, _NAMES_PER_REPORT):
            counts.update(executor.map(try_import, batch))
            print(f"{kind}s: {counts.total()} of {len(names)} done", file=sys.stderr)
    print(f"{kind}s: " + ", ".join(f"{count} {outcome}" for outcome, count in counts.items()))
    return counts["failed"]


def _run_replacements(kind: str, ledger: Ledger, jobs: int) -> int:
    """Link the runs, run `ledger.deferred` if the link is stored, and return the failure count."""
    try:
        ledger.link_runs()
    except QuotaExceededError as error:  # The deletions that follow need no quota.
        subjects = [f"the ledger of {ledger.namespace!r}"]
        subjects += [f"{kind} {name!r}" for name in ledger.deferred]
        for subject in subjects:
            print(f"error: {subject}: {type(error).__name__}: {error}", file=sys.stderr)
        return len(subjects)
    return _run_tasks(kind, "replaced", ledger.deferred, jobs) if ledger.deferred else 0


def _report_unrecorded(kind: str, descriptions: Mapping[str, str], is_failure: bool) -> int:
    """Name the data that the source may have deleted, and return the count of failures."""
    for name, description in descriptions.items():
        print(
            f"{'error' if is_failure else 'warning'}: {kind} {name!r}: the source lacks "
            f"{description}; delete in tiermem what is obsolete",
            file=sys.stderr,
        )
    return len(descriptions) if is_failure else 0


def _run_migration(arguments: argparse.Namespace) -> int:
    serde: SerializerProtocol = VerbatimSerializer()
    if arguments.encrypted:
        serde = EncryptedSerializer.from_pycryptodome_aes(serde)
    with (
        open_source(arguments.source, serde) as source,
        Client(arguments.endpoints, arguments.timeout) as client,
    ):
        if not source.list_columns("checkpoints") and not source.list_columns("store"):
            raise LookupError("the source has neither a table 'checkpoints' nor a table 'store'")
        # An unreachable cluster or a wrong token fails here, and not once for each thread.
        client.get_overrides(arguments.namespace)
        failure_count = 0
        reported: list[Ledger] = []
        for kind, namespace, column, import_one, plan_deletions, list_unrecorded in [
            (
                "thread",
                arguments.namespace,
                ("checkpoints", "thread_id"),
                import_thread,
                plan_thread_deletions,
                list_unrecorded_threads,
            ),
            (
                "store namespace",
                arguments.store_namespace,
                ("store", "prefix"),
                import_items,
                plan_item_deletions,
                list_unrecorded_items,
            ),
        ]:
            ledger = Ledger(client, namespace, source.location)
            if ledger.override_namespace_ttl() and client.get_overrides(namespace).ttl:
                print(
                    f"warning: namespace {namespace!r} has a TTL, and the copies that it has "
                    f"deleted stay deleted; if they are needed, {RECOPY_INSTRUCTIONS}",
                    file=sys.stderr,
                )
            ledger.detect_restore()
            names = source.list_distinct_values(*column)
            copies = {name: functools.partial(import_one, source, ledger, name) for name in names}
            failure_count += _run_tasks(kind, "copied", copies, arguments.jobs)
            failure_count += _run_replacements(kind, ledger, arguments.jobs)
            if ledger.absent_copy_names:
                print(
                    f"warning: {len(ledger.absent_copy_names)} copies in namespace {namespace!r} "
                    "were deleted by the application, a TTL, or `shard repair --accept-data-loss` "
                    "below cluster version 6, and stay deleted; if they are "
                    f"needed, {RECOPY_INSTRUCTIONS}",
                    file=sys.stderr,
                )
            if deletions := plan_deletions(source, ledger):
                failure_count += _run_tasks(kind, "deleted", deletions, arguments.jobs)
            unrecorded = list_unrecorded(source, ledger)
            if is_failure := ledger.read_unrecorded_state() == "found":
                reported.append(ledger)
            failure_count += _report_unrecorded(kind, unrecorded, is_failure)
        for ledger in reported:
            ledger.mark_unrecorded_as_reported()
        return failure_count


def main(words: Sequence[str] | None = None) -> int:
    """Run the command, and return its exit code."""
    arguments = _parse_arguments(words)
    try:
        return int(_run_migration(arguments) > 0)
    except ImportError as error:
        print(f"error: {error}; install the backend's package of LangGraph", file=sys.stderr)
    except Exception as error:  # Each database driver has its own classes.
        print(f"error: {error}", file=sys.stderr)
    return 1


if __name__ == "__main__":
    sys.exit(main())
