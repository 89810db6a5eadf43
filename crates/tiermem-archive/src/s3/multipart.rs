//! Multipart uploads. Only a completed upload is durable: a restart aborts the others.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use s3s::crypto::{Checksum, Md5};
use s3s::dto::{CompletedPart, MultipartUpload};
use s3s::{S3Result, s3_error};

use super::upload::{ReceivedBody, format_etag};
use crate::store::{self, Attributes, Destination, ObjectRecord, Store};

pub(super) const MAX_PART_NUMBER: i32 = 10_000;

/// The bucket, the key and the upload ID.
pub(super) type UploadKey = (String, String, String);

pub(super) struct Upload {
    attributes: Attributes,
    pub parts: BTreeMap<i32, Arc<ReceivedBody>>,
}

#[derive(Default)]
pub(super) struct Uploads(Mutex<BTreeMap<UploadKey, Upload>>);

impl Uploads {
    /// Returns the upload ID.
    pub fn create_upload(&self, bucket: String, key: String, attributes: Attributes) -> String {
        let upload_id = format!("{:032x}", rand::random::<u128>());
        let upload = Upload { attributes, parts: BTreeMap::new() };
        self.0.lock().insert((bucket, key, upload_id.clone()), upload);
        upload_id
    }

    pub fn get_upload(&self, upload_key: &UploadKey) -> S3Result<MappedMutexGuard<'_, Upload>> {
        let (_, key, upload_id) = upload_key;
        MutexGuard::try_map(self.0.lock(), |uploads| uploads.get_mut(upload_key))
            .map_err(|_| s3_error!(NoSuchUpload, "key {key:?} has no upload {upload_id:?}"))
    }

    pub fn remove_upload(&self, upload_key: &UploadKey) -> Option<Upload> {
        self.0.lock().remove(upload_key)
    }

    pub fn list_uploads(&self, bucket: &str, prefix: &str) -> Vec<MultipartUpload> {
        let describe = |(_, key, upload_id): &UploadKey| MultipartUpload {
            key: Some(key.clone()),
            upload_id: Some(upload_id.clone()),
            ..MultipartUpload::default()
        };
        let uploads = self.0.lock();
        let selected =
            uploads.keys().filter(|(name, key, _)| name == bucket && key.starts_with(prefix));
        selected.map(describe).collect()
    }
}

/// The parts that become an object.
pub(super) struct Assembly {
    attributes: Attributes,
    parts: Vec<Arc<ReceivedBody>>,
}

impl Upload {
    pub fn select_parts(&self, requested: &[CompletedPart]) -> S3Result<Assembly> {
        if requested.is_empty() {
            return Err(s3_error!(InvalidRequest, "the list of parts is empty"));
        }
        if !requested.is_sorted_by(|left, right| left.part_number < right.part_number) {
            return Err(s3_error!(InvalidPartOrder, "the part numbers are not ascending"));
        }
        let find_part = |part: &CompletedPart| {
            let number = part.part_number.unwrap_or_default();
            let etag = part.e_tag.as_ref().map_or("", |etag| etag.value());
            let body = self.parts.get(&number).filter(|body| format_etag(&body.md5) == etag);
            body.cloned()
                .ok_or_else(|| s3_error!(InvalidPart, "no part {number} has ETag {etag:?}"))
        };
        let parts = requested.iter().map(find_part).collect::<S3Result<_>>()?;
        Ok(Assembly { attributes: self.attributes.clone(), parts })
    }
}

impl Assembly {
    /// Concatenates the parts. It blocks.
    pub fn commit(
        self,
        store: &Store,
        destination: Destination,
    ) -> store::Result<Arc<ObjectRecord>> {
        let size = self.parts.iter().map(|part| part.staged.get_size()).sum();
        let (mut file, staged) = store.stage_data(size, size)?;
        let mut md5 = Md5::new();
        for part in &self.parts {
            std::io::copy(&mut File::open(&part.staged.path)?, &mut file)?;
            md5.update(&part.md5);
        }
        let etag = format!("{}-{}", format_etag(&md5.finalize()), self.parts.len());
        store.commit_object(destination, staged, etag, self.attributes)
    }
}
