"""The operator commands and the clients of a cluster with credentials."""

import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

import tiermem


@dataclass
class SecureCluster:
    endpoints: str
    directory: Path

    def run_command(self, *arguments: str) -> str:
        command = [os.environ["TIERMEM_BINARY"], *arguments, "--credentials", str(self.directory)]
        command += ["--endpoints", self.endpoints, "--timeout", "60"]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    def create_tenant(self, name: str, *options: str) -> str:
        self.run_command("tenant", "create", name, *options)
        return self.run_command("token", "create", name)

    def connect(self, token: str | None) -> tiermem.Client:
        return tiermem.Client(self.endpoints, 60, token, self.directory / "ca.pem")
