//! Checks the token, its limits and the request rate of the caller, and logs each denial.

use tiermem_node::Caller;
use tiermem_proto::{Error, Result, api};

use super::DataService;
use crate::access::Metering;
use crate::gateway::{Effect, run_until_stopped};

/// A request of the data API. No call can be dispatched without naming its namespace here.
pub(super) trait Addressed {
    /// `None` for a listing of namespaces, which restricts its result instead.
    fn get_namespace(&self) -> Option<&str>;

    /// Empty unless the request names one group.
    fn get_group(&self) -> &str {
        ""
    }
}

macro_rules! implement_addressed {
    ($($request:ident),* => $get_group:expr) => {$(
        impl Addressed for api::$request {
            fn get_namespace(&self) -> Option<&str> {
                Some(&self.namespace)
            }

            fn get_group(&self) -> &str {
                let get_group: fn(&Self) -> &str = $get_group;
                get_group(self)
            }
        }
    )*};
}

implement_addressed!(
    CommitRequest, ExplainRequest, ExportGroupRequest, MoveRequest, ReadRequest, StatRequest,
    WatchRequest
    => |request| &request.group
);
implement_addressed!(
    GetOverridesRequest, PrefetchRequest, SearchRequest, SetOverridesRequest
    => |request| request.group()
);
implement_addressed!(DeleteNamespaceRequest, ListGroupsRequest => |_| "");

impl Addressed for api::ListNamespacesRequest {
    fn get_namespace(&self) -> Option<&str> {
        None
    }
}

impl DataService {
    /// Admits one `call` for `namespace`, and binds it to the tenant as that exists now.
    pub async fn authorize(
        &self,
        call: &str,
        namespace: Option<&str>,
        metering: Metering,
    ) -> Result<Caller<'_>> {
        let scope_check = namespace.map_or(Ok(()), |name| self.principal.check_read(name));
        scope_check.inspect_err(|error| self.log_denial(call, error))?;
        self.principal.confirm_absent_tenant(&self.service).await?;
        self.confirm_lifetime(call).await?;
        // The version is read first, so the tenant existed in it or in a later one.
        let map_version = self.service.get_node().map_or(0, |node| node.member.get_map().version);
        self.check_access(call, metering)?;
        Ok(self.principal.get_caller(map_version))
    }

    /// Fails unless the token may change `namespace`. A `call` with an effect needs it beside [`Self::authorize`].
    pub(super) fn check_write(&self, call: &str, namespace: Option<&str>) -> Result<()> {
        self.principal.check_write(namespace).inspect_err(|error| self.log_denial(call, error))
    }

    /// Fails if the token has expired by recent samples of the clocks of a quorum.
    pub async fn confirm_lifetime(&self, call: &str) -> Result<()> {
        let limits = &self.principal.limits;
        if limits.expiry_time_us.is_none() {
            return Ok(());
        }
        let bounds = self.service.get_node()?.member.clock.fetch_recent_bounds();
        let bounds = Box::pin(run_until_stopped(&self.service, Effect::None, bounds)).await?;
        limits.check_expiry(bounds).inspect_err(|error| self.log_denial(call, error))
    }

    /// Fails if the token has been revoked or has expired. It also runs during and after a call.
    pub(super) fn check_access(&self, call: &str, metering: Metering) -> Result<()> {
        let result = self.gateway.access.admit(&self.service, &self.principal, metering);
        result.inspect_err(|error| self.log_denial(call, error))
    }

    /// Refuses a `call` that only an admin or a forwarding node may make.
    pub(super) fn require_admin(&self, call: &str) -> Result<()> {
        self.principal.require_admin().inspect_err(|error| self.log_denial(call, error))
    }

    /// [`Self::check_access`] for a further part of a request or a response.
    pub fn check_stream_access(&self) -> Result<()> {
        self.check_access("stream_part", Metering::Exempt)
    }

    pub(super) fn log_denial(&self, call: &str, error: &Error) {
        let principal = &self.principal;
        self.gateway.audit_log.log_denial(call, principal.client_address, Some(principal), error);
    }
}
