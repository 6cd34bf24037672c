//! Keeping the records that do not fit an Iceberg table out of it.
//!
//! A table's types are for good. So a column that it has takes only values of its type, and a new column only values
//! of the kind that the sample has [pinned](super::pinning). Any other value makes a bad row, which must leave no trace
//! in the types. So the gate sees a whole record before the profiler sees any of it.

use parquet::schema::types::TypePtr;
use skysort_core::table::{
    ColumnType, Format, KeyType, Table, ValueKind, find_columns, is_same_name,
};
use skysort_core::word;

use super::fixed::{Fixed, element_of};
use super::shape::{ELEMENT, Fields, MAX_STRUCT_FIELDS, Shape, position};
use super::signs::{Sign, Signs};
use super::{MAX_LEAVES, least_fields, usage};
use crate::parquet::cast::is_time_of_day;
use crate::parquet::schema::members;
use crate::parquet::target::{EMPTY_NAME, columns_of};
use crate::text::csv::Field;
use crate::text::fault::excerpt;
use crate::text::json;
use crate::transform::Written;
use crate::typed::{Class, Held, Holding, Item, Leads, Reader, Time, integer, kind};
use crate::types::{Type, Types, given, lookalike, value};

/// The most columns and members that are told apart. More can only be the keys of maps.
const MAX_NODES: usize = 10 * MAX_LEAVES;

/// Judges the records of one job.
pub(super) struct Gate {
    table: Table,
    /// The record is first.
    pub nodes: Vec<Node>,
    /// The columns of delimited text that the file in hand lacks.
    pub lacking: Vec<usize>,
    /// The values of the record in hand that count once it has passed, each with its node and its token's column.
    pending: Vec<(usize, Sign, u16, Option<Holding>)>,
    room: Vec<u8>,
}

/// A column, a member of its objects, or the elements of its arrays.
pub(super) struct Node {
    /// As Parquet has it, with dots.
    pub path: String,
    pub rule: Rule,
    /// Its fields in the table, if it has any there.
    stored: Vec<TypePtr>,
    /// How it is sorted or filtered, if it is.
    pub usage: Option<KeyType>,
    pub members: Vec<(String, usize)>,
    pub element: Option<usize>,
    /// How many values of each sign it has had, by their [indexes](Sign::index), unless the table has it.
    pub counts: [u32; Sign::COUNT],
}

/// What a node takes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rule {
    /// Anything, or whatever its `--type` does.
    Any,
    /// Values of its type in the table.
    Fixed(Fixed),
    /// Times of day, which stay text until they are written.
    TimeOfDay,
    /// Objects or arrays, as the table has.
    Nested(ValueKind),
    /// Values of the kind that the sample had.
    Pinned(ValueKind),
    /// Anything, since the sample had no value. The job stops later if the kinds turn out to be mixed.
    Open,
}

impl Rule {
    fn is_map(self) -> bool {
        matches!(self, Self::Fixed(it) if matches!(it.column_type, ColumnType::Map(_)))
    }
}

impl Gate {
    /// The gate for the text of `table`, if that joins an Iceberg table.
    pub fn new(table: &Table) -> Option<Self> {
        let stored = columns_of(table.target.as_deref()?).unwrap_or_default();
        let root = Node::new(String::new(), Rule::Nested(ValueKind::Object), stored, None);
        let mut gate = Self {
            table: table.clone(),
            nodes: vec![root],
            lacking: Vec::new(),
            pending: Vec::new(),
            room: Vec::new(),
        };
        if table.format != Format::Jsonl {
            for name in least_fields(table).names() {
                gate.add_member(0, name);
            }
        }
        Some(gate)
    }

    /// Says why the record in `reader` is a bad row, if it is. Tells `held` what need not be judged again.
    pub fn check(
        &mut self,
        mut reader: Reader<'_>,
        leads: &Leads,
        held: &Held,
    ) -> Result<(), String> {
        self.pending.clear();
        if self.table.format == Format::Jsonl {
            self.object(0, &mut reader, leads, held)?;
        } else {
            for index in 0..self.nodes[0].members.len() {
                let Some(item) = reader.value() else { break };
                if self.lacking.contains(&index) {
                    held.admit(item.token.column, Class::NULL.into());
                    continue;
                }
                self.value(
                    self.nodes[0].members[index].1,
                    item,
                    &mut reader,
                    leads,
                    held,
                )?;
            }
        }
        for &(node, sign, column, alike) in &self.pending {
            let count = &mut self.nodes[node].counts[sign.index()];
            *count = count.saturating_add(1);
            alike.into_iter().for_each(|it| held.admit(column, it));
        }
        Ok(())
    }

    fn object(
        &mut self,
        node: usize,
        reader: &mut Reader<'_>,
        leads: &Leads,
        held: &Held,
    ) -> Result<(), String> {
        let mut next = 0;
        while let Some(item) = reader.value() {
            let (name, own) = (item.name(leads), &self.nodes[node]);
            let index = match position(&own.members, &name, next) {
                Some(index) => index,
                None if self.nodes.len() == MAX_NODES || own.is_map() => {
                    pass_over(item, reader, held);
                    continue;
                }
                None => self.add_member(node, String::from_utf8_lossy(&name).into_owned()),
            };
            let member = self.nodes[node].members[index].1;
            // An object that the sample lacks may yet turn out to be a map, whose keys can be anything.
            if name.is_empty()
                && self.nodes[member].rule == Rule::Open
                && self.nodes[node].rule != Rule::Open
            {
                return Err(format!("{EMPTY_NAME}. Rename it"));
            }
            self.value(member, item, reader, leads, held)?;
            next = index + 1;
        }
        Ok(())
    }

    fn value<'a>(
        &mut self,
        node: usize,
        item: Item<'a>,
        reader: &mut Reader<'a>,
        leads: &Leads,
        held: &Held,
    ) -> Result<(), String> {
        let (token, is_json) = (item.token, self.table.format == Format::Jsonl);
        let (rule, class) = (self.nodes[node].rule, Class::of(token, is_json));
        if rule == Rule::Any {
            pass_over(item, reader, held);
            return Ok(());
        }
        if !item.is_nested() && held.admits(token.column, class) {
            return Ok(());
        }
        let nested = match token.kind {
            kind::OBJECT => Some(ValueKind::Object),
            kind::ARRAY => Some(ValueKind::Array),
            _ => None,
        };
        if let Some(own) = nested
            && [Rule::Open, Rule::Nested(own), Rule::Pinned(own)].contains(&rule)
        {
            let alike = Some(Holding::nested(token.kind));
            (self.pending).push((node, Sign::Value(own), token.column, alike));
            if own == ValueKind::Object {
                return self.object(node, reader, leads, held);
            }
            while let Some(item) = reader.value() {
                let element = self.element(node);
                self.value(element, item, reader, leads, held)?;
            }
            return Ok(());
        }
        let whole = reader.written(item, leads, &mut self.room);
        let text = match (is_json, whole) {
            (false, _) => Field::new(whole, self.table.quote()).text,
            (true, [b'"', ..]) => json::unescape(whole),
            (true, _) => whole.into(),
        };
        let written = match (is_json, whole) {
            (false, []) => Written::Null,
            (false, _) => Written::Field(&text),
            (true, [b'{', ..]) if rule.is_map() => Written::Bare(whole),
            (true, _) => Written::of_json(whole, &text),
        };
        let (own, sign) = (&self.nodes[node], Sign::of(written));
        // Rows may repeat the values of their folders.
        let is_like_folder = || {
            matches!((rule, written), (Rule::Fixed(fixed), Written::Field(text) | Written::String(text)) if fixed.fits_folder(text))
                && self.table.folders.iter().any(|it| it.name == own.path)
        };
        if !own.takes(written, sign) && !is_like_folder() {
            return Err(own.misfit(written, whole));
        }
        // Whether every value of the token's class would have the same verdict and the same sign.
        let is_typical = match (token.kind, rule) {
            _ if [Class::NULL, Class::BOOLEAN, Class::DATE].contains(&class) => true,
            (_, Rule::TimeOfDay) => false,
            (_, Rule::Fixed(it)) if it.column_type == ColumnType::Text => class != Class::OTHER,
            (_, Rule::Fixed(it)) if it.is_narrow => false,
            (kind::INTEGER, Rule::Fixed(it)) if it.column_type != ColumnType::Int64 => {
                it.column_type == ColumnType::Double
                    && integer(token).unsigned_abs() < Class::LONG_INTEGERS[1]
            }
            (kind::FRACTION, Rule::Fixed(it)) => it.column_type == ColumnType::Double,
            (kind::INTEGER | kind::FRACTION, _) => true,
            (kind::TIME, _) => Time::of(token).micros().is_some(),
            (_, Rule::Pinned(ValueKind::String)) => class == Class::TEXT,
            (_, Rule::Open) => class == Class::TEXT && sign == Sign::Value(ValueKind::String),
            _ => false,
        };
        let alike = is_typical.then(|| class.into());
        self.pending.push((node, sign, token.column, alike));
        Ok(())
    }

    /// Gives the node `outer` a member, and returns its place among those.
    fn add_member(&mut self, outer: usize, name: String) -> usize {
        let Node { path, stored, .. } = &self.nodes[outer];
        let names = Vec::from_iter(stored.iter().map(|it| it.name()));
        let field = match find_columns(&names, &name)[..] {
            [index] => Some(stored[index].clone()),
            _ => None,
        };
        let path = [&path[..], &name].join(if outer == 0 { "" } else { "." });
        let node = self.add(path, field);
        self.nodes[outer].members.push((name, node));
        self.nodes[outer].members.len() - 1
    }

    fn element(&mut self, list: usize) -> usize {
        self.nodes[list].element.unwrap_or_else(|| {
            let Node { path, stored, .. } = &self.nodes[list];
            let node = self.add(format!("{path}.{ELEMENT}"), stored.first().cloned());
            *self.nodes[list].element.insert(node)
        })
    }

    /// Adds the node at `path`, which is this `field` of the table unless it is new.
    fn add(&mut self, path: String, field: Option<TypePtr>) -> usize {
        let (table, usage) = (&self.table, usage(&self.table, &path));
        let is_it = |name: &String| is_same_name(&option_name(name), &option_name(&path));
        let is_text_key = (table.keys.iter())
            .any(|it| it.key_type == KeyType::Text && is_it(&table.path(&it.name).join(".")));
        let (rule, stored) = match field.as_deref() {
            _ if table.types.iter().any(|it| is_it(&it.name)) => (Rule::Any, Vec::new()),
            Some(field) if let Some(element) = element_of(field) => {
                (Rule::Nested(ValueKind::Array), vec![element.clone()])
            }
            Some(field) if let Some(members) = members(field) => {
                (Rule::Nested(ValueKind::Object), members.to_vec())
            }
            Some(field) if is_time_of_day(field) => (Rule::TimeOfDay, Vec::new()),
            Some(field) => {
                // A key of text is stored as strings, whatever its values are.
                let fixed = Fixed::of(field).filter(|it| match it.column_type {
                    ColumnType::Text => !is_text_key,
                    other => other != ColumnType::Json,
                });
                (fixed.map_or(Rule::Any, Rule::Fixed), Vec::new())
            }
            None => {
                let pinned = table.schema.kinds.get(&path.to_lowercase());
                let rule = pinned.map_or(Rule::Open, |it| it.map_or(Rule::Any, Rule::Pinned));
                (rule, Vec::new())
            }
        };
        self.nodes.push(Node::new(path, rule, stored, usage));
        self.nodes.len() - 1
    }

    /// Notes in `fields`, which are the members of `node`, what only all the rows together can be judged by.
    pub fn add_signs(&self, node: usize, fields: &mut Fields) {
        for (name, member) in &self.nodes[node].members {
            let Some(index) = position(&fields.0, name.as_bytes(), 0) else {
                continue;
            };
            let (mut inner, mut shape) = (*member, &mut fields.0[index].1);
            while let Shape::List(element) = shape {
                (inner, shape) = (self.nodes[inner].element.unwrap_or(inner), element);
            }
            let own = &self.nodes[inner];
            match shape {
                // The names in the table's maps are data.
                Shape::Struct(_) if own.rule.is_map() => *shape = Shape::JSON,
                Shape::Struct(fields) => self.add_signs(inner, fields),
                _ => {}
            }
            let signs = match own.rule {
                Rule::Open => Signs::of(&own.counts),
                Rule::Pinned(kind) if own.counts != [0; Sign::COUNT] => {
                    Signs::of(&own.counts).nulls().with(Sign::Value(kind))
                }
                _ => continue,
            };
            let is_json = self.table.format == Format::Jsonl;
            fields.add_signs(name, if is_json { signs.values() } else { signs });
        }
    }
}

/// Goes past `item`, and tells `held` that anything may stand in its place, or inside it.
fn pass_over<'a>(item: Item<'a>, reader: &mut Reader<'a>, held: &Held) {
    held.admit(item.token.column, Holding::ANYTHING);
    while let Some(inner) = item.is_nested().then(|| reader.value()).flatten() {
        pass_over(inner, reader, held);
    }
}

/// `path` without the arrays on its way, which a `--type` may leave out.
fn option_name(path: &str) -> String {
    path.replace(&format!(".{ELEMENT}."), ".")
}

impl Node {
    fn new(path: String, rule: Rule, stored: Vec<TypePtr>, usage: Option<KeyType>) -> Self {
        Self {
            path,
            rule,
            stored,
            usage,
            members: Vec::new(),
            element: None,
            counts: [0; _],
        }
    }

    /// Whether its objects are new to the table, and have too many names for a struct.
    pub fn is_map(&self) -> bool {
        !matches!(self.rule, Rule::Nested(_)) && self.members.len() > MAX_STRUCT_FIELDS
    }

    /// Whether it takes the single value that is `written`, which has this `sign`.
    fn takes(&self, written: Written<'_>, sign: Sign) -> bool {
        use ValueKind::{Boolean, LocalTime, Number, String, UtcTime};
        match (self.rule, sign) {
            (Rule::Any | Rule::Open, _) | (_, Sign::Empty | Sign::Quotes) => true,
            (Rule::Fixed(fixed), _) => !matches!(written, Written::Nested) && fixed.fits(written),
            (Rule::TimeOfDay, _) => {
                written.is_vacant() || value::time_of_day(written.text()).is_some()
            }
            (Rule::Nested(_), _) => false,
            (Rule::Pinned(String), _) => matches!(written, Written::String(_)),
            (Rule::Pinned(Boolean | Number | LocalTime | UtcTime), Sign::NullWord(_)) => {
                matches!(written, Written::Field(_)) || self.usage.is_some()
            }
            // A column with codes is stored as strings, so that they keep their spelling.
            (Rule::Pinned(Number), Sign::Code) => self.usage.is_none(),
            (Rule::Pinned(LocalTime), _) => written.types().has(Type::LocalMicros),
            (Rule::Pinned(UtcTime), _) => written.types().has(Type::UtcMicros),
            (Rule::Pinned(pinned), _) => sign == Sign::Value(pinned),
        }
    }

    /// Why it does not take the `written` value, whose `whole` text has any quotes, and the ways on.
    #[cold]
    fn misfit(&self, written: Written<'_>, whole: &[u8]) -> String {
        let (name, text) = (&self.path, written.text());
        let pass = |column_type| format!("pass --type {}", word!("{name}={column_type}"));
        let (but, taken_as) = match self.rule {
            Rule::Fixed(fixed) => {
                let has_room = !fixed.is_narrow || self.rule.is_map() || fixed.has_room(text);
                let taken_as = Some(fixed.column_type).filter(|_| has_room);
                (format!("the table has it as `{fixed}`"), taken_as)
            }
            Rule::TimeOfDay => ("the table has it as `time`".to_owned(), None),
            Rule::Nested(kind) => (format!("the table has {} there", plural(kind)), None),
            Rule::Pinned(kind) => {
                let taken_as = match kind {
                    ValueKind::Boolean => Some(ColumnType::Boolean),
                    ValueKind::Number if text.contains(&b'.') => Some(ColumnType::Double),
                    ValueKind::Number => Some(ColumnType::Int64),
                    ValueKind::LocalTime | ValueKind::UtcTime => Some(ColumnType::TimestampMicros),
                    ValueKind::String | ValueKind::Object | ValueKind::Array => None,
                };
                let but = format!(
                    "the new column is to have {}, as in the sample",
                    plural(kind)
                );
                (but, taken_as)
            }
            Rule::Any | Rule::Open => unreachable!("these take any value"),
        };
        let is_single = !matches!(written, Written::Nested);
        let is_word = is_single
            && !text.starts_with(b"{")
            && !lookalike::is_figure(text.trim_ascii())
            && written.types().best() == Type::Text;
        let widening = match name.contains('.') {
            true => {
                "append all the files to a new table with a wider --type, since a nested field keeps its type"
            }
            false => "widen the table's column with `skysort compact --type`",
        };
        let mut ways = match taken_as {
            Some(it)
                if is_single
                    && !written.is_vacant()
                    && given::fitting(it, text, false) != Types::NONE =>
            {
                let how = match it {
                    ColumnType::TimestampMicros => {
                        "to the microsecond, in UTC unless it has a zone"
                    }
                    _ => "by its value",
                };
                format!("To take it {how}, {}", pass(it))
            }
            _ if self.rule == Rule::Pinned(ValueKind::String) => {
                format!("To keep each value as JSON, {}", pass(ColumnType::Json))
            }
            _ if is_word && text.len() <= 40 && !text.iter().any(u8::is_ascii_control) => {
                let word = String::from_utf8_lossy(text);
                format!("If that stands for a null, pass {}", word!("--null={word}"))
            }
            _ if matches!(self.rule, Rule::Pinned(_)) => "Correct it".to_owned(),
            _ => format!(
                "Correct the value, pass --drop {}, or {widening}",
                word!(
                    "{}",
                    name.split(&format!(".{ELEMENT}")).next().unwrap_or(name)
                )
            ),
        };
        if let Rule::Pinned(kind) = self.rule {
            ways += &match kind {
                ValueKind::Object | ValueKind::Array => {
                    format!("; to store the column as JSON, {}", pass(ColumnType::Json))
                }
                _ => format!(
                    "; to store the column as strings, {}",
                    pass(ColumnType::Text)
                ),
            };
        }
        format!("`{name}` is {}, but {but}. {ways}", excerpt(whole))
    }
}

/// What values of this `kind` are called.
pub(super) fn plural(kind: ValueKind) -> &'static str {
    match kind {
        ValueKind::Boolean => "booleans",
        ValueKind::Number => "numbers",
        ValueKind::LocalTime => "times without a zone",
        ValueKind::UtcTime => "times with a zone",
        ValueKind::String => "strings",
        ValueKind::Object => "objects",
        ValueKind::Array => "arrays",
    }
}
