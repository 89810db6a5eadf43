"""Records Python clients on a real cluster under faults, and checks the record.

    pip install ./python && cargo build && python python/checks/run.py

The seed fixes the operations and the faults, but not their timing. A failed run keeps its output
directory, with the record and the logs. The scenario disk-full mounts a tmpfs, which needs root.
"""

import argparse
import contextlib
import multiprocessing
import shutil
import sys
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

from checker import check_history
from faults import FaultInjector
from history import Read, load_events, save_events
from mutations import check_mutations
from processes import Cluster, LivenessError
from recorder import Recorder
from workload import CLIENT_ROLES, TENANT, TRACE_NAMES, Signals, run_client

from tiermem import Client, RangeRead

SCENARIOS = ["crash", "loss", "corruption", "membership", "elastic", "tier-full", "disk-full"]


def inject_faults(injector: FaultInjector, round_count: int) -> None:
    cluster, faults = injector.cluster, injector.get_faults()
    for _ in range(round_count):
        for inject_fault in injector.random.sample(faults, len(faults)):
            time.sleep(2)
            start_time = time.monotonic()
            print(f"{start_time:.3f} {inject_fault.__name__}", flush=True)
            inject_fault()
            cluster.wait_until_healthy()
            if exited := [node.name for node in cluster.nodes if not node.is_running()]:
                raise LivenessError(f"the status is healthy, but {exited} exited")


def read_final_state(recorder: Recorder, addresses: set[tuple[str, str]]) -> None:
    read = Read(ranges=[(RangeRead(), None)], traces=dict.fromkeys(TRACE_NAMES))
    for address in sorted(addresses):
        if (event := recorder.record_read(address, read, touch=False)).error:
            raise LivenessError(f"the final read of {address} failed: {event.message}")
    namespaces = sorted({namespace for namespace, _ in addresses})
    expected = {name for name in namespaces if recorder.record_group_listing(name, "").result}
    actual = recorder.record_namespace_listing().result
    if actual is None or set(actual) != expected:
        raise LivenessError(f"list_namespaces returned {actual}, expected {sorted(expected)}")


def record_run(arguments: argparse.Namespace, scenario: str, output_directory: Path) -> None:
    context = multiprocessing.get_context("spawn")
    signals = Signals(traffic=context.Event(), stop=context.Event())
    signals.traffic.set()
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(
            cleanup,
            arguments.binary.resolve(),
            output_directory,
            # Each round of membership faults removes three nodes.
            arguments.nodes + (3 * arguments.rounds if scenario == "membership" else 0),
            nvme_capacity="64 MiB" if scenario == "tier-full" else "2 GiB",
            filesystem_size="1g" if scenario == "disk-full" else None,
        )
        cluster.wait_until_healthy()
        tokens = {"": None, TENANT: cluster.create_tenant(TENANT)}
        recorders = {
            tenant: Recorder(cluster.endpoints, Client(cluster.endpoints, 60, token))
            for tenant, token in tokens.items()
        }
        clients = []
        for index, role in enumerate(CLIENT_ROLES):
            seed, path = f"{arguments.seed}-{index}", output_directory / f"client-{index}.events"
            target = (cluster.endpoints, cluster.binary, path, signals)
            parameters = (role, tokens[role.tenant], seed, *target)
            clients.append(context.Process(target=run_client, args=parameters))
            clients[-1].start()
            cleanup.callback(clients[-1].kill)
        injector = FaultInjector(cluster, recorders[""], signals, scenario, arguments.seed)
        inject_faults(injector, arguments.rounds)
        signals.stop.set()
        for client in clients:
            client.join(300)
            if client.exitcode != 0:
                raise LivenessError(f"a client ended with exitcode={client.exitcode}")
        recorders[""].resolve_commits()
        events = load_events(output_directory) + recorders[""].events
        try:
            for tenant, recorder in recorders.items():
                own_events = [item for item in events if item.group and item.tenant == tenant]
                read_final_state(recorder, {(item.namespace, item.group) for item in own_events})
        finally:
            final_events = (
                replace(event, tenant=tenant)
                for tenant, recorder in recorders.items()
                for event in recorder.events
            )
            save_events(output_directory / "final.events", final_events)


def run_scenario(arguments: argparse.Namespace, scenario: str) -> bool:
    output_directory = Path(tempfile.mkdtemp(prefix=f"tiermem-check-{scenario}-")).resolve()
    print(f"{scenario}: seed={arguments.seed} output_directory={output_directory}", flush=True)
    violations = []
    try:
        record_run(arguments, scenario, output_directory)
    except LivenessError as error:
        violations.append(str(error))
    if (output_directory / "final.events").exists():
        events = load_events(output_directory)
        violations += check_history(events)
        outcomes = Counter(f"{event.operation}:{event.error or 'ok'}" for event in events)
        outcomes["resolved by request ID"] = sum(
            event.operation == "commit" and event.unknown_count > 0 for event in events
        )
        outcomes["overloaded"] = sum("is overloaded" in event.message for event in events)
        outcomes["repeated"] = sum(event.repeated_result is not None for event in events)
        print(f"{len(events)} calls: {dict(sorted(outcomes.items()))}")
        if not violations:
            mutation_count, violations = check_mutations(events)
            print(
                f"{mutation_count - len(violations)} of {mutation_count} mutated records rejected"
            )
    for violation in violations[:20]:
        print(f"VIOLATION {violation}")
    print(f"{scenario}: {len(violations)} violations", flush=True)
    if not violations:
        shutil.rmtree(output_directory)
    return not violations


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    default_binary = Path(__file__).parents[2] / "target/debug/tiermem"
    parser.add_argument("--binary", type=Path, default=default_binary)
    parser.add_argument("--scenario", choices=SCENARIOS, nargs="+", default=SCENARIOS[:-1])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="how often each fault is injected")
    parser.add_argument("--nodes", type=int, default=5)
    arguments = parser.parse_args()
    results = [run_scenario(arguments, scenario) for scenario in arguments.scenario]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
