//! Reading the values of a row as their columns are pinned.
//!
//! A guessed pin must give the answer that all the rows would have given. So a value that contradicts it makes a bad
//! row, and so does one that has a second reading under which the condition comes out otherwise.

use skysort_core::table::{self, ColumnType, Pin, Source, Table};
use skysort_core::word;

use super::{Cell, Condition, Kind, Usage, Written};
use crate::text::fault::excerpt;
use crate::types::{lookalike, value};

/// A condition whose columns are pinned.
pub struct Filter {
    condition: Condition,
    columns: Vec<Column>,
}

struct Column {
    name: String,
    pin: Pin,
    usage: Usage,
    cell: usize,
    /// Why the value in hand may not be what its cell says.
    doubt: Option<Doubt>,
}

#[derive(Clone, Copy)]
enum Doubt {
    /// It contradicts the guessed type.
    Misfit,
    /// It would be of this kind under another guess.
    MayBe(Kind),
}

/// The fault of a row or a file that has the column `name` in two cases, which the sample did not.
pub fn unknown_twin(name: &str) -> String {
    format!(
        "`{name}` stands beside a column that differs from it only in case. The sample had no such pair, so --where \
         takes the one for the other. Rename one, or name this file as the first INPUT"
    )
}

impl Filter {
    /// That of `table` for the rows of the file at `path`, if it has a condition.
    pub fn of_file(table: &Table, path: &str) -> Result<Option<Self>, String> {
        let Some(condition) = Condition::of_file(table, path)? else {
            return Ok(None);
        };
        let columns = condition.column_cells().map(|cell| {
            let name = condition.values.names[cell].clone().unwrap_or_default();
            let usage = Usage::of(&condition, cell);
            let assumed = || {
                usage
                    .evidence(&Default::default())
                    .resolve(table.path(&name))
            };
            Column {
                pin: (table.pin(&name).cloned().or_else(assumed)).expect("a type is assumed"),
                name,
                usage,
                cell,
                doubt: None,
            }
        });
        Ok(Some(Self {
            columns: columns.collect(),
            condition,
        }))
    }

    /// Its condition, for values that all have types of their own.
    pub fn condition(&mut self) -> &mut Condition {
        &mut self.condition
    }

    /// What the condition calls each column, and the column's pin.
    pub fn columns(&self) -> impl Iterator<Item = (&String, &Pin)> {
        self.columns.iter().map(|it| (&it.name, &it.pin))
    }

    /// The cell of the column at `index`, for a value that has a type of its own.
    #[inline]
    pub fn cell(&mut self, index: usize) -> &mut Cell {
        let column = &mut self.columns[index];
        column.doubt = None;
        &mut self.condition.values.cells[column.cell]
    }

    /// Gives the column at `index` the `written` value.
    #[inline]
    pub fn set(&mut self, index: usize, written: Written<'_>) {
        let column = &mut self.columns[index];
        let cell = &mut self.condition.values.cells[column.cell];
        // A comparison needs a time's key anyway, so reading that tells whether it is one.
        let is_time = Kind::of(column.pin.column_type) == Kind::Instant
            && matches!(written, Written::Field(_) | Written::String(_))
            && {
                cell.set_field(Kind::Instant, written.text());
                cell.read_as(Kind::Instant)
            };
        column.doubt = None;
        if !is_time {
            let kind;
            (kind, column.doubt) = column.read(written);
            cell.set_field(kind, written.text());
            cell.is_word = kind == Kind::Null && written.is_vacant();
        }
        cell.may_be_version = column.pin.source.is_guess() && matches!(written, Written::Field(_));
        if column.pin.source == Source::Option || column.pin.column_type == ColumnType::Uuid {
            cell.store_as(column.pin.column_type);
        }
    }

    /// Whether the values in hand satisfy the condition. The error says why their row is a bad one.
    #[inline]
    pub fn holds(&mut self) -> Result<bool, String> {
        match self.columns.iter().any(|it| it.doubt.is_some()) {
            true => self.holds_despite_doubts(),
            false => self.condition.holds(),
        }
    }

    fn holds_despite_doubts(&mut self) -> Result<bool, String> {
        let Self { condition, columns } = self;
        let mut others = Vec::new();
        for column in &*columns {
            match column.doubt {
                Some(Doubt::Misfit) => return Err(column.misfit(condition)),
                Some(Doubt::MayBe(kind)) => others.push((column, kind)),
                None => {}
            }
        }
        let holds = condition.holds()?;
        let together = (others.len() > 1).then_some(&others[..]);
        for changed in others.chunks(1).chain(together) {
            let kinds = changed.iter().map(|it| (it.0.cell, it.1));
            if condition.holds_as(kinds) == Ok(!holds) {
                return Err(changed[0].0.ambiguity(condition, changed[0].1));
            }
        }
        Ok(holds)
    }

    /// The columns with a word such as `NA` for a null, if the row in hand is kept only because those are no text.
    #[inline]
    pub fn decisive_nulls(&mut self) -> Vec<usize> {
        let Self { condition, columns } = self;
        let is_one =
            |it: &Column| it.usage.is_asked_for_null && condition.values.cells[it.cell].is_word;
        let words = Vec::from_iter((0..columns.len()).filter(|&it| is_one(&columns[it])));
        let as_text = words.iter().map(|&it| (columns[it].cell, Kind::Text));
        match words.is_empty() || condition.holds_as(as_text) == Ok(true) {
            true => Vec::new(),
            false => words,
        }
    }
}

impl Column {
    /// Whether Parquet files have it as floats that are compared by their shortest digits, which text would widen.
    #[inline]
    fn has_stored_floats(&self) -> bool {
        (self.pin.column_type, self.pin.source) == (ColumnType::Float, Source::Stored)
    }

    /// Whether its numbers keep all their digits. Otherwise one that a double keeps is that double.
    #[inline]
    fn is_exact(&self) -> bool {
        matches!(self.pin.column_type, ColumnType::Decimal { .. })
    }

    /// The kind of the `written` value.
    #[inline]
    fn read(&self, written: Written<'_>) -> (Kind, Option<Doubt>) {
        let pinned = Kind::of(self.pin.column_type);
        let is_vacant =
            written.is_vacant() || self.usage.demanded.is_some() && written.text().is_empty();
        let is_declared = !self.pin.source.is_guess() && self.pin.column_type != ColumnType::Json;
        match written {
            Written::Null => (Kind::Null, None),
            Written::Nested => (Kind::Unordered, None),
            _ if is_declared && self.pin.column_type == ColumnType::Text => (Kind::Text, None),
            _ if self.has_stored_floats() && !is_vacant => (pinned, Some(Doubt::Misfit)),
            _ if is_declared && (is_vacant || written.text().is_empty()) => (Kind::Null, None),
            _ if is_declared
                && (self.is_exact()
                    || matches!(self.pin.source, Source::Option | Source::Table)) =>
            {
                (pinned, None)
            }
            _ if is_declared => (
                written
                    .figure()
                    .filter(|it| it.family() == pinned.family())
                    .unwrap_or(pinned),
                None,
            ),
            _ if pinned == Kind::Text => self.read_among_text(written, is_vacant),
            _ => self.read_among_figures(written, is_vacant, pinned),
        }
    }

    /// As [`read`](Self::read), in a column that was guessed to be text.
    #[inline]
    fn read_among_text(&self, written: Written<'_>, is_vacant: bool) -> (Kind, Option<Doubt>) {
        let meets_time = self.usage.demanded == Some(Kind::Instant);
        let is_unseen = self.pin.source == Source::Assumed;
        let other = match is_vacant {
            _ if !is_unseen && !meets_time => None,
            true => Some(Kind::Null).filter(|_| !self.usage.leaves_out_words()),
            false => written
                .figure()
                .filter(|&it| is_unseen || it == Kind::Instant),
        };
        let kind = match written {
            Written::Bare(_) => Kind::Untyped,
            _ if meets_time && other != Some(Kind::Instant) => Kind::String,
            _ => Kind::Text,
        };
        (kind, other.map(Doubt::MayBe))
    }

    /// As [`read`](Self::read), in a column that was guessed to be of this `pinned` kind.
    #[inline]
    fn read_among_figures(
        &self,
        written: Written<'_>,
        is_vacant: bool,
        pinned: Kind,
    ) -> (Kind, Option<Doubt>) {
        let usage = &self.usage;
        let is_demanded = usage.demanded.is_some();
        if is_vacant {
            let may_be_text = usage.is_only_matched || usage.leaves_out_words() && !is_demanded;
            return (Kind::Null, may_be_text.then_some(Doubt::MayBe(Kind::Text)));
        }
        match written.figure().filter(|it| it.family() == pinned.family()) {
            Some(Kind::Double) if self.is_exact() => {
                let may_round = usage.meets_long_literal || !value::is_short(written.text());
                (
                    Kind::Number,
                    may_round.then_some(Doubt::MayBe(Kind::Double)),
                )
            }
            Some(kind) => (kind, None),
            // Its comparisons tell whether it is a fault.
            None if is_demanded || usage.is_only_matched || usage.leaves_out(written.text()) => {
                (Kind::String, None)
            }
            None => (Kind::String, Some(Doubt::Misfit)),
        }
    }

    #[cold]
    fn misfit(&self, condition: &Condition) -> String {
        let (name, text) = (&self.name, &condition.values.cells[self.cell].text);
        if self.has_stored_floats() {
            return table::Column::compared_as_floats(name);
        }
        let fault = format!(
            "`{name}` is {}, and --where takes it for {}. To compare the column as text, pass --type {}",
            excerpt(text),
            Kind::of(self.pin.column_type),
            word!("{name}=text")
        );
        match lookalike::is_figure(text.trim_ascii()) {
            true => fault,
            false => format!(
                "{fault}. If that value means null, pass {}",
                word!("--null={}", String::from_utf8_lossy(text))
            ),
        }
    }

    /// The fault of a value that may be of this `other` kind.
    #[cold]
    fn ambiguity(&self, condition: &Condition, other: Kind) -> String {
        let (name, cell) = (&self.name, &condition.values.cells[self.cell]);
        let option = |kind| {
            let column_type = match kind {
                Kind::Null => return word!("--null={}", String::from_utf8_lossy(&cell.text)),
                Kind::Boolean => "boolean",
                Kind::Double => "double",
                Kind::Number => "decimal(38,18)",
                Kind::Instant => "timestamp",
                _ => "text",
            };
            format!("--type {}", word!("{name}={column_type}"))
        };
        format!(
            "`{name}` is {}, and whether --where keeps the row depends on a type that the sample does not settle. Pass \
             {} or {}",
            excerpt(&cell.text),
            option(cell.kind),
            option(other)
        )
    }
}
