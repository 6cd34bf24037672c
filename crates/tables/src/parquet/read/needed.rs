//! Which row groups of a file, and which of its bytes, the transform needs.

use std::io;
use std::ops::Range;

use skysort_core::table::{Table, is_same_name};

use super::footer::{Footer, RowGroup};
use super::layout::Layout;
use super::{Decoder, MAX_FOOTER_MEMORY_BYTES};
use crate::File;
use crate::parquet::fault::{Fault, Result};
use crate::transform::{Account, Condition, Pruner};

/// Tells from their statistics which row groups have no row that satisfies the condition.
pub(super) struct Screen {
    condition: Option<Condition>,
    /// The [binding folders](Table::binding_folders). If a file has such a column, each row must be compared with its folder.
    folders: Vec<String>,
}

impl Screen {
    pub fn new(table: &Table) -> Result<Self> {
        Ok(Self {
            condition: Condition::of(table).map_err(Fault::Refused)?,
            folders: table.binding_folders().to_vec(),
        })
    }

    /// The footer of a `file` of `table`, with the statistics that it goes by.
    pub fn footer(&mut self, table: &Table, file: &dyn File, memory_bytes: u64) -> Result<Footer> {
        let columns = self.condition.iter_mut().flat_map(Condition::columns);
        let names = columns.filter_map(|(name, _)| table.path(name).last().cloned());
        Footer::read_with(file, memory_bytes, &Vec::from_iter(names))
    }

    /// Whether `group` must be read. If not, `account` counts its rows as filtered, or as deleted.
    pub fn admits(&mut self, layout: &Layout, group: &RowGroup, account: &mut Account) -> bool {
        let has_folder = layout.compared.iter().map(|it| &it.column).any(|column| {
            column.index.is_some_and(|leaf| leaf < group.chunks.len())
                && (self.folders.iter()).any(|it| is_same_name(it, &column.key.name))
        });
        let condition = self.condition.as_mut().filter(|_| !has_folder);
        let may_hold = condition.is_none_or(|condition| {
            condition.may_hold_within(|column, bounds| {
                let compared = &layout.compared[column];
                let is_stored = |leaf: usize| layout.retyped.iter().all(|it| it.leaf != leaf);
                let mut all = group.statistics.iter().filter(|it| is_stored(it.0));
                let (_, statistics) = all.find(|it| Some(it.0) == compared.column.index)?;
                compared.bound(statistics, group.rows, bounds)
            })
        });
        if !may_hold {
            let deleted = account
                .deleted
                .count(group.first_row..group.first_row + group.rows);
            account.sifted.deleted += deleted;
            account.sifted.filtered += group.rows - deleted;
        }
        may_hold
    }
}

impl Pruner {
    /// The only bytes of `file` that a decoder of `table` looks at, in the order of their starts, if it is
    /// sound Parquet. They depend on nothing else.
    pub fn needed_bytes(table: &Table, file: &dyn File) -> io::Result<Option<Vec<Range<u64>>>> {
        match needed_bytes(table, file) {
            Err(Fault::Io(error)) => Err(error),
            other => Ok(other.ok()),
        }
    }
}

fn needed_bytes(table: &Table, file: &dyn File) -> Result<Vec<Range<u64>>> {
    let mut decoder = Decoder::new(table, 0);
    decoder.begin(file.path());
    let (mut screen, account) = (Screen::new(&decoder.table)?, &mut Account::default());
    let footer = screen.footer(table, file, MAX_FOOTER_MEMORY_BYTES)?;
    let layout = decoder.reader(file, &footer, account, 0)?.layout;
    let needed = layout.needed();
    let groups = footer
        .groups
        .iter()
        .filter(|it| screen.admits(layout, it, account));
    let chunks = groups.flat_map(|it| it.chunks.iter().zip(&needed));
    let mut ranges = Vec::from_iter(chunks.filter(|it| *it.1).map(|it| it.0.range.clone()));
    ranges.sort_by_key(|it| it.start);
    ranges.push(footer.groups.last().map_or(0, |it| it.range.end)..file.bytes());
    Ok(ranges)
}
