//! Resolves host names for all connections that tiermem opens.
//!
//! `getaddrinfo` cannot be cancelled, and blocks for many seconds while a name server is down. Each lookup
//! therefore has its own thread, outside the blocking pool that disk operations need. A host has at most
//! one lookup in flight, whose result also serves later attempts.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// After this long, or after an error, an attempt uses the previous addresses of its host. It is well below the timeouts
/// for connecting.
const FRESH_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
/// The addresses of a lookup that started earlier than this are not used.
const MAX_ADDRESS_AGE: Duration = Duration::from_secs(300);
/// Exceeds the 5 s after which the C library asks the second name server.
const ADVANCE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(6);

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;
type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Clone)]
struct Lookup {
    start_time: Instant,
    /// `None` while the lookup is in flight.
    result: watch::Receiver<Option<LookupResult>>,
}

impl Lookup {
    async fn wait_for_result(&mut self) -> io::Result<Vec<SocketAddr>> {
        let result = self.result.wait_for(Option::is_some).await.map_err(io::Error::other)?;
        let result = result.clone().expect("the lookup has ended");
        result.map_err(|error| io::Error::new(error.kind(), error))
    }

    fn get_addresses(&self, max_age: Duration) -> Option<Vec<SocketAddr>> {
        self.result.borrow().clone()?.ok().filter(|_| self.start_time.elapsed() < max_age)
    }
}

#[derive(Clone)]
struct HostLookups {
    latest: Lookup,
    /// The last successful one before `latest`.
    previous: Option<Lookup>,
}

/// Its clones share their lookups. It has no global state, which would be invalid after a fork.
#[derive(Clone)]
pub struct Resolver {
    look_up_host: Arc<LookupFunction>,
    hosts: Arc<Mutex<HashMap<String, HostLookups>>>,
    max_address_age: Duration,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(|host| Ok((host, 0).to_socket_addrs()?.collect()))
    }
}

impl Resolver {
    /// Creates a resolver that calls the blocking function `look_up_host` instead of `getaddrinfo`.
    pub fn new(
        look_up_host: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self {
            look_up_host: Arc::new(look_up_host),
            hosts: Arc::default(),
            max_address_age: MAX_ADDRESS_AGE,
        }
    }

    /// Records that another resolver has just resolved `host` to `ip`, unless this one knows the host.
    pub fn record_address(&self, host: &str, ip: IpAddr) {
        let (_, result) = watch::channel(Some(Ok(vec![(ip, 0).into()])));
        let latest = Lookup { start_time: Instant::now(), result };
        let mut hosts = self.hosts.lock().unwrap_or_else(PoisonError::into_inner);
        hosts.entry(host.to_owned()).or_insert(HostLookups { latest, previous: None });
    }

    /// Makes this handle use previous addresses of up to `max_address_age` while lookups fail.
    pub fn with_max_address_age(self, max_address_age: Duration) -> Self {
        Self { max_address_age, ..self }
    }

    /// Resolves `address`, and returns a resolver that yields the result at once. The timeout of a probe then
    /// covers only its node. Previous addresses of any age count, so the probe must check which node answers.
    pub async fn resolve_in_advance(&self, address: &str) -> io::Result<Self> {
        let resolver = self.clone().with_max_address_age(Duration::MAX);
        let addresses =
            timeout(ADVANCE_LOOKUP_TIMEOUT, resolver.resolve_address(address)).await??;
        Ok(Self::new(move |_| Ok(addresses.clone())))
    }

    /// Returns the addresses of `address`, a `HOST:PORT`.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let parts =
            address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, format!("{address:?} is not HOST:PORT"))
        })?;
        let mut addresses = self.resolve_host(host).await?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }

    /// Returns the addresses of `host`, with the port 0.
    pub async fn resolve_host(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(ip) = host.parse::<IpAddr>() {
            return Ok(vec![(ip, 0).into()]);
        }
        let HostLookups { mut latest, previous } = self.start_lookup(host)?;
        match previous.and_then(|lookup| lookup.get_addresses(self.max_address_age)) {
            Some(addresses) => {
                let result = timeout(FRESH_LOOKUP_TIMEOUT, latest.wait_for_result()).await;
                Ok(result.ok().and_then(Result::ok).unwrap_or(addresses))
            }
            None => latest.wait_for_result().await,
        }
    }

    /// Starts a lookup of `host`, unless one is in flight.
    fn start_lookup(&self, host: &str) -> io::Result<HostLookups> {
        let mut hosts = self.hosts.lock().unwrap_or_else(PoisonError::into_inner);
        let previous = match hosts.get(host) {
            Some(lookups) if lookups.latest.result.borrow().is_none() => return Ok(lookups.clone()),
            Some(HostLookups { latest, .. }) if latest.get_addresses(Duration::MAX).is_some() => {
                Some(latest.clone())
            }
            lookups => lookups.and_then(|lookups| lookups.previous.clone()),
        };
        let (sender, result) = watch::channel(None);
        let (look_up_host, name) = (self.look_up_host.clone(), host.to_owned());
        std::thread::Builder::new()
            .name("tiermem-dns".into())
            .spawn(move || sender.send(Some(look_up_host(&name).map_err(Arc::new))))?;
        let lookups =
            HostLookups { latest: Lookup { start_time: Instant::now(), result }, previous };
        hosts.insert(host.to_owned(), lookups.clone());
        Ok(lookups)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Each lookup blocks until it receives the last byte of its address, and fails for 0.
    fn create_resolver() -> (Resolver, mpsc::Sender<u8>) {
        let (answers, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let resolver = Resolver::new(move |_| {
            let byte = receiver.lock().unwrap().recv().map_err(io::Error::other)?;
            if byte == 0 {
                return Err(io::ErrorKind::TimedOut.into());
            }
            Ok(vec![([127, 0, 0, byte], 0).into()])
        });
        (resolver, answers)
    }

    async fn abandon_attempt(resolver: &Resolver) {
        timeout(Duration::ZERO, resolver.resolve_host("node")).await.unwrap_err();
    }

    async fn wait_for_lookup(resolver: &Resolver) {
        let mut lookup = resolver.hosts.lock().unwrap()["node"].latest.clone();
        let _ = lookup.wait_for_result().await;
    }

    #[test]
    fn blocked_lookups_share_one_thread_outside_the_blocking_pool() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().max_blocking_threads(1).build().unwrap().block_on(async {
            let (resolver, _answers) = create_resolver();
            for _ in 0..40 {
                abandon_attempt(&resolver).await;
            }
            let thread_count = Arc::strong_count(&resolver.look_up_host) - 1;
            assert_eq!(thread_count, 1);
            let disk_operation = tokio::task::spawn_blocking(|| ());
            timeout(Duration::from_secs(60), disk_operation).await.unwrap().unwrap();
        });
    }

    #[tokio::test]
    async fn lookup_that_fails_at_once_yields_the_previous_addresses() {
        let (resolver, answers) = create_resolver();
        for byte in [1, 0, 0] {
            answers.send(byte).unwrap();
            assert_eq!(resolver.resolve_host("node").await.unwrap(), [([127, 0, 0, 1], 0).into()]);
        }
    }

    #[tokio::test]
    async fn probe_uses_old_addresses_while_the_lookup_blocks() {
        let (resolver, answers) = create_resolver();
        answers.send(1).unwrap();
        let expected = resolver.resolve_address("node:7400").await.unwrap();
        let resolver = resolver.with_max_address_age(Duration::ZERO);
        let probe_resolver = resolver.resolve_in_advance("node:7400").await.unwrap();
        assert_eq!(probe_resolver.resolve_address("node:7400").await.unwrap(), expected);
        drop(answers);
        resolver.resolve_address("node:7400").await.unwrap_err();
    }

    #[tokio::test]
    async fn slow_lookup_serves_later_attempts_until_the_next_one_succeeds() {
        let (resolver, answers) = create_resolver();
        abandon_attempt(&resolver).await;
        for byte in [1, 2] {
            answers.send(byte).unwrap();
            wait_for_lookup(&resolver).await;
            let addresses = timeout(Duration::from_secs(60), resolver.resolve_address("node:7400"));
            assert_eq!(addresses.await.unwrap().unwrap(), [([127, 0, 0, byte], 7400).into()]);
        }
        answers.send(0).unwrap();
        wait_for_lookup(&resolver).await;
        assert_eq!(resolver.resolve_host("node").await.unwrap(), [([127, 0, 0, 2], 0).into()]);
    }
}
