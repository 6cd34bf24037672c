//! A manifest that workers have written in pieces. A sheet is one line with the sealed subtotal of a
//! range of cells, and then their text in the manifest. So joining sheets parses no entry.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::formats::Damage;
use skysort_core::formats::manifest::{
    Expected, Hashed, ManifestIndex, Overview, Section, Subtotal,
};
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::names::{MANIFEST, Series};
use tokio::time::Instant;

use super::publishing::read_manifest_back;
use super::{Result, holds, store_index};
use crate::store::{Condition, END, Payload, Store, StoreError, Written};

/// So many sheets are read side by side, which fills a worker's link.
const SHEETS_AT_ONCE: usize = 32;

/// The sheets of all the cells of a result.
pub(crate) struct Sheets {
    /// In order.
    pub names: Vec<String>,
    pub overview: Overview,
    /// The size and the checksum of the manifest that they make.
    pub manifest: Hashed,
}

/// A manifest that has been joined from its sheets.
pub(crate) struct Joined {
    payload: Payload,
    index: ManifestIndex,
}

impl Sheets {
    /// The memory that joining them takes. One that is being read is held twice.
    pub fn memory_bytes(&self) -> u64 {
        let share_at_once = SHEETS_AT_ONCE as f64 / self.names.len().max(SHEETS_AT_ONCE) as f64;
        (self.manifest.bytes as f64 * (1.0 + share_at_once)) as u64
    }
}

pub(super) fn encode(subtotal: &Subtotal, text: &[u8]) -> Vec<u8> {
    [&seal(subtotal), text].join(&b'\n')
}

fn decode(sheet: &[u8]) -> std::result::Result<(Subtotal, Bytes), Damage> {
    let mut halves = sheet.splitn(2, |&byte| byte == b'\n');
    let subtotal: Subtotal = unseal(halves.next().unwrap_or_default())?;
    let text = halves.next().unwrap_or_default();
    subtotal.text().check(text)?;
    Ok((subtotal, Bytes::copy_from_slice(text)))
}

impl Joined {
    /// The manifest that has `crc32`, unless the `sheets` are lost or damaged.
    pub async fn read(
        store: &Store,
        expected: &Expected,
        sheets: &[String],
        crc32: u32,
    ) -> Result<Option<Self>> {
        let reads = Vec::from_iter(
            sheets
                .iter()
                .map(|it| Box::pin(store.fetch(it, 0..END, decode))),
        );
        let reads = stream::iter(reads).buffered(SHEETS_AT_ONCE);
        let (subtotals, mut texts): (Vec<_>, Vec<_>) = match reads.try_collect().await {
            Err(StoreError::Missing(_) | StoreError::Damaged(..) | StoreError::Dead(..)) => {
                return Ok(None);
            }
            read => read?,
        };
        let proof = expected.prove_subtotals(&Vec::from_iter(&subtotals)).ok();
        let Some((overview, index)) = proof.filter(|(_, it)| it.whole().crc32 == crc32) else {
            return Ok(None);
        };
        texts.retain(|text| !text.is_empty());
        let separated = texts
            .into_iter()
            .flat_map(|text| [Bytes::from(Section::SEPARATOR), text]);
        let mut chunks = vec![overview.encode_head().into()];
        chunks.extend(separated.skip(1));
        chunks.push(index.encode_tail().into());
        let payload = Payload::new(chunks, crc32);
        Ok(Some(Self { payload, index }))
    }

    /// Stores it with its index, and reads it back. Gives the time at which it was stored.
    pub async fn store(&self, store: &Store) -> Result<Instant> {
        let payload = &self.payload;
        let written = store.write(MANIFEST, payload, &Condition::Absent).await?;
        let stored_at = Instant::now();
        let etag = match written {
            Written::Stored { etag } => Some(etag),
            _ => store.head(MANIFEST).await?.map(|head| head.etag),
        };
        // This first look holds no second copy of it.
        let is_kept = match etag {
            Some(etag) => holds(store, MANIFEST, &etag, payload).await?,
            None => false,
        };
        if !is_kept {
            read_manifest_back(store, payload, &Series::Parts.prefix(self.index.job)).await?;
        }
        store_index(store, &self.index).await.map(|()| stored_at)
    }
}
