//! Reads rows in paced pages, and writes those of a backup.

use bytes::Bytes;
use tiermem_proto::{BackupObjectKind, PackId, Result};
use tiermem_shard::backup::export::{ALL_KEYS, export_row, is_exported};
use tiermem_storage::index::{Direction, IndexRead, Keyspace, WriteBatch};
use tiermem_storage::pack::PackBuilder;

use super::ChangedKeys;
use super::payloads::PayloadCopies;
use super::uploads::Uploader;
use crate::format::add_block;
use crate::host::ShardHost;

/// The rows of one paced step. A point read costs about four times as much as a scanned row.
const SCAN_PAGE_LENGTH: usize = 256;
const LOOKUP_PAGE_LENGTH: usize = SCAN_PAGE_LENGTH / 4;
/// Twice the window of LZ4. A larger block would only lengthen a step.
const BLOCK_BYTES: usize = 128 << 10;
const ROW_OBJECT_BYTES: u64 = 8 << 20;

/// Reads the changed rows within a key range, in key order.
pub(super) struct RowCursor<'a> {
    keys: Option<std::collections::btree_set::Iter<'a, Bytes>>,
    start: Vec<u8>,
    end: &'static [u8],
}

impl<'a> RowCursor<'a> {
    /// Reads `keys`, or all rows within `[start, end)` if those are unknown.
    pub fn new(keys: &'a ChangedKeys, [start, end]: [&'static [u8]; 2]) -> Self {
        Self { keys: keys.as_ref().map(|keys| keys.iter()), start: start.into(), end }
    }

    /// Reads the next rows from `rows`, with `None` for a deleted one. The last page is empty.
    pub fn read_page(&mut self, rows: &Keyspace) -> tiermem_storage::Result<WriteBatch> {
        if let Some(keys) = &mut self.keys {
            let keys = keys.filter(|key| is_exported(key)).take(LOOKUP_PAGE_LENGTH);
            return keys.map(|key| Ok((key.clone(), rows.get(key)?))).collect();
        }
        let page = rows.scan(&self.start, self.end, Direction::Forward).take(SCAN_PAGE_LENGTH);
        let page = page.map(|row| row.map(|(key, value)| (key, Some(value))));
        let page: WriteBatch = page.collect::<Result<_, _>>()?;
        if let Some((key, _)) = page.last() {
            self.start = [key, &[0][..]].concat();
        }
        Ok(page)
    }
}

/// The result of [`write_rows`].
#[derive(Default)]
pub(super) struct WrittenRows {
    pub objects: Vec<PackId>,
    /// The last blocks, which share their object with the manifest.
    pub remainder: PackBuilder,
    /// The size of all blocks.
    pub bytes: u64,
}

/// Writes the rows with `keys`.
pub(super) async fn write_rows(
    host: &ShardHost,
    uploader: &mut Uploader<'_>,
    rows: &Keyspace,
    keys: &ChangedKeys,
    copies: &PayloadCopies,
) -> Result<WrittenRows> {
    let (mut cursor, mut written) = (RowCursor::new(keys, ALL_KEYS), WrittenRows::default());
    let (mut block, mut block_bytes) = (WriteBatch::new(), 0);
    loop {
        let page = cursor.read_page(rows)?;
        let is_last_page = page.is_empty();
        for (key, value) in page.into_iter().filter(|(key, _)| is_exported(key)) {
            let export = |value| export_row(rows, &key, value, || copies.find_location(&key));
            let value = value.map(export).transpose()?.flatten();
            block_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
            block.push((key, value));
            if block_bytes >= BLOCK_BYTES {
                add_block(&mut written.remainder, &std::mem::take(&mut block));
                block_bytes = 0;
            }
        }
        if is_last_page {
            add_block(&mut written.remainder, &block);
            written.bytes += written.remainder.payload_bytes();
            return Ok(written);
        }
        if written.remainder.payload_bytes() >= ROW_OBJECT_BYTES {
            written.bytes += written.remainder.payload_bytes();
            let builder = std::mem::take(&mut written.remainder);
            written.objects.push(uploader.upload(BackupObjectKind::Rows, builder).await?);
        }
        host.pace_step().await;
    }
}
