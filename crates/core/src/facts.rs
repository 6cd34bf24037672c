//! What the first pass finds out about the input. Later stages are planned from it.

use serde::{Deserialize, Serialize};

use crate::formats::Damage;
use crate::input::Evidence;
use crate::records::Totals;

/// What sorting one split of the input showed.
///
/// Its stored form is a short text, because it travels in every report, and as the label of the
/// split's object in case the report is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
}

impl SplitFacts {
    /// The label to store with the split's object.
    pub fn label(&self) -> String {
        let mut serializer = postcard::Serializer {
            output: postcard::ser_flavors::StdVec::new(),
        };
        Self::serialize(self, &mut serializer).expect("facts serialize");
        let bytes = postcard::ser_flavors::Flavor::finalize(serializer.output);
        hex::encode(bytes.expect("a vector has room"))
    }

    /// The facts in a `label`.
    pub fn from_label(label: &str) -> Result<Self, Damage> {
        let bytes = hex::decode(label).map_err(Damage::new)?;
        Self::deserialize(&mut postcard::Deserializer::from_bytes(&bytes)).map_err(Damage::new)
    }
}

// `remote = "Self"` makes the derived code inherent functions, which the label is made with.
impl Serialize for SplitFacts {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.label())
    }
}

impl<'de> Deserialize<'de> for SplitFacts {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_label(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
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
            evidence: Evidence::default(),
        };
        assert_eq!(SplitFacts::from_label(&facts.label()), Ok(facts));
        let json = serde_json::to_string(&facts).unwrap();
        assert!(json.len() < 100, "{json}");
        assert_eq!(serde_json::from_str::<SplitFacts>(&json).unwrap(), facts);
        assert!(SplitFacts::from_label(&facts.label()[..20]).is_err());
    }
}
