//! The names that Spark's legacy calendar gives to early days. It is the Julian one before 1582-10-15.

use parquet::file::metadata::KeyValue;
use skysort_core::table::{Key, Profile, Table};

use super::cast::is_utc;
use super::meaning::Meaning;
use super::notes::legacy_zone;
use super::old_clocks::OldClocks;
use super::profile::Seen;
use crate::types::value::DAY_NANOS;

/// 1900-01-01 in nanoseconds. Java's old rules give any earlier time the standard offset that its zone has now.
const FIRST_RULED: i128 = -25_567 * DAY_NANOS;

/// 1582-10-15, and the Julian 1 March of the year 0, in days since 1970.
const REFORM: i128 = -141_427;
const FIRST_MARCH: i128 = -719_470;

/// How some stored times are named.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Calendar {
    /// As Parquet prescribes.
    #[default]
    Gregorian,
    /// As Spark did before its version 3, by the clocks of this zone.
    Legacy(OldClocks),
    /// The legacy calendar in a zone whose clocks are unknown, so that no time before 1900 can be named.
    UnknownZone(String),
}

impl Calendar {
    /// Those of the dates, the instants of 64 bits and the INT96 in a file with these `notes`. Spark never moves a
    /// timestamp without a zone.
    pub(crate) fn of_file(notes: &[KeyValue]) -> [Self; 3] {
        let instant = Meaning::Timestamp { nanos: 1 };
        [Meaning::Date, instant, Meaning::Int96].map(|it| Self::of(notes, it))
    }

    /// That of `key` in the result of `table` whose rows have this `profile`.
    pub fn of_key(table: &Table, profile: Option<&Profile>, key: &Key) -> Self {
        let find = || {
            let schema = Seen::of(table, profile?).ok()?.schema().ok()?;
            let field = schema.find(table.path(&key.name))?.field;
            match Meaning::of(field) {
                Meaning::Timestamp { .. } if !is_utc(field) => None,
                meaning => Some(Self::of(&schema.notes, meaning)),
            }
        };
        find().unwrap_or_default()
    }

    fn of(notes: &[KeyValue], meaning: Meaning) -> Self {
        match legacy_zone(notes, meaning) {
            None => Self::Gregorian,
            // Dates have no zone. Spark 2 noted none, and its readers use their own, which here is UTC.
            Some(None) => Self::Legacy(OldClocks::default()),
            Some(Some(name)) => OldClocks::of(&name).map_or(Self::UnknownZone(name), Self::Legacy),
        }
    }

    /// The clocks that name this `time`, unless the calendar is Gregorian there.
    fn clocks(&self, time: i128) -> Result<Option<&OldClocks>, String> {
        match self {
            Self::Legacy(clocks) => Ok(Some(clocks)),
            Self::UnknownZone(name) if time < FIRST_RULED => Err(format!(
                "a time before 1900 is in Spark's legacy calendar for the zone `{name}`, which is unknown. Write the \
                 files again with Spark 3.1 or later, in its CORRECTED rebase mode"
            )),
            Self::Gregorian | Self::UnknownZone(_) => Ok(None),
        }
    }

    /// The Gregorian time that has the name of the `stored` one. Both are in nanoseconds.
    pub(crate) fn named(&self, stored: i128) -> Result<i128, String> {
        let (Some(zone), ..FIRST_RULED) = (self.clocks(stored)?, stored) else {
            return Ok(stored);
        };
        let shown = renamed(stored + zone.standard_offset());
        Ok(shown - zone.offset_when_showing(shown))
    }

    /// The stored time that has the name of this Gregorian one.
    pub fn stored(&self, named: i128) -> Result<i128, String> {
        let Some(zone) = self.clocks(named)? else {
            return Ok(named);
        };
        Ok(
            match julian(named + zone.offset(named)) - zone.standard_offset() {
                stored @ ..FIRST_RULED => stored,
                _ => named,
            },
        )
    }
}

/// The time on a Gregorian clock that has the name which a `legacy` one shows.
fn renamed(legacy: i128) -> i128 {
    let day = legacy.div_euclid(DAY_NANOS);
    if day >= REFORM {
        return legacy;
    }
    let year = (4 * (day - FIRST_MARCH) + 3).div_euclid(1461);
    legacy - (year.div_euclid(100) - year.div_euclid(400) - 2) * DAY_NANOS
}

/// The inverse of that.
fn julian(named: i128) -> i128 {
    // The ten days before the reform have no such time.
    if (REFORM - 10..REFORM).contains(&named.div_euclid(DAY_NANOS)) {
        return REFORM * DAY_NANOS - 1;
    }
    let near = (0..4).fold(named, |legacy, _| legacy + named - renamed(legacy));
    // A Julian leap day that the other calendar lacks has the name of the next day.
    near + i128::from(renamed(near + DAY_NANOS) == named) * DAY_NANOS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_leads_back_to_a_day_of_that_name() {
        for name in ["UTC", "America/Los_Angeles", "GMT+08:00"] {
            let calendar = Calendar::Legacy(OldClocks::of(name).unwrap());
            for day in FIRST_MARCH - 1000..FIRST_RULED / DAY_NANOS + 1000 {
                let named = calendar.named(day * DAY_NANOS).unwrap();
                assert_eq!(calendar.named(calendar.stored(named).unwrap()), Ok(named));
            }
        }
    }
}
