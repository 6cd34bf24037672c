//! Telling at a glance that a value changes nothing about its column, as nearly all do.

use skysort_core::records::Token;
use skysort_core::table::ColumnType;

use super::shape::Shape;
use crate::typed::{Fraction, Time, integer, kind};
use crate::types::{Types, VERSION_PLACES};

/// Integers from these on have too many digits for the finest decimals, and may be too long for a key
/// of doubles.
const LONG_INTEGERS: [u64; 2] = [10u64.pow(11), 10u64.pow(14)];

/// For each class of token, the types that all its values fit. They are those of its most awkward value.
pub(super) struct Settled {
    is_json: bool,
    /// By sign, and by how many of [`LONG_INTEGERS`] they reach.
    integers: [[Types; 3]; 2],
    fractions: Types,
    booleans: Types,
    /// By whether they have digits beyond microseconds, and a zone.
    times: [[Types; 2]; 2],
}

impl Settled {
    pub fn new(is_json: bool) -> Self {
        let bare = |text: &str| match is_json {
            true => Types::OF_COLUMN.fitting_literal(text.as_bytes()),
            false => Types::OF_COLUMN.fitting(text.as_bytes()),
        };
        let integers = [1, LONG_INTEGERS[0], i64::MAX as u64];
        let time = |places, zone| {
            Types::OF_COLUMN.fitting_string(format!("2000-01-01 00:00:00{places}{zone}").as_bytes())
        };
        Self {
            is_json,
            integers: ["", "-"].map(|sign| integers.map(|it| bare(&format!("{sign}{it}")))),
            fractions: bare("0.000000001"),
            booleans: bare("true"),
            times: ["", ".000000001"].map(|places| ["", "Z"].map(|zone| time(places, zone))),
        }
    }

    /// Whether `shape` is sure to hold the value of `token` as it is. A column that `is_key` may be
    /// text whatever its values are.
    #[inline(always)]
    pub fn holds(&self, shape: &Shape, token: Token<'_>, is_key: bool) -> bool {
        let types = match *shape {
            Shape::Given(ColumnType::Decimal { .. }, _) => return false,
            Shape::Scalar(types) | Shape::Fractions(types, _) | Shape::Given(_, types) => types,
            _ => return false,
        };
        let fits = match token.kind {
            kind::INTEGER => {
                let value = integer(token);
                let [long, longer] =
                    LONG_INTEGERS.map(|it| usize::from(value.unsigned_abs() >= it));
                self.integers[usize::from(value < 0)][long + longer]
            }
            kind::FRACTION if self.is_json || Fraction::of(token).places > VERSION_PLACES => {
                self.fractions
            }
            kind::TIME => {
                let time = Time::of(token);
                let [local, utc] = self.times[usize::from(time.micros().is_none())];
                match shape {
                    _ if time.has_zone() => utc,
                    Shape::Given(..) => local | utc,
                    _ => local,
                }
            }
            kind::WRITTEN if self.is_json => match token.bytes() {
                [b't' | b'f', ..] => self.booleans,
                [b'n', ..] => return true,
                _ => return false,
            },
            kind::OBJECT | kind::ARRAY => return false,
            _ => Types::TEXT,
        };
        types & (fits | if is_key { Types::TEXT } else { Types::NONE }) == types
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
        let (settled, mut held) = (Settled::new(false), 0);
        for _ in 0..50_000 {
            let (first, next, mut shape) = (value(rng), value(rng), Shape::Null);
            shape.add_field(first.as_bytes());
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
