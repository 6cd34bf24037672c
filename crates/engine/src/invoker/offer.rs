//! How a function tells drivers of its smaller sizes, its scratch buckets and the other functions of
//! its deployment: by variables in its configuration.

use std::collections::HashMap;

use aws_sdk_lambda::types::VpcConfigResponse;
use skysort_core::functions::MOST_WORKER_FUNCTIONS;
use skysort_core::names::Scratch;
use skysort_core::platform::MemorySizes;

/// The memory that `deploy` gives a new function.
pub const DEFAULT_MEMORY_MIB: i32 = 2048;
/// The time limit that `deploy` gives every function.
pub const TIMEOUT_SECONDS: i32 = 900;

/// The variable that names a VPC which the user has said to reach S3 by a gateway endpoint.
pub const VPC_WITH_S3_ENDPOINT: &str = "SKYSORT_VPC_WITH_S3_ENDPOINT";

const SIZES: &str = "SKYSORT_SIZES";
const NETWORK: &str = "SKYSORT_NETWORK";
const SCRATCH: &str = "SKYSORT_SCRATCH";
const EXTRA_FUNCTIONS: &str = "SKYSORT_EXTRA_FUNCTIONS";
const DRIVER_FUNCTION: &str = "SKYSORT_DRIVER_FUNCTION";

/// What a function offers besides workers of its own size. A function with no variables offers
/// nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Offer {
    /// Each is a published version, behind an [`alias`].
    pub sizes: MemorySizes,
    /// The buckets for intermediates.
    pub scratch: Scratch,
    /// How many more functions have the same workers and sizes.
    pub extra_functions: u32,
    /// The name of the function that runs drivers.
    pub driver: Option<String>,
    /// The [`network`] that the sizes were published in. A version keeps its own when the function moves.
    pub network: Option<String>,
}

/// The id of the VPC that a function with this `config` is in. One that has left its VPC has no subnets.
pub fn vpc_id(config: Option<&VpcConfigResponse>) -> Option<&str> {
    let vpc = config?;
    (!vpc.subnet_ids().is_empty()).then(|| vpc.vpc_id().unwrap_or_default())
}

/// What tells the VPC, the subnets and the security groups of a function with this `config` from others, if it has any.
pub fn network(config: Option<&VpcConfigResponse>) -> Option<String> {
    let (id, vpc) = vpc_id(config).zip(config)?;
    let mut names = [vpc.subnet_ids(), vpc.security_group_ids()].concat();
    names.sort();
    let dual_stack = vpc.ipv6_allowed_for_dual_stack() == Some(true);
    let crc32 = crc32fast::hash(format!("{} {dual_stack}", names.join(",")).as_bytes());
    Some(format!("{id}-{crc32:08x}"))
}

/// The alias of the version that has `memory_bytes`.
pub fn alias(memory_bytes: u64) -> String {
    format!("mib-{}", memory_bytes >> 20)
}

impl Offer {
    /// What a function with these environment variables offers. A list that makes no sense offers
    /// nothing.
    pub fn from_variables(variables: &HashMap<String, String>) -> Self {
        let list = |name| {
            variables
                .get(name)
                .into_iter()
                .flat_map(|list| list.split(','))
        };
        let sizes: Vec<_> = list(SIZES).filter_map(|mib| mib.parse().ok()).collect();
        let names = Vec::from_iter(list(SCRATCH));
        let scratch = || {
            let prefix = names.first()?.strip_suffix("-0")?;
            let last: u32 = names.last()?.rsplit_once('-')?.1.parse().ok()?;
            let scratch = Scratch {
                prefix: prefix.to_owned(),
                count: last.checked_add(1)?,
                owner: None,
            };
            let is_listed = scratch.buckets().eq(list(SCRATCH)) || listed(&scratch) == names;
            is_listed.then_some(scratch)
        };
        let extras = list(EXTRA_FUNCTIONS).find_map(|count| count.parse().ok());
        Self {
            extra_functions: extras.filter(|&it| it < MOST_WORKER_FUNCTIONS).unwrap_or(0),
            driver: variables.get(DRIVER_FUNCTION).cloned(),
            network: variables.get(NETWORK).cloned(),
            sizes: MemorySizes::of(&sizes),
            scratch: scratch().unwrap_or_default(),
        }
    }

    /// The environment variables that make this offer.
    pub fn variables(&self) -> HashMap<String, String> {
        let sizes: Vec<_> = self
            .sizes
            .bytes()
            .map(|bytes| (bytes >> 20).to_string())
            .collect();
        let extras = (self.extra_functions > 0).then(|| self.extra_functions.to_string());
        let lists = [
            (SIZES, sizes),
            (SCRATCH, listed(&self.scratch)),
            (EXTRA_FUNCTIONS, Vec::from_iter(extras)),
            (DRIVER_FUNCTION, Vec::from_iter(self.driver.clone())),
            (NETWORK, Vec::from_iter(self.network.clone())),
        ];
        (lists.into_iter())
            .filter(|(_, list)| !list.is_empty())
            .map(|(name, list)| (name.to_owned(), list.join(",")))
            .collect()
    }
}

/// The names of the buckets of `scratch`. A function's variables hold 4 KB, so many are given as `first,...,last`.
fn listed(scratch: &Scratch) -> Vec<String> {
    let name = |number| format!("{}-{number}", scratch.prefix);
    match scratch.count {
        ..=64 => scratch.buckets().collect(),
        count => vec![name(0), "...".to_owned(), name(count - 1)],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_survives_its_variables() {
        let offer = Offer {
            sizes: MemorySizes::below(640 << 20),
            scratch: Scratch {
                prefix: "a-b".to_owned(),
                count: 2,
                owner: None,
            },
            extra_functions: 3,
            driver: Some("a-driver".to_owned()),
            network: Some("vpc-1-0123abcd".to_owned()),
        };
        let variables = offer.variables();
        assert_eq!(variables[SIZES], "384,512,576");
        assert_eq!(variables[SCRATCH], "a-b-0,a-b-1");
        assert_eq!(Offer::from_variables(&variables), offer);
        let mut offer = offer;
        offer.scratch.count = 256;
        assert_eq!(offer.variables()[SCRATCH], "a-b-0,...,a-b-255");
        assert_eq!(Offer::from_variables(&offer.variables()), offer);
    }

    #[test]
    fn no_bucket_is_used_that_was_not_listed() {
        let variables = [(SCRATCH.to_owned(), "a-0,other".to_owned())].into();
        assert_eq!(Offer::from_variables(&variables), Offer::default());
    }
}
