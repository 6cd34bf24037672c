//! The [transform](crate::transform) of a record of text, which gives another record or none.

use std::borrow::Cow;
use std::cell::Cell;
use std::ops::Range;

use skysort_core::table::{ColumnType, Format, GivenType, KeyType, Quote, Table, is_same_name};
use skysort_core::word;

use super::csv::header::repeats_header;
use super::csv::{Syntax, quoting};
use super::json::{Found, Outline};
use super::keys::{REPEATED_HEADER, Value};

use super::scanner::Record;
use super::{json, lines};
use crate::MAX_RECORD_BYTES;
use crate::listing::job_of;
use crate::transform::names::Namesake;
use crate::transform::{Account, Filter, Projection, Written, unknown_twin};
use crate::types::given;

/// No object or array below so many others is looked into. A conversion keeps far shallower ones whole.
const MAX_DEPTH: usize = 64;

/// Edits the records of one table.
pub struct Editor {
    /// As it is [read](Table::as_read), with the file's own words for null.
    table: Table,
    filter: Option<Filter>,
    /// Where each of its columns is.
    compared: Vec<Compared>,
    /// The quoting of the result that the file is part of, if it is not the table's.
    own_quote: Option<Quote>,
    /// Where each column with a given type is, unless the conversion checks those. A row that is set aside must
    /// leave no trace in the types of the others.
    typed: Vec<(GivenType, Place)>,
    /// The nested fields that no record of JSON may have in place of a column.
    namesakes: Vec<Namesake>,
    /// The same for the condition's columns, but for those that it [reads](Place::nested) instead.
    compared_namesakes: Vec<Namesake>,
    /// Each name to drop that delimited text may lack, and where it has a field that could hold that as JSON.
    outers: Vec<(String, Place)>,
    projection: Projection,
    /// The fields of delimited text that are kept, in order.
    order: Vec<usize>,
    /// Where the fields or the members of the record in hand are, if anything is done with them.
    fields: Vec<Range<usize>>,
    /// How many fields of delimited text it takes to reach the last that is used.
    width: usize,
    outline: Outline,
    /// What follows from that.
    plan: Option<Plan>,
    /// Whether the user's words for null become nulls of the format. A result of text keeps them.
    replaces_nulls: bool,
    /// Whether the record in hand may have fields to leave out where none is looked for.
    is_too_deep: Cell<bool>,
    /// Whether it reads a sample, whose table may still lack the types that allow half of a surrogate pair.
    pub is_sampling: bool,
    /// The edited record, and after it the values of its keys.
    text: Vec<u8>,
    values: Vec<Range<usize>>,
}

/// How to edit the records of JSON that have the same names.
struct Plan {
    /// The member that each column of the condition is, or lies in.
    compared: Vec<Option<Found<usize>>>,
    /// The edited record without its kept values.
    frame: Vec<u8>,
    /// Where each of those goes in that, its member, and whether it is kept as it is.
    kept: Vec<(usize, usize, bool)>,
}

/// A column of the condition.
struct Compared {
    place: Place,
    /// Whether only that very spelling is the column.
    is_exact: bool,
}

/// Where records have a column.
pub struct Place {
    path: Vec<String>,
    /// Its number among their fields, unless they are JSON.
    index: usize,
    /// Where a record of JSON that lacks the column `a.b` may have it as a nested field.
    nested: Option<Vec<String>>,
}

impl Place {
    /// That of the column `name` in the records of `table`, as they are read.
    pub fn new(table: &Table, name: &String) -> Self {
        let path = match table.schema.nested_types.contains(name) && !table.paths.contains_key(name)
        {
            true => name.split('.').map(str::to_owned).collect(),
            false => table.path(name).to_vec(),
        };
        let names =
            (table.dialect.as_ref()).map_or_else(|| lines::names(table), |it| it.names.clone());
        let index = names
            .iter()
            .position(|it| path == std::slice::from_ref(it))
            .unwrap_or(usize::MAX);
        let nested = Namesake::path_of(&path).filter(|_| table.format == Format::Jsonl);
        Self {
            path,
            index,
            nested,
        }
    }

    /// Calls `take` with its value, which is `written` so in a record of `table`.
    #[inline]
    pub fn read<T>(&self, table: &Table, written: &[u8], take: impl FnOnce(Written<'_>) -> T) -> T {
        match Value::new(written, table, KeyType::Text) {
            Value::Null => take(Written::Null),
            Value::Nested => take(Written::Nested),
            Value::String(text) => take(Written::String(&text)),
            Value::Untyped(text) if table.format == Format::Jsonl => take(Written::Bare(&text)),
            Value::Untyped(text) => take(Written::Field(&text)),
        }
    }

    /// Its value in `record` as it is written, which is empty if it is missing. It must have only one.
    #[inline]
    pub fn find<'a>(&self, table: &Table, record: &'a [u8]) -> Result<&'a [u8], String> {
        let found = match (table.format, Syntax::of(table)) {
            (Format::Jsonl, _) => match json::find(record, &self.path)
                .or_else(|| json::find(record, self.nested.as_ref()?))
            {
                Some(found) if found.is_repeated => {
                    return Err(json::repeated(record, &self.path.join(".")));
                }
                found => found.map(|it| it.value),
            },
            (_, Some(syntax)) => syntax.written_fields(record).nth(self.index),
            (_, None) => lines::fields(record, table.folders.len()).nth(self.index),
        };
        Ok(found.unwrap_or_default())
    }

    /// `record`, which has a value here, with a null instead.
    fn with_null(&self, table: &Table, record: &[u8]) -> Result<Vec<u8>, String> {
        let value = self.find(table, record)?;
        let start = value.as_ptr().addr() - record.as_ptr().addr();
        let null = if table.format == Format::Jsonl {
            "null"
        } else {
            ""
        };
        Ok([
            &record[..start],
            null.as_bytes(),
            &record[start + value.len()..],
        ]
        .concat())
    }
}

impl Editor {
    /// For the records of the file of `table` at `path`, which has this `own` table, unless all are kept as they are.
    pub fn new(table: &Table, own: &Table, path: &str) -> Result<Option<Self>, String> {
        let converts = table.output == Format::Parquet;
        let own_nulls = job_of(path).and_then(|job| table.nulls_of_parts.get(job));
        let is_asked =
            !table.edits.is_empty() || !table.schema.unseen.is_empty() || own_nulls.is_some();
        let may_have_half_pairs = converts && table.format == Format::Jsonl;

        let namesakes = match table.format {
            Format::Jsonl => Namesake::all(table, &[]),
            _ => Vec::new(),
        };
        if !is_asked && !may_have_half_pairs && namesakes.is_empty() {
            return Ok(None);
        }
        let mut table = table.as_read().into_owned();
        table
            .edits
            .nulls
            .extend(own_nulls.into_iter().flatten().cloned());
        if table.has_filtered(path) {
            table.edits.condition = None;
        }
        let (filter, projection) = (Filter::of_file(&table, path)?, Projection::of(&table));
        let compared = filter
            .iter()
            .flat_map(Filter::columns)
            .map(|(name, pin)| Compared {
                place: Place::new(&table, name),
                is_exact: pin.has_twin,
            });
        let in_json =
            (filter.iter().flat_map(Filter::columns)).filter(|_| table.format == Format::Jsonl);
        let compared_namesakes = Vec::from_iter(in_json.filter_map(|(name, _)| {
            let nested = Namesake::path_of(table.path(name));
            Namesake::of(&table, name, |path| nested.as_deref() != Some(path))
        }));
        let typed = table
            .types
            .iter()
            .map(|given| (given.clone(), Place::new(&table, &given.name)))
            .filter(|(_, place)| {
                !converts || table.edits.sets_aside && projection.keeps(&place.path)
            });
        let typed = typed.collect();
        let names = table.dialect.iter().flat_map(|it| &it.names);
        let is_flat = |name: &String| {
            own.dialect
                .iter()
                .flat_map(|it| &it.names)
                .any(|it| is_same_name(it, name))
        };
        let lacking = table.schema.excused.iter().filter(|it| !is_flat(it));
        let outers = lacking.flat_map(|name| {
            let is_outer = |it: &&String| {
                let inner = name.to_lowercase();
                inner.starts_with(&(it.to_lowercase() + "."))
                    && projection.member(it.as_bytes()).is_some()
            };
            let outers = names.clone().filter(is_outer);
            Vec::from_iter(outers.map(|it| (name.clone(), Place::new(&table, it))))
        });
        let mut editor = Self {
            outers: outers.collect(),
            width: 0,
            own_quote: job_of(path).and_then(|job| table.parts.get(job)?.quote),
            compared: compared.collect(),
            filter,
            typed,
            namesakes,
            compared_namesakes,
            order: (projection.arrange(names.map(String::as_str)).iter())
                .map(|it| it.0)
                .collect(),
            projection,
            fields: Vec::new(),
            outline: Outline::default(),
            plan: None,
            is_too_deep: Cell::new(false),
            is_sampling: false,
            replaces_nulls: converts && !table.edits.nulls.is_empty(),
            text: Vec::new(),
            values: Vec::new(),
            table,
        };
        let kept = editor.order.iter().filter(|_| editor.is_rewritten());
        let used = kept.chain(editor.compared.iter().map(|it| &it.place.index));
        editor.width = used.max().map_or(0, |last| last.saturating_add(1));
        Ok(Some(editor))
    }

    /// Why the condition cannot be sure of the values in `record`, or that it is one row.
    #[inline]
    pub fn doubt(&self, record: &[u8]) -> Option<String> {
        let is_compared = |name: &String| self.compared.iter().any(|it| it.place.path[0] == *name);
        self.filter.as_ref()?;
        quoting::any_doubt(&self.table, self.own_quote, record, is_compared)
    }

    /// What becomes of `record`. The error says why it is a bad row.
    #[inline]
    pub fn edit<'a>(
        &'a mut self,
        record: Record<'a>,
        account: &mut Account,
    ) -> Result<Option<Record<'a>>, String> {
        let (table, bytes) = (&self.table, record.bytes());
        let is_json = table.format == Format::Jsonl;
        if is_json {
            account.look_for_unseen(table, |path| json::find(bytes, path).is_some());
        } else if !table.is_result && repeats_header(table, bytes) {
            return Err(REPEATED_HEADER.to_owned());
        }
        let is_rewritten = self.is_rewritten();
        if is_rewritten || self.filter.is_some() {
            self.divide(bytes);
        }
        let has = |path: &[String]| json::find(bytes, path).is_some_and(|it| it.value != b"null");
        (self.compared_namesakes.iter()).try_for_each(|it| it.check(has))?;
        if !self.satisfies_condition(bytes)? {
            account.sifted.filtered += 1;
            return Ok(None);
        }
        self.check_types(bytes)?;
        self.check_outers(bytes)?;
        self.namesakes.iter().try_for_each(|it| it.check(has))?;

        let has_half_pair =
            is_json && self.table.output == Format::Parquet && json::has_half_pair(bytes);
        let nulled = self.nulled_columns();
        if !is_rewritten && !has_half_pair && nulled.is_empty() {
            return Ok(Some(record));
        }
        let mut bytes = Cow::Borrowed(bytes);
        for &column in &nulled {
            bytes = self.compared[column]
                .place
                .with_null(&self.table, &bytes)?
                .into();
            self.divide(&bytes);
        }
        let bytes = &*bytes;
        let mut text = std::mem::take(&mut self.text);
        text.clear();
        match (Syntax::of(&self.table), &self.plan) {
            _ if !is_rewritten => text.extend_from_slice(bytes),
            (Some(syntax), _) => {
                for (place, &index) in self.order.iter().enumerate() {
                    text.extend((place > 0).then_some(syntax.separator));
                    let field = &bytes[self.fields[index].clone()];
                    text.extend_from_slice(if self.is_replaced(field) { &[] } else { field });
                }
            }
            (None, Some(plan)) => self.write_record(bytes, plan, &mut text),
            (None, None) => self.write_json(bytes, &self.projection, 0, &mut text),
        }
        let end = text.len();
        self.values.clear();
        for (key, value) in self.table.keys.iter().zip(record.values()) {
            let is_null = nulled
                .iter()
                .any(|&it| self.compared[it].place.path == self.table.path(&key.name));
            let value = if is_null || self.is_replaced(value) {
                &[]
            } else {
                value
            };
            self.values.push(text.len()..text.len() + value.len());
            text.extend_from_slice(value);
        }
        if has_half_pair {
            if !self.is_sampling {
                json::check_half_pairs(&self.table, &text[..end])?;
            }
            json::replace_half_pairs(&mut text);
        }
        self.text = text;
        if self.is_too_deep.take() {
            return Err(format!(
                "--select or --drop names a field inside more than {MAX_DEPTH} arrays and objects"
            ));
        }
        if end > MAX_RECORD_BYTES {
            return Err(
                "with a null for each selected column that it lacks, a record is too long"
                    .to_owned(),
            );
        }
        Ok(Some(
            Record::new(&self.text, 0..end, &self.values).starting_at(record.start()),
        ))
    }

    /// The columns of the condition whose words it has taken for nulls, so that Parquet must store nulls.
    #[inline]
    fn nulled_columns(&mut self) -> Vec<usize> {
        let has_nulls = self.table.output == Format::Parquet && self.table.format != Format::Lines;
        let filter = self.filter.as_mut().filter(|_| has_nulls);
        filter.map(Filter::decisive_nulls).unwrap_or_default()
    }

    fn is_rewritten(&self) -> bool {
        self.replaces_nulls || !self.projection.is_whole()
    }

    /// Finds the fields of `record`, and for JSON, the plan.
    #[inline]
    fn divide(&mut self, record: &[u8]) {
        self.fields.clear();
        let mut start = 0;
        let mut add = |end| {
            self.fields
                .push(std::mem::replace(&mut start, end + 1)..end)
        };
        let end_of = |field: &[u8]| field.as_ptr_range().end.addr() - record.as_ptr().addr();
        match Syntax::of(&self.table) {
            Some(syntax) => syntax
                .written_fields(record)
                .take(self.width)
                .map(end_of)
                .for_each(add),
            None if self.table.format != Format::Jsonl => {
                lines::field_ranges(record, self.table.folders.len()).for_each(|it| add(it.end));
            }
            None => {
                if !self.outline.divide(record, &mut self.fields) || self.plan.is_none() {
                    self.plan = Some(self.plan());
                }
            }
        }
    }

    /// That of the records with the names of the one in hand.
    fn plan(&self) -> Plan {
        let names = self
            .outline
            .names()
            .enumerate()
            .filter(|_| self.is_rewritten());
        let mut members = Vec::from_iter(names.filter_map(|(member, name)| {
            let (rank, kept) = self.projection.member(&json::unescape(name))?;
            Some((rank, Cow::Borrowed(name), Some((member, kept))))
        }));
        // The columns of Parquet are in the order in which records first have them.
        for (rank, name) in self.projection.selected() {
            if self.table.output == Format::Parquet && members.iter().all(|it| it.0 != rank) {
                members.push((
                    rank,
                    serde_json::to_vec(name).expect("a name is text").into(),
                    None,
                ));
            }
        }
        members.sort_by_key(|it| it.0);
        let (mut kept, mut text) = (Vec::new(), vec![b'{']);
        for (place, (_, name, own)) in members.into_iter().enumerate() {
            text.extend((place > 0).then_some(b','));
            text.extend(name.iter().chain(b":"));
            match own {
                Some((member, inner)) => {
                    kept.push((text.len(), member, inner.is_whole() && !self.replaces_nulls));
                }
                None => text.extend_from_slice(b"null"),
            }
        }
        text.push(b'}');
        Plan {
            compared: (self.compared.iter())
                .map(|it| self.outline.find(&it.place.path[0]))
                .collect(),
            kept,
            frame: text,
        }
    }

    /// Appends what `plan` keeps of `record`.
    #[inline]
    fn write_record(&self, record: &[u8], plan: &Plan, out: &mut Vec<u8>) {
        let mut done = 0;
        for &(at, member, is_unchanged) in &plan.kept {
            let value = &record[self.fields[member].clone()];
            out.extend_from_slice(&plan.frame[std::mem::replace(&mut done, at)..at]);
            if is_unchanged {
                out.extend_from_slice(value);
            } else if let Some((_, inner)) = self.projection.member(&self.outline.name(member)) {
                self.write_json(value, inner, 1, out);
            }
        }
        out.extend_from_slice(&plan.frame[done..]);
    }

    #[inline]
    fn satisfies_condition(&mut self, record: &[u8]) -> Result<bool, String> {
        let (table, Some(filter)) = (&self.table, &mut self.filter) else {
            return Ok(true);
        };
        let field = |index: usize| self.fields.get(index).map(|it| &record[it.clone()]);
        for (column, compared) in self.compared.iter().enumerate() {
            let Place {
                ref path, index, ..
            } = compared.place;
            let written = match self.plan.as_ref().map(|plan| plan.compared[column]) {
                None => field(index),
                Some(None) if compared.place.nested.is_some() => {
                    Some(compared.place.find(table, record)?)
                }
                Some(None) => None,
                Some(Some(outer)) => {
                    let inner = field(outer.value).and_then(|it| json::find(it, &path[1..]));
                    if outer.is_repeated || inner.is_some_and(|it| it.is_repeated) {
                        return Err(json::repeated(record, &path.join(".")));
                    }
                    if !compared.is_exact && inner.is_some_and(|it| outer.has_twin || it.has_twin) {
                        return Err(unknown_twin(&path.join(".")));
                    }
                    let is_meant =
                        |it: &Found<_>| outer.is_exact && it.is_exact || !compared.is_exact;
                    inner.filter(is_meant).map(|it| it.value)
                }
            };
            compared
                .place
                .read(table, written.unwrap_or_default(), |it| {
                    filter.set(column, it)
                });
        }
        filter.holds()
    }

    #[inline]
    fn check_types(&self, record: &[u8]) -> Result<(), String> {
        for (given, place) in &self.typed {
            let check = |written: &[u8]| {
                let is_whole_json =
                    self.table.format == Format::Jsonl && given.column_type == ColumnType::Json;
                let text = match Value::new(written, &self.table, KeyType::Number) {
                    Value::Null => return Ok(()),
                    Value::Untyped(text) | Value::String(text) if !is_whole_json => text,
                    _ => written.into(),
                };
                given::fitting_in(&self.table, &given.name, given.column_type, &text).map(drop)
            };
            match self.table.format {
                Format::Jsonl => each_at(record, &place.path, 0, &check)?,
                _ => check(place.find(&self.table, record)?)?,
            }
        }
        Ok(())
    }

    #[inline]
    fn check_outers(&self, record: &[u8]) -> Result<(), String> {
        for (name, place) in &self.outers {
            let has_object = |it: Written<'_>| json::may_be_object(it.text());
            if place.read(&self.table, place.find(&self.table, record)?, has_object) {
                return Err(format!(
                    "`{}` is JSON in one field, so no option can reach `{name}`. Write the file again as JSON Lines, or \
                     pass --drop {}",
                    place.path[0],
                    word!("{}", place.path[0])
                ));
            }
        }
        Ok(())
    }

    #[inline]
    fn is_replaced(&self, written: &[u8]) -> bool {
        self.replaces_nulls
            && matches!(Value::new(written, &self.table, KeyType::Text), Value::Null)
    }

    /// Appends what is `kept` of the well-formed `value`, which lies inside `depth` others.
    fn write_json(&self, value: &[u8], kept: &Projection, depth: usize, out: &mut Vec<u8>) {
        let is_unchanged = kept.is_whole() && !self.replaces_nulls;
        let start = out.len() + 1;
        let separate = |out: &mut Vec<u8>| out.extend((out.len() > start).then_some(b','));
        match value.first() {
            _ if is_unchanged || depth > MAX_DEPTH => {
                self.is_too_deep.update(|it| it || !kept.is_whole());
                out.extend_from_slice(value)
            }
            Some(b'{') => {
                let members = json::written_members(value).filter_map(|(name, value)| {
                    let (rank, kept) = kept.member(&json::unescape(name))?;
                    Some((rank, name, value, kept))
                });
                let mut members = Vec::from_iter(members);
                members.sort_by_key(|member| member.0);
                out.push(b'{');
                for (_, name, value, kept) in members {
                    separate(out);
                    out.extend_from_slice(name);
                    out.push(b':');
                    self.write_json(value, kept, depth + 1, out);
                }
                out.push(b'}');
            }
            Some(b'[') => {
                out.push(b'[');
                for element in json::elements(value) {
                    separate(out);
                    self.write_json(element, kept, depth + 1, out);
                }
                out.push(b']');
            }
            _ if !kept.keeps_single_values() || self.is_replaced(value) => {
                out.extend_from_slice(b"null")
            }
            _ => out.extend_from_slice(value),
        }
    }
}

/// Calls `visit` with each value that the JSON `value` has at `path`, which passes through any arrays. It
/// lies inside `depth` others.
pub fn each_at(
    value: &[u8],
    path: &[String],
    depth: usize,
    visit: &impl Fn(&[u8]) -> Result<(), String>,
) -> Result<(), String> {
    match (path, value.first()) {
        ([], _) => visit(value),

        (_, Some(b'[')) if depth < MAX_DEPTH => {
            json::elements(value).try_for_each(|it| each_at(it, path, depth + 1, visit))
        }
        _ => match json::find(value, &path[..1]) {
            Some(found) if found.is_repeated => Err(json::repeated(value, &path[0])),
            Some(found) if found.is_exact => each_at(found.value, &path[1..], depth + 1, visit),
            _ => Ok(()),
        },
    }
}
