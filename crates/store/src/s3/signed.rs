//! Requests for an object's bytes, signed and sent without the SDK's client.
//!
//! They are nearly all of a job's requests, and the client's own work on each took a third of a
//! merging worker's processor time (`journal/cost-of-a-request.md`). The endpoint's rules, the cache
//! of credentials and the signature are still the SDK's.

use std::io;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use aws_sdk_s3::config::endpoint::{DefaultResolver, Params, ResolveEndpoint};
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
    UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use aws_smithy_http::label::{self, EncodingStrategy};
use aws_smithy_runtime_api::box_error::BoxError;
use aws_smithy_runtime_api::client::identity::Identity;
use aws_smithy_types::body::SdkBody;
use aws_smithy_types::date_time::{DateTime, Format};
use aws_smithy_xml::decode::{Document, try_data};
use bytes::{Buf, Bytes};
use http::{HeaderMap, Method, Request, Response};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;

use super::fault::{Refusal, in_transit};
use super::{S3, Service};
use crate::aws::xml;
use crate::aws::{self, CachedCredentials, SdkConfig};
use crate::describe;
use crate::http::{Client, Link};
use crate::{Body, Fault};

const USER_AGENT: &str = concat!("skysort/", env!("CARGO_PKG_VERSION"));
/// The most that is read of an answer that holds no object.
const MESSAGE_BYTES: usize = 64 << 10;

/// What the requests to one endpoint share.
pub(super) struct Sender {
    http: Client,
    config: SdkConfig,
    credentials: CachedCredentials,
    /// How far the store's clock is ahead, once it has refused a request for that.
    skew_seconds: AtomicI64,
}

/// Where a bucket's requests go, and what they are signed for.
#[derive(Debug)]
pub(super) struct Address {
    url: String,
    service: String,
    region: String,
}

/// The bytes of a download.
pub(super) struct Frames {
    body: Incoming,
    held: Bytes,
}

impl Service {
    /// The count of what arrives from the endpoint.
    pub fn link(&self) -> Link {
        self.sender.http.link()
    }
}

impl Sender {
    pub fn new(config: &SdkConfig, http: Client) -> Self {
        Self {
            http,
            config: config.clone(),
            credentials: CachedCredentials::new(config),
            skew_seconds: AtomicI64::new(0),
        }
    }

    async fn address(&self, bucket: &str) -> Result<Address, BoxError> {
        let config = &self.config;
        let variant = aws::Variant::of(config, "S3");
        let params = Params::builder()
            .bucket(bucket)
            .set_region(config.region().map(ToString::to_string))
            .set_endpoint(aws::endpoint_url(config, "S3"))
            .use_fips(variant.fips)
            .use_dual_stack(variant.dual_stack)
            .force_path_style(aws::is_path_style(config))
            .disable_s3_express_session_auth(true)
            .build()?;
        let resolver = DefaultResolver::new();
        let endpoint = ResolveEndpoint::resolve_endpoint(&resolver, &params).await?;
        let scheme = (endpoint.auth_schemes().iter()).find(|scheme| scheme.name() == "sigv4");
        let field = |name| {
            let value = scheme.and_then(|scheme| scheme.get(name)?.as_string());
            value.ok_or("its endpoint does not take Signature Version 4")
        };
        Ok(Address {
            url: endpoint.url().trim_end_matches('/').to_owned(),
            service: field("signingName")?.to_owned(),
            region: field("signingRegion")?.to_owned(),
        })
    }

    fn sign(
        &self,
        request: &mut Request<SdkBody>,
        address: &Address,
        identity: &Identity,
    ) -> Result<(), BoxError> {
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        let now = DateTime::from(SystemTime::now()).secs() + self.skew_seconds.load(Relaxed);
        let params = SigningParams::builder()
            .identity(identity)
            .name(&address.service)
            .region(&address.region)
            .time(SystemTime::UNIX_EPOCH + Duration::from_secs(now.try_into()?))
            .settings(settings)
            .build()?;
        // A write's signature covers its CRC, which costs a fraction of a SHA-256 of the body.
        let body = match *request.method() {
            Method::PUT => SignableBody::UnsignedPayload,
            _ => SignableBody::Bytes(&[]),
        };
        let headers = request.headers().iter().map(|(name, value)| {
            let text = str::from_utf8(value.as_bytes()).expect("each value was made from text");
            (name.as_str(), text)
        });
        let (method, url) = (request.method().as_str(), request.uri().to_string());
        let signable = SignableRequest::new(method, url, headers, body)?;
        let (signature, _) = sign(signable, &params.into())?.into_parts();
        signature.apply_to_request_http1x(request);
        Ok(())
    }

    /// Acts on what a refusal says of the signature, so that the next try has a better one.
    fn learn(&self, refusal: &Refusal, headers: &HeaderMap, identity: &Identity) {
        let date = text(headers, "date").map(|date| DateTime::from_str(date, Format::HttpDate));
        match (refusal.code.as_str(), date) {
            ("ExpiredToken", _) => self.credentials.invalidate(identity),
            ("RequestTimeTooSkewed", Some(Ok(date))) => {
                let skew = date.secs() - DateTime::from(SystemTime::now()).secs();
                self.skew_seconds.store(skew, Relaxed);
            }
            _ => {}
        }
    }
}

impl S3 {
    /// Whether the requests that have been sent went over TLS.
    pub(super) fn is_over_tls(&self) -> bool {
        let address = self.bucket.address.get();
        address.is_some_and(|address| address.url.starts_with("https:"))
    }

    /// Makes one request for the object called `name`, with those `headers` that have a value.
    pub(super) fn send(
        &self,
        method: Method,
        name: &str,
        headers: &[(&'static str, Option<&str>)],
        body: SdkBody,
    ) -> impl Future<Output = Result<Result<Response<Incoming>, Refusal>, Fault>> {
        self.send_with(method, name, "", headers, body)
    }

    /// The same, with an encoded `query` after the name.
    pub(super) async fn send_with(
        &self,
        method: Method,
        name: &str,
        query: &str,
        headers: &[(&'static str, Option<&str>)],
        body: SdkBody,
    ) -> Result<Result<Response<Incoming>, Refusal>, Fault> {
        let refused = |error: BoxError| Fault::Refused(describe(&*error));
        let sender = &*self.sender;
        let address = || Box::pin(sender.address(&self.bucket.name));
        let address = self.bucket.address.get_or_try_init(address).await;
        let address = address.map_err(refused)?;
        let identity = sender.credentials.get().await;
        let identity = identity.map_err(|error| Fault::Doubtful(describe(&*error)))?;

        let key = label::fmt_string(self.key(name), EncodingStrategy::Greedy);
        if key.is_empty() {
            return Err(refused("it is a bucket, and not an object".into()));
        }
        let mut request = Request::builder()
            .method(method)
            .uri(format!("{}/{key}{query}", address.url))
            .header("user-agent", USER_AGENT)
            .header("x-amz-request-payer", "requester");
        if let Some(account) = self.bucket.owner.get() {
            request = request.header("x-amz-expected-bucket-owner", account);
        }
        for (name, value) in headers {
            if let Some(value) = *value {
                request = request.header(*name, value);
            }
        }
        let mut request = request.body(body).map_err(|error| refused(error.into()))?;
        (sender.sign(&mut request, address, &identity)).map_err(refused)?;

        let response = sender.http.request(request).await;
        let response = response.map_err(|error| in_transit(&error))?;
        if response.status().is_success() {
            self.note_version(text(response.headers(), "x-amz-version-id"));
            let date = text(response.headers(), "date");
            self.note_time(date.and_then(|it| DateTime::from_str(it, Format::HttpDate).ok()));
            return Ok(Ok(response));
        }
        let (head, body) = response.into_parts();
        let refusal = read_refusal(&head, body).await?;
        sender.learn(&refusal, &head.headers, &identity);
        Ok(Err(refusal))
    }
}

/// The value of a header.
pub(super) fn text<'a>(headers: &'a HeaderMap, name: &'static str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// Reads the error in an answer. Its code is empty if the body names none.
pub(super) async fn read_refusal(
    head: &http::response::Parts,
    body: Incoming,
) -> Result<Refusal, Fault> {
    let body = Limited::new(body, MESSAGE_BYTES).collect().await;
    let body = body.map_err(|error| Fault::Unanswered(describe(&*error)))?;
    let body = body.to_bytes();
    xml::check(head.status.is_success(), &body).map_err(Fault::Unanswered)?;
    let mut refusal = Refusal {
        status: head.status.as_u16(),
        region: text(&head.headers, "x-amz-bucket-region").map(str::to_owned),
        ..Refusal::default()
    };
    if let Ok(mut document) = Document::try_from(&body[..])
        && let Ok(mut root) = document.root_element()
    {
        while let Some(mut tag) = root.next_tag() {
            let field = match tag.start_el().local() {
                "Code" => &mut refusal.code,
                "Message" => &mut refusal.message,
                _ => continue,
            };
            *field = try_data(&mut tag).unwrap_or_default().into_owned();
        }
    }
    Ok(refusal)
}

impl From<Incoming> for Frames {
    fn from(body: Incoming) -> Self {
        let held = Bytes::new();
        Self { body, held }
    }
}

#[async_trait]
impl Body for Frames {
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.held.is_empty() {
            let Some(frame) = self.body.frame().await else {
                return Ok(0);
            };
            self.held = (frame.map_err(io::Error::other)?.into_data()).unwrap_or_default();
        }
        let bytes = self.held.len().min(buffer.len());
        // Splitting off the last bytes lets go of hyper's buffer, which can then be filled again.
        self.held
            .split_to(bytes)
            .copy_to_slice(&mut buffer[..bytes]);
        Ok(bytes)
    }
}
