"""Certificates from the CA of an operator, and their replacement without a restart."""

import os
import re
import socket
import ssl
import subprocess
import time
from pathlib import Path
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

import pytest
from certificates import NODE_USAGES, CertificateAuthority
from cluster import find_base_port, run_cluster, wait_until
from secure_cluster import SecureCluster

OLD_CA, NEW_CA = CertificateAuthority(), CertificateAuthority()


def write_files(directory: Path, files: dict[str, bytes]) -> None:
    for name, content in files.items():
        (directory / name).touch(0o600)
        (directory / name).write_bytes(content)


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    directory = tmp_path / "credentials"
    SecureCluster("127.0.0.1:1", directory).run_command("init")
    (directory / "ca.key").rename(directory / "cluster.key")
    write_files(directory, {"ca.pem": OLD_CA.root_pem} | OLD_CA.issue_files())
    return directory


def create_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=(OLD_CA.root_pem + NEW_CA.root_pem).decode())
    context.check_hostname = False
    return context


def is_accepted_as_peer(endpoint: str, files: dict[str, bytes], directory: Path) -> bool:
    write_files(directory, files)
    context, (host, port) = create_context(), endpoint.split(":")
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    with context.wrap_socket(socket.create_connection((host, int(port) + 1), 60)) as connection:
        # In TLS 1.3, the server reports its decision after the handshake of the client has ended.
        socket.socket.shutdown(connection, socket.SHUT_WR)
        try:
            connection.recv(1)
        except OSError as error:
            return "ALERT" not in str(error)
        return True


def test_ca_is_replaced_without_a_restart(directory: Path, tmp_path: Path) -> None:
    token = (directory / "admin.token").read_text().strip()
    opener = build_opener(ProxyHandler({}), HTTPSHandler(context=create_context()))
    with run_cluster(arguments=["--credentials", str(directory)]) as cluster:

        def list_remaining_days() -> set[int]:
            headers = {"Authorization": f"Bearer {token}"}
            requests = [Request(f"{url}/metrics", None, headers) for url in cluster.http_endpoints]
            text = "".join(opener.open(request, timeout=60).read().decode() for request in requests)
            times = re.findall(r"^tiermem_certificate_expiry_time_seconds (\d+)", text, re.M)
            return {round((int(expiry_time) - time.time()) / 86400) for expiry_time in times}

        def is_accepted(files: dict[str, bytes]) -> bool:
            return is_accepted_as_peer(cluster.endpoints.split(",")[0], files, tmp_path)

        def has_logged_mismatch() -> bool:
            assert list_remaining_days() == {10}
            logs = cluster.directory.glob("data/**/node-*.log")
            return any("is not a usable key" in path.read_text() for path in logs)

        # It has read the old CA, and connects only after the replacement.
        client = SecureCluster(cluster.endpoints, directory).connect(token)
        assert is_accepted(OLD_CA.issue_files())
        assert not is_accepted(OLD_CA.issue_files("another-service"))
        assert not is_accepted(NEW_CA.issue_files())

        new_files = NEW_CA.issue_files(day_count=20)
        write_files(directory, {"tls.crt": new_files["tls.crt"]})
        wait_until(has_logged_mismatch)
        write_files(directory, {"ca.pem": OLD_CA.root_pem + NEW_CA.root_pem} | new_files)
        wait_until(lambda: list_remaining_days() == {20})
        write_files(directory, {"ca.pem": NEW_CA.root_pem})
        wait_until(lambda: not is_accepted(OLD_CA.issue_files()))
        assert is_accepted(NEW_CA.issue_files())

        group = client.group("bela", "trip")
        group.commit(puts={"state": b"Lisbon"})
        group.move("archive")
        assert group.get("state") == b"Lisbon"
        secure = SecureCluster(cluster.endpoints, directory)
        wait_until(lambda: '"healthy": true' in secure.run_command("status", "--json"))


@pytest.mark.parametrize(
    ("files", "expected"),
    [
        (OLD_CA.issue_files("another-service"), 'not valid for name "tiermem"'),
        (OLD_CA.issue_files(day_count=-1), "expired"),
        (OLD_CA.issue_files(usages=NODE_USAGES[:1]), "client authentication"),
        (NEW_CA.issue_files(), "UnknownIssuer"),
        ({"tls.key": OLD_CA.issue_files()["tls.key"]}, "is not a usable key of"),
        ({"tls.crt": b"text"}, "does not hold a certificate"),
        ({"cluster.key": b"password\n"}, "at least 32"),
    ],
)
def test_unusable_files_are_refused(
    directory: Path, tmp_path: Path, files: dict[str, bytes], expected: str
) -> None:
    write_files(directory, files)
    command = [os.environ["TIERMEM_BINARY"], "node", "run", "--name=a", f"--data-dir={tmp_path}/a"]
    command += [f"--listen=127.0.0.1:{find_base_port()}", f"--credentials={directory}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert expected in result.stderr
