//! What the first pass finds out about the input. Later stages are planned from it.

mod census;
mod presence;
mod sifted;

use serde::{Deserialize, Serialize};

pub use self::census::{Census, Doubt, Example, Spread};
pub use self::presence::{Presence, Stretch};
pub use self::sifted::{REJECTED, Rejected, Sifted};
use crate::band::KeyBounds;
use crate::formats::Damage;
use crate::input::{Evidence, Intake};
use crate::names::{JobId, Series};
use crate::records::Totals;

/// What sorting one split of the input showed.
///
/// Its stored form is a short text, because it travels in every report, and as the label of the
/// split's object in case the report is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SplitFacts {
    /// The count and checksum of its records.
    pub totals: Totals,
    /// Their size.
    pub bytes: u64,
    /// The size of the objects that hold them.
    pub stored_bytes: u64,
    /// How many runs it spilled, besides the one in its own object.
    pub spills: u32,
    /// What it takes to tell whether the files that it shares with its neighbours were read right.
    pub evidence: Evidence,
    /// What only a table leaves to be found out. It is zero for fixed-width records.
    pub rows: RowFacts,
    /// Its runs in a few stretches, if it has so many that one merge might not take them all.
    pub bundles: Vec<Bundle>,
    /// The census of each key, if one is only guessed to be text. Like [`RowFacts::has_notes`], it
    /// is stored after the other facts.
    #[serde(skip)]
    pub census: Vec<Census>,
    /// Whether the census did not [fit](Self::fits_a_label), and is [an object](Self::census_name) that is
    /// stored before the split's.
    #[serde(skip)]
    pub is_census_apart: bool,
    /// The rows that it left out. If there are any, that is stored after the census, and its presence follows
    /// all else, after a dot.
    #[serde(skip)]
    pub sifted: Sifted,
    /// How small some of its rows became in a file of the result, if it tried. It is stored with `sifted`.
    #[serde(skip)]
    pub specimen: Option<Specimen>,
    /// Bounds on its keys, if it has any. They are stored last.
    #[serde(skip)]
    pub keys: Option<KeyBounds>,
}

/// Some sorted rows that were encoded as the result will be, to see how large its files come out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Specimen {
    /// Their size as rows.
    pub row_bytes: u64,
    /// Their size as a file.
    pub file_bytes: u64,
}

/// Consecutive runs of one split.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// How many.
    pub runs: u32,
    /// The count and checksum of their records.
    pub totals: Totals,
    /// The size of their records.
    pub bytes: u64,
}

impl Bundle {
    /// No merge takes fewer.
    const FEWEST_RUNS: usize = 2;
    /// As many as fit in an object's 2 KB of metadata.
    const MOST: usize = 32;

    /// The bundles of a split with these `runs`.
    pub fn gather(runs: &[Self]) -> Vec<Self> {
        if runs.len() <= Self::FEWEST_RUNS {
            return Vec::new();
        }
        let size = runs.len().div_ceil(Self::MOST).max(Self::FEWEST_RUNS);
        runs.chunks(size).map(Self::join).collect()
    }

    /// All of `bundles` as one.
    pub fn join(bundles: &[Self]) -> Self {
        Self {
            runs: bundles.iter().map(|bundle| bundle.runs).sum(),
            totals: bundles.iter().map(|bundle| bundle.totals).sum(),
            bytes: bundles.iter().map(|bundle| bundle.bytes).sum(),
        }
    }
}

/// What the rows of one split of a table showed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowFacts {
    /// The size of the largest.
    pub longest_bytes: u32,
    /// The size of the largest index of the split's runs.
    pub index_bytes: u32,
    /// The [id](crate::table::FileProfile::id) of their files' profiles, if the result is
    /// Parquet. Those are stored before the split's object.
    pub profiles: Option<u64>,
    /// Whether lines were left out that the plan has not named. The [notes](Self::notes_name) on
    /// them are stored before the split's object. It is stored as one byte after all the facts,
    /// which those of earlier formats lack.
    #[serde(skip)]
    pub has_notes: bool,
}

impl RowFacts {
    /// The name of the notes of the split `cell` of `runs`. They lie beside its profiles.
    pub fn notes_name(job: JobId, runs: Series, cell: u32) -> String {
        job.profiles(runs, cell, 0) + "-notes"
    }
}

impl SplitFacts {
    /// The most that they take as text, which must fit in an object's metadata.
    pub const MAX_BYTES: u64 = 2 << 10;

    /// What the seal, and the store's own name for a label, may take of that.
    const LABEL_OVERHEAD_BYTES: usize = 128;

    /// Whether they are short enough for an object's metadata.
    pub fn fits_a_label(&self) -> bool {
        self.encode().len() + Self::LABEL_OVERHEAD_BYTES <= Self::MAX_BYTES as usize
    }

    /// The name of the census of the split `cell` of `runs`, if that is stored apart.
    pub fn census_name(job: JobId, runs: Series, cell: u32) -> String {
        job.profiles(runs, cell, 0) + "-census"
    }

    /// What the indexes of its runs add up to.
    pub fn intake(&self) -> Intake {
        Intake {
            totals: self.totals,
            residue: self.evidence.residue(),
        }
    }

    /// The label to store with the split's object, which is called `name`.
    pub fn label(&self, name: &str) -> String {
        let text = self.encode();
        format!("{text}/{}", seal(name, &text))
    }

    /// The facts in the `label` of the object called `name`. Any other object's label is refused.
    pub fn from_label(name: &str, label: &str) -> Result<Self, Damage> {
        let (text, sealed) = label.split_once('/').unwrap_or_default();
        Damage::unless(sealed == seal(name, text), "a label fails its checksum")?;
        Self::decode(text)
    }

    fn encode(&self) -> String {
        let mut serializer = postcard::Serializer {
            output: postcard::ser_flavors::StdVec::new(),
        };
        Self::serialize(self, &mut serializer).expect("facts serialize");
        let bytes = postcard::ser_flavors::Flavor::finalize(serializer.output);
        let mut bytes = bytes.expect("a vector has room");
        let has_census = self.is_census_apart || !self.census.is_empty();
        let has_more = !self.sifted.is_empty() || self.specimen.is_some() || self.keys.is_some();
        if has_census || has_more {
            let rest = (self.rows.has_notes, self.is_census_apart, &self.census);
            bytes.extend(postcard::to_stdvec(&rest).expect("a census serializes"));
        } else if self.rows.has_notes {
            bytes.push(1);
        }
        if has_more {
            let it = self.sifted;
            let rest = (
                it.filtered,
                it.deleted,
                it.rejected,
                it.found,
                self.specimen,
            );
            bytes.extend(postcard::to_stdvec(&rest).expect("numbers serialize"));
        }
        if let Some(keys) = &self.keys {
            bytes.extend(postcard::to_stdvec(keys).expect("keys serialize"));
        }
        let mut text = hex::encode(bytes);
        let found = (self.sifted.presence, self.sifted.missed);
        if found != Default::default() {
            let found = postcard::to_stdvec(&found).expect("numbers serialize");
            text = format!("{text}.{}", hex::encode(found));
        }
        text
    }

    fn decode(text: &str) -> Result<Self, Damage> {
        let (text, found) = text.split_once('.').unwrap_or((text, ""));
        let bytes = hex::decode(text).map_err(Damage::new)?;
        let mut deserializer = postcard::Deserializer::from_bytes(&bytes);
        let mut facts = Self::deserialize(&mut deserializer).map_err(Damage::new)?;
        match deserializer.finalize().map_err(Damage::new)? {
            [] => {}
            [1] => facts.rows.has_notes = true,
            rest => {
                let last;
                (
                    (facts.rows.has_notes, facts.is_census_apart, facts.census),
                    last,
                ) = postcard::take_from_bytes(rest).map_err(Damage::new)?;
                if !last.is_empty() {
                    let keys;
                    let it = &mut facts.sifted;
                    (
                        (
                            it.filtered,
                            it.deleted,
                            it.rejected,
                            it.found,
                            facts.specimen,
                        ),
                        keys,
                    ) = postcard::take_from_bytes(last).map_err(Damage::new)?;
                    let keys = (!keys.is_empty()).then(|| postcard::from_bytes(keys));
                    facts.keys = keys.transpose().map_err(Damage::new)?;
                }
            }
        }
        if !found.is_empty() {
            let bytes = hex::decode(found).map_err(Damage::new)?;
            (facts.sifted.presence, facts.sifted.missed) =
                postcard::from_bytes(&bytes).map_err(Damage::new)?;
        }
        Ok(facts)
    }
}

/// The CRC-32 that ties a label's `text` to the object called `name`.
fn seal(name: &str, text: &str) -> String {
    let crc = crc32fast::hash(format!("{name} {text}").as_bytes());
    format!("{crc:08x}")
}

// `remote = "Self"` makes the derived code inherent functions, which the text is made with.
impl Serialize for SplitFacts {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.encode())
    }
}

impl<'de> Deserialize<'de> for SplitFacts {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn facts_survive_as_a_label_and_as_json() {
        let facts = SplitFacts {
            totals: Totals {
                records: 7_300_000,
                checksum: "37b9f0c1a2d3e4".parse().unwrap(),
            },
            bytes: 730_000_000,
            stored_bytes: 210_000_000,
            spills: 2,
            rows: RowFacts {
                has_notes: true,
                ..RowFacts::default()
            },
            census: vec![Census::default()],
            ..SplitFacts::default()
        };
        let label = facts.label("runs-0/1");
        assert_eq!(
            SplitFacts::from_label("runs-0/1", &label),
            Ok(facts.clone())
        );
        let json = serde_json::to_string(&facts).unwrap();
        assert!(json.len() < 100, "{json}");
        assert_eq!(serde_json::from_str::<SplitFacts>(&json).unwrap(), facts);
    }

    #[test]
    fn a_label_is_refused_on_another_object_or_when_changed() {
        let label = SplitFacts::default().label("runs-0/1");
        assert!(SplitFacts::from_label("runs-0/2", &label).is_err());
        for changed in ["", &label[..8], &label.replacen("00", "01", 1)] {
            assert!(SplitFacts::from_label("runs-0/1", changed).is_err());
        }
    }
}
