"""Promise X6: an import that exits with 0 leaves no group incomplete. Promise B3: a trace has no
gaps.

Trigger: an import is killed inside a large group. The operator exports the unchanged source again,
for example because the first directory was on a failed machine, and imports that export.

Expected: the import completes the group, or names it and exits with 1.
With --control, the second import uses the first export.
"""

import subprocess

import tiermem
from harness import BINARY, run_main, start_deployment

RECORD_COUNT, BATCH_LENGTH = 200_000, 10_000


def get_trace_length(group: tiermem.Group) -> int:
    trace = group.read(traces={"log": 1}).traces.get("log")
    return trace.length if trace else 0


def check_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for _ in range(RECORD_COUNT // BATCH_LENGTH):
            client.group("source", "chat").commit(appends={"log": [bytes(100)] * BATCH_LENGTH})
        first, second = (str(deployment.directory / name) for name in ("first", "second"))
        cluster.run_checked_command("export", first, "--namespace", "source")
        target = client.group("target", "chat")
        process = subprocess.Popen(
            [BINARY, "import", first, "--namespace", "target", "--endpoints", cluster.endpoints]
        )
        while target.stat().version == 0 and process.poll() is None:
            pass
        process.kill()
        process.wait()
        assert 0 < get_trace_length(target) < RECORD_COUNT, "the kill missed the import"

        cluster.run_checked_command("export", second, "--namespace", "source")
        result = cluster.run_command(
            "import", first if is_control else second, "--namespace", "target"
        )
        actual = get_trace_length(target)
        print(f"import: exit code {result.returncode}: {result.stderr.strip()}")
        print(f"expected: {RECORD_COUNT} records, or exit code 1\nactual:   {actual} records")
        return result.returncode == 0 and actual != RECORD_COUNT


run_main(check_import)
