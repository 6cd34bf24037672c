//! Looking up hosts.
//!
//! A merge opens hundreds of connections in a second or two, and Lambda's resolver may answer only
//! tens of lookups a second. So an answer is kept for a while, and connections take turns among its
//! addresses.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, vec};

use futures::FutureExt;
use futures::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use tokio::time::Instant;
use tower_service::Service;

/// As long as S3's own answers live. Each new one names other servers, which spreads the load
/// further.
const TIME_TO_LIVE: Duration = Duration::from_secs(5);
/// For this much longer an answer is used while the next is looked up, so that no connection waits.
const GRACE: Duration = Duration::from_secs(60);
/// How many addresses of each IP version a connection tries.
const ADDRESSES_TRIED: usize = 3;

type Lookup = dyn Fn(String) -> BoxFuture<'static, io::Result<Vec<IpAddr>>> + Send + Sync;

/// A cache of lookups. Clones share it.
#[derive(Clone)]
pub(super) struct Resolver {
    lookup: Arc<Lookup>,
    hosts: Arc<Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Answer>>>>>,
}

#[derive(Default)]
struct Answer {
    addresses: Vec<IpAddr>,
    expiry: Option<Instant>,
    /// How many connections have been given addresses.
    uses: usize,
}

impl Resolver {
    /// The one that the whole process shares.
    pub fn system() -> Self {
        static SYSTEM: LazyLock<Resolver> =
            LazyLock::new(|| Resolver::new(|host| look_up(host).boxed()));
        SYSTEM.clone()
    }

    pub fn new(
        lookup: impl Fn(String) -> BoxFuture<'static, io::Result<Vec<IpAddr>>> + Send + Sync + 'static,
    ) -> Self {
        Self {
            lookup: Arc::new(lookup),
            hosts: Arc::default(),
        }
    }

    /// The addresses for one connection to try, in order.
    async fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        let shared = {
            let mut hosts = self.hosts.lock().unwrap_or_else(PoisonError::into_inner);
            hosts.entry(host.to_owned()).or_default().clone()
        };
        // Those who ask while there is no usable answer wait for the one lookup.
        let mut answer = shared.lock().await;
        let now = Instant::now();
        let look_up = || (self.lookup)(host.to_owned());
        match answer.expiry {
            Some(expiry) if now < expiry => {}
            Some(expiry) if now < expiry + GRACE => {
                answer.expiry = Some(now + TIME_TO_LIVE);
                let (lookup, shared) = (look_up(), shared.clone());
                tokio::spawn(async move {
                    let found = lookup.await;
                    shared.lock().await.renew(found)
                });
            }
            _ => answer.renew(look_up().await)?,
        }
        Ok(answer.take_turn())
    }
}

impl Answer {
    /// Takes in what a lookup has `found`. Old addresses are better than none.
    fn renew(&mut self, found: io::Result<Vec<IpAddr>>) -> io::Result<()> {
        match found {
            Ok(addresses) => self.addresses = addresses,
            Err(error) if self.addresses.is_empty() => return Err(error),
            Err(error) => tracing::debug!(%error, "keeping a host's old addresses"),
        }
        self.expiry = Some(Instant::now() + TIME_TO_LIVE);
        Ok(())
    }

    /// The next few addresses of the IP version that the system prefers, and then of the other.
    fn take_turn(&mut self) -> Vec<IpAddr> {
        let preferred = self.addresses.first().map(IpAddr::is_ipv4);
        let is_preferred = |address: &&IpAddr| Some(address.is_ipv4()) == preferred;
        let (first, second): (Vec<_>, _) = self.addresses.iter().partition(is_preferred);
        let mut turn = Vec::new();
        for version in [first, second] {
            let rotated = version
                .iter()
                .cycle()
                .skip(self.uses % version.len().max(1));
            turn.extend(rotated.take(version.len().min(ADDRESSES_TRIED)));
        }
        self.uses += 1;
        turn
    }
}

impl Service<Name> for Resolver {
    type Response = vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let resolver = self.clone();
        Box::pin(async move {
            let addresses = resolver.resolve(name.as_str()).await?;
            // The connector fills in the port.
            let sockets: Vec<_> = addresses.into_iter().map(|ip| (ip, 0).into()).collect();
            Ok(sockets.into_iter())
        })
    }
}

impl std::fmt::Debug for Resolver {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Resolver").finish_non_exhaustive()
    }
}

/// Whether `host` is `localhost` or a name under it, all of which RFC 6761 keeps for this machine.
pub(crate) fn is_localhost(host: &str) -> bool {
    host.rsplit('.')
        .next()
        .is_some_and(|label| label.eq_ignore_ascii_case("localhost"))
}

async fn look_up(host: String) -> io::Result<Vec<IpAddr>> {
    // glibc would ask the network about `bucket.localhost`.
    let host = if is_localhost(&host) {
        "localhost"
    } else {
        &host
    };
    #[cfg(target_os = "linux")]
    if cfg!(target_feature = "crt-static") {
        return look_up_without_libc(host).await;
    }
    let sockets = tokio::net::lookup_host((host, 0)).await?;
    Ok(sockets.map(|socket| socket.ip()).collect())
}

/// The worker is linked statically. Its glibc would load the host's NSS modules, which were built
/// for another glibc and can crash it. This reads `/etc/resolv.conf` and `/etc/hosts` itself.
#[cfg(target_os = "linux")]
async fn look_up_without_libc(host: &str) -> io::Result<Vec<IpAddr>> {
    use hickory_resolver::config::LookupIpStrategy;

    let mut builder = hickory_resolver::Resolver::builder_tokio().map_err(io::Error::other)?;
    // Outside a VPC, Lambda has no route to IPv6 addresses.
    builder.options_mut().ip_strategy = LookupIpStrategy::Ipv4thenIpv6;
    let resolver = builder.build().map_err(io::Error::other)?;
    let found = resolver.lookup_ip(host).await.map_err(io::Error::other)?;
    Ok(found.iter().collect())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

    use futures::future::try_join_all;

    use super::*;

    /// Its first two lookups each give eight new addresses, and the others fail.
    fn resolver() -> (Resolver, Arc<AtomicU8>) {
        let lookups = Arc::new(AtomicU8::new(0));
        let count = lookups.clone();
        let resolver = Resolver::new(move |_| {
            let lookup = count.fetch_add(1, Relaxed);
            Box::pin(async move {
                tokio::time::sleep(Duration::from_millis(25)).await;
                match lookup {
                    0 | 1 => Ok((0..8).map(|n| [192, 0, 2, 8 * lookup + n].into()).collect()),
                    _ => Err(io::ErrorKind::TimedOut.into()),
                }
            })
        });
        (resolver, lookups)
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_makes_one_lookup_and_spreads_over_its_addresses() {
        let (resolver, lookups) = resolver();
        let turns = try_join_all((0..800).map(|_| resolver.resolve("s3")))
            .await
            .unwrap();
        assert_eq!(lookups.load(Relaxed), 1);
        for last in 0..8 {
            let address = IpAddr::from([192, 0, 2, last]);
            assert_eq!(turns.iter().filter(|turn| turn[0] == address).count(), 100);
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn the_static_workers_resolver_finds_this_machine() {
        let addresses = look_up_without_libc("localhost").await.unwrap();
        assert_eq!(addresses[0], IpAddr::from([127, 0, 0, 1]));
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_expires_but_outlasts_a_failed_lookup() {
        let (resolver, _) = resolver();
        for first_tried in [0, 9, 10] {
            let turn = resolver.resolve("s3").await.unwrap();
            assert_eq!(turn[0], IpAddr::from([192, 0, 2, first_tried]));
            tokio::time::sleep(TIME_TO_LIVE + GRACE).await;
        }
        assert!(resolver.resolve("other").await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn no_connection_waits_while_an_expired_answer_is_renewed() {
        let (resolver, lookups) = resolver();
        resolver.resolve("s3").await.unwrap();
        tokio::time::sleep(TIME_TO_LIVE).await;
        let expired = Instant::now();
        let turns = try_join_all((0..80).map(|_| resolver.resolve("s3")));
        assert_eq!(turns.await.unwrap()[0][0], IpAddr::from([192, 0, 2, 1]));
        assert_eq!(expired.elapsed(), Duration::ZERO);

        tokio::time::sleep(TIME_TO_LIVE / 2).await;
        let turn = resolver.resolve("s3").await.unwrap();
        assert_eq!(turn[0], IpAddr::from([192, 0, 2, 9]));
        assert_eq!(lookups.load(Relaxed), 2);
    }
}
