//! How a table is fed: the options that each `append` inherits (`journal/a-table-remembers-its-feed.md`).
//!
//! The first `append` stores the options that shape its rows. Later ones change those only if they are told to, and
//! only from the version of the table that they commit to.

pub mod former;
mod inherit;
mod stored;

use std::collections::BTreeSet;

use iceberg::spec::{TableMetadata, TableMetadataBuilder};
use skysort_core::input::taken::List;
use skysort_core::table::{Target, is_same_name};
use skysort_core::{shell, word};
use skysort_engine::spec::{JobSpec, Transform};
use skysort_engine::{ErrorKind, Result};

use self::inherit::inherit;
use self::stored::Stored;
use crate::layout::{column, keys_of, order_id_of};
use crate::unfit;

/// What a command does about the options that its table has stored.
#[derive(Clone, Debug, Default)]
pub struct Inheriting {
    /// Whether it takes none of them: `--no-inherit`.
    pub is_off: bool,
    /// The columns that it adds though they were dropped before: `--keep`.
    pub kept: Vec<String>,
    /// Whether its options, with all that it inherits, become the table's: `--remember`.
    pub remembers: bool,
}

/// The options of one command.
pub struct Feed {
    /// Those that it was given, with those that it inherits.
    pub spec: JobSpec,
    /// Only the latter.
    pub inherited: JobSpec,
    /// Only the former.
    own: JobSpec,
    how: Inheriting,
    /// What the table had stored, as it applies to the table's present columns.
    stored: Stored,
}

impl Feed {
    /// That of a command which gives `table` its `own` options.
    pub fn new(table: &TableMetadata, own: &JobSpec, how: Inheriting) -> Result<Self> {
        let mut stored = match how.is_off {
            true => Stored::default(),
            false => Stored::of(table)?.unwrap_or_default().following(table),
        };
        keep(&mut stored.options.transform, &how.kept)?;
        let (mut spec, mut inherited) = (own.clone(), stored.options.clone());
        inherit(&mut spec, &mut inherited);
        let others = stored.conditions.iter();
        inherited.transform.condition =
            all_of(others.filter(|it| Some(*it) != own.transform.condition.as_ref()));
        let conditions = [&inherited, own].map(|it| &it.transform.condition);
        spec.transform.condition = all_of(conditions.into_iter().flatten());
        if spec.order.by.is_empty() {
            let no_keys =
                |_| ErrorKind::Usage.error("a table needs the columns to sort by: pass --by");
            spec.order.by = keys_of(table).map_err(no_keys)?;
            inherited.order.by.clone_from(&spec.order.by);
        }
        Ok(Self {
            spec,
            inherited,
            own: own.clone(),
            how,
            stored,
        })
    }

    /// Tells the `target` of a job what the command has inherited, and which columns its `table` is not to get back. The
    /// table has this `list` of taken files.
    pub fn describe(&self, table: &TableMetadata, list: &List, target: &mut Target) {
        let (inherited, drop) = (&self.inherited.transform, &self.spec.transform.drop);
        let was_dropped =
            |name: &&String| list.dropped.contains(*name) || inherited.drop.contains(name);
        let selected = inherited.select.iter();
        target.dropped = (drop.iter().filter(was_dropped))
            .chain(selected.filter(|it| id_of(table, it).is_none()))
            .cloned()
            .collect();
        target.typed = inherited.types.iter().map(|it| it.name.clone()).collect();
        let is_withheld = |name: &String| {
            let mut wanted = [&self.how.kept, &self.stored.kept, drop].into_iter();
            !wanted.any(|it| has(it, name)) && id_of(table, name).is_none()
        };
        let withheld = former::dropped(table, list).filter(is_withheld);
        target.withheld = Vec::from_iter(BTreeSet::from_iter(withheld));
        let news = news(&self.own, &self.stored).options();
        target.unremembered = Vec::from_iter(news.into_iter().map(shell::quoted)).join(" ");
    }

    /// Whether the command has options to store in `table`, even if no file is new. A table of 0.9.1 or earlier
    /// gets them with its tag, in the run that an upgrade asks for.
    pub fn is_due(&self, table: &TableMetadata) -> bool {
        let is_stored = |next| Stored::of(table).is_ok_and(|it| it == Some(next));
        match Stored::is_in(table) {
            true => self.how.remembers && !self.next(table).is_ok_and(is_stored),
            false => self.how.remembers || crate::taken::tag::is_due(table),
        }
    }

    /// Stores the options that the `next` version of `table` is to have.
    pub fn add_to(
        &self,
        mut next: TableMetadataBuilder,
        table: &TableMetadata,
    ) -> Result<TableMetadataBuilder> {
        // A run that inherits nothing does not depend on what is stored, which may be a later release's.
        if self.how.is_off && !self.how.remembers && Stored::of(table).is_err() {
            return Ok(next);
        }
        let stored = self.next(table)?;
        if self.how.remembers && stored.order_id != table.default_sort_order_id() {
            next = next
                .set_default_sort_order(stored.order_id)
                .map_err(unfit)?;
        }
        stored.add_to(next, table)
    }

    /// What `table` is to have stored after this command. It starts from what `table` has now, so that the command
    /// undoes nothing that another has stored since it began.
    fn next(&self, table: &TableMetadata) -> Result<Stored> {
        let mut next = match self.how.remembers {
            true => Self::new(table, &self.own, self.how.clone())?.remembered(table),
            false => Stored::of(table)?.unwrap_or_else(|| self.first()),
        };
        let (kept, drop) = (&self.how.kept, &self.own.transform.drop);
        next.kept.retain(|it| !has(drop, it) && !has(kept, it));
        let lasts = |it: &&String| self.how.remembers || has(drop, it);
        next.kept.extend(kept.iter().filter(lasts).cloned());
        next.kept.retain(|it| id_of(table, it).is_none());
        Ok(next.with_ids(table))
    }

    /// What is stored unasked. It chooses no rows or files and says nothing of how files are written, since next week's
    /// may differ.
    fn first(&self) -> Stored {
        let mut options = JobSpec {
            order: self.spec.order.clone(),
            transform: Transform {
                condition: None,
                max_bad_rows: None,
                allow_cut_files: false,
                ..self.spec.transform.clone()
            },
            ..JobSpec::default()
        };
        options.transform.drop.retain(|it| !has(&self.how.kept, it));
        Stored::new(options)
    }

    /// What `--remember` stores in `table`.
    fn remembered(mut self, table: &TableMetadata) -> Stored {
        let mut next = Stored::new(JobSpec::default());
        inherit(&mut next.options, &mut self.spec);
        (next.options.transform.drop).retain(|it| !has(&self.how.kept, it));
        (next.conditions, next.kept) = (self.stored.conditions, self.stored.kept);
        let own = self.own.transform.condition;
        next.conditions
            .extend(own.filter(|it| !next.conditions.contains(it)));
        // The table's order follows the keys that it is told to remember, once it has files in that order.
        if let Ok(Some(own)) = order_id_of(table, &next.options.order.by) {
            next.order_id = own.into();
        }
        next
    }
}

/// Those of a run's `own` options that `--remember` would add to the `stored` ones.
fn news(own: &JobSpec, stored: &Stored) -> JobSpec {
    let mut news = JobSpec::default();
    inherit(&mut news, &mut own.clone());
    inherit::leave_out(&mut news, &stored.options);
    let condition = own.transform.condition.clone();
    news.transform.condition = condition.filter(|it| !stored.conditions.contains(it));
    news
}

/// Has the `stored` options let the `kept` columns in.
fn keep(stored: &mut Transform, kept: &[String]) -> Result<()> {
    stored.drop.retain(|it| !has(kept, it));
    for name in kept {
        if let Some(outer) = stored.drop.iter().find(|it| is_within(name, it)) {
            return Err(ErrorKind::Usage.error(format!(
                "the table leaves out all of `{outer}`, so --keep cannot add only `{name}`. Pass --keep {}, and name its \
                 other fields in --drop",
                word!("{outer}")
            )));
        }
        if !stored.select.is_empty() && !stored.select.iter().any(|it| is_within(name, it)) {
            stored.select.retain(|it| !is_within(it, name));
            stored.select.push(name.clone());
        }
    }
    Ok(())
}

/// The condition that holds where all these `conditions` do.
fn all_of<'a>(conditions: impl Iterator<Item = &'a String>) -> Option<String> {
    // A comment runs to the end of its line.
    let enclosed = |it: &str| format!("({it}{})", if it.contains("--") { "\n" } else { "" });
    (conditions.cloned()).reduce(|a, b| format!("{} AND {}", enclosed(&a), enclosed(&b)))
}

fn id_of(table: &TableMetadata, name: &str) -> Option<i32> {
    column(table.current_schema(), name).map(|it| it.id)
}

fn has(names: &[String], name: &str) -> bool {
    names.iter().any(|it| is_same_name(it, name))
}

/// The column `name` and then the names of those that it may lie in, from the nearest, each with the rest of `name`.
fn outwards(name: &str) -> impl Iterator<Item = (&str, &str)> {
    let dots = name.rmatch_indices('.').map(|it| it.0);
    [name.len()]
        .into_iter()
        .chain(dots)
        .map(|at| name.split_at(at))
}

/// Whether the column `name` is the `outer` one, or lies in it.
fn is_within(name: &str, outer: &str) -> bool {
    outwards(name).any(|it| is_same_name(it.0, outer))
}
