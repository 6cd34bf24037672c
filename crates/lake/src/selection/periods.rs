//! Hours, days, months and years: as a table's manifests count them, and as a condition writes them.

use std::ops::Range;

use skysort_core::table::key::{self, Timestamp};
use skysort_core::table::{Partition, Period};
use skysort_tables::Edge;

const SECOND_NANOS: i128 = 1_000_000_000;

/// The nanoseconds of the `period` that has this `number`, counted from the first of 1970.
pub fn numbered(period: Period, number: i32) -> Option<Range<i128>> {
    // The calendar strays from its means by a few days at most, so the middle of a mean period lies in the true one.
    let mean = SECOND_NANOS
        * match period {
            Period::Hour => 3600,
            Period::Day => 86_400,
            Period::Month => 2_629_746,
            Period::Year => 31_556_952,
        };
    period.around(i128::from(number) * mean + mean / 2)
}

/// The name of the `period` that begins at the nanosecond `start`, such as `2026-03`.
pub fn name(period: Period, start: i128) -> String {
    let [year, month, day, hour, ..] = key::calendar(start.div_euclid(SECOND_NANOS) as i64);
    match period {
        Period::Hour => format!("{year:04}-{month:02}-{day:02}-{hour:02}"),
        Period::Day => format!("{year:04}-{month:02}-{day:02}"),
        Period::Month => format!("{year:04}-{month:02}"),
        Period::Year => format!("{year:04}"),
    }
}

/// The start of the `period` that a `literal` stands for, in a comparison that depends on this `edge` of it.
///
/// A period is written as its name or its first instant. Any other time must meet a period's boundary with that edge, as
/// in `month <= '2026-04-30'`. Otherwise it would cut a period in two, or could mean one period as well as several.
pub fn meant(period: Period, literal: &str, edge: Edge) -> Option<i128> {
    let written = span(literal)?;
    let own = period.around(written.start)?;
    let fits = match edge {
        Edge::Start => written.start == own.start,
        Edge::End if written.end == own.end => true,
        Edge::End | Edge::Both => written.start == own.start && written.end <= own.end,
    };
    fits.then_some(own.start)
}

/// How a condition may write a `period`.
pub fn form(period: Period) -> &'static str {
    match period {
        Period::Hour => "an hour, such as '2026-03-05-09'",
        Period::Day => "a day, such as '2026-03-05'",
        Period::Month => "a month, such as '2026-03'",
        Period::Year => "a year, such as 2026",
    }
}

/// The nanoseconds that a `literal` names: those of a period, or none for an instant.
fn span(literal: &str) -> Option<Range<i128>> {
    let named = |period| {
        let level = Partition {
            name: String::new(),
            period: Some(period),
            clock: None,
            has_plain_marks: false,
        };
        let start = Timestamp::parse(level.key_value(literal).as_bytes())?.nanoseconds;
        period
            .around(start)
            .filter(|_| name(period, start) == literal)
    };
    let instant = || {
        let time = Timestamp::parse(literal.as_bytes()).filter(|it| it.has_time)?;
        Some(time.nanoseconds..time.nanoseconds)
    };
    let periods = [Period::Year, Period::Month, Period::Day, Period::Hour];
    periods.into_iter().find_map(named).or_else(instant)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_gives_the_period_after_that_of_the_one_before() {
        for period in [Period::Hour, Period::Day, Period::Month, Period::Year] {
            assert_eq!(numbered(period, 0).unwrap().start, 0);
            for number in -30_000..30_000 {
                let [own, next] = [number, number + 1].map(|it| numbered(period, it).unwrap());
                assert_eq!(own.end, next.start, "{period:?} {number}");
            }
        }
    }
}
