//! Translates each supported S3 operation. s3s answers the others with `NotImplemented`.

use std::io::{Read, Seek, SeekFrom};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;

use super::Backend;
use super::multipart::MAX_PART_NUMBER;
use super::upload::{ReceivedBody, format_etag};
use crate::store::{Attributes, Destination, ListPage, ListQuery, ObjectRecord, Precondition};

const READ_BUFFER_BYTES: u64 = 256 << 10;
const MAX_PAGE_LENGTH: i32 = 1000;

type Reply<T> = S3Result<S3Response<T>>;

fn create_attributes(content_type: Option<ContentType>, metadata: Option<Metadata>) -> Attributes {
    Attributes { content_type, metadata: metadata.into_iter().flatten().collect() }
}

/// The conditional headers of a GET, a HEAD or the source of a copy.
struct ReadConditions {
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
    if_modified_since: Option<Timestamp>,
    if_unmodified_since: Option<Timestamp>,
}

impl ReadConditions {
    fn check(&self, record: &ObjectRecord) -> S3Result<()> {
        // HTTP dates have whole seconds.
        let seconds = record.modified.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let modified = Timestamp::from(UNIX_EPOCH + Duration::from_secs(seconds));
        let has_changed = match &self.if_match {
            Some(condition) => !record.matches(condition),
            None => self.if_unmodified_since.as_ref().is_some_and(|time| modified > *time),
        };
        let is_unchanged = match &self.if_none_match {
            Some(condition) => record.matches(condition),
            None => self.if_modified_since.as_ref().is_some_and(|time| modified <= *time),
        };
        match (has_changed, is_unchanged) {
            (true, _) => Err(s3_error!(PreconditionFailed, "key {:?} has changed", record.key)),
            (_, true) => Err(s3_error!(NotModified)),
            _ => Ok(()),
        }
    }
}

#[async_trait::async_trait]
impl S3 for Backend {
    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        let buckets = self.call_store(|store| store.list_buckets()).await?;
        let buckets = buckets.into_iter().map(|(name, time)| Bucket {
            name: Some(name),
            creation_date: Some(time.into()),
            bucket_region: None,
        });
        Ok(S3Response::new(ListBucketsOutput {
            buckets: Some(buckets.collect()),
            ..Default::default()
        }))
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        self.call_store(move |store| store.create_bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        self.check_bucket(&request.input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        self.check_bucket(&request.input.bucket).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Reply<DeleteBucketOutput> {
        self.call_store(move |store| store.delete_bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let PutObjectInput {
            bucket,
            key,
            if_match,
            if_none_match,
            body,
            content_type,
            metadata,
            ..
        } = request.input;
        if request.input.write_offset_bytes.is_some() {
            return Err(s3_error!(NotImplemented, "x-amz-write-offset-bytes is not supported"));
        }
        let precondition = Precondition { if_match, if_none_match };
        let destination = Destination { bucket, key, precondition };
        let destination = self
            .call_store(|store| store.check_destination(&destination).map(|()| destination))
            .await?;
        let ReceivedBody { staged, md5, checksums } =
            self.receive_body(&request.headers, body, Some(&destination)).await?;
        let (etag, attributes) = (format_etag(&md5), create_attributes(content_type, metadata));
        let record = self
            .call_store(|store| store.commit_object(destination, staged, etag, attributes))
            .await?;
        Ok(S3Response::new(PutObjectOutput {
            e_tag: Some(record.get_etag()),
            checksum_crc32: checksums.checksum_crc32,
            checksum_crc32c: checksums.checksum_crc32c,
            checksum_crc64nvme: checksums.checksum_crc64nvme,
            checksum_sha1: checksums.checksum_sha1,
            checksum_sha256: checksums.checksum_sha256,
            ..Default::default()
        }))
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let input = request.input;
        let CopySource::Bucket { bucket, key, .. } = input.copy_source else {
            return Err(s3_error!(NotImplemented, "x-amz-copy-source must be BUCKET/KEY"));
        };
        let (file, source) = self.call_store(move |store| store.open_object(&bucket, &key)).await?;
        let conditions = ReadConditions {
            if_match: input.copy_source_if_match,
            if_none_match: input.copy_source_if_none_match,
            if_modified_since: input.copy_source_if_modified_since,
            if_unmodified_since: input.copy_source_if_unmodified_since,
        };
        conditions.check(&source).map_err(|_| s3_error!(PreconditionFailed))?;
        let attributes = match input.metadata_directive {
            Some(directive) if directive.as_str() == MetadataDirective::REPLACE => {
                create_attributes(input.content_type, input.metadata)
            }
            _ => source.attributes.clone(),
        };
        let parse_condition = |name| {
            let header = request.headers.get(name);
            let condition = header.map(|value| ETagCondition::parse_http_header(value.as_bytes()));
            condition.transpose().map_err(|error| s3_error!(InvalidArgument, "{name}: {error}"))
        };
        let precondition = Precondition {
            if_match: parse_condition("if-match")?,
            if_none_match: parse_condition("if-none-match")?,
        };
        let destination = Destination { bucket: input.bucket, key: input.key, precondition };
        let record = self
            .call_store(move |store| {
                let (mut copy, staged) = store.stage_data(source.size, 0)?;
                std::io::copy(&mut file.take(source.size), &mut copy)?;
                store.commit_object(destination, staged, source.etag.clone(), attributes)
            })
            .await?;
        let copy_object_result = Some(CopyObjectResult {
            e_tag: Some(record.get_etag()),
            last_modified: Some(record.modified.into()),
            ..Default::default()
        });
        Ok(S3Response::new(CopyObjectOutput { copy_object_result, ..Default::default() }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        Ok(S3Response::new(self.read_object(request.input).await?))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let input = request.input;
        let get_input = GetObjectInput {
            bucket: input.bucket,
            key: input.key,
            range: input.range,
            part_number: input.part_number,
            if_match: input.if_match,
            if_none_match: input.if_none_match,
            if_modified_since: input.if_modified_since,
            if_unmodified_since: input.if_unmodified_since,
            ..Default::default()
        };
        let output = self.read_object(get_input).await?;
        Ok(S3Response::new(HeadObjectOutput {
            accept_ranges: output.accept_ranges,
            content_length: output.content_length,
            content_range: output.content_range,
            content_type: output.content_type,
            e_tag: output.e_tag,
            last_modified: output.last_modified,
            metadata: output.metadata,
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let DeleteObjectInput { bucket, key, if_match, .. } = request.input;
        let precondition = Precondition { if_match, if_none_match: None };
        self.call_store(move |store| store.delete_object(&bucket, &key, &precondition)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        self.check_bucket(&bucket).await?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for ObjectIdentifier { key, e_tag, .. } in delete.objects {
            let precondition =
                Precondition { if_match: e_tag.map(ETagCondition::ETag), if_none_match: None };
            let (bucket, reported_key) = (bucket.clone(), Some(key.clone()));
            match self
                .call_store(move |store| store.delete_object(&bucket, &key, &precondition))
                .await
            {
                Ok(()) if delete.quiet == Some(true) => {}
                Ok(()) => deleted.push(DeletedObject { key: reported_key, ..Default::default() }),
                Err(error) => errors.push(Error {
                    key: reported_key,
                    code: Some(error.code().as_str().into()),
                    message: error.message().map(Into::into),
                    version_id: None,
                }),
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        Ok(S3Response::new(self.list_page(request.input).await?))
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        let ListObjectsInput { bucket, prefix, delimiter, marker, max_keys, encoding_type, .. } =
            request.input;
        let input = ListObjectsV2Input {
            bucket,
            prefix,
            delimiter,
            start_after: marker,
            max_keys,
            encoding_type,
            ..Default::default()
        };
        let output = self.list_page(input).await?;
        let next_marker = match output.next_continuation_token {
            Some(token) if output.encoding_type.is_none() => Some(decode_token(&token)?),
            url_encoded_marker => url_encoded_marker,
        };
        Ok(S3Response::new(ListObjectsOutput {
            name: output.name,
            prefix: output.prefix,
            delimiter: output.delimiter,
            marker: output.start_after,
            max_keys: output.max_keys,
            encoding_type: output.encoding_type,
            is_truncated: output.is_truncated,
            next_marker,
            contents: output.contents,
            common_prefixes: output.common_prefixes,
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput { bucket, key, content_type, metadata, .. } = request.input;
        self.check_bucket(&bucket).await?;
        let attributes = create_attributes(content_type, metadata);
        Ok(S3Response::new(CreateMultipartUploadOutput {
            upload_id: Some(self.uploads.create_upload(bucket.clone(), key.clone(), attributes)),
            bucket: Some(bucket),
            key: Some(key),
            ..Default::default()
        }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let UploadPartInput { bucket, key, upload_id, part_number, body, .. } = request.input;
        if !(1..=MAX_PART_NUMBER).contains(&part_number) {
            return Err(s3_error!(
                InvalidArgument,
                "partNumber is {part_number}, expected 1 to {MAX_PART_NUMBER}"
            ));
        }
        let upload_key = (bucket, key, upload_id);
        drop(self.uploads.get_upload(&upload_key)?);
        let part = self.receive_body(&request.headers, body, None).await?;
        let e_tag = Some(ETag::Strong(format_etag(&part.md5)));
        self.uploads.get_upload(&upload_key)?.parts.insert(part_number, Arc::new(part));
        Ok(S3Response::new(UploadPartOutput { e_tag, ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let CompleteMultipartUploadInput {
            bucket, key, upload_id, if_match, if_none_match, ..
        } = request.input;
        let parts = request.input.multipart_upload.and_then(|list| list.parts).unwrap_or_default();
        let upload_key = (bucket.clone(), key.clone(), upload_id);
        let assembly = self.uploads.get_upload(&upload_key)?.select_parts(&parts)?;
        let precondition = Precondition { if_match, if_none_match };
        let destination = Destination { bucket: bucket.clone(), key, precondition };
        let record = self.call_store(|store| assembly.commit(store, destination)).await?;
        self.uploads.remove_upload(&upload_key);
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(record.key.clone()),
            e_tag: Some(record.get_etag()),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { bucket, key, upload_id, .. } = request.input;
        let upload_key = (bucket, key, upload_id);
        drop(self.uploads.get_upload(&upload_key)?);
        self.uploads.remove_upload(&upload_key);
        Ok(S3Response::new(Default::default()))
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        let ListMultipartUploadsInput { bucket, prefix, .. } = request.input;
        self.check_bucket(&bucket).await?;
        Ok(S3Response::new(ListMultipartUploadsOutput {
            uploads: Some(self.uploads.list_uploads(&bucket, &prefix.unwrap_or_default())),
            bucket: Some(bucket),
            is_truncated: Some(false),
            ..Default::default()
        }))
    }
}

fn decode_token(token: &str) -> S3Result<String> {
    let cursor = urlencoding::decode(token);
    Ok(cursor
        .map_err(|_| s3_error!(InvalidArgument, "invalid continuation-token {token:?}"))?
        .into())
}

impl Backend {
    async fn check_bucket(&self, bucket: &str) -> S3Result<()> {
        let bucket = bucket.to_owned();
        self.call_store(move |store| store.check_bucket(&bucket)).await
    }

    async fn read_object(&self, input: GetObjectInput) -> S3Result<GetObjectOutput> {
        let GetObjectInput { bucket, key, .. } = input;
        if input.part_number.is_some() {
            return Err(s3_error!(NotImplemented, "reading by partNumber is not supported"));
        }
        let (mut file, record) =
            self.call_store(move |store| store.open_object(&bucket, &key)).await?;
        let conditions = ReadConditions {
            if_match: input.if_match,
            if_none_match: input.if_none_match,
            if_modified_since: input.if_modified_since,
            if_unmodified_since: input.if_unmodified_since,
        };
        conditions.check(&record)?;
        let size = record.size;
        let range = match input.range {
            Some(range) => range.check(size)?,
            None => 0..size,
        };
        let length = range.end - range.start;
        file.seek(SeekFrom::Start(range.start)).map_err(s3s::S3Error::internal_error)?;
        let reader = tokio::fs::File::from_std(file).take(length);
        let body = ReaderStream::with_capacity(reader, length.clamp(1, READ_BUFFER_BYTES) as usize);
        let is_partial = input.range.is_some() && length > 0;
        Ok(GetObjectOutput {
            body: Some(StreamingBlob::wrap(body)),
            accept_ranges: Some("bytes".into()),
            content_length: Some(length as i64),
            content_range: is_partial
                .then(|| format!("bytes {}-{}/{size}", range.start, range.end - 1)),
            content_type: record.attributes.content_type.clone(),
            e_tag: Some(record.get_etag()),
            last_modified: Some(record.modified.into()),
            metadata: Some(record.attributes.metadata.clone().into_iter().collect()),
            ..Default::default()
        })
    }

    /// The continuation token is the URL-encoded last name of the page.
    async fn list_page(&self, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
        let max_keys = input.max_keys.unwrap_or(MAX_PAGE_LENGTH).min(MAX_PAGE_LENGTH);
        let query = ListQuery {
            prefix: input.prefix.clone().unwrap_or_default(),
            delimiter: input.delimiter.clone().unwrap_or_default(),
            cursor: match &input.continuation_token {
                Some(token) => decode_token(token)?,
                None => input.start_after.clone().unwrap_or_default(),
            },
            limit: usize::try_from(max_keys).map_err(|_| {
                s3_error!(InvalidArgument, "max-keys is {max_keys}, which is negative")
            })?,
        };
        let bucket = input.bucket.clone();
        let ListPage { objects, common_prefixes, next_cursor } =
            self.call_store(move |store| store.list_objects(&bucket, &query)).await?;

        let is_url_encoded = input.encoding_type.is_some();
        let encode_name = |name: &str| match is_url_encoded {
            true => urlencoding::encode(name).replace("%2F", "/"),
            false => name.to_owned(),
        };
        let describe_object = |record: &Arc<ObjectRecord>| Object {
            key: Some(encode_name(&record.key)),
            size: Some(record.size as i64),
            e_tag: Some(record.get_etag()),
            last_modified: Some(record.modified.into()),
            storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
            ..Default::default()
        };
        let describe_prefix = |prefix: &String| CommonPrefix { prefix: Some(encode_name(prefix)) };
        Ok(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(encode_name(&input.prefix.unwrap_or_default())),
            delimiter: input.delimiter.as_deref().map(encode_name),
            start_after: input.start_after.as_deref().map(encode_name),
            max_keys: Some(max_keys),
            encoding_type: input.encoding_type,
            continuation_token: input.continuation_token,
            key_count: Some((objects.len() + common_prefixes.len()) as i32),
            is_truncated: Some(next_cursor.is_some()),
            next_continuation_token: next_cursor.map(|name| urlencoding::encode(&name).into()),
            contents: Some(objects.iter().map(describe_object).collect()),
            common_prefixes: Some(common_prefixes.iter().map(describe_prefix).collect()),
            ..Default::default()
        })
    }
}
