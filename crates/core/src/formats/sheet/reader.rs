//! From a sheet to its rows.

use super::{ENTRY_BYTES, JUMP, KEPT_VALUES, MAX_COLUMNS, Memory, NEW_RECIPE, Recipe};
use crate::records::{Row, TYPED, Token};

/// The shared and the new bytes of a usual value are copied in blocks of these sizes, and the excess is
/// overwritten by the next.
const SHARED_BYTES: usize = 64;
const NEW_BYTES: usize = 32;
/// Enough for both, and a header.
const ROOM_BYTES: usize = 8 + SHARED_BYTES + NEW_BYTES;

/// Reads one sheet. It takes any bytes without panicking.
pub struct Reader<'a> {
    columns: Vec<Column<'a>>,
}

struct Column<'a> {
    id: u16,
    steps: &'a [u8],
    /// Its own, and those of the columns after it.
    literals: &'a [u8],
    /// The place of the column that is expected after it.
    next: u16,
    /// Where its last value starts.
    last: u32,
    memory: Memory,
}

impl<'a> Reader<'a> {
    /// Nothing if `sheet` is damaged.
    pub fn new(sheet: &'a [u8]) -> Option<Self> {
        let (count, mut rest) = sheet.split_first_chunk()?;
        let count = Some(u16::from_le_bytes(*count).into()).filter(|&it| it <= MAX_COLUMNS)?;
        let entries = rest
            .split_off(..ENTRY_BYTES * count)?
            .as_chunks::<ENTRY_BYTES>()
            .0;
        let mut columns = Vec::with_capacity(count);
        for &[low, high, a, b, c, d, ..] in entries {
            columns.push(Column {
                id: u16::from_le_bytes([low, high]),
                steps: rest.split_off(..u32::from_le_bytes([a, b, c, d]) as usize)?,
                literals: &[],
                next: 0,
                last: 0,
                memory: Memory::NEW,
            });
        }
        for (column, &[.., a, b, c, d]) in columns.iter_mut().zip(entries) {
            column.literals = rest;
            rest = rest.get(u32::from_le_bytes([a, b, c, d]) as usize..)?;
        }
        Some(Self { columns })
    }

    /// Puts the rows at the start of `out`, and returns their size. It may change the rest of `out`.
    #[inline(never)]
    pub fn read(mut self, out: &mut [u8]) -> Option<usize> {
        let (columns, mut end) = (&mut self.columns[..], 0);
        while !columns.first()?.steps.is_empty() {
            let row_start = end;
            end = columns[0].make(out, end, |_| ([0; 8], Row::HEADER_BYTES))?;
            let key_bytes = end - row_start - Row::HEADER_BYTES;
            *out.get_mut(end)? = TYPED;
            end += 1;
            let (mut before, mut place) = (0, usize::from(columns[0].next));
            loop {
                let column = columns.get_mut(place)?;
                if let [JUMP, low, high, ref rest @ ..] = *column.steps {
                    column.steps = rest;
                    columns[before].next = u16::from_le_bytes([low, high]);
                    place = columns[before].next.into();
                    continue;
                }
                if place == 0 {
                    break;
                }
                let id = column.id;
                (before, place) = (place, column.next.into());
                end = column.make(out, end, |recipe| {
                    Token::header(id, recipe.kind(), recipe.size())
                })?;
            }
            *out[row_start..].first_chunk_mut()? = Row::header(end - row_start, key_bytes);
        }
        Some(end)
    }
}

impl Column<'_> {
    /// Takes its next step, which is no jump. Puts the `header` and the value at `start` in `out`, and
    /// returns where they end.
    #[inline(always)]
    fn make(
        &mut self,
        out: &mut [u8],
        start: usize,
        header_of: impl Fn(Recipe) -> ([u8; 8], usize),
    ) -> Option<usize> {
        let step = *self.steps.split_off_first()?;
        let recipe = match step {
            NEW_RECIPE => self.learn()?,
            _ => self.memory.recipes[usize::from(step)],
        };
        let (header, header_bytes) = header_of(recipe);
        let (at, shared, literals) = (start + header_bytes, recipe.shared(), self.literals);
        let new = self.literals.split_off(..recipe.size() - shared)?;
        let kept = self.memory.kept[usize::from(step % KEPT_VALUES)];
        let last = std::mem::replace(&mut self.last, at as u32);
        let from = std::hint::select_unpredictable(step < KEPT_VALUES, kept, last) as usize;
        self.memory.offer(recipe, at as u32);
        let is_usual = recipe.size() <= SHARED_BYTES && new.len() <= NEW_BYTES;
        match (
            literals.first_chunk::<NEW_BYTES>(),
            out.get(start..start + ROOM_BYTES),
        ) {
            (Some(block), Some(_)) if is_usual => {
                // Here the compiler knows the size of the header.
                let (header, header_bytes) = header_of(recipe);
                out.copy_within(from..from + SHARED_BYTES, at);
                let room = &mut out[start..start + ROOM_BYTES];
                room[..header_bytes].copy_from_slice(&header[..header_bytes]);
                *room[header_bytes + shared..].first_chunk_mut()? = *block;
            }
            _ => {
                out.get_mut(at + shared..at + recipe.size())?
                    .copy_from_slice(new);
                out.copy_within(from..from + shared, at);
                out[start..at].copy_from_slice(&header[..header_bytes]);
            }
        }
        Some(at + recipe.size())
    }

    /// Takes a new recipe from its steps.
    #[cold]
    fn learn(&mut self) -> Option<Recipe> {
        let bytes;
        (bytes, self.steps) = self.steps.split_first_chunk()?;
        let recipe = Recipe(u32::from_le_bytes(*bytes));
        self.memory.recipes[usize::from(recipe.step())] = recipe;
        (recipe.shared() <= recipe.size()).then_some(recipe)
    }
}
