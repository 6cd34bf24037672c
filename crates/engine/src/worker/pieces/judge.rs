//! Deciding whether a file may be sorted. A survey does it for a few files, and workers for all.

use std::ops::Range;

use skysort_core::input::{Foreign, HEAD_BYTES, Piece, Refusal, Waivers};
use skysort_core::records::Layout;

use crate::store::{Store, StoreError};

/// Refuses the file of `piece` if its `head` shows that it is not records. Records cost no request.
pub(crate) async fn judge(
    store: &Store,
    layout: &Layout,
    piece: &Piece,
    head: &[u8],
) -> Result<Option<Refusal>, StoreError> {
    let mut tail = Vec::new();
    if Foreign::needs_tail(head) {
        let start = piece.file_bytes.saturating_sub(HEAD_BYTES as u64);
        tail = read_range(store, piece, start..piece.file_bytes).await?;
    }
    if Foreign::find(layout, &piece.path, head, &tail).is_none() {
        return Ok(None);
    }
    // The head has not been checked yet, and one misread byte can add a line ending or take one away.
    let head = read_range(store, piece, 0..head.len() as u64).await?;
    Ok(
        Foreign::find(layout, &piece.path, &head, &tail).map(|foreign| Refusal::Foreign {
            file: store.url(&piece.path),
            foreign,
        }),
    )
}

/// Refuses the file at `path`, which has no checksum, if nothing else guards it on its way either.
pub(crate) fn check_protected(store: &Store, waivers: Waivers, path: &str) -> Result<(), Refusal> {
    if store.is_protected() || waivers.unchecked_input {
        Ok(())
    } else {
        Err(Refusal::Unchecked(store.url(path)))
    }
}

/// The bytes in `range` of the file of `piece`.
pub(crate) async fn read_range(
    store: &Store,
    piece: &Piece,
    range: Range<u64>,
) -> Result<Vec<u8>, StoreError> {
    let reader = store.open(&piece.path, range, Some(&piece.etag)).await?;
    reader.read_to_end().await
}
