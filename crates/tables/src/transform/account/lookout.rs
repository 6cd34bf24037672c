//! Looking for the keys and the condition's columns in one stretch of a file, for its [`Presence`].

use std::ops::Range;

use skysort_core::facts::{Presence, Sifted, Stretch};
use skysort_core::table::{Format, Table, is_same_name};

use super::Account;
use crate::File;
use crate::folders::Values;
use crate::listing::job_of;

/// So much JSON without a member stands for a file that lacks it.
const TELLING_BYTES: u64 = 64 << 10;

impl Account {
    /// Begins to look for the columns of `table` that no folder gives `file`.
    pub fn begin_stretch(&mut self, table: &Table, file: &dyn File) {
        let path = file.path();
        let around = [path, file.name()].map(|it| Values::in_path(it).unwrap_or_default());
        let is_given = |name: &str| {
            let mut folders = table.folders.iter();
            folders.any(|it| {
                is_same_name(&it.name, name)
                    && (it.outside(path).is_some() || around.iter().any(|it| it.has(name)))
            })
        };
        let names = (table.keys.iter().map(|it| &it.name)).chain(&table.schema.compared);
        let paths = names.map(|it| table.path(it));
        let is_sought = |it: &&[String]| table.format != Format::Lines && !is_given(&it.join("."));
        self.unmet = paths.filter(is_sought).map(<[_]>::to_vec).collect();
    }

    /// Notes which of those columns the file or a row `has`, by their paths.
    #[inline]
    pub fn meet(&mut self, has: impl Fn(&[String]) -> bool) {
        if !self.unmet.is_empty() {
            self.unmet.retain(|it| !has(it));
        }
    }

    /// Ends the `range` of `file`, of which so many rows were `kept` since it had sifted those `before`. Only rows tell
    /// its columns if it `is_json`.
    pub fn end_stretch(
        &mut self,
        table: &Table,
        (file, range, is_json): (&dyn File, Range<u64>, bool),
        (kept, before): (u64, Sifted),
    ) {
        // In an Iceberg table's own files, a missing column is null by definition.
        if table.is_result || table.target.iter().any(|it| it.is_source) {
            return;
        }
        let job = job_of(file.path());
        // A result has sorted its nulls into files of their own.
        let is_telling =
            job.is_none() && range.end - range.start >= TELLING_BYTES.min(file.bytes() / 2);
        let stretch = Stretch {
            job,
            records: kept + self.sifted.records() - before.records(),
            has_filtered: self.sifted.filtered > before.filtered,
            has_kept: kept > 0,
            shows_lack: is_telling || !is_json,
            has: &|path| !self.unmet.iter().any(|it| it == path),
        };
        let own = Presence::of(table, table.target.is_some(), &stretch);
        self.sifted.presence = self.sifted.presence + own;
    }
}
