//! Telling from the bounds of a file's columns whether none of its rows satisfy a condition, or all of them.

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

/// What is known of one column in some rows.
#[derive(Clone, Debug)]
pub enum Extent {
    /// Nothing.
    Unknown,
    /// It is null in all of them.
    Null,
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

    /// How many rows satisfy it, among rows whose [`columns`](Self::columns) have these `extents`.
    pub fn matching(&mut self, extents: &[Extent]) -> Matching {
        // The bounds of a column say nothing of its nulls. Those satisfy no comparison, so they matter only for all rows.
        let bound = |are_nulls_harmless: bool| {
            move |column: usize, cells: &mut [Cell; 2]| {
                match &extents[column] {
                    Extent::Null => cells.iter_mut().for_each(|it| it.set(Kind::Null, &[])),
                    Extent::Within {
                        bounds,
                        may_have_nulls,
                    } if are_nulls_harmless || !may_have_nulls => {
                        for (bound, cell) in bounds.iter().zip(cells) {
                            match bound {
                                Bound::Text(text) => cell.set(Kind::Text, text),
                                Bound::Number(key) => cell.set_key(Kind::Number).extend(key),
                                Bound::Instant(key) => cell.set_key(Kind::Instant).extend(key),
                            }
                        }
                    }
                    _ => return None,
                }
                Some(())
            }
        };
        if !self.0.may_hold_within(bound(true)) {
            return Matching::None;
        }
        self.0.may_hold_within(bound(false));
        match self.0.must_hold() {
            true => Matching::All,
            false => Matching::Unknown,
        }
    }
}
