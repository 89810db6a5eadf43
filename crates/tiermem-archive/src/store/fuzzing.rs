//! The fuzz test of object files.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use tiermem_proto::codec::compute_checksum;

use super::object_file::{Attributes, ObjectRecord, format_file_name, read_record};

#[test]
fn fuzz_object_file() {
    let record = ObjectRecord {
        key: "key".into(),
        size: 0,
        etag: "etag".into(),
        modified: SystemTime::UNIX_EPOCH + Duration::from_secs(200_000_000_000),
        attributes: Attributes { content_type: None, metadata: [("a".into(), "b".into())].into() },
    };
    let directory = tempfile::tempdir().unwrap();
    let file_name = format_file_name(&record.key);
    let file = File::create(directory.path().join(&file_name)).unwrap();
    tiermem_fuzz::fuzz_bytes(&[serde_json::to_vec(&record).unwrap()], move |input| {
        let read_content = |content: &[u8]| {
            file.write_all_at(content, 0).unwrap();
            file.set_len(content.len() as u64).unwrap();
            read_record(&directory.path().join(&file_name)).unwrap()
        };
        // The input is first a whole file, and then a record with a valid trailer.
        read_content(input);
        let trailer = [input.len() as u32, compute_checksum(input)].map(u32::to_le_bytes);
        let Some(record) = read_content(&[input, trailer.as_flattened()].concat()) else {
            return false;
        };
        // A response converts and formats the time.
        let timestamp = s3s::dto::Timestamp::from(record.modified);
        timestamp.format(s3s::dto::TimestampFormat::HttpDate, &mut Vec::new()).is_ok()
    });
}
