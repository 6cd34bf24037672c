//! Files of delimited text whose headers differ. Their columns are matched by name.

use std::collections::HashSet;

use skysort_core::table::{Dialect, Table, find_columns, is_same_name};

use super::csv::Syntax;
use super::csv::first_line::has_type;
use super::csv::header::{Candidate, line_starts};
use super::decoder::after_bom;
use super::fault::list;
use super::folders::add_to_header;
use super::head::Head;
use super::lines;
use crate::listing::job_of;
use crate::transform::names::edited;
use crate::{Error, Listing, parquet};

/// `table` with the header of the file that starts with `text`, if it has one that is like the table's.
/// That is the first line that has the most of the table's names.
pub fn with_own_header(table: &Table, text: &[u8], is_last: bool) -> Option<Table> {
    let (syntax, dialect) = Syntax::of(table).zip(table.dialect.as_ref())?;
    let text = &text[lines::skipped_end(table.skip_lines, text, is_last).ok()??..];
    let known = HashSet::<_>::from_iter(dialect.names.iter().map(|it| it.to_lowercase()));
    let records = line_starts(text, after_bom(text))
        .filter_map(|at| Candidate::at(text, at, is_last, syntax));
    let shared = |record: &Candidate<'_>| {
        record
            .names()
            .filter(|it| known.contains(&it.to_lowercase()))
            .count()
    };
    let header = records.min_by_key(|record| std::cmp::Reverse(shared(record)))?;
    let mut names = Vec::from_iter(header.names());
    let are_names = (names.iter())
        .all(|it| known.contains(&it.to_lowercase()) || !has_type(it) && !it.contains('\r'));
    let is_like = 2 * shared(&header) >= names.len().min(known.len());
    let are_distinct = |names: &[String]| HashSet::<_>::from_iter(names).len() == names.len();
    let written = names.clone();
    for name in &mut names {
        if let [column] = find_columns(&dialect.names, name)[..]
            && !written.contains(&dialect.names[column])
        {
            name.clone_from(&dialect.names[column]);
        }
    }
    (are_names && is_like && are_distinct(&names) && are_distinct(&dialect.names)).then_some(())?;
    let mut own = table.clone();
    own.keys
        .retain(|key| names.contains(&key.name) || !dialect.names.contains(&key.name));
    let header = Some(str::from_utf8(header.bytes).ok()?.to_owned());
    own.dialect = Some(Dialect {
        header,
        names,
        ..dialect.clone()
    });
    Some(own)
}

/// Adds to the header of `table` the columns that only some of the files have: those with these `heads`,
/// and those whose starts are in `listing`.
pub fn add_columns(table: &mut Table, listing: &Listing, heads: &[Head<'_>]) -> Result<(), Error> {
    let has_header = (table.dialect.as_ref()).is_some_and(|it| it.header.is_some());
    let starts = listing
        .starts
        .iter()
        .filter_map(|it| Head::new(it, listing.folders.path(it), &listing.request).ok());
    let starts = Vec::from_iter(starts);
    let mut all = Vec::from_iter(
        heads
            .iter()
            .chain(&starts)
            .filter(|it| has_header && !it.is_blank()),
    );
    // An earlier result keeps the order of its columns.
    all.sort_by_key(|head| (job_of(head.path).is_none(), head.name()));
    let (mut each, mut spelt) = (Vec::new(), HashSet::new());
    for head in all {
        let own = head.own_table(table).dialect.clone();
        if let Some((header, syntax)) = own
            .as_ref()
            .and_then(|it| it.header.as_ref())
            .zip(Syntax::of(table))
        {
            spelt.extend(
                Candidate::at(header.as_bytes(), 0, true, syntax)
                    .iter()
                    .flat_map(Candidate::names),
            );
        }
        let names = own.map(|it| it.names).unwrap_or_default();
        for name in names.iter().filter(|name| !listing.folders.has(name)) {
            add_column(table, name)?;
        }
        each.push(names);
    }
    let file = heads.first().map_or("the input", Head::name);
    check_beside_others(&spelt, listing).map_err(|what| Error::Input(format!("{file}: {what}")))?;
    if let Some(target) = listing.request.target.as_deref() {
        spelt.retain(|name| !listing.request.edits.drop.contains(name));
        parquet::check_twins(target, Vec::from_iter(spelt))?;
    }
    each.dedup();
    let names = table.dialect.iter().flat_map(|it| &it.names);
    let is_sparse =
        |name: &&String| !listing.folders.has(name) && each.iter().any(|own| !own.contains(name));
    table.schema.sparse_columns = names.filter(is_sparse).cloned().collect();
    Ok(())
}

/// Refuses a header with these `names` unless they are like the columns of the Iceberg table that it joins, or of the
/// Parquet files in `listing`. Beside those a file may lack even a key, so nothing else would tell a header from a row.
fn check_beside_others(names: &HashSet<String>, listing: &Listing) -> Result<(), String> {
    let request = &listing.request;
    let mut paths =
        parquet::paths_in_target(request.target.as_deref()).map_err(|it| it.to_string())?;
    if names.is_empty() || paths.is_empty() && !listing.is_mixed {
        return Ok(());
    }
    paths.extend(listing.stored_paths.iter().cloned());
    paths.sort();
    paths.dedup();
    let has = |name: &str| names.iter().any(|it| is_same_name(it, name));
    for name in edited(request)?
        .iter()
        .chain(request.keys.iter().map(|it| &it.name))
    {
        if let Some(path) = paths
            .iter()
            .find(|it| it.len() > 1 && is_same_name(&it.join("."), name))
            && has(&path[0])
            && !has(name)
            && !request.edits.drop.contains(&path[0])
        {
            return Err(format!(
                "`{}` is one field here, so no option can reach `{name}`. Write the file again as JSON Lines",
                path[0]
            ));
        }
    }
    let columns = paths.iter().filter(|it| it.len() == 1).map(|it| &it[0]);
    let columns = Vec::from_iter(columns.filter(|it| !listing.folders.has(it)));
    let shared = columns.iter().filter(|it| has(it)).count();
    let is_search = request.target.iter().any(|it| it.is_search);
    let keys = Vec::from_iter(
        request
            .keys
            .iter()
            .filter(|it| is_search || !listing.folders.has(&it.name)),
    );
    let is_like = keys.iter().any(|it| has(&it.name))
        || shared > 0 && 2 * shared >= names.len().min(columns.len());
    let may_be_told = shared > 0 || keys.is_empty();
    if is_like || request.header == Some(true) && may_be_told || columns.is_empty() {
        return Ok(());
    }
    let mut names = Vec::from_iter(names.iter().cloned());
    names.sort();
    Err(format!(
        "the first line has {}, with no key and too few known columns for a header. If the file has none, pass \
         --names. If this is one, pass --header, or the --separator that divides it",
        list(&names)
    ))
}

/// Adds the column `name` to the dialect of `table`, if it has a dialect without that.
pub fn add_column(table: &mut Table, name: &str) -> Result<(), Error> {
    match Syntax::of(table).zip(table.dialect.as_mut()) {
        Some((syntax, dialect)) if !dialect.names.iter().any(|it| is_same_name(it, name)) => {
            add_to_header(dialect, syntax, name).map_err(Error::Input)
        }
        _ => Ok(()),
    }
}
