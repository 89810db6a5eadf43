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

    /// As [`Self::to_toml`], with only the keys whose values differ from the defaults.
    pub fn to_toml_without_defaults(&self) -> String {
        let [mut table, defaults] = [self, &Self::default()].map(|config| {
            toml::Table::try_from(config).expect("every field of Config has a TOML representation")
        });
        remove_defaults(&mut table, &defaults);
        table.to_string()
    }
}

fn remove_defaults(table: &mut toml::Table, defaults: &toml::Table) {
    table.retain(|key, value| defaults.get(key) != Some(value));
    for (key, value) in table {
        let section_defaults = defaults.get(key).and_then(toml::Value::as_table);
        if let (Some(section), Some(defaults)) = (value.as_table_mut(), section_defaults) {
            remove_defaults(section, defaults);
        }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn text_without_defaults_has_only_the_changed_keys() {
        for text in
            ["", "[archive.emulator]\nbandwidth = \"1 GB\"\n", "[scheduler]\nnodes_per_disk = 5\n"]
        {
            assert_eq!(Config::parse(text).unwrap().to_toml_without_defaults(), text);
        }
    }

    #[test]
    fn empty_text_selects_defaults() {
        assert_eq!(Config::parse("").unwrap(), Config::default());
    }

    #[test]
    fn parse_accepts_common_file_forms() {
        let cases = [
            ("plain", "[dram]\ncapacity = \"64 MiB\"\n"),
            ("byte order mark", "\u{feff}[dram]\ncapacity = \"64 MiB\"\n"),
            ("CRLF", "[dram]\r\ncapacity = \"64 MiB\" # per node\r\n"),
            ("dotted key without final newline", "dram.capacity = '64mib'"),
            ("integer bytes", "[dram]\ncapacity = 67_108_864"),
        ];
        for (case_name, text) in cases {
            let config = Config::parse(text).unwrap();
            assert_eq!(config.dram.capacity, ByteSize::mib(64), "case: {case_name}");
        }
    }

    #[test]
    fn errors_name_key_and_value() {
        let cases = [
            ("[dram]\ncapacty = 1", ["capacty", "line 2"]),
            ("[disk]", ["disk", "nvme"]),
            ("[nvme]\ncapacity = \"1,5 GiB\"", ["capacity", "1,5 GiB"]),
            ("[nvme]\ncapacity = -1", ["capacity", "-1"]),
            ("[nvme]\ncapacity = 20", ["nvme.capacity", "20 B"]),
            ("[nvme]\ncapacity = \"99999999 PiB\"", ["nvme.capacity", "at most"]),
            ("[policy]\nrecall_window = 62", ["recall_window", "62"]),
            ("[policy]\nrecall_window = \"5000y\"", ["policy.recall_window", "5000years"]),
            ("[policy]\ntime_scale = nan", ["policy.time_scale", "NaN"]),
            ("[prices]\nnvme = -0.5", ["prices.nvme", "-0.5"]),
            ("[archive]\nurl = \"gs://bucket\"", ["archive.url", "gs://bucket"]),
            ("[archive]\nendpoint = \"host:9000\"", ["archive.endpoint", "host:9000"]),
            ("[archive.emulator]\nlatency_min = \"1s\"", ["latency_p99 is 200ms", "(1s)"]),
            ("[archive.emulator]\nbandwidth = 0", ["archive.emulator.bandwidth", "0 B"]),
        ];
        for (text, expected_parts) in cases {
            let message = Config::parse(text).unwrap_err().to_string();
            for part in expected_parts {
                assert!(message.contains(part), "{text:?} gave {message:?}, without {part:?}");
            }
        }
    }

    #[test]
    fn load_names_file_and_encoding() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let utf16: Vec<u8> = "\u{feff}[dram]".encode_utf16().flat_map(u16::to_le_bytes).collect();
        std::fs::write(&file, utf16).unwrap();
        let message = Config::load(&file).unwrap_err().to_string();
        assert!(message.contains("UTF-8"), "{message}");
        assert!(message.contains(file.path().to_str().unwrap()), "{message}");
    }

    proptest! {
        #[test]
        fn to_toml_round_trips(
            size in 0..1u64 << 48,
            factor in prop::sample::select(vec![1, KB, KIB]),
            nanoseconds: u64,
            price in 0.0..1e6,
            url in prop::option::of("s3://[a-z]{3}/[!-~é]{0,8}"),
        ) {
            let mut config = Config::default();
            config.dram.capacity = ByteSize(size * factor);
            config.policy.recall_window = Duration::from_nanos(nanoseconds);
            config.prices.nvme = price;
            config.archive.url = url;
            prop_assert_eq!(Config::parse(&config.to_toml()).unwrap(), config);
        }
    }
}
