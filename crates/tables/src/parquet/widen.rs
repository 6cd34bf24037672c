//! Giving the rows of one file the form of the [union](super::union) of all.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition};
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use skysort_core::records::Row;

use super::by_id::is_dropped;
use super::cast::Cast;
use super::datum::{Entry, ID_BYTES, Leaf};
use super::fault::{Fault, Result};
use super::hints::EMPTY_OBJECT;
use super::layouts::Layouts;
use super::meaning::{Meaning, describe, logical};
use super::presence::has_only_marks;
use super::schema::{Schema, leaf_count, members, repetition};
use super::union::Pairing;

const DENIED: &str = "a value that its file's statistics deny";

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
    /// Which of the wider schema's columns it is, if any.
    place: usize,
    leaves: Vec<Leaf>,
    /// One for each leaf of the wider column.
    targets: Vec<Target>,
    vacant: Vec<Vacant>,
    /// The leaves that may not be null, each with a bit for the definition levels that this bars.
    required: Vec<(usize, u128)>,
    name: String,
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
    /// It gets the type of this field.
    Cast(Cast, TypePtr),
}

/// A leaf of a field whose type has given way to another, because it was said to have no values.
struct Vacant {
    source: usize,
    /// The definition level at which the field is there. A lower one is a null.
    present: u8,
    /// Whether it may have JSON's `{}`, which becomes a struct of nulls.
    takes_empty_objects: bool,
    /// The field of the wider schema.
    wide: TypePtr,
}

/// How far a walk down both schemas has come.
#[derive(Clone, Default)]
struct Walk {
    /// The first leaf of the narrower schema's field.
    source: usize,
    /// The new level for a null at each of its optional or repeated ancestors.
    levels: Vec<u8>,
    /// A bit for each of those ancestors that may not be null in the wider schema.
    barred: u128,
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
                let respelt =
                    || Pairing::ByName.partner(0, std::slice::from_ref(own), to.columns());
                let place = places.get(own.name()).copied().or_else(respelt);
                *column = match place {
                    Some(place) => Column::new(own, &to.columns()[place], place)?,
                    // No file has a field of it that is kept, it only stands for rows that have no other, or it has no type.
                    None if own.is_group()
                        || is_dropped(own)
                        || Meaning::of(own) == Meaning::Null =>
                    {
                        Column {
                            place: usize::MAX,
                            leaves: alone(own)?.1,
                            ..Column::default()
                        }
                    }
                    None => return Err(Fault::damaged("the result lacks a column")),
                };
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

    /// Whether `row` has the wider form already.
    #[inline]
    pub fn is_wide(&self, row: &[u8]) -> bool {
        row.starts_with(&self.id)
    }

    /// Appends the wider form of `row`, or if that is too large, enough of it to show so. It gives
    /// nothing for a row of an unknown schema.
    pub fn widen(&mut self, row: &[u8], out: &mut Vec<u8>) -> Option<Result<()>> {
        let (id, mut rest) = row.split_first_chunk::<ID_BYTES>()?;
        self.datums.clear();
        self.found.fill(None);
        for &number in self.layouts.get(id)? {
            let column = &self.columns[number as usize];
            if let Some(found) = self.found.get_mut(column.place) {
                *found = Some((number, self.datums.len()));
            }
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
            for vacant in &column.vacant {
                let datum = &row[self.datums[first + vacant.source].clone()];
                vacant.check(column.leaves[vacant.source], datum)?;
            }
            for &(source, barred) in &column.required {
                let datum = &row[self.datums[first + source].clone()];
                check_present(column.leaves[source], datum, barred, &column.name)?;
            }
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
            name: to.name().to_owned(),
            ..Self::default()
        };
        column.plan_fields(
            &root,
            &wide_root,
            Pairing::ByName,
            &Walk::default(),
            &wide_leaves,
        );
        Ok(column)
    }

    fn plan_fields(
        &mut self,
        from: &Type,
        to: &Type,
        pairing: Pairing,
        walk: &Walk,
        leaves: &[Leaf],
    ) {
        let fields = from.get_fields();
        let firsts = fields.iter().scan(walk.source, |next, field| {
            Some(std::mem::replace(next, *next + leaf_count(field)))
        });
        let firsts: Vec<usize> = firsts.collect();
        for (index, wide) in to.get_fields().iter().enumerate() {
            let partner = pairing.partner(index, to.get_fields(), fields);
            let partner =
                partner.filter(|&p| members(wide).is_some() || !has_only_marks(&fields[p]));
            let Some(partner) = partner.filter(|&p| Meaning::of(&fields[p]) != Meaning::Null)
            else {
                (0..leaf_count(wide)).for_each(|_| self.add(walk, Value::Dropped, leaves));
                continue;
            };
            let (field, mut inner) = (&fields[partner], walk.clone());
            inner.source = firsts[partner];
            if repetition(field) != Repetition::REQUIRED {
                inner.barred |=
                    u128::from(repetition(wide) == Repetition::REQUIRED) << inner.levels.len();
                inner.levels.push(walk.defined);
            }
            inner.defined += u8::from(repetition(wide) != Repetition::REQUIRED);
            inner.depth += u8::from(repetition(wide) == Repetition::REPEATED);
            let are_leaves = field.is_primitive() && wide.is_primitive();
            if let Some(pairing) = Pairing::shared(field, wide, [Some(from), Some(to)]) {
                self.plan_fields(field, wide, pairing, &inner, leaves);
            } else if are_leaves && let Some(cast) = Cast::new(field, wide) {
                self.add(&inner, Value::Cast(cast, wide.clone()), leaves);
            } else {
                self.vacant
                    .extend((0..leaf_count(field)).map(|leaf| Vacant {
                        source: inner.source + leaf,
                        present: inner.levels.len() as u8,
                        takes_empty_objects: logical(field) == Some(LogicalType::Json)
                            && can_be_empty_struct(wide),
                        wide: wide.clone(),
                    }));
                (0..leaf_count(wide)).for_each(|_| self.add(&inner, Value::Dropped, leaves));
            }
        }
    }

    fn add(&mut self, walk: &Walk, value: Value, leaves: &[Leaf]) {
        self.required
            .extend((walk.barred != 0).then_some((walk.source, walk.barred)));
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
            (Entry::Value(value), Value::Cast(cast, wide)) => {
                (cast.put(value, self.leaf, out)).map_err(|shown| unfit(wide, &shown))?;
            }
        }
        Ok(())
    }
}

impl Vacant {
    fn check(&self, leaf: Leaf, mut datum: &[u8]) -> Result<()> {
        loop {
            match leaf.take_entry(&mut datum) {
                Entry::Null(level) if level < self.present => {}
                Entry::Value(EMPTY_OBJECT) if self.takes_empty_objects => {}
                Entry::Null(_) | Entry::Value(EMPTY_OBJECT) => {
                    return Err(unfit(&self.wide, "an empty list or object"));
                }
                Entry::Value(_) => {
                    return Err(unfit(&self.wide, DENIED));
                }
            }
            if leaf.take_repetition(&mut datum).is_none() {
                return Ok(());
            }
        }
    }
}

/// Refuses a `datum` of the column `name` if it has a null at one of the `barred` levels.
fn check_present(leaf: Leaf, mut datum: &[u8], barred: u128, name: &str) -> Result<()> {
    loop {
        if matches!(leaf.take_entry(&mut datum), Entry::Null(level) if barred >> level & 1 == 1) {
            return Err(Fault::Refused(format!(
                "a row has a null in `{name}`, where the table requires a value. Leave such rows out with --where"
            )));
        }
        if leaf.take_repetition(&mut datum).is_none() {
            return Ok(());
        }
    }
}

/// Whether `field` is a struct whose fields can all be null.
fn can_be_empty_struct(field: &Type) -> bool {
    let is_struct = field.is_group() && logical(field).is_none();
    is_struct && (field.get_fields().iter()).all(|it| repetition(it) != Repetition::REQUIRED)
}

#[cold]
fn unfit(wide: &Type, shown: &str) -> Fault {
    let for_tables = match wide.get_basic_info().has_id() {
        true => ". An Iceberg table's own type counts too, and for text --type can match that",
        false => "",
    };
    Fault::Refused(format!(
        "the files store `{}` in different types, and the widest, `{}`, cannot hold {shown}. Sort the \
         two kinds of file separately, or pass --to parquet with a --type that holds both{for_tables}",
        wide.name(),
        describe(wide)
    ))
}
