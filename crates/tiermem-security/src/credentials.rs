//! The credentials directory of a cluster.
//!
//! With `ca.key`, each process issues its own certificate, so a copy of the directory works on any
//! host. With `tls.crt` and `tls.key`, it presents the certificate of the operator instead.
//! The other server secrets derive from `ca.key`, or from `cluster.key`, which may be that file
//! under another name.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use ring::hmac;
use rustls::pki_types::ServerName;

use crate::files::{create_io_error, read_private_file};
use crate::{ClientCredentials, Identity, SERVER_NAME, Secret, SecurityError, Token, TrustStore};

pub(crate) const CA_CERTIFICATE_FILE: &str = "ca.pem";
pub(crate) const ADMIN_TOKEN_FILE: &str = "admin.token";
const CA_KEY_FILE: &str = "ca.key";
const CLUSTER_KEY_FILE: &str = "cluster.key";
const MIN_CLUSTER_KEY_LENGTH: usize = 32;
const CERTIFICATE_FILE: &str = "tls.crt";
const KEY_FILE: &str = "tls.key";
/// For stock S3 clients, in the format of `AWS_SHARED_CREDENTIALS_FILE`. No server reads it.
const ARCHIVE_KEYS_FILE: &str = "archive.credentials";
const CA_NAME: &str = "tiermem cluster CA";

/// What a node or the archive service needs to listen beyond loopback.
#[derive(Clone, Debug)]
pub struct Credentials {
    trust_store: TrustStore,
    /// Without `operator_identity`, it is also the key of the CA.
    root_secret: Secret,
    operator_identity: Option<Identity>,
    extra_names: Vec<String>,
    admin_token: Option<Token>,
}

impl Credentials {
    /// Whether `directory` holds any credentials file.
    pub fn exist_in(directory: &Path) -> bool {
        let names = [
            CA_KEY_FILE,
            CLUSTER_KEY_FILE,
            CA_CERTIFICATE_FILE,
            ADMIN_TOKEN_FILE,
            ARCHIVE_KEYS_FILE,
        ];
        names.iter().any(|name| directory.join(name).exists())
    }

    /// Writes new credentials to `directory`, with mode 0600. It never replaces a file.
    pub fn generate(directory: &Path) -> Result<Self, SecurityError> {
        if Self::exist_in(directory) {
            return Err(SecurityError::invalid(directory.display(), "already holds credentials"));
        }
        let key = KeyPair::generate()?;
        let admin_token = Token::new(None, 0, &Secret::generate());
        let (key_id, secret) = derive_archive_keys(&key.serialize_pem().into());
        let archive_keys = format!(
            "[default]\naws_access_key_id = {key_id}\naws_secret_access_key = {}\n",
            secret.expose()
        );
        let files = [
            (CA_KEY_FILE, key.serialize_pem()),
            (CA_CERTIFICATE_FILE, describe_ca().self_signed(&key)?.pem()),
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
        Self::load(directory)
    }

    /// Reads `directory`. `admin.token` may be absent. Secrets that all users can read are refused.
    pub fn load(directory: &Path) -> Result<Self, SecurityError> {
        let [ca_key_path, cluster_key_path, certificate_path, key_path] =
            [CA_KEY_FILE, CLUSTER_KEY_FILE, CERTIFICATE_FILE, KEY_FILE]
                .map(|name| directory.join(name));
        let has_cluster_key =
            cluster_key_path.exists() || certificate_path.exists() && !ca_key_path.exists();
        let root_secret = match has_cluster_key {
            true => read_cluster_key(&cluster_key_path)?,
            false => read_ca_key(&ca_key_path)?,
        };
        let trust_store = TrustStore::watch(&directory.join(CA_CERTIFICATE_FILE))?;
        let operator_identity = (has_cluster_key || certificate_path.exists())
            .then(|| Identity::watch(trust_store.clone(), certificate_path, key_path))
            .transpose()?;
        let token_path = directory.join(ADMIN_TOKEN_FILE);
        let read_token = || Token::parse(&read_private_file(&token_path)?, token_path.display());
        let admin_token = token_path.exists().then(read_token).transpose()?;
        let credentials = Self {
            trust_store,
            root_secret,
            operator_identity,
            extra_names: Vec::new(),
            admin_token,
        };
        credentials.issue_identity(([127, 0, 0, 1], 0).into(), None).map_err(|error| {
            let problem = format!("is not the key of {CA_CERTIFICATE_FILE}: {error}");
            SecurityError::invalid(ca_key_path.display(), problem)
        })?;
        Ok(credentials)
    }

    /// Adds `names` to the certificates of [`Self::issue_identity`].
    pub fn with_extra_names(self, names: &[String]) -> Result<Self, SecurityError> {
        if let (Some(name), Some(_)) = (names.first(), &self.operator_identity) {
            let problem = format!("cannot be added to {CERTIFICATE_FILE}; have your CA add it");
            return Err(SecurityError::invalid(format!("the name {name:?}"), problem));
        }
        let is_invalid =
            |name: &&String| ServerName::try_from(name.strip_prefix("*.").unwrap_or(name)).is_err();
        match names.iter().find(is_invalid) {
            Some(name) => Err(SecurityError::invalid(
                format!("{name:?}"),
                "is neither a DNS name nor an IP address",
            )),
            None => Ok(Self { extra_names: names.to_vec(), ..self }),
        }
    }

    /// The CAs in `ca.pem`.
    pub fn get_trust_store(&self) -> &TrustStore {
        &self.trust_store
    }

    /// The content of `admin.token`.
    pub fn get_admin_token(&self) -> Option<&Token> {
        self.admin_token.as_ref()
    }

    /// The token with which one node calls the gRPC API of another.
    pub fn derive_node_token(&self) -> Token {
        Token::new(None, 0, &derive_secret(&self.root_secret, "node token"))
    }

    /// The key of the signed tokens.
    pub fn derive_signing_key(&self) -> [u8; 32] {
        derive_secret(&self.root_secret, "signed tokens").compute_hash()
    }

    /// What a node uses as a client of other nodes.
    pub fn derive_node_client_credentials(&self) -> ClientCredentials {
        let ca_certificate = Some(self.trust_store.clone());
        ClientCredentials { token: Some(self.derive_node_token()), ca_certificate }
    }

    /// What a launcher uses as a client: `admin.token`, or the node token if that file is absent.
    pub fn derive_admin_client_credentials(&self) -> ClientCredentials {
        let node = self.derive_node_client_credentials();
        ClientCredentials { token: self.admin_token.clone().or(node.token), ..node }
    }

    /// The access key ID and the secret access key of the bundled archive service.
    pub fn derive_archive_keys(&self) -> (&'static str, Secret) {
        derive_archive_keys(&self.root_secret)
    }

    /// Returns the certificate of the operator, or else issues one for [`SERVER_NAME`], loopback,
    /// `listen_address` and `advertise_host`, whose key exists only in memory.
    pub fn issue_identity(
        &self,
        listen_address: SocketAddr,
        advertise_host: Option<&str>,
    ) -> Result<Identity, SecurityError> {
        if let Some(identity) = &self.operator_identity {
            return Ok(identity.clone());
        }
        let server_name = self.trust_store.server_name.to_str();
        let listen_host = listen_address.ip().to_string();
        let names = [&*server_name, "localhost", "127.0.0.1", "::1", &listen_host]
            .into_iter()
            .chain(advertise_host)
            .chain(self.extra_names.iter().map(String::as_str));
        let names: Vec<_> = names.map(|name| name.trim_matches(['[', ']']).to_owned()).collect();
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name = create_name(SERVER_NAME);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let issuer = Issuer::new(describe_ca(), KeyPair::from_pem(self.root_secret.expose())?);
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &issuer)?.pem();
        Identity::from_pem(self.trust_store.clone(), certificate, key.serialize_pem().into())
    }
}

fn read_ca_key(path: &Path) -> Result<Secret, SecurityError> {
    let key = KeyPair::from_pem(&read_private_file(path)?).map_err(|_| {
        SecurityError::invalid(path.display(), "does not hold a private key in PEM format")
    })?;
    Ok(key.serialize_pem().into())
}

/// For a file that `generate` has written, the result equals that of [`read_ca_key`].
fn read_cluster_key(path: &Path) -> Result<Secret, SecurityError> {
    let text = read_private_file(path)?;
    if text.trim().len() < MIN_CLUSTER_KEY_LENGTH {
        let problem = format!("must hold at least {MIN_CLUSTER_KEY_LENGTH} random characters");
        return Err(SecurityError::invalid(path.display(), problem));
    }
    Ok(String::from_iter(text.trim().lines().flat_map(|line| [line, "\n"])).into())
}

fn derive_secret(root_secret: &Secret, purpose: &str) -> Secret {
    let key = hmac::Key::new(hmac::HMAC_SHA256, root_secret.expose().as_bytes());
    hex::encode(hmac::sign(&key, purpose.as_bytes())).into()
}

fn derive_archive_keys(root_secret: &Secret) -> (&'static str, Secret) {
    ("tiermem", derive_secret(root_secret, "archive secret access key"))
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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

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
    fn ca_key_gives_the_same_secret_as_a_cluster_key() {
        let directory = tempfile::tempdir().unwrap();
        let credentials = Credentials::generate(directory.path()).unwrap();
        assert_eq!(
            read_cluster_key(&directory.path().join(CA_KEY_FILE)).unwrap(),
            credentials.root_secret
        );
    }

    #[test]
    fn extra_names_are_validated() {
        let directory = tempfile::tempdir().unwrap();
        let credentials = Credentials::generate(directory.path()).unwrap();
        for (name, expected) in [("*.a.test", true), ("::1", true), ("a.test:7400", false)] {
            assert_eq!(
                credentials.clone().with_extra_names(&[name.into()]).is_ok(),
                expected,
                "{name}"
            );
        }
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
