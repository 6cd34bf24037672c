//! Completing a request from the first bytes of a few files of text.

use std::cmp::Reverse;

use skysort_core::table::{
    ColumnType, Compression, Dialect, Format, Key, KeyRequest, KeyType, Quote, Request, Separator,
    Table, is_same_name,
};

use super::csv::dialect::{Detector, is_made_to_separate};
use super::csv::{Syntax, escapes, first_line, header, quoting};
use super::fault::excerpt;
use super::folders::{first_width, with_columns};
use super::guess::{guess_types, judge_sample};
use super::head::Head;
use super::keys::RowMaker;
use super::names::{
    check_spellings, key_type, known_columns, name_edits, name_types, nested_types, unnumbered,
};
use super::scanner::Record;
use super::{earlier, evidence, json};
use crate::census::Counter;
use crate::listing::job_of;
use crate::parquet::{check_new_name, pin_new_columns};
use crate::typed::{Learner, Typer};
use crate::{Error, Inferred, Listing, Pruner};

/// How many bytes of rows are returned, from all the files together.
const SAMPLED_ROW_BYTES: usize = 256 << 10;

/// Why an input without a header or a row to look at is refused.
pub const ALL_EMPTY: &str =
    "the files that were sampled are empty, so the columns are unknown. Leave empty files out";

/// The table that `request` means, for files with these `heads`, which are in `format`. CSV stands
/// for TSV too, unless the request names it.
pub fn infer(
    request: &Request,
    listing: &Listing,
    format: Format,
    heads: &[Head<'_>],
) -> Result<Inferred, Error> {
    let compressed = heads
        .iter()
        .map(Head::compression)
        .find(|&c| c != Compression::None);
    let usual = if request.to_parquet {
        Some(Compression::Zstd)
    } else {
        compressed
    };
    let mut asked = request.keys_or_line();
    for head in heads.iter().filter(|_| format != Format::Jsonl) {
        head.check_line_endings()?;
    }
    let mut table = match format {
        Format::Csv | Format::Tsv => match earlier::delimited_table(request, listing, heads)? {
            Some(table) => table,
            None => delimited_table(request, listing, heads)?,
        },
        Format::Lines => earlier::lines_table(listing, heads)?,
        _ => {
            let output = if request.to_parquet {
                Format::Parquet
            } else {
                format
            };
            let table = Table::new(format).with(|it| it.output = output);
            with_columns(table, &listing.folders, listing, heads)?
        }
    };
    table.no_folder_columns = request.no_folder_columns;
    table.is_quoted = request.quote.is_some_and(|quote| quote != Quote::None);
    let are_told = !listing.has_new_files && listing.results.iter().all(|it| it.table.is_quoted);
    if request.quote.is_none() && (listing.results.is_empty() || !are_told) {
        escapes::guess(&mut table, heads);
    }
    if request.header.is_none() && (table.dialect.as_ref()).is_some_and(|it| it.header.is_none()) {
        first_line::check_files(&mut table, heads)?;
    }
    let titles: Vec<_> = heads
        .iter()
        .flat_map(|head| head.title_notes(&table))
        .collect();
    for note in titles {
        if !table.notes.contains(&note) {
            table.notes.push(note);
        }
    }
    if request.to_parquet {
        table.output = Format::Parquet;
        earlier::add_nulls(&mut table, request, listing);
    }
    table.compression = request.compression.or(usual).unwrap_or(Compression::None);
    let known = known_columns(&table, request, listing, heads)?;
    let file = heads.first().map_or("the input", Head::name);
    let in_file = |what| Error::Input(format!("{file}: {what}"));
    if request.to_parquet {
        header::check_trimmed_names(&table).map_err(in_file)?;
    }
    table.types = name_types(&table, request, &known).map_err(in_file)?;
    table.schema.nested_types = nested_types(&table, &known);
    table.unsettled_partitions.clone_from(&request.partitions);
    for (index, key) in asked.iter_mut().enumerate() {
        key.name = unnumbered(&table, &key.name).map_err(in_file)?;
        key.name = known.name_key(&mut table, key).map_err(in_file)?;
        key.key_type = key_type(key, table.option_of(index), table.given_type(&key.name))
            .map_err(Error::Input)?;
        if index < request.partitions.len() && table.given_type(&key.name) == Some(ColumnType::Uuid)
        {
            return Err(in_file(format!(
                "`{}` has UUIDs, which cannot be partitions. Give it the type text",
                key.name
            )));
        }
        table.keys.push(Key {
            name: key.name.clone(),
            // Until it is guessed.
            key_type: key.key_type.unwrap_or(KeyType::Text),
            descending: key.descending,
        });
    }
    check_spellings(&table).map_err(in_file)?;
    table.pruning = Pruner::folders_to_go_by(listing);
    listing.note_history(&mut table);
    name_edits(&mut table, request, &known, heads)?;
    table.target.clone_from(&request.target);
    evidence::pin_compared(&mut table, request, listing, heads, &Default::default())?;
    let has_kept_rows = has_rows(&table, heads)?;
    if !has_kept_rows {
        // The rows that fail a condition still show the types of the others.
        table = unfiltered(&table);
    }
    guess_types(&mut table, request, &asked, listing, heads)?;
    pin_new_columns(&mut table, listing, heads);
    if table.edits.sets_aside && table.edits.condition.is_some() {
        // Such rows leave no trace in the types.
        let bad = evidence::bad_rows(&table, heads)?;
        evidence::pin_compared(&mut table, request, listing, heads, &bad)?;
        guess_types(&mut table, request, &asked, listing, heads)?;
    }
    if (table.format, table.output) == (Format::Jsonl, Format::Parquet) {
        table.leads = sample_leads(&table, heads);
    }
    table.doubts.is_header_told = request.header == Some(true);
    let asked_table = table.clone().with(|it| it.edits = request.edits.clone());
    (heads.iter()).try_for_each(|head| first_line::check_top(&asked_table, head))?;
    let mut counter = Counter::new(&table);
    let (mut rows, mut expansion) = sample_rows(&table, heads, &mut counter)?;
    if table.edits.condition.is_some() {
        // The first rows of a file say little of how many satisfy it, and all must be decoded.
        (rows, expansion) = sample_rows(&unfiltered(&table), heads, &mut Counter::default())?;
    }
    if has_kept_rows {
        judge_sample(&mut table, &counter.take(), listing, heads)?;
        check_new_names(&table, heads)?;
    }
    table.edits.clone_from(&request.edits);
    let is_compressed = compressed.is_some();
    Ok(Inferred {
        table,
        rows,
        expansion,
        is_compressed,
    })
}

/// Refuses a column of the first kept row of any of `heads` that the target of `table` must not get.
fn check_new_names(table: &Table, heads: &[Head<'_>]) -> Result<(), Error> {
    let Some(target) = &table.target else {
        return Ok(());
    };
    for head in heads {
        let mut names = None;
        head.scan(table, |record: Record<'_>| {
            names.get_or_insert_with(|| match &table.dialect {
                Some(dialect) => dialect.names.clone(),
                None if table.format == Format::Jsonl => Vec::from_iter(
                    json::members(record.bytes())
                        .map(|it| String::from_utf8_lossy(&it.0).into_owned()),
                ),
                None => Vec::new(),
            });
            Ok(())
        })?;
        (names.iter().flatten())
            .try_for_each(|it| check_new_name(target, it).map_err(Error::Input))?;
    }
    Ok(())
}

/// `table` without its condition. No row that only the condition would leave out is then a fault.
pub(super) fn unfiltered(table: &Table) -> Table {
    let mut table = table.clone();
    (table.edits.condition, table.edits.sets_aside) = (None, true);
    table
}

/// Whether `table` keeps any record of `heads`.
fn has_rows(table: &Table, heads: &[Head<'_>]) -> Result<bool, Error> {
    let mut has_any = table.edits.condition.is_none();
    for head in heads.iter().filter(|_| table.edits.condition.is_some()) {
        head.scan(table, |_: Record<'_>| {
            has_any = true;
            Ok(())
        })?;
    }
    Ok(has_any)
}

/// The table, without its keys, of files that are CSV or TSV, unless the user means their lines.
/// The first file that is not blank tells its separator and its header.
fn delimited_table(
    request: &Request,
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<Table, Error> {
    let Some(head) = heads.iter().find(|head| !head.is_blank()) else {
        return Err(Error::Input(ALL_EMPTY.to_owned()));
    };
    let named = request.format.or(head.named_format());
    let detector = Detector {
        text: head.text(),
        is_last: head.is_last,
        syntaxes: &syntaxes(request, named, head.text()),
        header: request
            .header
            .or((!request.names.is_empty()).then_some(false)),
    };
    let means_lines = |key: &KeyRequest| is_same_name(&key.name, Request::LINE);
    let mut own_keys = request.keys.clone();
    // A search reads a file because its header may have the column of a folder.
    let is_search = request.target.iter().any(|it| it.is_search);
    own_keys.retain(|key| is_search || !listing.folders.has(&key.name));
    let is_told =
        request.separator.is_some() || request.quote.is_some() || detector.header.is_some();
    let may_be_lines = named.is_none() && !is_told && own_keys.iter().all(means_lines);
    // The first file may lack a key that later ones, or a table, have.
    let without_some = |stop| {
        let has_others = (listing.files > 1
            || request.target.iter().any(|it| it.columns.is_some()))
            && !may_be_lines;
        let fewer = own_keys.chunks(1).chain([&[][..]]).filter(|_| has_others);
        let mut found = fewer.filter_map(|keys| detector.detect(keys).ok());
        found
            .find(|(_, dialect)| dialect.header.is_some())
            .ok_or(stop)
    };
    let (syntax, mut dialect) = match detector.detect(&own_keys).or_else(without_some) {
        Ok(found) => found,
        Err(_) if may_be_lines && !own_keys.is_empty() => {
            return earlier::lines_table(listing, heads);
        }
        Err(stop) => return Err(head.locate_in_text(stop)),
    };
    if !request.names.is_empty() {
        let widths = heads
            .iter()
            .filter(|it| job_of(it.path).is_none())
            .filter_map(|it| first_width(it.text(), it.is_last, syntax)?);
        name_fields(&mut dialect, &request.names, widths.max())
            .map_err(|what| Error::Input(format!("{}: {what}", head.name())))?;
    }
    if dialect.header.is_none() {
        dialect.directive = heads.iter().find_map(Head::directive).unwrap_or_default();
    }
    let format = match (syntax.separator, named) {
        (b'\t', Some(named)) => named,
        (b'\t', None) if !syntax.has_quotes() || request.quote.is_some() => Format::Tsv,
        _ => Format::Csv,
    };
    let (header, is_one_column) = (dialect.header.clone(), dialect.names.len() == 1);
    let mut table =
        Table::new(request.format.unwrap_or(format)).with(|it| it.dialect = Some(dialect));
    quoting::set(&mut table, syntax.quote);
    let mut table = with_columns(table, &listing.folders, listing, heads)?;
    earlier::add_parts(&mut table, listing, &[]);
    let is_lone_word = is_one_column && first_line::may_be_any_line(heads);
    if may_be_lines && (is_lone_word || !head.title_notes(&table).is_empty()) {
        return Err(Error::Input(format!(
            "{}: {} may be a header, or a line like any other. Pass --format csv for the first, or \
             --format lines for the second",
            head.name(),
            excerpt(header.unwrap_or_default().as_bytes())
        )));
    }
    if request.quote.is_none() && !syntax.has_quotes() {
        quoting::guess(&mut table, heads);
    }
    Ok(table)
}

/// Gives the numbered columns of `dialect` these `names`, if its first row has as many fields, or the `widest` file has.
fn name_fields(
    dialect: &mut Dialect,
    names: &[String],
    widest: Option<usize>,
) -> Result<(), String> {
    if names.len() != dialect.names.len() && widest != Some(names.len()) {
        return Err(format!(
            "--names gives {} names, and the first row has {} fields. Give each a name, or if it is divided \
             wrongly, pass --separator",
            names.len(),
            dialect.names.len()
        ));
    }
    let is_unusable = |&(index, name): &(usize, &String)| {
        name.is_empty() || names[..index].iter().any(|it| is_same_name(it, name))
    };
    if let Some((index, _)) = names.iter().enumerate().find(is_unusable) {
        return Err(format!(
            "name {} of --names is empty, or repeats an earlier one",
            index + 1
        ));
    }
    dialect.names = names.to_vec();
    Ok(())
}

/// The syntaxes that `text` may have, the likeliest first, if it is `named` as of some format.
fn syntaxes(request: &Request, named: Option<Format>, text: &[u8]) -> Vec<Syntax> {
    let first_line = text.trim_ascii_start().split(|&byte| byte == b'\n').next();
    let is_control = |byte: &u8| byte.is_ascii_control() && !b"\t\r\n\x1b".contains(byte);
    let controls = (1..=0x7f).filter(is_control);
    // ASCII's separator of units divides fields, and its others what holds them.
    let (mut sure, others): (Vec<u8>, Vec<u8>) = controls
        .filter(|byte| first_line.unwrap_or_default().contains(byte))
        .partition(|&byte| is_made_to_separate(byte));
    sure.sort_by_key(|&byte| (byte != 0x01, Reverse(byte)));
    let separators = match (request.separator, request.format, named) {
        (Some(Separator(separator)), ..) => vec![separator],
        (_, Some(Format::Tsv), _) => vec![b'\t'],
        (.., Some(Format::Tsv)) => [&b"\t,;|"[..], &sure, &others].concat(),
        _ => [&sure, &b",;|\t"[..], &others].concat(),
    };
    let quotes = |separator: u8| match (request.quote, separator) {
        (Some(quote), _) => vec![quote],
        (None, b'\t') if request.format == Some(Format::Csv) => vec![Quote::Standard],
        _ if separator.is_ascii_control() => vec![Quote::None, Quote::Standard],
        _ => vec![Quote::Standard],
    };
    let with_quotes = |separator| {
        let quotes = quotes(separator).into_iter();
        quotes.map(move |quote| Syntax { separator, quote })
    };
    separators.into_iter().flat_map(with_quotes).collect()
}

/// The leads to pin for the JSON of `table`. A fault in `heads` only makes them fewer.
fn sample_leads(table: &Table, heads: &[Head<'_>]) -> Vec<(u16, String)> {
    let mut learner = Learner::new(table);
    for head in heads {
        let _ = head.scan(table, |record: Record<'_>| {
            learner.add(record.bytes());
            Ok(())
        });
    }
    learner.finish()
}

/// The first rows of each file, and how many bytes of rows a stored byte gives. All their keys are
/// added to `counter`.
fn sample_rows(
    table: &Table,
    heads: &[Head<'_>],
    counter: &mut Counter,
) -> Result<(Vec<u8>, f64), Error> {
    let mut maker = RowMaker::new(table);
    let mut typer = (table.output == Format::Parquet).then(|| Typer::new(table));
    let mut rows = Vec::new();
    let (mut all_row_bytes, mut all_stored_bytes) = (0.0, 0.0);
    for head in heads {
        let mut row_bytes = 0;
        maker.start_file(head.path);
        let scanned_bytes = head.scan(table, |record: Record<'_>| {
            let mut row = maker.row(&record, counter)?;
            if let Some(typer) = &mut typer {
                typer.parse(row.payload);
                row.payload = typer.payload(row.payload);
            }
            counter.locate(|| head.place(record.start()));
            if row_bytes < SAMPLED_ROW_BYTES / heads.len() && rows.len() < SAMPLED_ROW_BYTES {
                row.write(&mut rows);
            }
            row_bytes += row.bytes();
            Ok(())
        })?;
        let is_known = row_bytes > 0 || head.is_last;
        let per_text_byte = if is_known {
            row_bytes as f64 / scanned_bytes.max(1) as f64
        } else {
            1.0
        };
        all_row_bytes += head.file_bytes() as f64 * head.ratio * per_text_byte;
        all_stored_bytes += head.file_bytes() as f64;
    }
    let expansion = if all_row_bytes > 0.0 {
        all_row_bytes / all_stored_bytes
    } else {
        1.0
    };
    Ok((rows, expansion))
}
