"""Runs clusters of real processes for the regression scripts, and injects faults into them.

The modules that need further packages or programs, such as `grpc_api`, are imported by name.
"""

from harness.cluster import Cluster, start_cluster
from harness.deployment import Deployment, start_deployment
from harness.files import find_files, read_decoded_bytes
from harness.launcher import launch_cluster
from harness.processes import BINARY, run_checked, select_binary
from harness.script import SetupError, run_main
from harness.servers import ArchiveService, Node, join_endpoints
from harness.waiting import poll_until, wait_until

__all__ = [
    "BINARY",
    "ArchiveService",
    "Cluster",
    "Deployment",
    "Node",
    "SetupError",
    "find_files",
    "join_endpoints",
    "launch_cluster",
    "poll_until",
    "read_decoded_bytes",
    "run_checked",
    "run_main",
    "select_binary",
    "start_cluster",
    "start_deployment",
    "wait_until",
]
