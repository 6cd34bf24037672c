//! The tags of the function, the role and the scratch buckets.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use crate::{OWNER_TAG, memo};

const KEY_CHARACTERS: usize = 128;
const VALUE_CHARACTERS: usize = 256;
/// What IAM, Lambda and S3 all take in a tag, besides letters and digits.
const SIGNS: &str = " _.:/=+-@";

/// A tag that a user may give, written `KEY=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag(String, String);

impl FromStr for Tag {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
        let is_allowed = |it: &char| it.is_alphanumeric() || SIGNS.contains(*it);
        if let Some(sign) = text.chars().find(|it| !is_allowed(it)) {
            return Err(format!(
                "AWS takes no {sign:?} in a tag, only letters, digits, spaces and{SIGNS}"
            ));
        }
        let key_fits = (1..=KEY_CHARACTERS).contains(&key.chars().count());
        if !key_fits || value.chars().count() > VALUE_CHARACTERS {
            return Err(format!(
                "a tag's key has 1 to {KEY_CHARACTERS} characters, and its value up to {VALUE_CHARACTERS}"
            ));
        }
        if is_reserved(key) {
            return Err(format!("the tag {key} is reserved; choose another key"));
        }
        Ok(Self(key.to_owned(), value.to_owned()))
    }
}

/// Whether AWS or skysort sets this tag. IAM ignores case in keys.
fn is_reserved(key: &str) -> bool {
    let key = key.to_lowercase();
    key == OWNER_TAG.0 || key.starts_with("aws:") || key.starts_with(memo::KEY_PREFIX)
}

/// Some tags, of which none is reserved.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tags(BTreeMap<String, String>);

impl FromIterator<Tag> for Tags {
    fn from_iter<T: IntoIterator<Item = Tag>>(tags: T) -> Self {
        Self(tags.into_iter().map(|tag| (tag.0, tag.1)).collect())
    }
}

impl Tags {
    /// Those of a resource's `tags` that are not reserved.
    pub(crate) fn among<'a>(tags: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        let given = tags.into_iter().filter(|(key, _)| !is_reserved(key));
        given.map(|(key, it)| Tag(key.into(), it.into())).collect()
    }

    /// Whether each of `others` is here, with the same value.
    pub(crate) fn include(&self, others: &Self) -> bool {
        self.with(others) == *self
    }

    /// Adds `later`, whose values win.
    pub(crate) fn with(&self, later: &Self) -> Self {
        Self(self.0.clone().into_iter().chain(later.0.clone()).collect())
    }

    /// These, and the tag that marks a resource as made here.
    pub(crate) fn and_owner(&self) -> impl Iterator<Item = (&str, &str)> {
        let given = self.0.iter().map(|(key, it)| (key.as_str(), it.as_str()));
        given.chain([OWNER_TAG])
    }
}

impl fmt::Display for Tags {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pairs = self.0.iter().map(|(key, value)| format!("{key}={value}"));
        f.write_str(&pairs.collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_tag_is_taken_that_aws_would_refuse_or_that_skysort_relies_on() {
        let long = format!("{}=v", "k".repeat(KEY_CHARACTERS + 1));
        for bad in [
            "team",
            "=v",
            "a=b,c=d",
            "Managed-By=me",
            "aws:x=y",
            "skysort-locations-0=e30=",
            &long,
        ] {
            assert!(bad.parse::<Tag>().is_err(), "{bad}");
        }
        let parsed = "équipe a=x=1".parse();
        assert_eq!(parsed, Ok(Tag("équipe a".into(), "x=1".into())));
    }
}
