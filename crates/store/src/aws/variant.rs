//! The choice among AWS's own endpoints for a service.

use super::{SdkConfig, endpoint_url, setting};

/// Neither is set for a service that has another endpoint. The AWS CLI then ignores them, where the SDK
/// would fail.
pub(crate) struct Variant {
    pub fips: bool,
    pub dual_stack: bool,
}

/// `config`, for a client of `service` (`S3`, `Lambda`, `IAM`, `STS`).
pub fn config_for(config: &SdkConfig, service: &str) -> SdkConfig {
    Variant::of(config, service).apply(config)
}

impl Variant {
    pub fn of(config: &SdkConfig, service: &str) -> Self {
        Self::new(config, endpoint_url(config, service).is_none())
    }

    pub(super) fn apply(self, config: &SdkConfig) -> SdkConfig {
        let config = config.to_builder().use_fips(self.fips);
        config.use_dual_stack(self.dual_stack).build()
    }

    /// The SDK takes one for all sources of credentials. They do not use the flag's endpoint.
    pub(super) fn for_credentials(config: &SdkConfig) -> Self {
        let is_own =
            |service| setting(config, service, "AWS_ENDPOINT_URL", "endpoint_url").is_none();
        Self::new(config, ["STS", "SSO", "SSO OIDC"].into_iter().all(is_own))
    }

    fn new(config: &SdkConfig, is_own: bool) -> Self {
        Self {
            fips: is_own && config.use_fips() == Some(true),
            dual_stack: is_own && config.use_dual_stack() == Some(true),
        }
    }
}
