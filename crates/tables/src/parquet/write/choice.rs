//! Choosing a column's encoding by trying each on one page.

use std::io;

use parquet::basic::{Encoding, Type as Physical};

use super::codec::{Codec, Search};
use super::dictionary::Dictionary;
use super::page::Page;
use super::{GROUP_ROWS, PAGE_ROWS, deltas};
use crate::parquet::hybrid;

/// The first page of one chunk in so many is a trial.
const CHUNKS_PER_TRIAL: u32 = 8;
/// A smaller page has too few bytes to be worth one.
const LEAST_TRIAL_VALUES: usize = 1024;
/// A dictionary is kept without a trial if each of its entries stands for so many values.
const SURE_REPEATS: usize = 16;
/// A trial compresses one slice in so many, or a small file's trials would cost more than its pages.
const SLICES_PER_SAMPLE: usize = 8;
const SLICE_BYTES: usize = 1 << 10;
const LEAST_SLICES: usize = 4;

/// What the last trial of one column has shown.
#[derive(Clone, Copy, Default)]
pub(super) struct Choice {
    pub shuns_dictionary: bool,
    /// Whether pages without a dictionary have deltas, and not plain values.
    has_deltas: bool,
    chunks_left: u32,
}

impl Choice {
    /// Whether the page that starts a chunk, and has so many values, is a trial. If so, what was chosen before is forgotten.
    pub fn begin_chunk(&mut self, value_count: usize) -> bool {
        let is_trial = self.chunks_left == 0 && value_count >= LEAST_TRIAL_VALUES;
        if is_trial {
            *self = Self {
                chunks_left: CHUNKS_PER_TRIAL,
                ..Self::default()
            };
        }
        self.chunks_left = self.chunks_left.saturating_sub(1);
        is_trial
    }

    /// Chooses between deltas and plain values for `page`, whose type is `physical`.
    pub fn try_deltas(
        self,
        page: &Page,
        physical: Physical,
        codec: &mut Codec,
    ) -> io::Result<Self> {
        if !matches!(physical, Physical::INT32 | Physical::INT64) {
            return Ok(self);
        }
        let [plain, deltas] = [false, true].map(|has_deltas| Self { has_deltas, ..self });
        let pays = deltas.direct_bytes(page, physical, codec)?
            < plain.direct_bytes(page, physical, codec)?;
        Ok(if pays { deltas } else { plain })
    }

    /// Whether a chunk will be smaller with a `dictionary`, which has just given its first `page` these `indices`.
    pub fn dictionary_pays(
        self,
        (page, physical): (&Page, Physical),
        (dictionary, indices): (&Dictionary, &[u16]),
        codec: &mut Codec,
    ) -> io::Result<bool> {
        if dictionary.len() * SURE_REPEATS <= indices.len() {
            return Ok(true);
        }
        // Later pages add entries about as fast as the last quarter of this one did. Sorted values never slow down.
        let early = indices[..indices.len() / 4 * 3]
            .iter()
            .max()
            .map_or(0, |&it| usize::from(it) + 1);
        let later_pages = GROUP_ROWS / page.rows.min(PAGE_ROWS) - 1;
        let entries = dictionary.len() + later_pages * 4 * (dictionary.len() - early);
        let entries_bytes = stored_bytes(dictionary.plain(), codec)? * entries / dictionary.len();
        let mut encoded = Vec::new();
        dictionary.write_indices(indices, &mut encoded);
        let page_bytes = stored_bytes(&encoded, codec)? + entries_bytes / (later_pages + 1);
        Ok(page_bytes <= self.direct_bytes(page, physical, codec)?)
    }

    /// Appends the values of `page` without a dictionary, and says how they are encoded.
    pub fn write(self, page: &Page, physical: Physical, out: &mut Vec<u8>) -> Encoding {
        let has_deltas = self.has_deltas && page.value_count > 0;
        match physical {
            Physical::INT32 if has_deltas => deltas::write::<4>(&page.plain, out),
            Physical::INT64 if has_deltas => deltas::write::<8>(&page.plain, out),
            Physical::BOOLEAN => hybrid::pack(&page.plain, 1, out),
            _ => out.extend_from_slice(&page.plain),
        }
        if has_deltas {
            Encoding::DELTA_BINARY_PACKED
        } else {
            Encoding::PLAIN
        }
    }

    fn direct_bytes(self, page: &Page, physical: Physical, codec: &mut Codec) -> io::Result<usize> {
        let mut encoded = Vec::new();
        self.write(page, physical, &mut encoded);
        stored_bytes(&encoded, codec)
    }
}

/// About how many bytes `encoded` takes once it is compressed.
fn stored_bytes(encoded: &[u8], codec: &mut Codec) -> io::Result<usize> {
    let slices = encoded.chunks(SLICE_BYTES);
    let step = (slices.len() / LEAST_SLICES).clamp(1, SLICES_PER_SAMPLE);
    let sample = Vec::from_iter(slices.step_by(step)).concat();
    let stored = codec.compress(&sample, &mut Search::default())?;
    Ok(stored.len() * encoded.len() / sample.len().max(1))
}
