//! The pack store against the features of other S3 services: settings, refusals and versions.

use std::sync::Arc;

use tiermem_proto::{BootId, Epoch, GroupKey, PackId, PayloadId, ShardId, codec};
use tiermem_storage::Result;
use tiermem_storage::pack::{OpenRequests, PackBuilder, PackStore, connect_with_variables};

use crate::mock_bucket::start_bucket;

const BOOT: BootId = BootId([7; 16]);
pub const PACK: PackId = PackId { shard: ShardId(3), epoch: Epoch(1), boot: BOOT, ordinal: 0 };

fn parse_pairs(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split_whitespace().map(|pair| pair.split_once('=').unwrap())
}

/// Connects with static keys and with `variables`, a list of `NAME=VALUE`.
pub fn connect_packs(endpoint: &str, variables: &str) -> Result<PackStore> {
    let keys = parse_pairs("AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test");
    let variables =
        keys.chain(parse_pairs(variables)).map(|(name, value)| (name.into(), value.into()));
    let store = connect_with_variables("s3://bucket/a prefix", Some(endpoint), variables)?;
    Ok(crate::fixture::create_pack_store(store, BOOT).with_scheduler(Arc::default()))
}

#[tokio::test]
async fn settings_reach_uploads_and_tombstones() {
    // A header with an empty value must be absent.
    let cases = [
        ("", "x-amz-content-sha256=UNSIGNED-PAYLOAD x-amz-checksum-crc64nvme=*"),
        ("AWS_CHECKSUM_ALGORITHM=sha256", "x-amz-checksum-sha256=* x-amz-checksum-crc64nvme="),
        ("AWS_CHECKSUM_ALGORITHM=none", "x-amz-checksum-sha256= x-amz-checksum-crc64nvme="),
        ("AWS_REQUEST_CHECKSUM_CALCULATION=when_required", "x-amz-checksum-crc64nvme="),
        (
            "AWS_SERVER_SIDE_ENCRYPTION=aws:kms AWS_SSE_KMS_KEY_ID=key",
            "x-amz-server-side-encryption=aws:kms x-amz-server-side-encryption-aws-kms-key-id=key",
        ),
        (
            "AWS_SERVER_SIDE_ENCRYPTION=sse-c AWS_SSE_CUSTOMER_KEY_BASE64=a2V5",
            "x-amz-server-side-encryption-customer-key=a2V5",
        ),
        ("AWS_REQUEST_PAYER=true", "x-amz-request-payer=requester"),
        ("AWS_SESSION_TOKEN=token", "x-amz-security-token=token"),
        ("AWS_USER_AGENT=agent", "user-agent=agent"),
        ("AWS_SKIP_SIGNATURE=true", "authorization="),
    ];
    for (variables, expected_headers) in cases {
        let (endpoint, bucket) = start_bucket().await;
        let packs = connect_packs(&endpoint, variables).unwrap();
        packs.upload(PACK, PackBuilder::default()).await.unwrap();
        packs.fence_upload(PACK).await.unwrap();
        let requests = &bucket.lock().requests;
        assert_eq!(requests.len(), 2);
        for headers in requests.iter().map(|request| &request.headers) {
            for (name, expected) in parse_pairs(expected_headers) {
                let actual = headers.get(name).map_or("", |value| value.to_str().unwrap());
                let is_match = actual == expected || (expected == "*" && !actual.is_empty());
                assert!(is_match, "{variables}: {name} is {actual:?}");
            }
            let has_checksum = headers.keys().any(|name| name.as_str().contains("-checksum-"));
            assert!(has_checksum || headers["x-amz-content-sha256"].len() == 64, "{headers:?}");
        }
    }
}

#[tokio::test]
async fn line_end_of_a_variable_is_ignored() {
    let (endpoint, bucket) = start_bucket().await;
    let pairs = "AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=key AWS_SESSION_TOKEN=token \
                 AWS_REGION=region";
    let variables = parse_pairs(pairs).map(|(name, value)| (name.into(), format!("{value}\r\n")));
    let store = connect_with_variables("s3://bucket", Some(&endpoint), variables).unwrap();
    PackStore::new(store, BOOT).upload(PACK, PackBuilder::default()).await.unwrap();
    let headers = &bucket.lock().requests[0].headers;
    let authorization = headers["authorization"].to_str().unwrap();
    assert!(authorization.contains("Credential=id/") && authorization.contains("/region/"));
    assert_eq!(headers["x-amz-security-token"], "token");
}

#[tokio::test]
async fn secret_that_is_no_header_value_is_named_and_not_shown() {
    let (endpoint, _bucket) = start_bucket().await;
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, "hidden\n").unwrap();
    for (name, value) in [
        ("AWS_ACCESS_KEY_ID", "hidden\nline"),
        ("AWS_SECRET_ACCESS_KEY", "\u{feff}hidden"),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.path().to_str().unwrap()),
    ] {
        let pairs = parse_pairs("AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=key");
        let variables =
            pairs.chain([(name, value)]).map(|(name, value)| (name.into(), value.into()));
        let result = connect_with_variables("s3://bucket", Some(&endpoint), variables);
        let message = result.expect_err(name).to_string();
        assert!(message.contains(name) && !message.contains("hidden"), "{message}");
    }
}

#[tokio::test]
async fn unusable_setting_is_named() {
    let (endpoint, _bucket) = start_bucket().await;
    let cases = "AWS_CHECKSUM_ALGORITHM=md4 AWS_REQUEST_CHECKSUM_CALCULATION=never \
                 AWS_SERVER_SIDE_ENCRYPTION=kms AWS_SSE_KMS_KEY_ID=key AWS_SSE_KMS_KEY=key \
                 AWS_SSE_CUSTOMER_KEY_BASE64=a2V5 AWS_CONDITIONAL_PUT=disabled AWS_TIMEOUT=1s \
                 AWS_HTTP2_ONLY=true AWS_ALLOW_HTTP=false AWS_UNSIGNED_PAYLOAD=maybe \
                 AWS_VIRTUAL_HOSTED_STYLE_REQUEST=true AWS_CA_BUNDLE=/dev/null \
                 AWS_PROXY_EXCLUDES=localhost AWS_SECRET_ACCESS_KEY=";
    for (name, value) in parse_pairs(cases) {
        let error = connect_packs(&endpoint, &format!("{name}={value}")).err().expect(name);
        assert!(error.to_string().contains(name), "{name}: {error}");
    }
}

#[tokio::test]
async fn refused_upload_needs_no_tombstone_and_names_its_cause() {
    let cases = [
        (400, "ExpiredToken", true, "AWS_SESSION_TOKEN"),
        (400, "InvalidArgument", true, "AWS_CHECKSUM_ALGORITHM"),
        (501, "NotImplemented", true, "If-None-Match"),
        (200, "InternalError", false, "status 200 and an error"),
        (400, "BadDigest", true, "BadDigest"),
        (403, "AccessDenied", true, "AWS_SERVER_SIDE_ENCRYPTION"),
        (429, "TooManyRequests", true, "429"),
        (503, "SlowDown", true, "SlowDown"),
        (500, "InternalError", false, "500"),
        (504, "", false, "504"),
    ];
    let check_case = async |(status, code, is_definite, expected_text)| {
        let (endpoint, bucket) = start_bucket().await;
        bucket.lock().select_refusal = Some(Box::new(move |_| Some((status, code))));
        let (packs, open_requests) =
            (connect_packs(&endpoint, "").unwrap(), OpenRequests::default());
        let result = packs.upload_counted(PACK, PackBuilder::default(), &open_requests).await;
        let message = result.unwrap_err().to_string();
        assert!(message.contains::<&str>(expected_text), "{message}");
        assert_eq!(open_requests.is_empty(), is_definite, "{message}");
    };
    futures::future::join_all(cases.map(check_case)).await;
}

/// ARCHIVE-47
#[tokio::test]
async fn only_a_conflict_of_the_probe_permits_uploads() {
    let cases = [
        (vec![200, 429, 429, 412], None),
        (vec![200, 429, 429, 200], Some("in spite of `If-None-Match: *`")),
        ([vec![200], vec![429; 100]].concat(), Some("the probe of `If-None-Match: *`")),
    ];
    let check_case = async |(statuses, expected_text): (Vec<u16>, Option<&str>)| {
        let (endpoint, bucket) = start_bucket().await;
        bucket.lock().probe_statuses = statuses.into();
        let packs = connect_packs(&endpoint, "").unwrap();
        let result = packs.upload(PACK, PackBuilder::default()).await;
        let Some(expected_text) = expected_text else {
            return assert!(result.is_ok(), "{result:?}");
        };
        assert!(result.unwrap_err().to_string().contains(expected_text), "{expected_text}");
        assert!(packs.get_health().has_failure(), "{expected_text}");
        packs.upload(PACK, PackBuilder::default()).await.unwrap_err();
        assert_eq!(packs.get_traffic().put_requests, 1, "a pack was sent after a failed probe");
        let is_ignored = expected_text.contains("in spite");
        bucket.lock().probe_statuses.clear();
        assert_eq!(packs.ignores_preconditions().await, is_ignored);
        assert_eq!(packs.upload(PACK, PackBuilder::default()).await.is_err(), is_ignored);
    };
    futures::future::join_all(cases.map(check_case)).await;
}

#[tokio::test]
async fn upload_without_a_connection_needs_no_tombstone() {
    // The socket reserves a port on which nothing listens.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let packs = connect_packs(&format!("http://{}", socket.local_addr().unwrap()), "").unwrap();
    let open_requests = OpenRequests::default();
    packs.upload_counted(PACK, PackBuilder::default(), &open_requests).await.unwrap_err();
    assert!(open_requests.is_empty());
}

#[tokio::test]
async fn offline_pack_is_not_blamed_on_the_credentials() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().select_refusal = Some(Box::new(|_| Some((403, "InvalidObjectState"))));
    let result = connect_packs(&endpoint, "").unwrap().read_directory(PACK).await;
    let message = result.unwrap_err().to_string();
    assert!(message.contains("offline storage class") && !message.contains("AWS_"), "{message}");
}

#[tokio::test]
async fn removal_of_a_pack_leaves_no_version_with_its_bytes() {
    for (is_versioned, omits_version_header) in [(false, false), (true, false), (true, true)] {
        for keeps_name in [false, true] {
            let (endpoint, bucket) = start_bucket().await;
            bucket.lock().is_versioned = is_versioned;
            bucket.lock().omits_version_header = omits_version_header;
            let packs = connect_packs(&endpoint, "").unwrap();
            // In the second round, the client already knows that the bucket has versions.
            for _ in 0..2 {
                packs.upload(PACK, PackBuilder::default()).await.unwrap();
                match keeps_name {
                    true => packs.replace_with_tombstone(PACK).await.unwrap(),
                    false => packs.delete(PACK).await.unwrap(),
                }
                assert_eq!(
                    bucket.lock().list_sizes(),
                    Vec::from_iter(keeps_name.then_some(Some(0)))
                );
            }
            let (traffic, requests) = (packs.get_traffic(), &bucket.lock().requests);
            let counts = ["GET", "DELETE"]
                .map(|method| requests.iter().filter(|r| r.method == method).count() as u64);
            // The bucket does not record the read of each of the two uploads.
            assert_eq!(
                [traffic.get_requests - 2 + traffic.list_requests, traffic.delete_requests],
                counts
            );
            // Each deletion asks once for the versioning state.
            let is_minimal = traffic.list_requests == 0 && counts[0] <= 2;
            assert!(is_versioned || keeps_name || is_minimal, "{traffic:?}");
        }
    }
}

/// ERASE-45
#[tokio::test]
async fn listing_of_a_sweep_has_the_packs_behind_delete_markers() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().is_versioned = true;
    let packs = connect_packs(&endpoint, "").unwrap();
    packs.upload(PACK, PackBuilder::default()).await.unwrap();
    let size = bucket.lock().list_sizes()[0].unwrap() as u64;
    bucket.lock().versions.push((usize::MAX, None));
    assert_eq!(packs.list_packs(PACK.shard).await.unwrap(), []);
    assert_eq!(packs.list_packs_with_hidden(PACK.shard).await.unwrap(), [(PACK, size)]);
    packs.delete(PACK).await.unwrap();
    assert_eq!(packs.list_packs_with_hidden(PACK.shard).await.unwrap(), []);
}

#[tokio::test]
async fn endpoint_with_a_path_leaves_no_version_of_a_deleted_pack() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().is_versioned = true;
    bucket.lock().endpoint_path = "/storage/s3";
    let packs = connect_packs(&format!("{endpoint}/storage/s3/"), "").unwrap();
    packs.upload(PACK, PackBuilder::default()).await.unwrap();
    packs.delete(PACK).await.unwrap();
    assert_eq!(bucket.lock().list_sizes(), []);
}

#[tokio::test]
async fn deletion_fails_while_a_version_cannot_be_deleted() {
    let cases: [&[&str]; 4] = [
        &["versions="],
        &["versionId="],
        &["versioning=", "versions="],
        &["versioning=", "versionId="],
    ];
    for refused_queries in cases {
        let (endpoint, bucket) = start_bucket().await;
        bucket.lock().is_versioned = true;
        bucket.lock().select_refusal = Some(Box::new(move |request| {
            let query = request.uri.query()?;
            refused_queries.iter().any(|part| query.contains(part)).then_some((403, "AccessDenied"))
        }));
        let packs = connect_packs(&endpoint, "").unwrap();
        let size = packs.upload(PACK, PackBuilder::default()).await.unwrap();
        for _ in 0..3 {
            let message = packs.delete(PACK).await.unwrap_err().to_string();
            assert!(message.contains("allow s3:ListBucketVersions"), "{message}");
        }
        // A delete marker would hide the pack from the listing of a repeated sweep.
        assert_eq!(bucket.lock().list_sizes(), [Some(size as usize)], "{refused_queries:?}");
        bucket.lock().select_refusal = None;
        packs.delete(PACK).await.unwrap();
        assert_eq!(bucket.lock().list_sizes(), []);
    }
}

/// ERASE-60
#[tokio::test]
async fn error_with_status_200_is_neither_a_listing_nor_a_deletion() {
    let check_case = async |failing_query: &'static str| {
        let (endpoint, bucket) = start_bucket().await;
        bucket.lock().is_versioned = true;
        let packs = connect_packs(&endpoint, "").unwrap();
        let size = packs.upload(PACK, PackBuilder::default()).await.unwrap();
        bucket.lock().select_refusal = Some(Box::new(move |request| {
            request.uri.query()?.contains(failing_query).then_some((200, "InternalError"))
        }));
        let mut results = Vec::new();
        if failing_query != "versionId=" {
            results.push(packs.list_packs_with_hidden(PACK.shard).await.map(drop));
        }
        if failing_query != "list-type=" {
            results.push(packs.delete(PACK).await);
        }
        for result in results {
            let message = result.expect_err(failing_query).to_string();
            assert!(message.contains("InternalError"), "{failing_query}: {message}");
        }
        assert_eq!(bucket.lock().list_sizes(), [Some(size as usize)], "{failing_query}");
        bucket.lock().select_refusal = None;
        packs.delete(PACK).await.unwrap();
        assert_eq!(bucket.lock().list_sizes(), [], "{failing_query}");
    };
    let queries = ["list-type=", "versioning=", "versions=", "versionId="];
    futures::future::join_all(queries.map(check_case)).await;
}

#[tokio::test]
async fn refused_listing_names_the_missing_feature() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().select_refusal = Some(Box::new(|_| Some((501, "NotImplemented"))));
    let result = connect_packs(&endpoint, "").unwrap().list_packs(PACK.shard).await;
    let message = result.unwrap_err().to_string();
    assert!(message.contains("ListObjectsV2 with the parameter `start-after`"), "{message}");
}

#[tokio::test]
async fn version_ids_without_versioning_need_no_permission_for_versions() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().always_names_version = true;
    let packs = connect_packs(&endpoint, "").unwrap();
    for put_refusal in PUT_REFUSALS {
        bucket.lock().select_refusal = None;
        packs.upload(PACK, PackBuilder::default()).await.unwrap();
        bucket.lock().select_refusal = Some(refuse_version_requests(put_refusal));
        packs.delete(PACK).await.unwrap();
        assert_eq!(bucket.lock().list_sizes(), [], "put_refusal={put_refusal:?}");
    }
    for put_refusal in PUT_REFUSALS.into_iter().flatten() {
        // A new process that has seen no version ID needs no accepted probe.
        bucket.lock().select_refusal = None;
        packs.upload(PACK, PackBuilder::default()).await.unwrap();
        bucket.lock().select_refusal = Some(refuse_version_requests(Some(put_refusal)));
        connect_packs(&endpoint, "").unwrap().delete(PACK).await.unwrap();
        assert_eq!(bucket.lock().list_sizes(), [], "put_refusal={put_refusal:?}");

        // One that has seen a version ID needs an accepted probe to exclude suspended versioning.
        bucket.lock().select_refusal = None;
        let restarted_packs = connect_packs(&endpoint, "").unwrap();
        let size = restarted_packs.upload(PACK, PackBuilder::default()).await.unwrap();
        bucket.lock().select_refusal = Some(refuse_version_requests(Some(put_refusal)));
        let message = restarted_packs.delete(PACK).await.unwrap_err().to_string();
        assert!(message.contains("allow s3:GetBucketVersioning"), "{message}");
        assert_eq!(bucket.lock().list_sizes(), [Some(size as usize)]);
        bucket.lock().select_refusal = Some(refuse_version_requests(None));
        restarted_packs.delete(PACK).await.unwrap();
        assert_eq!(bucket.lock().list_sizes(), [], "put_refusal={put_refusal:?}");
    }
}

const PUT_REFUSALS: [Option<(u16, &str)>; 3] =
    [None, Some((507, "InsufficientStorage")), Some((400, "QuotaExceeded"))];

fn refuse_version_requests(
    put_refusal: Option<(u16, &'static str)>,
) -> crate::mock_bucket::SelectRefusal {
    Box::new(move |request| match request.uri.query() {
        Some(_) => Some((403, "AccessDenied")),
        None => put_refusal.filter(|_| request.method == "PUT"),
    })
}

#[tokio::test]
async fn suspended_versioning_needs_the_permissions_for_versions() {
    for put_refusal in PUT_REFUSALS {
        let (endpoint, bucket) = start_bucket().await;
        bucket.lock().is_versioned = true;
        let packs = connect_packs(&endpoint, "").unwrap();
        packs.upload(PACK, PackBuilder::default()).await.unwrap();
        bucket.lock().omits_version_header = true;
        bucket.lock().select_refusal = Some(refuse_version_requests(put_refusal));
        let message = packs.delete(PACK).await.unwrap_err().to_string();
        let expected =
            put_refusal.map_or("allow s3:ListBucketVersions", |_| "allow s3:GetBucketVersioning");
        assert!(message.contains(expected), "{message}");
    }
}

/// Either suspended versioning hides the version of the pack, or the pack precedes the versioning.
#[tokio::test]
async fn new_process_without_the_permissions_for_versions_hides_no_version() {
    for (is_suspended, keeps_name) in [(true, false), (true, true), (false, false), (false, true)] {
        let (endpoint, bucket) = start_bucket().await;
        bucket.lock().is_versioned = is_suspended;
        let packs = connect_packs(&endpoint, "").unwrap();
        let size = packs.upload(PACK, PackBuilder::default()).await.unwrap();
        bucket.lock().is_versioned = true;
        bucket.lock().omits_version_header = is_suspended;
        bucket.lock().select_refusal = Some(refuse_version_requests(None));
        let restarted_packs = connect_packs(&endpoint, "").unwrap();
        let remove_pack = async || match keeps_name {
            true => restarted_packs.replace_with_tombstone(PACK).await,
            false => restarted_packs.delete(PACK).await,
        };
        let case = format!("is_suspended={is_suspended}, keeps_name={keeps_name}");
        let message = remove_pack().await.expect_err(&case).to_string();
        assert!(message.contains("allow s3:ListBucketVersions"), "{case}: {message}");
        assert_eq!(bucket.lock().list_sizes(), [Some(size as usize)], "{case}");
        bucket.lock().select_refusal = None;
        remove_pack().await.unwrap();
        assert_eq!(bucket.lock().list_sizes(), Vec::from_iter(keeps_name.then_some(Some(0))));
    }
}

/// ERASE-39. The object precedes the versioning, so no reply has a version ID.
#[tokio::test]
async fn sweep_hides_no_object_behind_a_delete_marker() {
    let refuse_version_deletion: crate::mock_bucket::SelectRefusal = Box::new(|request| {
        (!request.uri.query()?.ends_with("versions=")).then_some((403, "AccessDenied"))
    });
    let put_refusals = PUT_REFUSALS.into_iter().chain([Some((403, "AccessDenied"))]);
    let refusals = put_refusals.map(refuse_version_requests).chain([refuse_version_deletion]);
    let check_case = async |(index, select_refusal)| {
        let (endpoint, bucket) = start_bucket().await;
        let packs = connect_packs(&endpoint, "").unwrap();
        let size = packs.upload(PACK, PackBuilder::default()).await.unwrap();
        bucket.lock().is_versioned = true;
        bucket.lock().select_refusal = Some(select_refusal);
        let sweep = || tiermem_storage::pack::run_sweep_deletions(packs.delete(PACK));
        let message = sweep().await.unwrap_err().to_string();
        assert!(message.contains("allow s3:"), "index={index}: {message}");
        assert_eq!(bucket.lock().list_sizes(), [Some(size as usize)], "index={index}");
        bucket.lock().select_refusal = None;
        sweep().await.unwrap();
        assert_eq!(bucket.lock().list_sizes(), [], "index={index}");
    };
    futures::future::join_all(refusals.enumerate().map(check_case)).await;
}

#[tokio::test]
async fn redirected_put_or_delete_is_not_a_success() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().select_refusal = Some(Box::new(|_| Some((303, "SeeOther"))));
    let packs = connect_packs(&endpoint, "").unwrap();
    let upload = async { packs.upload(PACK, PackBuilder::default()).await.map(drop) };
    let results = tokio::join!(upload, packs.delete(PACK), packs.replace_with_tombstone(PACK));
    for result in <[_; 3]>::from(results) {
        assert!(
            result.as_ref().is_err_and(|error| error.to_string().contains("303")),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn slow_upload_completes_on_a_service_that_locks_its_key() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().put_delay = std::time::Duration::from_secs(6);
    let (mut builder, data) = (PackBuilder::default(), bytes::Bytes::from(vec![7; 1 << 20]));
    for sequence in 0..16 {
        let (id, checksum) = (PayloadId { boot: BOOT, sequence }, codec::compute_checksum(&data));
        let payload = tiermem_storage::Payload { id, checksum, data: data.clone() };
        builder.add(&GroupKey::new("tenant", "namespace", "group"), payload).unwrap();
    }
    connect_packs(&endpoint, "").unwrap().upload(PACK, builder).await.unwrap();
}

#[tokio::test]
async fn deleted_claim_leaves_no_version_unless_the_bucket_refuses_that() {
    for (is_suspended, is_refused, expected_count) in
        [(false, false, 0), (true, false, 0), (false, true, 2)]
    {
        let (endpoint, bucket) = start_bucket().await;
        bucket.lock().omits_version_header = is_suspended;
        bucket.lock().is_versioned = true;
        bucket.lock().select_refusal = Some(Box::new(move |request| {
            (is_refused && request.uri.query().is_some()).then_some((403, "AccessDenied"))
        }));
        let packs = connect_packs(&endpoint, "").unwrap();
        packs.write_claim(1, Default::default()).await.unwrap();
        packs.delete_claim(1).await.unwrap();
        assert_eq!(bucket.lock().versions.len(), expected_count, "is_refused={is_refused}");
    }
}
