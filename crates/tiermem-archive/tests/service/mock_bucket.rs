//! An S3 service on loopback with what the bundled one lacks: versions and scripted refusals. It
//! stores a single key.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::http::request::Parts;
use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::Body;
use tokio::net::TcpListener;

/// Returns the status and the S3 error code with which a request is refused.
pub type SelectRefusal = Box<dyn Fn(&Parts) -> Option<(u16, &'static str)> + Send>;

#[derive(Default)]
pub struct Bucket {
    pub is_versioned: bool,
    /// The replies to a PUT and a DELETE name no version, as on MinIO with suspended versioning.
    pub omits_version_header: bool,
    /// The reply to a PUT names a version even without versioning.
    pub always_names_version: bool,
    /// The ID and the size of each version, oldest first. A delete marker has no size.
    pub versions: Vec<(usize, Option<usize>)>,
    pub requests: Vec<Parts>,
    pub select_refusal: Option<SelectRefusal>,
    /// Maps the checksum of a PUT to that in its reply.
    pub select_checksum: Option<fn(&str) -> &str>,
    /// The reply to a PUT, and that to a HEAD of its key, takes this long.
    pub put_delay: std::time::Duration,
    /// The path of the endpoint, which precedes the name of the bucket.
    pub endpoint_path: &'static str,
    /// The statuses of the next probes of preconditions. Later ones get 412.
    pub probe_statuses: std::collections::VecDeque<u16>,
    key: String,
    /// The ID of the current version, if the reply to its PUT has named it in a versioned bucket.
    named_version_id: Option<usize>,
    /// The path and the body of the latest PUT.
    upload: (String, Bytes),
}

impl Bucket {
    fn handle_request(&mut self, request: &Parts, body_size: usize) -> Response<String> {
        self.requests.push(request.clone());
        let (mut response, mut body) = (Response::builder().header("etag", "\"0\""), String::new());
        if let Some((status, code)) =
            self.select_refusal.as_ref().and_then(|select| select(request))
        {
            return response
                .status(status)
                .header("location", "/maintenance")
                .body(format!("<Error><Code>{code}</Code></Error>"))
                .unwrap();
        }
        let header_name = "x-amz-checksum-crc64nvme";
        if let Some((select, value)) = self.select_checksum.zip(request.headers.get(header_name)) {
            response = response.header(header_name, select(value.to_str().unwrap()));
        }
        let query = urlencoding::decode(request.uri.query().unwrap_or_default()).unwrap();
        let path = request.uri.path().strip_prefix(self.endpoint_path).unwrap();
        match (request.method.as_str(), query.strip_prefix("versionId=")) {
            ("GET", _) if query == "versioning=" => {
                assert_eq!(path, "/bucket");
                let status = if self.is_versioned { "<Status>Suspended</Status>" } else { "" };
                body = format!("<VersioningConfiguration>{status}</VersioningConfiguration>");
            }
            // The tests list only after the deletion of the key.
            ("GET", _) if query.contains("list-type=") => body = "<ListBucketResult/>".into(),
            // A listing of the versions below a directory has one version in each page.
            ("GET", _) if query.contains("/&versions=") => {
                let start = query.split_once("version-id-marker=").map_or("0", |(_, index)| index);
                body = self.format_version_page(start.parse().unwrap());
            }
            ("GET", _) => {
                let expected_query = format!("prefix={}&versions=", self.key);
                assert_eq!((path, &*query), ("/bucket", &*expected_query));
                body = self.format_versions();
            }
            ("HEAD", _) => {
                let size = self.list_sizes().pop().flatten().expect("the key exists");
                response = response
                    .header("last-modified", "Fri, 08 Jan 2027 06:30:00 GMT")
                    .header("x-amz-version-id", self.named_version_id.unwrap())
                    .header("content-length", size);
            }
            ("DELETE", Some(id)) => {
                self.versions.retain(|version| version.0.to_string() != id);
                self.named_version_id.take_if(|named_id| named_id.to_string() == id);
            }
            // A probe has another key, and is not stored.
            (method, _) if path.ends_with(".probe") => {
                if method == "DELETE" && self.is_versioned && !self.omits_version_header {
                    response = response.header("x-amz-delete-marker", "true");
                } else if method == "PUT"
                    && (self.always_names_version
                        || self.is_versioned && !self.omits_version_header)
                {
                    response = response.header("x-amz-version-id", "probe");
                }
            }
            (method, _) => {
                let path = urlencoding::decode(path).unwrap();
                self.key = path.strip_prefix("/bucket/").unwrap().to_owned();
                let (id, size) = (self.requests.len(), (method == "PUT").then_some(body_size));
                self.versions.push((id, size));
                self.named_version_id =
                    size.map(|_| id).filter(|_| self.is_versioned && !self.omits_version_header);
                if !self.is_versioned {
                    self.versions.retain(|version| version.0 == id && size.is_some());
                    if self.always_names_version && size.is_some() {
                        response = response.header("x-amz-version-id", id);
                    }
                } else if !self.omits_version_header {
                    response = match size {
                        None => response.header("x-amz-delete-marker", "true"),
                        Some(_) => response.header("x-amz-version-id", id),
                    };
                }
            }
        }
        response.body(body).unwrap()
    }

    fn format_version_page(&self, index: usize) -> String {
        let (entries, key, next) = (self.format_entries(), &self.key, index + 1);
        format!(
            "<ListVersionsResult>{}<IsTruncated>{}</IsTruncated><NextKeyMarker>{key}</NextKeyMarker>\
             <NextVersionIdMarker>{next}</NextVersionIdMarker></ListVersionsResult>",
            entries.get(index).map_or("", String::as_str),
            next < entries.len()
        )
    }

    fn format_versions(&self) -> String {
        format!("<ListVersionsResult>{}</ListVersionsResult>", self.format_entries().concat())
    }

    fn format_entries(&self) -> Vec<String> {
        let entries = self.versions.iter().rev().enumerate().map(|(index, (id, size))| {
            let (tag, key) = (size.map_or("DeleteMarker", |_| "Version"), &self.key);
            let is_latest = index == 0;
            format!(
                "<{tag}><Key>{key}</Key><VersionId>{id}</VersionId>\
                 <IsLatest>{is_latest}</IsLatest><Size>{}</Size></{tag}>",
                size.unwrap_or(0)
            )
        });
        entries.collect()
    }

    pub fn list_sizes(&self) -> Vec<Option<usize>> {
        self.versions.iter().map(|(_, size)| *size).collect()
    }
}

/// The reply to a ranged GET of all of `data`.
pub fn create_object_response(data: Bytes) -> Response<Body> {
    let range = format!("bytes 0-{}/{}", data.len() - 1, data.len());
    let response = Response::builder().status(206).header("etag", "\"0\"");
    response
        .header("content-length", data.len())
        .header("content-range", range)
        .body(data.into())
        .unwrap()
}

/// Starts a service that ends with the runtime, and returns its endpoint and its state.
pub async fn start_bucket() -> (String, Arc<Mutex<Bucket>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let bucket = Arc::<Mutex<Bucket>>::default();
    let served_bucket = bucket.clone();
    let service = service_fn(move |request: Request<Incoming>| {
        let (bucket, (head, body)) = (served_bucket.clone(), request.into_parts());
        async move {
            let body = body.collect().await.unwrap().to_bytes();
            if head.uri.path().ends_with("/precondition-probe") {
                let status = bucket.lock().probe_statuses.pop_front().unwrap_or(412);
                let response = Response::builder().status(status).header("etag", "\"0\"");
                return Ok(response.body(Body::empty()).unwrap());
            }
            if head.method == "PUT" && !head.uri.path().ends_with("/checksum-probe") {
                bucket.lock().upload = (head.uri.path().into(), body.clone());
            }
            let (path, data) = bucket.lock().upload.clone();
            let delay = bucket.lock().put_delay
                * u32::from(path == head.uri.path() && head.method != "GET");
            tokio::time::sleep(delay).await;
            Ok::<_, Infallible>(match (head.method.as_str(), head.uri.path()) {
                ("GET", "/maintenance") => create_object_response("maintenance".into()),
                ("GET", requested) if requested == path => create_object_response(data),
                ("HEAD", _) if bucket.lock().named_version_id.is_none() => {
                    let mut response = Response::builder().status(404);
                    if bucket.lock().list_sizes().last() == Some(&None) {
                        response = response.header("x-amz-delete-marker", "true");
                    }
                    response.body(Body::empty()).unwrap()
                }
                _ => bucket.lock().handle_request(&head, body.len()).map(Body::from),
            })
        }
    });
    tokio::spawn(async move {
        loop {
            let stream = TokioIo::new(listener.accept().await.unwrap().0);
            tokio::spawn(http1::Builder::new().serve_connection(stream, service.clone()));
        }
    });
    (endpoint, bucket)
}
