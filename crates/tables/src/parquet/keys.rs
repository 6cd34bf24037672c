//! The keys of Parquet rows.

use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::file::metadata::SortingColumn;
use parquet::schema::types::Type;
use skysort_core::table::{Column, ColumnType, Key, KeyType, Pin, Table, key};
use skysort_core::word;

use super::by_id;
use super::datum::{Entry, Leaf, leading_number, number};
use super::fault::{Fault, Result};
use super::field_ids::field_id;
use super::meaning::{DAY_NANOS, Meaning, describe, int96_nanos, logical, sign_extended};
use super::schema::{Schema, physical, repetition};
use super::target::json_ids;
use crate::transform::{Condition, Kind};
use crate::types::value::{boolean_as_text, is_null_word};

/// Far more than the 76 digits that any engine has.
const MAX_DECIMAL_BYTES: usize = 128;

/// A key, and where one file has it.
pub(super) struct KeyColumn {
    pub key: Key,
    /// The option that has asked for it.
    option: &'static str,
    /// Which leaf it is. A file that has none has only nulls.
    pub index: Option<usize>,
    leaf: Leaf,
    meaning: Meaning,
    /// Whether a narrower float is sorted as the double that it equals, and not by its shortest digits.
    is_double: bool,
    /// Why the file's column cannot be this key, unless it has only nulls.
    misfit: Option<String>,
}

/// The type of key that a column is, unless it has no values or they have no order.
pub(super) fn natural_type(meaning: Meaning) -> Option<KeyType> {
    match meaning {
        Meaning::Null | Meaning::Unordered => None,
        Meaning::Bytes => Some(KeyType::Text),
        Meaning::Date | Meaning::Timestamp { .. } | Meaning::Int96 => Some(KeyType::Timestamp),
        Meaning::Unsigned
        | Meaning::Signed { .. }
        | Meaning::Decimal { .. }
        | Meaning::Float { .. } => Some(KeyType::Number),
    }
}

/// The leading keys of `table` by which Parquet's own order of `schema`'s columns is the result's order.
pub(super) fn sorting_columns(table: &Table, schema: &Schema) -> Option<Vec<SortingColumn>> {
    let columns = table.sort_keys().iter().map_while(|key| {
        let found = schema.find(table.path(&key.name))?;
        // The format leaves the order of NaN and of INT96 undefined.
        let is_defined = !matches!(
            Meaning::of(found.field),
            Meaning::Float { .. } | Meaning::Int96
        );
        // A string of JSON is sorted without the quotes that it is stored with.
        let is_json = field_id(found.field).is_some_and(|id| json_ids(schema).contains(&id));
        (has_own_order(found.field, key.key_type) && is_defined && !is_json).then_some(
            SortingColumn {
                column_idx: found.leaf as i32,
                descending: key.descending,
                nulls_first: false,
            },
        )
    });
    Some(columns.collect::<Vec<_>>()).filter(|columns| !columns.is_empty())
}

/// The size of the floats that `schema` has at `path`, if it has any.
fn float_bytes(schema: &Schema, path: &[String]) -> Option<usize> {
    match Meaning::of(schema.find(path)?.field) {
        Meaning::Float { bytes } => Some(bytes),
        _ => None,
    }
}

fn is_compared_as_double(table: &Table, name: &String) -> bool {
    table.pin(name).is_some_and(Pin::widens_floats)
}

/// Refuses a file with this `hollow` schema if it has strings for a key of `table` that was guessed to be of another type.
pub(super) fn check_unsampled_strings(table: &Table, hollow: &Schema) -> Result<()> {
    let keys = table.keys.iter().enumerate();
    for (index, Key { name, key_type, .. }) in keys.filter(|it| table.is_guessed(&it.1.name)) {
        let has_strings = (hollow.find(table.path(name)))
            .is_some_and(|it| Meaning::of(it.field) == Meaning::Bytes);
        if *key_type != KeyType::Text && has_strings {
            return Err(Fault::Refused(format!(
                "`{name}` has strings here, but it was sorted as a {key_type}, since no sampled Parquet file has a value \
                 there. Pass {}, or {} to read the strings so",
                table.option_with(index, KeyType::Text),
                table.option_with(index, *key_type)
            )));
        }
    }
    Ok(())
}

/// Refuses a file with this `own` schema if its columns would not read back from the `result` as they were
/// sorted and compared.
pub(super) fn check_widened(table: &Table, own: &Schema, result: &Schema) -> Result<()> {
    let mut condition = Condition::of(table).map_err(Fault::Refused)?;
    for (name, _) in condition.iter_mut().flat_map(Condition::columns) {
        let sizes = [own, result].map(|it| float_bytes(it, table.path(name)));
        if matches!(sizes, [Some(..8), Some(8)]) && !is_compared_as_double(table, name) {
            return Err(Fault::Refused(Column::compared_as_floats(name)));
        }
    }
    for (own_key, wide) in KeyColumn::all(table, own)
        .iter()
        .zip(KeyColumn::all(table, result))
    {
        let (Some(index), name) = (own_key.index, &own_key.key.name) else {
            continue;
        };
        let becomes_double = own_key.is_single() && !wide.is_single();
        if becomes_double && !own_key.is_double {
            return Err(Fault::Refused(format!(
                "the key `{name}` was sorted as floats, and other files make doubles of it. Pass \
                 --to parquet --type {value}",
                value = word!("{name}=double")
            )));
        }
        let spelt = own.descriptor.column(index);
        let is_kept = result.find(spelt.path().parts()).map(|it| it.leaf) == wide.index;
        if own_key.misfit.is_none() && !is_kept {
            return Err(Fault::Refused(format!(
                "it has the key `{name}` as `{}`, and other files have both. Rename one",
                spelt.path().string()
            )));
        }
    }
    Ok(())
}

impl KeyColumn {
    pub fn all(table: &Table, schema: &Schema) -> Vec<Self> {
        let keys = table.keys.iter().map(|key| {
            // A result is read back without its pins.
            let is_told = table.given_type(&key.name) == Some(ColumnType::Double);
            Self {
                is_double: is_told || table.pin(&key.name).is_some_and(Pin::widens_floats),
                ..Self::new(table, key, schema)
            }
        });
        keys.collect()
    }

    /// The column of the condition of `table` that `key` names.
    pub fn compared(table: &Table, key: &Key, schema: &Schema) -> Self {
        Self {
            is_double: is_compared_as_double(table, &key.name),
            ..Self::new(table, key, schema)
        }
    }

    /// The column that `schema` has for this `key` of `table`.
    pub fn new(table: &Table, key: &Key, schema: &Schema) -> Self {
        let place = table.keys.iter().position(|it| it == key);
        let option = table.option_of(place.unwrap_or(table.keys.len()));
        let absent = Self {
            key: key.clone(),
            option,
            index: None,
            leaf: Leaf::TOP_LEVEL,
            meaning: Meaning::Null,
            is_double: false,
            misfit: None,
        };
        let Some(found) = by_id::find(table, schema, table.path(&key.name)) else {
            return absent;
        };
        let (name, field, meaning) = (&key.name, found.field, Meaning::of(found.field));
        let why = match natural_type(meaning) {
            _ if meaning == Meaning::Unordered || repetition(field) == Repetition::REPEATED => {
                Some(format!("which has no order. Give {option} another column"))
            }
            Some(natural) if !has_own_order(field, key.key_type) && !can_be_parsed(field) => {
                Some(format!(
                    "so it sorts as `{natural}` and not as `{}`. Pass {option} {value}, or if the \
                 files differ, sort the two kinds separately",
                    key.key_type,
                    value = word!("{name}:{natural}")
                ))
            }
            _ => None,
        };
        Self {
            index: Some(found.leaf),
            leaf: Leaf::of(&schema.descriptor.column(found.leaf)),
            meaning: if why.is_some() {
                Meaning::Unordered
            } else {
                meaning
            },
            misfit: why.map(|why| format!("column `{name}` is `{}`, {why}", describe(field))),
            ..absent
        }
    }

    /// Whether it is a float of fewer bits than a double.
    pub fn is_single(&self) -> bool {
        matches!(self.meaning, Meaning::Float { bytes: ..8 })
    }

    /// Whether its values are read as doubles.
    #[inline]
    pub fn has_doubles(&self) -> bool {
        self.meaning == Meaning::Float { bytes: 8 } || self.is_double && self.is_single()
    }

    /// The kind that its values are compared as, if they are floats.
    #[inline]
    pub fn float_kind(&self) -> Kind {
        match self.has_doubles() {
            true => Kind::Double,
            false => Kind::Single,
        }
    }

    /// The float that a `stored` value is, if the column has floats.
    #[inline]
    pub fn float(&self, stored: &[u8]) -> Option<f64> {
        match self.meaning {
            Meaning::Float { bytes } => Some(float(number(stored), bytes)),
            _ => None,
        }
    }

    /// Fails unless the column's values can be this key.
    pub fn check(&self) -> Result<()> {
        self.misfit.clone().map(Fault::Refused).map_or(Ok(()), Err)
    }

    /// Fails if a row's `fault` is that the column's values cannot be this key, which is no fault of one row.
    pub fn check_for(&self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Refused(why) if self.misfit.as_ref() == Some(why) => self.check(),
            _ => Ok(()),
        }
    }

    /// The string in the `datum` that these bytes start with, if it has one.
    pub fn string<'a>(&self, mut datum: &'a [u8]) -> Option<&'a [u8]> {
        match (self.meaning, self.leaf.take_entry(&mut datum)) {
            (Meaning::Bytes, Entry::Value(value)) => Some(value),
            _ => None,
        }
    }

    /// Appends the key of the `datum` that these bytes start with.
    #[inline]
    pub fn encode(&self, datum: &[u8], out: &mut Vec<u8>) -> Result<()> {
        let descending = self.key.descending;
        let mut rest = datum;
        let Entry::Value(value) = self.leaf.take_entry(&mut rest) else {
            key::null(out);
            return Ok(());
        };
        let bits = || {
            leading_number(
                &datum[datum.len() - rest.len() - value.len()..],
                value.len(),
            )
        };
        match self.meaning {
            Meaning::Bytes if value.is_empty() && self.key.key_type != KeyType::Text => {
                key::null(out)
            }
            Meaning::Bytes if key::value(&self.key, value, out) => {}
            Meaning::Bytes if is_null_word(value) => key::null(out),
            Meaning::Bytes => return Err(self.not_of_type(value)),
            Meaning::Unsigned if self.key.key_type == KeyType::Text => {
                boolean_as_text(bits() != 0, descending, out);
            }
            Meaning::Unsigned => key::integer(bits().into(), descending, out),
            Meaning::Signed { bytes, scale } => {
                key::decimal(
                    sign_extended(bits(), bytes).into(),
                    scale as i8,
                    descending,
                    out,
                );
            }
            Meaning::Decimal { scale } => put_decimal(value, scale, descending, out)?,
            Meaning::Float { bytes } => match self.float_kind() {
                Kind::Single => put_single(float(bits(), bytes) as f32, descending, out),
                _ => key::float(float(bits(), bytes), descending, out),
            },
            Meaning::Date => key::instant(i128::from(bits() as i32) * DAY_NANOS, descending, out),
            Meaning::Timestamp { nanos } => {
                // The same bytes as `key::instant` gives, with no division of 128 bits.
                key::decimal(
                    (bits() as i64).into(),
                    -(nanos.ilog10() as i8),
                    descending,
                    out,
                );
            }
            Meaning::Int96 => key::instant(int96_nanos(value), descending, out),
            Meaning::Null | Meaning::Unordered => {
                self.check()?;
                return Err(Fault::damaged("a column of nulls has a value"));
            }
        }
        Ok(())
    }

    #[cold]
    fn not_of_type(&self, value: &[u8]) -> Fault {
        let (name, form) = (&self.key.name, self.key.key_type.form());
        let shown: String = String::from_utf8_lossy(value).chars().take(60).collect();
        Fault::Refused(format!(
            "{shown:?} in column `{name}` is not {form}. To sort it as text, pass {} {}",
            self.option,
            word!("{name}:text")
        ))
    }
}

/// Whether `key_type` orders `field` as Parquet does. Booleans are in that order as text too.
pub(super) fn has_own_order(field: &Type, key_type: KeyType) -> bool {
    let is_boolean = physical(field) == Some(Physical::BOOLEAN);
    natural_type(Meaning::of(field)) == Some(key_type) || is_boolean && key_type == KeyType::Text
}

/// Whether `field` holds strings, which may be written numbers or timestamps.
fn can_be_parsed(field: &Type) -> bool {
    Meaning::of(field) == Meaning::Bytes && logical(field) != Some(LogicalType::Uuid)
}

/// The float of so many `bytes` that has these `bits`.
#[inline]
fn float(bits: u64, bytes: usize) -> f64 {
    match bytes {
        8 => f64::from_bits(bits),
        4 => f32::from_bits(bits as u32).into(),
        _ => half::f16::from_bits(bits as u16).into(),
    }
}

/// Appends the shortest decimal that reads back as `value`, as [`key::float`] does for a double.
fn put_single(value: f32, descending: bool, out: &mut Vec<u8>) {
    assert!(key::number(
        format!("{value:e}").as_bytes(),
        descending,
        out
    ));
}

/// Appends the big-endian integer `value` over ten to the power of `scale`.
fn put_decimal(value: &[u8], scale: i32, descending: bool, out: &mut Vec<u8>) -> Result<()> {
    let is_negative = value.first().is_some_and(|&byte| byte >= 0x80);
    if let (..=16, Ok(scale)) = (value.len(), i8::try_from(scale)) {
        let unscaled = (value.iter()).fold(-i128::from(is_negative), |sum, &byte| {
            sum << 8 | i128::from(byte)
        });
        key::decimal(unscaled, scale, descending, out);
        return Ok(());
    }
    let sign = if is_negative { "-" } else { "" };
    let written = (value.len() <= MAX_DECIMAL_BYTES)
        .then(|| format!("{sign}{}e-{scale}", magnitude(value, is_negative)));
    if !written.is_some_and(|written| key::number(written.as_bytes(), descending, out)) {
        return Err(Fault::damaged("a decimal has hundreds of digits"));
    }
    Ok(())
}

/// The decimal digits of the absolute value of a big-endian integer.
fn magnitude(value: &[u8], is_negative: bool) -> String {
    // The lowest is first.
    let mut digits = vec![0];
    let mut multiply_and_add = |factor: u32, mut carry: u32| {
        for digit in &mut digits {
            let sum = *digit * factor + carry;
            (*digit, carry) = (sum % 10, sum / 10);
        }
        while carry > 0 {
            digits.push(carry % 10);
            carry /= 10;
        }
    };
    // To negate in two's complement is to invert and add one.
    for &byte in value {
        multiply_and_add(256, if is_negative { !byte } else { byte }.into());
    }
    multiply_and_add(1, is_negative.into());
    digits.iter().rev().map(u32::to_string).collect()
}
