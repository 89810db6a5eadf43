//! `POST /v1/signed-tokens` and `DELETE .../signed-tokens`.

use axum::extract::Request;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tiermem_control::MAX_SIGNED_LIFETIME;
use tiermem_proto::api;

use super::call::{Call, Parameters};
use super::error::HttpResult;
use super::json::Json;
use super::types::{Empty, Name, NamespacePath};

/// The token of the caller must have all these rights.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SignTokenRequest {
    /// Without it, the token covers all namespaces of the tenant.
    namespace: Option<Name>,
    /// Further namespaces, which the token may only read. It needs `namespace`.
    #[serde(default)]
    #[schemars(length(max = 32))]
    read_namespaces: Vec<Name>,
    #[serde(default)]
    read_only: bool,
    /// At most 7 days. The token expires no later than that of the caller.
    #[schemars(range(min = 1, max = MAX_SIGNED_LIFETIME.as_micros() as u64))]
    lifetime_us: u64,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct SignedToken {
    token: String,
    /// The Unix time in microseconds from which it is refused.
    expiry_time_us: u64,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct RevocationReport {
    /// The nodes that accept the tokens until they reach the cluster again.
    unreached_nodes: Vec<String>,
}

pub(super) async fn sign_token(
    call: Call,
    _: Parameters<Empty>,
    request: Request,
) -> HttpResult<Json<SignedToken>> {
    let SignTokenRequest { namespace, read_namespaces, read_only, lifetime_us } =
        call.decode_body(request).await?;
    let request = api::SignTokenRequest {
        namespace: namespace.map(|name| name.0),
        read_namespaces: read_namespaces.into_iter().map(|name| name.0).collect(),
        read_only,
        lifetime_us,
    };
    let api::SignTokenResponse { token, expiry_time_us } = call.service.sign_token(request).await?;
    Ok(Json(SignedToken { token, expiry_time_us }))
}

pub(super) async fn revoke_signed_tokens(
    call: Call,
    Parameters(NamespacePath { namespace }, _): Parameters<NamespacePath>,
) -> HttpResult<Json<RevocationReport>> {
    let request = api::RevokeSignedTokensRequest { namespace };
    let unreached_nodes = call.service.revoke_signed_tokens(request).await?.unreached_nodes;
    Ok(Json(RevocationReport { unreached_nodes }))
}
