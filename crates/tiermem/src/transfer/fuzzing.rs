//! Fuzz tests of the files of an export.

use std::fs;
use std::path::Path;

use anyhow::Result;
use prost::Message;
use tiermem_client::Bytes;
use tiermem_client::api::{ExportEntry, ExportHeader, ExportPage, ExportPart, export_part::Part};
use tiermem_fuzz::fuzz_bytes;

use super::data_file::{DataReader, Position};
use super::manifest::{FILE_NAME, Manifest};

/// Sets the checksum of each complete frame.
fn repair_checksums(mut bytes: &mut [u8]) -> Option<()> {
    let mut hasher = crc32fast::Hasher::new();
    loop {
        let (length, rest) = bytes.split_first_chunk_mut()?;
        let (frame, rest) = rest.split_at_mut_checked(u32::from_be_bytes(*length) as usize)?;
        let (message, checksum) = frame.split_last_chunk_mut()?;
        hasher.update(message);
        *checksum = hasher.clone().finalize().to_be_bytes();
        bytes = rest;
    }
}

async fn scan_file(path: &Path, length: u64) -> Result<()> {
    let mut reader = DataReader::open(path, Position::default(), length).await?;
    while let Some(group) = reader.scan_group().await? {
        assert!(group.data_bytes <= length);
    }
    Ok(())
}

#[test]
fn fuzz_export_data_file() {
    let entry = ExportEntry { name: "state".into(), size: 4, ..Default::default() };
    let parts = [
        Part::Header(ExportHeader::default()),
        Part::Page(ExportPage { entries: vec![entry], is_last: true }),
        Part::Data(Bytes::from_static(b"data")),
    ];
    let frames = parts.map(|part| {
        let message = ExportPart { part: Some(part) }.encode_to_vec();
        [&(message.len() as u32 + 4).to_be_bytes()[..], &message, &[0; 4]].concat()
    });
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    fuzz_bytes(&[frames.concat()], move |input| {
        let mut bytes = input.to_vec();
        repair_checksums(&mut bytes);
        // The reader stops at the length of the input, so the file needs no truncation.
        std::os::unix::fs::FileExt::write_all_at(file.as_file(), &bytes, 0).unwrap();
        runtime.block_on(scan_file(file.path(), bytes.len() as u64)).is_ok()
    });
}

#[test]
fn fuzz_export_manifest() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    let manifest = Manifest {
        source_id: String::new(),
        format_version: 0,
        id: "id".into(),
        tenant: "tenant".into(),
        namespace: None,
        overrides: [("n".into(), tiermem_client::api::Overrides::default().into())].into(),
        files: Some(vec![Position::default()]),
    };
    manifest.store(directory.path()).unwrap();
    fuzz_bytes(&[fs::read(&path).unwrap()], move |input| {
        // A truncated file is flushed when it is closed; a new one is not.
        fs::remove_file(&path).unwrap();
        fs::write(&path, input).unwrap();
        Manifest::load(directory.path()).is_ok()
    });
}
