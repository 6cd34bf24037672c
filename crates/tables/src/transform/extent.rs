//! Telling from the bounds of a file's columns whether none of its rows satisfy a condition, or all of them.

use std::cmp::Ordering;

use super::condition::{Test, Values};
use super::{Cell, Condition, Kind};

/// A least or a greatest value of a column.
#[derive(Clone, Debug)]
pub enum Bound {
    /// A string's bytes.
    Text(Vec<u8>),
    /// The ascending key of a whole number or a decimal.
    Number(Vec<u8>),
    /// The ascending key of a date or a timestamp.
    Instant(Vec<u8>),
}

impl Bound {
    fn fill(&self, cell: &mut Cell) {
        match self {
            Self::Text(text) => cell.set(Kind::Text, text),
            Self::Number(key) => cell.set_key(Kind::Number).extend(key),
            Self::Instant(key) => cell.set_key(Kind::Instant).extend(key),
        }
    }
}

/// The part of a literal that a comparison depends on, if that literal names a stretch of values, as a day does of hours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edge {
    /// Its first value, as in `>=` and `<`.
    Start,
    /// Its last value, as in `<=` and `>`.
    End,
    /// Both, as in `=`, `<>` and `IN`.
    Both,
}

/// What is known of one column in some rows.
#[derive(Clone, Debug)]
pub enum Extent {
    /// Nothing.
    Unknown,
    /// It is null in all of them.
    Null,
    /// It has this boolean in all of them.
    Boolean(bool),
    /// It has this float in all of them.
    Float(f32),
    /// It has this double in all of them.
    Double(f64),
    /// It has one value of another type in all of them.
    Only {
        /// That value.
        value: Bound,
        /// The text that a pattern is matched with, unless the value is text.
        written: String,
    },
    /// Its values lie within these bounds.
    Within {
        /// The least and the greatest that a value can be.
        bounds: [Bound; 2],
        /// Whether there may be nulls too.
        may_have_nulls: bool,
    },
}

/// How many of some rows satisfy a condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Matching {
    /// Surely none.
    None,
    /// Only reading them would tell.
    Unknown,
    /// Surely all.
    All,
}

/// The condition of an option, for whole files.
pub struct Predicate(Condition);

impl Predicate {
    /// The predicate that is written as `sql`.
    pub fn parse(sql: &str) -> Result<Self, String> {
        Condition::parse(sql).map(Self)
    }

    /// The names of its columns.
    pub fn columns(&mut self) -> Vec<String> {
        self.0.columns().map(|it| it.0.clone()).collect()
    }

    /// The SQL that holds of just those rows that `sql` does not hold of, nulls included. `sql` must parse by itself.
    pub fn complement(sql: &str) -> String {
        let end_of_comment = if sql.contains("--") { "\n" } else { "" };
        format!("({sql}{end_of_comment}) IS NOT TRUE")
    }

    /// Shows `read` each literal that one of its [`columns`](Self::columns) is compared with, after that column's number.
    /// Any value that this gives takes the literal's place.
    pub fn read_literals(
        &mut self,
        mut read: impl FnMut(usize, &str, Edge) -> Result<Option<Bound>, String>,
    ) -> Result<(), String> {
        let columns = Vec::from_iter(self.0.column_cells());
        let mut replace = |values: &mut Values, [own, other]: [usize; 2], edge| {
            let is_literal = !columns.contains(&other) && values.cells[other].kind != Kind::Null;
            if let Some(column) = columns.iter().position(|&it| it == own && is_literal) {
                let literal = &mut values.cells[other];
                let value = read(column, &String::from_utf8_lossy(&literal.text), edge)?;
                value.into_iter().for_each(|it| it.fill(literal));
            }
            Ok::<_, String>(())
        };
        let (values, mut left) = (&mut self.0.values, vec![&mut self.0.test]);
        while let Some(test) = left.pop() {
            match *test {
                Test::All(ref mut tests) | Test::Any(ref mut tests) => left.extend(tests),
                Test::Not(ref mut test) | Test::IsTrue(ref mut test) => left.push(test),
                Test::Compare([a, b], is_meant) => {
                    for (both, above) in [([a, b], Ordering::Greater), ([b, a], Ordering::Less)] {
                        let edge = match is_meant(above) {
                            holds if holds == is_meant(above.reverse()) => Edge::Both,
                            holds if holds == is_meant(Ordering::Equal) => Edge::Start,
                            _ => Edge::End,
                        };
                        replace(values, both, edge)?;
                    }
                }
                Test::In(own, _) => {
                    let alone = Condition {
                        test: test.clone(),
                        values: Values::default(),
                        folders: Vec::new(),
                    };
                    let literals = Vec::from_iter(alone.comparisons(own).iter().map(|it| it.other));
                    (literals.iter()).try_for_each(|&it| replace(values, [own, it], Edge::Both))?;
                    // A list is indexed by its literals.
                    *test = values.among(own, literals);
                }
                Test::IsNull(_) | Test::Like(..) => {}
            }
        }
        Ok(())
    }

    /// How many rows satisfy it, among rows whose [`columns`](Self::columns) have these `extents`.
    pub fn matching(&mut self, extents: &[Extent]) -> Matching {
        // The bounds of a column say nothing of its nulls. Those satisfy no comparison, so they matter only for all rows.
        self.fill(extents, true);
        if self.0.holds() == Ok(false) {
            return Matching::None;
        }
        self.fill(extents, false);
        match self.0.must_hold() {
            true => Matching::All,
            false => Matching::Unknown,
        }
    }

    /// Why a value in the last extents that it has judged cannot be compared, if one cannot.
    pub fn fault(&mut self) -> Option<String> {
        self.0.holds().err()
    }

    fn fill(&mut self, extents: &[Extent], are_nulls_harmless: bool) {
        for ((_, cell), extent) in self.0.columns().zip(extents) {
            *cell = Cell::default();
            match extent {
                Extent::Null => cell.set(Kind::Null, &[]),
                Extent::Boolean(value) => cell.set(Kind::Boolean, value.to_string().as_bytes()),
                Extent::Float(value) => cell.set_float(Kind::Single, (*value).into()),
                Extent::Double(value) => cell.set_float(Kind::Double, *value),
                Extent::Only { value, written } => {
                    value.fill(cell);
                    if cell.kind != Kind::Text {
                        cell.text.extend(written.as_bytes());
                    }
                }
                Extent::Within {
                    bounds,
                    may_have_nulls,
                } if are_nulls_harmless || !may_have_nulls => {
                    let cells = cell.bounds.insert(Box::default()).iter_mut();
                    bounds
                        .iter()
                        .zip(cells)
                        .for_each(|(it, cell)| it.fill(cell));
                }
                Extent::Within { .. } | Extent::Unknown => {}
            }
        }
    }
}
