//! The S3 operations, through a stock client and plain HTTP.

use std::time::Duration;

use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use object_store::{path::Path, signer::Signer};
use reqwest::Method;
use tempfile::TempDir;
use tiermem_archive::{FAULTS_PATH, STATS_PATH, Stats};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::{Service, generate_data, wait_until};

#[tokio::test]
async fn signed_and_unsigned_clients_read_each_others_objects() {
    let service = Service::start().await;
    let signed = service.connect_signed();
    for size in [0, 1, 3_000_001] {
        let (path, data) = (Path::from(format!("sizes/{size}")), generate_data(size, 0));
        signed.put(&path, data.clone().into()).await.unwrap();
        assert!(service.objects.get(&path).await.unwrap().bytes().await.unwrap() == data);
        assert_eq!(signed.head(&path).await.unwrap().size, size as u64);
    }
    let (source, copy) = (Path::from("sizes/3000001"), Path::from("copy"));
    signed.copy(&source, &copy).await.unwrap();
    signed.delete(&source).await.unwrap();
    assert!(matches!(signed.get(&source).await, Err(Error::NotFound { .. })));
    assert_eq!(signed.get_range(&copy, 1000..1010).await.unwrap(), generate_data(1010, 0)[1000..]);

    let path = Path::from("sizes/1");
    let url = signed.signed_url(Method::GET, &path, Duration::from_secs(60)).await.unwrap();
    let presigned_path = url.as_str().strip_prefix(&service.endpoint).unwrap();
    assert_eq!(service.send_request(Method::GET, presigned_path, "").await, (200, "\0".into()));
}

#[tokio::test]
async fn exactly_one_conditional_put_wins() {
    let Service { objects, .. } = &Service::start().await;
    let path = Path::from("contended");
    let mut mode = PutMode::Create;
    for round in 0..2 {
        let format_body = |writer| format!("{round}/{writer}");
        let puts =
            (0..16).map(|i| objects.put_opts(&path, format_body(i).into(), mode.clone().into()));
        let mut winners = Vec::new();
        for (writer, result) in join_all(puts).await.into_iter().enumerate() {
            match result {
                Ok(result) => winners.push((writer, result)),
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {}
                Err(error) => panic!("{error}"),
            }
        }
        let [(writer, result)] = &winners[..] else { panic!("winners: {winners:?}") };
        assert_eq!(objects.get(&path).await.unwrap().bytes().await.unwrap(), format_body(*writer));
        mode = PutMode::Update(UpdateVersion { e_tag: result.e_tag.clone(), version: None });
    }
}

#[tokio::test]
async fn listing_and_bulk_delete_span_pages() {
    let service = Service::start().await;
    let store = service.connect_signed();
    let paths: Vec<Path> =
        (0..1010).map(|i| format!("list/{}/é +{i:04}", i / 600).into()).collect();
    let puts = stream::iter(&paths).map(|path| store.put(path, "x".into()));
    puts.buffer_unordered(32).try_collect::<Vec<_>>().await.unwrap();
    store.put(&"list-other".into(), "x".into()).await.unwrap();

    let prefix = Path::from("list");
    let listing = store.list(Some(&prefix)).map_ok(|object| object.location);
    assert_eq!(listing.try_collect::<Vec<_>>().await.unwrap(), paths);
    assert_eq!(service.get_stats().await.list_requests, 2);
    let result = store.list_with_delimiter(Some(&prefix)).await.unwrap();
    assert_eq!(result.common_prefixes, ["list/0".into(), "list/1".into()]);

    let deletes = store.delete_stream(stream::iter(paths).map(Ok).boxed());
    assert_eq!(deletes.try_collect::<Vec<_>>().await.unwrap().len(), 1010);
    let stats = service.get_stats().await;
    assert_eq!((stats.object_count, stats.stored_bytes, stats.delete_requests), (1, 1, 2));
}

#[tokio::test]
async fn multipart_upload_is_invisible_until_it_completes() {
    let service = Service::start_in(TempDir::new().unwrap(), |c| c.capacity = ByteSize(3000)).await;
    let (store, path, data) = (service.connect_signed(), "large".into(), generate_data(2500, 0));
    let mut aborted = store.put_multipart(&path).await.unwrap();
    aborted.put_part(data.clone().into()).await.unwrap();
    aborted.abort().await.unwrap();

    let mut upload = store.put_multipart(&path).await.unwrap();
    let parts: Vec<_> =
        data.chunks(1000).map(|part| upload.put_part(part.to_vec().into())).collect();
    for part in parts.into_iter().rev() {
        part.await.unwrap();
    }
    assert!(matches!(store.head(&path).await, Err(Error::NotFound { .. })));
    upload.complete().await.unwrap();
    assert_eq!(store.get(&path).await.unwrap().bytes().await.unwrap(), data);
    assert_eq!(service.get_stats().await.stored_bytes, 2500);
}

#[tokio::test]
async fn arbitrary_keys_survive_a_restart_inside_the_directory() {
    let long_key = "é".repeat(512);
    let keys = ["../../../x", "/absolute", "a", "a/", "a/b", "a//b", "A", "%2F \0\n😀", &long_key];
    let format_path = |key| format!("/tiermem/{}", urlencoding::encode(key));
    let service = Service::start().await;
    for key in keys {
        assert_eq!(service.send_request(Method::PUT, &format_path(key), key).await.0, 200);
    }
    let service = Service::start_in(service.stop().await, |_| {}).await;
    for key in keys {
        assert_eq!(
            service.send_request(Method::GET, &format_path(key), "").await,
            (200, key.into())
        );
    }
    let bucket_directory = service.directory.path().join("data/buckets/tiermem");
    assert_eq!(bucket_directory.read_dir().unwrap().count(), keys.len());
}

#[tokio::test]
async fn requests_return_expected_status() {
    let too_long_path = format!("/tiermem/{}", "k".repeat(1025));
    let steps = [
        (Method::PUT, "/other/key", "data", 404, "NoSuchBucket"),
        (Method::PUT, "/other", "", 200, ""),
        (Method::PUT, "/other/key", "data", 200, ""),
        (Method::GET, "/", "", 200, "<Name>other</Name>"),
        (Method::GET, "/other", "", 200, "<Key>key</Key>"),
        (Method::GET, "/other?list-type=2&max-keys=-1", "", 400, "max-keys is -1"),
        (Method::DELETE, "/other", "", 409, "BucketNotEmpty"),
        (Method::DELETE, "/other/key", "", 204, ""),
        (Method::DELETE, "/other/key", "", 204, ""),
        (Method::DELETE, "/other", "", 204, ""),
        (Method::HEAD, "/other", "", 404, ""),
        (Method::DELETE, "/tiermem", "", 403, "cannot be deleted"),
        (Method::PUT, "/..%2Fother", "", 400, "InvalidBucketName"),
        (Method::PUT, &too_long_path, "data", 400, "KeyTooLong"),
        (Method::PUT, "/tiermem/key?partNumber=1&uploadId=x", "data", 404, "NoSuchUpload"),
        (Method::PUT, FAULTS_PATH, r#"{"hang": 1}"#, 400, "unknown field `hang`"),
        (Method::PUT, FAULTS_PATH, r#"{"hang_probability": 2}"#, 400, "hang_probability is 2"),
        (Method::PUT, FAULTS_PATH, r#"{"latency": {"min": "2s", "p99": "1s"}}"#, 400, "min is 2s"),
        (Method::PUT, FAULTS_PATH, r#"{"unavailable_probability": 1}"#, 200, ""),
        (Method::GET, "/tiermem/key", "", 503, "ServiceUnavailable"),
        (Method::PUT, FAULTS_PATH, "{}", 200, ""),
        (Method::GET, "/tiermem/key", "", 404, "NoSuchKey"),
        (Method::POST, STATS_PATH, "", 404, "unknown request"),
    ];
    let service = Service::start().await;
    for (method, path, body, expected_status, expected_text) in steps {
        let (status, text) = service.send_request(method.clone(), path, body).await;
        assert_eq!(status, expected_status, "{method} {path}: {text}");
        assert!(text.contains(expected_text), "{method} {path}: {text}");
    }
}

#[tokio::test]
async fn browser_requests_are_refused() {
    let service = Service::start().await;
    for path in [FAULTS_PATH, "/tiermem/key"] {
        let request = service.build_request(Method::PUT, path).header("origin", "null");
        assert_eq!(request.body(r#"{"full": true}"#).send().await.unwrap().status(), 403);
    }
    assert_eq!(service.send_request(Method::GET, "/tiermem/key", "").await.0, 404);
    assert_eq!(service.send_request(Method::PUT, "/tiermem/key", "data").await.0, 200);
}

#[tokio::test]
async fn body_is_stored_only_if_its_length_and_checksum_match() {
    let create_chunked_headers = |length| {
        vec![
            ("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"),
            ("x-amz-decoded-content-length", length),
            ("x-amz-trailer", "x-amz-checksum-crc32"),
        ]
    };
    let chunked_body = "5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n";
    let (md5, zero_sha256) = ("XUFAKrxLKna5cZ2REBfFkg==", "0".repeat(64));
    let cases = [
        ("md5", vec![("content-md5", md5)], "hello".into(), true),
        ("wrong md5", vec![("content-md5", md5)], "hellO".into(), false),
        ("wrong sha256", vec![("x-amz-content-sha256", &zero_sha256)], "hello".into(), false),
        ("chunked", create_chunked_headers("5"), chunked_body.into(), true),
        ("wrong trailer", create_chunked_headers("5"), chunked_body.replace("ll", "LL"), false),
        ("wrong length", create_chunked_headers("6"), chunked_body.to_owned(), false),
    ];
    let service = Service::start().await;
    for (case_name, headers, body, is_valid) in cases {
        let path = format!("/tiermem/{case_name}");
        let mut request = service.build_request(Method::PUT, &path).body(body);
        for (name, value) in headers {
            request = request.header(name, value);
        }
        let status = request.send().await.unwrap().status();
        assert_eq!(status, if is_valid { 200 } else { 400 }, "case: {case_name}");
        let stored = service.send_request(Method::GET, &path, "").await;
        assert_eq!(stored == (200, "hello".into()), is_valid, "case: {case_name}");
    }
    assert_eq!(service.get_stats().await.stored_bytes, 10);
}

#[tokio::test]
async fn interrupted_upload_frees_its_capacity() {
    let service = Service::start_in(TempDir::new().unwrap(), |c| c.capacity = ByteSize(10)).await;
    let address = service.endpoint.strip_prefix("http://").unwrap();
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    socket.write_all(b"PUT /tiermem/a HTTP/1.1\r\ncontent-length: 10\r\n\r\nhalf").await.unwrap();
    wait_until("reserved", async || service.get_stats().await.stored_bytes == 10).await;
    assert_eq!(service.send_request(Method::PUT, "/tiermem/b", "x").await.0, 507);
    socket.shutdown().await.unwrap();
    let _ = socket.read_to_end(&mut Vec::new()).await;
    wait_until("freed", async || service.get_stats().await.stored_bytes == 0).await;
    assert_eq!(service.send_request(Method::GET, "/tiermem/a", "").await.0, 404);
    assert_eq!(service.send_request(Method::PUT, "/tiermem/b", "0123456789").await.0, 200);
}

#[tokio::test]
async fn stats_count_requests_and_bytes() {
    let service = Service::start().await;
    let path = Path::from("key");
    service.objects.put(&path, generate_data(1000, 0).into()).await.unwrap();
    service.objects.put(&path, generate_data(600, 1).into()).await.unwrap();
    service.objects.get_range(&path, 10..110).await.unwrap();
    service.objects.head(&path).await.unwrap();
    service.objects.delete(&"absent".into()).await.unwrap();
    let expected = Stats {
        get_requests: 1,
        head_requests: 1,
        put_requests: 2,
        delete_requests: 1,
        uploaded_bytes: 1600,
        downloaded_bytes: 100,
        object_count: 1,
        stored_bytes: 600,
        capacity_bytes: 100 << 30,
        ..Stats::default()
    };
    assert_eq!(service.get_stats().await, expected);
}
