//! Telling at a glance that a value changes nothing about its column, as nearly all do.

use skysort_core::records::Token;
use skysort_core::table::{ColumnType, Format, Table};

use super::shape::Shape;
use crate::typed::{Class, Fraction, Held, integer, kind};
use crate::types::{Types, VERSION_PLACES};

pub(super) struct Settled {
    is_json: bool,
    /// Whether the result can have nanoseconds, which an Iceberg table cannot.
    keeps_nanos: bool,
    /// For each class, the types that all its values fit. They are those of its most awkward value.
    fitting: [Types; Class::COUNT],
    /// What has been found to change nothing.
    pub held: Held,
}

impl Settled {
    pub fn new(table: &Table) -> Self {
        let is_json = table.format == Format::Jsonl;
        let bare = |text: &str| match is_json {
            true => Types::OF_COLUMN.fitting_literal(text.as_bytes()),
            false => Types::OF_COLUMN.fitting(text.as_bytes()),
        };
        let mut fitting = [Types::TEXT; _];
        for (sign, is_negative) in [("", false), ("-", true)] {
            for magnitude in [1, Class::LONG_INTEGERS[0], i64::MAX as u64] {
                fitting[Class::of_integer(is_negative, magnitude).index()] =
                    bare(&format!("{sign}{magnitude}"));
            }
        }
        for (places, zone) in [("", ""), ("", "Z"), (".000000001", ""), (".000000001", "Z")] {
            let time = format!("2000-01-01 00:00:00{places}{zone}");
            fitting[Class::of_time(!places.is_empty(), !zone.is_empty()).index()] =
                Types::OF_COLUMN.fitting_string(time.as_bytes());
        }
        for (digits, places) in (1..=VERSION_PLACES + 1).flat_map(|it| [(0, it), (1, it)]) {
            fitting[Class::of_fraction(digits, places).index()] = bare("0.000000001");
        }
        fitting[Class::DATE.index()] = Types::OF_COLUMN.fitting_string(b"2000-01-01");
        fitting[Class::BOOLEAN.index()] = bare("true");
        let fields = table.dialect.as_ref().map(|dialect| dialect.names.len());
        let fields = fields.filter(|&count| count <= Token::COLUMNS.into());
        let columns = match is_json {
            true => table.leads.len(),
            false => fields.unwrap_or(0),
        };
        Self {
            is_json,
            keeps_nanos: table.target.is_none(),
            fitting,
            held: Held::new(columns, table.target.is_some()),
        }
    }

    /// Whether `shape` is sure to hold the value of `token` as it is. It notes if that is so of the whole class. A column that
    /// `is_key` may be text whatever its values are.
    #[inline(always)]
    pub fn holds(&self, shape: &Shape, token: Token<'_>, is_key: bool) -> bool {
        let class = Class::of(token, self.is_json);
        // Under a given type, a time that has no zone may be in UTC.
        let zoned = if matches!(shape, Shape::Given(..)) {
            class.with_zone()
        } else {
            class
        };
        let fits = self.fitting[class.index()]
            | self.fitting[zoned.index()]
            | if is_key { Types::TEXT } else { Types::NONE };
        let holds = match (class, shape) {
            (Class::NULL, Shape::Given(..)) if self.is_json => true,
            (Class::OTHER, _)
            | (
                _,
                Shape::Given(ColumnType::Decimal { .. } | ColumnType::Uuid | ColumnType::Map(_), _),
            ) => false,
            (_, Shape::Given(ColumnType::Epoch { places, is_cut }, _))
                if token.kind == kind::INTEGER =>
            {
                // Every count below the limit is within the years that a time may have, and every one of nanoseconds.
                let Ok(count) = u64::try_from(integer(token)) else {
                    return false;
                };
                match places {
                    0 | 3 => count < Class::LONG_INTEGERS[usize::from(*places > 0)],
                    6 => return count < 1000 * Class::LONG_INTEGERS[1],
                    _ if self.keeps_nanos || *is_cut => true,
                    _ => return count.is_multiple_of(1000),
                }
            }
            (_, &(Shape::Scalar(types) | Shape::Fractions(types, _) | Shape::Given(_, types))) => {
                class == Class::NULL && self.is_json || types & fits == types
            }
            _ => false,
        };
        // A field with few places may be a version.
        if holds && !self.is_json && token.kind == kind::FRACTION && class != Class::LONG_FRACTION {
            let Fraction { digits, places, .. } = Fraction::of(token);
            match shape {
                Shape::Fractions(_, known) if !known.have_all_like(digits, places) => {
                    return known.have(digits, places);
                }
                Shape::Scalar(types) if *types != Types::TEXT => return false,
                _ => {}
            }
        }
        if holds {
            self.held.add(token.column, class);
        }
        holds
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::parquet::datum::Leaf;
    use crate::typed::tests::{csv_typer, value};

    #[test]
    fn a_token_has_the_effect_and_the_datum_that_its_text_has() {
        let (rng, mut typer) = (&mut StdRng::seed_from_u64(0), csv_typer());
        let (settled, mut held) = (Settled::new(&Table::new(Format::Csv)), 0);
        let amounts = [(0, 600), (2, 600), (3, 600), (0, 20), (2, 20)].map(|(places, count)| {
            let mut shape = Shape::Null;
            for amount in (0..count).map(|it| f64::from(it) / 4.0) {
                let padded = format!("{amount:.places$}");
                shape.add_field(
                    if places == 0 {
                        amount.to_string()
                    } else {
                        padded
                    }
                    .as_bytes(),
                );
            }
            shape
        });
        for _ in 0..50_000 {
            let amount = format!(
                "{:.*}",
                rng.random_range(1..4),
                f64::from(rng.random_range(0..80)) / 8.0
            );
            let others = [
                value(rng),
                value(rng),
                amount,
                "True".into(),
                "2026-02-28".into(),
                "2263-01-01".into(),
            ];
            let (first, next) = (others.choose(rng).unwrap(), others.choose(rng).unwrap());
            let mut shape = Shape::Null;
            shape.add_field(first.as_bytes());
            // So many amounts that only their padding still counts.
            if let Some(amounts) = amounts.choose(rng).filter(|_| rng.random()) {
                shape.clone_from(amounts);
            }
            let before = shape.clone();
            shape.add_field(next.as_bytes());
            let token = typer.parse(next.as_bytes()).0.item().token;
            if settled.holds(&before, token, false) {
                assert_eq!(shape, before, "{first}, {next}");
                held += usize::from(shape != Shape::Scalar(Types::TEXT));
            }
            let scalar = shape.scalar().unwrap();
            let (mut of_token, mut of_text) = (Vec::new(), Vec::new());
            if (scalar.put_token(token, Leaf::TOP_LEVEL, &mut of_token)).is_some() {
                scalar.put(next.as_bytes(), Leaf::TOP_LEVEL, &mut of_text);
                assert_eq!(of_token, of_text, "{first}, {next}");
            }
        }
        assert!(held > 1000, "{held}");
    }
}
