//! The functions as `deploy` would make them: their names, their versions and aliases, and their
//! configuration.

use std::collections::BTreeMap;
use std::sync::Mutex;

use serde_json::{Value, json};
use skysort_core::functions::{driver_function, worker_function};
use skysort_core::{cost::Architecture, platform::MemorySizes};

use crate::options::Conditions;

/// The name of the first function, which offers the others.
pub const NAME: &str = "skysort";
const ARN_PREFIX: &str = "arn:aws:lambda:us-east-1:000000000000:function:";
const LATEST: &str = "$LATEST";

type Variables = BTreeMap<String, String>;

/// One function of a deployment.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Function {
    /// The one with this number among those that run workers.
    Workers(usize),
    /// The one that runs drivers.
    Drivers,
}

/// One size of a function. Each smaller one is a published version, with an alias `mib-N`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Version {
    pub function: Function,
    /// `None` for the function itself.
    number: Option<usize>,
    pub memory_bytes: u64,
}

pub struct Deployment {
    conditions: Conditions,
    versions: Vec<Version>,
    variables: Mutex<BTreeMap<Function, Variables>>,
}

impl Function {
    pub(super) fn name(self) -> String {
        match self {
            Self::Workers(number) => worker_function(NAME, number),
            Self::Drivers => driver_function(NAME),
        }
    }

    pub(super) fn arn(self) -> String {
        ARN_PREFIX.to_owned() + &self.name()
    }
}

impl Version {
    pub fn name(self) -> String {
        self.number
            .map_or(LATEST.to_owned(), |number| number.to_string())
    }

    pub fn arn(self) -> String {
        let arn = self.function.arn();
        match self.number {
            Some(number) => format!("{arn}:{number}"),
            None => arn,
        }
    }

    pub fn memory_mib(self) -> u64 {
        self.memory_bytes >> 20
    }

    pub fn runs_drivers(self) -> bool {
        self.function == Function::Drivers
    }

    fn alias(self) -> Option<String> {
        self.number.map(|_| format!("mib-{}", self.memory_mib()))
    }
}

impl Deployment {
    pub fn new(conditions: &Conditions) -> Self {
        let limits = &conditions.functions;
        let sizes = |number| {
            let published = MemorySizes::below(limits.memory_bytes)
                .bytes()
                .zip((1..).map(Some));
            let function = Function::Workers(number);
            (published.chain([(limits.memory_bytes, None)])).map(move |(memory_bytes, number)| {
                Version {
                    function,
                    number,
                    memory_bytes,
                }
            })
        };
        let driver = (!limits.drivers.no_driver_function).then_some(Version {
            function: Function::Drivers,
            number: None,
            memory_bytes: limits.drivers.driver_memory,
        });
        let workers = (0..limits.worker_functions() as usize).flat_map(sizes);
        Self {
            conditions: conditions.clone(),
            variables: Mutex::new([(Function::Workers(0), offer(conditions))].into()),
            versions: workers.chain(driver).collect(),
        }
    }

    pub fn concurrency(&self) -> u32 {
        self.conditions.functions.concurrency
    }

    pub fn functions(&self) -> impl Iterator<Item = Function> {
        let latest = self.versions.iter().filter(|it| it.number.is_none());
        latest.map(|it| it.function)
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
        let function = self.functions().find(|it| it.name() == name)?;
        let mut versions = self.versions.iter().filter(|it| it.function == function);
        let is_named =
            |it: &&Version| it.name() == qualifier || it.alias().as_deref() == Some(qualifier);
        versions.find(is_named).copied()
    }

    /// A function's own environment variables.
    pub fn variables(&self, function: Function) -> Variables {
        let variables = self.variables.lock().unwrap();
        variables.get(&function).cloned().unwrap_or_default()
    }

    pub fn set_variables(&self, function: Function, variables: Variables) {
        self.variables.lock().unwrap().insert(function, variables);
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
            "FunctionName": version.function.name(),
            "FunctionArn": version.arn(),
            "Version": version.name(),
            "Runtime": "provided.al2023",
            "Handler": "bootstrap",
            "PackageType": "Zip",
            "Architectures": [limits.arch.unwrap_or(host)],
            "MemorySize": version.memory_mib(),
            "Timeout": limits.timeout.as_secs_f64().ceil() as u64,
            "Environment": {"Variables": self.variables(version.function)},
            "State": "Active",
            "LastUpdateStatus": "Successful",
        })
    }
}

/// The variables that `deploy` gives the first function.
fn offer(conditions: &Conditions) -> Variables {
    let limits = &conditions.functions;
    let sizes = MemorySizes::below(limits.memory_bytes).bytes();
    let extras = Some(limits.worker_functions() - 1).filter(|&count| count > 0);
    let driver = (!limits.drivers.no_driver_function).then(|| Function::Drivers.name());
    [
        (
            "SKYSORT_SIZES",
            sizes.map(|bytes| (bytes >> 20).to_string()).collect(),
        ),
        ("SKYSORT_SCRATCH", conditions.scratch_bucket_names()),
        (
            "SKYSORT_EXTRA_FUNCTIONS",
            Vec::from_iter(extras.map(|it| it.to_string())),
        ),
        ("SKYSORT_DRIVER_FUNCTION", Vec::from_iter(driver)),
    ]
    .into_iter()
    .filter(|(_, values)| !values.is_empty())
    .map(|(name, values)| (name.to_owned(), values.join(",")))
    .collect()
}
