//! `export` and `import`. `docs/operations/export.md` describes the format, and
//! `journal/design/export.md` the design.

mod data_file;
mod export;
#[cfg(test)]
mod fuzzing;
mod import;
mod manifest;

use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use tiermem_client::{Error, ErrorKind};

pub use self::export::ExportArguments;
pub use self::import::ImportArguments;
use crate::address::escape_name;

/// How often the transfer of one group starts, if it is interrupted.
const MAX_ATTEMPT_COUNT: usize = 5;
/// Starts the name of the object that a group has until its import is complete.
const MARKER_PREFIX: &str = ".tiermem-import-";
const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// The option that both commands share.
#[derive(clap::Args)]
struct Concurrency {
    /// Number of groups in transfer at a time
    #[arg(
        long = "concurrency",
        value_name = "COUNT",
        default_value_t = 32,
        value_parser = clap::value_parser!(u16).range(1..=256)
    )]
    group_count: u16,
}

/// A bar of bytes or groups on standard error, if that is a terminal.
fn create_progress_bar(action: &str, counter: &str, length: u64) -> ProgressBar {
    let template = format!("{action} {{wide_bar}} {counter}, ETA {{eta}}");
    let style = ProgressStyle::with_template(&template).expect("the template is valid");
    let bar = ProgressBar::new(length).with_style(style);
    bar.enable_steady_tick(REDRAW_INTERVAL);
    bar
}

fn get_error_kind(error: &anyhow::Error) -> Option<ErrorKind> {
    error.downcast_ref().map(Error::kind)
}

/// Whether the attempt with `attempt_count` failed in a way that a new attempt may avoid.
fn should_retry<T>(result: &Result<T>, attempt_count: usize) -> bool {
    use ErrorKind::{Conflict, OutcomeUnknown, Unavailable};
    let kind = result.as_ref().err().and_then(get_error_kind);
    attempt_count < MAX_ATTEMPT_COUNT
        && matches!(kind, Some(Conflict | OutcomeUnknown | Unavailable))
}

fn format_group(namespace: &str, group: &str) -> String {
    format!("{}/{}", escape_name(namespace, 0), escape_name(group, 1))
}
