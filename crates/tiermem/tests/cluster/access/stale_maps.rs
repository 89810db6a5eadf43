//! Operator calls to a node whose cluster map is out of date.

use tiermem_client::ErrorKind::{PermissionDenied, Unavailable};
use tiermem_client::api::admin_client::AdminClient;
use tiermem_client::{Error, Result, Token, api};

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
        let request = api::DeclareLostRequest { names, ..Default::default() };
        let mut stub = AdminClient::new(self.open_channel(0).await);
        let result = stub.declare_lost(create_request(token, &[], request)).await;
        result.map(drop).map_err(|status| Error::from_status(&status).unwrap())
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
    secure.declare_lost(secure.credentials.get_admin_token(), 4).await.unwrap();

    // Three restarted nodes are no quorum until the two others have been declared lost.
    for index in [1, 2] {
        secure.cluster.node_mut(index).restart().await.unwrap();
    }
    expect_error(secure.declare_lost(Some(&revoked), 3).await, PermissionDenied);
    secure.declare_lost(Some(&valid), 3).await.unwrap();
    secure.cluster.client.group("n", "g").commit().put("state", "value").await.unwrap();
}
