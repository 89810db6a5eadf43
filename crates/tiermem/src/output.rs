//! Output. Data goes to standard output and diagnostics to standard error. A closed stream never
//! causes a panic, and no stored name reaches a terminal with its control characters.

use std::fmt::Display;
use std::io::{self, Write};
use std::os::fd::AsFd;

use anyhow::Result;
use bytesize::ByteSize;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tiermem_client::{Kind, Tier};

/// The reader of standard output has exited, as `head` does. A command that only reads then ends
/// with success.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct StdoutClosed;

/// A group still has the version that the command was given. The command ends with exit code 3.
#[derive(Debug, thiserror::Error)]
#[error("the group still has version {0}")]
pub struct Unchanged(pub u64);

/// Arguments that parse, but do not fit their command. The command ends with exit code 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

/// The error of a check of the arguments that needs no server.
impl From<tiermem_client::Error> for UsageError {
    fn from(error: tiermem_client::Error) -> Self {
        Self(error.to_string())
    }
}

/// Writes `data` to standard output and flushes it. Fails with [`StdoutClosed`] without a reader.
pub fn write_stdout(data: &[u8]) -> Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(data).and_then(|()| stdout.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => StdoutClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    })
}

/// Writes `text` and a newline to standard output. Without a reader it drops them, so that the
/// command still does all its work.
pub fn print_line(text: impl Display) -> Result<()> {
    match write_stdout(format!("{text}\n").as_bytes()) {
        Err(error) if error.is::<StdoutClosed>() => Ok(()),
        result => result,
    }
}

/// Whether a write to `stream` can reach a reader. It writes nothing.
pub fn has_reader(stream: impl AsFd) -> bool {
    let mut descriptors = [PollFd::new(&stream, PollFlags::empty())];
    // An interrupted poll reports no event.
    let _ = poll(&mut descriptors, Some(&Timespec::default()));
    !descriptors[0].revents().intersects(PollFlags::ERR | PollFlags::HUP)
}

/// Writes `text` and a newline to standard error, if that is possible.
pub fn print_diagnostic(text: impl Display) {
    let lines: Vec<_> = text.to_string().lines().map(escape_text).collect();
    let _ = writeln!(io::stderr(), "{}", lines.join("\n"));
}

/// Prints `value` as indented JSON.
pub fn print_json(value: &serde_json::Value) -> Result<()> {
    print_line(format_args!("{value:#}"))
}

/// Prints `rows` with aligned columns and escaped cells.
pub fn print_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(|cell| escape_text(&cell))).collect();
    let get_width =
        |index: usize| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(get_width);
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        print_line(cells.collect::<String>().trim_end())
    })
}

/// Joins the causes of `error`, without those that an outer message already includes.
pub fn format_error(error: &anyhow::Error) -> String {
    error.chain().skip(1).fold(error.to_string(), |message, cause| {
        let cause = cause.to_string();
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
}

/// Replaces control characters, line separators and bidirectional overrides with escapes.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Formats a byte count in binary units.
pub fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).to_string()
}

/// Formats US dollars with cents, or with three significant digits if that is more precise.
pub fn format_dollars(amount: f64) -> String {
    let digit_count = if amount > 0.0 { 2.0 - amount.log10().floor() } else { 2.0 };
    format!("${amount:.*}", digit_count.clamp(2.0, 12.0) as usize)
}

/// The name of `tier` on the command line.
pub fn format_tier(tier: Tier) -> &'static str {
    match tier {
        Tier::Unspecified => "none",
        Tier::Dram => "dram",
        Tier::Nvme => "nvme",
        Tier::Archive => "archive",
    }
}

/// The name of `kind` on the command line.
pub fn format_kind(kind: Kind) -> &'static str {
    match kind {
        Kind::State => "state",
        Kind::Vector => "vector",
        Kind::Blob => "blob",
        Kind::Trace => "trace",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_dollars_keeps_small_amounts_visible() {
        for (amount, expected) in [(0.0, "$0.00"), (0.001234, "$0.00123"), (1234.567, "$1234.57")] {
            assert_eq!(format_dollars(amount), expected);
        }
    }
}
