"""Schemathesis compares a node with its OpenAPI document."""

import subprocess
import sys
from pathlib import Path

from cluster import run_cluster

# A schema cannot state that a request ID is recent or that names are distinct.
CONFIGURATION = """
[checks.positive_data_acceptance]
expected-statuses = ["2xx", "304", "400", "404", "409", "410", "412", "416"]

[parameters]
"header.Tiermem-Tenant" = "default"
"header.Tiermem-Cluster-Identity" = "0"
"header.Tiermem-Admission-Timeout" = "60S"

# An event stream has no end.
[[operations]]
include-operation-id = "follow_trace"
enabled = false

[[operations]]
include-operation-id = "wait_for_change"
parameters = { timeout_us = 0 }
"""


def test_node_conforms_to_its_document(tmp_path: Path) -> None:
    (tmp_path / "schemathesis.toml").write_text(CONFIGURATION)
    # It deletes the namespaces that it lists, so it needs its own cluster.
    with run_cluster() as cluster:
        command = [str(Path(sys.executable).with_name("schemathesis")), "run"]
        command += [f"{cluster.http_endpoints[0]}/v1/openapi.json"]
        command += ["--max-examples", "8", "--seed", "1", "--request-timeout", "60"]
        command += ["--suppress-health-check", "too_slow"]
        assert subprocess.run(command, cwd=tmp_path, timeout=600).returncode == 0
