//! Reading the values of a row as their columns are bound, and noting what speaks against that.

use skysort_core::facts::{Shown, signs};
use skysort_core::table::{Basis, Binding, ColumnType, Domain, Table};

use super::binding::{assumed, domain_of};
use super::written::figure;
use super::{Cell, Condition, Kind, Written};
use crate::schema::given_type;
use crate::types::{Types, value};

/// A condition whose columns are bound.
pub struct Filter {
    condition: Condition,
    columns: Vec<Column>,
}

struct Column {
    binding: Binding,
    given: Option<ColumnType>,
    cell: usize,
    /// Whether a row can be kept because it is null.
    is_asked_for_null: bool,
    /// Whether it is compared with anything that has no type of its own.
    meets_text: bool,
    /// Whether it is compared with a literal that a double may not keep.
    meets_long_literal: bool,
    /// The [`signs`] of the value in hand.
    signs: u16,
    /// The kind that this would have, if the binding were wrong about text.
    other: Option<Kind>,
}

impl Filter {
    /// That of `table` for the rows of the file at `path`, if it has a condition.
    pub fn of_file(table: &Table, path: &str) -> Result<Option<Self>, String> {
        let Some(condition) = Condition::of_file(table, path)? else {
            return Ok(None);
        };
        let columns = condition.column_cells().map(|cell| {
            let name = condition.values.names[cell].clone().unwrap_or_default();
            let partners = condition.partners(cell);
            let given = given_type(table, &name);
            // Releases up to 0.7.0 did not note that a column had been given its type.
            let told = given.map(|it| Binding::new(&name, domain_of(it), Basis::Told));
            Column {
                given,
                binding: told
                    .filter(|_| table.compared().next().is_none())
                    .or(table.binding(&name))
                    .unwrap_or_else(|| {
                        Binding::new(
                            &name,
                            assumed(&condition, cell, Domain::Float),
                            Basis::Assumed,
                        )
                    }),
                is_asked_for_null: condition.asks_for_null(cell),
                cell,
                meets_long_literal: partners.iter().any(|it| !value::is_short(&it.0.text)),
                meets_text: partners
                    .into_iter()
                    .any(|(it, is_literal)| !is_literal || it.kind >= Kind::Text),
                signs: 0,
                other: None,
            }
        });
        Ok(Some(Self {
            columns: columns.collect(),
            condition,
        }))
    }

    pub fn bindings(&self) -> impl Iterator<Item = &Binding> {
        self.columns.iter().map(|it| &it.binding)
    }

    /// The cell of the column at `index`, for a value that has a type of its own.
    #[inline]
    pub fn cell(&mut self, index: usize) -> &mut Cell {
        let column = &mut self.columns[index];
        (column.signs, column.other) = (0, None);
        &mut self.condition.values.cells[column.cell]
    }

    /// Gives the column at `index` the `written` value.
    #[inline]
    pub fn set(&mut self, index: usize, written: Written<'_>) {
        let column = &mut self.columns[index];
        let cell = &mut self.condition.values.cells[column.cell];
        cell.set_field(column.read(written), written.text());
        cell.is_word = cell.kind == Kind::Null && written.is_vacant();
        if let Some(given) = column.given {
            cell.store_as(given);
        }
    }

    /// Adds these `signs` to those of the value that the column at `index` has been given.
    #[inline]
    pub fn add_signs(&mut self, index: usize, signs: u16) {
        self.columns[index].signs |= signs;
    }

    /// See [`Condition::holds`].
    #[inline]
    pub fn holds(&mut self) -> Result<bool, String> {
        self.condition.holds()
    }

    /// The columns with a word such as `NA` for a null, if the row in hand is kept only because those are no text.
    #[inline]
    pub fn decisive_nulls(&mut self) -> Vec<usize> {
        let Self { condition, columns } = self;
        let is_one = |it: &Column| it.is_asked_for_null && condition.values.cells[it.cell].is_word;
        let words = Vec::from_iter((0..columns.len()).filter(|&it| is_one(&columns[it])));
        let mut holds_with = |kind| {
            words
                .iter()
                .for_each(|&it| condition.values.cells[columns[it].cell].kind = kind);
            condition.holds() == Ok(true)
        };
        // The second call puts the nulls back.
        match words.is_empty() || holds_with(Kind::String) == holds_with(Kind::Null) {
            true => Vec::new(),
            false => words,
        }
    }

    /// Adds what the row in hand has `shown`, which is no bad row, and `is_kept` or filtered.
    #[inline]
    pub fn report(&mut self, is_kept: bool, shown: &mut Shown) {
        let Self { condition, columns } = self;
        let other = |cell| columns.iter().find(|it| it.cell == cell)?.other;
        for (index, column) in columns.iter().enumerate() {
            let (mut all, cell) = (shown.compared(index), column.cell);
            all |= column.signs & !signs::ROUNDED;
            if column.signs & signs::FIGURE != 0
                && column.other.is_some()
                && all & signs::EQUATED == 0
                && condition.hinges_on(cell, false, other)
            {
                all |= signs::EQUATED;
            }
            if column.signs & !all & signs::ROUNDED != 0
                && condition.hinges_on(cell, true, |it| (it == cell).then_some(Kind::Number))
            {
                all |= signs::ROUNDED;
            }
            let mattered = signs::MATTERED | if is_kept { signs::MATTERED_IF_KEPT } else { 0 };
            if column.other.is_some()
                && all & mattered != mattered
                && condition.hinges_on(cell, true, other)
            {
                all |= mattered;
            }
            shown.add_compared(index, all);
        }
    }
}

impl Column {
    /// The kind of the `written` value, whose signs it notes.
    #[inline]
    fn read(&mut self, written: Written<'_>) -> Kind {
        let Binding { domain, basis, .. } = self.binding;
        (self.signs, self.other) = (0, None);
        let as_text = match written {
            Written::Null => return Kind::Null,
            Written::Nested => return Kind::Unordered,
            _ if domain == Domain::Strings => return Kind::Text,
            Written::Bare(_) => Kind::Untyped,
            Written::Field(_) | Written::String(_) => Kind::String,
        };
        let (is_sure, bound) = (
            matches!(basis, Basis::Told | Basis::Usage),
            Kind::of(domain),
        );
        if written.is_vacant() || is_sure && written.text().is_empty() {
            let (kind, other) = if domain.is_text() {
                (as_text, Kind::Null)
            } else {
                (Kind::Null, as_text)
            };
            self.other = Some(other).filter(|_| !is_sure);

            return kind;
        }
        if basis == Basis::Told {
            return if domain.is_text() { as_text } else { bound };
        }
        let types = if is_sure {
            Written::Field(written.text())
        } else {
            written
        }
        .types();
        let is_bound = |own: &Kind| {
            *own == bound
                || bound.is_number() && (own.is_number() || is_sure && *own == Kind::Boolean)
        };
        let takes_any = domain.is_text();
        let Some(own) = figure(types).filter(|own| takes_any || is_bound(own)) else {
            // A column that is known to be text needs no sign.
            if !domain.is_text() || basis == Basis::Assumed {
                self.signs = signs::WORD;
            }
            // Digits may be the first of a column of codes, and the condition judges text beside a timestamp.
            if domain.is_text()
                || written.text().is_empty()
                || basis > Basis::Sample
                || basis == Basis::Sample && (bound.is_number() || bound == Kind::Instant)
            {
                return as_text;
            }
            self.other = Some(as_text).filter(|_| !is_sure);
            return if bound.is_number() {
                Kind::Number
            } else {
                bound
            };
        };
        self.signs = signs_of_figure(types, own);
        let may_matter = self.meets_text && !is_sure && own != Kind::Instant;
        if domain.is_text() {
            self.other = may_matter.then_some(own);
            return as_text;
        }
        self.other = may_matter.then_some(as_text);
        match own {
            Kind::Double if domain == Domain::Decimal => {
                return Kind::Number;
            }
            Kind::Double if self.meets_long_literal || !value::is_short(written.text()) => {
                self.signs |= signs::ROUNDED
            }
            _ => {}
        }
        own
    }
}

/// The [`signs`] of a value of this `kind`, which fits these `types`.
#[inline]
fn signs_of_figure(types: Types, kind: Kind) -> u16 {
    signs::FIGURE
        | match kind {
            Kind::Boolean | Kind::Instant => 0,
            Kind::Number => signs::DECIMAL,
            _ => types.ruled_out_paddings() << signs::UNPADDED.trailing_zeros(),
        }
}

#[cfg(test)]
mod tests {
    use skysort_core::table::Format;

    use super::*;

    #[test]
    fn a_given_type_holds_without_a_binding() {
        let mut table = Table::new(Format::Csv);
        table.types = vec!["zip=int64".parse().unwrap()];
        table.edits.condition = Some("zip = '7'".to_owned());
        let mut filter = Filter::of_file(&table, "").unwrap().unwrap();
        filter.set(0, Written::Field(b"007"));
        assert_eq!(filter.holds(), Ok(true));
    }
}
