//! Adding the values of [folders](crate::folders) to records of text, as their last fields.
//!
//! A table describes records that have all their fields. A file may have the last ones itself, as
//! an earlier result does, or lack them. So each file is scanned as a table of its [own](own_table),
//! and a [`Completer`] adds what is missing.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use skysort_core::table::{
    ColumnType, Description, Dialect, Format, Key, KeyType, Table, find_columns, is_same_name, key,
};

use super::csv::Syntax;
use super::csv::header::{Candidate, repeats_header};
use super::decoder::{after_bom, rows_start};
use super::drift::{add_columns, with_own_header};
use super::fault::{Stop, list};
use super::head::Head;
use super::scanner::Record;
use super::{json, lines, source};
use crate::folders::{ADVICE, Folder, Folders, Values, is_typed, unpadded};
use crate::listing::job_of;
use crate::parquet::folders::{Typed, column, field_of, has_values, is_text_key};
use crate::transform::Projection;
use crate::types::{given, value};
use crate::{Error, Listing, MAX_RECORD_BYTES};

/// `table`, whose files start with these `heads`, with the columns of `folders`.
pub fn with_columns(
    mut table: Table,
    folders: &Folders,
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<Table, Error> {
    table.edits.sets_aside = listing.request.edits.sets_aside;
    add_columns(&mut table, listing, heads)?;
    let bare = table.clone();
    let syntax = Syntax::of(&table);
    // A header names such a column anyway.
    let is_column = |it: &&Folder| has_header(&bare) || !listing.only_repeats_rows(&it.name);
    for folder in folders.all.iter().filter(is_column) {
        let (mut name, mut own_type) = (folder.name.clone(), None);
        if let Some((dialect, syntax)) = table.dialect.as_mut().zip(syntax) {
            match find_columns(&dialect.names, &name).first() {
                Some(&own) => name.clone_from(&dialect.names[own]),
                None => add_to_header(dialect, syntax, &name).map_err(Error::Input)?,
            }
        } else if let Some((own, found)) =
            find_member(&bare, &name, heads.iter())?.or(earlier_member(&bare, &name, listing)?)
        {
            (name, own_type) = (own, Some(found));
        }
        let request = &listing.request;
        let is_it = |own: &String| is_same_name(own, &name);
        let stays_text = table.output == Format::Parquet && is_text_key(request, &name);
        let told = request
            .types
            .iter()
            .find(|it| is_it(&it.name))
            .map(|it| it.column_type);
        let told = told.or(stays_text.then_some(ColumnType::Text));
        let mut beside = listing.beside.iter().flat_map(|it| &it.folders);
        let own = match beside.find(|it| it.is_field && is_it(&it.name) && has_values(it)) {
            Some(stored) => Some(Typed::new(stored)?.field),
            None => own_type
                .or(told.filter(|&it| (table.format, it) == (Format::Jsonl, ColumnType::Text)))
                .map(field_of),
        };
        // Text is held to a given type row by row, but any Parquet files take their values from this column too.
        let mut column = column(
            folder,
            &name,
            request,
            told.filter(|_| listing.is_mixed),
            own,
        )?;
        let mut earlier = listing.results.iter().flat_map(|it| &it.table.folders);
        column.is_field = listing.request.names.contains(&name)
            || earlier.any(|it| it.is_field && it.name == name)
            || bare.dialect.iter().all(|it| it.header.is_some())
                && is_own_column(&bare, &name, heads)?;
        let typed = Typed::new(&column)?;
        let wants_literals = match own_type {
            Some(own_type) => own_type != ColumnType::Text,
            None => table.output == Format::Parquet && !typed.is_text(),
        };
        column.is_literal = table.format == Format::Jsonl
            && wants_literals
            && !typed.is_integer()
            && are_literals(&folder.values);
        table.folders.push(column);
    }
    Ok(table)
}

/// Whether `values` are all JSON's booleans, or all its numbers, no two of which are equal and none of which
/// may be a code such as `12E3`.
fn are_literals(values: &BTreeSet<String>) -> bool {
    let is_number = |text: &String| {
        let is_code = value::Printed::parse(text.as_bytes()).is_some_and(|it| it.may_be_code());
        !is_code && text.parse::<serde_json::Number>().is_ok()
    };
    let by_value = |value: &String| {
        let mut encoded = Vec::new();
        key::number(value.as_bytes(), false, &mut encoded).then_some(encoded)
    };
    let are_distinct = || BTreeSet::from_iter(values.iter().map(by_value)).len() == values.len();
    values.iter().all(is_number) && are_distinct()
        || values.iter().all(|value| value.parse::<bool>().is_ok())
}

pub fn add_to_header(dialect: &mut Dialect, syntax: Syntax, name: &str) -> Result<(), String> {
    if let Some(header) = &mut dialect.header {
        header.push(dialect.separator);
        header.push_str(&field(syntax, Some(name))?);
    }
    dialect.names.push(name.to_owned());
    Ok(())
}

/// How JSON records in `heads` spell the member `name`, and its type, if one has it.
fn find_member<'a>(
    table: &Table,
    name: &str,
    heads: impl Iterator<Item = &'a Head<'a>>,
) -> Result<Option<(String, ColumnType)>, Error> {
    let mut found = None;
    for head in heads.filter(|_| table.format == Format::Jsonl) {
        head.scan(table, |record: Record<'_>| {
            for (own, written) in json::members(record.bytes()) {
                let own = String::from_utf8_lossy(&own);
                if found.is_none() && written != b"null" && is_same_name(&own, name) {
                    let own_type = match written {
                        [b'"', ..] => ColumnType::Text,
                        _ => ColumnType::Int64,
                    };
                    found = Some((own.into_owned(), own_type));
                }
            }
            Ok(())
        })?;
    }
    Ok(found)
}

/// As [`find_member`], for a member that folders gave the records of a result in `listing`.
fn earlier_member(
    table: &Table,
    name: &str,
    listing: &Listing,
) -> Result<Option<(String, ColumnType)>, Error> {
    let tables = listing.results.iter().map(|it| &it.table);
    let found = tables
        .filter(|it| table.format == Format::Jsonl && it.output == Format::Jsonl)
        .flat_map(|it| &it.folders)
        .find(|folder| is_same_name(&folder.name, name));
    let Some(folder) = found else {
        return Ok(None);
    };
    let own_type = match folder.is_literal || Typed::new(folder)?.is_integer() {
        true => ColumnType::Int64,
        false => ColumnType::Text,
    };
    Ok(Some((folder.name.clone(), own_type)))
}

/// Whether one of `heads`, other than a result's, has a column of its own called `name`.
pub fn is_own_column(table: &Table, name: &str, heads: &[Head<'_>]) -> Result<bool, Error> {
    let mut heads = (heads.iter()).filter(|head| job_of(head.path).is_none() && !head.is_blank());
    if table.dialect.is_none() {
        let mut bare = Table::new(table.format);
        bare.edits.sets_aside = table.edits.sets_aside;
        return Ok(find_member(&bare, name, heads)?.is_some());
    }
    let has_name = |dialect: &Dialect| dialect.names.iter().any(|own| is_same_name(own, name));
    Ok(heads.any(|head| head.own_table(table).dialect.as_ref().is_some_and(has_name)))
}

/// Whether the files of `table` may differ in their headers or their widths, so that [`own_table`] needs their start.
pub fn needs_start(table: &Table) -> bool {
    has_header(table) || is_named(table)
}

fn has_header(table: &Table) -> bool {
    (table.dialect.as_ref()).is_some_and(|it| it.header.is_some())
}

/// Whether `--names` has named the columns of `table`, so that a log from before the last ones were added may lack them.
fn is_named(table: &Table) -> bool {
    let dialect = table.input_dialect.as_deref().or(table.dialect.as_ref());
    !table.is_result && dialect.is_some_and(|it| it.header.is_none() && it.names[0] != "1")
}

/// The most fields among the first rows of `text`, if it has any. It is nothing if more text is needed to tell.
pub fn first_width(text: &[u8], is_last: bool, syntax: Syntax) -> Option<Option<usize>> {
    /// A few bad rows must not hide the width of the others.
    const ROWS: usize = 8;
    let lines = Candidate::all(text, after_bom(text), is_last, syntax);
    let rows = lines.filter(|it| !it.bytes.trim_ascii().is_empty() && !it.bytes.starts_with(b"#"));
    let widths = Vec::from_iter(rows.take(ROWS).map(|it| it.width()));
    (is_last || widths.len() == ROWS || text.len() > MAX_RECORD_BYTES)
        .then(|| widths.into_iter().max())
}

/// Whether more than this `text` from the start of the file at `path` would help to tell its width.
pub fn awaits_rows(table: &Table, path: &str, text: &[u8], is_last: bool) -> bool {
    shown_width(table, path, text, is_last).is_none()
}

/// As [`first_width`], for the file of `table` at `path`, if that may lack columns.
fn shown_width(table: &Table, path: &str, text: &[u8], is_last: bool) -> Option<Option<usize>> {
    let Some(syntax) = Syntax::of(table).filter(|_| is_named(table) && job_of(path).is_none())
    else {
        return Some(None);
    };
    match lines::skipped_end(table.skip_lines, text, is_last) {
        Ok(end) => first_width(&text[end?..], is_last, syntax),
        Err(_) => Some(None),
    }
}

/// How many fields a file of `table`, which is not JSON, may have.
pub fn widths(table: &Description) -> RangeInclusive<usize> {
    let Some(Dialect { names, header, .. }) = &table.dialect else {
        return 1..=1 + table.folders.len();
    };
    let is_folder = |name: &&String| {
        table
            .folders
            .iter()
            .any(|it| it.name == **name && !(it.is_field && header.is_none()))
    };
    let optional = names.iter().skip(1).rev().take_while(is_folder).count();
    names.len() - optional..=names.len()
}

/// How many fields the file of `table` at `path` has, if there is no header to tell.
fn own_width(table: &Table, path: &str) -> usize {
    let (fewest, most) = widths(table).into_inner();
    let Some(job) = job_of(path) else {
        return fewest;
    };
    match table.parts.get(job) {
        Some(parts) => parts.width.clamp(fewest, most),
        // Only the manifests of releases before 0.4.0 leave a job out.
        None if Values::in_path(path).is_ok_and(|it| it == Values::default()) => most,
        None => fewest,
    }
}

/// The table of the records as they stand in the file at `path`, which starts with `text`.
pub fn own_table<'a>(table: &'a Table, path: &str, text: &[u8], is_last: bool) -> Cow<'a, Table> {
    if table.skip_lines.is_some() && job_of(path).is_some() {
        // A part of a result starts with its header or its rows.
        let table = table.clone().with(|it| it.skip_lines = None);
        return Cow::Owned(own_table(&table, path, text, is_last).into_owned());
    }
    if table.input_dialect.is_some() {
        return Cow::Owned(own_table(&table.as_read(), path, text, is_last).into_owned());
    }
    let fits = |own: &Table| matches!(rows_start(own, path, text, is_last), Ok(Some(_)));
    let has_same_header = || !has_header(table) || fits(table);
    let fewest = *widths(table).start();
    // As with a header, most of the columns tell a file of this table.
    let short = shown_width(table, path, text, is_last)
        .flatten()
        .filter(|&it| it < fewest && 2 * it > fewest);
    if table.folders.is_empty() && short.is_none() && has_same_header() {
        return Cow::Borrowed(table);
    }
    let mut own = table.clone();
    match Syntax::of(table) {
        Some(syntax) if !has_header(table) => {
            own = narrowed(table, syntax, short.unwrap_or(own_width(table, path)));
        }
        Some(syntax) => {
            let mut tables = widths(table).map(|width| narrowed(table, syntax, width));
            let fewest = tables.next().expect("a file may have all the fields");
            let drifted = || with_own_header(table, text, is_last).filter(|_| !table.is_result);
            own = match fits(&fewest) {
                true => fewest,
                false => tables.find(fits).or_else(drifted).unwrap_or(fewest),
            };
        }
        // Looking for these members as keys shows which records have them already.
        None if table.format == Format::Jsonl => {
            own.keys.extend(table.folders.iter().map(|folder| Key {
                name: folder.name.clone(),
                key_type: KeyType::Text,
                descending: false,
            }));
        }
        None => {}
    }
    Cow::Owned(own)
}

/// The [own table](own_table) of the file at `path` and where its rows begin, or nothing if more
/// than this `text` from its start is needed to tell.
pub fn top<'a>(
    table: &'a Table,
    path: &str,
    text: &[u8],
    is_last: bool,
) -> Result<Option<(Cow<'a, Table>, usize)>, Stop> {
    // Less may cut the line that tells how many fields the file has.
    if has_header(table) && !is_last && !text.contains(&b'\n') && text.len() <= MAX_RECORD_BYTES {
        return Ok(None);
    }
    let own = own_table(table, path, text, is_last);
    let foreign = source::foreign(path, text).filter(|_| !table.is_result);
    match foreign {
        Some(what) => Err(Stop::fault(0, what)),
        None => Ok(rows_start(&own, path, text, is_last)?.map(|start| (own, start))),
    }
}

/// `table` with only its first `width` fields, and the keys among those.
fn narrowed(table: &Table, syntax: Syntax, width: usize) -> Table {
    let mut own = table.clone();
    let dialect = own.description.dialect.as_mut().expect("it has a syntax");
    for name in dialect.names.split_off(width) {
        own.description.keys.retain(|key| key.name != name);
    }
    if let Some(header) = &mut dialect.header {
        header.truncate(syntax.fields_bytes(header.as_bytes(), width));
    }
    own
}

/// Makes the records of one file into those of its table.
pub struct Completer {
    form: Form,
    /// Each field that is added, as it is written.
    added: Vec<Added>,
    /// For each key, the added field that it is, if any.
    keys: Vec<Option<usize>>,
    /// The completed record, and after it the values of its keys.
    text: Vec<u8>,
    values: Vec<Range<usize>>,
}

struct Added {
    /// What stands before the value: a separator, or a member's name.
    lead: String,
    value: String,
}

enum Form {
    Fields {
        own: Box<Table>,
        header: String,
        /// Where each field of the table is among the file's own and then the added ones, unless they are in
        /// that order.
        order: Option<(Syntax, Vec<usize>)>,
    },
    Json,
    /// The values follow the line after tabs. A result's part may have the first ones already.
    Lines {
        present: usize,
    },
}

impl Completer {
    /// For the file of `table` at `path`, which has this `own` table, if it lacks anything.
    pub fn new(table: &Table, own: &Table, path: &str) -> Result<Option<Self>, String> {
        let names: Vec<&String> = match table.dialect.as_ref().zip(own.dialect.as_ref()) {
            Some((all, own)) if all.names.starts_with(&own.names) => {
                all.names[own.names.len()..].iter().collect()
            }
            Some((all, own)) => all
                .names
                .iter()
                .filter(|it| !own.names.contains(it))
                .collect(),
            None => table.folders.iter().map(|folder| &folder.name).collect(),
        };
        let order = field_order(table, own, &names)?;
        if names.is_empty() && order.is_none() {
            return Ok(None);
        }
        let in_folders = if table.no_folder_columns { "" } else { path };
        let values = Values::in_path(in_folders).map_err(|error| error.to_string())?;
        let values = values
            .with_outside(&table.folders, path)
            .with_nulls(&table.folders);
        let (form, added): (_, Result<_, String>) = match (table.format, Syntax::of(table)) {
            (Format::Jsonl, _) => (Form::Json, members(table, &values)),
            (_, Some(syntax)) => {
                let header = table.dialect.as_ref().and_then(|it| it.header.clone());
                let (own, header) = (Box::new(own.clone()), header.unwrap_or_default());
                (
                    Form::Fields {
                        own,
                        header,
                        order: order.map(|it| (syntax, it)),
                    },
                    fields(table, syntax, &names, &values),
                )
            }
            (_, None) => {
                let present = own_width(table, path) - 1;
                let added = fields(table, lines::SYNTAX, &names[present..], &values);
                (Form::Lines { present }, added)
            }
        };
        let position = |key: &Key| names.iter().position(|name| **name == key.name);
        Ok(Some(Self {
            form,
            added: added?,
            keys: table.keys.iter().map(position).collect(),
            text: Vec::new(),
            values: Vec::new(),
        }))
    }

    /// What takes the place of the last brace of a JSON record that has members, but none of a folder. There is
    /// nothing if that could also end a record that is cut short in a string.
    pub fn ending(&self) -> Option<Vec<u8>> {
        let mut ending = Vec::new();
        for member in &self.added {
            member.lead[1..]
                .starts_with(|it: char| it.is_alphabetic() || it == '_')
                .then_some(())?;
            ending.push(b',');
            member.append(&mut ending);
        }
        ending.push(b'}');
        Some(ending)
    }

    /// The file's `record` with all the fields of the table.
    pub fn complete(&mut self, record: &Record<'_>) -> Result<Record<'_>, Stop> {
        let Self {
            added, keys, text, ..
        } = self;
        let bytes = record.bytes();
        let append_all = |text: &mut Vec<u8>| added.iter().for_each(|field| field.append(text));
        let mut own_values = record.values();
        text.clear();
        self.values.clear();
        let mut add_key = |text: &mut Vec<u8>, value: &[u8]| {
            self.values.push(text.len()..text.len() + value.len());
            text.extend_from_slice(value);
        };
        let end;
        match &self.form {
            Form::Fields { own, header, order } => {
                if repeats_header(own, bytes) {
                    text.extend_from_slice(header.as_bytes());
                } else if let Some((syntax, order)) = order {
                    let added = added.iter().map(|it| it.value.as_bytes());
                    rearrange(
                        *syntax,
                        syntax.written_fields(bytes).chain(added),
                        order,
                        text,
                    );
                } else {
                    text.extend_from_slice(bytes);
                    append_all(text);
                }
                end = text.len();
                for key in keys.iter() {
                    let value = key.map(|index| added[index].value.as_bytes());
                    add_key(
                        text,
                        value.or_else(|| own_values.next()).unwrap_or_default(),
                    );
                }
            }
            Form::Json => {
                let members = bytes[..bytes.len() - 1].trim_ascii_end();
                text.extend_from_slice(members);
                for (member, own) in added.iter().zip(record.values().skip(keys.len())) {
                    if own.is_empty() {
                        text.extend((text.len() > 1).then_some(b','));
                        member.append(text);
                    }
                }
                text.extend_from_slice(&bytes[members.len()..]);
                end = text.len();
                for (key, own) in keys.iter().zip(own_values) {
                    let missing = key.filter(|_| own.is_empty());
                    add_key(text, missing.map_or(own, |at| added[at].value.as_bytes()));
                }
            }
            Form::Lines { present } => {
                if lines::fields(bytes, *present).count() <= *present {
                    let what = "the line lacks the values of folders that its manifest names";
                    return Err(Stop::fault(record.start(), what));
                }
                text.extend_from_slice(bytes);
                append_all(text);
                end = text.len();
                for key in keys.iter() {
                    let column = key.map_or(0, |index| index + 1);
                    let field =
                        lines::field_ranges(&text[..end], present + added.len()).nth(column);
                    self.values
                        .push(field.expect("the line has all its fields"));
                }
            }
        }
        if end > MAX_RECORD_BYTES {
            let limit = MAX_RECORD_BYTES >> 20;
            let what = format!(
                "with the values of its folders, a record is longer than the limit of {limit} MiB. \
                 Shorten it, or {ADVICE}"
            );
            return Err(Stop::fault(record.start(), what));
        }
        Ok(Record::new(text, 0..end, &self.values).starting_at(record.start()))
    }
}

/// Where each field of `table` is among those of a file's `own` table and then the `added` ones, unless
/// they are in that order.
fn field_order(
    table: &Table,
    own: &Table,
    added: &[&String],
) -> Result<Option<Vec<usize>>, String> {
    let both = table.dialect.as_ref().zip(own.dialect.as_ref());
    let Some((all, own)) = both.filter(|(all, own)| !all.names.starts_with(&own.names)) else {
        return Ok(None);
    };
    let kept = Projection::of(table);
    let is_new =
        |name: &&String| !all.names.contains(name) && kept.member(name.as_bytes()).is_some();
    let new = Vec::from_iter(own.names.iter().filter(is_new).cloned());
    if !new.is_empty() {
        return Err(format!(
            "the header has {}, and those that were read before the job began have only {}. Name every \
             column to keep in --select, or the others in --drop",
            list(&new),
            list(&all.names)
        ));
    }
    let place = |name| (own.names.iter().chain(added.iter().copied())).position(|it| it == name);
    Ok(all.names.iter().map(place).collect())
}

/// Appends the record in `syntax` that has these `fields` in this `order`.
#[inline]
pub fn rearrange<'a>(
    syntax: Syntax,
    fields: impl Iterator<Item = &'a [u8]>,
    order: &[usize],
    text: &mut Vec<u8>,
) {
    let needed = order.iter().max().map_or(0, |last| last + 1);
    let mut all = Vec::with_capacity(needed);
    all.extend(fields.take(needed));
    for (place, &index) in order.iter().enumerate() {
        text.extend((place > 0).then_some(syntax.separator));
        text.extend_from_slice(all[index]);
    }
}

impl Added {
    #[inline]
    fn append(&self, text: &mut Vec<u8>) {
        text.extend_from_slice(self.lead.as_bytes());
        text.extend_from_slice(self.value.as_bytes());
    }
}

/// The fields in `syntax` for the columns of `table` with these `names`.
fn fields(
    table: &Table,
    syntax: Syntax,
    names: &[&String],
    values: &Values,
) -> Result<Vec<Added>, String> {
    let added = names.iter().map(|name| {
        let folder = table.folders.iter().find(|it| it.name == **name);
        let is_declared =
            folder.is_some_and(|it| Typed::new(it).is_ok_and(|it| it.declared().is_some()));
        let value = values
            .get(name)
            .map(|it| if is_declared { unpadded(it) } else { it });
        Ok(Added {
            lead: char::from(syntax.separator).into(),
            value: field(syntax, value)?,
        })
    });
    added.collect()
}

/// `value` as a field in `syntax`. Quotes tell the empty string from a null.
fn field(syntax: Syntax, value: Option<&str>) -> Result<String, String> {
    let Some(value) = value else {
        return Ok(String::new());
    };
    let ends_field = value.contains([char::from(syntax.separator), '\n', '\r']);
    let needs_quotes = ends_field || value.is_empty() || value.contains('"');
    match syntax.in_quotes(value.as_bytes()) {
        Some(quoted) if needs_quotes => Ok(String::from_utf8_lossy(&quoted).into_owned()),
        None if ends_field => Err(format!(
            "a folder has {value:?} in its name, which a field without quotes cannot hold. Rename \
             it, or {ADVICE}"
        )),
        _ => Ok(value.to_owned()),
    }
}

/// The JSON members for the folder columns of `table`.
fn members(table: &Table, values: &Values) -> Result<Vec<Added>, String> {
    let string = |text: &str| serde_json::Value::from(text).to_string();
    let added = table.folders.iter().map(|folder| {
        let typed = Typed::new(folder).map_err(|error| error.to_string())?;
        let value = match (values.get(&folder.name), typed.is_integer()) {
            (Some(""), _) if is_typed(&table.types, &folder.name) => None,
            (Some(value), _) if let Some(declared) = typed.declared() => {
                declared_member(declared, value)
            }
            (Some(value), true) => {
                given::number(ColumnType::Int64, value.as_bytes()).map(|number| number.to_string())
            }
            (value, _) if folder.is_literal => value.map(str::to_owned),
            (value, _) => value.map(string),
        };
        let value = value.unwrap_or_else(|| "null".to_owned());
        let lead = format!("{}:", string(&folder.name));
        Ok(Added { lead, value })
    });
    added.collect()
}

/// The JSON for a folder's `value`, which fits the `declared` type, unless it is a null.
fn declared_member(declared: ColumnType, value: &str) -> Option<String> {
    let text = Some(value.trim_ascii())
        .filter(|it| !it.is_empty() && !value::is_null_word(it.as_bytes()))?;
    Some(match (declared, declared.key_type()) {
        (ColumnType::Boolean, _) => text.to_lowercase(),
        (ColumnType::Float | ColumnType::Double, _)
            if text.parse::<serde_json::Number>().is_ok() =>
        {
            text.to_owned()
        }
        (_, Some(KeyType::Number)) => {
            let mut encoded = Vec::new();
            key::number(text.as_bytes(), false, &mut encoded).then_some(())?;
            let key = Key {
                name: String::new(),
                key_type: KeyType::Number,
                descending: false,
            };
            key::decode(&[key], &encoded).pop()??
        }
        _ => serde_json::Value::from(text).to_string(),
    })
}
