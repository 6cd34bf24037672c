//! Giving the rows of one file the form of the [union](super::union) of all.

use std::ops::Range;

use parquet::basic::Repetition;
use parquet::schema::types::Type;
use skysort_core::records::Row;

use super::cell::{Entry, ID_BYTES, Leaf, number};
use super::fault::{Fault, Result};
use super::meaning::{Meaning, int96};
use super::schema::{Schema, leaf_count, repetition};
use super::union::Pairing;

/// Turns rows of one schema into rows of a wider one.
pub(super) struct Widener {
    id: [u8; ID_BYTES],
    leaves: Vec<Leaf>,
    /// One for each leaf of the wider schema.
    targets: Vec<Target>,
    /// Where the cells of the row in hand are.
    cells: Vec<Range<usize>>,
}

/// How to make one cell of the wider row.
struct Target {
    leaf: Leaf,
    /// The leaf whose cell it is made from. For a field that the file lacks, that is a neighbour,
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
    pub fn new(from: &Schema, to: &Schema) -> Self {
        let mut widener = Self {
            id: to.id,
            leaves: from.leaves(),
            targets: Vec::new(),
            cells: Vec::new(),
        };
        let (root, wide_root) = (from.descriptor.root_schema(), to.descriptor.root_schema());
        widener.plan_fields(root, wide_root, None, &Walk::default(), &to.leaves());
        widener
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

    /// Appends the wider form of `row`, or if that is too large, enough of it to show so.
    pub fn widen(&mut self, row: &[u8], out: &mut Vec<u8>) -> Result<()> {
        let mut rest = &row[ID_BYTES..];
        self.cells.clear();
        self.cells.extend(self.leaves.iter().map(|leaf| {
            let start = row.len() - rest.len();
            start..start + leaf.take_cell(&mut rest).len()
        }));
        out.extend_from_slice(&self.id);
        for target in &self.targets {
            let cell = &row[self.cells[target.source].clone()];
            target.make(self.leaves[target.source], cell, out)?;
            if out.len() > Row::MAX_BYTES {
                break;
            }
        }
        Ok(())
    }
}

impl Target {
    fn make(&self, source: Leaf, mut cell: &[u8], out: &mut Vec<u8>) -> Result<()> {
        self.put(source.take_entry(&mut cell), out)?;
        while let Some(repetition) = source.take_repetition(&mut cell) {
            let entry = source.take_entry(&mut cell);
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
