"""The operator commands and the clients of a cluster with credentials."""

from dataclasses import dataclass
from pathlib import Path

from cluster import run_command

import tiermem


@dataclass
class SecureCluster:
    endpoints: str
    directory: Path

    def run_command(self, *arguments: str) -> str:
        connection = ["--credentials", self.directory, "--endpoints", self.endpoints]
        return run_command(*arguments, *connection, "--timeout", 60)

    def create_tenant(self, name: str, *options: str) -> str:
        self.run_command("tenant", "create", name, *options)
        return self.run_command("token", "create", name)

    def connect(self, token: str | None) -> tiermem.Client:
        return tiermem.Client(self.endpoints, 60, token, self.directory / "ca.pem")
