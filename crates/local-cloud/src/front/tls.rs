//! A certificate authority that lasts as long as the process, and the server certificate that it
//! signs.

use std::{net::IpAddr, sync::Arc};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};
use rustls::{ServerConfig, pki_types::PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

/// Returns the server's side of TLS, and the authority's certificate in PEM for clients to trust.
pub fn self_signed(address: IpAddr) -> anyhow::Result<(TlsAcceptor, String)> {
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
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok((Arc::new(config).into(), authority.pem()))
}
