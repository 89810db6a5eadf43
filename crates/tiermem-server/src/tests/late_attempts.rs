//! Attempts that arrive after a retry has succeeded and a newer change has followed.

use tiermem_client::format_request_id;
use tiermem_proto::api::access_client::AccessClient;
use tiermem_proto::api::admin_client::AdminClient;
use tiermem_proto::{REQUEST_ID_METADATA_KEY, TENANT_METADATA_KEY, TOKEN_SECRET_METADATA_KEY};
use tonic::Request;

use super::*;

const TENANT: &str = "a";

async fn create_tenant(client: &Client) {
    let request = api::PutTenantRequest { name: TENANT.into(), create: true, ..Default::default() };
    client.put_tenant(request).await.unwrap();
}

fn create_attempt<T>(id: api::RequestId, message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert(REQUEST_ID_METADATA_KEY, format_request_id(id).parse().unwrap());
    request.metadata_mut().insert(TOKEN_SECRET_METADATA_KEY, "a".repeat(64).parse().unwrap());
    request
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_deletion_and_late_forwarded_write_spare_the_next_tenant() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    create_tenant(&client).await;
    let incarnation = client.list_tenants().await.unwrap()[0].incarnation;
    let gateway = &nodes[0].gateway;
    let headers = [(TENANT_METADATA_KEY.parse().unwrap(), TENANT.parse().unwrap())];
    let service = gateway.get_service().unwrap();
    let principal = gateway.access.authenticate(
        &service,
        &headers.into_iter().collect(),
        ([127, 0, 0, 1], 0).into(),
    );
    let data_service = data_service::DataService::new(gateway.clone(), principal.unwrap()).unwrap();
    let caller = data_service.authorize("commit", None, access::Metering::Exempt).await.unwrap();

    client.delete_tenant(TENANT).await.unwrap();
    create_tenant(&client).await;
    let group = client.with_tenant(TENANT).unwrap().group("n", "g");
    group.commit().put("state", "value").await.unwrap();

    let forwarder = gateway.get_caller_forwarder(caller).unwrap().with_timeout(TIMEOUT);
    let error = forwarder.delete_namespace("n").await.unwrap_err();
    assert!(error.message.contains("a deletion of the tenant"), "{error}");
    let deletion = api::DeleteTenantRequest { name: TENANT.into(), recursive: true, incarnation };
    AccessClient::new(nodes[0].connect().await).delete_tenant(deletion).await.unwrap();
    assert_eq!(group.get("state").await.unwrap().unwrap(), "value");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attempts_with_one_request_id_apply_once() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let create_update = |value: &str| api::UpdatePolicyRequest {
        values: [("backup.enabled".into(), value.into())].into(),
        ..Default::default()
    };
    let (channel, id) = (nodes[0].connect().await, client.create_request_id().await.unwrap());
    let mut admin = AdminClient::new(channel.clone());
    for expected in ["false", "true"] {
        let policy = admin.update_policy(create_attempt(id, create_update("false"))).await.unwrap();
        assert_eq!(policy.get_ref().values["backup.enabled"], expected);
        client.update_policy(create_update("true")).await.unwrap();
    }
    let future_id = api::RequestId { issue_time_us: u64::MAX, ..id };
    let result = admin.update_policy(create_attempt(future_id, create_update("false"))).await;
    assert_eq!(get_kind(&result.unwrap_err()), ErrorKind::InvalidArgument);
    let (mut access, id) = (AccessClient::new(channel), client.create_request_id().await.unwrap());
    for _ in 0..2 {
        let request = api::CreateTokenRequest { admin: true, ..Default::default() };
        access.create_token(create_attempt(id, request)).await.unwrap();
    }
    assert_eq!(client.list_tokens().await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_creation_has_a_known_outcome_after_its_request_id_has_expired() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let (channel, id) = (nodes[0].connect().await, client.create_request_id().await.unwrap());
    let creation = api::CreateTokenRequest { admin: true, ..Default::default() };
    let repeat_creation = async || {
        let (mut stub, deadline) = (AccessClient::new(channel.clone()), Instant::now() + TIMEOUT);
        loop {
            let result = stub.create_token(create_attempt(id, creation.clone())).await;
            match result.map_err(|status| Error::from_status(&status).unwrap()) {
                Err(error) if error.kind() != ErrorKind::RequestExpired => {
                    assert!(Instant::now() < deadline, "{error}")
                }
                result => return result.map(|response| response.into_inner().token),
            }
        }
    };
    let token = repeat_creation().await.unwrap();
    let service = nodes[0].gateway.get_service().unwrap();
    while service.get_map().unwrap().extension.request_log.floor_us <= id.issue_time_us {
        create_tenant(&client).await;
    }
    assert_eq!(repeat_creation().await.unwrap(), token);
    client.revoke_token(client.list_tokens().await.unwrap()[0].id).await.unwrap();
    assert!(repeat_creation().await.unwrap_err().detail.may_reissue);
    assert_eq!(client.list_tokens().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_without_an_answer_has_an_unknown_outcome() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, _) = start_cluster(root.path()).await;
    futures::future::join_all(nodes.split_off(1).into_iter().map(TestNode::stop)).await;
    let (service, request) = (nodes[0].gateway.get_service().unwrap(), Default::default());
    // While this node still leads the control group, its proposal has an unknown outcome anyway.
    let wait_for_no_leader = async {
        while service.update_policy(&request).await.unwrap_err().kind() != ErrorKind::Unavailable {}
    };
    tokio::time::timeout(TIMEOUT, wait_for_no_leader).await.unwrap();
    let error = gateway::run_change(&service, service.update_policy(&request)).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::OutcomeUnknown, "{error}");
}
