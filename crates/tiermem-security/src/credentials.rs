//! The credentials directory of a cluster.
//!
//! `ca.key` is the root secret of the servers. Each process issues its own certificate from it and
//! derives the other server secrets, so a copy of the directory works on any host.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use ring::hmac;

use crate::client::read_certificate;
use crate::{ClientCredentials, Identity, SERVER_NAME, Secret, SecurityError, Token};

pub(crate) const CA_CERTIFICATE_FILE: &str = "ca.pem";
pub(crate) const ADMIN_TOKEN_FILE: &str = "admin.token";
const CA_KEY_FILE: &str = "ca.key";
/// For stock S3 clients, in the format of `AWS_SHARED_CREDENTIALS_FILE`. No server reads it.
const ARCHIVE_KEYS_FILE: &str = "archive.credentials";
const CA_NAME: &str = "tiermem cluster CA";

/// What a node or the archive service needs to listen beyond loopback.
#[derive(Clone, Debug)]
pub struct Credentials {
    ca_certificate: String,
    ca_key: Secret,
    admin_token: Option<Token>,
}

impl Credentials {
    /// Whether `directory` holds any credentials file.
    pub fn exist_in(directory: &Path) -> bool {
        let names = [CA_KEY_FILE, CA_CERTIFICATE_FILE, ADMIN_TOKEN_FILE, ARCHIVE_KEYS_FILE];
        names.iter().any(|name| directory.join(name).exists())
    }

    /// Writes new credentials to `directory`, with mode 0600. It never replaces a file.
    pub fn generate(directory: &Path) -> Result<Self, SecurityError> {
        if Self::exist_in(directory) {
            return Err(SecurityError::invalid(directory.display(), "already holds credentials"));
        }
        let key = KeyPair::generate()?;
        let admin_token = Token::new(None, 0, &Secret::generate());
        let credentials = Self {
            ca_certificate: describe_ca().self_signed(&key)?.pem(),
            ca_key: key.serialize_pem().into(),
            admin_token: Some(admin_token.clone()),
        };
        let (key_id, secret) = credentials.derive_archive_keys();
        let archive_keys = format!(
            "[default]\naws_access_key_id = {key_id}\naws_secret_access_key = {}\n",
            secret.expose()
        );
        let files = [
            (CA_KEY_FILE, key.serialize_pem()),
            (CA_CERTIFICATE_FILE, credentials.ca_certificate.clone()),
            (ADMIN_TOKEN_FILE, format!("{}\n", admin_token.expose())),
            (ARCHIVE_KEYS_FILE, archive_keys),
        ];
        let write_files = || {
            tiermem_proto::durable_fs::create_directory(directory, 0o700)?;
            for (name, content) in files {
                let path = directory.join(name);
                let mut file =
                    OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
                file.write_all(content.as_bytes())?;
                file.sync_all()?;
            }
            File::open(directory)?.sync_all()
        };
        write_files().map_err(|cause| create_io_error(directory, cause))?;
        Ok(credentials)
    }

    /// Reads `directory`. `admin.token` may be absent. Secrets that all users can read are refused.
    pub fn load(directory: &Path) -> Result<Self, SecurityError> {
        let key_path = directory.join(CA_KEY_FILE);
        let key = KeyPair::from_pem(&read_private_file(&key_path)?).map_err(|_| {
            SecurityError::invalid(key_path.display(), "does not hold a private key in PEM format")
        })?;
        let token_path = directory.join(ADMIN_TOKEN_FILE);
        let read_token = || Token::parse(&read_private_file(&token_path)?, token_path.display());
        let credentials = Self {
            ca_certificate: read_certificate(&directory.join(CA_CERTIFICATE_FILE))?,
            ca_key: key.serialize_pem().into(),
            admin_token: token_path.exists().then(read_token).transpose()?,
        };
        credentials.issue_identity(([127, 0, 0, 1], 0).into(), None)?.verify().map_err(
            |error| {
                let problem = format!("is not the key of {CA_CERTIFICATE_FILE}: {error}");
                SecurityError::invalid(key_path.display(), problem)
            },
        )?;
        Ok(credentials)
    }

    /// The certificate of the CA, in PEM format.
    pub fn get_ca_certificate(&self) -> &str {
        &self.ca_certificate
    }

    /// The content of `admin.token`.
    pub fn get_admin_token(&self) -> Option<&Token> {
        self.admin_token.as_ref()
    }

    /// The token with which one node calls the gRPC API of another.
    pub fn derive_node_token(&self) -> Token {
        Token::new(None, 0, &self.derive_secret("node token"))
    }

    /// What a node uses as a client of other nodes.
    pub fn derive_node_client_credentials(&self) -> ClientCredentials {
        let ca_certificate = Some(self.ca_certificate.clone());
        ClientCredentials { token: Some(self.derive_node_token()), ca_certificate }
    }

    /// What a launcher uses as a client: `admin.token`, or the node token if that file is absent.
    pub fn derive_admin_client_credentials(&self) -> ClientCredentials {
        let node = self.derive_node_client_credentials();
        ClientCredentials { token: self.admin_token.clone().or(node.token), ..node }
    }

    /// The access key ID and the secret access key of the bundled archive service.
    pub fn derive_archive_keys(&self) -> (&'static str, Secret) {
        ("tiermem", self.derive_secret("archive secret access key"))
    }

    fn derive_secret(&self, purpose: &str) -> Secret {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.ca_key.expose().as_bytes());
        hex::encode(hmac::sign(&key, purpose.as_bytes())).into()
    }

    /// Issues a certificate for [`SERVER_NAME`], loopback, `listen_address` and `advertise_host`.
    /// Its key exists only in memory.
    pub fn issue_identity(
        &self,
        listen_address: SocketAddr,
        advertise_host: Option<&str>,
    ) -> Result<Identity, SecurityError> {
        let listen_host = listen_address.ip().to_string();
        let names = [SERVER_NAME, "localhost", "127.0.0.1", "::1", &listen_host]
            .into_iter()
            .chain(advertise_host);
        let names: Vec<_> = names.map(|name| name.trim_matches(['[', ']']).to_owned()).collect();
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name = create_name(SERVER_NAME);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let issuer = Issuer::new(describe_ca(), KeyPair::from_pem(self.ca_key.expose())?);
        let key = KeyPair::generate()?;
        Ok(Identity {
            certificate: parameters.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem().into(),
            ca_certificate: self.ca_certificate.clone(),
        })
    }
}

/// Refuses a listener beyond loopback that has no credentials.
pub fn check_listen_address(
    address: SocketAddr,
    credentials: Option<&Credentials>,
) -> Result<(), SecurityError> {
    match credentials.is_some() || address.ip().to_canonical().is_loopback() {
        true => Ok(()),
        false => Err(SecurityError::CredentialsRequired(address)),
    }
}

fn describe_ca() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = create_name(CA_NAME);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

fn create_name(common_name: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, common_name);
    name
}

fn create_io_error(path: &Path, cause: io::Error) -> SecurityError {
    // A token that was given instead of a path must stay out of the error.
    if path.iter().any(|part| Token::parse(&part.to_string_lossy(), "").is_ok()) {
        return SecurityError::invalid("a token", "was given where a path is expected");
    }
    SecurityError::Io { path: path.to_owned(), cause }
}

pub(crate) fn read_file(path: &Path) -> Result<String, SecurityError> {
    let text = fs::read_to_string(path).map_err(|cause| create_io_error(path, cause))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn read_private_file(path: &Path) -> Result<String, SecurityError> {
    let metadata = fs::metadata(path).map_err(|cause| create_io_error(path, cause))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o007 != 0 {
        let problem = format!("has mode {mode:04o}, which admits all users; run `chmod 600` on it");
        return Err(SecurityError::invalid(path.display(), problem));
    }
    read_file(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_derives_the_same_secrets_and_debug_output_has_none() {
        let directory = tempfile::tempdir().unwrap();
        let generated = Credentials::generate(directory.path()).unwrap();
        let loaded = Credentials::load(directory.path()).unwrap();
        assert_eq!(generated.derive_node_token(), loaded.derive_node_token());
        assert_eq!(generated.derive_archive_keys(), loaded.derive_archive_keys());
        assert!(Credentials::generate(directory.path()).is_err());

        let identity = loaded.issue_identity(([0; 4], 1).into(), Some("[fd00::1]")).unwrap();
        let output = format!("{loaded:?}{identity:?}{:?}", loaded.derive_node_client_credentials());
        assert!(!output.contains("PRIVATE KEY") && !output.contains("tiermem.."), "{output}");
    }

    #[test]
    fn files_with_a_byte_order_mark_and_crlf_give_the_same_secrets() {
        let directory = tempfile::tempdir().unwrap();
        let expected = Credentials::generate(directory.path()).unwrap();
        for name in [CA_KEY_FILE, CA_CERTIFICATE_FILE, ADMIN_TOKEN_FILE] {
            let path = directory.path().join(name);
            let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
            fs::write(path, format!("\u{feff}{text}\r\n")).unwrap();
        }
        let actual = Credentials::load(directory.path()).unwrap();
        assert_eq!(actual.derive_node_token(), expected.derive_node_token());
        assert_eq!(actual.get_admin_token(), expected.get_admin_token());
    }

    #[test]
    fn unusable_directory_is_refused() {
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let load = || Credentials::load(first.path()).unwrap_err().to_string();
        assert!(load().contains(CA_KEY_FILE));
        Credentials::generate(first.path()).unwrap();
        Credentials::generate(second.path()).unwrap();
        let key_path = first.path().join(CA_KEY_FILE);
        fs::copy(second.path().join(CA_KEY_FILE), &key_path).unwrap();
        assert!(load().contains("is not the key of ca.pem"), "{}", load());
        fs::write(&key_path, "text").unwrap();
        assert!(load().contains("does not hold a private key"));
        fs::set_permissions(&key_path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(load().contains("mode 0644"));
    }
}
