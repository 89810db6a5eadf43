//! The error of every API call, and its gRPC form.

use prost::Message;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status, metadata::MetadataValue};

use crate::api::pipeline_response::Failure;
use crate::api::{ErrorDetail, ErrorKind, RequestId};
use crate::{NodeId, codec};

const DETAIL_METADATA_KEY: &str = "tiermem-error-bin";
/// Percent-encoding can triple a message, and many gRPC libraries accept only 8 KiB of headers.
const MAX_STATUS_MESSAGE_BYTES: usize = 2048;

/// The result of an API call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed call. [`ErrorKind`] states what the caller may assume and do.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// Names the parameters and values.
    pub message: String,
    /// The machine-readable part.
    pub detail: ErrorDetail,
}

impl Error {
    /// The refusal of a request ID whose `issue_time_us` is below `floor_us`.
    pub fn request_expired(issue_time_us: u64, floor_us: u64) -> Self {
        let message = format!(
            "the request ID has expired: its issue_time_us {issue_time_us} is below the floor {floor_us}"
        );
        let mut error = Self::new(ErrorKind::RequestExpired, message);
        error.detail.cluster_time_us = floor_us;
        error
    }

    /// Creates an error of `kind`.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        let detail = ErrorDetail { kind: kind.into(), ..ErrorDetail::default() };
        Self { message: message.into(), detail }
    }

    /// Creates an [`ErrorKind::InvalidArgument`] error.
    pub fn invalid_argument(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::InvalidArgument, message)
    }

    /// Creates an [`ErrorKind::Unavailable`] error.
    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    /// Creates an [`ErrorKind::Internal`] error.
    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Internal, message)
    }

    /// Creates an [`ErrorKind::NotLeader`] error.
    pub fn not_leader(leader: Option<NodeId>) -> Self {
        let mut error = Self::new(ErrorKind::NotLeader, "the node does not lead the shard");
        error.detail.leader_id = leader.unwrap_or_default().0;
        error
    }

    /// Attaches the ID with which the write can be retried.
    pub fn with_request_id(mut self, request_id: RequestId) -> Self {
        self.detail.request_id = Some(request_id);
        self
    }

    /// The kind of the error.
    pub fn kind(&self) -> ErrorKind {
        self.detail.kind()
    }

    /// The leader that a `NotLeader` error names.
    pub fn leader(&self) -> Option<NodeId> {
        (self.detail.leader_id != 0).then_some(NodeId(self.detail.leader_id))
    }

    /// Decodes an error that a node sent. `None` means a transport failure, after which the
    /// outcome of a write is unknown.
    pub fn from_status(status: &Status) -> Option<Self> {
        let encoded = status.metadata().get_bin(DETAIL_METADATA_KEY)?.to_bytes().ok()?;
        let detail = ErrorDetail::decode(encoded).ok()?;
        Some(Self { message: status.message().to_owned(), detail })
    }

    /// The message, without the middle of a long one. Its cause often follows the names that it quotes.
    pub fn format_bounded_message(&self) -> String {
        let message = &self.message;
        if message.len() <= MAX_STATUS_MESSAGE_BYTES {
            return message.clone();
        }
        let start = message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES / 2);
        let end = message.ceil_char_boundary(message.len() - MAX_STATUS_MESSAGE_BYTES / 2);
        format!("{}[{} bytes omitted]{}", &message[..start], end - start, &message[end..])
    }
}

impl ErrorKind {
    /// The name of the kind in metrics, logs and JSON, such as `tier_full`.
    pub fn format_label(self) -> String {
        self.as_str_name().trim_start_matches("ERROR_KIND_").to_ascii_lowercase()
    }
}

impl From<Error> for Status {
    fn from(error: Error) -> Self {
        let code = match error.kind() {
            ErrorKind::Internal => Code::Internal,
            ErrorKind::Conflict => Code::Aborted,
            ErrorKind::TierFull | ErrorKind::QuotaExceeded | ErrorKind::RateLimited => {
                Code::ResourceExhausted
            }
            ErrorKind::LimitExceeded => Code::OutOfRange,
            ErrorKind::InvalidArgument => Code::InvalidArgument,
            ErrorKind::PermissionDenied => Code::PermissionDenied,
            ErrorKind::Unavailable | ErrorKind::NotLeader => Code::Unavailable,
            ErrorKind::OutcomeUnknown => Code::Unknown,
            ErrorKind::NotFound => Code::NotFound,
            ErrorKind::RequestExpired => Code::FailedPrecondition,
        };
        let detail = MetadataValue::from_bytes(&error.detail.encode_to_vec());
        let mut status = Status::new(code, error.format_bounded_message());
        status.metadata_mut().insert_bin(DETAIL_METADATA_KEY, detail);
        status
    }
}

impl From<Error> for Failure {
    fn from(Error { message, detail }: Error) -> Self {
        Self { message, detail: Some(detail) }
    }
}

impl From<Failure> for Error {
    fn from(Failure { message, detail }: Failure) -> Self {
        Self { message, detail: detail.unwrap_or_default() }
    }
}

impl From<codec::DecodeError> for Error {
    fn from(error: codec::DecodeError) -> Self {
        Self::internal(format!("cannot decode a record: {error}"))
    }
}

impl From<std::convert::Infallible> for Error {
    fn from(never: std::convert::Infallible) -> Self {
        match never {}
    }
}

impl Serialize for Error {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.message, self.detail.encode_to_vec()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Error {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (message, detail) = <(String, Vec<u8>)>::deserialize(deserializer)?;
        let detail = ErrorDetail::decode(&detail[..]).map_err(serde::de::Error::custom)?;
        Ok(Self { message, detail })
    }
}

/// Joins the first 12 of `items` with `separator`, and counts the others. The length of a message thus
/// does not depend on the size of the cluster.
pub fn join_abbreviated(items: &[String], separator: &str) -> String {
    const MAX_LISTED_COUNT: usize = 12;
    match items.split_at_checked(MAX_LISTED_COUNT) {
        None | Some((_, [])) => items.join(separator),
        Some((listed, others)) => format!("{} and {} more", listed.join(separator), others.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_message_fits_the_header_limit_and_keeps_both_ends() {
        for name in ["\u{1}".repeat(3072), "\u{e01}".repeat(1024)] {
            let error = Error::new(ErrorKind::NotFound, format!("group {name:?} is absent"));
            let headers = Status::from(error).into_http::<()>().into_parts().0.headers;
            assert!(headers["grpc-message"].len() < 7000);
            let error = Error::from_status(&Status::from_header_map(&headers).unwrap()).unwrap();
            assert_eq!(error.kind(), ErrorKind::NotFound);
            assert!(error.message.starts_with("group") && error.message.ends_with("is absent"));
        }
    }
}
