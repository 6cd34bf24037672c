//! How delimited text is written.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Format;

/// The fields of CSV or TSV.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dialect {
    /// What lies between two fields.
    pub separator: char,
    /// How fields are quoted, if not [as the format has it](Quote::usual).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quote: Option<Quote>,
    /// The header's line as it was written, if the files have one.
    pub header: Option<String>,
    /// The name of each column. Without a header that is its number, from 1.
    pub names: Vec<String>,
    /// The names in the `#Fields` line of the first sampled log that has one, if there is no header.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub directive: Vec<String>,
}

impl Dialect {
    /// The name of the column that has this `number`, if there is no header. A folder's column has
    /// a name even then.
    pub fn numbered(&self, number: &str) -> Option<&String> {
        let index = number.parse::<usize>().ok()?.checked_sub(1)?;
        self.names.get(index).filter(|_| self.header.is_none())
    }
}

/// How a field holds a separator, a line ending or a quote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Quote {
    /// It is in quotes, and its own are doubled.
    Standard,
    /// It is in quotes, and its own quotes and backslashes follow a backslash.
    Backslash,
    /// A quote is a character like any other.
    None,
}

impl Quote {
    /// That of `format`, unless a dialect says otherwise.
    pub fn usual(format: Format) -> Self {
        match format {
            Format::Csv => Self::Standard,
            _ => Self::None,
        }
    }
}

/// A separator as users write it: an ASCII character, `\t`, or a code such as `\x01`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Separator(pub u8);

impl FromStr for Separator {
    type Err = String;

    fn from_str(written: &str) -> Result<Self, String> {
        let code = |prefix, radix| u8::from_str_radix(written.strip_prefix(prefix)?, radix).ok();
        let byte = match written.as_bytes() {
            &[byte] => Some(byte),
            b"\\t" | b"tab" => Some(b'\t'),
            _ => [("\\x", 16), ("0x", 16), ("\\u", 16), ("\\0", 8)]
                .into_iter()
                .find_map(|(prefix, radix)| code(prefix, radix)),
        };
        let byte = byte.filter(|byte| byte.is_ascii() && !b"\0\r\n\"".contains(byte));
        byte.map(Self).ok_or_else(|| {
            "give one ASCII character, \\t, or a code such as \\x01. It cannot be a quote, a line \
             ending or NUL"
                .to_owned()
        })
    }
}

impl Display for Separator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            control if control.is_ascii_control() => control.escape_ascii().fmt(f),
            byte => char::from(byte).fmt(f),
        }
    }
}
