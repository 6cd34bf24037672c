//! The one function as `deploy` would make it: its name, its versions and aliases, and its
//! configuration.

use std::collections::BTreeMap;
use std::sync::Mutex;

use serde_json::{Value, json};
use skysort_core::{cost::Architecture, platform::MemorySizes};

use crate::options::Conditions;

pub const NAME: &str = "skysort";
pub const ARN: &str = "arn:aws:lambda:us-east-1:000000000000:function:skysort";
const LATEST: &str = "$LATEST";

/// One size of the function. Each smaller one is a published version, with an alias `mib-N`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Version {
    /// `None` for the function itself.
    number: Option<usize>,
    pub memory_bytes: u64,
}

pub struct Function {
    conditions: Conditions,
    /// The smallest first, and the function itself last.
    versions: Vec<Version>,
    /// The variables that a client has set, in place of the first ones.
    updated: Mutex<Option<BTreeMap<String, String>>>,
}

impl Version {
    pub fn name(self) -> String {
        self.number
            .map_or(LATEST.to_owned(), |number| number.to_string())
    }

    pub fn memory_mib(self) -> u64 {
        self.memory_bytes >> 20
    }

    fn alias(self) -> Option<String> {
        self.number.map(|_| format!("mib-{}", self.memory_mib()))
    }
}

impl Function {
    pub fn new(conditions: &Conditions) -> Self {
        let memory_bytes = conditions.functions.memory_bytes;
        let published = MemorySizes::below(memory_bytes).bytes().zip(1..);
        let published = published.map(|(memory_bytes, number)| Version {
            number: Some(number),
            memory_bytes,
        });
        Self {
            conditions: conditions.clone(),
            updated: Mutex::default(),
            versions: published
                .chain([Version {
                    number: None,
                    memory_bytes,
                }])
                .collect(),
        }
    }

    pub fn concurrency(&self) -> u32 {
        self.conditions.functions.concurrency
    }

    /// Takes the name, the ARN or the ARN's tail. A version or an alias may follow it, or come as
    /// `qualifier`.
    pub fn find(&self, name: &str, qualifier: Option<&str>) -> Option<Version> {
        let name = name
            .rsplit_once(":function:")
            .map_or(name, |(_, name)| name);
        let (name, qualifier) = name
            .split_once(':')
            .unwrap_or((name, qualifier.unwrap_or(LATEST)));
        self.version(qualifier).filter(|_| name == NAME)
    }

    pub fn version(&self, qualifier: &str) -> Option<Version> {
        let mut versions = self.versions.iter().copied();
        versions.find(|version| {
            version.name() == qualifier || version.alias().as_deref() == Some(qualifier)
        })
    }

    /// The function's own environment variables.
    pub fn variables(&self) -> BTreeMap<String, String> {
        let updated = self.updated.lock().unwrap().clone();
        updated.unwrap_or_else(|| self.first_variables())
    }

    pub fn set_variables(&self, variables: BTreeMap<String, String>) {
        *self.updated.lock().unwrap() = Some(variables);
    }

    fn first_variables(&self) -> BTreeMap<String, String> {
        let published = self
            .versions
            .iter()
            .filter(|version| version.number.is_some());
        let sizes: Vec<_> = published
            .map(|version| version.memory_mib().to_string())
            .collect();
        [
            ("SKYSORT_SIZES", sizes),
            ("SKYSORT_SCRATCH", self.conditions.scratch_bucket_names()),
        ]
        .into_iter()
        .filter(|(_, values)| !values.is_empty())
        .map(|(name, values)| (name.to_owned(), values.join(",")))
        .collect()
    }

    /// What GetFunctionConfiguration answers.
    pub fn configuration(&self, version: Version) -> Value {
        let limits = &self.conditions.functions;
        let host = if cfg!(target_arch = "aarch64") {
            Architecture::Arm64
        } else {
            Architecture::X86_64
        };
        json!({
            "FunctionName": NAME,
            "FunctionArn": version.number.map_or(ARN.to_owned(), |number| format!("{ARN}:{number}")),
            "Version": version.name(),
            "Runtime": "provided.al2023",
            "Handler": "bootstrap",
            "PackageType": "Zip",
            "Architectures": [limits.arch.unwrap_or(host)],
            "MemorySize": version.memory_mib(),
            "Timeout": limits.timeout.as_secs_f64().ceil() as u64,
            "Environment": {"Variables": self.variables()},
            "State": "Active",
            "LastUpdateStatus": "Successful",
        })
    }
}
