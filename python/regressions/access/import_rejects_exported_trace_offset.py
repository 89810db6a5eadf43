"""An export cannot be imported if a trace starts above 2^62, which valid commits can cause.

Promise: X5 and X6 (an export keeps offsets, and import verifies everything before it writes).
Trigger: a trace is created at the highest allowed initial offset, and its first record is trimmed.
`--control` creates it one offset lower.
Expected: the commit is refused, or the import succeeds.
"""

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, open_memory_stub, run_call
from harness.memory_limit import launch_limited_cluster


def show_bug(is_control):
    with launch_limited_cluster() as cluster:
        request = api.CommitRequest(
            namespace="n",
            group="g",
            appends=[api.Append(name="log", records=[b"a", b"b"])],
            initial_offsets={"log": 2**62 - is_control},
            trims=[api.Trim(name="log", keep_last=1)],
        )
        print("commit:", run_call(open_memory_stub(cluster, 0).Commit, request))
        export_directory = str(cluster.directory / "export")
        create_tenant(cluster, "copy")
        cluster.run_command("export", export_directory).check_returncode()
        result = cluster.run_command("import", export_directory, "--tenant", "copy")
        print(
            f"expected: exit code 0\nactual: exit code {result.returncode}: {result.stderr.strip()}"
        )
        return result.returncode != 0


run_main(show_bug)
