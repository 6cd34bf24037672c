//! From the values in a record to the key of its row.

use std::borrow::Cow;

use skysort_core::records::Row;
use skysort_core::table::{Format, Key, KeyType, Quote, Table, key};

use super::csv::header::repeats_header;
use super::csv::{Field, quoting};
use super::fault::{Stop, excerpt};
use super::json::unescape;
use super::scanner::Record;

/// The value of a key in one record.
pub enum Value<'a> {
    /// Null, missing, or an empty field.
    Null,
    /// A field, a line, or a JSON number, `true` or `false`. It is of any type that it reads as.
    Untyped(Cow<'a, [u8]>),
    /// A JSON string, which is never a number.
    String(Cow<'a, [u8]>),
    /// A JSON object or array.
    Nested,
}

impl<'a> Value<'a> {
    /// The value that is `written` so in a record of `table`, for a key of `key_type`.
    #[inline(always)]
    pub fn new(written: &'a [u8], table: &Table, key_type: KeyType) -> Self {
        match (table.format, written) {
            (Format::Lines, _) if key_type == KeyType::Text => Self::Untyped(written.into()),
            (_, []) | (Format::Jsonl, [b'n', ..]) => Self::Null,
            (Format::Jsonl, [b'"', ..]) => Self::String(unescape(written)),
            (Format::Jsonl, [b'{' | b'[', ..]) => Self::Nested,
            (_, b"\"\"") if table.quote() != Quote::None => Self::Null,
            _ => Self::Untyped(Field::new(written, table.quote()).text),
        }
    }

    /// Appends it as `key`. If it is not of that type, appends nothing and returns false.
    #[inline(always)]
    pub fn encode(&self, key: &Key, out: &mut Vec<u8>) -> bool {
        match self {
            Self::Null => {
                key::null(out);
                true
            }
            Self::String(_) if key.key_type == KeyType::Number => false,
            Self::Untyped(text) | Self::String(text) => key::value(key, text, out),
            Self::Nested => false,
        }
    }

    /// Whether it can be a value of `key_type`.
    pub fn fits(&self, key_type: KeyType, scratch: &mut Vec<u8>) -> bool {
        let key = Key {
            name: String::new(),
            key_type,
            descending: false,
        };
        scratch.clear();
        self.encode(&key, scratch)
    }
}

/// Makes the rows of one table.
pub struct RowMaker {
    table: Table,
    key: Vec<u8>,
}

impl RowMaker {
    pub fn new(table: &Table) -> Self {
        let (table, key) = (table.clone(), Vec::new());
        Self { table, key }
    }

    /// The row of `record`.
    #[inline(always)]
    pub fn row<'a>(&'a mut self, record: &Record<'a>) -> Result<Row<'a>, Stop> {
        let payload = record.bytes();
        if !self.table.is_result && repeats_header(&self.table, payload) {
            let what =
                "the header is repeated. Remove it, or keep the files that were joined apart";
            return Err(Stop::fault(record.start(), what.to_owned()));
        }
        if self.table.guesses.no_quoting
            && memchr::memchr(b'"', payload).is_some()
            && let Some(what) = quoting::doubt(&self.table, payload)
        {
            return Err(Stop::fault(record.start(), what));
        }
        self.key.clear();
        for (index, (key, written)) in self.table.keys.iter().zip(record.values()).enumerate() {
            if !Value::new(written, &self.table, key.key_type).encode(key, &mut self.key) {
                return Err(Stop::fault(record.start(), self.misfit(index, written)));
            }
            if Row::HEADER_BYTES + self.key.len() + payload.len() > Row::MAX_BYTES {
                let limit = Row::MAX_BYTES >> 20;
                let what = format!("a record and its key are longer than the limit of {limit} MiB");
                return Err(Stop::fault(record.start(), what));
            }
        }
        Ok(Row {
            key: &self.key,
            payload,
        })
    }

    /// Why the value that is `written` cannot be the key with this `index`.
    #[cold]
    fn misfit(&self, index: usize, written: &[u8]) -> String {
        let Key { name, key_type, .. } = &self.table.keys[index];
        let value = Value::new(written, &self.table, *key_type);
        let shown = excerpt(written);
        let fault = match value {
            Value::Nested => {
                return format!(
                    "`{name}` is {shown}, and an object or an array cannot be a key. Sort by \
                     another column"
                );
            }
            Value::String(_) if *key_type == KeyType::Number => "a string, not a number".to_owned(),
            _ => format!("not {}", key_type.form()),
        };
        let by = by_with(&self.table.keys, index, KeyType::Text);
        let advice = format!(
            "`{name}` is {shown}, which is {fault}. Correct it, or sort the column as text with {by}"
        );
        // A sample that has only nulls gives a number.
        if *key_type == KeyType::Number && value.fits(KeyType::Timestamp, &mut Vec::new()) {
            let by = by_with(&self.table.keys, index, KeyType::Timestamp);
            return format!("{advice}, or as timestamps with {by}");
        }
        advice
    }
}

/// The option that asks for `keys`, but with `key_type` for the one at `index`.
pub fn by_with(keys: &[Key], index: usize, key_type: KeyType) -> String {
    let mut keys = keys.to_vec();
    keys[index].key_type = key_type;
    let list = Key::list(&keys);
    if list
        .chars()
        .all(|c| c.is_alphanumeric() || "_-.,:".contains(c))
    {
        format!("--by {list}")
    } else {
        format!("--by '{}'", list.replace('\'', r"'\''"))
    }
}
