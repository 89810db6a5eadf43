//! Conversion between [`Config`] and TOML. `Config::parse(&config.to_toml())` equals `config`.

use std::io;
use std::path::{Path, PathBuf};

use bytesize::{ByteSize, GB, GIB, KB, KIB, MB, MIB, TB, TIB};
use serde::{Serialize, Serializer};

use crate::Config;

/// A configuration that cannot be used. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file is missing, unreadable or not UTF-8.
    #[error("cannot read the configuration file {path:?}: {cause}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The I/O error.
        cause: io::Error,
    },
    /// Invalid TOML, an unknown key or a value of the wrong type. The message quotes the line.
    #[error("{}", .0.to_string().trim_end())]
    Syntax(Box<toml::de::Error>),
    /// A value is out of range.
    #[error("{key} is {value}, but it must be {requirement}")]
    Value {
        /// The dotted path of the key.
        key: &'static str,
        /// The rejected value.
        value: String,
        /// The accepted values.
        requirement: String,
    },
    /// A `Syntax` or `Value` error in a file.
    #[error("invalid configuration file {path:?}: {cause}")]
    InFile {
        /// The file.
        path: PathBuf,
        /// The error in its content.
        cause: Box<ConfigError>,
    },
}

impl Config {
    /// Reads and validates the UTF-8 file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path)
            .map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?;
        Self::parse(&text)
            .map_err(|cause| ConfigError::InFile { path: path.to_owned(), cause: Box::new(cause) })
    }

    /// Parses and validates TOML `text`.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let config: Self =
            toml::from_str(text).map_err(|error| ConfigError::Syntax(Box::new(error)))?;
        config.validate()?;
        Ok(config)
    }

    /// Formats every key as TOML, without rounding.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field of Config has a TOML representation")
    }
}

/// Formats `size` in the largest unit that divides it. `ByteSize`'s own format rounds.
pub(crate) fn format_size(size: ByteSize) -> String {
    const UNITS: [(u64, &str); 8] = [
        (TIB, "TiB"),
        (TB, "TB"),
        (GIB, "GiB"),
        (GB, "GB"),
        (MIB, "MiB"),
        (MB, "MB"),
        (KIB, "KiB"),
        (KB, "kB"),
    ];
    let bytes = size.as_u64();
    let (factor, unit) = UNITS
        .into_iter()
        .find(|&(factor, _)| bytes >= factor && bytes.is_multiple_of(factor))
        .unwrap_or((1, "B"));
    format!("{} {unit}", bytes / factor)
}

pub(crate) fn serialize_size<S: Serializer>(
    size: &ByteSize,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        serializer.serialize_str(&format_size(*size))
    } else {
        size.serialize(serializer)
    }
}
