//! Which profile is meant, and where its credentials come from.
//!
//! The SDK by itself would sometimes act as another identity than the AWS CLI. So the choice is made
//! here, in the CLI's order, and the SDK is shown only what was chosen.

use std::collections::BTreeMap;
use std::path::PathBuf;

use aws_credential_types::Credentials;
use aws_runtime::env_config::file::{EnvConfigFileKind, EnvConfigFiles};

use super::ConfigError;
use super::ini::{self, Section};
use super::process::{PROCESS, Process};
use super::session::{self, SESSION, Session};

const KEY_ID: &str = "aws_access_key_id";
const SECRET: &str = "aws_secret_access_key";
const TOKEN: &str = "aws_session_token";
const ROLE: &str = "role_arn";
const SESSION_NAME: &str = "role_session_name";
const SOURCE: &str = "source_profile";
const TOKEN_FILE: &str = "web_identity_token_file";
const NAMED_SOURCE: &str = "credential_source";
const ROLE_SETTINGS: [&str; 4] = [ROLE, SESSION_NAME, "external_id", NAMED_SOURCE];
/// With the variable that overrides each.
const WEB_SETTINGS: [(&str, &str); 3] = [
    (TOKEN_FILE, "AWS_WEB_IDENTITY_TOKEN_FILE"),
    (ROLE, "AWS_ROLE_ARN"),
    (SESSION_NAME, "AWS_ROLE_SESSION_NAME"),
];
const SSO_SETTINGS: [&str; 5] = [
    "sso_account_id",
    "sso_role_name",
    SESSION,
    session::START_URL,
    session::REGION,
];
/// Those of the chosen profile say where STS and SSO are, for its sources too.
const ENDPOINT_SETTINGS: [&str; 2] = ["endpoint_url", SERVICES];
const SERVICES: &str = "services";

/// Where credentials come from.
pub(super) enum Origin {
    /// The environment has these.
    Keys(Credentials),
    /// The default profile of these files, which has one source alone, and any session that they
    /// do not show.
    Profile(EnvConfigFiles, Option<Session>),
    /// A process, or the roles that the default profile of these files assumes with its credentials.
    Process(Process, Option<EnvConfigFiles>),
    /// The container or the instance.
    Machine,
}

/// The shared files, and the profile that is meant.
pub(super) struct Profiles {
    /// The profile that a flag or a variable names.
    pub named: Option<String>,
    /// A flag's profile also goes before the credentials in the environment.
    heeds_environment: bool,
    home: Option<PathBuf>,
    /// The sections of the config file, by kind and name.
    config: BTreeMap<(String, String), Section>,
    credentials: BTreeMap<String, Section>,
}

impl Profiles {
    /// Fails if the profile of the `flag`, or else of a variable, does not exist.
    pub fn read(flag: Option<&str>) -> Result<Self, ConfigError> {
        // Version 2 of the AWS CLI looks at the variables in this order.
        let named = (flag.map(str::to_owned))
            .or_else(|| variable("AWS_PROFILE"))
            .or_else(|| variable("AWS_DEFAULT_PROFILE"));
        // A function has keys and no HOME, and a stand-in's must not read the user's files.
        let has_home = variable("HOME").is_some() || variable("AWS_ACCESS_KEY_ID").is_none();
        let mut profiles = Self {
            named,
            heeds_environment: flag.is_none(),
            home: std::env::home_dir().filter(|_| has_home),
            config: BTreeMap::new(),
            credentials: BTreeMap::new(),
        };
        let config = profiles.file("AWS_CONFIG_FILE", "~/.aws/config")?;
        let named = |(heading, section): (String, _)| Some((kind_and_name(&heading)?, section));
        profiles.config = config.into_iter().filter_map(named).collect();
        let credentials = profiles.file("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials")?;
        profiles.credentials = credentials.into_iter().collect();
        if let Some(name) = &profiles.named {
            profiles.existing(name)?;
        }
        Ok(profiles)
    }

    /// The sections of the file that the variable `name` gives, or else of the `usual` one.
    fn file(&self, name: &str, usual: &str) -> Result<Vec<(String, Section)>, ConfigError> {
        let text = std::env::var(name).unwrap_or_else(|_| usual.to_owned());
        let text = with_variables(&text);
        let path = match (text.strip_prefix("~/"), &self.home) {
            (Some(rest), Some(home)) => home.join(rest),
            _ => PathBuf::from(&text),
        };
        ini::read(&path)
    }

    fn name(&self) -> &str {
        self.named.as_deref().unwrap_or("default")
    }

    fn section(&self, kind: &str, name: &str) -> Option<&Section> {
        self.config.get(&(kind.to_owned(), name.to_owned()))
    }

    /// What both files say of a profile.
    fn existing(&self, name: &str) -> Result<Section, ConfigError> {
        let parts = [self.section("profile", name), self.credentials.get(name)];
        if parts == [None, None] {
            return Err(ConfigError::NoProfile(name.to_owned()));
        }
        Ok(parts
            .into_iter()
            .flatten()
            .flat_map(Section::clone)
            .collect())
    }

    fn chosen(&self) -> Section {
        self.existing(self.name()).unwrap_or_default()
    }

    /// The region of the environment, of the profile, or of the first of its sources that has one.
    pub fn region(&self) -> Option<String> {
        let source = |profile: &Section| self.existing(profile.get(SOURCE)?).ok();
        let profiles = std::iter::successors(Some(self.chosen()), source);
        let mut profiles = profiles.take(self.config.len() + self.credentials.len());
        (variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION")))
            .or_else(|| profiles.find_map(|mut profile| profile.remove("region")))
    }

    /// Files whose default profile has the settings of the chosen one.
    pub fn settings(&self) -> EnvConfigFiles {
        self.files(&[self.chosen()])
    }

    /// The chosen profile's endpoints, unless they are to be ignored.
    fn endpoints(&self) -> Section {
        let mut profile = self.chosen();
        let is_ignored = variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS")
            .or(profile.remove("ignore_configured_endpoint_urls"));
        match is_ignored.is_some_and(|it| it.eq_ignore_ascii_case("true")) {
            true => Section::new(),
            false => only(&profile, &ENDPOINT_SETTINGS),
        }
    }

    /// Files with these `profiles`, each the source of the one before, and the sections that they name.
    fn files(&self, profiles: &[Section]) -> EnvConfigFiles {
        let mut text = String::new();
        for (number, profile) in profiles.iter().enumerate() {
            let mut profile = profile.clone();
            if number == 0 {
                profile.extend(self.endpoints());
            }
            // The SDK takes only plain names.
            if let Some(name) = profile.get_mut(SERVICES)
                && let Some(section) = self.section(SERVICES, name)
            {
                *name = "chosen".to_owned();
                ini::write(&mut text, &format!("{SERVICES} {name}"), section);
            }
            if number + 1 < profiles.len() {
                profile.insert(SOURCE.to_owned(), format!("source-{}", number + 1));
            }
            match number {
                0 => ini::write(&mut text, "default", &profile),
                _ => ini::write(&mut text, &format!("profile source-{number}"), &profile),
            }
            if let Some(name) = profile.get(SESSION)
                && let Some(section) = self.section("sso-session", name)
            {
                ini::write(&mut text, &format!("sso-session {name}"), section);
            }
        }
        let files = EnvConfigFiles::builder().with_contents(EnvConfigFileKind::Config, text);
        files.build()
    }

    /// The first source of credentials that is set.
    pub fn origin(&self) -> Result<Origin, ConfigError> {
        if self.heeds_environment
            && let Some(keys) = keys_in_environment()?
        {
            return Ok(Origin::Keys(keys));
        }
        let (mut name, mut profile) = (self.name().to_owned(), self.chosen());
        let mut chain = Vec::new();
        // A source's own keys go before its role, so a profile may be its own source.
        while profile.contains_key(ROLE)
            && !profile.contains_key(TOKEN_FILE)
            && (chain.is_empty() || !profile.contains_key(KEY_ID))
        {
            chain.push(only(&profile, &ROLE_SETTINGS));
            let Some(source) = profile.remove(SOURCE) else {
                return Ok(Origin::Profile(self.files(&chain), None));
            };
            if chain.len() > self.config.len() + self.credentials.len() {
                let fault = format!("the {SOURCE} of `{}` leads in a circle", self.name());
                return Err(ConfigError::Files(fault));
            }
            profile = self.existing(&source)?;
            name = source;
        }
        let heeds_environment = self.heeds_environment && chain.is_empty();
        let mut base = match self.own_source(&name, &profile, heeds_environment) {
            Some(base) => base,
            None if !chain.is_empty() => return Err(ConfigError::NoProfile(name)),
            None => match self.keys_of_older_tools()? {
                Some(keys) => keys,
                None => return Ok(Origin::Machine),
            },
        };
        if let Some(line) = base.get(PROCESS) {
            let process = Process::new(line, self.home.as_deref())?;
            let first_role = chain.last_mut();
            if first_role.is_some_and(|it| it.insert(NAMED_SOURCE.into(), PROCESS.into()).is_some())
            {
                let fault = format!("a profile has both a {SOURCE} and a {NAMED_SOURCE}");
                return Err(ConfigError::Files(fault));
            }
            let roles = (!chain.is_empty()).then(|| self.files(&chain));
            return Ok(Origin::Process(process, roles));
        }
        let section = (base.get(SESSION)).and_then(|name| self.section("sso-session", name));
        let session = section.and_then(|section| Session::take(&mut base, section));
        chain.push(base);
        Ok(Origin::Profile(self.files(&chain), session))
    }

    /// The settings of the first source of the `profile` called `name` that needs no other profile.
    fn own_source(
        &self,
        name: &str,
        profile: &Section,
        heeds_environment: bool,
    ) -> Option<Section> {
        let web = WEB_SETTINGS.into_iter().filter_map(|(setting, name)| {
            let value = variable(name).filter(|_| heeds_environment);
            Some((setting.to_owned(), value.or(profile.get(setting).cloned())?))
        });
        let sso = only(profile, &SSO_SETTINGS);
        let names_account = SSO_SETTINGS[..2].iter().any(|it| sso.contains_key(*it));
        let setting = |name| Some(only(profile, &[name])).filter(|it| !it.is_empty());
        (Some(web.collect::<Section>()).filter(|web| web.contains_key(TOKEN_FILE)))
            .or(names_account.then_some(sso))
            .or(self.credentials.get(name).and_then(keys))
            .or(setting("login_session"))
            .or(setting(PROCESS))
            .or(self.section("profile", name).and_then(keys))
    }

    /// The AWS CLI looks at these before it asks the machine.
    fn keys_of_older_tools(&self) -> Result<Option<Section>, ConfigError> {
        if variable("AWS_CREDENTIAL_FILE").is_some() {
            let advice = "AWS_CREDENTIAL_FILE is not supported: put its keys in a profile";
            return Err(ConfigError::Files(advice.to_owned()));
        }
        let mut sections = self.file("BOTO_CONFIG", "/etc/boto.cfg")?;
        sections.extend(self.file("BOTO_CONFIG", "~/.boto")?);
        sections.retain(|(heading, _)| heading == "Credentials");
        Ok(sections.iter().find_map(|(_, section)| keys(section)))
    }
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

/// `path` with the value of each `$NAME` and `${NAME}` that is set.
fn with_variables(path: &str) -> String {
    let fill = |piece: &str| {
        let is_past_name = |c: char| !c.is_ascii_alphanumeric() && c != '_';
        let bare = piece.split_at(piece.find(is_past_name).unwrap_or(piece.len()));
        let braced = piece.strip_prefix('{').and_then(|it| it.split_once('}'));
        let (name, rest) = braced.unwrap_or(bare);
        variable(name).map_or_else(|| format!("${piece}"), |value| value + rest)
    };
    let mut pieces = path.split('$');
    let start = pieces.next().map(str::to_owned);
    start.into_iter().chain(pieces.map(fill)).collect()
}

fn keys_in_environment() -> Result<Option<Credentials>, ConfigError> {
    let Some(id) = variable("AWS_ACCESS_KEY_ID") else {
        return Ok(None);
    };
    let secret = variable("AWS_SECRET_ACCESS_KEY").ok_or(ConfigError::NoSecret)?;
    let token = variable("AWS_SECURITY_TOKEN").or_else(|| variable("AWS_SESSION_TOKEN"));
    Ok(Some(Credentials::new(
        id,
        secret,
        token,
        None,
        "environment",
    )))
}

/// Those of a heading of the config file, such as `profile "my work"`.
fn kind_and_name(heading: &str) -> Option<(String, String)> {
    let (kind, name) = match heading {
        "default" => ("profile", heading),
        _ => heading.split_once([' ', '\t'])?,
    };
    let name = name.trim();
    let unquote = |quote| name.strip_prefix(quote)?.strip_suffix(quote);
    let name = unquote('"').or(unquote('\'')).unwrap_or(name);
    Some((kind.to_owned(), name.to_owned()))
}

fn only(section: &Section, names: &[&str]) -> Section {
    let mut section = section.clone();
    section.retain(|name, _| names.contains(&name.as_str()));
    section
}

/// The keys of one `section`, which are never mixed with another's.
fn keys(section: &Section) -> Option<Section> {
    let mut keys = only(section, &[KEY_ID, SECRET]);
    let tokens = ["aws_security_token", TOKEN].map(|name| section.get(name));
    let token = tokens.into_iter().flatten().find(|it| !it.is_empty());
    keys.extend(token.map(|token| (TOKEN.to_owned(), token.clone())));
    keys.contains_key(KEY_ID).then_some(keys)
}
