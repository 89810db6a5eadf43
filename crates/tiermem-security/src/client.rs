//! The credentials of a client, and where they come from by default.

use std::path::{Path, PathBuf};

use crate::credentials::{ADMIN_TOKEN_FILE, CA_CERTIFICATE_FILE};
use crate::files::read_file;
use crate::{SecurityError, Token, TrustStore};

const TOKEN_VARIABLE: &str = "TIERMEM_TOKEN";
const TOKEN_FILE_VARIABLE: &str = "TIERMEM_TOKEN_FILE";
const CA_CERTIFICATE_VARIABLE: &str = "TIERMEM_CA_CERTIFICATE";
/// The environment variable that names the credentials directory, for servers and clients.
pub const DIRECTORY_VARIABLE: &str = "TIERMEM_CREDENTIALS";

/// A token and a CA certificate. The default has neither, which suits a loopback cluster.
#[derive(Clone, Debug, Default)]
pub struct ClientCredentials {
    /// Sent with every call.
    pub token: Option<Token>,
    /// It turns on TLS.
    pub ca_certificate: Option<TrustStore>,
}

impl ClientCredentials {
    /// Takes each of the two from its argument, or else from the environment:
    /// - the token from `TIERMEM_TOKEN`, or the file `TIERMEM_TOKEN_FILE`;
    /// - the certificate from the file `TIERMEM_CA_CERTIFICATE`;
    /// - what is still missing from the directory `TIERMEM_CREDENTIALS`.
    pub fn resolve(
        token: Option<Token>,
        ca_certificate_path: Option<&Path>,
    ) -> Result<Self, SecurityError> {
        let get_variable = |name| std::env::var_os(name).filter(|value| !value.is_empty());
        let find_file = |variable, file_name| {
            let in_directory =
                || Some(Path::new(&get_variable(DIRECTORY_VARIABLE)?).join(file_name));
            get_variable(variable).map(PathBuf::from).or_else(in_directory)
        };
        let token = match (token, get_variable(TOKEN_VARIABLE)) {
            (Some(token), _) => Some(token),
            (None, Some(text)) => Some(Token::parse(&text.to_string_lossy(), TOKEN_VARIABLE)?),
            (None, None) => find_file(TOKEN_FILE_VARIABLE, ADMIN_TOKEN_FILE)
                .map(|path| Token::read(&path))
                .transpose()?,
        };
        let path = ca_certificate_path.map(Path::to_owned);
        let path = path.or_else(|| find_file(CA_CERTIFICATE_VARIABLE, CA_CERTIFICATE_FILE));
        Ok(Self { token, ca_certificate: path.as_deref().map(TrustStore::watch).transpose()? })
    }
}

impl Token {
    /// Reads a file that holds one token.
    pub fn read(path: &Path) -> Result<Self, SecurityError> {
        Self::parse(&read_file(path)?, path.display())
    }
}
