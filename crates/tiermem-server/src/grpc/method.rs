//! The methods of the data services, as far as the transfer of their messages differs.

use tiermem_proto::api::{memory_server, pipeline_server, signed_tokens_server, watcher_server};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum DataMethod {
    Commit,
    CommitStream,
    /// `Read` and `ReadStream`.
    Read,
    GetRouting,
    Pipeline,
    Watch,
    SignToken,
    Other,
}

impl DataMethod {
    /// Returns `None` if `path` belongs to no data service.
    pub fn parse_path(path: &str) -> Option<Self> {
        Some(match path.strip_prefix('/')?.split_once('/')? {
            (memory_server::SERVICE_NAME, "Commit") => Self::Commit,
            (memory_server::SERVICE_NAME, "CommitStream") => Self::CommitStream,
            (memory_server::SERVICE_NAME, "Read" | "ReadStream") => Self::Read,
            (memory_server::SERVICE_NAME, "GetRouting") => Self::GetRouting,
            (memory_server::SERVICE_NAME, _) => Self::Other,
            (pipeline_server::SERVICE_NAME, _) => Self::Pipeline,
            (watcher_server::SERVICE_NAME, _) => Self::Watch,
            (signed_tokens_server::SERVICE_NAME, "SignToken") => Self::SignToken,
            (signed_tokens_server::SERVICE_NAME, _) => Self::Other,
            _ => return None,
        })
    }
}
