//! Temporary switches for `journal/disk-path.md`, from the comma-separated `DISK_SWITCHES`.

use std::sync::LazyLock;

/// Whether the switch `name` is set.
pub fn is_set(name: &str) -> bool {
    static NAMES: LazyLock<String> =
        LazyLock::new(|| std::env::var("DISK_SWITCHES").unwrap_or_default());
    NAMES.split(',').any(|item| item == name)
}
