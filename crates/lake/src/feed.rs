//! How a table is fed: the options that each `append` inherits (`journal/a-table-remembers-its-feed.md`).
//!
//! The first `append` stores the options that shape its rows. Later ones change those only if they are told to.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use iceberg::spec::{TableMetadata, TableMetadataBuilder};
use serde::{Deserialize, Serialize};
use skysort_core::input::taken::List;
use skysort_core::table::{Target, is_same_name};
use skysort_engine::spec::{ColumnType, GivenType, JobSpec, Order, Transform};
use skysort_engine::{ErrorKind, Result};

use crate::layout::{column, keys_of, order_id_of};
use crate::unfit;

const PROPERTY: &str = "skysort.feed";
const VERSION: u32 = 1;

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

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Stored {
    version: u32,
    options: JobSpec,
    /// The field id of each column with a `--type`. The type lapses once the name has another.
    ids: BTreeMap<String, i32>,
    /// The id of the table's sort order, or 0. The keys lapse once it has another, unless they tell duplicates.
    order_id: i64,
}

/// The options of one command.
pub struct Feed {
    /// Its own, with those that it inherits.
    pub spec: JobSpec,
    /// Only the latter.
    pub inherited: JobSpec,
    how: Inheriting,
}

impl Feed {
    /// That of a command which gives `table` its `own` options.
    pub fn new(table: &TableMetadata, own: &JobSpec, how: Inheriting) -> Result<Self> {
        let Stored {
            options: mut inherited,
            ids,
            order_id,
            ..
        } = match how.is_off {
            true => Stored::default(),
            false => Stored::of(table)?.unwrap_or_default(),
        };
        let is_current = |name: &String| {
            ids.get(name)
                .is_none_or(|&id| id_of(table, name) == Some(id))
        };
        // The table itself knows which of its strings are JSON, and such a type would bar them as keys.
        let is_needless =
            |it: &GivenType| it.column_type == ColumnType::Json && id_of(table, &it.name).is_some();
        inherited
            .transform
            .types
            .retain(|it| is_current(&it.name) && !is_needless(it));
        inherited.transform.drop.retain(|it| !has(&how.kept, it));
        let Order {
            by,
            ties,
            unique_by,
            ..
        } = &mut inherited.order;
        if ![0, table.default_sort_order_id()].contains(&order_id)
            && !ties.unique
            && unique_by.is_empty()
            && keys_of(table).is_ok()
        {
            by.clear();
        }
        let mut spec = own.clone();
        inherit(&mut spec, &mut inherited);
        if spec.order.by.is_empty() {
            let no_keys =
                |_| ErrorKind::Usage.error("a table needs the columns to sort by: pass --by");
            spec.order.by = keys_of(table).map_err(no_keys)?;
            inherited.order.by.clone_from(&spec.order.by);
        }
        Ok(Self {
            spec,
            inherited,
            how,
        })
    }

    /// Tells the `target` of a job what the command has inherited, and which columns its `table` is not to get back. The
    /// table has this `list` of taken files.
    pub fn describe(&self, table: &TableMetadata, list: &List, target: &mut Target) {
        let (inherited, drop) = (&self.inherited.transform, &self.spec.transform.drop);
        let was_dropped =
            |name: &&String| list.dropped.contains(*name) || inherited.drop.contains(name);
        target.dropped = drop.iter().filter(was_dropped).cloned().collect();
        target.typed = inherited.types.iter().map(|it| it.name.clone()).collect();
        let current = table.current_schema();
        let former = table
            .schemas_iter()
            .flat_map(|it| it.field_id_to_name_map());
        let gone = former
            .filter(|it| current.field_by_id(*it.0).is_none())
            .map(|it| it.1);
        let is_withheld = |name: &&String| {
            !has(&self.how.kept, name) && !has(drop, name) && id_of(table, name).is_none()
        };
        let withheld = BTreeSet::from_iter(gone.chain(&list.dropped).filter(is_withheld));
        target.withheld = withheld.into_iter().cloned().collect();
    }

    /// Whether the command is to store options that `table` lacks, even if no file is new.
    pub fn is_due(&self, table: &TableMetadata) -> bool {
        self.how.remembers
            && Stored::of(table)
                .ok()
                .flatten()
                .is_none_or(|it| it.options != self.lasting())
    }

    /// Stores its options in the `next` version of `table`, if that has none or is to remember them.
    pub fn add_to(
        &self,
        mut next: TableMetadataBuilder,
        table: &TableMetadata,
    ) -> Result<TableMetadataBuilder> {
        if !self.how.remembers && table.properties().contains_key(PROPERTY) {
            return Ok(next);
        }
        let (options, mut order_id) = (self.lasting(), table.default_sort_order_id());
        // The table's order follows the keys that it is told to remember, once it has files in that order.
        if let Ok(Some(own)) = order_id_of(table, &options.order.by)
            && self.how.remembers
            && i64::from(own) != order_id
        {
            order_id = own.into();
            next = next.set_default_sort_order(order_id).map_err(unfit)?;
        }
        let typed = options.transform.types.iter();
        let ids = typed
            .filter_map(|it| Some((it.name.clone(), id_of(table, &it.name)?)))
            .collect();
        let stored = serde_json::to_string(&Stored {
            version: VERSION,
            options,
            ids,
            order_id,
        })
        .map_err(unfit)?;
        next.set_properties([(PROPERTY.to_owned(), stored)].into())
            .map_err(unfit)
    }

    /// The options to store. Unasked, they choose no rows or files and say nothing of how files are written, since next
    /// week's may differ.
    fn lasting(&self) -> JobSpec {
        let (mut all, mut lasting) = (self.spec.clone(), JobSpec::default());
        if self.how.remembers {
            inherit(&mut lasting, &mut all);
            return lasting;
        }
        lasting.order = all.order;
        lasting.transform = Transform {
            condition: None,
            max_bad_rows: None,
            allow_cut_files: false,
            ..all.transform
        };
        lasting
    }
}

impl Stored {
    fn of(table: &TableMetadata) -> Result<Option<Self>> {
        let read = |text: &String| {
            let stored = serde_json::from_str(text)
                .ok()
                .filter(|it: &Self| it.version == VERSION);
            stored.ok_or_else(|| {
                unfit(format!(
                    "its property {PROPERTY} is damaged, or from a later release. To replace it, give every option, \
                     with --no-inherit --remember"
                ))
            })
        };
        table.properties().get(PROPERTY).map(read).transpose()
    }
}

fn id_of(table: &TableMetadata, name: &str) -> Option<i32> {
    column(table.current_schema(), name).map(|it| it.id)
}

fn has(names: &[String], name: &str) -> bool {
    names.iter().any(|it| is_same_name(it, name))
}

/// Gives `own` the `stored` options that it lacks, and leaves only those in `stored`.
fn inherit(own: &mut JobSpec, stored: &mut JobSpec) {
    // Which rows are duplicates depends on the keys.
    if own.order.by.is_empty() || own.order.by == stored.order.by {
        if own.order.ties.unique || !own.order.unique_by.is_empty() {
            (stored.order.ties.unique, stored.order.unique_by) = Default::default();
        }
    } else {
        stored.order = Order::default();
    }
    macro_rules! unless_given {
        ($($($field:ident).+),+) => {$(
            match is_default(&own.$($field).+) {
                true => own.$($field).+.clone_from(&stored.$($field).+),
                false => stored.$($field).+ = Default::default(),
            }
        )+};
    }
    unless_given!(
        order.by,
        order.unique_by,
        order.ties.unique,
        order.ties.keep_together,
        source.filter.include,
        source.format,
        source.separator,
        source.quote,
        source.header,
        source.names,
        source.skip_lines,
        transform.select,
        transform.no_folder_columns,
        transform.join_spellings,
        transform.max_bad_rows,
        transform.allow_cut_files,
        sink.compression
    );
    add(
        &mut own.source.filter.exclude,
        &mut stored.source.filter.exclude,
        PartialEq::eq,
    );
    let (own, stored) = (&mut own.transform, &mut stored.transform);
    add(&mut own.types, &mut stored.types, |a, b| {
        is_same_name(&a.name, &b.name)
    });
    add(&mut own.drop, &mut stored.drop, PartialEq::eq);
    add(&mut own.nulls, &mut stored.nulls, PartialEq::eq);
    stored
        .condition
        .take_if(|it| Some(&*it) == own.condition.as_ref());
    own.condition = match (take(&mut own.condition), stored.condition.clone()) {
        (Some(own), Some(stored)) => Some(format!("({stored}) AND ({own})")),
        (own, stored) => own.or(stored),
    };
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Puts before the `own` values those `stored` ones that none of them `replaces`, and leaves only those in `stored`.
fn add<T: Clone>(own: &mut Vec<T>, stored: &mut Vec<T>, replaces: impl Fn(&T, &T) -> bool) {
    stored.retain(|it| !own.iter().any(|own| replaces(own, it)));
    own.splice(..0, stored.iter().cloned());
}
