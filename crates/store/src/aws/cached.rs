//! Credentials for requests that the engine signs itself.

use aws_runtime::auth::sigv4::{SCHEME_ID, SigV4AuthScheme};
use aws_sdk_s3::config::endpoint::{DefaultResolver, ResolveEndpoint};
use aws_smithy_runtime::client::retries::strategy::NeverRetryStrategy;
use aws_smithy_runtime_api::box_error::BoxError;
use aws_smithy_runtime_api::client::auth::static_resolver::StaticAuthSchemeOptionResolver;
use aws_smithy_runtime_api::client::identity::{
    Identity, ResolveCachedIdentity, SharedIdentityCache, SharedIdentityResolver,
};
use aws_smithy_runtime_api::client::runtime_components::{
    RuntimeComponents, RuntimeComponentsBuilder,
};
use aws_smithy_types::config_bag::ConfigBag;

use super::SdkConfig;

/// The cache that the SDK's clients share, so that a source that prompts does so only once.
pub(crate) struct CachedCredentials {
    cache: SharedIdentityCache,
    source: SharedIdentityResolver,
    /// The cache takes its clock and its timer from these.
    components: RuntimeComponents,
    settings: ConfigBag,
}

impl CachedCredentials {
    /// `config` comes from [`load`](super::load).
    pub fn new(config: &SdkConfig) -> Self {
        let cache = config.identity_cache().expect("`load` sets a cache");
        let source = config.credentials_provider().expect("`load` sets a source");
        let components = RuntimeComponentsBuilder::new("credentials")
            .with_time_source(config.time_source())
            .with_sleep_impl(config.sleep_impl())
            // The builder demands the rest, which the cache does not use.
            .with_identity_cache(Some(cache.clone()))
            .with_identity_resolver(SCHEME_ID, source.clone())
            .with_auth_scheme(SigV4AuthScheme::new())
            .with_auth_scheme_option_resolver(Some(StaticAuthSchemeOptionResolver::new(vec![])))
            .with_endpoint_resolver(Some(DefaultResolver::new().into_shared_resolver()))
            .with_retry_strategy(Some(NeverRetryStrategy::new()));
        Self {
            cache,
            source: SharedIdentityResolver::new(source),
            components: components.build().expect("every required part is set"),
            settings: ConfigBag::base(),
        }
    }

    /// Refreshes them first, if they are about to expire.
    pub async fn get(&self) -> Result<Identity, BoxError> {
        (self.cache)
            .resolve_cached_identity(self.source.clone(), &self.components, &self.settings)
            .await
    }

    /// The store has said that `rejected` have expired.
    pub fn invalidate(&self, rejected: &Identity) {
        (self.cache).invalidate(rejected, &self.components, &self.settings);
    }
}
