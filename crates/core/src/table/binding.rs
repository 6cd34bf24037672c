//! The one type that a job gives each column that it compares or sorts by, and holding all the rows to its guesses.

use serde::{Deserialize, Serialize};

use super::{Column, KeyType, Table};
use crate::facts::{Shown, Sifted, key_signs, signs};
use crate::word;

/// What a column's values are compared as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Domain {
    /// Strings that someone has declared, by their bytes.
    Strings,
    /// Values that no other type fits. Those that are timestamps are still instants.
    Text,
    /// True or false.
    Boolean,
    /// Numbers, with all their digits.
    Decimal,
    /// Integers and doubles. A narrower float is the double that it equals.
    Double,
    /// The same, but such a float is its shortest digits.
    Float,
    /// Dates and timestamps.
    Instant,
}

/// What has given a column its [`Domain`]. The first of these that tells one decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Basis {
    /// `--type`, or the table that the result joins.
    Told,
    /// The sampled Parquet files.
    Files,
    /// The type of a key, or that of a literal such as `5` or `DATE '2026-01-05'`.
    Usage,
    /// The sampled text.
    Sample,
    /// Nothing but the looks of a literal in quotes, or that no sampled value speaks against it.
    Assumed,
}

/// A column of the condition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// What the condition or the key calls it. [`Table::path`] says where it is.
    pub name: String,
    /// Its type.
    pub domain: Domain,
    /// Where that is from.
    pub basis: Basis,
    /// Whether the same name in another case is another column.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_twin: bool,
}

impl Domain {
    /// How a key of text in it is ordered.
    pub fn key_type(self) -> KeyType {
        match self {
            Self::Strings | Self::Text | Self::Boolean => KeyType::Text,
            Self::Decimal | Self::Double | Self::Float => KeyType::Number,
            Self::Instant => KeyType::Timestamp,
        }
    }

    /// Whether `NA` and `""` are values in it, and `007` is not `7`.
    #[inline]
    pub fn is_text(self) -> bool {
        matches!(self, Self::Strings | Self::Text)
    }
}

impl Binding {
    /// That of a column about which there is no more to say.
    pub fn new(name: &str, domain: Domain, basis: Basis) -> Self {
        Self {
            name: name.to_owned(),
            domain,
            basis,
            has_twin: false,
        }
    }

    /// Why rows that have shown `all` these [`signs`] were not compared as their column's type calls for.
    fn fault(&self, all: u16) -> Option<String> {
        use signs::*;
        let Self {
            name,
            domain,
            basis,
            has_twin,
            ..
        } = self;
        let has = |wanted: u16| all & wanted == wanted;
        if has(RESPELT | TWINS) && !has_twin {
            return Some(format!(
                "rows after the sample have `{name}` beside a column that differs from it only in case, and \
                 --where took the one for the other. Rename one, or name a file that starts with such a row as \
                 the first INPUT"
            ));
        }
        if *basis == Basis::Told {
            return None;
        }
        if *domain != Domain::Double && has(STORED_FLOATS) && (has(STORED_FIGURES) || has(FIGURE)) {
            return Some(Column::compared_as_floats(name));
        }
        let typed = |column_type: &str| format!("--type {}", word!("{name}={column_type}"));
        if has(ROUNDED | DECIMAL) {
            return Some(format!(
                "--where compared `{name}` as doubles, and rows after the sample have digits that no double \
                 keeps. Pass {}, or to keep them, one such as {}",
                typed("double"),
                typed("decimal(38,18)")
            ));
        }
        // Amounts may be padded unevenly too, and only their order makes sense then.
        let has_words = has(WORD) || has(UNPADDED | EQUATED);
        let stays_text =
            domain.is_text() && (*basis != Basis::Assumed || has(WORD) || !has(FIGURE));
        let is_text = has(STORED_TEXT)
            || !has(STORED_FIGURES)
                && !has(STORED_FLOATS)
                && (stays_text || has_words && !domain.is_text());
        let (taken, found, figures) = match domain {
            _ if !has(MATTERED) || is_text == domain.is_text() => return None,
            Domain::Strings | Domain::Text => ("text", "numbers, timestamps or booleans", "TYPE"),
            Domain::Boolean => ("booleans", "text", "boolean"),
            Domain::Decimal | Domain::Double | Domain::Float => ("numbers", "text", "double"),
            Domain::Instant => ("timestamps", "text", "timestamp"),
        };
        Some(format!(
            "--where compared `{name}` as {taken}, but some of its values make {found} of it, and that \
             changes which rows are kept. Pass {} or {}, and --max-bad-rows N if some values do not fit that",
            typed("text"),
            typed(figures)
        ))
    }
}

impl Table {
    /// That of the column which its condition calls `name`.
    pub fn binding(&self, name: &String) -> Option<Binding> {
        self.bindings.iter().find(|it| it.name == *name).cloned()
    }

    /// Gives the columns of its condition these `bindings`.
    pub fn bind_condition(&mut self, bindings: Vec<Binding>) {
        self.bindings = bindings;
    }

    /// Those bindings.
    pub fn compared(&self) -> impl Iterator<Item = &Binding> {
        self.bindings.iter()
    }

    /// Fails if all the rows, which have been `sifted` so and have `shown` this, contradict one of its guesses.
    pub fn check_guesses(&self, sifted: &Sifted, shown: &Shown) -> Result<(), String> {
        let schema = &self.schema;
        for (bit, name) in schema.unseen.iter().enumerate() {
            if sifted.found & 1 << bit == 0 && !schema.excused.contains(name) {
                return Err(format!(
                    "no column is named `{name}` in any row that was read"
                ));
            }
        }
        for (index, binding) in self.compared().enumerate() {
            binding.fault(shown.compared(index)).map_or(Ok(()), Err)?;
        }
        (0..self.keys.len()).try_for_each(|index| self.check_key(index, shown.key(index)))
    }

    /// Fails if `all` these [`key_signs`] contradict the type of the key at `index`.
    fn check_key(&self, index: usize, all: u8) -> Result<(), String> {
        use key_signs::*;
        let (name, is_partition) = (&self.keys[index].name, index < self.partitions.len());
        let as_text = word!("{name}:text");
        if all & (BARE | QUOTED) == BARE | QUOTED && self.is_unquoted_key(&self.keys[index]) {
            let advice = match is_partition {
                true => format!("pass --partition-by {as_text}"),
                false => format!("write {as_text} in --by"),
            };
            return Err(format!(
                "`{name}` has numbers or booleans both with quotes and without, like `\"1\"` and `1`, and the \
                 result could not tell those apart. To store them all as strings, {advice}. \
                 To keep them as they are, sort without --to parquet"
            ));
        }
        let were_confused = is_partition || (all & (NULL | NULL_WORDS)).count_ones() > 1;
        if all & VALUE == 0 && all & NULL_WORDS != 0 && were_confused {
            return Err(format!(
                "`{name}` has only words such as `NA`, which were sorted as nulls, and no number. To keep them \
                 apart, pass {}. If they are nulls, pass {}",
                self.option_with(index, KeyType::Text),
                self.option_with(index, KeyType::Number)
            ));
        }
        Ok(())
    }
}
