//! What the workers and the drivers may read and write, and the IAM policy that says so.
//!
//! The policy of a role that is kept here is the only record of earlier deployments' locations, so it
//! can be read back as well as written.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde_json::{Value, json};
use skysort_core::facts::REJECTED;
use skysort_core::functions::{driver_function, extra_function};
use skysort_core::names::{PART, RECORDS, Scratch, WORK};

use crate::Error;

/// IAM's limit for all of a role's inline policies. White space is not counted.
const MAX_POLICY_CHARACTERS: usize = 10_240;
const READ_ACTIONS: [&str; 2] = ["s3:GetObject", "s3:GetObjectAttributes"];
const ABORT: &str = "s3:AbortMultipartUpload";
const LIST_UPLOADS: &str = "s3:ListBucketMultipartUploads";
const DELETE_VERSION: &str = "s3:DeleteObjectVersion";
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

    fn arn(&self, partition: &str) -> String {
        // These three are wildcards or start a variable, unless written as variables themselves.
        let literal = self
            .path
            .replace('$', "${$}")
            .replace('*', "${*}")
            .replace('?', "${?}");
        format!("arn:{partition}:s3:::{literal}")
    }

    /// The key itself and all under it, but not `raw2` beside `raw`.
    fn arns(&self, partition: &str) -> impl Iterator<Item = String> + use<> {
        let arn = self.arn(partition);
        let everything_under = format!("{arn}/*");
        self.path
            .contains('/')
            .then_some(arn)
            .into_iter()
            .chain([everything_under])
    }

    /// What starts with `prefix` in a job's output, if that is this location or one below it.
    fn job_arns(&self, partition: &str, prefix: &str) -> [String; 2] {
        let arn = self.arn(partition);
        [format!("{arn}/{prefix}*"), format!("{arn}/*/{prefix}*")]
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

/// What a policy needs to know of the deployment.
pub(crate) struct Grant<'a> {
    pub partition: &'a str,
    pub account: &'a str,
    pub scratch: &'a Scratch,
    /// In a policy for drivers, the ARN of the first function.
    pub drives: Option<&'a str>,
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

    pub(crate) fn output_buckets(&self) -> BTreeSet<&str> {
        self.outputs.iter().map(Location::bucket).collect()
    }

    /// Adds `later`. A location that is named again takes its later use.
    pub(crate) fn with(&self, later: &Self) -> Self {
        Self {
            inputs: &(&self.inputs - &later.outputs) | &later.inputs,
            outputs: &(&self.outputs - &later.inputs) | &later.outputs,
            kms_keys: &self.kms_keys | &later.kms_keys,
        }
    }

    /// Whether it allows anything that `other` does not.
    pub(crate) fn exceeds(&self, other: &Self) -> bool {
        let rights = |access: &Self, place: &Location| {
            let [input, output] = [&access.inputs, &access.outputs]
                .map(|all| all.iter().any(|it| it.contains(place)));
            (input || output, output && !input)
        };
        let places = [&self.inputs, &self.outputs, &other.inputs];
        (places.into_iter().flatten()).any(|it| rights(self, it) > rights(other, it))
            || !self.kms_keys.is_subset(&other.kms_keys)
    }

    /// Takes out the locations in `bucket`.
    pub(crate) fn withdraw(&mut self, bucket: &str) {
        self.inputs.retain(|input| input.bucket() != bucket);
        self.outputs.retain(|output| output.bucket() != bucket);
    }

    /// The policy document, in ASCII.
    pub(crate) fn policy(&self, grant: &Grant) -> Result<String, Error> {
        let is_exposed = |input: &&Location| self.outputs.iter().any(|it| it.contains(input));
        let exposed: BTreeSet<_> = self.inputs.iter().filter(is_exposed).cloned().collect();
        for input in &exposed {
            // A Deny beats any Allow, however narrow.
            if let Some(output) = self.outputs.iter().find(|output| input.contains(output)) {
                return Err(Error::OutputInInput {
                    output: output.clone(),
                    input: input.clone(),
                });
            }
        }

        let statements = self.statements(grant, &exposed);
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

    /// `exposed` are the inputs that lie inside an output.
    fn statements(&self, grant: &Grant, exposed: &BTreeSet<Location>) -> Vec<Value> {
        let partition = grant.partition;
        let bucket_arn = |bucket: &str| format!("arn:{partition}:s3:::{bucket}");
        let buckets = |buckets: BTreeSet<&str>| buckets.into_iter().map(bucket_arn).collect();
        let arns = |locations: &BTreeSet<Location>| {
            locations.iter().flat_map(|it| it.arns(partition)).collect()
        };
        let in_outputs = |prefix: &str| -> Vec<_> {
            self.outputs
                .iter()
                .flat_map(|it| it.job_arns(partition, prefix))
                .collect()
        };

        let mut statements = Vec::new();
        let mut add = |id: &str, effect: &str, actions: &[&str], resources: Vec<String>| {
            if !resources.is_empty() {
                statements.push(
                    json!({"Sid": id, "Effect": effect, "Action": actions, "Resource": resources}),
                );
            }
        };
        // Without this S3 also reports a missing key as 403, and workers must tell "not yet" from
        // "forbidden".
        add(
            "ListBuckets",
            "Allow",
            &["s3:ListBucket"],
            buckets(self.buckets()),
        );
        add(INPUTS, "Allow", &READ_ACTIONS, arns(&self.inputs));
        let mut read_and_write = [READ_ACTIONS, WRITE_ACTIONS].concat();
        // A damaged part is replaced through an upload, once all others of its name are aborted.
        read_and_write.push(ABORT);
        read_and_write.extend(grant.drives.map(|_| "s3:GetObjectRetention"));
        add(OUTPUTS, "Allow", &read_and_write, arns(&self.outputs));
        let inspect = [
            "s3:ListBucketVersions",
            LIST_UPLOADS,
            "s3:GetEncryptionConfiguration",
            "s3:GetBucketPolicy",
        ];
        add(
            "InspectOutputs",
            "Allow",
            &inspect,
            buckets(self.output_buckets()),
        );
        add(
            "DeleteVersionsOfIntermediates",
            "Allow",
            &[DELETE_VERSION],
            in_outputs(WORK),
        );
        let change = [&WRITE_ACTIONS[..], &[DELETE_VERSION, ABORT]].concat();
        add("KeepInputsReadOnly", "Deny", &change, arns(exposed));
        let use_keys = ["kms:Decrypt", "kms:GenerateDataKey"];
        add(
            KEYS,
            "Allow",
            &use_keys,
            self.kms_keys.iter().cloned().collect(),
        );
        let mut use_scratch = vec![
            "s3:ListBucket",
            "s3:GetObject",
            "s3:PutObject",
            "s3:DeleteObject",
            ABORT,
        ];

        if let Some(first) = grant.drives {
            use_scratch.push(LIST_UPLOADS);
            // A driver rewrites its records, and removes the files of a job that fails. IAM's `*` crosses
            // slashes, so the widths of a job's id and a cell's number keep other folders out.
            add(
                "DeleteVersionsOfJobs",
                "Allow",
                &[DELETE_VERSION],
                [RECORDS, &format!("{PART}????????????-????????"), REJECTED]
                    .map(in_outputs)
                    .concat(),
            );
            let functions = vec![
                first.to_owned(),
                format!("{first}:*"),
                extra_function(first, "*"),
                driver_function(first),
            ];
            add("Invoke", "Allow", &["lambda:InvokeFunction"], functions);
            let look_up = [
                "lambda:GetFunctionConfiguration",
                "lambda:GetFunctionConcurrency",
            ];
            add("LookUpWorkers", "Allow", &look_up, vec![first.to_owned()]);
            add(
                "LookUpQuota",
                "Allow",
                &["lambda:GetAccountSettings"],
                vec!["*".to_owned()],
            );
        }

        if grant.scratch.count > 0 {
            // To name each would overflow the policy. Anyone can make a bucket that matches, hence
            // the condition.
            statements.push(json!({
                "Sid": "UseScratchBuckets",
                "Effect": "Allow",
                "Action": use_scratch,
                "Resource": [bucket_arn(&format!("{}-*", grant.scratch.prefix))],
                "Condition": {"StringEquals": {"s3:ResourceAccount": grant.account}},
            }));
        }
        statements
    }

    /// A form that is much shorter than the policy.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let paths = |set: &BTreeSet<Location>| Vec::from_iter(set.iter().map(|it| it.path.clone()));
        let lists = json!([paths(&self.inputs), paths(&self.outputs), self.kms_keys]);
        lists.to_string().into_bytes()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let [inputs, outputs, kms_keys]: [BTreeSet<String>; 3] =
            serde_json::from_slice(bytes).ok()?;
        let locations =
            |paths: BTreeSet<_>| paths.into_iter().map(|path| Location { path }).collect();
        Some(Self {
            inputs: locations(inputs),
            outputs: locations(outputs),
            kms_keys,
        })
    }

    pub(crate) fn from_policy(policy: &Value) -> Self {
        let resources = |id: &'static str| {
            let statements = policy["Statement"].as_array().into_iter().flatten();
            let resources =
                statements
                    .filter(move |it| it["Sid"] == id)
                    .map(|it| match &it["Resource"] {
                        Value::Array(several) => several.as_slice(),
                        one => std::slice::from_ref(one),
                    });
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

    fn grant(partition: &str) -> Grant<'_> {
        static NONE: Scratch = Scratch {
            prefix: String::new(),
            count: 0,
            owner: None,
        };
        Grant {
            partition,
            account: "123456789012",
            scratch: &NONE,
            drives: None,
        }
    }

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
        let policy: Value = serde_json::from_str(&access.policy(&grant("aws")).unwrap()).unwrap();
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
    fn only_the_versions_of_intermediates_can_be_deleted() {
        let access = access(&["b/raw"], &["b/out"]);
        assert_eq!(
            resources(&access, "DeleteVersionsOfIntermediates"),
            json!(["arn:aws:s3:::b/out/_work/*", "arn:aws:s3:::b/out/*/_work/*"])
        );
        let policy = access.policy(&grant("aws")).unwrap();
        assert_eq!(policy.matches(DELETE_VERSION).count(), 1);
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
        let document = access.policy(&grant("aws-cn")).unwrap();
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
            access(&["b/x"], &["b/x/"]).policy(&grant("aws")),
            Err(Error::OutputInInput { .. })
        ));
        let long = format!("b/{}", "k".repeat(MAX_POLICY_CHARACTERS / 2));
        assert!(matches!(
            access(&[], &[&long]).policy(&grant("aws")),
            Err(Error::PolicyTooLong { .. })
        ));
        for text in ["b/raw", "s3://", "s3:///raw", "s3://*/raw"] {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_lone_resource_may_have_been_saved_without_its_list() {
        let policy = json!({"Statement": [{"Sid": INPUTS, "Resource": "arn:aws:s3:::raw/*"}]});
        assert_eq!(Access::from_policy(&policy).to_string(), "read s3://raw");
    }
}
