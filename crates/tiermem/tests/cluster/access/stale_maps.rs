//! Operator calls to a node whose cluster map is out of date.

use tiermem_client::ErrorKind::{PermissionDenied, Unavailable};
use tiermem_client::api::access_client::AccessClient;
use tiermem_client::api::admin_client::AdminClient;
use tiermem_client::api::memory_client::MemoryClient;
use tiermem_client::{Error, Result, Token, api};
use tiermem_proto::TENANT_METADATA_KEY;

use super::{SecureCluster, create_request, expect_error};
use crate::support::assert_contains;

impl SecureCluster {
    async fn create_admin_token(&self) -> Token {
        let request = api::CreateTokenRequest { admin: true, ..Default::default() };
        self.cluster.client.create_token(request).await.unwrap()
    }

    /// Asks the first node to declare the node with `index` lost.
    async fn declare_lost(&self, token: Option<&Token>, index: usize) -> Result<()> {
        let names = vec![self.cluster.node(index).name().to_owned()];
        // The archive is stopped.
        let request =
            api::DeclareLostRequest { names, assume_no_other_quorum: true, ..Default::default() };
        let mut stub = AdminClient::new(self.open_channel(0).await);
        let result = stub.declare_lost(create_request(token, &[], request)).await;
        result.map(drop).map_err(|status| Error::from_status(&status).unwrap())
    }
}

/// The first node runs alone, and has missed the revocation of `revoked`.
async fn check_calls_without_a_confirmed_map(secure: &SecureCluster, revoked: &Token) {
    let (channel, revoked) = (secure.open_channel(0).await, Some(revoked));
    let mut admin = AdminClient::new(channel.clone());
    for result in [
        admin.update_policy(create_request(revoked, &[], Default::default())).await.map(drop),
        admin
            .take_archive_ownership(create_request(revoked, &[], Default::default()))
            .await
            .map(drop),
        admin
            .forget_archive_claim(create_request(revoked, &[], Default::default()))
            .await
            .map(drop),
        admin.get_policy(create_request(revoked, &[], Default::default())).await.map(drop),
    ] {
        assert_contains(result.unwrap_err().message(), &["cannot check whether token"]);
    }
    let (token, selection) = (secure.credentials.get_admin_token(), [(TENANT_METADATA_KEY, "new")]);
    let (mut access, mut memory) = (AccessClient::new(channel.clone()), MemoryClient::new(channel));
    for result in [
        access.list_tokens(create_request(token, &[], Default::default())).await.map(drop),
        access.list_tenants(create_request(token, &[], Default::default())).await.map(drop),
        access.delete_tenant(create_request(token, &[], Default::default())).await.map(drop),
        memory.stat(create_request(token, &selection, Default::default())).await.map(drop),
    ] {
        assert_eq!(result.map_err(|status| status.code()), Err(tonic::Code::Unavailable));
    }
}

#[tokio::test]
async fn node_that_missed_a_revocation_refuses_declare_lost() {
    let mut secure = SecureCluster::start().await;
    let (revoked, valid) = (secure.create_admin_token().await, secure.create_admin_token().await);
    secure.cluster.node_mut(0).kill();
    secure.cluster.client.revoke_token(revoked.get_parts().id).await.unwrap();
    secure.cluster.kill_all();

    secure.cluster.node_mut(0).restart().await.unwrap();
    let message = expect_error(secure.declare_lost(Some(&revoked), 4).await, Unavailable);
    assert_contains(&message, &["revoked", "admin.token"]);
    check_calls_without_a_confirmed_map(&secure, &revoked).await;
    secure.declare_lost(secure.credentials.get_admin_token(), 4).await.unwrap();

    // Three restarted nodes are no quorum until the two others have been declared lost.
    for index in [1, 2] {
        secure.cluster.node_mut(index).restart().await.unwrap();
    }
    expect_error(secure.declare_lost(Some(&revoked), 3).await, PermissionDenied);
    secure.declare_lost(Some(&valid), 3).await.unwrap();
    secure.cluster.client.group("n", "g").commit().put("state", "value").await.unwrap();
}
