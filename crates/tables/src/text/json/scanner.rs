//! Finding and checking JSON objects, and the members that are keys.
//!
//! Records mostly repeat the names of the one before, in the same order. So the bytes that led to
//! each value are kept, and one comparison usually stands for parsing a name and looking it up.

use std::ops::Range;

use serde::de::IgnoredAny;
use skysort_core::table::Table;
use wide::u8x32;

use super::grammar::{Skipped, is_space, padded, skip_byte, skip_name, skip_space, skip_value};
use super::{TOMBSTONE, find, is_spelling_of, repeated, unescape};
use crate::text::fault::{Stop, excerpt};
use crate::text::scanner::{Record, Visit};
use crate::transform::names::Rival;

/// How many members of a record are remembered, which bounds the memory for that.
const REMEMBERED_MEMBERS: usize = 4096;

/// What a member's name is to the sort. The number is that of the first key of that name.
#[derive(Clone, Copy)]
enum Role {
    Other,
    Key(usize),
    /// The name of this key, but for case.
    Misspelt(usize),
    /// That of the rival with this number.
    Rival(usize),
}

/// The bytes from the end of one value to the start of the next, like `,"user_id":`.
struct Lead {
    bytes: u8x32,
    /// A bit for each of the bytes that count.
    mask: u32,
    length: usize,
    role: Role,
}

impl Lead {
    /// The lead that is `written` so, if it is short enough to keep.
    fn new(written: &[u8], role: Role) -> Option<Self> {
        (written.len() <= 32).then(|| Self {
            bytes: u8x32::from_array(padded(written)),
            mask: u32::MAX >> (32 - written.len()),
            length: written.len(),
            role,
        })
    }

    #[inline(always)]
    fn starts(&self, text: &[u8]) -> bool {
        text.first_chunk().is_some_and(|&next| {
            !u8x32::from_array(next).simd_eq(self.bytes).to_bitmask() & self.mask == 0
        })
    }
}

/// Finds the records of JSON Lines.
pub struct Scanner {
    /// The member that each key is, or lies in.
    names: Vec<String>,
    /// The place of each key that lies in one, and its path from there.
    nested: Vec<(usize, Vec<String>)>,
    rivals: Vec<Rival>,
    /// For each key, whether it only stands for a folder, so that a member in any case will do.
    are_folders: Vec<bool>,
    /// Whether the job only searches, so that its keys may be spelt in any case.
    is_search: bool,
    /// For each key, the first that has the same name.
    firsts: Vec<usize>,
    /// What led to each member, the last time that there was one in its place.
    leads: Vec<Option<Lead>>,
    values: Vec<Range<usize>>,
    /// The keys that the current record has twice, or in other letters.
    doubts: Vec<Role>,
}

impl Scanner {
    pub fn new(table: &Table) -> Self {
        let keys = Vec::from_iter(table.keys.iter().map(|key| table.path(&key.name)));
        let first = |path: &&[String]| keys.iter().position(|other| other[0] == path[0]);
        let nested = keys.iter().map(|path| path[1..].to_vec()).enumerate();
        let is_folder = |path: &&[String]| {
            table.folders.iter().any(|it| it.name == path[0])
                && keys.iter().filter(|it| it[0] == path[0]).count() == 1
        };
        Self {
            rivals: Rival::all(table),
            is_search: table.is_search(),
            are_folders: keys.iter().map(is_folder).collect(),
            names: keys.iter().map(|path| path[0].clone()).collect(),
            nested: nested.filter(|(_, rest)| !rest.is_empty()).collect(),
            firsts: keys.iter().filter_map(first).collect(),
            leads: Vec::new(),
            values: vec![0..0; keys.len()],
            doubts: Vec::new(),
        }
    }

    /// Visits each whole object from `start`, and returns where the rest starts.
    pub fn scan(
        &mut self,
        text: &[u8],
        mut start: usize,
        is_last: bool,
        visit: &mut impl Visit,
    ) -> Result<usize, Stop> {
        loop {
            start = skip_space(text, start);
            let end = match self.skip_object(text, start) {
                Ok(end) => end,
                Err(at) if at == text.len() && (!is_last || start == at) => return Ok(start),
                Err(_) if !is_last && TOMBSTONE.starts_with(&text[start..]) => return Ok(start),
                Err(_)
                    if let Some(rest) = text[start..].strip_prefix(TOMBSTONE)
                        && rest.first().is_none_or(|&it| is_space(it)) =>
                {
                    start + TOMBSTONE.len()
                }
                Err(at) => return Err(malformed(text, start, at)),
            };
            if !self.doubts.is_empty() {
                self.settle_doubts(text, start..end)?;
            }
            for (key, &first) in self.firsts.iter().enumerate().filter(|(k, f)| k != *f) {
                self.values[key] = self.values[first].clone();
            }
            for (key, rest) in &self.nested {
                let outer = self.values[*key].clone();
                let name = || format!("{}.{}", self.names[*key], rest.join("."));
                self.values[*key] = match find(&text[outer], rest) {
                    None => 0..0,
                    Some(found) if found.is_repeated => {
                        return Err(Stop::row(start, repeated(&text[start..end], &name())));
                    }
                    Some(found) if found.is_exact => {
                        let at = found.value.as_ptr().addr() - text.as_ptr().addr();
                        at..at + found.value.len()
                    }
                    Some(_) => return Err(Stop::row(start, respelt(&text[start..end], &name()))),
                };
            }
            visit(Record::new(text, start..end, &self.values))?;
            start = end;
        }
    }

    /// Skips the object that starts `at`, and notes the values of its keys.
    #[inline(always)]
    fn skip_object(&mut self, text: &[u8], mut at: usize) -> Skipped {
        self.values.fill(0..0);
        self.doubts.clear();
        let mut member = 0;
        loop {
            let (role, start) = match self.leads.get(member) {
                Some(Some(lead)) if lead.starts(&text[at..]) => (lead.role, at + lead.length),
                _ if member > 0 && text.get(at) == Some(&b'}') => return Ok(at + 1),
                _ => match self.skip_lead(text, at, member)? {
                    (Some(role), start) => (role, start),
                    (None, end) => return Ok(end),
                },
            };
            let start = skip_space(text, start);
            at = skip_value(text, start)?;
            match role {
                Role::Other => {}
                Role::Key(key) if self.values[key].end == 0 => self.values[key] = start..at,
                _ => self.doubts.push(role),
            }
            member += 1;
        }
    }

    /// Skips to the value of `member` and returns its role, or else skips the closing brace.
    fn skip_lead(
        &mut self,
        text: &[u8],
        at: usize,
        member: usize,
    ) -> Skipped<(Option<Role>, usize)> {
        let next = match member {
            0 => skip_space(text, skip_byte(text, at, b'{')?),
            _ => skip_space(text, at),
        };
        if let Ok(end) = skip_byte(text, next, b'}') {
            return Ok((None, end));
        }
        let next = if member == 0 {
            next
        } else {
            skip_byte(text, next, b',')?
        };
        let (name, start) = skip_name(text, next)?;
        let role = self.role(&unescape(&text[name]));
        if member < REMEMBERED_MEMBERS {
            self.leads
                .resize_with(self.leads.len().max(member + 1), || None);
            self.leads[member] = Lead::new(&text[at..start], role);
        }
        Ok((Some(role), start))
    }

    fn role(&self, name: &[u8]) -> Role {
        let is_misspelt = |key: &String| is_spelling_of(name, key);
        let exact = self.names.iter().position(|key| key.as_bytes() == name);
        (exact.map(Role::Key))
            .or_else(|| self.names.iter().position(is_misspelt).map(Role::Misspelt))
            .or_else(|| {
                self.rivals
                    .iter()
                    .position(|it| it.is(&String::from_utf8_lossy(name)))
                    .map(Role::Rival)
            })
            .unwrap_or(Role::Other)
    }

    /// Refuses the record in `range` of `text` if it leaves open what a key's value is, or has a rival.
    #[cold]
    fn settle_doubts(&mut self, text: &[u8], range: Range<usize>) -> Result<(), Stop> {
        let (start, record) = (range.start, &text[range.clone()]);
        for &doubt in &self.doubts {
            match doubt {
                Role::Key(key) => {
                    let (record, name) = (excerpt(record), &self.names[key]);
                    return Err(Stop::row(
                        start,
                        format!("{record} has the key `{name}` twice. Keep one of them"),
                    ));
                }
                Role::Misspelt(key) if self.values[key].is_empty() => match self.are_folders[key] {
                    true => self.values[key] = range.clone(),
                    false
                        if self.is_search
                            && let Some(found) = find(record, &self.names[key..=key]) =>
                    {
                        let at = found.value.as_ptr().addr() - text.as_ptr().addr();
                        self.values[key] = at..at + found.value.len();
                    }
                    false => return Err(Stop::row(start, respelt(record, &self.names[key]))),
                },
                Role::Rival(rival) => return Err(Stop::fault(start, self.rivals[rival].fault())),
                Role::Misspelt(_) | Role::Other => {}
            }
        }
        Ok(())
    }
}

#[cold]
fn respelt(record: &[u8], name: &str) -> String {
    format!(
        "{} has the key `{name}` in a different case from other records. Spell it one way",
        excerpt(record)
    )
}

/// The fault of the record that begins at `start` in `text`, and cannot go on `at`.
#[cold]
fn malformed(text: &[u8], start: usize, at: usize) -> Stop {
    if at == start {
        let advice = match text[start] {
            b'[' => "Turn an array into one object a line with `jq -c '.[]'`",
            _ => "Only white space may stand between the objects",
        };
        let found = excerpt(&text[start..]);
        return Stop::row(at, format!("{found} is not a JSON object. {advice}"));
    }
    // What is missing is at the end of a line, rather than at the start of the next.
    let last = (start..at)
        .rfind(|&at| !is_space(text[at]))
        .unwrap_or(start);
    let line_start = memchr::memrchr(b'\n', &text[start..last]).map_or(start, |at| start + at + 1);
    let shown = excerpt(&text[line_start.max(last.saturating_sub(100))..]);
    let cause = serde_json::from_slice::<IgnoredAny>(&text[start..]).err();
    let cause = cause.map(|error| error.to_string()).unwrap_or_default();
    let cause = cause.split(" at line ").next().unwrap_or_default();
    Stop::row(
        last,
        format!("the JSON is malformed ({cause}) in {shown}. Correct it, or remove the record"),
    )
}
