//! Turns the requested limits of a token into stored ones, and removes expired tokens.

use std::time::Duration;

use tiermem_control::{AccessCommand, TokenLimits};
use tiermem_node::NodeService;
use tiermem_proto::{Error, Result, TimeBounds, api, limits};

use crate::gateway::{Effect, run_until_stopped};

const MAX_LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub(crate) async fn resolve_limits(
    service: &NodeService,
    request: &api::LimitedToken,
) -> Result<TokenLimits> {
    let namespace = request.namespace.as_deref();
    namespace.map(|name| limits::validate_name("namespace", name)).transpose()?;
    let expiry_time_us = match request.lifetime_us {
        Some(lifetime_us) => Some(compute_expiry_time(service, lifetime_us).await?),
        None if namespace.is_none() => {
            return Err(Error::invalid_argument("`limited` needs `namespace` or `lifetime_us`"));
        }
        None => None,
    };
    Ok(TokenLimits { namespace: namespace.map(Into::into), expiry_time_us })
}

async fn compute_expiry_time(service: &NodeService, lifetime_us: u64) -> Result<u64> {
    if lifetime_us == 0 {
        return Err(Error::invalid_argument(
            "the lifetime of the token is 0, but must be positive",
        ));
    }
    let quantity = "the lifetime of the token in microseconds";
    limits::check_limit(quantity, lifetime_us, MAX_LIFETIME.as_micros() as u64)?;
    let clock = &service.get_node()?.member.clock;
    add_lifetime(
        run_until_stopped(service, Effect::None, clock.sample_bounds()).await?,
        lifetime_us,
    )
}

/// The expiry time of a token that is created within `bounds`.
pub(crate) fn add_lifetime(bounds: TimeBounds, lifetime_us: u64) -> Result<u64> {
    // The end of a wide interval may be years ahead, and the token would be valid until then.
    if !bounds.is_precise() {
        return Err(Error::unavailable(format!(
            "cannot create an expiring token while the clocks of the nodes disagree: {bounds:?}"
        )));
    }
    Ok(bounds.latest_us.saturating_add(lifetime_us))
}

/// Removes all expired tokens, if one of them has been expired for `min_age`.
pub(crate) async fn remove_expired_tokens(service: &NodeService, min_age: Duration) -> Result<()> {
    let member = &service.get_node()?.member;
    let table = member.get_map().access.clone();
    let expiry_times = table.tokens.values().filter_map(|token| token.limits.expiry_time_us);
    let Some(first_expiry_us) = expiry_times.min() else { return Ok(()) };
    let removal = async {
        let time_us = member.clock.sample_bounds().await?.earliest_us;
        if time_us >= first_expiry_us.saturating_add(min_age.as_micros() as u64) {
            service.change_access(AccessCommand::RemoveExpiredTokens { time_us }).await?;
        }
        Ok(())
    };
    run_until_stopped(service, Effect::None, removal).await
}
