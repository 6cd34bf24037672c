//! A `credential_process`, run as the AWS CLI runs it. The SDK would give the line to a shell, in which
//! `&` and `$` make another command of it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{ProvideCredentials, future};
use aws_smithy_types::date_time::{DateTime, Format};
use serde_json::Value;

use super::ConfigError;

/// The profile's setting, and the name of its kind of source.
pub(super) const PROCESS: &str = "credential_process";

#[derive(Clone)]
pub(super) struct Process {
    program: PathBuf,
    arguments: Vec<String>,
}

impl Process {
    /// The AWS CLI finds no program under `~/`, so to find one there differs from it in no identity.
    pub fn new(line: &str, home: Option<&Path>) -> Result<Self, ConfigError> {
        let mut arguments = words(line).filter(|it| !it.is_empty()).ok_or_else(|| {
            ConfigError::Files(format!("the {PROCESS} is empty, or has an open quote"))
        })?;
        let first = arguments.remove(0);
        let at_home = home.zip(first.strip_prefix("~/"));
        let program = at_home.map_or_else(|| PathBuf::from(&first), |(home, rest)| home.join(rest));
        Ok(Self { program, arguments })
    }

    async fn run(&self) -> Result<Credentials, String> {
        let mut command = tokio::process::Command::new(&self.program);
        let output = command.args(&self.arguments).output().await;
        let output = output.map_err(|error| format!("cannot be run: {error}"))?;
        if !output.status.success() {
            let said = String::from_utf8_lossy(&output.stderr);
            return Err(format!("failed ({}): {}", output.status, said.trim()));
        }
        parse(&output.stdout).map_err(|what| format!("printed no valid {what}"))
    }
}

/// Its arguments may be secrets.
impl std::fmt::Debug for Process {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the {PROCESS} {}", self.program.display())
    }
}

impl ProvideCredentials for Process {
    fn provide_credentials<'a>(&'a self) -> future::ProvideCredentials<'a>
    where
        Self: 'a,
    {
        future::ProvideCredentials::new(async move {
            let failure = |what| CredentialsError::provider_error(format!("{self:?} {what}"));
            self.run().await.map_err(failure)
        })
    }
}

/// As Python's `shlex.split` finds them, which knows only blanks, quotes and backslashes.
fn words(line: &str) -> Option<Vec<String>> {
    let (mut words, mut word, mut quote) = (Vec::new(), None::<String>, None);
    let mut rest = line.chars();
    while let Some(c) = rest.next() {
        if quote.is_none() && [' ', '\t', '\r', '\n'].contains(&c) {
            words.extend(word.take());
            continue;
        }
        let word = word.get_or_insert_default();
        match (quote, c) {
            (None, '\'' | '"') => quote = Some(c),
            (Some(open), _) if open == c => quote = None,
            (None, '\\') => word.push(rest.next()?),
            (Some('"'), '\\') if rest.as_str().starts_with(['"', '\\']) => word.extend(rest.next()),
            _ => word.push(c),
        }
    }
    words.extend(word);
    quote.is_none().then_some(words)
}

/// Fails with the name of what is wrong, and none of the text, which is secret.
fn parse(json: &[u8]) -> Result<Credentials, &'static str> {
    let fields: BTreeMap<String, Value> = serde_json::from_slice(json).map_err(|_| "JSON")?;
    let field = |wanted: &str| {
        let found = (fields.iter()).find(|(name, _)| name.eq_ignore_ascii_case(wanted));
        found.map(|(_, value)| value).filter(|it| !it.is_null())
    };
    let text = |name| field(name).and_then(Value::as_str).ok_or(name);
    if field("Version").and_then(Value::as_f64) != Some(1.0) {
        return Err("Version");
    }
    let expiry = field("Expiration").map(|it| it.as_str().and_then(time).ok_or("Expiration"));
    let token = text("SessionToken").ok().filter(|it| !it.is_empty());
    Ok(Credentials::new(
        text("AccessKeyId")?,
        text("SecretAccessKey")?,
        token.map(str::to_owned),
        expiry.transpose()?,
        PROCESS,
    ))
}

/// ISO 8601, RFC 1123, or what `date -u` prints.
fn time(text: &str) -> Option<SystemTime> {
    let http = match Vec::from_iter(text.split_whitespace())[..] {
        [weekday, month, day, clock, "UTC" | "GMT", year] => {
            format!("{weekday}, {day:0>2} {month} {year} {clock} GMT")
        }
        _ => text.to_owned(),
    };
    let time = DateTime::from_str(&http, Format::HttpDate).ok();
    time.or_else(|| iso_time(text))?.try_into().ok()
}

/// The offset may be `Z`, `+01:00`, `+0100` or `+01`. Separators and seconds may be left out.
fn iso_time(text: &str) -> Option<DateTime> {
    let (date, clock) = text
        .split_once(['T', 't', ' '])
        .filter(|_| text.is_ascii())?;
    let date = date.replace('-', "");
    let date = format!("{}-{}-{}", date.get(..4)?, date.get(4..6)?, date.get(6..)?);
    let clock = clock.replace(' ', "").to_uppercase().replace("UTC", "Z");
    let (digits, rest) = clock.split_at(clock.find(['.', ',', '+', '-', 'Z'])?);
    let digits = digits.replace(':', "");
    let seconds = digits.get(4..).filter(|it| !it.is_empty()).unwrap_or("00");
    let (hours, minutes) = (digits.get(..2)?, digits.get(2..4)?);
    let mut clock = format!("{hours}:{minutes}:{seconds}{}", rest.replace(',', "."));
    match clock.rfind(['+', '-']).map(|sign| clock.len() - sign) {
        Some(3) => clock.push_str(":00"),
        Some(5) => clock.insert(clock.len() - 2, ':'),
        _ => {}
    }
    DateTime::from_str(&format!("{date}T{clock}"), Format::DateTimeWithOffset).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_blanks_quotes_and_backslashes_mean_anything() {
        let line = "get a&b=$c;| #d\n'' \"e \\$\\\"\"'\\'f g\\ h";
        let expected = ["get", "a&b=$c;|", "#d", "", "e \\$\"\\f", "g h"];
        assert_eq!(words(line).unwrap(), expected);
        assert_eq!(words("get 'a"), None);
    }

    #[test]
    fn an_expiry_may_have_any_form_of_offset() {
        let hour = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(3600);
        for clock in [
            "T01:00:00Z",
            "T02:00:00+01:00",
            "T00:30:00.000-0030",
            " 02:00:00+01",
        ] {
            assert_eq!(time(&format!("1970-01-01{clock}")), Some(hour), "{clock}");
        }
        assert_eq!(time("1970-01-01T01:00:00"), None);
    }

    #[test]
    fn an_expiry_may_have_other_common_forms() {
        let hour = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(3600);
        for text in [
            "19700101T010000Z",
            "1970-01-01T01:00Z",
            "1970-01-01T01:00:00,0+00:00",
            "Thu, 01 Jan 1970 01:00:00 GMT",
            "Thu Jan  1 01:00:00 UTC 1970",
        ] {
            assert_eq!(time(text), Some(hour), "{text}");
        }
    }
}
