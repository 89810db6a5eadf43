//! What both ends of `Watcher.Watch` need to continue a stream.

use crate::api::{WatchRequest, WatchResponse};
use crate::{Error, Result, limits};

impl WatchRequest {
    /// Checks the names, and the combination of the fields.
    pub fn validate(&self) -> Result<()> {
        limits::validate_group(&self.namespace, &self.group)?;
        let quantity = "the length of the cursor in bytes";
        limits::check_limit(quantity, self.cursor.len() as u64, limits::MAX_NAME_BYTES)?;
        match &self.trace {
            Some(name) => limits::validate_name("object", name),
            None if self.cursor.is_empty() && self.offset == 0 => Ok(()),
            None => Err(Error::invalid_argument("`cursor` and `offset` need `trace`")),
        }
    }

    /// Selects the records after those of `response`.
    pub fn advance_cursor(&mut self, response: &WatchResponse) {
        if !response.cursor_prefix.is_empty() {
            let next_offset = response.first_offset + response.records.len() as u64;
            self.cursor = format!("{}{next_offset}", response.cursor_prefix);
        }
    }
}
