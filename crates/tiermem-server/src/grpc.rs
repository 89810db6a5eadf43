//! The gRPC server, and what its services share.

mod checksums;
pub(crate) mod deadline;
mod element_count;
pub(crate) mod listener;
pub(crate) mod method;
pub(crate) mod request_body;

use std::fmt::Debug;
use std::sync::{Arc, Weak};

use tiermem_client::{RequestId, parse_request_id};
use tiermem_node::NodeService;
use tiermem_proto::{Error, ErrorKind, REQUEST_ID_METADATA_KEY, Result};
use tonic::{Code, Request, Response, Status};

use crate::access::Principal;
use crate::account::StreamAccount;
use crate::audit::AuditedCall;
use crate::gateway::{Gateway, confirm_token};

/// The result of a gRPC method.
pub(crate) type Reply<T> = Result<Response<T>, Status>;

impl Gateway {
    /// The current boot, if the caller is an admin. It passes the message to the audit log.
    pub fn authorize_admin<T: Debug>(&self, request: &Request<T>) -> Result<Arc<NodeService>> {
        get_principal(request)?.require_admin()?;
        if let Some(audited_call) = find_audited_call(request) {
            audited_call.record_request(request.get_ref());
        }
        self.get_service()
    }

    /// As [`Self::authorize_admin`], with a cluster map that has every reported change.
    pub async fn confirm_admin<T: Debug>(&self, request: &Request<T>) -> Result<Arc<NodeService>> {
        let service = self.authorize_admin(request)?;
        confirm_token(&service, get_principal(request)?).await?.map(|()| service)
    }

    /// As [`Self::confirm_admin`], for a call that must work without the control group.
    pub async fn confirm_admin_token<T: Debug>(
        &self,
        request: &Request<T>,
    ) -> Result<Arc<NodeService>> {
        let service = self.authorize_admin(request)?;
        confirm_token(&service, get_principal(request)?).await.map(|_refresh| service)
    }
}

/// The request ID of an operator call, if it has one.
pub(crate) fn extract_request_id<T>(request: &Request<T>) -> Result<Option<RequestId>> {
    let value = request.metadata().get(REQUEST_ID_METADATA_KEY);
    value.map(|value| parse_request_id(value.to_str().unwrap_or_default())).transpose()
}

pub(crate) fn get_principal<T>(request: &Request<T>) -> Result<&Principal> {
    request.extensions().get().ok_or_else(|| Error::internal("the call was not authenticated"))
}

/// The audit record of an operator call, if it has one.
pub(crate) fn find_audited_call<T>(request: &Request<T>) -> Option<Arc<AuditedCall>> {
    request.extensions().get::<Weak<AuditedCall>>()?.upgrade()
}

/// The account for the memory of the stream of `request`.
pub(crate) fn get_account<T>(request: &Request<T>) -> Result<Arc<StreamAccount>> {
    request.extensions().get().cloned().ok_or_else(|| Error::internal("the request has no account"))
}

/// Converts the failure of tonic to receive a request message, which therefore had no effect.
pub(crate) fn convert_receive_error(status: &Status) -> Error {
    if let Some(error) = Error::from_status(status) {
        return error;
    }
    let cause = status.message();
    match status.code() {
        Code::OutOfRange => Error::new(
            ErrorKind::LimitExceeded,
            format!("a request message is too large; send large data with CommitStream: {cause}"),
        ),
        // Failures of the connection have a source, and failures of the decoder have none.
        Code::Internal if std::error::Error::source(status).is_none() => {
            Error::invalid_argument(format!("a request message is malformed: {cause}"))
        }
        _ => Error::unavailable(format!("the request was interrupted: {cause}")),
    }
}
