"""Promises S4 and X5: a new tenant inherits nothing, and `export` refuses a directory with an
export of another scope.

Trigger: an export of the tenant `acme` is killed. That tenant is deleted and created again. The
same command, as a periodic job runs it, then exports the new tenant, whose groups have the same
names, to the same directory.

Expected: the command refuses the directory, or the export has only the data of the new tenant.
With --control, the second export uses a new directory.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import BINARY, Cluster, run_main, start_deployment

GROUP_COUNT, PADDING = 300, bytes(100_000)


def create_tenant(cluster: Cluster, marker: bytes) -> None:
    cluster.run_checked_command("tenant", "create", "acme")
    client = tiermem.Client(
        cluster.endpoints, token=cluster.run_checked_command("token", "create", "acme").strip()
    )
    groups = [client.group("app", f"chat-{index}") for index in range(GROUP_COUNT)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda group: group.commit(puts={"state": marker + PADDING}), groups))


def check_resumed_export(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, directory = deployment.create_cluster(), deployment.directory / "export"
        create_tenant(cluster, b"OLD-TENANT")
        options = ["--tenant", "acme", "--concurrency", "1", "--endpoints", cluster.endpoints]
        process, path = (
            subprocess.Popen([BINARY, "export", str(directory), *options]),
            directory / "data-000.bin",
        )
        while process.poll() is None and not (
            path.exists() and path.stat().st_size > 20 * len(PADDING)
        ):
            pass
        process.kill()
        assert process.wait() != 0, "the kill missed the export"
        cluster.run_checked_command("tenant", "delete", "acme", "--recursive")
        create_tenant(cluster, b"NEW-TENANT")

        directory = deployment.directory / "second" if is_control else directory
        result = cluster.run_command("export", str(directory), *options)
        print(f"export: exit code {result.returncode}: {result.stderr.strip()}")
        data = b"".join(path.read_bytes() for path in directory.glob("data-*.bin"))
        actual = (data.count(b"NEW-TENANT"), data.count(b"OLD-TENANT"))
        print(
            f"expected values of the new and the old tenant: {(GROUP_COUNT, 0)}\nactual: {actual}"
        )
        return result.returncode == 0 and actual != (GROUP_COUNT, 0)


run_main(check_resumed_export)
