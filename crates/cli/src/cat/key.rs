//! Reading a key that the user has typed.

use serde::Deserialize;
use skysort_engine::dataset::Dataset;
use skysort_engine::result::{Calendar, Column, Key, Table, key, key_columns};
use skysort_engine::spec::{Format, KeyType};

use super::times;

/// What the user gives for one column of a key.
#[derive(Deserialize)]
#[serde(untagged)]
enum Value {
    Null,
    Text(String),
    Bytes(Vec<u8>),
}

/// What a key is given for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// To find the rows that have it. A result of text still has its words for nulls, and those find the nulls.
    Match,
    /// To end a range. There such a word has its own place, and not that of the nulls.
    End,
}

/// The bytes that the keys of the result start with, if they are the one that is `written`.
pub fn encode(dataset: &Dataset, purpose: Purpose, written: &str) -> Result<Vec<u8>, String> {
    let values = match dataset.form.table() {
        Some(_) => split(written)?,
        None => vec![Some(written.to_owned())],
    };
    let values = values
        .into_iter()
        .map(|it| it.map_or(Value::Null, Value::Text));
    of_values(dataset, purpose, &Vec::from_iter(values))
}

/// The same, for a key whose values are a JSON `list`.
pub fn encode_json(dataset: &Dataset, purpose: Purpose, list: &str) -> Result<Vec<u8>, String> {
    let values: Vec<Value> = serde_json::from_str(list)
        .map_err(|_| format!("{list} is not a JSON list of strings, nulls and lists of bytes"))?;
    of_values(dataset, purpose, &values)
}

fn of_values(dataset: &Dataset, purpose: Purpose, values: &[Value]) -> Result<Vec<u8>, String> {
    let start = match (dataset.form.table(), values) {
        (_, []) => return Err("a key needs at least one value".to_owned()),
        (Some(table), _) => return of_table(dataset, purpose, table, values),
        (None, [Value::Text(digits)]) if digits.starts_with("0x") => hexadecimal(digits)?,
        (None, [Value::Text(text)]) => text.clone().into(),
        (None, [Value::Bytes(bytes)]) => bytes.clone(),
        (None, _) => {
            return Err("a key of fixed-width records is one value, and not null".to_owned());
        }
    };
    let (given, key_size) = (start.len(), dataset.form.layout().key_size());
    if given > key_size {
        return Err(format!(
            "a key of {given} bytes is longer than this result's keys, which have {key_size} bytes"
        ));
    }
    Ok(start)
}

fn of_table(
    dataset: &Dataset,
    purpose: Purpose,
    table: &Table,
    values: &[Value],
) -> Result<Vec<u8>, String> {
    if table.keys.is_empty() {
        return Err("the table has no sort order by plain columns, so it has no keys; `skysort compact --by` gives it one".to_owned());
    }
    if values.len() > table.keys.len() {
        let (count, keys) = (values.len(), Key::list(&table.keys));
        return Err(format!(
            "{count} values are too many for the key {keys}; put a value that has a comma in double quotes"
        ));
    }
    let columns = key_columns(table, dataset.profile.as_ref()).map_err(|it| it.to_string())?;
    let is_null = |key: &Key, text: &[u8]| match table.output {
        Format::Parquet => false,
        _ if purpose == Purpose::End => false,
        Format::Csv | Format::Tsv if text.is_empty() && key.key_type != KeyType::Text => true,
        _ => table.edits.is_null(text),
    };
    let mut encoded = Vec::new();
    for (at, (key, value)) in table.keys.iter().zip(values).enumerate() {
        let column = columns
            .iter()
            .chain(&dataset.columns)
            .find(|it| it.name == key.name);
        let is_binary = column.is_some_and(Column::is_binary) && key.key_type == KeyType::Text;
        let written = match (value, table.partitions.get(at)) {
            (Value::Null, _) => None,
            (Value::Bytes(bytes), _) => Some(bytes.clone()),
            (Value::Text(digits), _) if is_binary => Some(hexadecimal(digits)?),
            (Value::Text(text), Some(partition)) => Some(partition.key_value(text).into()),
            (Value::Text(text), None) => Some(text.clone().into()),
        };
        match written.filter(|it| !is_null(key, it)) {
            None => key::null(&mut encoded),
            Some(written) => {
                let column_type = column.map_or("", |it| &it.column_type);
                let calendar = Calendar::of_key(table, dataset.profile.as_ref(), key);
                let mut own = Vec::new();
                append(key, (column_type, calendar), &written, &mut own)?;
                // Rows are sorted by the start of their period, so any time in that stands for it.
                let period = table.partitions.get(at).and_then(|it| it.period);
                let keys = period.and_then(|it| it.keys_around(&own));
                encoded.extend(keys.map_or(own, |it| it.start));
            }
        }
    }
    Ok(encoded)
}

/// Appends the value that is `written`, as a column of this `column_type` has it for `key`.
fn append(
    key: &Key,
    (column_type, calendar): (&str, Calendar),
    written: &[u8],
    out: &mut Vec<u8>,
) -> Result<(), String> {
    let (name, text) = (&key.name, String::from_utf8_lossy(written));
    let legacy = key::Timestamp::parse(written).filter(|_| calendar != Calendar::Gregorian);
    let instant = far_instant(&text).or(legacy.map(|it| it.nanoseconds));
    if let Some(nanoseconds) = instant.filter(|_| key.key_type == KeyType::Timestamp) {
        key::instant(calendar.stored(nanoseconds)?, key.descending, out);
        return Ok(());
    }
    let truth = text.to_ascii_lowercase().parse::<bool>();
    let stored = match (column_type, key.key_type, truth) {
        ("Boolean", KeyType::Number, Ok(truth)) => Some(u8::from(truth).to_string()),
        ("Boolean", KeyType::Text, Ok(truth)) => Some(truth.to_string()),
        ("Boolean", KeyType::Text, Err(_)) => {
            return Err(format!("{text:?} is not true or false, as {name} is"));
        }
        _ => shortest(column_type, &text).or_else(|| times::count(column_type, &text)),
    };
    match key::value(key, stored.as_ref().map_or(written, String::as_bytes), out) {
        true => Ok(()),
        false => Err(format!(
            "{text:?} is not {}, as {name} is",
            key.key_type.form()
        )),
    }
}

/// The decimal that a float of this `column_type` is sorted as, if `written` spells that float.
fn shortest(column_type: &str, written: &str) -> Option<String> {
    let single = |it: f32| (it.into(), format!("{it:e}"));
    let (value, shortest) = match column_type {
        "Float64" => (written.trim().parse().ok()).map(|it: f64| (it, format!("{it:e}"))),
        "Float32" => written.trim().parse().ok().map(single),
        "Float16" => (written.trim().parse().ok()).map(|it: half::f16| single(it.into())),
        _ => None,
    }?;
    key::is_rounding_of(value, written.as_bytes()).then_some(shortest)
}

/// The instant that is `written` with a year before 0 or after 9999, as Parquet's can be printed.
fn far_instant(written: &str) -> Option<i128> {
    /// The calendar repeats after 400 years.
    const CYCLE_NANOS: i128 = 146_097 * 86_400_000_000_000;
    let (year, rest) = written.split_at(written.get(1..)?.find('-')? + 1);
    let year = (year.parse::<i32>().ok()).filter(|year| !(0..10_000).contains(year))?;
    let near = format!("{}{rest}", 2000 + year.rem_euclid(400));
    let cycles = i128::from(year.div_euclid(400)) - 2000 / 400;
    Some(key::Timestamp::parse(near.as_bytes())?.nanoseconds + cycles * CYCLE_NANOS)
}

/// The values between commas, quoted as in CSV. One that is empty and has no quotes is null.
fn split(written: &str) -> Result<Vec<Option<String>>, String> {
    let mut is_quoted = false;
    let fields = written.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let value = |field: &str| match field.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => Ok(Some(quoted.replace("\"\"", "\""))),
        None if field.contains('"') => Err(format!(
            "put {field} in double quotes, and write each of its own twice"
        )),
        None => Ok((!field.is_empty()).then(|| field.to_owned())),
    };
    fields.map(value).collect()
}

/// A leading `0x` is ignored, and so are hyphens, as in a UUID.
fn hexadecimal(digits: &str) -> Result<Vec<u8>, String> {
    hex::decode(digits.strip_prefix("0x").unwrap_or(digits).replace('-', ""))
        .map_err(|_| format!("{digits:?} is not pairs of hexadecimal digits"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_single_is_found_by_its_spellings_and_by_no_other_number() {
        for written in ["1048576.25", "1048576.2", "1048576.3"] {
            let found = shortest("Float32", written).unwrap_or(written.to_owned());
            assert_eq!(found.parse(), Ok(1048576.3));
        }
        assert_eq!(shortest("Float32", "0.10000000149011612").unwrap(), "1e-1");
        assert_eq!(shortest("Float32", "16777217"), None);
    }

    #[test]
    fn an_instant_of_any_year_is_found_as_it_is_printed() {
        let keys = [Key {
            name: "t".to_owned(),
            key_type: KeyType::Timestamp,
            descending: true,
        }];
        // DuckDB's infinities are the first two.
        for micros in [-i64::MAX, i64::MAX, -63_000_000_000_000_000, 0] {
            let mut encoded = Vec::new();
            key::instant(i128::from(micros) * 1000, true, &mut encoded);
            let printed = key::decode(&keys, &encoded).remove(0).unwrap();
            let mut found = Vec::new();
            append(&keys[0], Default::default(), printed.as_bytes(), &mut found).unwrap();
            assert_eq!(found, encoded);
        }
    }

    #[test]
    fn a_half_is_found_by_its_spellings_and_by_no_other_number() {
        for written in ["0.1", "0.099975586", "0.0999755859375"] {
            assert_eq!(shortest("Float16", written).unwrap(), "9.9975586e-2");
        }
        assert_eq!(shortest("Float16", "2049"), None);
        assert_eq!(shortest("Float16", "70000"), None);
    }

    #[test]
    fn quotes_keep_commas_and_tell_empty_text_from_null() {
        let values = [Some("a,\"b"), None, Some(""), Some("c")];
        assert_eq!(
            split(r#""a,""b",,"",c"#),
            Ok(values.map(|it| it.map(str::to_owned)).into())
        );
        assert_eq!(split(""), Ok(vec![None]));
        assert!(split("a\"b,c").is_err());
    }
}
