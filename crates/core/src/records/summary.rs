//! Counts, checksums and key ranges: the evidence that nothing was lost, doubled or misplaced.

use std::fmt;
use std::iter::Sum;
use std::ops::AddAssign;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::framing::{Framing, RowFraming};
use super::{Edges, Layout};
use crate::formats::Damage;
use crate::pieces::ListedPiece;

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
    /// The rest of what there is to say of a file. Before version 0.5.0 one that is just its
    /// records, end to end, had none.
    pub encoded: Option<Box<Encoded>>,
}

/// A file as it is stored, and the records that were left out of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encoded {
    /// Its size.
    pub bytes: u64,
    /// The CRC-32 of its bytes.
    pub crc32: u32,
    /// The records that it accounts for, as they were read from the input. In a merge of ready runs that drops
    /// duplicates, the checksum has further terms, which cancel out over all the files.
    pub taken: Totals,
    /// Those of them that it leaves out, in the form that the others have in it.
    pub dropped: Totals,
    /// How many of those have a null in their key. A summary's text has it last, unless it is 0.
    #[serde(skip)]
    pub dropped_nulls: u64,
    /// Counted only if groups are kept together while duplicates are dropped. They then follow in
    /// the text.
    #[serde(skip)]
    pub edges: Edges,
    /// The stretches that can be read by themselves, if it has several. They end the text, after a `~`.
    #[serde(skip)]
    pub pieces: Vec<ListedPiece>,
}

impl Totals {
    /// What is left of these without `part` of them.
    #[must_use]
    pub fn without(self, part: Self) -> Self {
        Self {
            records: self.records.saturating_sub(part.records),
            checksum: Checksum(self.checksum.0.wrapping_sub(part.checksum.0)),
        }
    }

    /// Those of the one record that has this `payload`.
    #[inline]
    pub fn of(payload: &[u8]) -> Self {
        Self::of_crc32(crc32fast::hash(payload))
    }

    /// Those of the one record that has this CRC-32.
    #[inline]
    pub fn of_crc32(crc32: u32) -> Self {
        Self {
            records: 1,
            checksum: Checksum(crc32.into()),
        }
    }

    /// Counts in the whole records of `bytes`.
    pub fn absorb(&mut self, layout: &Layout, bytes: &[u8]) {
        let fresh = crc32fast::Hasher::new();
        for record in layout.records(bytes) {
            let mut crc = fresh.clone();
            crc.update(layout.payload(record));
            self.checksum.0 += u128::from(crc.finalize());
            self.records += 1;
        }
    }
}

impl Summary {
    /// Takes in the next whole records of the sequence.
    pub fn absorb(&mut self, layout: &Layout, bytes: &[u8]) {
        let Some((_, last)) = layout.count_and_last(bytes) else {
            return;
        };
        let mut totals = Totals::default();
        totals.absorb(layout, bytes);
        let disorder = match *layout {
            Layout::Fixed(fixed) => first_disorder(fixed, bytes),
            Layout::Rows { .. } => first_disorder(RowFraming, bytes),
        };
        self.append(&Self {
            totals,
            first_key: layout.key(bytes).to_vec(),
            last_key: layout.key(last).to_vec(),
            disorder,
            encoded: None,
        });
    }

    /// Takes in the next record, which has `key` and adds up to `record`.
    #[inline]
    pub fn push(&mut self, key: &[u8], record: Totals) {
        if self.totals.records == 0 {
            key.clone_into(&mut self.first_key);
        } else if key < &self.last_key[..] {
            self.disorder.get_or_insert(self.totals.records);
        }
        key.clone_into(&mut self.last_key);
        self.totals += record;
    }

    /// Cuts its keys to at most `key_bytes`. They keep their order, but may become equal.
    pub fn clip(&mut self, key_bytes: usize) {
        self.first_key.truncate(key_bytes);
        self.last_key.truncate(key_bytes);
    }

    /// That of a file which is just these records, and has so many `bytes` with `crc32`.
    #[must_use]
    pub fn of_plain_file(mut self, bytes: u64, crc32: u32) -> Self {
        self.encoded = Some(Box::new(Encoded {
            bytes,
            crc32,
            taken: self.totals,
            ..Encoded::default()
        }));
        self
    }

    /// The size of the file that it describes, whose records have `layout`.
    pub fn file_bytes(&self, layout: &Layout) -> u64 {
        match &self.encoded {
            Some(encoded) => encoded.bytes,
            None => self.totals.records.saturating_mul(layout.unit()),
        }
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
        self.totals += next.totals;
    }
}

/// The number of the first record of `bytes` whose key is less than the one before it.
fn first_disorder(framing: impl Framing, bytes: &[u8]) -> Option<u64> {
    let (mut before, mut tag_before) = (bytes, 0);
    let mut rest = bytes;
    let mut number = 0;
    while !rest.is_empty() {
        let tag = framing.tag(rest, 0, 0);
        let is_tied = !framing.tags_decide() && tag == tag_before;
        if tag < tag_before || is_tied && framing.key(rest) < framing.key(before) {
            return Some(number);
        }
        (before, tag_before) = (rest, tag);
        rest = &rest[framing.record(rest).len()..];
        number += 1;
    }
    None
}

impl AddAssign for Totals {
    #[inline]
    fn add_assign(&mut self, part: Self) {
        self.records = self.records.saturating_add(part.records);
        self.checksum.0 = self.checksum.0.wrapping_add(part.checksum.0);
    }
}

impl Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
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
            encoded,
        }: Summary,
    ) -> Self {
        let (first, last) = (hex::encode(first_key), hex::encode(last_key));
        let disorder = disorder.map(|at| format!("-{at}")).unwrap_or_default();
        let encoded = encoded.map_or(String::new(), |encoded| {
            let bytes = postcard::to_stdvec(&encoded).expect("numbers serialize");
            let bytes = hex::encode(bytes);
            let Edges { continued, begun } = encoded.edges;
            let text = match (encoded.dropped_nulls, continued, begun) {
                (0, 0, 0) => format!("+{bytes}"),
                (nulls, 0, 0) => format!("+{bytes}+{nulls}"),
                (nulls, ..) => format!("+{bytes}+{nulls}+{continued}+{begun}"),
            };
            match &encoded.pieces[..] {
                [] => text,
                pieces => format!("{text}~{}", ListedPiece::encode_all(pieces)),
            }
        });
        format!(
            "{}-{}-{first}-{last}{disorder}{encoded}",
            totals.records, totals.checksum
        )
    }
}

impl TryFrom<String> for Summary {
    type Error = Damage;

    fn try_from(text: String) -> Result<Self, Damage> {
        let (text, encoded) = match text.split_once('+') {
            Some((text, encoded)) => {
                let (encoded, pieces) = match encoded.split_once('~') {
                    Some((encoded, pieces)) => (encoded, ListedPiece::decode_all(pieces)?),
                    None => (encoded, Vec::new()),
                };
                let mut fields = encoded.splitn(4, '+');
                let bytes = hex::decode(fields.next().unwrap_or("")).map_err(Damage::new)?;
                let mut number = || fields.next().map_or(Ok(0), str::parse).map_err(Damage::new);
                let encoded = Encoded {
                    dropped_nulls: number()?,
                    edges: Edges {
                        continued: number()?,
                        begun: number()?,
                    },
                    pieces,
                    ..postcard::from_bytes(&bytes).map_err(Damage::new)?
                };
                (text, Some(Box::new(encoded)))
            }
            None => (&text[..], None),
        };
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
            encoded,
        })
    }
}
