//! Giving the rows of one file the form of the [union](super::union) of all.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use parquet::basic::Repetition;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use skysort_core::records::Row;

use super::datum::{Entry, ID_BYTES, Leaf, number};
use super::fault::{Fault, Result};
use super::layouts::Layouts;
use super::meaning::{Meaning, int96};
use super::schema::{Schema, leaf_count, repetition, stored_bytes};
use super::union::Pairing;

/// Turns rows of narrower schemas into rows of a wider one.
pub(super) struct Widener {
    id: [u8; ID_BYTES],
    /// The numbers of the columns of each narrower schema.
    layouts: HashMap<[u8; ID_BYTES], Vec<u32>, foldhash::fast::RandomState>,
    /// Those columns. One that only the wider schema has is left empty.
    columns: Vec<Column>,
    /// For each column of the wider schema, its datums in a row that lacks it.
    nulls: Vec<Vec<u8>>,
    /// For each of those, the number that it has in the row in hand, and its first datum there.
    found: Vec<Option<(u32, usize)>>,
    /// Where the datums of the row in hand are.
    datums: Vec<Range<usize>>,
}

/// One version of a top-level column.
#[derive(Default)]
struct Column {
    /// Which of the wider schema's columns it is.
    place: usize,
    leaves: Vec<Leaf>,
    /// One for each leaf of the wider column.
    targets: Vec<Target>,
}

/// How to make one datum of the wider row.
struct Target {
    leaf: Leaf,
    /// The leaf whose datum it is made from. For a field that the file lacks, that is a neighbour,
    /// which shows which of the groups around them both are there, and how many times.
    source: usize,
    /// The new definition level for each old one. The last also stands for all higher ones.
    levels: Vec<u8>,
    /// Entries with a higher repetition level belong to lists that only the neighbour is in.
    depth: u8,
    value: Value,
}

/// What becomes of a value.
enum Value {
    Dropped,
    Kept,
    /// A timestamp in units of `nanos` gets a finer type.
    Refined {
        nanos: i64,
        to: Meaning,
        column: String,
    },
    /// A decimal is stored in another way, which has no less room. Without a size, in as many
    /// bytes as it had.
    Restored {
        from: Meaning,
        to: Meaning,
        size: Option<usize>,
    },
}

/// How far a walk down both schemas has come.
#[derive(Clone, Default)]
struct Walk {
    /// The first leaf of the narrower schema's field.
    source: usize,
    /// The new level for a null at each of its optional or repeated ancestors.
    levels: Vec<u8>,
    /// The definition and repetition levels of the wider schema's field.
    defined: u8,
    depth: u8,
}

impl Widener {
    pub fn new(mut from: Layouts, to: &Schema) -> Result<Self> {
        from.schemas.remove(&to.id);
        let places = to.columns().iter().enumerate();
        let places: HashMap<_, _> = places.map(|(place, it)| (it.name(), place)).collect();
        let mut columns = Vec::from_iter(from.columns.iter().map(|_| Column::default()));
        for &number in from.schemas.values().flatten() {
            let (column, own) = (
                &mut columns[number as usize],
                &from.columns[number as usize],
            );
            if column.leaves.is_empty() {
                let place = places.get(own.name());
                let &place = place.ok_or_else(|| Fault::damaged("the result lacks a column"))?;
                *column = Column::new(own, &to.columns()[place], place)?;
            }
        }
        let nulls = to.columns().iter().map(|column| {
            // Each leaf has the level 0, and in a list, the byte that ends a datum.
            let (_, leaves) = alone(column)?;
            let in_lists = leaves.iter().filter(|leaf| leaf.depth > 0).count();
            Ok(vec![0; leaves.len() + in_lists])
        });
        Ok(Self {
            id: to.id,
            layouts: from.schemas.into_iter().collect(),
            columns,
            nulls: nulls.collect::<Result<_>>()?,
            found: vec![None; to.columns().len()],
            datums: Vec::new(),
        })
    }

    /// Appends the wider form of `row`, or if that is too large, enough of it to show so. It gives
    /// nothing for a row of an unknown schema.
    pub fn widen(&mut self, row: &[u8], out: &mut Vec<u8>) -> Option<Result<()>> {
        let (id, mut rest) = row.split_first_chunk::<ID_BYTES>()?;
        self.datums.clear();
        self.found.fill(None);
        for &number in self.layouts.get(id)? {
            let column = &self.columns[number as usize];
            self.found[column.place] = Some((number, self.datums.len()));
            for leaf in &column.leaves {
                let start = row.len() - rest.len();
                self.datums
                    .push(start..start + leaf.take_datum(&mut rest).len());
            }
        }
        Some(self.write(row, out))
    }

    fn write(&self, row: &[u8], out: &mut Vec<u8>) -> Result<()> {
        out.extend_from_slice(&self.id);
        for (found, nulls) in self.found.iter().zip(&self.nulls) {
            let &Some((number, first)) = found else {
                out.extend_from_slice(nulls);
                continue;
            };
            let column = &self.columns[number as usize];
            for target in &column.targets {
                let datum = &row[self.datums[first + target.source].clone()];
                target.make(column.leaves[target.source], datum, out)?;
                if out.len() > Row::MAX_BYTES {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// The root of a schema that has only `column`, and its leaves.
fn alone(column: &TypePtr) -> Result<(TypePtr, Vec<Leaf>)> {
    let root = Type::group_type_builder("schema").with_fields(vec![column.clone()]);
    let root = Arc::new(root.build()?);
    let descriptor = SchemaDescriptor::new(root.clone());
    let leaves = descriptor.columns().iter().map(|leaf| Leaf::of(leaf));
    Ok((root, leaves.collect()))
}

impl Column {
    fn new(from: &TypePtr, to: &TypePtr, place: usize) -> Result<Self> {
        let ((root, leaves), (wide_root, wide_leaves)) = (alone(from)?, alone(to)?);
        let mut column = Self {
            place,
            leaves,
            targets: Vec::new(),
        };
        column.plan_fields(&root, &wide_root, None, &Walk::default(), &wide_leaves);
        Ok(column)
    }

    fn plan_fields(
        &mut self,
        from: &Type,
        to: &Type,
        parent: Option<&Type>,
        walk: &Walk,
        leaves: &[Leaf],
    ) {
        let (pairing, fields) = (Pairing::of(to, parent), from.get_fields());
        let firsts = fields.iter().scan(walk.source, |next, field| {
            Some(std::mem::replace(next, *next + leaf_count(field)))
        });
        let firsts: Vec<usize> = firsts.collect();
        for (index, wide) in to.get_fields().iter().enumerate() {
            let partner = pairing.partner(index, wide, fields);
            let Some(partner) = partner.filter(|&p| Meaning::of(&fields[p]) != Meaning::Null)
            else {
                (0..leaf_count(wide)).for_each(|_| self.add(walk, Value::Dropped, leaves));
                continue;
            };
            let (field, mut inner) = (&fields[partner], walk.clone());
            inner.source = firsts[partner];
            if repetition(field) != Repetition::REQUIRED {
                inner.levels.push(walk.defined);
            }
            inner.defined += u8::from(repetition(wide) != Repetition::REQUIRED);
            inner.depth += u8::from(repetition(wide) == Repetition::REPEATED);
            match (Meaning::of(field), Meaning::of(wide)) {
                _ if wide.is_group() => self.plan_fields(field, wide, Some(to), &inner, leaves),
                (from @ Meaning::Timestamp { nanos }, to) if from != to => {
                    let column = wide.name().to_owned();
                    self.add(&inner, Value::Refined { nanos, to, column }, leaves);
                }
                (from, to @ (Meaning::Signed { .. } | Meaning::Decimal { .. }))
                    if from != to || stored_bytes(field) != stored_bytes(wide) =>
                {
                    let size = stored_bytes(wide);
                    self.add(&inner, Value::Restored { from, to, size }, leaves);
                }
                _ => self.add(&inner, Value::Kept, leaves),
            }
        }
    }

    fn add(&mut self, walk: &Walk, value: Value, leaves: &[Leaf]) {
        self.targets.push(Target {
            leaf: leaves[self.targets.len()],
            source: walk.source,
            levels: [&walk.levels[..], &[walk.defined]].concat(),
            depth: walk.depth,
            value,
        });
    }
}

impl Target {
    fn make(&self, source: Leaf, mut datum: &[u8], out: &mut Vec<u8>) -> Result<()> {
        self.put(source.take_entry(&mut datum), out)?;
        while let Some(repetition) = source.take_repetition(&mut datum) {
            let entry = source.take_entry(&mut datum);
            if repetition <= self.depth {
                out.push(repetition);
                self.put(entry, out)?;
            }
        }
        if self.leaf.depth > 0 {
            out.push(0);
        }
        Ok(())
    }

    fn put(&self, entry: Entry<'_>, out: &mut Vec<u8>) -> Result<()> {
        let last = self.levels.len() - 1;
        match (entry, &self.value) {
            (Entry::Null(level), _) => out.push(self.levels[last.min(level.into())]),
            (Entry::Value(_), Value::Dropped) => out.push(self.levels[last]),
            (Entry::Value(value), Value::Kept) => self.leaf.put_bytes(value, out),
            (Entry::Value(value), &Value::Restored { from, to, size }) => {
                let mut digits = match from {
                    Meaning::Signed { bytes, .. } => {
                        number(value).to_be_bytes()[8 - bytes..].to_vec()
                    }
                    _ => value.to_vec(),
                };
                let sign = if digits.first() >= Some(&0x80) {
                    0xff
                } else {
                    0
                };
                let padding = size.map_or(0, |size| size - digits.len());
                digits.splice(..0, std::iter::repeat_n(sign, padding));
                if let Meaning::Signed { .. } = to {
                    digits.reverse();
                    self.leaf.put_number(number(&digits), out);
                } else {
                    self.leaf.put_bytes(&digits, out);
                }
            }
            (Entry::Value(value), Value::Refined { nanos, to, column }) => {
                let instant = i128::from(number(value) as i64) * i128::from(*nanos);
                // Arrow's readers take INT96 as 64 bits of nanoseconds, and wrap around silently.
                let unit = if let Meaning::Timestamp { nanos } = to {
                    *nanos
                } else {
                    1
                };
                let units = i64::try_from(instant / i128::from(unit))
                    .map_err(|_| out_of_range(column, instant))?;
                match to {
                    Meaning::Int96 => self.leaf.put_bytes(&int96(units), out),
                    _ => self.leaf.put_number(units as u64, out),
                }
            }
        }
        Ok(())
    }
}

fn out_of_range(column: &str, instant: i128) -> Fault {
    Fault::Refused(format!(
        "the files store `{column}` in different units, and the finest of them cannot hold one of \
         its timestamps, {} seconds from 1970. Sort the two kinds of file separately, or rewrite \
         one to match the other",
        instant / 1_000_000_000
    ))
}
