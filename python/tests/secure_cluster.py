"""The operator commands and the clients of a cluster with credentials."""

from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, run_command
from http_client import Response, send_request

import tiermem


@dataclass
class SecureCluster:
    endpoints: str
    directory: Path
    cluster: Cluster | None = None

    def run_command(self, *arguments: str) -> str:
        connection = ["--credentials", self.directory, "--endpoints", self.endpoints]
        return run_command(*arguments, *connection, "--timeout", 60)

    def create_tenant(self, name: str, *options: str) -> str:
        self.run_command("tenant", "create", name, *options)
        return self.run_command("token", "create", name)

    def connect(self, token: str | None) -> tiermem.Client:
        return tiermem.Client(self.endpoints, 60, token, self.directory / "ca.pem")

    def send_request(
        self, token: str | None, method: str, path: str, body: object = None
    ) -> Response:
        assert self.cluster
        url = self.cluster.http_endpoints[0] + path
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        return send_request(method, url, body, headers, self.directory / "ca.pem")
