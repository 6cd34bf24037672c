//! What a condition asks of one column, and the type that follows from that and from a sample of its values.

use skysort_core::table::{ColumnType, Evidence, Table};
use skysort_core::word;

use super::{Condition, Kind, Written};
use crate::Error;
use crate::text::fault::excerpt;
use crate::types::{Type, lookalike, value};

/// How a condition uses one column.
#[derive(Default)]
pub struct Usage {
    /// The kind that its literals call for whatever its values are, as `5` and `'2026-03-01'` do.
    pub(super) demanded: Option<Kind>,
    /// The kind that all its literals in quotes look like, if they agree.
    looks: Option<Kind>,
    /// The words that the condition leaves out, as in `n <> 'total'`. They say nothing of the type.
    left_out: Vec<Vec<u8>>,
    /// Whether the condition looks for a word, as in `state = 'ok'`, or names a code such as `A12`.
    seeks_word: bool,
    meets_column: bool,
    /// Whether it is compared with a literal in quotes.
    pub(super) meets_quotes: bool,
    /// Whether it is compared with a literal that a double may not keep.
    pub(super) meets_long_literal: bool,
    pub is_asked_for_null: bool,
    /// Whether it is compared for more than equality.
    pub is_ordered: bool,
    /// Whether it is only held to patterns, which need no type.
    pub(super) is_only_matched: bool,
}

/// The kinds of the values that a sample has in one column.
#[derive(Default)]
pub struct Kinds {
    /// Each once. [`Kind::Text`] is any value that is no figure.
    all: Vec<Kind>,
    /// Whether JSON has a number or a boolean.
    has_bare: bool,
    /// Whether any number is no integer of 64 bits.
    has_wide: bool,
}

impl Usage {
    /// That of the column in `cell`.
    pub(super) fn of(condition: &Condition, cell: usize) -> Self {
        let comparisons = condition.comparisons(cell);
        let is_asked_for_null = condition.asks_for_null(cell);
        let mut usage = Self {
            is_asked_for_null,
            is_ordered: comparisons.iter().any(|it| it.keeps_equal.is_none()),
            is_only_matched: comparisons.is_empty() && !is_asked_for_null,
            ..Self::default()
        };
        let (mut bare, mut quoted) = (None, Vec::new());
        for comparison in comparisons {
            let other = &condition.values.cells[comparison.other];
            let (text, field) = (&other.text, Written::Field(&other.text));
            let looks = field.figure().map(Kind::family);
            let is_word = looks.is_none() && !lookalike::is_figure(text.trim_ascii());
            usage.meets_long_literal |= !value::is_short(text);
            usage.meets_quotes |= other.kind == Kind::Untyped;
            match (other.kind, comparison.keeps_equal) {
                _ if condition.values.names[comparison.other].is_some() => {
                    usage.meets_column = true
                }
                (Kind::Null, _) => {}
                (Kind::Untyped, Some(_)) if field.is_vacant() => {}
                (Kind::Untyped, Some(false)) if is_word && !text.iter().any(u8::is_ascii_digit) => {
                    usage.left_out.push(text.clone())
                }
                (Kind::Untyped, keeps_equal) => {
                    usage.seeks_word |= is_word && keeps_equal.is_some();
                    quoted.push(looks);
                }
                (kind, _) => bare = bare.or(Some(kind)),
            }
        }
        usage.looks = (quoted.first().copied().flatten())
            .filter(|&first| quoted.iter().all(|&it| it == Some(first)));
        usage.demanded = match quoted.contains(&Some(Kind::Instant)) {
            true => Some(Kind::Instant),
            false => bare.filter(|_| quoted.is_empty()),
        };
        usage
    }

    /// Whether the type of the column can change a comparison, since the other side has none of its own.
    pub fn needs_type(&self) -> bool {
        self.meets_quotes || self.meets_column
    }

    /// Whether the condition leaves out any word.
    pub(super) fn leaves_out_words(&self) -> bool {
        !self.left_out.is_empty()
    }

    /// Whether `text` is such a word.
    #[inline]
    pub(super) fn leaves_out(&self, text: &[u8]) -> bool {
        self.left_out.iter().any(|it| it == text)
    }

    /// Adds a sampled value to the column's `kinds`.
    pub fn sample(&self, written: Written<'_>, kinds: &mut Kinds) {
        let kind = match written {
            Written::Null | Written::Nested => return,
            _ if written.is_vacant() || self.leaves_out(written.text()) => return,
            _ => written.figure().unwrap_or(Kind::Text),
        };
        kinds.has_wide |= kind.family() == Kind::Number && !written.types().has(Type::Signed);
        kinds.has_bare |= matches!(written, Written::Bare(_));
        if !kinds.all.contains(&kind) {
            kinds.all.push(kind);
        }
    }

    /// What speaks for the column's type, if a sample of text has these `kinds`.
    pub fn evidence(&self, kinds: &Kinds) -> Evidence {
        let of_family = |family| {
            kinds
                .all
                .iter()
                .copied()
                .filter(|it| it.family() == family)
                .max()
        };
        let mut values = kinds.all.iter().map(|it| it.family());
        let shown = values
            .next()
            .and_then(|first| match values.all(|it| it == first) {
                true => of_family(first),
                false => Some(Kind::Text),
            });
        let sampled = match self.demanded {
            // The values of any other kind are bad rows.
            Some(kind) if of_family(kind).is_some() => of_family(kind),
            Some(_) => shown.filter(|&it| it != Kind::Text || self.meets_quotes),
            None if self.meets_column && kinds.all.contains(&Kind::Instant) => Some(Kind::Instant),
            None if self.seeks_word => shown.filter(|&it| it == Kind::Text),
            None => shown,
        };
        let column_type = |kind| match kind {
            Kind::Boolean => ColumnType::Boolean,
            Kind::Double | Kind::Number if !kinds.has_wide => ColumnType::Int64,
            Kind::Double => ColumnType::Double,
            Kind::Number => ColumnType::widest_decimal(0),
            Kind::Instant => ColumnType::Timestamp,
            _ if kinds.has_bare => ColumnType::Json,
            _ => ColumnType::Text,
        };
        Evidence {
            sampled: sampled.map(column_type),
            assumed: Some(match self.demanded.or(self.looks) {
                // The narrowest of numbers, so that a literal widens no stored type.
                Some(Kind::Number) => ColumnType::Float,
                kind => kind.map_or(ColumnType::Text, column_type),
            }),
            ..Evidence::default()
        }
    }
}

/// Has `pin` give `table` the type of each column in its condition, and refuses a literal of another type.
pub fn pin_columns(
    table: &mut Table,
    mut pin: impl FnMut(&mut Table, &String, &Usage) -> Result<(), Error>,
) -> Result<(), Error> {
    let Some(mut condition) = Condition::of(table).map_err(Error::Input)? else {
        return Ok(());
    };
    table.schema.compared = condition.columns().map(|it| it.0.clone()).collect();
    for cell in Vec::from_iter(condition.column_cells()) {
        let name = condition.values.names[cell].clone().unwrap_or_default();
        pin(table, &name, &Usage::of(&condition, cell))?;
        let kind = table
            .pin(&name)
            .map_or(Kind::Text, |it| Kind::of(it.column_type));
        if table
            .pin(&name)
            .is_some_and(|it| it.column_type == ColumnType::Uuid)
        {
            condition.check_uuids(&name).map_err(Error::Input)?;
        }
        if let Some(literal) = condition.unlike_literal(cell, kind) {
            return Err(Error::Input(format!(
                "`{name}` is {kind}, and --where compares it with {}. Write {kind} there, such as {}. To compare \
                 fields of text by their bytes, pass --type {}",
                excerpt(literal),
                kind.example(),
                word!("{name}=text")
            )));
        }
    }
    Ok(())
}
