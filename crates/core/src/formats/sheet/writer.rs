//! From rows to a sheet. The values are first dealt out to their columns, so that each column is then
//! coded in a loop of its own, whose branches the processor can learn.

use wide::u8x16;

use super::{
    JUMP, KEPT_VALUES, KEYS, MAX_BYTES, MAX_COLUMNS, Memory, NEW_RECIPE, ROW_BYTES, Recipe,
};
use crate::records::{Pen, Row, TYPED, Token, common_prefix};

const HASH_BITS: u32 = 10;
/// A column is no longer searched for repeats after so many new values in a row.
const PATIENCE: u32 = 64;
/// The most that a value or a jump takes of the steps.
const MAX_STEP_BYTES: usize = 5;

/// Makes sheets, and keeps its memory from one to the next. A sheet depends only on its rows.
#[derive(Default)]
pub struct Writer {
    columns: Vec<Column>,
    /// The place among those of each id. Any that has not appeared has 0.
    places: Vec<u16>,
    /// Room for the steps of one column, and for the literals of all.
    steps: Vec<u8>,
    literals: Vec<u8>,
    sheet: Vec<u8>,
    /// Where each column's steps end in it, and then each one's literals.
    ends: Vec<usize>,
}

struct Column {
    id: u16,
    /// The place of the column that is expected after it.
    next: u16,
    values: Vec<Value>,
}

/// Where a value lies among the rows. With the kind [`JUMP`], it is a jump to the place `at`.
#[derive(Clone, Copy)]
struct Value {
    at: u32,
    /// One that shares nothing.
    recipe: Recipe,
}

impl Value {
    #[inline(always)]
    fn new(kind: u8, at: usize, size: usize) -> Self {
        let (at, recipe) = (at as u32, Recipe::new(kind, size as u16));
        Self { at, recipe }
    }
}

impl Writer {
    /// Takes a sheet's worth from the start of `rows`, unless they do not suit one. Returns the sheet,
    /// and where each stretch of like bytes ends in it. A reader has room for no more than `block_bytes`.
    pub fn take(&mut self, rows: &mut &[u8], block_bytes: usize) -> Option<(&[u8], &[usize])> {
        let row_bytes = self.deal(rows)?;
        let Self {
            columns,
            steps,
            literals,
            sheet,
            ends,
            ..
        } = self;
        literals.resize(literals.len().max(row_bytes + Pen::SLACK_BYTES), 0);
        let mut head = Vec::from((columns.len() as u16).to_le_bytes());
        sheet.clear();
        sheet.resize(head.len() + columns.len() * super::ENTRY_BYTES, 0);
        ends.clear();
        let (mut literal_ends, mut end) = (Vec::new(), 0);
        for column in columns {
            steps.resize(steps.len().max(MAX_STEP_BYTES * column.values.len()), 0);
            let (step_bytes, literal_bytes) =
                code(&column.values, rows, steps, &mut literals[end..]);
            head.extend(column.id.to_le_bytes());
            head.extend((step_bytes as u32).to_le_bytes());
            head.extend((literal_bytes as u32).to_le_bytes());
            sheet.extend_from_slice(&steps[..step_bytes]);
            ends.push(sheet.len());
            end += literal_bytes;
            literal_ends.push(end);
        }
        sheet[..head.len()].copy_from_slice(&head);
        ends.extend(literal_ends.iter().map(|end| sheet.len() + end));
        sheet.extend_from_slice(&literals[..end]);
        *rows = &rows[row_bytes..];
        (sheet.len() <= MAX_BYTES.min(block_bytes)).then_some((sheet, ends))
    }

    /// Deals out the first of `rows` to the columns, and returns their size.
    #[inline(never)]
    fn deal(&mut self, rows: &[u8]) -> Option<usize> {
        let usual_rows = self.columns.first().map_or(0, |keys| keys.values.len());
        let add = |columns: &mut Vec<Column>, id| {
            // Most of many columns are sparse.
            let values = Vec::with_capacity(usual_rows / 8 * 9 / (1 + columns.len() / 64).pow(2));
            columns.push(Column {
                id,
                next: 0,
                values,
            });
            (columns.len() <= MAX_COLUMNS).then(|| columns.len() as u16 - 1)
        };
        let columns = &mut self.columns;
        columns.clear();
        add(columns, KEYS);
        self.places.clear();
        self.places.resize(Token::COLUMNS.into(), 0);
        let places: &mut [u16; Token::COLUMNS as usize] = self.places.first_chunk_mut()?;
        let mut end = 0;
        while end < rows.len().min(ROW_BYTES) {
            let row = Row::first(&rows[end..]).filter(|row| row.bytes() <= u16::MAX.into())?;
            let mut tokens = row.payload.strip_prefix(&[TYPED])?;
            (columns[0].values).push(Value::new(0, end + Row::HEADER_BYTES, row.key.len()));
            end += row.bytes();
            let mut place = 0;
            while !tokens.is_empty() {
                let token = Token::take(&mut tokens)?;
                let next = &mut places[usize::from(token.column)];
                if *next == 0 {
                    *next = add(columns, token.column)?;
                }
                place = go(columns, place, *next);
                let value = Value::new(token.kind, end - token.onward.len(), token.size);
                columns[place].values.push(value);
            }
            go(columns, place, 0);
        }
        Some(end)
    }
}

/// Leads the reader `from` one of the `columns` `to` another.
#[inline(always)]
fn go(columns: &mut [Column], from: usize, to: u16) -> usize {
    if columns[from].next != to {
        let expected = std::mem::replace(&mut columns[from].next, to);
        let jump = Value::new(JUMP, to.into(), 0);
        columns[usize::from(expected)].values.push(jump);
    }
    to.into()
}

/// Puts the `steps` and the `literals` that make these `values` of `rows`, and returns their sizes.
#[inline(never)]
fn code(values: &[Value], rows: &[u8], steps: &mut [u8], literals: &mut [u8]) -> (usize, usize) {
    let (mut step_bytes, room, mut pen) = (0, literals.len(), Pen(literals));
    let mut put_step = |bytes: &[u8]| {
        steps[step_bytes..step_bytes + bytes.len()].copy_from_slice(bytes);
        step_bytes += bytes.len();
    };
    // `by_hash` has the step of the last kept value with each hash.
    let (mut memory, mut by_hash) = (Memory::NEW, [0u8; 1 << HASH_BITS]);
    let (mut last, mut last_size, mut misses) = (rows, 0, 0);
    for &Value { at, recipe: whole } in values {
        if whole.kind() == JUMP {
            put_step(&[JUMP, at as u8, (at >> 8) as u8]);
            continue;
        }
        let (onward, size) = (&rows[at as usize..], whole.size());
        let shared = shared_bytes(last, onward, size.min(last_size));
        (last, last_size) = (onward, size.min(u8::MAX.into()));
        let recipe = whole.sharing(shared);
        // Once it has given up, no step repeats a value, so what the reader keeps does not matter.
        if misses < PATIENCE && recipe.is_kept() {
            let step = &mut by_hash[hash(&onward[..size])];
            let index = usize::from(*step % KEPT_VALUES);
            if memory.recipes[index] == whole.sharing(size)
                && *step != memory.oldest
                && shared_bytes(&rows[memory.kept[index] as usize..], onward, size) == size
            {
                misses = 0;
                put_step(&[*step]);
                continue;
            }
            (*step, misses) = (memory.oldest, misses + 1);
            memory.offer(recipe, at);
        }
        let step = recipe.step();
        if std::mem::replace(&mut memory.recipes[usize::from(step)], recipe) == recipe {
            put_step(&[step]);
        } else {
            let [a, b, c, d] = recipe.0.to_le_bytes();
            put_step(&[NEW_RECIPE, a, b, c, d]);
        }
        pen.bytes(&onward[shared..], size - shared)
            .expect("it is padded");
    }
    (step_bytes, room - pen.0.len())
}

/// How many of their first `most` bytes `a` and `b` start with in common.
#[inline(always)]
fn shared_bytes(a: &[u8], b: &[u8], most: usize) -> usize {
    let mut same = 0;
    while let Some((a, b)) = a.get(same..same + 16).zip(b.get(same..same + 16)) {
        let [a, b] = [a, b].map(|it| u8x16::from_array(it.try_into().expect("it has 16 bytes")));
        let end = same + 16;
        same = most.min(same + a.simd_eq(b).to_bitmask().trailing_ones() as usize);
        if same < end {
            return same;
        }
    }
    same + common_prefix(&a[same..most], &b[same..most])
}

/// A few bits that depend on all of `value`, which has at least four bytes.
#[inline(always)]
fn hash(value: &[u8]) -> usize {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let quad = |bytes: Option<&[u8; 4]>| bytes.map_or(0, |it| u64::from(u32::from_le_bytes(*it)));
    let end = &value[value.len().saturating_sub(8)..];
    let end = quad(end.first_chunk()) << 32 | quad(end.last_chunk());
    let words = value.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it));
    let mixed = words.fold(end, |mixed, word| mixed.rotate_left(23) ^ word);
    (mixed.wrapping_mul(ODD) >> (u64::BITS - HASH_BITS)) as usize
}
