//! How users write formats, compressions and keys, and how they are shown them.

use std::fmt::{self, Display};
use std::str::FromStr;

use super::{Compression, Format, Key, KeyRequest, KeyType, Period, Quote, Splice, Table};

/// Makes each variant of an enum show as its word, and parse from that or an alias, in any case.
macro_rules! words {
    ($type:ident, $what:literal: $($variant:ident = $word:literal $(| $alias:literal)*),+) => {
        impl Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(match self {
                    $(Self::$variant => $word,)+
                })
            }
        }

        impl FromStr for $type {
            type Err = String;

            fn from_str(written: &str) -> Result<Self, String> {
                match written.trim().to_ascii_lowercase().as_str() {
                    $($word $(| $alias)* => Ok(Self::$variant),)+
                    _ => {
                        let words = [$($word),+].join(", ");
                        Err(format!("{written:?} is not {}: use one of {words}", $what))
                    }
                }
            }
        }
    };
}

words!(Format, "a format":
    Csv = "csv", Tsv = "tsv", Jsonl = "jsonl" | "json" | "ndjson", Parquet = "parquet", Lines = "lines");
words!(Compression, "a compression": None = "none", Gzip = "gzip" | "gz", Zstd = "zstd" | "zst");
words!(Quote, "a way to quote": Standard = "standard", Backslash = "backslash", None = "none");
words!(Period, "a period": Hour = "hour", Day = "day", Month = "month", Year = "year");
words!(KeyType, "a key's type": Text = "text", Number = "number", Timestamp = "timestamp");

impl KeyType {
    /// What a value of this type is, for a message that says that something is not.
    pub fn form(self) -> &'static str {
        match self {
            Self::Text => "text",
            Self::Number => "a number like -12.5 or 1e6",
            Self::Timestamp => "a timestamp like 2026-12-21 or 2026-12-21T09:30:00Z",
        }
    }
}

/// `NAME[:text|number|timestamp][:asc|desc]`. A name that has a colon needs its type.
impl FromStr for KeyRequest {
    type Err = String;

    fn from_str(written: &str) -> Result<Self, String> {
        let mut name = written;
        let (mut key_type, mut descending) = (None, None);
        while let Some((rest, word)) = name.rsplit_once(':') {
            match word.trim().to_ascii_lowercase().as_str() {
                word @ ("asc" | "desc") if descending.is_none() => {
                    descending = Some(word == "desc");
                }
                word if key_type.is_none() && word.parse::<KeyType>().is_ok() => {
                    key_type = word.parse().ok();
                }
                _ => break,
            }
            name = rest;
        }
        let name = name.trim();
        if name.is_empty() || name.contains(':') && key_type.is_none() {
            return Err(format!(
                "{written:?} is not a key: write NAME[:text|number|timestamp][:asc|desc], \
                 with the type if the name has a colon"
            ));
        }
        Ok(Self {
            name: name.to_owned(),
            key_type,
            descending: descending.unwrap_or(false),
        })
    }
}

impl Display for KeyRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)?;
        if let Some(key_type) = self.key_type {
            write!(f, ":{key_type}")?;
        }
        f.write_str(if self.descending { ":desc" } else { "" })
    }
}

impl From<&Key> for KeyRequest {
    fn from(key: &Key) -> Self {
        Self {
            name: key.name.clone(),
            key_type: Some(key.key_type),
            descending: key.descending,
        }
    }
}

/// As a user would ask for it.
impl Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        KeyRequest::from(self).fmt(f)
    }
}

impl Key {
    /// The `keys` as a user would ask for them, like `user_id:number,ts:timestamp:desc`.
    pub fn list(keys: &[Self]) -> String {
        let written: Vec<String> = keys.iter().map(Self::to_string).collect();
        written.join(",")
    }
}

impl Table {
    /// Whether users are shown the key with this `name`. The [level](Splice::LEVEL) of places is none of theirs.
    pub fn shows(&self, name: &str) -> bool {
        name != Splice::LEVEL || !self.target.as_ref().is_some_and(|it| it.has_places())
    }
}

/// Like `csv by user_id:number,ts:timestamp:desc, to zstd parquet`.
impl Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.format)?;
        match self.dialect.as_ref().and_then(|dialect| dialect.quote) {
            Some(Quote::None) => f.write_str(" with no quotes")?,
            Some(quote) => write!(f, " with {quote} quotes")?,
            None => {}
        }
        if !self.sort_keys().is_empty() {
            write!(f, " by {}", Key::list(self.sort_keys()))?;
        }
        let shown = self
            .partition_requests()
            .filter(|it| self.shows(&it.key.name));
        let partitions = Vec::from_iter(shown.map(|it| it.to_string()));
        if !partitions.is_empty() {
            write!(f, ", partitioned by {}", partitions.join(","))?;
        }
        if !self.folders.is_empty() {
            let names: Vec<&str> = self.folders.iter().map(|it| it.name.as_str()).collect();
            write!(f, ", with {} from folders", names.join(" and "))?;
        }
        match self.compression {
            Compression::None if self.output == self.format => Ok(()),
            Compression::None => write!(f, ", to {}", self.output),
            compression => write!(f, ", to {compression} {}", self.output),
        }?;
        let mut types = self.types.iter();
        types.try_for_each(|given| write!(f, ", {given}"))?;
        let edits = &self.edits;
        let identifying = self
            .identifying_keys()
            .iter()
            .skip(self.partitions.len())
            .filter(|_| self.unique_keys.is_some());
        let lists = [
            ("--select", &edits.select[..]),
            ("--drop", &edits.drop),
            ("--where", edits.condition.as_slice()),
            ("--null", &edits.nulls),
            (
                "--unique-by",
                &Vec::from_iter(identifying.map(|it| it.name.clone())),
            ),
        ];
        for (option, values) in lists.iter().filter(|(_, values)| !values.is_empty()) {
            write!(f, ", {option} {}", values.join(","))?;
        }
        let switches = [
            ("--max-bad-rows", edits.sets_aside),
            ("--allow-cut-files", edits.allows_cut_files),
            ("--join-spellings", edits.joins_spellings),
        ];
        let mut set = switches.iter().filter(|(_, is_set)| *is_set);
        set.try_for_each(|(option, _)| write!(f, ", {option}"))
    }
}
