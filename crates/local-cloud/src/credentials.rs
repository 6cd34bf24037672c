//! Credentials, all derived from one secret, and the signature check for Lambda requests.
//!
//! Any process that knows the secret can check any access key, so nothing has to be registered
//! across the fleet.

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use aws_sigv4::{
    http_request::{SignableBody, SignableRequest, SigningSettings, sign},
    sign::v4::SigningParams,
};
use bytes::Bytes;
use http::{HeaderMap, Request, header};
use ring::hmac;
use s3s::{
    S3Result,
    auth::{S3Auth, SecretKey},
    s3_error,
};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

pub const REGION: &str = "us-east-1";
pub const CLIENT_KEY: &str = "LOCALCLOUD";
pub const WORKER_KEY_PREFIX: &str = "WORKER-";
const MIN_SECRET_BYTES: usize = 16;
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Deserialize, Serialize)]
pub struct Secret(String);

impl Secret {
    pub fn random() -> Self {
        Self(hex::encode(rand::random::<[u8; 32]>()))
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            text.trim().len() >= MIN_SECRET_BYTES,
            "the secret in {} is shorter than {MIN_SECRET_BYTES} bytes",
            path.display()
        );
        Ok(Self(text.trim().to_owned()))
    }

    /// The secret that belongs to an access key, or to another purpose.
    pub fn derive(&self, purpose: &str) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes());
        hex::encode(&hmac::sign(&key, purpose.as_bytes()).as_ref()[..20])
    }

    fn secret_key(&self, access_key: &str) -> Option<String> {
        (access_key == CLIENT_KEY || access_key.starts_with(WORKER_KEY_PREFIX))
            .then(|| self.derive(access_key))
    }

    /// Checks a Signature Version 4 header by signing the request again. `s3s` checks only those
    /// for S3.
    pub fn has_signed(&self, request: &Request<Bytes>) -> bool {
        Authorization::parse(request.headers()).is_some_and(|claim| {
            self.signature(request, &claim)
                .is_some_and(|own| own.as_bytes().ct_eq(claim.signature.as_bytes()).into())
        })
    }

    fn signature(&self, request: &Request<Bytes>, claim: &Authorization) -> Option<String> {
        let headers = request.headers();
        let time = parse_amz_date(headers.get("x-amz-date")?.to_str().ok()?)?;
        if time.elapsed().unwrap_or_else(|ahead| ahead.duration()) > MAX_CLOCK_SKEW {
            return None;
        }
        // HTTP/2 carries the host in the URI.
        let host = match headers.get(header::HOST) {
            Some(host) => host.to_str().ok()?,
            None => request.uri().authority()?.as_str(),
        };
        let url = format!("http://{host}{}", request.uri().path_and_query()?);
        let signed = claim.signed_headers.split(';').flat_map(|name| {
            headers
                .get_all(name)
                .into_iter()
                .filter_map(move |value| Some((name, value.to_str().ok()?)))
        });
        let body = SignableBody::Bytes(request.body());
        let signable = SignableRequest::new(request.method().as_str(), url, signed, body).ok()?;

        let secret_key = self.secret_key(claim.access_key)?;
        let identity =
            aws_credential_types::Credentials::new(claim.access_key, secret_key, None, None, "")
                .into();
        let mut settings = SigningSettings::default();
        settings.excluded_headers = None;
        let params = SigningParams::builder()
            .identity(&identity)
            .region(claim.region)
            .name(claim.service);
        let params = params.time(time).settings(settings).build().ok()?;
        Some(sign(signable, &params.into()).ok()?.signature().to_owned())
    }
}

#[async_trait::async_trait]
impl S3Auth for Secret {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        let unknown = || {
            s3_error!(
                InvalidAccessKeyId,
                "The access key is not known to this cloud."
            )
        };
        self.secret_key(access_key)
            .map(SecretKey::from)
            .ok_or_else(unknown)
    }
}

/// What an `Authorization` header claims, before any check.
pub struct Authorization<'a> {
    pub access_key: &'a str,
    pub service: &'a str,
    region: &'a str,
    signed_headers: &'a str,
    signature: &'a str,
}

impl<'a> Authorization<'a> {
    pub fn parse(headers: &'a HeaderMap) -> Option<Self> {
        let fields = headers
            .get(header::AUTHORIZATION)?
            .to_str()
            .ok()?
            .strip_prefix("AWS4-HMAC-SHA256")?;
        let field = |name| {
            fields
                .split(',')
                .find_map(|field| field.trim().strip_prefix(name))
        };
        let mut scope = field("Credential=")?.split('/');
        Some(Self {
            access_key: scope.next()?,
            region: scope.nth(1)?,
            service: scope.next()?,
            signed_headers: field("SignedHeaders=")?,
            signature: field("Signature=")?,
        })
    }
}

/// Parses a time such as `20270105T193000Z`.
fn parse_amz_date(text: &str) -> Option<SystemTime> {
    let fields =
        [0..4, 4..6, 6..8, 9..11, 11..13, 13..15].map(|range| text.get(range).unwrap_or_default());
    let [year, month, day, hour, minute, second] = fields;
    humantime::parse_rfc3339(&format!("{year}-{month}-{day}T{hour}:{minute}:{second}Z")).ok()
}
