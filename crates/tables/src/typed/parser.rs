//! From a record of JSON to its tokens, in one pass that also checks its grammar.

use skysort_core::records::Pen;

use super::leads::{Container, Lead, Leads, spelt_column};
use super::{Class, Held, Holding, MAX_DEPTH, kind, value};
use crate::text::json::grammar::{skip_byte, skip_name, skip_plain, skip_space, skip_value};

/// The objects inside a value whose lead is not pinned. Its arrays have the next number.
const UNPINNED: Container = Container::MAX - 1;

/// What it keeps from one record to the next has no effect on their tokens.
pub(super) struct Parser {
    /// The two leads that last came first in each container, and then those that last followed each lead.
    /// These only save checking one and looking it up.
    expected: Vec<[u16; 2]>,
    /// The last member of each [name](Lead::name).
    members: Vec<Member>,
    /// How many objects and arrays it has begun, and which of them was the last record.
    begun: u64,
    record: u64,
}

/// Where a member was.
#[derive(Clone, Copy, Default)]
pub(super) struct Member {
    object: u64,
    /// Where its value starts.
    pub start: u32,
    /// How much room was left before its token.
    pub room: u32,
}

/// What a record has shown.
#[derive(Clone, Copy)]
pub struct Parsed {
    /// Its size.
    pub bytes: usize,
    /// Whether its columns hold all its values already.
    pub is_held: bool,
    /// Whether its own names are pinned, and no two are alike.
    pub has_usual_names: bool,
    /// Whether any of it was passed over that may have escapes.
    pub may_have_escapes: bool,
}

/// An object or an array that has been begun.
#[derive(Clone, Copy, Default)]
struct Open {
    /// Its number, counted from the record's.
    number: u32,
    container: Container,
    /// The place in `expected` of its next lead.
    next: u16,
}

impl Parser {
    pub fn new(leads: &Leads) -> Self {
        Self {
            expected: vec![[u16::MAX; 2]; 3 * leads.count() + 2],
            members: vec![Member::default(); leads.count()],
            begun: 0,
            record: 0,
        }
    }

    /// The last record's own member that has this `name`.
    #[inline(always)]
    pub fn member(&self, name: u16) -> Option<Member> {
        Some(self.members[usize::from(name)]).filter(|it| it.object == self.record)
    }

    /// Puts in `room` the tokens of the record that `text` starts with, and also returns how much room is left.
    /// It gives nothing if the record is malformed, or does not fit. Zeros or more text must follow it.
    pub fn parse(
        &mut self,
        text: &[u8],
        leads: &Leads,
        held: &Held,
        room: &mut [u8],
    ) -> Option<(Parsed, usize)> {
        let (mut pen, mut at) = (Pen(room), skip_byte(text, 0, b'{').ok()?);
        let (mut open, mut outer, mut depth) = (Open::default(), [Open::default(); MAX_DEPTH], 0);
        let mut parsed = Parsed {
            bytes: 0,
            is_held: true,
            has_usual_names: true,
            may_have_escapes: false,
        };
        self.begun += 1;
        self.record = self.begun;
        loop {
            let expected = self
                .expected
                .get(usize::from(open.next))
                .map_or(u16::MAX, |it| it[0]);
            let (column, start, inner) = match leads.all.get(usize::from(expected)) {
                Some(lead) if lead.starts(text.get(at..)?) => {
                    (expected, at + lead.text.len(), lead.inner)
                }
                _ => match self.find_lead(text, at, open, leads)? {
                    (Some(column), start, _) => {
                        (column, start, leads.all[usize::from(column)].inner)
                    }
                    (None, start, is_end) => {
                        let column = spelt_column(&text[at..start]);
                        value::put(column, kind::LEAD, text, at..start, &mut pen)?;
                        parsed.has_usual_names &= depth > 0 || is_end;
                        parsed.may_have_escapes = true;
                        (column + 1, start, (!is_end).then_some(UNPINNED))
                    }
                },
            };
            let Some(inner) = inner else {
                let is_implied = depth == 0 && start == at + 1;
                if !is_implied {
                    value::mark(column, kind::END, &mut pen)?;
                }
                if depth == 0 {
                    return Some((
                        Parsed {
                            bytes: start,
                            ..parsed
                        },
                        pen.0.len(),
                    ));
                }
                depth -= 1;
                (open, at) = (outer[depth % MAX_DEPTH], start);
                continue;
            };
            let name = leads.all.get(usize::from(column)).map(|lead| lead.name);
            if let Some(member) = name.and_then(|it| self.members.get_mut(usize::from(it))) {
                let object = self.record + u64::from(open.number);
                if member.object == object {
                    std::hint::cold_path();
                    parsed.is_held = false;
                    parsed.has_usual_names &= depth > 0;
                }
                *member = Member {
                    object,
                    start: start as u32,
                    room: pen.0.len() as u32,
                };
            }
            open.next = 2 * leads.count() as u16 + 2 + column;
            let first = *text.get(start)?;
            if first == b'"'
                && let end = skip_plain(text, start + 1)
                && text.get(end) == Some(&b'"')
            {
                parsed.is_held &= held.has(
                    column,
                    value::put_quoted(column, text, start + 1..end, &mut pen)?,
                );
                at = end + 1;
            } else if first <= b'9'
                && let Some(number) = value::Number::parse(text, start)
                && !text.get(number.end)?.eq_ignore_ascii_case(&b'e')
            {
                parsed.is_held &= held.has(column, number.put(column, &mut pen)?);
                at = number.end;
            } else if matches!(first, b'{' | b'[') && depth < MAX_DEPTH {
                let is_array = first == b'[';
                let (kind, container) = (
                    kind::OBJECT + u8::from(is_array),
                    inner + u16::from(is_array),
                );
                value::mark(column, kind, &mut pen)?;
                parsed.is_held &= held.has(column, Holding::nested(kind));
                self.begun += 1;
                outer[depth] = open;
                open = Open {
                    number: (self.begun - self.record) as u32,
                    container,
                    next: container,
                };
                (at, depth) = (start + 1, depth + 1);
            } else {
                at = skip_value(text, start).ok()?;
                value::put(column, kind::WRITTEN, text, start..at, &mut pen)?;
                parsed.is_held &= held.has(column, Class::of_written(&[first], true));
                parsed.may_have_escapes |= matches!(first, b'"' | b'{' | b'[');
            }
        }
    }

    /// Checks the lead that starts `at` inside what is `open`. Gives its number if it is pinned, where it
    /// ends, and whether it closes that.
    #[inline(never)]
    fn find_lead(
        &mut self,
        text: &[u8],
        at: usize,
        open: Open,
        leads: &Leads,
    ) -> Option<(Option<u16>, usize, bool)> {
        let expected = self.expected.get_mut(usize::from(open.next));
        let other = expected.as_ref().map_or(u16::MAX, |it| it[1]);
        let starts = |lead: &&Lead| lead.starts(&text[at..]);
        let found = match leads.all.get(usize::from(other)).filter(starts) {
            Some(lead) => (Some(other), at + lead.text.len(), lead.inner.is_none()),
            None => {
                let (end, is_end) = skip_lead(text, at, open)?;
                (leads.number(open.container, &text[at..end]), end, is_end)
            }
        };
        if let Some((expected, number)) = expected.zip(found.0) {
            *expected = [number, expected[0]];
        }
        Some(found)
    }
}

/// Where the lead that starts `at` ends, and whether it closes what is `open`.
fn skip_lead(text: &[u8], at: usize, open: Open) -> Option<(usize, bool)> {
    let (is_array, is_first) = (open.container % 2 == 1, open.next == open.container);
    let at = skip_space(text, at);
    if let Ok(end) = skip_byte(text, at, if is_array { b']' } else { b'}' }) {
        return Some((end, true));
    }
    let next = if is_first {
        at
    } else {
        skip_byte(text, at, b',').ok()?
    };
    match is_array {
        true => Some((skip_space(text, next), false)),
        false => Some((skip_name(text, next).ok()?.1, false)),
    }
}
