"""Creates tenants."""

from harness import Cluster


def create_tenant(cluster: Cluster, name: str, **quotas: object) -> str:
    """Creates the tenant `name`, and returns a token of it."""
    options = [f"--{key.replace('_', '-')}={value}" for key, value in quotas.items()]
    if name != "default":
        cluster.run_command("tenant", "create", name, "--timeout=60s", *options).check_returncode()
    result = cluster.run_command("token", "create", name, "--timeout=60s")
    result.check_returncode()
    return result.stdout.strip()
