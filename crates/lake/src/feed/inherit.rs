//! How a run's own options meet the stored ones. Conditions are not among them.

use skysort_core::table::{KeyRequest, is_same_name};
use skysort_engine::spec::{JobSpec, Order};

/// Calls `$each!` for every option of which a run's own value replaces the stored one.
macro_rules! for_single_options {
    ($each:ident) => {
        $each!(order.by);
        $each!(order.unique_by);
        $each!(order.ties.unique);
        $each!(order.ties.keep_together);
        $each!(source.filter.include);
        $each!(source.format);
        $each!(source.separator);
        $each!(source.quote);
        $each!(source.header);
        $each!(source.names);
        $each!(source.skip_lines);
        $each!(transform.select);
        $each!(transform.no_folder_columns);
        $each!(transform.join_spellings);
        $each!(transform.max_bad_rows);
        $each!(transform.allow_cut_files);
        $each!(sink.compression);
    };
}

/// Gives `own` the `stored` options that it lacks, and leaves only those in `stored`.
pub fn inherit(own: &mut JobSpec, stored: &mut JobSpec) {
    // Which rows are duplicates depends on the keys.
    if own.order.by.is_empty() || are_same_keys(&own.order.by, &stored.order.by) {
        if own.order.ties.unique || !own.order.unique_by.is_empty() {
            (stored.order.ties.unique, stored.order.unique_by) = Default::default();
        }
    } else {
        stored.order = Order::default();
    }
    // `--header` and `--names` answer one question.
    if own.source.header == Some(true) || !own.source.names.is_empty() {
        (stored.source.header, stored.source.names) = Default::default();
    }
    macro_rules! unless_given {
        ($($field:ident).+) => {
            match is_default(&own.$($field).+) {
                true => own.$($field).+.clone_from(&stored.$($field).+),
                false => stored.$($field).+ = Default::default(),
            }
        };
    }
    for_single_options!(unless_given);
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
}

/// Takes from `own` the options that are `stored` already.
pub fn leave_out(own: &mut JobSpec, stored: &JobSpec) {
    macro_rules! unless_stored {
        ($($field:ident).+) => {
            if own.$($field).+ == stored.$($field).+ {
                own.$($field).+ = Default::default();
            }
        };
    }
    for_single_options!(unless_stored);
    (own.source.filter.exclude).retain(|it| !stored.source.filter.exclude.contains(it));
    let (own, stored) = (&mut own.transform, &stored.transform);
    own.types.retain(|it| !stored.types.contains(it));
    own.drop.retain(|it| !stored.drop.contains(it));
    own.nulls.retain(|it| !stored.nulls.contains(it));
}

/// Whether both name the same columns in the same directions, however they spell them and their types.
fn are_same_keys(own: &[KeyRequest], stored: &[KeyRequest]) -> bool {
    let is_same = |(a, b): (&KeyRequest, &KeyRequest)| {
        is_same_name(&a.name, &b.name) && a.descending == b.descending
    };
    own.len() == stored.len() && own.iter().zip(stored).all(is_same)
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Puts before the `own` values those `stored` ones that none of them `replaces`, and leaves only those in `stored`.
fn add<T: Clone>(own: &mut Vec<T>, stored: &mut Vec<T>, replaces: impl Fn(&T, &T) -> bool) {
    stored.retain(|it| !own.iter().any(|own| replaces(own, it)));
    own.splice(..0, stored.iter().cloned());
}
