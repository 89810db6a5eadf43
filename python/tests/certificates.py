"""A certificate authority with an intermediate, as an operator has one."""

import secrets
from datetime import datetime, timedelta, timezone
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

PEM = serialization.Encoding.PEM
NODE_USAGES = (ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH)


def create_certificate(issuer: Any, extensions: list[Any], day_count: int = 30) -> Any:
    """Return a certificate and its key. `issuer` is such a pair, or `None` for a root."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(timezone.utc)
    name = x509.Name.from_rfc4514_string(f"CN={secrets.token_hex(8)}")
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (name, key)
    validity = now - timedelta(days=2), now + timedelta(days=day_count)
    builder = x509.CertificateBuilder(
        issuer_name, name, key.public_key(), x509.random_serial_number(), *validity
    )
    for extension in extensions:
        builder = builder.add_extension(extension, critical=False)
    return builder.sign(issuer_key, hashes.SHA256()), key


class CertificateAuthority:
    def __init__(self) -> None:
        extensions = [x509.BasicConstraints(ca=True, path_length=None)]
        root = create_certificate(None, extensions)
        self.intermediate = create_certificate(root, extensions)
        self.root_pem: bytes = root[0].public_bytes(PEM)

    def issue_files(
        self, name: str = "tiermem", day_count: int = 10, usages: Any = NODE_USAGES
    ) -> dict[str, bytes]:
        extensions = [
            x509.SubjectAlternativeName([x509.DNSName(name)]),
            x509.ExtendedKeyUsage(usages),
        ]
        certificate, key = create_certificate(self.intermediate, extensions, day_count)
        key_format = serialization.PrivateFormat.TraditionalOpenSSL
        return {
            "tls.crt": certificate.public_bytes(PEM) + self.intermediate[0].public_bytes(PEM),
            "tls.key": key.private_bytes(PEM, key_format, serialization.NoEncryption()),
        }
