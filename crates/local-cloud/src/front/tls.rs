//! A certificate authority that lasts as long as the process, and the server certificate that it
//! signs.

use std::{net::IpAddr, sync::Arc};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};
use rustls::{NamedGroup, ServerConfig, pki_types::PrivateKeyDer};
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
    let mut provider = rustls::crypto::ring::default_provider();
    // A rustls server that knows P-384 makes any client that does too begin again with it, which
    // takes both ends many times the processor time of X25519.
    (provider.kx_groups).retain(|group| group.name() != NamedGroup::secp384r1);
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

#[cfg(test)]
mod tests {
    use rustls::crypto::ring::kx_group;
    use rustls::pki_types::{CertificateDer, pem::PemObject};
    use rustls::{ClientConfig, HandshakeKind, RootCertStore};

    use super::*;

    #[tokio::test]
    async fn a_client_that_begins_with_x25519_is_not_asked_to_begin_again() {
        let (acceptor, authority) = self_signed([127, 0, 0, 1].into()).unwrap();
        let mut roots = RootCertStore::empty();
        let authority = CertificateDer::from_pem_slice(authority.as_bytes()).unwrap();
        roots.add(authority).unwrap();
        let mut provider = (**acceptor.config().crypto_provider()).clone();
        provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();

        let (near, far) = tokio::io::duplex(1 << 16);
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let connecting = connector.connect("localhost".try_into().unwrap(), near);
        let (client, _server) = tokio::try_join!(connecting, acceptor.accept(far)).unwrap();
        assert_eq!(
            client.get_ref().1.handshake_kind(),
            Some(HandshakeKind::Full)
        );
    }
}
