//! Chooses the latency and the fault of each request.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

const MAX_DELAY: Duration = Duration::from_secs(86_400);

/// The time to the first byte: `min` plus an exponentially distributed delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Latency {
    /// The shortest time, such as `"100ms"`.
    #[serde(with = "humantime_serde")]
    pub min: Duration,
    /// The 99th percentile.
    #[serde(with = "humantime_serde")]
    pub p99: Duration,
}

fn validate_delay(name: &str, delay: Duration) -> Result<(), String> {
    if delay > MAX_DELAY {
        return Err(format!("{name} is {delay:?}, which exceeds the limit of {MAX_DELAY:?}"));
    }
    Ok(())
}

impl Latency {
    /// `key_prefix` precedes `min` and `p99` in the message.
    pub(crate) fn validate(&self, key_prefix: &str) -> Result<(), String> {
        let Self { min, p99 } = *self;
        if min > p99 {
            return Err(format!(
                "{key_prefix}min is {min:?}, which exceeds {key_prefix}p99, {p99:?}"
            ));
        }
        validate_delay(&format!("{key_prefix}p99"), p99)
    }

    fn sample(&self, rng: &mut impl Rng) -> Duration {
        let survival: f64 = 1.0 - rng.random::<f64>();
        self.min + (self.p99 - self.min).mul_f64(survival.log(100.0).abs())
    }
}

/// The body of `PUT /_tiermem/faults`. Every field is optional, and `{}` clears all faults.
/// Probabilities apply to each request independently.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// A request is answered with status 503 and has no effect.
    pub unavailable_probability: f64,
    /// A request waits for `hang_duration` before it is processed.
    pub hang_probability: f64,
    /// 10 s by default.
    #[serde(with = "humantime_serde")]
    pub hang_duration: Duration,
    /// The connection of a GET is closed after half of the response body.
    pub short_body_probability: f64,
    /// The connection of a PUT or DELETE is closed without a response, and the request takes
    /// effect `late_write_delay` later.
    pub late_write_probability: f64,
    /// 10 s by default.
    #[serde(with = "humantime_serde")]
    pub late_write_delay: Duration,
    /// Every upload is answered with status 507.
    pub full: bool,
    /// Replaces the configured latency.
    pub latency: Option<Latency>,
    /// Seeds the random choices, so that a sequential workload meets the same faults again.
    pub seed: Option<u64>,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            unavailable_probability: 0.0,
            hang_probability: 0.0,
            hang_duration: Duration::from_secs(10),
            short_body_probability: 0.0,
            late_write_probability: 0.0,
            late_write_delay: Duration::from_secs(10),
            full: false,
            latency: None,
            seed: None,
        }
    }
}

impl Faults {
    fn validate(&self) -> Result<(), String> {
        for (name, probability) in [
            ("unavailable_probability", self.unavailable_probability),
            ("hang_probability", self.hang_probability),
            ("short_body_probability", self.short_body_probability),
            ("late_write_probability", self.late_write_probability),
        ] {
            if !(0.0..=1.0).contains(&probability) {
                return Err(format!("{name} is {probability}, expected a value from 0 to 1"));
            }
        }
        validate_delay("hang_duration", self.hang_duration)?;
        validate_delay("late_write_delay", self.late_write_delay)?;
        self.latency.map_or(Ok(()), |latency| latency.validate("latency."))
    }
}

/// The class of a request, for counters and faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestKind {
    Get,
    Head,
    List,
    Put,
    Delete,
}

/// How a request fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    Unavailable,
    /// Its prefix is over the request limit.
    SlowDown,
    Full,
    ShortBody,
    LateWrite(Duration),
}

/// What happens to one request.
pub(crate) struct RequestPlan {
    pub latency: Duration,
    pub hang: Option<Duration>,
    pub failure: Option<Failure>,
}

pub(crate) struct FaultInjector {
    configured_latency: Latency,
    faults: Faults,
    rng: StdRng,
}

impl FaultInjector {
    pub fn new(configured_latency: Latency) -> Self {
        Self { configured_latency, faults: Faults::default(), rng: StdRng::from_os_rng() }
    }

    pub fn get_faults(&self) -> &Faults {
        &self.faults
    }

    pub fn set_faults(&mut self, faults: Faults) -> Result<(), String> {
        faults.validate()?;
        if let Some(seed) = faults.seed {
            self.rng = StdRng::seed_from_u64(seed);
        }
        self.faults = faults;
        Ok(())
    }

    pub fn plan_request(&mut self, kind: RequestKind) -> RequestPlan {
        use RequestKind::{Delete, Get, List, Put};
        let Self { configured_latency, faults, rng } = self;
        let failure = match kind {
            _ if rng.random_bool(faults.unavailable_probability) => Some(Failure::Unavailable),
            Put if faults.full => Some(Failure::Full),
            Get | List if rng.random_bool(faults.short_body_probability) => {
                Some(Failure::ShortBody)
            }
            Put | Delete if rng.random_bool(faults.late_write_probability) => {
                Some(Failure::LateWrite(faults.late_write_delay))
            }
            _ => None,
        };
        RequestPlan {
            latency: faults.latency.unwrap_or(*configured_latency).sample(rng),
            hang: rng.random_bool(faults.hang_probability).then_some(faults.hang_duration),
            failure,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_has_the_configured_minimum_and_p99() {
        let latency = Latency { min: Duration::from_millis(100), p99: Duration::from_millis(200) };
        let mut rng = StdRng::seed_from_u64(1);
        let mut samples: Vec<_> = (0..100_000).map(|_| latency.sample(&mut rng)).collect();
        samples.sort_unstable();
        assert_eq!(samples[0].as_millis(), 100);
        assert!((197..203).contains(&samples[99_000].as_millis()), "p99: {:?}", samples[99_000]);
    }
}
