//! The part of a bucket policy that the stand-in enforces: statements that deny uploads by their
//! encryption headers, or that deny everything.

use std::collections::BTreeMap;

use s3s::S3ErrorCode;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    entry::Encryption,
    refusal::{Refusal, Result},
};

const ALGORITHM_KEY: &str = "s3:x-amz-server-side-encryption";
const KMS_KEY_KEY: &str = "s3:x-amz-server-side-encryption-aws-kms-key-id";

#[derive(Clone, Deserialize, PartialEq, Serialize)]
pub struct Policy {
    pub text: String,
    denials: Vec<Denial>,
    /// Whether no object may be read, written, listed or deleted.
    #[serde(default)]
    pub denies_all: bool,
}

/// Denies an upload to one of its resources if all its tests hold.
#[derive(Clone, Deserialize, PartialEq, Serialize)]
struct Denial {
    resources: Vec<String>,
    tests: Vec<Test>,
}

#[derive(Clone, Deserialize, PartialEq, Serialize)]
struct Test {
    operator: Operator,
    key: String,
    values: Vec<String>,
}

#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
enum Operator {
    Null,
    StringEquals,
    /// A negated test holds for a missing header, with or without `IfExists`.
    #[serde(alias = "StringNotEqualsIfExists")]
    StringNotEquals,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Document {
    statement: Vec<Statement>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Statement {
    effect: String,
    action: Value,
    resource: Value,
    #[serde(default)]
    condition: BTreeMap<String, BTreeMap<String, Value>>,
}

impl Policy {
    /// Every client may already do everything, so only `Deny` matters. One that would go unenforced
    /// is refused.
    pub fn parse(text: String, bucket: &str) -> Result<Self> {
        let document: Document = serde_json::from_str(&text)
            .map_err(|error| Refusal::new(S3ErrorCode::MalformedPolicy, error))?;
        let (total, partial): (Vec<_>, Vec<_>) = (document.statement.into_iter())
            .filter(|statement| statement.effect == "Deny")
            .partition(|statement| statement.covers_all_of(bucket));
        let denials = partial.into_iter().map(Denial::parse).collect::<Option<_>>().ok_or_else(|| {
            Refusal::new(
                S3ErrorCode::NotImplemented,
                "The stand-in can deny only s3:* on a bucket and all its objects, or s3:PutObject by Null, \
                 StringEquals or StringNotEquals on the encryption headers.",
            )
        })?;
        Ok(Self {
            text,
            denials,
            denies_all: !total.is_empty(),
        })
    }

    /// Judges an upload to `name`, which is `BUCKET/KEY`, by the encryption that it asks for.
    pub fn denies(&self, name: &str, encryption: Option<&Encryption>) -> bool {
        let arn = format!("arn:aws:s3:::{name}");
        let covers = |resource: &String| match resource.strip_suffix('*') {
            Some(prefix) => arn.starts_with(prefix),
            None => arn == *resource,
        };
        self.denials.iter().any(|denial| {
            denial.resources.iter().any(covers)
                && denial.tests.iter().all(|test| test.holds(encryption))
        })
    }
}

impl Statement {
    fn covers_all_of(&self, bucket: &str) -> bool {
        let resources = strings(self.resource.clone());
        let names = |suffix| resources.contains(&format!("arn:aws:s3:::{bucket}{suffix}"));
        strings(self.action.clone()) == ["s3:*"]
            && self.condition.is_empty()
            && names("")
            && names("/*")
    }
}

impl Denial {
    fn parse(statement: Statement) -> Option<Self> {
        let mut tests = Vec::new();
        for (operator, keys) in statement.condition {
            let operator = serde_json::from_value(operator.into()).ok()?;
            tests.extend(keys.into_iter().map(|(key, values)| Test {
                operator,
                key,
                values: strings(values),
            }));
        }
        let is_enforced = strings(statement.action) == ["s3:PutObject"]
            && tests
                .iter()
                .all(|test| [ALGORITHM_KEY, KMS_KEY_KEY].contains(&&*test.key));
        is_enforced.then(|| Self {
            resources: strings(statement.resource),
            tests,
        })
    }
}

impl Test {
    fn holds(&self, encryption: Option<&Encryption>) -> bool {
        let header = encryption.and_then(|encryption| match &*self.key {
            ALGORITHM_KEY => Some(&encryption.algorithm),
            _ => encryption.kms_key.as_ref(),
        });
        let is_listed = header.is_some_and(|header| self.values.contains(header));
        match self.operator {
            Operator::Null => self.values.contains(&header.is_none().to_string()),
            Operator::StringEquals => is_listed,
            Operator::StringNotEquals => !is_listed,
        }
    }
}

/// A policy may give one value in place of a list, and `true` in place of `"true"`.
fn strings(value: Value) -> Vec<String> {
    match value {
        Value::Array(values) => values.into_iter().flat_map(strings).collect(),
        Value::String(text) => vec![text],
        other => vec![other.to_string()],
    }
}
