//! An S3 client that never retries, so that tests see every answer.

use std::{collections::BTreeMap, fmt::Debug};

use aws_sdk_s3::{
    Client,
    config::{
        BehaviorVersion, Credentials, Region, StalledStreamProtectionConfig, retry::RetryConfig,
    },
    error::{ProvideErrorMetadata, SdkError},
    operation::{get_object::GetObjectError, put_object::builders::PutObjectFluentBuilder},
};
use aws_smithy_http_client::tls::{Provider, TlsContext, TrustStore, rustls_provider::CryptoMode};
use aws_smithy_runtime_api::client::dns::{DnsFuture, ResolveDns};

/// What [`code`] returns when the connection ends with no reply.
pub const NO_REPLY: &str = "no reply";

/// Resolves names under `localhost`, which not every system does.
#[derive(Clone, Debug)]
struct Loopback;

impl ResolveDns for Loopback {
    fn resolve_dns<'a>(&'a self, name: &'a str) -> DnsFuture<'a> {
        assert_eq!(name, "data.s3.localhost");
        DnsFuture::ready(Ok(vec![std::net::Ipv4Addr::LOCALHOST.into()]))
    }
}

#[derive(Clone)]
pub struct Bucket {
    pub s3: Client,
    pub name: String,
    pub env: BTreeMap<String, String>,
}

impl Bucket {
    pub fn new(env: &BTreeMap<String, String>, name: &str) -> Self {
        let mut trusted = TrustStore::empty();
        if let Some(path) = env.get("AWS_CA_BUNDLE") {
            trusted = trusted.with_pem_certificate(std::fs::read(path).unwrap());
        }
        let http = aws_smithy_http_client::Builder::new()
            .tls_provider(Provider::Rustls(CryptoMode::Ring))
            .tls_context(
                TlsContext::builder()
                    .with_trust_store(trusted)
                    .build()
                    .unwrap(),
            );
        let keys = Credentials::new(
            &env["AWS_ACCESS_KEY_ID"],
            &env["AWS_SECRET_ACCESS_KEY"],
            None,
            None,
            "test",
        );
        let by_host = env["AWS_ENDPOINT_URL"].contains("s3.localhost");
        let http = if by_host {
            http.build_with_resolver(Loopback)
        } else {
            http.build_https()
        };
        let config = aws_sdk_s3::Config::builder()
            .behavior_version(BehaviorVersion::latest())
            .region(Region::new("us-east-1"))
            .endpoint_url(&env["AWS_ENDPOINT_URL"])
            .force_path_style(!by_host)
            .credentials_provider(keys)
            .retry_config(RetryConfig::disabled())
            // The tests look at damaged bytes themselves.
            .response_checksum_validation(
                aws_sdk_s3::config::ResponseChecksumValidation::WhenRequired,
            )
            .stalled_stream_protection(StalledStreamProtectionConfig::disabled())
            .http_client(http);
        Self {
            s3: Client::from_conf(config.build()),
            name: name.to_owned(),
            env: env.clone(),
        }
    }

    pub async fn create(self) -> Self {
        self.s3
            .create_bucket()
            .bucket(&self.name)
            .send()
            .await
            .unwrap();
        self
    }

    pub fn put(&self, key: &str, body: impl Into<Vec<u8>>) -> PutObjectFluentBuilder {
        self.s3
            .put_object()
            .bucket(&self.name)
            .key(key)
            .body(body.into().into())
    }

    pub async fn read(&self, key: &str) -> Result<Vec<u8>, SdkError<GetObjectError>> {
        let object = self
            .s3
            .get_object()
            .bucket(&self.name)
            .key(key)
            .send()
            .await?;
        Ok(object.body.collect().await.unwrap().to_vec())
    }

    /// Sends fault options to the control object.
    pub async fn set_faults(&self, options: &str) {
        self.put("faults", options)
            .bucket("local-cloud-control")
            .send()
            .await
            .unwrap();
    }
}

/// The error code of an answer, or `ok`.
pub fn code<T, E: ProvideErrorMetadata + Debug>(result: Result<T, SdkError<E>>) -> String {
    match result {
        Ok(_) => "ok".to_owned(),
        Err(SdkError::DispatchFailure(_)) => NO_REPLY.to_owned(),
        Err(error) => error
            .code()
            .unwrap_or_else(|| panic!("{error:?}"))
            .to_owned(),
    }
}

/// Bytes in which a misplaced range shows.
pub fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes)
        .map(|at| (at ^ at >> 8 ^ at >> 16) as u8)
        .collect()
}
