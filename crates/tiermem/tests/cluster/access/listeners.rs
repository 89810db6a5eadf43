//! The peer port and the archive service, and requests of browsers on every port.

use std::path::Path;

use reqwest::{Method, StatusCode};
use tiermem_archive::{FAULTS_PATH, STATS_PATH};
use tiermem_client::api::admin_client::AdminClient;
use tiermem_client::api::memory_client::MemoryClient;
use tiermem_proto::{BootId, Epoch, PackId, ShardId};
use tiermem_security::{Connector, Credentials, SERVER_NAME};
use tiermem_storage::pack::{PackBuilder, PackStore, PrivateService, connect_private};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tonic::Code;

use super::{SecureCluster, create_request};
use crate::support::{TIMEOUT, TestCluster};

const PEER_MAGIC: &str = "tiermem\n";

/// Sends `request`, and returns what arrives until the server closes the connection.
async fn exchange_bytes(mut stream: impl AsyncRead + AsyncWrite + Unpin, request: &str) -> String {
    let mut response = Vec::new();
    let exchange = async {
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        stream.read_to_end(&mut response).await
    };
    // The server may reset the connection.
    let _ = timeout(TIMEOUT, exchange).await.expect("the server closes the connection");
    String::from_utf8_lossy(&response).into_owned()
}

fn create_http_client(credentials: &Credentials) -> reqwest::Client {
    #[allow(deprecated, reason = "the product uses the same provider")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let root = reqwest::Certificate::from_pem(credentials.get_trust_store().get_pem().as_bytes());
    reqwest::Client::builder().no_proxy().tls_certs_only([root.unwrap()]).build().unwrap()
}

fn create_connector(directory: &Path) -> Connector {
    let credentials = Credentials::load(directory).unwrap();
    let identity = credentials.issue_identity(([127, 0, 0, 1], 0).into(), None).unwrap();
    identity.create_connector().unwrap()
}

#[tokio::test]
async fn peer_port_requires_a_certificate_of_the_cluster() {
    let secure = SecureCluster::start().await;
    let address = secure.cluster.node(0).peer_address();
    let is_greeted = async |connector: Connector| match connector.connect(&address).await {
        Ok(stream) => exchange_bytes(stream, PEER_MAGIC).await.contains(PEER_MAGIC),
        Err(_) => false,
    };
    let other_directory = tempfile::tempdir().unwrap();
    Credentials::generate(other_directory.path()).unwrap();
    assert!(is_greeted(create_connector(secure.get_directory())).await);
    assert!(!is_greeted(create_connector(other_directory.path())).await);
    assert!(!is_greeted(Connector::default()).await);

    // This client trusts the CA, as every tenant does, but has no certificate.
    let request = create_http_client(&secure.credentials).get(format!("https://{address}"));
    let error = format!("{:?}", request.send().await.unwrap_err());
    assert!(!error.contains("Parse"), "the node has sent its handshake: {error}");
}

#[tokio::test]
async fn archive_requires_tls_and_its_keys() {
    let secure = SecureCluster::start().await;
    let address = secure.cluster.archive().unwrap().endpoint();
    let (key_id, secret) = secure.credentials.derive_archive_keys();
    let connect_store = |secret_key: &str| {
        let service = PrivateService {
            host: None,
            address: address.parse().unwrap(),
            server_name: SERVER_NAME,
            tls_config: secure.credentials.get_trust_store().create_client_config(),
            key_id,
            secret_key,
        };
        connect_private("s3://tiermem", service).unwrap()
    };
    let list_objects = async |secret_key| connect_store(secret_key).list_with_delimiter(None).await;
    list_objects(secret.expose()).await.unwrap();
    assert!(list_objects("another secret").await.unwrap_err().to_string().contains("403"));

    // A signed upload has a checksum too, so it is not read back.
    let packs = PackStore::new(connect_store(secret.expose()), BootId::default());
    let pack = PackId { shard: ShardId(1), epoch: Epoch(1), boot: BootId::default(), ordinal: 0 };
    packs.upload(pack, PackBuilder::default()).await.unwrap();
    assert_eq!(packs.get_traffic().downloaded_bytes, 0);

    let http = create_http_client(&secure.credentials);
    assert!(http.get(format!("http://{address}{STATS_PATH}")).send().await.is_err());
    let tenant_token = secure.create_tenant("a").await;
    let admin_token = secure.credentials.get_admin_token().unwrap();
    let requests = [
        (Method::GET, "/tiermem"),
        (Method::PUT, "/tiermem/key"),
        (Method::DELETE, "/tiermem/key"),
        (Method::GET, STATS_PATH),
        (Method::PUT, FAULTS_PATH),
    ];
    for (method, path) in requests {
        for token in [None, Some(&tenant_token), Some(admin_token)] {
            let mut request = http.request(method.clone(), format!("https://{address}{path}"));
            if let Some(token) = token {
                request = request.bearer_auth(token.expose());
            }
            let status = request.body("{}").send().await.unwrap().status();
            match token == Some(admin_token) && path.starts_with("/_tiermem/") {
                true => assert_eq!(status, StatusCode::OK, "{method} {path}"),
                false => assert!(status.is_client_error(), "{method} {path}: {status}"),
            }
        }
    }
}

#[tokio::test]
async fn web_page_reaches_no_port_of_a_loopback_cluster() {
    let cluster = TestCluster::start().await;
    let send_request = async |address: &str, request_line: &str, headers: &str| {
        let request = format!(
            "{request_line} HTTP/1.1\r\n{headers}\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{{}}"
        );
        exchange_bytes(TcpStream::connect(address).await.unwrap(), &request).await
    };
    let archive = cluster.archive().unwrap().endpoint();
    let host = format!("host: {archive}");
    let browser_headers = [
        format!("{host}\r\norigin: https://page.example"),
        format!("{host}\r\nsec-fetch-site: cross-site"),
        "host: page.example\r\nsec-fetch-site: same-origin".to_owned(),
    ];
    let (stats, faults) = (format!("GET {STATS_PATH}"), format!("PUT {FAULTS_PATH}"));
    for line in ["PUT /tiermem/key", "GET /tiermem/key", "GET /tiermem", &stats, &faults] {
        for headers in &browser_headers {
            let response = send_request(&archive, line, headers).await;
            assert!(response.starts_with("HTTP/1.1 403"), "{line}, {headers}: {response}");
        }
        assert!(send_request(&archive, line, &host).await.starts_with("HTTP/1.1 200"), "{line}");
    }
    let form = format!("{host}\r\ncontent-type: multipart/form-data; boundary=b");
    assert!(send_request(&archive, "POST /tiermem", &form).await.starts_with("HTTP/1.1 403"));

    let node = cluster.node(0);
    for address in [node.endpoint(), node.peer_address()] {
        let headers = format!("host: {address}\r\ncontent-type: text/plain");
        let response = send_request(&address, "POST /tiermem.v1.Admin/GetStatus", &headers).await;
        assert!(!response.contains("HTTP/1"), "{address}: {response}");
    }
    let (uri, origin) = (format!("http://{}", node.endpoint()), [("origin", "null")]);
    let mut memory = MemoryClient::connect(uri.clone()).await.unwrap();
    let result = memory.get_routing(create_request(None, &origin, Default::default())).await;
    assert_eq!(result.unwrap_err().code(), Code::PermissionDenied);
    let mut admin = AdminClient::connect(uri).await.unwrap();
    let result = admin.get_status(create_request(None, &origin, Default::default())).await;
    assert_eq!(result.unwrap_err().code(), Code::PermissionDenied);
}
