//! Leads: the text of JSON from the end of one value, or an opening bracket, to the start of the next
//! value, or past a closing bracket. `,"user_id":` is one.
//!
//! A job pins those of its sample, and a token's column is the number of its lead. Any other lead is
//! spelt out in its row, so the sample affects only speed.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::HashMap;
use skysort_core::records::Token;
use skysort_core::table::Table;
use wide::u8x32;

use super::{Reader, Typer, kind};
use crate::text::json::{self, grammar::padded};

/// The columns below this are those of pinned leads.
const MOST_LEADS: u16 = Token::COLUMNS / 2;
/// Other leads share so many. Each costs a block a little, and a map has no end of leads.
const SPELT_COLUMNS: u16 = 61;
/// The most that pinned leads take of each task, which the driver must send.
const MOST_BYTES: usize = 16 << 10;
/// About what one takes there, besides its text.
const STORED_BYTES: usize = 10;
/// A nested object with more names than this is taken for a map, whose keys are data.
const MOST_NAMES: usize = 200;

/// The objects, or the arrays, at one path. The record is 0. Those that follow the lead `n`, or a later
/// spelling of the same name, are `2n + 2` and `2n + 3`.
pub(super) type Container = u16;

/// The name in `lead`, if it is that of a member.
pub(super) fn name(lead: &[u8]) -> Option<Cow<'_, [u8]>> {
    let is_quote = |&byte: &u8| byte == b'"';
    let (first, last) = (
        lead.iter().position(is_quote)?,
        lead.iter().rposition(is_quote)?,
    );
    Some(json::unescape(&lead[first..=last]))
}

/// The column of a `lead` that is spelt out. Its value has the next.
pub(super) fn spelt_column(lead: &[u8]) -> u16 {
    let hash = (lead.iter()).fold(0u16, |hash, &byte| hash.wrapping_mul(31) ^ u16::from(byte));
    MOST_LEADS + hash % SPELT_COLUMNS * 2
}

fn lowercase(name: &[u8]) -> String {
    // Only the last letter of a word becomes `ς`.
    String::from_utf8_lossy(name)
        .to_lowercase()
        .replace('ς', "σ")
}

fn container_after(lead: usize) -> Container {
    2 * lead as Container + 2
}

/// The leads that a job has pinned.
pub struct Leads {
    pub(super) all: Vec<Lead>,
    /// The numbers of those in each container.
    numbers: Vec<HashMap<Vec<u8>, u16>>,
}

pub(super) struct Lead {
    pub text: Vec<u8>,
    /// Its first bytes, and a bit for each of those that count.
    start: (u8x32, u32),
    /// That of an object that follows it. Nothing follows one that closes its own.
    pub inner: Option<Container>,
    /// The first lead in its container whose name is the same but for case. One without a name has [`u16::MAX`].
    pub name: u16,
}

impl Lead {
    /// Whether it is the lead that `text` starts with, if that is in its container and it can be there.
    #[inline(always)]
    pub fn starts(&self, text: &[u8]) -> bool {
        let Some(&first) = text.first_chunk() else {
            return false;
        };
        let is_same = !u8x32::from_array(first).simd_eq(self.start.0).to_bitmask() & self.start.1
            == 0
            && (self.text.len() < first.len() || text.starts_with(&self.text));
        let is_value = |byte| !matches!(byte, &(0..=b' ' | b']'));
        is_same && (self.inner.is_none() || text.get(self.text.len()).is_some_and(is_value))
    }
}

impl Leads {
    pub fn new(table: &Table) -> Self {
        let pinned = &table.leads;
        let mut numbers = vec![HashMap::default(); container_after(pinned.len()).into()];
        let (mut firsts, mut alike) = (HashMap::default(), HashMap::default());
        let mut all = Vec::new();
        for (number, (outer, text)) in pinned.iter().enumerate() {
            let text = text.as_bytes();
            numbers[usize::from(*outer)].insert(text.to_vec(), number as u16);
            let (start, name) = (&text[..text.len().min(size_of::<u8x32>())], name(text));
            let lowered = name.as_deref().map(lowercase);
            let inner = container_after(*firsts.entry((outer, name)).or_insert(number));
            all.push(Lead {
                text: text.to_vec(),
                start: (
                    u8x32::from_array(padded(start)),
                    !u32::MAX.unbounded_shl(start.len() as u32),
                ),
                inner: (!matches!(text.last(), Some(b'}' | b']'))).then_some(inner),
                name: lowered.map_or(u16::MAX, |it| {
                    *alike.entry((outer, it)).or_insert(number as u16)
                }),
            });
        }
        Self { all, numbers }
    }

    /// How many there are. The column of one of them stands for one path in a record.
    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// The [number](Lead::name) of the record's own member `wanted`, if that is pinned, and in no other case.
    pub fn name(&self, wanted: &str) -> Option<u16> {
        let own = self.numbers[0]
            .values()
            .map(|&number| &self.all[usize::from(number)]);
        let is_exact = |lead: &Lead| name(&lead.text).as_deref() == Some(wanted.as_bytes());
        let number = own.clone().find(|lead| is_exact(lead))?.name;
        own.filter(|lead| lead.name == number)
            .all(is_exact)
            .then_some(number)
    }

    pub(super) fn text(&self, column: u16) -> Option<&[u8]> {
        Some(&self.all.get(usize::from(column))?.text)
    }

    pub(super) fn number(&self, container: Container, text: &[u8]) -> Option<u16> {
        self.numbers.get(usize::from(container))?.get(text).copied()
    }
}

/// Gathers the leads of a sample of JSON records.
pub struct Learner {
    typer: Typer,
    record: Seen,
}

/// What a sample has in one container.
#[derive(Default)]
struct Seen {
    /// Each spelling of the lead of each name. Elements and the end have no name.
    leads: BTreeMap<Option<Vec<u8>>, BTreeSet<Vec<u8>>>,
    /// The containers under each name, and whether they are arrays.
    inner: BTreeMap<(Option<Vec<u8>>, bool), Seen>,
}

impl Learner {
    pub fn new(table: &Table) -> Self {
        Self {
            typer: Typer::new(table),
            record: Seen::default(),
        }
    }

    pub fn add(&mut self, record: &[u8]) {
        let (mut reader, leads) = self.typer.parse(record);
        self.record.add(&mut reader, leads);
    }

    /// The leads to pin, each with its container. If they are too many, the deepest are left out.
    pub fn finish(self) -> Vec<(Container, String)> {
        let (mut pinned, mut bytes) = (Vec::new(), 0);
        let mut waiting = VecDeque::from([(0, self.record)]);
        while let Some((container, mut seen)) = waiting.pop_front() {
            for (name, spellings) in seen.leads {
                for is_array in [false, true] {
                    let inner = seen.inner.remove(&(name.clone(), is_array));
                    let inner = inner.filter(|inner| inner.leads.len() <= MOST_NAMES);
                    let number = container_after(pinned.len()) + Container::from(is_array);
                    waiting.extend(inner.map(|inner| (number, inner)));
                }
                for text in spellings {
                    bytes += text.len() + STORED_BYTES;
                    if bytes > MOST_BYTES {
                        return pinned;
                    }
                    pinned.push((container, String::from_utf8_lossy(&text).into_owned()));
                }
            }
        }
        pinned
    }
}

const _: () = assert!(MOST_BYTES / STORED_BYTES <= MOST_LEADS as usize);

impl Seen {
    fn add(&mut self, reader: &mut Reader<'_>, leads: &Leads) {
        loop {
            let item = reader.item();
            let lead = item.lead(leads);
            let name = name(lead).map(Cow::into_owned);
            if item.is_nested() {
                let inner = self
                    .inner
                    .entry((name.clone(), item.token.kind == kind::ARRAY));
                inner.or_default().add(reader, leads);
            }
            self.leads.entry(name).or_default().insert(lead.to_vec());
            if item.token.kind == kind::END {
                return;
            }
        }
    }
}
