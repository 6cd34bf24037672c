//! Which proxy, if any, leads to an `https` endpoint. The variables are read as the AWS CLI reads
//! them.

use http::Uri;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

const HTTPS_PORT: u16 = 443;
/// What is escaped in a name and a password. A `%` begins an escape that the user made.
const IN_LOGIN: &AsciiSet = &NON_ALPHANUMERIC.remove(b'%').remove(b':');

/// Why the proxy that is set cannot be used. Its URL is not shown, since it may hold a password.
#[derive(Debug, thiserror::Error)]
pub(super) enum Unusable {
    /// Its password would travel in the clear, or it would be spoken to in a protocol that is not
    /// its own.
    #[error("HTTPS_PROXY names a proxy of the kind {0}://, and only http:// proxies can be used")]
    OtherKind(String),
    #[error("HTTPS_PROXY is not a URL such as http://name:password@host:port")]
    Malformed,
}

/// The proxy for `endpoint`, by the environment that `variable` reads.
pub(super) fn choose(
    endpoint: &Uri,
    variable: impl Fn(&str) -> Option<String>,
) -> Result<Option<Intercept>, Unusable> {
    let setting = |name: &str| {
        let value = variable(name).or_else(|| variable(&name.to_uppercase()));
        value.unwrap_or_default()
    };
    // The matcher knows only hosts, so an exception for this port loses the port.
    let port = format!(":{}", endpoint.port_u16().unwrap_or(HTTPS_PORT));
    let exceptions = setting("no_proxy");
    let exceptions: Vec<_> = (exceptions.split(',').map(str::trim))
        .map(|host| host.strip_suffix(&port).unwrap_or(host))
        .collect();
    let intercept = |proxy: &str| {
        let matcher = Matcher::builder().https(proxy).no(exceptions.join(","));
        matcher.build_lossy().intercept(endpoint)
    };
    let url = setting("https_proxy");
    let url = url.trim();
    // The matcher drops a URL that it cannot read, so a plain one tells whether a proxy is called for.
    if url.is_empty() || intercept("http://proxy").is_none() {
        return Ok(None);
    }
    let (kind, rest) = (url.split_once("://"))
        .filter(|(kind, _)| !kind.contains(':'))
        .unwrap_or(("http", url));
    if !kind.eq_ignore_ascii_case("http") {
        return Err(Unusable::OtherKind(kind.to_owned()));
    }
    let url = match rest.rsplit_once('@') {
        Some((login, host)) => format!("http://{}@{host}", utf8_percent_encode(login, IN_LOGIN)),
        None => format!("http://{rest}"),
    };
    intercept(&url).map(Some).ok_or(Unusable::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_proxied(environment: &str) -> Result<bool, Unusable> {
        let variable = |name: &str| {
            let mut pairs = environment.split(' ').filter_map(|it| it.split_once('='));
            pairs.find(|it| it.0 == name).map(|it| it.1.to_owned())
        };
        let endpoint = Uri::from_static("https://store.localhost:9000/");
        Ok(choose(&endpoint, variable)?.is_some())
    }

    #[test]
    fn exceptions_may_name_a_port_and_lower_case_comes_first() {
        for (exceptions, expected) in [
            ("", true),
            ("NO_PROXY=store.localhost", false),
            ("NO_PROXY=other,store.localhost:9000", false),
            ("NO_PROXY=store.localhost:9001", true),
            ("NO_PROXY=other no_proxy=store.localhost", false),
            ("https_proxy=", false),
        ] {
            let environment = format!("HTTPS_PROXY=127.0.0.1:1 {exceptions}");
            assert_eq!(is_proxied(&environment).unwrap(), expected, "{exceptions}");
        }
        assert!(!is_proxied("ALL_PROXY=socks5://127.0.0.1:1").unwrap());
    }

    #[test]
    fn a_password_may_have_any_character() {
        let endpoint = Uri::from_static("https://store.localhost/");
        for (proxy, login) in [
            ("http://u:p^|{\\w@127.0.0.1:1", "u:p^|{\\w"),
            ("u:p@s/s:%5E@127.0.0.1:1/ ", "u:p@s/s:^"),
        ] {
            let variable = |name: &str| (name == "https_proxy").then(|| proxy.to_owned());
            let chosen = choose(&endpoint, variable).unwrap().unwrap();
            assert_eq!(chosen.uri(), "http://127.0.0.1:1/");
            let expected = format!("Basic {}", aws_smithy_types::base64::encode(login));
            assert_eq!(chosen.basic_auth().unwrap(), &expected);
        }
    }

    #[test]
    fn only_a_plain_proxy_is_used() {
        assert!(is_proxied("HTTPS_PROXY=127.0.0.1^1").is_err());
        assert!(!is_proxied("HTTPS_PROXY=127.0.0.1^1 NO_PROXY=store.localhost").unwrap());
        for scheme in ["https", "socks5", "socks"] {
            assert!(is_proxied(&format!("HTTPS_PROXY={scheme}://a:b@127.0.0.1:1")).is_err());
        }
    }
}
