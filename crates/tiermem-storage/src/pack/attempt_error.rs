//! Classifies the errors of one attempt of an archive request.

use std::error::Error as _;

use object_store::client::{HttpError, HttpErrorKind};

use crate::StorageError;

/// The replies of a service that lacks a header or a parameter of a request.
const UNSUPPORTED_CODES: [&str; 4] =
    ["InvalidArgument", "InvalidRequest", "NotImplemented", "501 Not Implemented"];

/// Why an attempt failed.
pub(super) enum AttemptError {
    /// Another attempt may succeed.
    Transient(String),
    /// The result of the request.
    Final(StorageError),
}

impl From<StorageError> for AttemptError {
    fn from(error: StorageError) -> Self {
        Self::Final(error)
    }
}

impl From<object_store::Error> for AttemptError {
    /// `object_store` exposes most HTTP statuses and S3 error codes only as text.
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let causes = || std::iter::successors(error.source(), |cause| (*cause).source());
        let mut text = error.to_string();
        if let Some(root_cause) = causes().last().map(ToString::to_string)
            && !text.contains(&root_cause)
        {
            text = format!("{text}: {root_cause}");
        }
        let contains_any = |patterns: &[&str]| patterns.iter().any(|part| text.contains(part));
        let is_full = contains_any(&["507 Insufficient Storage", "QuotaExceeded"])
            || causes()
                .filter_map(|cause| cause.downcast_ref::<StorageError>())
                .any(|cause| matches!(cause, StorageError::Full(_)));
        Self::Final(match &error {
            _ if is_full => StorageError::Full(format!("the archive tier is full: {text}")),
            // A missing bucket is a configuration error, not evidence that a pack is lost.
            NotFound { .. } if contains_any(&["NoSuchBucket"]) => {
                StorageError::Unavailable(format!("the archive bucket does not exist: {text}"))
            }
            // Neither is the 404 of a proxy or of a wrong endpoint. A reply to HEAD has no code.
            NotFound { .. }
                if contains_any(&["404 Not Found"])
                    && !contains_any(&["NoSuchKey", "performing HEAD "]) =>
            {
                StorageError::Unavailable(format!(
                    "the reply is 404 without the code NoSuchKey; check archive.endpoint: {text}"
                ))
            }
            NotFound { path, .. } => {
                StorageError::NotFound(format!("pack {path} is not in the archive"))
            }
            _ if contains_any(&["s3:DeleteObjectVersion"]) => StorageError::Unavailable(text),
            _ if contains_any(&["InvalidObjectState"]) => StorageError::Unavailable(format!(
                "a pack is in an offline storage class; restore it, and remove the lifecycle rule \
                 that moves packs: {text}"
            )),
            _ if contains_any(&["ExpiredToken", "InvalidToken", "TokenRefreshRequired"]) => {
                StorageError::Unavailable(format!(
                    "the archive refused the session token; check AWS_SESSION_TOKEN: {text}"
                ))
            }
            PermissionDenied { .. } | Unauthenticated { .. } => StorageError::Unavailable(format!(
                "the archive denied access; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and \
                 whether the bucket policy requires AWS_SERVER_SIDE_ENCRYPTION: {text}"
            )),
            _ if contains_any(&["performing PUT "]) && contains_any(&UNSUPPORTED_CODES) => {
                StorageError::Unavailable(format!(
                    "the archive does not accept a header of the upload; it must implement \
                     `If-None-Match: *`, and the settings of AWS_CHECKSUM_ALGORITHM and \
                     AWS_SERVER_SIDE_ENCRYPTION: {text}"
                ))
            }
            _ if contains_any(&["list-type=2"]) && contains_any(&UNSUPPORTED_CODES) => {
                StorageError::Unavailable(format!(
                    "the archive does not accept a listing; it must implement ListObjectsV2 with \
                     the parameter `start-after`: {text}"
                ))
            }
            _ if contains_any(&["416 Range Not Satisfiable", "Invalid range"]) => {
                StorageError::Corrupt(format!("a pack is truncated: {text}"))
            }
            _ => return Self::Transient(text),
        })
    }
}

/// Whether `error` may be the answer to a ranged GET of an empty object.
pub(super) fn is_empty_object_error(error: &object_store::Error) -> bool {
    let text = error.to_string();
    ["non-partial response", "416 Range Not Satisfiable", "Invalid range"]
        .iter()
        .any(|part| text.contains(part))
}

/// Whether the request that failed with `error` certainly has no effect, now or later. That is not
/// so for most 5xx replies, 303 and 408, which a proxy may send while the service works on it.
pub(super) fn is_definite_refusal(error: &object_store::Error) -> bool {
    let was_never_sent = std::iter::successors(error.source(), |cause| (*cause).source())
        .filter_map(|cause| cause.downcast_ref::<HttpError>())
        .any(|cause| cause.kind() == HttpErrorKind::Connect);
    let text = error.to_string();
    let status = text.split_once("status code: ").and_then(|(_, rest)| rest.get(..3)?.parse().ok());
    was_never_sent
        || status.is_some_and(|status: u16| {
            (300..500).contains(&status) && ![303, 408].contains(&status)
        })
        || ["<Code>SlowDown<", "redirect without LOCATION"].iter().any(|part| text.contains(part))
}

/// Whether the `reason` of a transient error is a reply that asks for a lower rate.
pub(super) fn is_throttling_reply(reason: &str) -> bool {
    ["<Code>SlowDown<", "status code: 503", "status code: 429"]
        .iter()
        .any(|part| reason.contains(part))
}
