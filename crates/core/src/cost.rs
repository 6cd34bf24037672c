//! What a job uses, and its price.
//!
//! All prices are AWS's list prices for us-east-1, in dollars.

use std::iter::Sum;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::input::StorageClass;

const X86_64_GB_SECOND: f64 = 0.000_016_666_7;
const ARM64_GB_SECOND: f64 = 0.000_013_333_4;
const INVOCATION: f64 = 0.20 / 1e6;
const GET: f64 = 0.0004 / 1e3;
const PUT: f64 = 0.005 / 1e3;
/// A GB in S3 Standard for a month.
pub const STORED_GB_MONTH: f64 = 0.023;
const MONTH_S: f64 = 30.0 * 86_400.0;
const DOWNLOAD_GIB: f64 = 0.09;

/// The processor of a function, which sets the price of its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Architecture {
    /// Intel and AMD.
    #[default]
    X86_64,
    /// Graviton.
    Arm64,
}

/// Store requests, by how they are billed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    /// GET and HEAD.
    pub get: u64,
    /// PUT.
    pub put: u64,
    /// Pages of listings.
    pub list: u64,
    /// Keys deleted, which is free.
    pub delete: u64,
}

/// The requests and the worker time of some work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Requests that the store served.
    pub requests: Requests,
    /// Requests that the store refused with 503, which is free.
    pub throttled: u64,
    /// Invocations that were not refused.
    pub invocations: u64,
    /// Their memory in GiB, times their seconds.
    pub gb_seconds: f64,
    /// The GiB of intermediates in the store, times their seconds there.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub stored_gb_seconds: f64,
}

/// Reads of the input, for which some storage classes charge a retrieval fee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputReads {
    /// How many bytes.
    pub bytes: u64,
    /// How many requests. They are in [`Requests::get`] too.
    pub requests: u64,
}

/// The price of one of each thing that is billed. The default is that nothing is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Prices {
    gb_second: f64,
    invocation: f64,
    get: f64,
    put: f64,
    input_gib: f64,
    /// On top of `get`.
    input_get: f64,
    #[serde(default, skip_serializing_if = "is_zero")]
    stored_gb_second: f64,
}

/// What some work used, and what that costs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bill {
    /// Its requests and worker time.
    pub usage: Usage,
    /// Its reads of the input.
    pub input: InputReads,
    /// The price of the GB-seconds.
    pub compute_dollars: f64,
    /// The price of the invocations.
    pub invocation_dollars: f64,
    /// The price of the GETs and HEADs, as if all were from S3 Standard.
    pub read_dollars: f64,
    /// The price of the PUTs and LISTs.
    pub write_dollars: f64,
    /// What the input's storage classes add.
    pub retrieval_dollars: f64,
    /// The price of keeping the intermediates.
    #[serde(default)]
    pub storage_dollars: f64,
    /// Whether some of its figures were counted by nobody, so that the truth may be far from them.
    pub is_estimate: bool,
    /// How much less the truth may be.
    #[serde(default)]
    pub below: Margin,
    /// How much more it may be, if all that were not seen to end were frozen until their time limits.
    #[serde(default)]
    pub above: Margin,
}

/// A distance from a [`Bill`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Margin {
    /// In GB-seconds.
    pub gb_seconds: f64,
    /// In dollars.
    pub dollars: f64,
}

impl Requests {
    /// All of them.
    pub fn total(&self) -> u64 {
        self.get + self.put + self.list + self.delete
    }
}

impl Usage {
    /// What is left of this without `part`.
    #[must_use]
    pub fn without(self, part: Self) -> Self {
        let (all, some) = (self.requests, part.requests);
        Self {
            requests: Requests {
                get: all.get.saturating_sub(some.get),
                put: all.put.saturating_sub(some.put),
                list: all.list.saturating_sub(some.list),
                delete: all.delete.saturating_sub(some.delete),
            },
            throttled: self.throttled.saturating_sub(part.throttled),
            invocations: self.invocations.saturating_sub(part.invocations),
            gb_seconds: self.gb_seconds - part.gb_seconds,
            stored_gb_seconds: self.stored_gb_seconds - part.stored_gb_seconds,
        }
    }

    /// Adds `seconds` of a function with `memory_bytes`.
    pub fn add_time(&mut self, memory_bytes: u64, seconds: f64) {
        self.gb_seconds += gib(memory_bytes) * seconds;
    }

    /// Adds `seconds` for which intermediates of so many `bytes` are kept.
    pub fn add_storage(&mut self, bytes: u64, seconds: f64) {
        self.stored_gb_seconds += gib(bytes) * seconds;
    }
}

impl Prices {
    /// For data in S3 Standard, and workers that cost nothing.
    pub fn s3() -> Self {
        Self {
            get: GET,
            put: PUT,
            stored_gb_second: STORED_GB_MONTH / MONTH_S,
            ..Self::default()
        }
    }

    /// For data in S3 Standard, and workers on Lambda.
    pub fn lambda(architecture: Architecture) -> Self {
        Self {
            gb_second: match architecture {
                Architecture::X86_64 => X86_64_GB_SECOND,
                Architecture::Arm64 => ARM64_GB_SECOND,
            },
            invocation: INVOCATION,
            ..Self::s3()
        }
    }

    /// These prices, for an input with so many bytes in each class. All of the input is read, so
    /// each read is priced at the mean.
    pub fn with_input(self, classes: impl IntoIterator<Item = (StorageClass, u64)>) -> Self {
        let mut total = 0.0;
        let mut input_gib = 0.0;
        let mut input_get = 0.0;
        for (class, bytes) in classes {
            let (per_gib, per_get) = match class {
                StorageClass::InfrequentAccess => (0.01, 0.001 / 1e3),
                StorageClass::GlacierInstant => (0.03, 0.01 / 1e3),
                StorageClass::Standard | StorageClass::Archived => (0.0, GET),
            };
            total += bytes as f64;
            input_gib += bytes as f64 * per_gib;
            input_get += bytes as f64 * (per_get - GET);
        }
        Self {
            input_gib: input_gib / total.max(1.0),
            input_get: input_get / total.max(1.0),
            ..self
        }
    }

    /// The bill for `usage`, of which `input` went to the input.
    pub fn bill(&self, usage: Usage, input: InputReads) -> Bill {
        Bill {
            usage,
            input,
            compute_dollars: usage.gb_seconds * self.gb_second,
            invocation_dollars: usage.invocations as f64 * self.invocation,
            read_dollars: usage.requests.get as f64 * self.get,
            write_dollars: (usage.requests.put + usage.requests.list) as f64 * self.put,
            retrieval_dollars: gib(input.bytes) * self.input_gib
                + input.requests as f64 * self.input_get,
            storage_dollars: usage.stored_gb_seconds * self.stored_gb_second,
            ..Bill::default()
        }
    }

    /// The price of `usage`, without retrieval fees.
    pub fn dollars(&self, usage: &Usage) -> f64 {
        self.bill(*usage, InputReads::default()).dollars()
    }
}

impl Bill {
    /// The total.
    pub fn dollars(&self) -> f64 {
        self.compute_dollars
            + self.invocation_dollars
            + self.read_dollars
            + self.write_dollars
            + self.retrieval_dollars
            + self.storage_dollars
    }

    /// The same bill, for work that is only known to lie between the `least` and the `most`.
    #[must_use]
    pub fn between(self, [least, most]: [Self; 2]) -> Self {
        let margin = |from: &Self, to: &Self| Margin {
            gb_seconds: (to.usage.gb_seconds - from.usage.gb_seconds).max(0.0),
            dollars: (to.dollars() - from.dollars()).max(0.0),
        };
        Self {
            below: margin(&least, &self),
            above: margin(&self, &most),
            ..self
        }
    }

    /// The least and the most dollars, if they differ.
    pub fn range(&self) -> Option<[f64; 2]> {
        let (below, above) = (self.below.dollars, self.above.dollars);
        (below + above > 0.0).then(|| [self.dollars() - below, self.dollars() + above])
    }
}

impl AddAssign for Margin {
    fn add_assign(&mut self, other: Self) {
        self.gb_seconds += other.gb_seconds;
        self.dollars += other.dollars;
    }
}

impl AddAssign for Requests {
    fn add_assign(&mut self, other: Self) {
        self.get += other.get;
        self.put += other.put;
        self.list += other.list;
        self.delete += other.delete;
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.requests += other.requests;
        self.throttled += other.throttled;
        self.invocations += other.invocations;
        self.stored_gb_seconds += other.stored_gb_seconds;
        self.gb_seconds += other.gb_seconds;
    }
}

impl AddAssign for InputReads {
    fn add_assign(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.requests += other.requests;
    }
}

impl AddAssign for Bill {
    fn add_assign(&mut self, other: Self) {
        self.usage += other.usage;
        self.input += other.input;
        self.compute_dollars += other.compute_dollars;
        self.invocation_dollars += other.invocation_dollars;
        self.read_dollars += other.read_dollars;
        self.write_dollars += other.write_dollars;
        self.retrieval_dollars += other.retrieval_dollars;
        self.storage_dollars += other.storage_dollars;
        self.is_estimate |= other.is_estimate;
        self.below += other.below;
        self.above += other.above;
    }
}

impl Sum for Bill {
    fn sum<I: Iterator<Item = Self>>(bills: I) -> Self {
        let mut sum = Self::default();
        bills.for_each(|bill| sum += bill);
        sum
    }
}

/// The price of downloading `bytes` from S3 to the internet.
pub fn download_dollars(bytes: u64) -> f64 {
    gib(bytes) * DOWNLOAD_GIB
}

fn is_zero(value: &f64) -> bool {
    *value == 0.0
}

/// AWS bills by the binary gigabyte.
fn gib(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 30)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIB: u64 = 1 << 40;

    fn retrieval(classes: &[(StorageClass, u64)], requests: u64) -> f64 {
        let prices = Prices::s3().with_input(classes.iter().copied());
        let bytes = classes.iter().map(|(_, bytes)| bytes).sum();
        let bill = prices.bill(Usage::default(), InputReads { bytes, requests });
        (bill.dollars() * 100.0).round() / 100.0
    }

    #[test]
    fn each_class_adds_its_fee_for_bytes_and_for_requests() {
        use StorageClass::{GlacierInstant, InfrequentAccess, Standard};
        assert_eq!(retrieval(&[(Standard, TIB)], 1_000_000), 0.0);
        assert_eq!(retrieval(&[(InfrequentAccess, TIB)], 0), 10.24);
        assert_eq!(retrieval(&[(GlacierInstant, TIB)], 1_000_000), 30.72 + 9.6);
        assert_eq!(
            retrieval(&[(Standard, TIB), (GlacierInstant, TIB)], 0),
            30.72
        );
        assert_eq!(retrieval(&[], 0), 0.0);
    }

    #[test]
    fn worker_time_costs_a_fifth_less_on_arm64_and_nothing_off_lambda() {
        let usage = Usage {
            gb_seconds: 600_000.0,
            ..Usage::default()
        };
        let cents = |prices: Prices| (prices.dollars(&usage) * 100.0).round();
        assert_eq!(cents(Prices::lambda(Architecture::X86_64)), 1000.0);
        assert_eq!(cents(Prices::lambda(Architecture::Arm64)), 800.0);
        assert_eq!(cents(Prices::s3()), 0.0);
    }
}
