//! Deciding whether a file may be sorted. A survey does it for a few files, and workers for all.

use skysort_core::input::{Foreign, HEAD_BYTES, Piece, Refusal, Waivers, shown_record_size};
use skysort_core::records::Layout;

use super::origin::Origin;
use crate::store::StoreError;

/// Refuses the file of `piece` if its `head` shows that it is not records of `layout`, or fails to
/// show a size that is only assumed. Records cost no request.
pub(crate) async fn judge(
    origin: &Origin,
    layout: &Layout,
    waivers: Waivers,
    piece: &Piece,
    head: &[u8],
) -> Result<Option<Refusal>, StoreError> {
    let mut tail = Vec::new();
    if Foreign::needs_tail(head) && !waivers.fixed_format {
        let start = piece.file_bytes.saturating_sub(HEAD_BYTES as u64);
        tail = origin.read(piece, start..piece.file_bytes).await?;
    }
    let refusal = |head: &[u8]| {
        let file = || origin.url(&piece.path);
        if !waivers.fixed_format
            && let Some(foreign) = Foreign::find(layout, &piece.path, head, &tail)
        {
            let file = file();
            return Some(Refusal::Foreign { file, foreign });
        }
        let assumed = waivers.assumed_record_size.then(|| layout.record_size())?;
        match shown_record_size(piece, head, assumed) {
            Some(found) if found == assumed => None,
            Some(found) => Some(Refusal::ShownRecordSize {
                file: file(),
                found,
            }),
            None => Some(Refusal::NoRecordSize(file())),
        }
    };
    if refusal(head).is_none() {
        return Ok(None);
    }
    // The head has not been checked yet, and one misread byte can add a line ending or take one
    // away.
    Ok(refusal(&origin.read(piece, 0..head.len() as u64).await?))
}

/// Refuses the file at `path`, which has no checksum, if nothing else guards it on its way either.
pub(crate) fn check_protected(
    origin: &Origin,
    waivers: Waivers,
    path: &str,
) -> Result<(), Refusal> {
    if origin.is_protected(path) || waivers.unchecked_input {
        Ok(())
    } else {
        Err(Refusal::Unchecked(origin.url(path)))
    }
}
