"""Fixtures that run a real cluster from the binary that `TIERMEM_BINARY` names."""

import os
import uuid
from collections.abc import Iterator

import pytest
from cluster import Cluster, run_cluster
from cluster_time import refuse_object_ttls
from secure_cluster import SecureCluster

import tiermem

# The frameworks send no traces, also from the processes that tests start.
os.environ["OPENAI_AGENTS_DISABLE_TRACING"] = "true"
for prefix in ("LANGSMITH", "LANGCHAIN"):
    os.environ[f"{prefix}_TRACING"] = os.environ[f"{prefix}_TRACING_V2"] = "false"


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    """The cluster of all tests that inject no fault."""
    with run_cluster() as running:
        yield running


@pytest.fixture(scope="module")
def secure(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecureCluster]:
    directory = tmp_path_factory.mktemp("credentials")
    SecureCluster("127.0.0.1:1", directory).run_command("init")
    with run_cluster(arguments=["--credentials", str(directory)]) as cluster:
        yield SecureCluster(cluster.endpoints, directory, cluster)


@pytest.fixture
def client(cluster: Cluster) -> Iterator[tiermem.Client]:
    with tiermem.Client(cluster.endpoints, timeout=60) as client:
        yield client


@pytest.fixture
def without_object_ttls() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        refuse_object_ttls(patch)
        yield


@pytest.fixture
def namespace() -> str:
    return f"test-{uuid.uuid4().hex}"


@pytest.fixture
def group(client: tiermem.Client, namespace: str) -> tiermem.Group:
    return client.group(namespace, "group")
