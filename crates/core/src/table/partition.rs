//! Partitions: a result that is divided into folders such as `dt=2026-12-21/`, as Hive names them.
//!
//! The first keys of such a table are its partitions'. So the start of a row's key names its folder,
//! and that name gives the start of the key back.

use std::fmt::{self, Display, Write};
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::key::{self, Timestamp};
use super::{Format, Key, KeyRequest, KeyType, Table};
use crate::formats::manifest::KEY_BYTES;

/// What stands for a null in the name of a folder.
pub const NULL_FOLDER: &str = "__HIVE_DEFAULT_PARTITION__";
/// The longest name that file systems give a folder.
const MOST_NAME_BYTES: usize = 255;
/// What a timestamp has where it does not say otherwise.
const START_OF_YEAR: &str = "0000-01-01T00:00:00Z";

/// A stretch of the calendar, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Period {
    /// Written as `2026-12-21-09`.
    Hour,
    /// Written as `2026-12-21`.
    Day,
    /// Written as `2026-12`.
    Month,
    /// Written as `2026`.
    Year,
}

/// One level of folders. The key in the same place among its table's has its column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// What its folders have before the `=`.
    pub name: String,
    /// What each folder covers, unless that is one value of the column.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period: Option<Period>,
    /// That of the column, if it has timestamps and not only dates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock: Option<Clock>,
    /// Whether the folders have the name's [marks](Self::MARKS) without escapes. Releases up to 0.8.0 escaped them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_plain_marks: bool,
}

/// What the timestamps of a column are counted by. Engines know the type of folders only if all are spelt alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Clock {
    /// No zone. A folder has `2026-12-21 09:00:00`.
    Local,
    /// UTC. A folder has `2026-12-21 09:00:00Z`.
    Utc,
}

impl Clock {
    /// A folder's value, from one that [`Table::partition_values`] gives.
    fn spell(self, value: &str) -> String {
        let (day, time) = value.split_once('T').unwrap_or((value, "00:00:00Z"));
        match self {
            Self::Local => format!("{day} {}", time.trim_end_matches('Z')),
            Self::Utc => format!("{day} {time}"),
        }
    }
}

/// A level of folders as the user asks for it: `COLUMN[:TYPE]` or `NAME=PERIOD(COLUMN)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionRequest {
    /// The folders.
    #[serde(flatten)]
    pub partition: Partition,
    /// The column that gives their values.
    pub key: KeyRequest,
}

impl Period {
    /// The nanoseconds of the period that has the instant so many `nanoseconds` after 1970 began.
    pub fn around(self, nanoseconds: i128) -> Option<Range<i128>> {
        let mut encoded = Vec::new();
        key::instant(nanoseconds, false, &mut encoded);
        key::period_around(self, &encoded)
    }

    /// The keys of the instants that share a period with the one that is `encoded`, unless that is a null.
    pub fn keys_around(self, encoded: &[u8]) -> Option<Range<Vec<u8>>> {
        let Range { start, end } = key::period_around(self, encoded)?;
        let [start, end] = [start, end].map(|nanoseconds| {
            let mut key = Vec::new();
            key::instant(nanoseconds, false, &mut key);
            key
        });
        Some(start..end)
    }

    /// How much of a timestamp tells the period.
    fn written_bytes(self) -> usize {
        match self {
            Self::Hour => "2026-12-21T09".len(),
            Self::Day => "2026-12-21".len(),
            Self::Month => "2026-12".len(),
            Self::Year => "2026".len(),
        }
    }
}

impl Partition {
    /// What Spark and Hive leave as it is in a level's name. DuckDB would keep an escape in the name of its column.
    pub const MARKS: [char; 9] = [' ', '(', ')', '+', '&', ',', '@', '$', '!'];

    /// A folder's value, from that of its `key`.
    fn spell(&self, key: &Key, mut value: String) -> String {
        let midnight = &START_OF_YEAR[Period::Day.written_bytes()..];
        match (self.period, key.key_type) {
            (Some(period), _) => {
                let rest = START_OF_YEAR.len() - period.written_bytes();
                value.truncate(value.len().saturating_sub(rest));
                value.replace('T', "-")
            }
            (None, KeyType::Timestamp) => value.trim_end_matches(midnight).to_owned(),
            (None, _) => value,
        }
    }

    /// The value of the key, from that of a folder. Any other text stays as it is.
    pub fn key_value(&self, value: &str) -> String {
        if !value.is_ascii() || self.period.map(Period::written_bytes) != Some(value.len()) {
            return value.to_owned();
        }
        let mut whole = [value, &START_OF_YEAR[value.len()..]].concat();
        let time = Period::Day.written_bytes();
        whole.replace_range(time..=time, "T");
        match Timestamp::parse(whole.as_bytes()) {
            Some(_) => whole,
            None => value.to_owned(),
        }
    }

    /// Whether `value` is a short name of the period whose `key` is `encoded`, as `20260105`, `05` and `5` are of the day
    /// `2026-01-05`.
    pub fn has_short_name(&self, key: &Key, encoded: &[u8], value: &str) -> bool {
        let Some(Some(own)) = key::decode(std::slice::from_ref(key), encoded).pop() else {
            return false;
        };
        let own = self.spell(key, own);
        let last = own.rsplit('-').next().unwrap_or_default();
        [
            &own.replace('-', ""),
            last,
            last.strip_prefix('0').unwrap_or(last),
        ]
        .contains(&value)
    }

    /// What the names of its folders start with.
    pub fn prefix(&self) -> String {
        let name = escape(
            &self.name,
            if self.has_plain_marks {
                &Self::MARKS
            } else {
                &[]
            },
        );
        // Readers skip a folder that starts so.
        match name.as_bytes() {
            [first @ (b'_' | b'.'), ..] => format!("%{first:02X}{}=", &name[1..]),
            _ => name + "=",
        }
    }
}

impl Table {
    /// The keys that order the rows within a partition.
    pub fn sort_keys(&self) -> &[Key] {
        self.keys.get(self.partitions.len()..).unwrap_or_default()
    }

    /// Whether a row's `encoded` key has a null in a column that the user has named to tell duplicates by. Duplicates
    /// share their partition too, but one of nulls says nothing about them.
    pub fn lacks_identity(&self, mut encoded: &[u8]) -> bool {
        self.identifying_keys().iter().enumerate().any(|(at, own)| {
            let column;
            (column, encoded) = encoded.split_at(key::first_column_bytes(own, encoded));
            (at >= self.partitions.len() || self.identifying_levels.contains(&at))
                && key::has_null(std::slice::from_ref(own), column)
        })
    }

    /// Whether the result's files may leave out columns that their folders have.
    pub fn trims_files(&self) -> bool {
        let is_of_column = |it: &Partition| it.period.is_none();
        self.output == Format::Parquet
            && !self.keeps_partition_columns
            && self.partitions.iter().any(is_of_column)
    }

    /// The start of a row's `encoded` key that tells its partition.
    #[inline]
    pub fn partition_key<'a>(&self, encoded: &'a [u8]) -> &'a [u8] {
        self.leading(self.partitions.len(), encoded)
    }

    /// The value of each partition in a row's `encoded` key, or nothing for a null.
    pub fn partition_values(&self, encoded: &[u8]) -> Vec<Option<String>> {
        let values = key::decode(&self.keys, self.partition_key(encoded));
        let levels = self.partitions.iter().zip(&self.keys).zip(values);
        Vec::from_iter(levels.map(|((level, key), value)| Some(level.spell(key, value?))))
    }

    /// The folder of the row whose key is `encoded`, with its last slash, or why it can have none.
    pub fn folder(&self, encoded: &[u8]) -> Result<String, String> {
        let levels = self.partitions.iter().zip(self.partition_values(encoded));
        let folder = String::from_iter(levels.map(|(level, value)| {
            let value = value.map(|it| level.clock.map(|clock| clock.spell(&it)).unwrap_or(it));
            level.prefix() + &value.map_or(NULL_FOLDER.to_owned(), |it| escape_value(&it)) + "/"
        }));
        let key = self.partition_key(encoded);
        let fault = if key.len() > KEY_BYTES
            || folder.split('/').any(|it| it.len() > MOST_NAME_BYTES)
        {
            "its values are too long"
        } else if self.key_of_folder(&folder).as_deref() != Some(key) {
            "a value would not be read back, since it is not UTF-8, is Hive's word for a null, or \
             lies outside the years 0 to 9999"
        } else {
            return Ok(folder);
        };
        Err(format!(
            "some rows cannot be given the folder {folder:.120}: {fault}. Leave them out with \
             --where, or give --partition-by another column"
        ))
    }

    /// What the keys start with in the file of the result that is at `path`, or in that folder.
    pub fn key_of_folder(&self, path: &str) -> Option<Vec<u8>> {
        let mut names = path.rsplit('/').skip(1);
        let value = |level: &Partition| {
            let value = unescape(names.next()?.strip_prefix(&level.prefix())?)?;
            Some((value != NULL_FOLDER).then(|| level.key_value(&value)))
        };
        let values: Option<Vec<_>> = self.partitions.iter().rev().map(value).collect();
        let values = Vec::from_iter(values.as_ref()?.iter().rev().map(Option::as_deref));
        key::encode(&self.keys, &values).ok()
    }

    /// The option that has asked for its key at `index`.
    pub fn option_of(&self, index: usize) -> &'static str {
        match self.asked_partitions().nth(index) {
            Some(_) => "--partition-by",
            None => "--by",
        }
    }

    /// That option as a shell takes it, with all its keys, but with `key_type` for this one.
    pub fn option_with(&self, index: usize, key_type: KeyType) -> String {
        let (option, mut levels) = (self.option_of(index), self.asked_partitions());
        let words = self.keys.iter().enumerate().filter_map(|(at, key)| {
            let key_type = if at == index { key_type } else { key.key_type };
            let word = match levels.next() {
                Some(Partition {
                    name,
                    period: Some(period),
                    ..
                }) if key_type == KeyType::Timestamp => {
                    format!("{name}={period}({})", key.name)
                }
                _ => Key {
                    key_type,
                    ..key.clone()
                }
                .to_string(),
            };
            (self.option_of(at) == option).then_some(word)
        });
        let list = Vec::from_iter(words).join(",");
        match list
            .chars()
            .all(|it| it.is_alphanumeric() || "_-.,:".contains(it))
        {
            true => format!("{option} {list}"),
            false => format!("{option} '{}'", list.replace('\'', r"'\''")),
        }
    }

    /// Its partitions, even while its sample is being read.
    pub fn asked_partitions(&self) -> impl Iterator<Item = &Partition> {
        self.partitions.iter().chain(&self.unsettled_partitions)
    }

    /// Its partitions, as a user would ask for them.
    pub fn partition_requests(&self) -> impl Iterator<Item = PartitionRequest> {
        let levels = self.partitions.iter().cloned().zip(&self.keys);
        levels.map(|(partition, key)| PartitionRequest {
            partition,
            key: key.into(),
        })
    }
}

/// `text` with no ASCII that means anything to a path, a pattern or a URL. The rest stays as it is, as
/// Hive and Spark leave it.
fn escape(text: &str, spared: &[char]) -> String {
    let is_plain = |it: char| !it.is_ascii() || it.is_ascii_alphanumeric() || "-_.".contains(it);
    let mut escaped = String::new();
    for next in text.chars() {
        match is_plain(next) || spared.contains(&next) {
            true => escaped.push(next),
            false => write!(escaped, "%{:02X}", next as u8).expect("a string takes any text"),
        }
    }
    escaped
}

/// DuckDB takes the word `NULL` for a null, unless it has an escape.
fn escape_value(value: &str) -> String {
    match value.eq_ignore_ascii_case("null") {
        true => format!("%{:02X}{}", value.as_bytes()[0], &value[1..]),
        false => escape(value, &[]),
    }
}

fn unescape(escaped: &str) -> Option<String> {
    let text = percent_encoding::percent_decode_str(escaped).decode_utf8();
    text.ok().map(String::from)
}

impl FromStr for PartitionRequest {
    type Err = String;

    fn from_str(written: &str) -> Result<Self, String> {
        let call = (written.trim().strip_suffix(')')).and_then(|it| it.split_once('('));
        let named = call.and_then(|(start, column)| Some((start.split_once('=')?, column.trim())));
        let (name, period, key) = match named {
            Some(((name, period), column)) if !name.trim().is_empty() && !column.is_empty() => {
                let key = KeyRequest {
                    name: column.to_owned(),
                    key_type: Some(KeyType::Timestamp),
                    descending: false,
                };
                (name.trim().to_owned(), Some(period.parse()?), key)
            }
            None if call.is_none_or(|(start, _)| start.parse::<Period>().is_err()) => {
                let key: KeyRequest = written.parse()?;
                (key.name.clone(), None, key)
            }
            _ => return Err("a period needs a name and a column, as in dt=day(ts)".to_owned()),
        };
        let partition = Partition {
            name,
            period,
            clock: None,
            has_plain_marks: false,
        };
        Ok(Self { partition, key })
    }
}

impl Display for PartitionRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.partition.period {
            Some(period) => write!(f, "{}={period}({})", self.partition.name, self.key.name),
            None => self.key.fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder(asked: &str, value: Option<&str>) -> Result<String, String> {
        let PartitionRequest { partition, key } = asked.parse().unwrap();
        let table = Table::new(Format::Csv).with(|it| {
            it.partitions = vec![partition.clone()];
            it.keys = vec![Key {
                name: key.name,
                key_type: key.key_type.unwrap(),
                descending: key.descending,
            }];
        });
        let encoded = key::encode(&table.keys, &[value]).unwrap();
        let period = partition.period.and_then(|it| it.keys_around(&encoded));
        assert!(period.as_ref().is_none_or(|it| it.contains(&encoded)));
        table.folder(&period.map_or(encoded, |it| it.start))
    }

    #[test]
    fn a_value_gives_one_folder_inside_the_result() {
        for (asked, value, expected) in [
            ("k:text", "../a b", "k=..%2Fa%20b/"),
            ("k:text", "São=100%\\\0", "k=São%3D100%25%5C%00/"),
            ("k:text:desc", "", "k=/"),
            ("k:text", "NULL", "k=%4EULL/"),
            ("_a/b:number", "-1.50e3", "%5Fa%2Fb=-1500/"),
            ("t:timestamp", "2026-12-21", "t=2026-12-21/"),
            (
                "t:timestamp",
                "2026-1-2 3:04",
                "t=2026-01-02T03%3A04%3A00Z/",
            ),
            ("d=day(t)", "2026-12-21T00:30+01:00", "d=2026-12-20/"),
            ("h=hour(t)", "1969-12-31T23:59:59.5", "h=1969-12-31-23/"),
            ("m=month(t)", "2024-12-31T23:59", "m=2024-12/"),
            ("y=year(t)", "2024-12-31T23:59", "y=2024/"),
        ] {
            assert_eq!(folder(asked, Some(value)).unwrap(), expected);
            assert!(folder(asked, None).unwrap().contains(NULL_FOLDER));
        }
    }

    #[test]
    fn a_value_that_no_folder_gives_back_is_refused() {
        for value in [NULL_FOLDER, &"x".repeat(254), &"/".repeat(85)] {
            let error = folder("k:text", Some(value)).unwrap_err();
            assert!(error.contains("cannot be given the folder"), "{error}");
        }
    }

    #[test]
    fn a_request_is_written_as_it_is_read() {
        for written in ["dt", "n:number:desc", "dt=day(a.ts)", "price (EUR)"] {
            let request: PartitionRequest = written.parse().unwrap();
            assert_eq!(request.to_string(), written);
        }
        for written in ["", "day(ts)", "dt=week(ts)", "=day(ts)", "dt=day()"] {
            assert!(written.parse::<PartitionRequest>().is_err(), "{written}");
        }
    }
}
