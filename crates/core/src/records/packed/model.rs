//! What a job knows of its records' bytes, in the form in which it is stored.

use serde::{Deserialize, Serialize};

use super::{Packed, phrases};
use crate::formats::Damage;

/// How to pack the records of one job. Each byte outside the key is either a column or text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Model {
    pub(super) columns: Vec<Column>,
    /// What text is made of, the most useful first.
    pub(super) phrases: Vec<Vec<u8>>,
}

/// A byte of every record that is coded by itself, in as many bits as its symbols take to number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Column {
    pub offset: u8,
    /// The values that it usually has. With none, it is kept as it is.
    pub symbols: Vec<u8>,
}

impl Column {
    pub fn bits(&self) -> u32 {
        match self.symbols.len() {
            0 => u8::BITS,
            count => count.next_power_of_two().ilog2(),
        }
    }
}

impl Model {
    /// Fails unless it could have been learnt from records of this kind.
    pub(super) fn check(&self, packed: Packed) -> Result<(), Damage> {
        let mut body = packed.body();
        let is_column = |column: &Column| {
            column.symbols.len() <= 256 && body.any(|offset| offset == column.offset)
        };
        let is_phrase = |phrase: &Vec<u8>| (1..=phrases::LONGEST_BYTES).contains(&phrase.len());
        let sound = self.columns.iter().all(is_column)
            && self.phrases.len() <= phrases::MOST
            && self.phrases.iter().all(is_phrase);
        Damage::unless(sound, "a model does not fit the record layout")
    }
}

impl From<Model> for String {
    fn from(Model { columns, phrases }: Model) -> Self {
        hex::encode(postcard::to_stdvec(&(columns, phrases)).expect("bytes serialize"))
    }
}

impl TryFrom<String> for Model {
    type Error = Damage;

    fn try_from(text: String) -> Result<Self, Damage> {
        let bytes = hex::decode(text).map_err(Damage::new)?;
        let (columns, phrases) = postcard::from_bytes(&bytes).map_err(Damage::new)?;
        Ok(Self { columns, phrases })
    }
}
