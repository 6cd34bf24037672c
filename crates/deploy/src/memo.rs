//! The locations of a given role, which the function keeps in its tags.
//!
//! What one location needs depends on all the others, and the role's own policies may not be read.
//! Unlike variables, tags can be changed under running jobs.
//!
//! Tags may be out of date, and take no IAM right to write. So they can stop a deploy with skysort's
//! own role, but never add to its policy.

use std::collections::HashMap;

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::{Access, Error};

/// What the keys of the tags start with. Their numbers follow.
pub(crate) const KEY_PREFIX: &str = "skysort-locations-";
/// The most that a tag's value holds. It takes letters, digits and a few signs, such as `+/=`.
const VALUE_CHARACTERS: usize = 256;
const MOST_TAGS: usize = 50;
/// Stands for a tag that someone has removed. It is not base 64.
const LOST: &str = "-";

/// The values of the tags, in order. Those that are no longer needed are empty, since to remove one
/// takes another permission.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Memo(Vec<String>);

impl Memo {
    pub fn from_tags(tags: &HashMap<String, String>) -> Self {
        let last = (0..MOST_TAGS).rfind(|&number| tags.contains_key(&key(number)));
        let value = |number| tags.get(&key(number)).map_or(LOST, String::as_str).into();
        Self((0..last.map_or(0, |it| it + 1)).map(value).collect())
    }

    pub fn tags(&self) -> HashMap<String, String> {
        (0..).map(key).zip(self.0.clone()).collect()
    }

    /// Nothing if there are no tags, or some are lost.
    pub fn access(&self) -> Option<Access> {
        Access::from_bytes(&BASE64_STANDARD.decode(self.0.concat()).ok()?)
    }

    /// What overwrites this one, to hold `access`.
    pub fn holding(&self, access: &Access) -> Self {
        let text = BASE64_STANDARD.encode(access.to_bytes());
        let pieces = text.as_bytes().chunks(VALUE_CHARACTERS);
        let mut values: Vec<String> = pieces
            .map(|it| String::from_utf8_lossy(it).into())
            .collect();
        values.resize(values.len().max(self.0.len()), String::new());
        Self(values)
    }

    /// What overwrites this one, to hold nothing.
    pub fn blank(&self) -> Self {
        Self(vec![String::new(); self.0.len()])
    }

    /// Fails if it has an input that is neither one in the `own` role's policy nor `named` now. An
    /// output around that would make it writable.
    pub fn expect_inputs_in(&self, own: &Access, named: &Access) -> Result<(), Error> {
        let held = self.access().unwrap_or_default().with(named);
        let inputs = &held.inputs - &own.with(named).inputs;
        match inputs.is_empty() {
            true => Ok(()),
            false => Err(Error::UnkeptInputs(Access {
                inputs,
                ..Access::default()
            })),
        }
    }
}

fn key(number: usize) -> String {
    format!("{KEY_PREFIX}{number}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outputs(count: usize) -> Access {
        let output = |number| format!("s3://b/データ {number}*//").parse().unwrap();
        Access {
            outputs: (0..count).map(output).collect(),
            ..Access::default()
        }
    }

    #[test]
    fn fewer_locations_overwrite_more() {
        let mut tags = Memo::default().holding(&outputs(50)).tags();
        assert!(tags.values().all(|it| it.len() <= VALUE_CHARACTERS));
        let many = Memo::from_tags(&tags);
        assert_eq!(many.access(), Some(outputs(50)));
        tags.extend(many.holding(&outputs(1)).tags());
        assert_eq!(Memo::from_tags(&tags).access(), Some(outputs(1)));
    }

    #[test]
    fn what_is_left_when_a_tag_is_lost_is_not_believed() {
        let whole = Memo::default().holding(&outputs(50)).tags();
        for lost in whole.keys() {
            let mut tags = whole.clone();
            tags.remove(lost);
            let left = Memo::from_tags(&tags);
            assert_eq!(left.access(), None);
            tags.extend(left.holding(&outputs(1)).tags());
            assert_eq!(Memo::from_tags(&tags).access(), Some(outputs(1)));
        }
    }
}
