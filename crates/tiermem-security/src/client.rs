//! The credentials of a client, and where they come from by default.

use std::ffi::OsString;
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
    ///
    /// An empty token variable is an error if a later source has a token.
    pub fn resolve(
        token: Option<Token>,
        ca_certificate_path: Option<&Path>,
    ) -> Result<Self, SecurityError> {
        Self::resolve_from(token, ca_certificate_path, |name| std::env::var_os(name))
    }

    /// As [`Self::resolve`], with the environment that `read_variable` returns.
    pub fn resolve_from(
        token: Option<Token>,
        ca_certificate_path: Option<&Path>,
        read_variable: impl Fn(&str) -> Option<OsString>,
    ) -> Result<Self, SecurityError> {
        let get_variable = |name| read_variable(name).filter(|value| !value.is_empty());
        let find_file = |variable, file_name| {
            let in_directory =
                || Some(Path::new(&get_variable(DIRECTORY_VARIABLE)?).join(file_name));
            get_variable(variable).map(PathBuf::from).or_else(in_directory)
        };
        let token = match (token, get_variable(TOKEN_VARIABLE)) {
            (Some(token), _) => Some(token),
            (None, Some(text)) => Some(Token::parse(&text.to_string_lossy(), TOKEN_VARIABLE)?),
            (None, None) => find_file(TOKEN_FILE_VARIABLE, ADMIN_TOKEN_FILE)
                .map(|path| {
                    refuse_empty_token_variables(&read_variable, &path)?;
                    Token::read(&path)
                })
                .transpose()?,
        };
        let path = ca_certificate_path.map(Path::to_owned);
        let path = path.or_else(|| find_file(CA_CERTIFICATE_VARIABLE, CA_CERTIFICATE_FILE));
        let ca_certificate = path.map(|path| TrustStore::watch_from(&path, &read_variable));
        Ok(Self { token, ca_certificate: ca_certificate.transpose()? })
    }
}

/// An empty variable usually comes from a failed command or a missing secret. The token in
/// `fallback_path` may belong to another tenant, or to the admin.
fn refuse_empty_token_variables(
    read_variable: impl Fn(&str) -> Option<OsString>,
    fallback_path: &Path,
) -> Result<(), SecurityError> {
    let is_empty = |name: &&str| read_variable(name).is_some_and(|value| value.is_empty());
    match [TOKEN_VARIABLE, TOKEN_FILE_VARIABLE].into_iter().find(is_empty) {
        None => Ok(()),
        Some(name) => Err(SecurityError::Invalid {
            origin: name.into(),
            problem: format!(
                "is set but empty; give it a value, or unset it to use the token in {}",
                fallback_path.display()
            ),
        }),
    }
}

impl Token {
    /// Reads a file that holds one token.
    pub fn read(path: &Path) -> Result<Self, SecurityError> {
        Self::parse(&read_file(path)?, path.display())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Credentials;

    #[test]
    fn empty_token_variable_selects_no_other_token() {
        let parent_directory = tempfile::tempdir().unwrap();
        let directory = parent_directory.path().join("credentials");
        Credentials::generate(&directory).unwrap();
        let token_path = directory.join(ADMIN_TOKEN_FILE);
        let resolve = |variables: &[(&str, &Path)]| {
            ClientCredentials::resolve_from(None, None, |name| {
                variables.iter().find(|(key, _)| *key == name).map(|(_, value)| value.into())
            })
        };
        for (empty_name, fallback) in [
            (TOKEN_VARIABLE, (DIRECTORY_VARIABLE, &*directory)),
            (TOKEN_VARIABLE, (TOKEN_FILE_VARIABLE, &*token_path)),
            (TOKEN_FILE_VARIABLE, (DIRECTORY_VARIABLE, &*directory)),
        ] {
            let empty = (empty_name, Path::new(""));
            let message = resolve(&[empty, fallback]).unwrap_err().to_string();
            assert!(message.starts_with(&format!("{empty_name} is set but empty")), "{message}");
            assert!(resolve(&[fallback]).unwrap().token.is_some());
            assert!(resolve(&[empty]).unwrap().token.is_none());
        }
    }
}
