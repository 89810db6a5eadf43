//! The log on standard error. In both formats an event is one line, whatever its fields contain.

use std::fmt;
use std::io::{self, IsTerminal};

use clap::ValueEnum;
use tracing::field::Field;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::format::{Writer, debug_fn};

use crate::output::escape_text;

/// The environment variable of `--log-format`.
pub const FORMAT_VARIABLE: &str = "TIERMEM_LOG_FORMAT";

/// The storage engines report each recovery at `info`. Two of their warnings do not apply:
/// - `lsm_tree::tree`: filter blocks may not fit into a cache shard. The index pins them in memory.
/// - `pipe_builder`: the log ends in a broken batch, as after any crash. The log store itself
///   reports the loss of a synced batch.
const DEPENDENCY_DIRECTIVES: &str = "lsm_tree=warn,lsm_tree::tree=error,raft_engine=warn,\
                                     raft_engine::file_pipe_log::pipe_builder=error";

/// A `RUST_LOG` for other targets does not turn the audit log off; `audit=off` does.
const AUDIT_DIRECTIVE: &str = "audit=info";

/// The format of the log of a server.
#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    /// One line of text for each event
    Text,
    /// One JSON object for each event
    Json,
}

fn write_field(writer: &mut Writer<'_>, field: &Field, value: &dyn fmt::Debug) -> fmt::Result {
    let text = escape_text(&format!("{value:?}"));
    match field.name() {
        "message" => write!(writer, "{text}"),
        // The origin of an event of the `log` crate, which the line already has as its target.
        name if name.starts_with("log.") => Ok(()),
        name => write!(writer, " {name}={text}"),
    }
}

/// Installs the logger of a server with `server_format`, or else that of a client command.
pub fn install_logger(server_format: Option<LogFormat>) {
    let default_level = if server_format.is_some() { LevelFilter::INFO } else { LevelFilter::WARN };
    let directives = std::env::var(EnvFilter::DEFAULT_ENV).ok().filter(|text| !text.is_empty());
    let directives =
        directives.unwrap_or_else(|| format!("{default_level},{DEPENDENCY_DIRECTIVES}"));
    let filter = EnvFilter::builder()
        .with_default_directive(default_level.into())
        .parse_lossy(format!("{AUDIT_DIRECTIVE},{directives}"));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .log_internal_errors(false);
    match server_format {
        Some(LogFormat::Json) => builder.json().init(),
        _ => builder.with_ansi(io::stderr().is_terminal()).fmt_fields(debug_fn(write_field)).init(),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn text_format_escapes_control_characters() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let builder = tracing_subscriber::fmt().with_writer(Arc::new(file.reopen().unwrap()));
        let subscriber = builder.with_ansi(false).fmt_fields(debug_fn(write_field)).finish();
        let name = "a\nERROR \x1b[2J";
        tracing::subscriber::with_default(subscriber, || tracing::info!(%name, "moved {name}"));
        let text = std::fs::read_to_string(file.path()).unwrap();
        let expected = concat!(r"moved a\nERROR \u{1b}[2J name=a\nERROR \u{1b}[2J", "\n");
        assert!(text.ends_with(expected) && text.lines().count() == 1, "{text:?}");
    }
}
