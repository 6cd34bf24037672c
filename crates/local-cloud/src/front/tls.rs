//! A certificate authority that lasts as long as the process, and the server certificate that it
//! signs.

use std::{net::IpAddr, sync::Arc};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};
use rustls::{ServerConfig, pki_types::PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

/// The most that a TLS record may hold.
const LARGEST_RECORD_BYTES: usize = 16 << 10;
/// What encryption adds to a record, at most.
const SEAL_BYTES: usize = 32;

/// Returns the server's side of TLS, and the authority's certificate in PEM for clients to trust.
///
/// A client can read nothing of a record until all of it has come. So a record fits in the
/// `turn_bytes` that a connection sends at a time, or a stream on a slow link would be silent for
/// several turns of all the others.
pub fn self_signed(address: IpAddr, turn_bytes: usize) -> anyhow::Result<(TlsAcceptor, String)> {
    // The default, P-384, takes a large part of a merging worker's CPU in handshakes.
    let new_key = || KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256);
    let mut authority = CertificateParams::default();
    authority
        .distinguished_name
        .push(DnType::CommonName, "skysort local-cloud authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, new_key()?)?;

    let key = new_key()?;
    let mut server = CertificateParams::new(
        [
            "localhost",
            "s3.localhost",
            "*.s3.localhost",
            &address.to_string(),
        ]
        .map(str::to_owned),
    )?;
    // Python 3.13 refuses a certificate that does not name its issuer's key.
    server.use_authority_key_identifier_extension = true;
    let certificate = server.signed_by(&key, &authority)?;

    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange, which a test certificate does not need"
    )]
    let provider = rustls::crypto::ring::default_provider();
    let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            vec![certificate.into()],
            PrivateKeyDer::Pkcs8(key.serialize_der().into()),
        )?;
    config.max_fragment_size =
        Some(turn_bytes - SEAL_BYTES).filter(|&bytes| bytes < LARGEST_RECORD_BYTES);
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok((Arc::new(config).into(), authority.pem()))
}
