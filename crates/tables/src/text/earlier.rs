//! Reading the earlier results among the input as their manifests say.

use skysort_core::table::{
    Description, Format, Parts, Quote, Request, Separator, Table, is_same_name,
};

use super::csv::quoting;
use super::fault::list;
use super::folders::{widths, with_columns};
use super::head::Head;
use super::lines;
use crate::listing::Earlier;
use crate::{Error, Listing};

/// Whether the keys of `request` are columns of a result of lines in `listing`.
pub fn are_lines(request: &Request, listing: &Listing) -> bool {
    let has_keys = |table: &Description| {
        let names = lines::names(table);
        request.keys.iter().all(|key| {
            listing.folders.has(&key.name) || names.iter().any(|it| is_same_name(it, &key.name))
        })
    };
    (listing.results.iter()).any(|it| it.table.output == Format::Lines && has_keys(&it.table))
}

/// The table of lines, without its keys. The folder columns that results have come first.
pub fn lines_table(listing: &Listing, heads: &[Head<'_>]) -> Result<Table, Error> {
    let results = (listing.results.iter()).filter(|it| it.table.output == Format::Lines);
    let results: Vec<_> = results.collect();
    let table = Table::new(Format::Lines);
    let mut table = joined(table, widest(&results)?, listing, heads)?;
    add_parts(&mut table, listing, &results);
    Ok(table)
}

/// The table, without its keys, of the results in `listing` that are CSV or TSV, if there are any.
/// The other files must be written as they are.
pub fn delimited_table(
    request: &Request,
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<Option<Table>, Error> {
    // To name another separator is to say that the earlier job divided its rows wrongly.
    let tab = (request.format == Some(Format::Tsv)).then_some(Separator(b'\t'));
    let asked = request.separator.or(tab);
    let is_delimited = |it: &&Earlier| {
        let dialect = it.table.dialect.as_ref();
        dialect.is_some_and(|dialect| asked.is_none_or(|it| char::from(it.0) == dialect.separator))
            && it.table.output == it.table.format
    };
    let results: Vec<_> = listing.results.iter().filter(is_delimited).collect();
    let Some(model) = widest(&results)? else {
        return Ok(None);
    };
    let dialect = model.table.dialect.clone().expect("it is delimited");
    if request.header == Some(dialect.header.is_none()) {
        let (has, option) = match dialect.header {
            Some(_) => ("a", "--no-header"),
            None => ("no", "--header"),
        };
        return Err(Error::Input(format!(
            "{} is part of a result that has {has} header. Leave out {option}",
            model.name
        )));
    }
    let has_other_names = !dialect.names.starts_with(&request.names);
    let was_rearranged = dialect.header.is_none() && model.table.edits.projects();
    let may_differ = was_rearranged && listing.has_new_files && request.names.is_empty();
    if has_other_names || may_differ {
        return Err(Error::Input(format!(
            "{} is part of a result with the columns {}. If the other files have just those, name them with \
             --names. If not, sort them by themselves, and merge the two results",
            model.name,
            list(&dialect.names)
        )));
    }
    // Quoting that is not the usual one is no fact about new files.
    let known = results.iter().find_map(|it| known_quote(&it.table));
    let known = known.filter(|&quote| quote == Quote::Standard || !listing.has_new_files);
    let quote = request.quote.or(known);
    let is_open = quote.is_none() && dialect.separator.is_ascii_control();
    let mut table = Table::new(request.format.unwrap_or(model.table.format))
        .with(|it| it.dialect = Some(dialect));
    let usual = if is_open {
        Quote::None
    } else {
        Quote::Standard
    };
    quoting::set(&mut table, quote.unwrap_or(usual));
    let mut table = joined(table, Some(model), listing, heads)?;
    add_parts(&mut table, listing, &results);
    if is_open {
        quoting::guess(&mut table, heads);
    } else if request.quote.is_none() && table.quote() == Quote::Standard {
        table.doubts.quoting = results.iter().any(|it| it.table.doubts.quoting);
        table.doubts.quoting_of_empty_text =
            (results.iter()).any(|it| it.table.doubts.quoting_of_empty_text);
        table.doubts.quoting_of_all_text =
            (results.iter()).any(|it| it.table.doubts.quoting_of_all_text);
    }
    // Beside no other file, the option can only be meant to correct the result's own guess.
    let is_corrected = request.quote == Some(Quote::Backslash)
        && !listing.has_new_files
        && matches!(results[..], [only] if only.table.doubts.no_escapes);
    for result in results.into_iter().filter(|_| !is_corrected) {
        if let Some(quote) = known_quote(&result.table).filter(|&it| it != table.quote()) {
            let (width, quote) = (names(&result.table).len(), Some(quote));
            (table.parts).insert(result.job.clone(), Parts { width, quote });
        }
    }
    Ok(Some(table))
}

/// Says in `table` how many fields the parts in `listing` have, if no header does. Those that are
/// not of these `results` are files like any other.
pub fn add_parts(table: &mut Table, listing: &Listing, results: &[&Earlier]) {
    let has_header = (table.dialect.as_ref()).is_some_and(|dialect| dialect.header.is_some());
    if has_header || table.folders.is_empty() {
        return;
    }
    let plain = listing.jobs.iter().map(|job| (job, *widths(table).start()));
    let known = results.iter().map(|it| (&it.job, names(&it.table).len()));
    let parts = plain.chain(known);
    table.parts = parts
        .map(|(job, width)| (job.clone(), Parts { width, quote: None }))
        .collect();
}

/// Has the conversion `table` take the words for null of each result of text in `listing` for those, in its parts.
pub fn add_nulls(table: &mut Table, request: &Request, listing: &Listing) {
    if table.format == Format::Lines {
        return;
    }
    for result in (listing.results.iter()).filter(|it| it.table.output != Format::Parquet) {
        let mut words = result.table.edits.nulls.clone();
        words.retain(|it| !request.edits.nulls.contains(it));
        if !words.is_empty() {
            table.nulls_of_parts.insert(result.job.clone(), words);
        }
    }
}

/// `table` with the folder columns of the `model`, and then the others of `listing`.
fn joined(
    table: Table,
    model: Option<&Earlier>,
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<Table, Error> {
    let added = model.map(|it| names(&it.table).split_off(*widths(&it.table).start()));
    let folders = listing.folders.after(&added.unwrap_or_default());
    with_columns(table, &folders, listing, heads)
}

/// The first of `results` whose columns start with those of each other one.
fn widest<'a>(results: &[&'a Earlier]) -> Result<Option<&'a Earlier>, Error> {
    let widest = (results.iter().rev()).max_by_key(|it| names(&it.table).len());
    let Some(&widest) = widest else {
        return Ok(None);
    };
    let form =
        |it: &Description| (it.dialect.as_ref()).map(|it| (it.separator, it.header.is_some()));
    let all = names(&widest.table);
    let is_matched_by_name = matches!(form(&widest.table), Some((_, true)));
    for other in results {
        let own = names(&other.table);
        let is_start = own
            .iter()
            .zip(&all)
            .all(|(own, name)| is_same_name(own, name));
        let what = if form(&other.table) != form(&widest.table) {
            "their separators differ, or only one has a header".to_owned()
        } else if !is_start && !is_matched_by_name {
            format!("one has {}, and the other {}", list(&all), list(&own))
        } else {
            continue;
        };
        return Err(Error::Input(format!(
            "{} and {} are parts of results whose columns do not line up: {what}. Sort their \
             inputs together, or convert each with --to parquet and merge those",
            widest.name, other.name
        )));
    }
    Ok(Some(widest))
}

/// The columns of `table`, which is not JSON.
fn names(table: &Description) -> Vec<String> {
    (table.dialect.as_ref()).map_or_else(|| lines::names(table), |it| it.names.clone())
}

/// The quoting of `table`, unless its rows could be read with or without.
fn known_quote(table: &Description) -> Option<Quote> {
    (!table.doubts.no_quoting).then(|| table.quote())
}
