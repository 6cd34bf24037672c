//! TLS: which roots to trust, and how to make handshakes cheap.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use aws_smithy_runtime_api::box_error::BoxError;
use rustls::CipherSuite::TLS13_AES_128_GCM_SHA256;
use rustls::client::{
    ClientSessionMemoryCache, ClientSessionStore, Resumption, Tls12ClientSessionValue,
    Tls13ClientSessionValue, WebPkiServerVerifier,
};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, NamedGroup, RootCertStore};

use super::verifier::Verifier;

/// A TLS 1.3 ticket resumes one connection. rustls keeps 8 for a server, and a merge opens 64
/// connections at once.
const TICKETS_PER_SERVER: usize = 128;

/// What sets one TLS configuration apart from another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tls {
    /// A PEM file of the roots to trust instead of the system's.
    pub ca_bundle: Option<PathBuf>,
    pub offer_http2: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("found no root certificates in {0}; set AWS_CA_BUNDLE to a PEM file that holds them")]
pub(super) struct NoRoots(String);

#[allow(
    deprecated,
    reason = "rustls prefers aws-lc, which is much harder to cross-compile for the workers"
)]
pub(super) fn crypto() -> Arc<rustls::crypto::CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // The default offers P-384 first, which took a third of the CPU time of a merge that opens
    // hundreds of streams.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let mut provider = default_provider();
    provider.kx_groups = kx_groups;
    // The default prefers AES-256, which takes 14 rounds for each block where AES-128 takes 10.
    (provider.cipher_suites).sort_by_key(|suite| suite.suite() != TLS13_AES_128_GCM_SHA256);
    provider.into()
}

impl Tls {
    /// Built on first use and then shared by the whole process, along with its cache of TLS
    /// sessions.
    pub fn config(&self) -> Result<Arc<ClientConfig>, BoxError> {
        static BUILT: Mutex<BTreeMap<Tls, Arc<ClientConfig>>> = Mutex::new(BTreeMap::new());

        let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(config) = built.get(self) {
            return Ok(config.clone());
        }
        let (roots, bundle) = self.roots()?;
        let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), crypto()).build()?;
        let mut config = ClientConfig::builder_with_provider(crypto())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier { usual, bundle }))
            .with_no_client_auth();
        config.resumption = Resumption::store(Arc::new(Sessions::new()));
        if self.offer_http2 {
            config.alpn_protocols.push(b"h2".to_vec());
        }
        config.alpn_protocols.push(b"http/1.1".to_vec());
        Ok(built.entry(self.clone()).or_insert(config.into()).clone())
    }

    /// The roots to trust, and the bundle's certificates as they are.
    fn roots(&self) -> Result<(RootCertStore, Vec<CertificateDer<'static>>), NoRoots> {
        let (found, place) = match &self.ca_bundle {
            Some(file) => (
                rustls_native_certs::load_certs_from_paths(Some(file), None),
                file.display().to_string(),
            ),
            None => (
                rustls_native_certs::load_native_certs(),
                "the system's store".to_owned(),
            ),
        };
        let bundle = self.ca_bundle.as_ref().map(|_| found.certs.clone());
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(found.certs);
        if roots.is_empty() {
            Err(NoRoots(place))
        } else {
            Ok((roots, bundle.unwrap_or_default()))
        }
    }
}

/// rustls's cache of sessions, with room for more tickets.
#[derive(Debug)]
struct Sessions {
    tickets: Mutex<HashMap<ServerName<'static>, VecDeque<Tls13ClientSessionValue>>>,
    rest: ClientSessionMemoryCache,
}

impl Sessions {
    fn new() -> Self {
        // Enough for a job's input, output and 100 scratch buckets: it takes 8 of these for each
        // server.
        Self {
            tickets: Mutex::default(),
            rest: ClientSessionMemoryCache::new(1024),
        }
    }
}

impl ClientSessionStore for Sessions {
    fn insert_tls13_ticket(&self, server: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        let mut tickets = self.tickets.lock().unwrap_or_else(PoisonError::into_inner);
        let tickets = tickets.entry(server).or_default();
        tickets.truncate(TICKETS_PER_SERVER - 1);
        tickets.push_front(ticket);
    }

    fn take_tls13_ticket(&self, server: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        let mut tickets = self.tickets.lock().unwrap_or_else(PoisonError::into_inner);
        tickets.get_mut(server)?.pop_front()
    }

    fn set_kx_hint(&self, server: ServerName<'static>, group: NamedGroup) {
        self.rest.set_kx_hint(server, group);
    }

    fn kx_hint(&self, server: &ServerName<'_>) -> Option<NamedGroup> {
        self.rest.kx_hint(server)
    }

    fn set_tls12_session(&self, server: ServerName<'static>, session: Tls12ClientSessionValue) {
        self.rest.set_tls12_session(server, session);
    }

    fn tls12_session(&self, server: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        self.rest.tls12_session(server)
    }

    fn remove_tls12_session(&self, server: &ServerName<'static>) {
        self.rest.remove_tls12_session(server);
    }
}
