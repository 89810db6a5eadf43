"""A set but empty TIERMEM_TOKEN selects the admin token, and the data of the tenant `default`.

Promise: C2, and docs/operations/security.md ("from the first of these sources that is set").

Trigger: `export TIERMEM_TOKEN=$(tiermem token create ...)` fails, here for a mistyped tenant, in a
shell that exports TIERMEM_CREDENTIALS as security.md says.

Expected: the following `rm` does not delete the namespace of another tenant.

With --control, the token is created.
"""

from harness import launch_cluster, run_main


def run(is_control):
    with launch_cluster(has_credentials=True) as cluster:
        cluster.run_checked_command("tenant", "create", "acme")
        cluster.run_checked_command("put", "bela/trip/state", "--value", "of tenant default")
        tenant = "acme" if is_control else "acmee"
        token = cluster.run_command("token", "create", tenant, "--namespace", "bela").stdout.strip()
        removal = cluster.run_command("rm", "bela", "--recursive", token=token)
        is_admin = cluster.run_command("token", "list", token=token).returncode == 0
        is_deleted = cluster.run_command("get", "bela/trip/state").returncode != 0
        print("expected: is_admin=False, and the namespace of the tenant default remains")
        print(
            f"actual:   is_admin={is_admin}, rm exited with {removal.returncode}, is_deleted={is_deleted}"
        )
        return is_admin or is_deleted


run_main(run)
