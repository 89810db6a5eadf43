"""`erase ADDRESS` with the token of a tenant is refused, but has deleted the data.

Promise: CL4 and A9 (a refused call has no effect), C2 (only an admin makes operator calls).

Trigger: `tiermem erase bela --recursive` in a shell that still has the token of a tenant.

Expected: the command succeeds, or the data remains.

With --control, an admin runs the command.
"""

from harness import launch_cluster, run_main


def run(is_control):
    with launch_cluster(has_credentials=True) as cluster:
        cluster.run_checked_command("tenant", "create", "acme")
        token = cluster.run_checked_command("token", "create", "acme").strip()
        cluster.run_checked_command("put", "bela/trip/state", "--value", "Lisbon", token=token)
        arguments = ["erase", "bela", "--recursive", "--tenant", "acme"]
        result = cluster.run_command(*arguments, token=None if is_control else token)
        is_deleted = cluster.run_command("get", "bela/trip/state", token=token).returncode != 0
        print("expected: a refusal leaves the data")
        print(
            f"actual:   exit code {result.returncode}, is_deleted={is_deleted}: {result.stderr[-150:]}"
        )
        return result.returncode != 0 and is_deleted


run_main(run)
