//! Signs and revokes the tokens that the cluster does not store.

use std::time::Duration;

use futures::future::BoxFuture;
use tiermem_proto::round_up_to_microseconds;

use crate::api::signed_tokens_client::SignedTokensClient;
use crate::api::{RevokeSignedTokensRequest, SignTokenRequest};
use crate::requirement::Requirement;
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result, Token, limits};

/// What a signed token may do. The default is everything that its tenant may do.
#[derive(Clone, Debug, Default)]
pub struct TokenRights {
    /// The only namespace that the token may change.
    pub namespace: Option<String>,
    /// At most 32 further namespaces, which it may only read.
    pub read_namespaces: Vec<String>,
    /// The token may change nothing.
    pub read_only: bool,
}

impl Client {
    /// Signs a token of the tenant of this client, whose own token must have all `rights`. The result expires
    /// after `lifetime`, at most 7 days, and ends with the token of this client.
    pub fn sign_token(
        &self,
        rights: TokenRights,
        lifetime: Duration,
    ) -> BoxFuture<'_, Result<Token>> {
        let TokenRights { namespace, read_namespaces, read_only } = rights;
        let lifetime_us = round_up_to_microseconds(lifetime);
        let request = SignTokenRequest { namespace, read_namespaces, read_only, lifetime_us };
        Box::pin(async move {
            let state = RetryState::new(Semantics::Read, None);
            let (request, state) =
                (&request, state.with_requirement(Some(Requirement::SIGNED_TOKENS)));
            let call = self.call_unary(Target::AnyNode, state, |attempt| async move {
                let mut stub = SignedTokensClient::new(attempt.create_data_channel());
                stub.sign_token(attempt.wrap_message(request.clone())).await
            });
            Ok(Token::parse(&call.await?.token, "the response")?)
        })
    }

    /// Ends the tokens that have been signed with `namespace` as their [`TokenRights::namespace`], and those
    /// that they have signed. Returns the names of the nodes that have not learned of it yet.
    pub fn revoke_signed_tokens<'a>(
        &'a self,
        namespace: &'a str,
    ) -> BoxFuture<'a, Result<Vec<String>>> {
        Box::pin(async move {
            limits::validate_name("namespace", namespace)?;
            let state = RetryState::new(Semantics::Idempotent, None);
            let state = state.with_requirement(Some(Requirement::SIGNED_TOKENS));
            let call = self.call_unary(Target::AnyNode, state, |attempt| async move {
                let request = RevokeSignedTokensRequest { namespace: namespace.to_owned() };
                let mut stub = SignedTokensClient::new(attempt.create_data_channel());
                stub.revoke_signed_tokens(attempt.wrap_message(request)).await
            });
            Ok(call.await?.unreached_nodes)
        })
    }
}
