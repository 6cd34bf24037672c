//! Single sign-on sessions whose names the SDK's parser passes over, such as those with a space.
//!
//! A token is cached under its session's name, or under its start URL if it has no session. So the
//! SDK is shown a profile with no session, and the name for its start URL. It does not renew such a
//! token, so that is done here.

use aws_config::sso::SsoTokenProvider;
use aws_config::{Region, SdkConfig};
use aws_credential_types::provider::token::ProvideToken;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider, future};

use super::Variant;
use super::ini::Section;

pub(super) const SESSION: &str = "sso_session";
pub(super) const START_URL: &str = "sso_start_url";
pub(super) const REGION: &str = "sso_region";

/// A session that the SDK is not shown.
pub(super) struct Session {
    name: String,
    start_url: String,
    region: String,
}

/// Renews the cached token, if that is due, before it asks for credentials.
#[derive(Debug)]
struct Renewing {
    token: SsoTokenProvider,
    source: SharedCredentialsProvider,
}

impl Session {
    /// Takes the session out of `profile`, unless it has a plain name. `section` has its settings.
    pub fn take(profile: &mut Section, section: &Section) -> Option<Self> {
        // The AWS CLI lets a profile repeat them, and the SDK does not.
        profile.retain(|name, value| section.get(name) != Some(value) || !is_shared(name));
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
        let name = profile
            .get(SESSION)
            .filter(|it| !it.chars().all(is_plain))?;
        if profile.keys().any(|name| is_shared(name)) {
            return None;
        }
        let session = Self {
            name: name.clone(),
            start_url: section.get(START_URL)?.clone(),
            region: section.get(REGION)?.clone(),
        };
        profile.remove(SESSION);
        profile.insert(START_URL.to_owned(), session.name.clone());
        profile.insert(REGION.to_owned(), session.region.clone());
        Some(session)
    }

    pub fn region(&self) -> Region {
        Region::new(self.region.clone())
    }

    /// `source`, with a token that is kept fresh through `config`.
    pub async fn renewing(
        self,
        source: SharedCredentialsProvider,
        config: SdkConfig,
    ) -> SharedCredentialsProvider {
        let token = SsoTokenProvider::builder()
            .configure(&Variant::for_credentials(&config).apply(&config))
            .region(self.region())
            .session_name(self.name)
            .start_url(self.start_url);
        let token = token.build().await;
        SharedCredentialsProvider::new(Renewing { token, source })
    }
}

fn is_shared(setting: &str) -> bool {
    [START_URL, REGION].contains(&setting)
}

impl ProvideCredentials for Renewing {
    fn provide_credentials<'a>(&'a self) -> future::ProvideCredentials<'a>
    where
        Self: 'a,
    {
        future::ProvideCredentials::new(async {
            // The source reads the same file, and says what is wrong with it.
            let _ = self.token.provide_token().await;
            self.source.provide_credentials().await
        })
    }
}
