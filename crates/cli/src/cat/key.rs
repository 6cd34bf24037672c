//! Reading a key that the user has typed.

use skysort_engine::result::{Column, Key, Manifest, key};
use skysort_engine::spec::KeyType;

/// The bytes that the keys of the result start with, if they are the one that is `written`.
pub fn encode(manifest: &Manifest, written: &str) -> Result<Vec<u8>, String> {
    match manifest.form.table() {
        Some(_) => of_values(manifest, &split(written)?),
        None => of_values(manifest, &[Some(written.to_owned())]),
    }
}

/// The same, for a key whose values are a JSON `list`.
pub fn encode_json(manifest: &Manifest, list: &str) -> Result<Vec<u8>, String> {
    let values: Vec<Option<String>> = serde_json::from_str(list)
        .map_err(|_| format!("{list} is not a JSON list of strings and nulls"))?;
    of_values(manifest, &values)
}

fn of_values(manifest: &Manifest, values: &[Option<String>]) -> Result<Vec<u8>, String> {
    match (manifest.form.table(), values) {
        (_, []) => Err("a key needs at least one value".to_owned()),
        (Some(table), _) => {
            // Up to 0.3.0 the manifest's own list calls an enum binary.
            let profile = manifest.profile.as_ref();
            let schema = profile.and_then(|it| skysort_engine::result::columns(table, it).ok());
            let mut values = values.to_vec();
            for (value, partition) in values.iter_mut().zip(&table.partitions) {
                *value = value.as_deref().map(|it| partition.key_value(it));
            }
            of_table(
                &table.keys,
                schema.as_ref().unwrap_or(&manifest.schema),
                &values,
            )
        }
        (None, [Some(start)]) => of_records(manifest.form.layout().key_size(), start),
        (None, _) => Err("a key of fixed-width records is one value, and not null".to_owned()),
    }
}

fn of_records(key_size: usize, written: &str) -> Result<Vec<u8>, String> {
    let start = match written.strip_prefix("0x") {
        Some(_) => hexadecimal(written)?,
        None => written.into(),
    };
    if start.len() > key_size {
        return Err(format!(
            "{written:?} is longer than this result's keys, which have {key_size} bytes"
        ));
    }
    Ok(start)
}

fn of_table(keys: &[Key], schema: &[Column], values: &[Option<String>]) -> Result<Vec<u8>, String> {
    if values.len() > keys.len() {
        let (count, keys) = (values.len(), Key::list(keys));
        return Err(format!(
            "{count} values are too many for the key {keys}; put a value that has a comma in double quotes"
        ));
    }
    let mut encoded = Vec::new();
    for (key, value) in keys.iter().zip(values) {
        let column = schema.iter().find(|column| column.name == key.name);
        let column_type = column.map_or("", |column| &column.column_type);
        let time = value
            .as_deref()
            .filter(|_| key.key_type == KeyType::Timestamp);
        if let Some(nanoseconds) = time.and_then(far_instant) {
            key::instant(nanoseconds, key.descending, &mut encoded);
            continue;
        }
        let shortest = (value.as_deref()).and_then(|it| shortest(column_type, it));
        let value = match (column_type, value.as_deref()) {
            (_, Some(digits))
                if column.is_some_and(Column::is_binary) && key.key_type == KeyType::Text =>
            {
                key::text(&hexadecimal(digits)?, key.descending, &mut encoded);
                continue;
            }
            ("Boolean", Some("false")) if key.key_type == KeyType::Number => Some("0"),
            ("Boolean", Some("true")) if key.key_type == KeyType::Number => Some("1"),
            (_, value) => shortest.as_deref().or(value),
        };
        encoded.extend(key::encode(std::slice::from_ref(key), &[value])?);
    }
    Ok(encoded)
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
            assert_eq!(of_table(&keys, &[], &[Some(printed)]), Ok(encoded));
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
