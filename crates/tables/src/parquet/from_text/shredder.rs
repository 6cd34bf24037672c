//! Parsing a text record into the datums of the result's leaves.

use std::ops::Range;

use skysort_core::records::Row;
use skysort_core::table::{Format, Table};

use super::scalar::Scalar;
use super::shape::{Fields, Shape, position};
use crate::parquet::datum::{ID_BYTES, Leaf};
use crate::parquet::schema::Schema;
use crate::text::csv::Syntax;
use crate::text::{json, lines};
use crate::types::Type;

/// Its methods give nothing for a record that the profile did not foresee.
pub(in crate::parquet) struct Shredder {
    id: [u8; ID_BYTES],
    records: Records,
}

enum Records {
    /// The line, and then the values of folders.
    Lines(Vec<Flat>),
    Separated(Syntax, Vec<Flat>),
    Json(Node, Datums),
}

/// A datum in the making for each leaf.
struct Datums {
    of_leaves: Vec<(Leaf, Vec<u8>)>,
    /// How many nulls they have. One `{}` can stand for a thousand.
    nulls: usize,
}

/// A column of CSV, TSV or lines.
struct Flat {
    scalar: Scalar,
    is_key: bool,
}

/// A column of JSON, or a part of one.
struct Node {
    kind: Kind,
    leaves: Range<usize>,
    /// The levels of a value here, as a leaf would have them.
    levels: Leaf,
    /// A key that is stored as text may have values of any kind.
    is_key: bool,
    /// Whether the object in hand has had it.
    is_seen: bool,
}

enum Kind {
    Scalar(Scalar),
    List(Box<Node>),
    Struct(Vec<(String, Node)>),
}

impl Shredder {
    /// For records of `table` that have these `fields`, which gave this `schema`.
    pub fn new(table: &Table, fields: &Fields, schema: &Schema) -> Self {
        let flat = fields.0.iter().map(|(name, shape)| Flat {
            scalar: shape.scalar().expect("a field is a single value"),
            is_key: table.keys.iter().any(|key| key.name == *name),
        });
        let records = match (table.format, Syntax::of(table)) {
            (Format::Jsonl, _) => {
                let mut root = Node::new_struct(
                    fields,
                    Leaf {
                        defined: 0,
                        depth: 0,
                    },
                    0,
                );
                if let Kind::Struct(members) = &mut root.kind {
                    for (name, member) in members {
                        member.is_key = table.keys.iter().any(|key| key.name == *name);
                    }
                }
                let datums = schema.leaves().into_iter().map(|leaf| (leaf, Vec::new()));
                Records::Json(
                    root,
                    Datums {
                        of_leaves: datums.collect(),
                        nulls: 0,
                    },
                )
            }
            (_, Some(syntax)) => Records::Separated(syntax, flat.collect()),
            _ => Records::Lines(flat.collect()),
        };
        Self {
            id: schema.id,
            records,
        }
    }

    /// Appends the row for `record`, or if that is too large, enough of it to show so.
    #[inline]
    pub fn shred(&mut self, record: &[u8], out: &mut Vec<u8>) -> Option<()> {
        out.extend_from_slice(&self.id);
        match &mut self.records {
            Records::Lines(columns) => {
                let mut fields = columns.iter().zip(lines::fields(record, columns.len() - 1));
                fields.try_for_each(|(column, field)| column.put(field, true, out))
            }
            Records::Separated(syntax, columns) => {
                let mut fields = syntax.fields(record);
                columns.iter().try_for_each(|column| {
                    let field = fields.next()?;
                    // An empty key sorts as a null, quoted or not, so it must read back as one.
                    column.put(&field.text, field.is_quoted && !column.is_key, out)
                })
            }
            Records::Json(root, datums) => {
                let outcome = root.shred(record, 0, datums);
                datums.nulls = 0;
                for (leaf, datum) in &mut datums.of_leaves {
                    out.extend_from_slice(datum);
                    out.extend((leaf.depth > 0).then_some(0));
                    datum.clear();
                    datum.shrink_to(KEPT_CELL_BYTES);
                }
                outcome
            }
        }
    }
}

/// Huge values in many different columns must not each leave a huge buffer behind.
const KEPT_CELL_BYTES: usize = 4 << 10;

impl Flat {
    #[inline]
    fn put(&self, written: &[u8], can_be_empty_text: bool, out: &mut Vec<u8>) -> Option<()> {
        if written.is_empty() && !(can_be_empty_text && self.scalar.stored_as == Type::Text) {
            out.push(0);
            return Some(());
        }
        self.scalar.put(written, Leaf::TOP_LEVEL, out)
    }
}

impl Node {
    /// For an optional field of this `shape`, inside a group with the levels `outer`.
    fn new(shape: &Shape, outer: Leaf, first_leaf: usize) -> Self {
        let levels = Leaf {
            defined: outer.defined + 1,
            ..outer
        };
        let (kind, end) = match (shape.scalar(), shape) {
            (None, Shape::Struct(fields)) => return Self::new_struct(fields, levels, first_leaf),
            (None, Shape::List(element)) => {
                let repeated = Leaf {
                    defined: levels.defined + 1,
                    depth: levels.depth + 1,
                };
                let element = Self::new(element, repeated, first_leaf);
                let end = element.leaves.end;
                (Kind::List(Box::new(element)), end)
            }
            (scalar, _) => (
                Kind::Scalar(scalar.expect("the rest are single values")),
                first_leaf + 1,
            ),
        };
        Self {
            kind,
            leaves: first_leaf..end,
            levels,
            is_key: false,
            is_seen: false,
        }
    }

    fn new_struct(fields: &Fields, levels: Leaf, first_leaf: usize) -> Self {
        let mut end = first_leaf;
        let members = fields.0.iter().map(|(name, shape)| {
            let member = Self::new(shape, levels, end);
            end = member.leaves.end;
            (name.clone(), member)
        });
        Self {
            kind: Kind::Struct(members.collect()),
            leaves: first_leaf..end,
            levels,
            is_key: false,
            is_seen: false,
        }
    }

    /// Adds the `written` value to the `datums` of its leaves. Their first entries for it have this
    /// `repetition` level.
    fn shred(&mut self, written: &[u8], repetition: u8, datums: &mut Datums) -> Option<()> {
        match (&mut self.kind, written.first()?) {
            (_, b'n') => self.put_nulls(self.levels.defined.checked_sub(1)?, repetition, datums),
            (Kind::Scalar(scalar), &first) => {
                let takes_any = self.is_key && scalar.stored_as == Type::Text;
                (takes_any || scalar.suits_json(first == b'"')).then_some(())?;
                let (leaf, datum) = &mut datums.of_leaves[self.leaves.start];
                datum.extend((repetition > 0).then_some(repetition));
                let text = match first {
                    b'"' if scalar.stored_as != Type::Json => json::unescape(written),
                    _ => written.into(),
                };
                scalar.put(&text, *leaf, datum)?;
            }
            (Kind::List(element), b'[') => {
                let mut elements = json::elements(written);
                match elements.next() {
                    Some(first) => {
                        element.shred(first, repetition, datums)?;
                        elements.try_for_each(|next| {
                            element.shred(next, self.levels.depth + 1, datums)
                        })?;
                    }
                    None => self.put_nulls(self.levels.defined, repetition, datums),
                }
            }
            (Kind::Struct(members), b'{') => {
                let mut next = 0;
                let outcome = json::members(written).try_for_each(|(name, written)| {
                    let index = position(members, &name, next)?;
                    next = index + 1;
                    let (_, member) = &mut members[index];
                    (!std::mem::replace(&mut member.is_seen, true)).then_some(())?;
                    member.shred(written, repetition, datums)
                });
                for (_, member) in members {
                    if !std::mem::take(&mut member.is_seen) {
                        member.put_nulls(self.levels.defined, repetition, datums);
                    }
                }
                outcome?;
            }
            _ => return None,
        }
        Some(())
    }

    /// Adds a null of this `definition` level to each of its leaves.
    fn put_nulls(&self, definition: u8, repetition: u8, datums: &mut Datums) {
        if datums.nulls > Row::MAX_BYTES / 2 {
            // With their repetition levels, those so far make the row too large already.
            return;
        }
        datums.nulls += self.leaves.len() * usize::from(repetition > 0);
        for (_, datum) in &mut datums.of_leaves[self.leaves.clone()] {
            datum.extend((repetition > 0).then_some(repetition));
            datum.push(definition);
        }
    }
}
