//! The one place where AWS clients are configured. Credentials, region and endpoint are found as
//! the AWS CLI finds them.

mod cached;
mod caller;
mod ini;
pub mod loan;
mod process;
mod profile;
mod session;
mod source;
mod variant;
pub(crate) mod xml;

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

pub use aws_config::SdkConfig;
use aws_config::ecs::EcsCredentialsProvider;
use aws_config::imds::credentials::ImdsCredentialsProvider;
use aws_config::meta::credentials::CredentialsProviderChain;
use aws_config::profile::ProfileFileCredentialsProvider;
use aws_config::provider_config::ProviderConfig;
use aws_config::retry::RetryConfig;
use aws_config::stalled_stream_protection::StalledStreamProtectionConfig;
use aws_config::timeout::TimeoutConfig;
use aws_config::{BehaviorVersion, Region};
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider};
use aws_runtime::env_config::file::EnvConfigFiles;
use aws_runtime::static_stability::StaticStabilityCache;
use aws_sdk_s3::config::{RequestChecksumCalculation, ResponseChecksumValidation};
use aws_types::service_config::ServiceConfigKey;

pub(crate) use self::cached::CachedCredentials;
pub use self::caller::Caller;
use self::profile::{Origin, Profiles};
use self::source::CredentialSource;
pub(crate) use self::variant::Variant;
pub use self::variant::config_for;
pub use self::xml::WholeXml;
use crate::http::{Client, Tuning, is_localhost};

/// A `credential_process` may wait for a person to touch a key or sign in.
const CREDENTIALS_TIMEOUT: Duration = Duration::from_secs(120);
/// For the SDK's own clients (SSO, STS, IAM), which otherwise wait for ever.
const CONTROL_READ_TIMEOUT: Duration = Duration::from_secs(300);

/// The user's own choices. Each one overrides the environment and the shared configuration files.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Settings {
    /// The profile in the shared configuration files.
    pub profile: Option<String>,
    /// The region of the function and the buckets.
    pub region: Option<String>,
    /// One endpoint for every service.
    pub endpoint_url: Option<String>,
}

/// Why no AWS client can be made.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// Nothing names a region.
    #[error("no AWS region is set: name one, set AWS_REGION, or run `aws configure`")]
    NoRegion,
    /// Nothing names a source of credentials.
    #[error(
        "no AWS credentials were found: name a profile, set AWS_ACCESS_KEY_ID, or run `aws configure`"
    )]
    NoCredentials,
    /// The environment has half of a pair of keys.
    #[error("AWS_ACCESS_KEY_ID is set, but AWS_SECRET_ACCESS_KEY is not: set both or neither")]
    NoSecret,
    /// The chosen profile names no source of credentials.
    #[error(
        "the AWS profile `{0}` does not exist or has no credentials; see `aws configure list-profiles`"
    )]
    NoProfile(String),
    /// The shared configuration files have a fault.
    #[error("the AWS configuration cannot be used: {0}")]
    Files(String),
    /// There is a source of credentials, and it failed.
    #[error(
        "the AWS credentials could not be loaded (if the session has ended, run `aws sso login`)"
    )]
    Credentials(#[source] CredentialsError),
    /// An endpoint is not a URL.
    #[error("the endpoint `{0}` is not a URL such as https://host:9000")]
    Endpoint(String),
}

/// Finds the region, the endpoints and working credentials. Clients made from the result share one
/// cache of credentials, and refresh them before they expire. STS and SSO have `patience` to
/// answer.
pub async fn load(settings: &Settings, patience: Duration) -> Result<SdkConfig, ConfigError> {
    load_with(settings, patience, None).await
}

/// Like [`load`], but any keys that are `lent` take the place of a `credential_process`.
pub async fn load_with(
    settings: &Settings,
    patience: Duration,
    lent: Option<SharedCredentialsProvider>,
) -> Result<SdkConfig, ConfigError> {
    let timeouts = TimeoutConfig::builder()
        .read_timeout(CONTROL_READ_TIMEOUT)
        .build();
    let profiles = Profiles::read(settings.profile.as_deref())?;
    let loader = || {
        aws_config::defaults(BehaviorVersion::latest())
            .profile_files(profiles.settings())
            .profile_name("default")
            .http_client(Client::http1(None, Tuning::default()))
            .timeout_config(timeouts.clone())
            // Otherwise the SDK reads the AWS CLI's settings for this, and panics on some.
            .retry_config(RetryConfig::standard())
            .identity_cache(
                StaticStabilityCache::builder()
                    .load_timeout(CREDENTIALS_TIMEOUT.max(patience))
                    .build(),
            )
            .no_credentials()
    };
    let mut chosen = loader();
    if let Some(region) = settings.region.clone().or_else(|| profiles.region()) {
        chosen = chosen.region(Region::new(region));
    }
    if let Some(url) = &settings.endpoint_url {
        chosen = chosen.endpoint_url(url);
    }
    let config = chosen.load().await;
    for url in ["S3", "Lambda"]
        .into_iter()
        .filter_map(|service| endpoint_url(&config, service))
    {
        if !url
            .parse::<http::Uri>()
            .is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
        {
            return Err(ConfigError::Endpoint(url));
        }
    }

    // Credentials come second because the profile may name the roots that SSO and STS are reached
    // with.
    let http = Client::http1(ca_bundle(&config), Tuning::default());
    let timeouts = timeouts.to_builder().operation_timeout(patience).build();
    let providers = provider_config(&config)
        .with_timeout_config(timeouts.clone())
        .with_http_client(http.clone());
    let origin = profiles.origin()?;
    let lent = lent.filter(|_| matches!(origin, Origin::Process(..)));
    // The lender has already waited for a process that fails.
    let grace = lent.as_ref().map_or(patience, |_| Duration::ZERO);
    let mut chain = lent.unwrap_or_else(|| provider(&origin, &providers));
    if let Origin::Profile(_, Some(session)) = origin {
        // The flag's endpoint is not for credentials.
        let sign_on = (loader().region(session.region()))
            .timeout_config(timeouts)
            .http_client(http.clone());
        chain = session.renewing(chain, sign_on.load().await).await;
    }
    let first = chain
        .provide_credentials()
        .await
        .map_err(|error| match error {
            CredentialsError::CredentialsNotLoaded(_) => {
                (profiles.named).map_or(ConfigError::NoCredentials, ConfigError::NoProfile)
            }
            error => ConfigError::Credentials(error),
        })?;
    let region = config.region().filter(|it| !it.as_ref().is_empty());
    region.ok_or(ConfigError::NoRegion)?;
    let credentials = SharedCredentialsProvider::new(CredentialSource::new(first, chain, grace));
    Ok(config
        .into_builder()
        .http_client(http)
        .credentials_provider(credentials)
        .build())
}

/// Where the requests for credentials go.
fn provider_config(config: &SdkConfig) -> ProviderConfig {
    let variant = Variant::for_credentials(config);
    ProviderConfig::without_region()
        .with_region(config.region().cloned())
        .with_use_fips(Some(variant.fips))
        .with_use_dual_stack(Some(variant.dual_stack))
}

fn provider(origin: &Origin, config: &ProviderConfig) -> SharedCredentialsProvider {
    let profile = |files: &EnvConfigFiles| {
        let profile = ProfileFileCredentialsProvider::builder().configure(config);
        profile.profile_files(files.clone()).profile_name("default")
    };
    match origin {
        Origin::Keys(keys) => SharedCredentialsProvider::new(keys.clone()),
        Origin::Profile(files, _) => SharedCredentialsProvider::new(profile(files).build()),
        Origin::Process(process, None) => SharedCredentialsProvider::new(process.clone()),
        Origin::Process(process, Some(files)) => {
            let roles = profile(files).with_custom_provider(process::PROCESS, process.clone());
            SharedCredentialsProvider::new(roles.build())
        }
        Origin::Machine => {
            let container = EcsCredentialsProvider::builder().configure(config).build();
            let instance = ImdsCredentialsProvider::builder().configure(config).build();
            let chain = CredentialsProviderChain::first_try("container", container);
            SharedCredentialsProvider::new(chain.or_else("instance", instance))
        }
    }
}

/// A client for the store with a connection pool of its own. It neither retries, times out nor
/// checksums: the engine does.
pub fn s3_client(config: &SdkConfig, tuning: Tuning) -> aws_sdk_s3::Client {
    s3_client_over(config, s3_pool(config, tuning))
}

pub(crate) fn s3_pool(config: &SdkConfig, tuning: Tuning) -> Client {
    Client::http1(ca_bundle(config), tuning)
}

pub(crate) fn s3_client_over(config: &SdkConfig, pool: Client) -> aws_sdk_s3::Client {
    let config = aws_sdk_s3::config::Builder::from(&config_for(config, "S3"))
        .http_client(pool)
        .interceptor(WholeXml)
        .force_path_style(is_path_style(config))
        .retry_config(RetryConfig::disabled())
        .timeout_config(TimeoutConfig::disabled())
        .stalled_stream_protection(StalledStreamProtectionConfig::disabled())
        .request_checksum_calculation(RequestChecksumCalculation::WhenRequired)
        .response_checksum_validation(ResponseChecksumValidation::WhenRequired);
    aws_sdk_s3::Client::from_conf(config.build())
}

/// A client for Lambda that neither retries nor times out. Over TLS it holds one HTTP/2 connection,
/// on which invocations past the server's limit of streams wait, so many invocations need many
/// clients. They are cheap.
pub fn lambda_client(config: &SdkConfig) -> aws_sdk_lambda::Client {
    let config = aws_sdk_lambda::config::Builder::from(&config_for(config, "Lambda"))
        .http_client(Client::multiplexed(ca_bundle(config)))
        .retry_config(RetryConfig::disabled())
        .timeout_config(TimeoutConfig::disabled())
        .stalled_stream_protection(StalledStreamProtectionConfig::disabled());
    aws_sdk_lambda::Client::from_conf(config.build())
}

/// The endpoint that replaces AWS's own for `service` (`S3`, `Lambda`), if one is set.
pub fn endpoint_url(config: &SdkConfig, service: &str) -> Option<String> {
    let for_all = config.endpoint_url().map(str::to_owned);
    if config.get_origin("endpoint_url").is_client_config() {
        return for_all;
    }
    setting(config, service, "AWS_ENDPOINT_URL", "endpoint_url").or(for_all)
}

/// Whether a bucket is named in a request's path, and not in its host. Other stores than S3 seldom
/// have a host name for each bucket.
pub(crate) fn is_path_style(config: &SdkConfig) -> bool {
    // The AWS CLI's setting is a line `addressing_style = virtual` in the profile's `s3` block.
    let block = setting(config, "S3", "AWS_S3_ADDRESSING_STYLE", "s3").unwrap_or_default();
    let style = block.lines().find_map(|line| match line.split_once('=') {
        Some((name, value)) => (name.trim() == "addressing_style").then_some(value.trim()),
        None => Some(line.trim()).filter(|value| !value.is_empty()),
    });
    match style {
        Some("path") => true,
        Some("virtual") => false,
        _ => endpoint_url(config, "S3").is_some(),
    }
}

/// Whether the store is reached over TLS, or on this machine.
pub(crate) fn is_protected(config: &SdkConfig) -> bool {
    endpoint_url(config, "S3")
        .is_none_or(|url| url.parse().is_ok_and(|uri| is_tls_or_loopback(&uri)))
}

pub(crate) fn is_plain_http(config: &SdkConfig) -> bool {
    endpoint_url(config, "S3").is_some_and(|url| !url.starts_with("https:"))
}

fn is_tls_or_loopback(endpoint: &http::Uri) -> bool {
    let host = endpoint.host().unwrap_or_default();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    endpoint.scheme_str() == Some("https")
        || is_localhost(host)
        || address.is_ok_and(|address| address.is_loopback())
}

fn ca_bundle(config: &SdkConfig) -> Option<PathBuf> {
    setting(config, "S3", "AWS_CA_BUNDLE", "ca_bundle").map(PathBuf::from)
}

/// A setting from the environment, or else from the profile.
fn setting(config: &SdkConfig, service: &str, variable: &str, profile_key: &str) -> Option<String> {
    let key = ServiceConfigKey::builder()
        .service_id(service)
        .env(variable)
        .profile(profile_key)
        .build()
        .ok()?;
    config.service_config()?.load_config(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fips_and_dual_stack_are_asked_of_sts_and_sso_too() {
        let config = SdkConfig::builder().use_fips(true).use_dual_stack(true);
        let handed_on = format!("{:?}", provider_config(&config.build()));
        for setting in ["use_fips: Some(true)", "use_dual_stack: Some(true)"] {
            assert!(handed_on.contains(setting), "{handed_on}");
        }
    }

    #[test]
    fn only_tls_and_loopback_protect_bytes() {
        for (endpoint, protected) in [
            ("https://store.example:9000", true),
            ("http://127.0.0.2:9000", true),
            ("http://[::1]:9000", true),
            ("http://s3.localhost", true),
            ("http://localhost.example", false),
            ("http://192.0.2.1:9000", false),
        ] {
            assert_eq!(
                is_tls_or_loopback(&endpoint.parse().unwrap()),
                protected,
                "{endpoint}"
            );
        }
    }
}
