//! The command-line options with which a client finds its credentials. None takes a secret.

use std::path::PathBuf;

use crate::credentials::{ADMIN_TOKEN_FILE, CA_CERTIFICATE_FILE};
use crate::{ClientCredentials, SecurityError, Token};

/// Options take precedence over the environment; see [`ClientCredentials::resolve`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct CredentialArguments {
    /// File with the token [default: TIERMEM_TOKEN, or the file TIERMEM_TOKEN_FILE]
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// CA certificate of the cluster; it turns on TLS [default: TIERMEM_CA_CERTIFICATE]
    #[arg(long, value_name = "FILE")]
    pub ca_certificate: Option<PathBuf>,
    /// Credentials directory, for its admin token and CA certificate [default: TIERMEM_CREDENTIALS]
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
}

impl CredentialArguments {
    /// Reads the files.
    pub fn resolve(&self) -> Result<ClientCredentials, SecurityError> {
        let find_file = |path: &Option<PathBuf>, file_name| {
            path.clone().or_else(|| Some(self.credentials.as_ref()?.join(file_name)))
        };
        let token = find_file(&self.token_file, ADMIN_TOKEN_FILE).map(|path| Token::read(&path));
        let ca_certificate_path = find_file(&self.ca_certificate, CA_CERTIFICATE_FILE);
        ClientCredentials::resolve(token.transpose()?, ca_certificate_path.as_deref())
    }
}
