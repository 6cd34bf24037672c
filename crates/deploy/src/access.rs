//! What the workers may read and write, and the IAM policy that says so.
//!
//! The policy is the only record of earlier deployments' locations, so it can be read back as well as written.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde_json::{Value, json};

use crate::Error;

/// IAM's limit for all of a role's inline policies. White space is not counted.
const MAX_POLICY_CHARACTERS: usize = 10_240;
const WRITE_ACTIONS: [&str; 2] = ["s3:PutObject", "s3:DeleteObject"];
/// The ids of the statements that are read back.
const INPUTS: &str = "ReadInputs";
const OUTPUTS: &str = "ReadAndWriteOutputs";
const KEYS: &str = "UseKeys";

/// A key in a bucket together with everything under it, or a whole bucket.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    /// `bucket` or `bucket/key`, without the closing slash.
    path: String,
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let path = text
            .strip_prefix("s3://")
            .ok_or("expected s3://bucket/prefix/")?;
        let location = Self {
            path: path.strip_suffix('/').unwrap_or(path).to_owned(),
        };
        let bucket = location.bucket();
        if bucket.is_empty()
            || !bucket
                .chars()
                .all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
        {
            return Err(format!(
                "`{bucket}` is not a bucket's name; expected s3://bucket/prefix/"
            ));
        }
        Ok(location)
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s3://{}", self.path)
    }
}

impl Location {
    fn bucket(&self) -> &str {
        self.path.split('/').next().unwrap_or_default()
    }

    fn contains(&self, other: &Self) -> bool {
        other
            .path
            .strip_prefix(&self.path)
            .is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    /// The key itself and all under it, but not `raw2` beside `raw`.
    fn arns(&self, partition: &str) -> impl Iterator<Item = String> + use<> {
        // These three are wildcards or start a variable, unless written as variables themselves.
        let literal = self
            .path
            .replace('$', "${$}")
            .replace('*', "${*}")
            .replace('?', "${?}");
        let arn = format!("arn:{partition}:s3:::{literal}");
        let everything_under = format!("{arn}/*");
        self.path
            .contains('/')
            .then_some(arn)
            .into_iter()
            .chain([everything_under])
    }

    fn from_arn(arn: &str) -> Option<Self> {
        let literal = arn.split_once(":s3:::")?.1.strip_suffix("/*")?;
        Some(Self {
            path: literal
                .replace("${?}", "?")
                .replace("${*}", "*")
                .replace("${$}", "$"),
        })
    }
}

/// All that the workers may reach.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Access {
    /// Read only, even inside an output.
    pub inputs: BTreeSet<Location>,
    /// Read, written and deleted.
    pub outputs: BTreeSet<Location>,
    /// The ARNs of the KMS keys that the buckets encrypt with.
    pub kms_keys: BTreeSet<String>,
}

impl Access {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn buckets(&self) -> BTreeSet<&str> {
        self.inputs
            .iter()
            .chain(&self.outputs)
            .map(Location::bucket)
            .collect()
    }

    /// Adds `later`. A location that is named again takes its later use.
    pub(crate) fn with(&self, later: &Self) -> Self {
        Self {
            inputs: &(&self.inputs - &later.outputs) | &later.inputs,
            outputs: &(&self.outputs - &later.inputs) | &later.outputs,
            kms_keys: &self.kms_keys | &later.kms_keys,
        }
    }

    /// The policy document, in ASCII.
    pub(crate) fn policy(&self, partition: &str) -> Result<String, Error> {
        if self.outputs.is_empty() {
            return Err(Error::NoOutput);
        }
        let exposed: BTreeSet<Location> = self
            .inputs
            .iter()
            .filter(|input| self.outputs.iter().any(|output| output.contains(input)))
            .cloned()
            .collect();
        for input in &exposed {
            // A Deny beats any Allow, however narrow.
            if let Some(output) = self.outputs.iter().find(|output| input.contains(output)) {
                return Err(Error::OutputInInput {
                    output: output.clone(),
                    input: input.clone(),
                });
            }
        }

        let arns = |locations: &BTreeSet<Location>| {
            locations.iter().flat_map(|it| it.arns(partition)).collect()
        };
        let buckets = self
            .buckets()
            .into_iter()
            .map(|bucket| format!("arn:{partition}:s3:::{bucket}"))
            .collect();
        let statements: [(&str, &str, &[&str], Vec<String>); 5] = [
            // Without this S3 reports a missing key as 403, and workers must be able to tell "not yet" from "forbidden".
            (
                "TellMissingFromForbidden",
                "Allow",
                &["s3:ListBucket"],
                buckets,
            ),
            (INPUTS, "Allow", &["s3:GetObject"], arns(&self.inputs)),
            (
                OUTPUTS,
                "Allow",
                &[&["s3:GetObject"], &WRITE_ACTIONS[..]].concat(),
                arns(&self.outputs),
            ),
            ("KeepInputsReadOnly", "Deny", &WRITE_ACTIONS, arns(&exposed)),
            (
                KEYS,
                "Allow",
                &["kms:Decrypt", "kms:GenerateDataKey"],
                self.kms_keys.iter().cloned().collect(),
            ),
        ];
        let statements: Vec<Value> = statements
            .iter()
            .filter(|(.., resources)| !resources.is_empty())
            .map(|(id, effect, actions, resources)| {
                json!({"Sid": id, "Effect": effect, "Action": actions, "Resource": resources})
            })
            .collect();
        let document = escape_non_ascii(&format!(
            "{:#}",
            json!({"Version": "2012-10-17", "Statement": statements})
        ));

        let characters = document
            .bytes()
            .filter(|byte| !byte.is_ascii_whitespace())
            .count();
        if characters > MAX_POLICY_CHARACTERS {
            return Err(Error::PolicyTooLong {
                characters,
                limit: MAX_POLICY_CHARACTERS,
            });
        }
        Ok(document)
    }

    pub(crate) fn from_policy(policy: &Value) -> Self {
        let resources = |id: &'static str| {
            let statements = policy["Statement"].as_array().into_iter().flatten();
            let resources = statements
                .filter(move |it| it["Sid"] == id)
                .filter_map(|it| it["Resource"].as_array());
            resources.flatten().filter_map(Value::as_str)
        };
        Self {
            inputs: resources(INPUTS).filter_map(Location::from_arn).collect(),
            outputs: resources(OUTPUTS).filter_map(Location::from_arn).collect(),
            kms_keys: resources(KEYS).map(str::to_owned).collect(),
        }
    }
}

impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let inputs = self.inputs.iter().map(|input| format!("read {input}"));
        let outputs = self
            .outputs
            .iter()
            .map(|output| format!("read and write {output}"));
        let keys = self.kms_keys.iter().map(|key| format!("use {key}"));
        f.write_str(
            &inputs
                .chain(outputs)
                .chain(keys)
                .collect::<Vec<_>>()
                .join(", "),
        )
    }
}

/// IAM accepts no character past U+00FF in a document, and a key may hold any.
fn escape_non_ascii(json: &str) -> String {
    json.encode_utf16()
        .map(|unit| match u8::try_from(unit) {
            Ok(byte) if byte.is_ascii() => char::from(byte).to_string(),
            _ => format!("\\u{unit:04x}"),
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn access(inputs: &[&str], outputs: &[&str]) -> Access {
        let parse = |paths: &[&str]| {
            paths
                .iter()
                .map(|path| format!("s3://{path}").parse().unwrap())
                .collect()
        };
        Access {
            inputs: parse(inputs),
            outputs: parse(outputs),
            kms_keys: BTreeSet::new(),
        }
    }

    fn resources(access: &Access, id: &str) -> Value {
        let policy: Value = serde_json::from_str(&access.policy("aws").unwrap()).unwrap();
        let statement = policy["Statement"]
            .as_array()
            .unwrap()
            .iter()
            .find(|statement| statement["Sid"] == id);
        statement.map_or(Value::Null, |statement| statement["Resource"].clone())
    }

    #[test]
    fn a_location_grants_nothing_beside_it() {
        let access = access(&["b/raw*/"], &["c"]);
        assert_eq!(
            resources(&access, INPUTS),
            json!(["arn:aws:s3:::b/raw${*}", "arn:aws:s3:::b/raw${*}/*"])
        );
        assert_eq!(resources(&access, OUTPUTS), json!(["arn:aws:s3:::c/*"]));
    }

    #[test]
    fn only_an_input_inside_an_output_needs_a_deny() {
        let denied = resources(
            &access(&["b/data/raw/", "b/data2/", "b/"], &["b/data/"]),
            "KeepInputsReadOnly",
        );
        assert_eq!(
            denied,
            json!(["arn:aws:s3:::b/data/raw", "arn:aws:s3:::b/data/raw/*"])
        );
    }

    #[test]
    fn any_key_survives_the_policy() {
        let mut access = access(
            &["b/${*}/${$}{?}", "b/データ 😀/", "b/x//", "b/*/"],
            &["c/\"out\"\\/"],
        );
        access
            .kms_keys
            .insert("arn:aws:kms:us-east-1:123456789012:key/k".to_owned());
        let document = access.policy("aws-cn").unwrap();
        assert!(document.is_ascii());
        assert_eq!(
            Access::from_policy(&serde_json::from_str(&document).unwrap()),
            access
        );
    }

    #[test]
    fn an_output_named_as_an_input_becomes_read_only() {
        assert_eq!(
            access(&["b/1"], &["b/2"]).with(&access(&["b/2/"], &["b/3"])),
            access(&["b/1", "b/2"], &["b/3"])
        );
    }

    #[test]
    fn access_that_cannot_work_is_refused() {
        assert!(matches!(
            access(&["b/in"], &[]).policy("aws"),
            Err(Error::NoOutput)
        ));
        assert!(matches!(
            access(&["b/x"], &["b/x/"]).policy("aws"),
            Err(Error::OutputInInput { .. })
        ));
        let long = format!("b/{}", "k".repeat(MAX_POLICY_CHARACTERS / 2));
        assert!(matches!(
            access(&[], &[&long]).policy("aws"),
            Err(Error::PolicyTooLong { .. })
        ));
        for text in ["b/raw", "s3://", "s3:///raw", "s3://*/raw"] {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
    }
}
