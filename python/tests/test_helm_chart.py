"""Lints the Helm chart, and runs its rendered commands and probes as local processes."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
import yaml
from certificates import CertificateAuthority
from cluster import REPOSITORY, run_command, wait_until
from http_client import send_request
from local_pods import HOST_ADDRESS, ISOLATION_COMMAND, LocalPods, run_probe

pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="helm is not on PATH")

CHART = str(REPOSITORY / "deploy/helm/tiermem")
REQUIRED_VALUES = "image.repository=tiermem,credentialsSecret=credentials,archive.url=s3://tiermem"
SERVER_NAME = "memory.example.test"


def run_helm(*arguments: str) -> "subprocess.CompletedProcess[str]":
    command = ["helm", arguments[0], f"--set={REQUIRED_VALUES}", *arguments[1:]]
    return subprocess.run(command, capture_output=True, text=True)


def test_chart_passes_the_linter() -> None:
    result = run_helm("lint", "--strict", CHART)
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("value", ["replicas=4", "credentialsSecret=", "archive.url=bucket"])
def test_invalid_value_is_refused(value: str) -> None:
    result = run_helm("template", CHART, f"--set={value}")
    assert result.returncode == 1
    assert value.split("=")[0].split(".")[-1] in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("issuer", ["cluster", "operator"])
def test_rendered_pods_form_a_cluster(issuer: str, tmp_path: Path) -> None:
    command = [*ISOLATION_COMMAND, sys.executable, __file__, issuer, str(tmp_path)]
    subprocess.run(command, check=True, timeout=600)


def render_manifests(values: list[str]) -> dict[str, Any]:
    result = run_helm("template", "memory", CHART, "--namespace=agents", "--set", ",".join(values))
    assert result.returncode == 0, result.stderr
    return {manifest["kind"]: manifest for manifest in yaml.safe_load_all(result.stdout)}


def run_release(issuer: str, directory: Path) -> None:
    """Install the chart, write data, replace pods, and read the data."""
    credentials = directory / "credentials"
    run_command("init", "--credentials", credentials)
    secret = {path.name: path.read_bytes() for path in credentials.iterdir()}
    archive_secret = {
        "AWS_ACCESS_KEY_ID": b"tiermem",
        "AWS_SECRET_ACCESS_KEY": secret["archive.credentials"].split()[-1],
        "AWS_CA_BUNDLE": b"/etc/archive.pem",
    }
    objects = {"credentials": secret, "archive": archive_secret}
    values = [f"archive.endpoint=https://{HOST_ADDRESS}:7403", "archive.secret=archive"]
    values += ["replicas=6", "resources.limits.memory=4Gi", "config.cluster.max_moves_per_node=8"]
    values.append("config.archive.durable=true")
    os.environ["TIERMEM_CREDENTIALS"] = str(credentials)
    archive_environment = dict(os.environ)
    if issuer == "operator":
        authority = CertificateAuthority()
        objects["tls"] = authority.issue_files(SERVER_NAME) | {"ca.crt": authority.root_pem}
        values += ["tls.secret=tls", f"tls.serverName={SERVER_NAME}"]
        (directory / "ca.crt").write_bytes(authority.root_pem)
        os.environ["TIERMEM_CA_CERTIFICATE"] = str(directory / "ca.crt")
        os.environ["TIERMEM_SERVER_NAME"] = SERVER_NAME
    manifests = render_manifests(values)
    objects["memory"] = {
        name: text.encode() for name, text in manifests["ConfigMap"]["data"].items()
    }
    pods = LocalPods(directory, objects)
    Path("/etc/archive.pem").write_bytes(secret["ca.pem"])
    archive_command = ["/run/tiermem", "archive", "run", f"--listen={HOST_ADDRESS}:7403"]
    subprocess.Popen([*archive_command, f"--data-dir={directory}/s3"], env=archive_environment)

    stateful_set = manifests["StatefulSet"]["spec"]
    spec = stateful_set["template"]["spec"]
    domain = f"{stateful_set['serviceName']}.agents.svc"
    zones = {f"memory-{i}.{domain}": f"zone-{i % 3}" for i in range(stateful_set["replicas"])}

    def wait_for_probes(probe_name: str) -> None:
        wait_until(lambda: all(run_probe(spec, host, probe_name) for host in zones))

    def start_init_job() -> "subprocess.Popen[bytes]":
        return pods.start_pod(manifests["Job"]["spec"]["template"]["spec"], "init")

    # The job starts before the names of the nodes resolve, and one pod long before the others.
    job, first_host = start_init_job(), next(iter(zones))
    nodes = {first_host: pods.start_pod(spec, first_host, zones[first_host])}
    wait_until(lambda: run_probe(spec, first_host, "startupProbe"))
    assert run_probe(spec, first_host, "livenessProbe")
    assert not run_probe(spec, first_host, "readinessProbe")
    nodes |= {host: pods.start_pod(spec, host, zones[host]) for host in zones if host not in nodes}
    wait_for_probes("readinessProbe")
    jobs = [job, start_init_job()]
    assert jobs[0].communicate() == jobs[1].communicate()
    assert [job.returncode for job in jobs] == [0, 0]

    service = "memory.agents.svc"
    os.environ["TIERMEM_ENDPOINTS"] = f"{service}:7400"
    pods.register_name(service, pods.addresses[first_host])
    run_command("put", "bela/trip/state", "--value=Lisbon", "--timeout=60")
    run_command("move", "bela/trip", "archive", "--timeout=60")
    # From now on, the Secrets have the default mode of Kubernetes.
    del spec["volumes"][1]["projected"]["defaultMode"]
    for host, node in nodes.items():
        node.terminate()
        assert node.wait(spec["terminationGracePeriodSeconds"]) == 0
        nodes[host] = pods.start_pod(spec, host, zones[host])
        wait_for_probes("readinessProbe")

    pods.register_name(service, pods.addresses[first_host])
    assert run_command("get", "bela/trip/state", "--timeout=60") == "Lisbon"
    wait_until(lambda: json.loads(run_command("status", "--json", "--timeout=60"))["healthy"])
    statuses = json.loads(run_command("status", "--json", "--timeout=60"))["nodes"]
    assert sorted(status["zone"] for status in statuses) == sorted(zones.values())
    assert {status["dram_capacity_bytes"] for status in statuses} == {512 << 20}
    if issuer == "cluster":
        url = f"https://{service}:7402/health/ready"
        assert send_request("GET", url, None, {}, credentials / "ca.pem").status == 200


if __name__ == "__main__":
    run_release(sys.argv[1], Path(sys.argv[2]))
