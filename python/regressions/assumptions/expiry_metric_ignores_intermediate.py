"""C3, O3: `certificate_expiry_time_seconds` warns before the certificate of a node stops working.

`tls.crt` has a certificate for 90 days, and an intermediate that expires after 30 s. The CA issuer of
cert-manager and `openssl x509 -req` issue such chains. With `--control`, the intermediate lasts a year.
"""

import os
import time
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from harness import BINARY, Cluster, run_checked, run_main

PEM = serialization.Encoding.PEM
ALERT_INTERVAL_S = 7 * 86400
INTERMEDIATE_LIFETIME_S = 30


def create_certificate(common_name, issuer, lifetime, extensions):
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name = x509.Name.from_rfc4514_string(f"CN={common_name}")
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (name, key)
    validity = now - timedelta(days=1), now + lifetime
    serial_number = x509.random_serial_number()
    builder = x509.CertificateBuilder(issuer_name, name, key.public_key(), serial_number, *validity)
    for extension in extensions:
        builder = builder.add_extension(extension, isinstance(extension, x509.BasicConstraints))
    return builder.sign(issuer_key, hashes.SHA256()), key


def write_credentials(directory, intermediate_lifetime):
    run_checked(BINARY, "init", "--credentials", directory)
    authority = [x509.BasicConstraints(ca=True, path_length=None)]
    root = create_certificate("root", None, timedelta(days=3650), authority)
    intermediate = create_certificate("intermediate", root, intermediate_lifetime, authority)
    names = [x509.DNSName("tiermem"), x509.IPAddress(ip_address("127.0.0.1"))]
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    extensions = [x509.SubjectAlternativeName(names), x509.ExtendedKeyUsage(usages)]
    leaf, key = create_certificate("tiermem", intermediate, timedelta(days=90), extensions)
    (directory / "ca.key").rename(directory / "cluster.key")
    (directory / "ca.pem").write_bytes(root[0].public_bytes(PEM))
    (directory / "tls.crt").write_bytes(leaf.public_bytes(PEM) + intermediate[0].public_bytes(PEM))
    key_format, encryption = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    (directory / "tls.key").write_bytes(key.private_bytes(PEM, key_format, encryption))
    (directory / "tls.key").chmod(0o600)


def reproduce_bug(is_control):
    with Cluster() as cluster:
        cluster.credentials = cluster.directory / "credentials"
        lifetime = timedelta(days=365) if is_control else timedelta(seconds=INTERMEDIATE_LIFETIME_S)
        write_credentials(cluster.credentials, lifetime)
        end_time = time.time() + INTERMEDIATE_LIFETIME_S + 2
        os.environ["TIERMEM_CREDENTIALS"] = str(cluster.credentials)
        cluster.start()
        cluster.run_checked_command("put", "user/group/object", "--value", "value")
        name = "tiermem_certificate_expiry_time_seconds"
        remaining_s = min(node.get_metrics()[name] for node in cluster.nodes) - time.time()
        has_warning = remaining_s < ALERT_INTERVAL_S or not cluster.is_healthy()
        print(
            f"the metric reports {remaining_s / 86400:.1f} days; alert or unhealthy: {has_warning}"
        )
        time.sleep(max(0, end_time - time.time()))
        result = cluster.run_command("get", "user/group/object", "--timeout", "5s")
        print("expected: the read succeeds, or TiermemCertificateExpiring has fired")
        print(
            f"actual: exit code {result.returncode}: {(result.stdout + result.stderr).strip()[:300]}"
        )
        return result.returncode != 0 and not has_warning


run_main(reproduce_bug)
