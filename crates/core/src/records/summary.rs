//! Counts, checksums and key ranges: the evidence that nothing was lost, doubled or misplaced.

use std::fmt;
use std::iter::Sum;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Layout;
use crate::formats::Damage;

/// valsort's checksum: the sum of every record's CRC-32. It does not depend on the records' order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Checksum(u128);

/// What a set of records adds up to, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// How many there are.
    pub records: u64,
    /// Their checksum.
    pub checksum: Checksum,
}

/// What a sequence of records adds up to, and where it lies in the order.
///
/// Its text form is short, because it travels with every output file and in every reply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Summary {
    /// The count and checksum.
    pub totals: Totals,
    /// The first record's key.
    pub first_key: Vec<u8>,
    /// The last record's key.
    pub last_key: Vec<u8>,
    /// The number of the first record whose key is less than the one before it.
    pub disorder: Option<u64>,
}

impl Totals {
    /// Counts in the whole records of `bytes`.
    pub fn absorb(&mut self, layout: &Layout, bytes: &[u8]) {
        let fresh = crc32fast::Hasher::new();
        for record in layout.records(bytes) {
            let mut crc = fresh.clone();
            crc.update(record);
            self.checksum.0 += u128::from(crc.finalize());
        }
        self.records += layout.count(bytes.len() as u64);
    }
}

impl Summary {
    /// Takes in the next whole records of the sequence.
    pub fn absorb(&mut self, layout: &Layout, bytes: &[u8]) {
        let Some(last) = layout.records(bytes).next_back() else {
            return;
        };
        let mut totals = Totals::default();
        totals.absorb(layout, bytes);
        self.append(&Self {
            totals,
            first_key: layout.key(bytes).to_vec(),
            last_key: layout.key(last).to_vec(),
            disorder: layout.first_disorder(bytes).map(|at| at as u64),
        });
    }

    /// Takes in the summary of the records that come next in the sequence.
    pub fn append(&mut self, next: &Self) {
        if next.totals.records == 0 {
            return;
        }
        if self.totals.records == 0 {
            self.first_key.clone_from(&next.first_key);
        }
        if self.disorder.is_none() {
            let at = if self.last_key > next.first_key {
                Some(0)
            } else {
                next.disorder
            };
            self.disorder = at.map(|at| self.totals.records + at);
        }
        self.last_key.clone_from(&next.last_key);
        self.totals = [self.totals, next.totals].into_iter().sum();
    }
}

impl Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            records: sum.records.saturating_add(part.records),
            checksum: Checksum(sum.checksum.0.wrapping_add(part.checksum.0)),
        })
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} records with checksum {}",
            self.records, self.checksum
        )
    }
}

impl FromStr for Checksum {
    type Err = Damage;

    fn from_str(text: &str) -> Result<Self, Damage> {
        u128::from_str_radix(text, 16)
            .map(Self)
            .map_err(Damage::new)
    }
}

impl From<Checksum> for String {
    fn from(checksum: Checksum) -> Self {
        checksum.to_string()
    }
}

impl TryFrom<String> for Checksum {
    type Error = Damage;

    fn try_from(text: String) -> Result<Self, Damage> {
        text.parse()
    }
}

impl From<Summary> for String {
    fn from(
        Summary {
            totals,
            first_key,
            last_key,
            disorder,
        }: Summary,
    ) -> Self {
        let (first, last) = (hex::encode(first_key), hex::encode(last_key));
        let disorder = disorder.map(|at| format!("-{at}")).unwrap_or_default();
        format!(
            "{}-{}-{first}-{last}{disorder}",
            totals.records, totals.checksum
        )
    }
}

impl TryFrom<String> for Summary {
    type Error = Damage;

    fn try_from(text: String) -> Result<Self, Damage> {
        let fields: Vec<_> = text.splitn(5, '-').collect();
        let [records, checksum, first, last, disorder @ ..] = &fields[..] else {
            return Err(Damage::new("a summary has too few fields"));
        };
        Ok(Self {
            totals: Totals {
                records: records.parse().map_err(Damage::new)?,
                checksum: checksum.parse()?,
            },
            first_key: hex::decode(first).map_err(Damage::new)?,
            last_key: hex::decode(last).map_err(Damage::new)?,
            disorder: disorder
                .first()
                .map(|at| at.parse())
                .transpose()
                .map_err(Damage::new)?,
        })
    }
}
