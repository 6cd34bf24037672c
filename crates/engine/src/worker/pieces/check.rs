//! Checking a piece against whatever checksum the store keeps of its file.
//!
//! | the store keeps | the piece is compared with |
//! | --- | --- |
//! | a CRC of the file | that, with the help of the file's other pieces |
//! | a CRC of each part | the CRC of the file that those add up to, likewise |
//! | any other checksum, such as SHA-256 | a second read, since such a checksum says nothing of a range |
//! | none | a second read too, unless the first came over TLS |
//!
//! A file that has a [`Proof`], as a part of an earlier result does, is compared with that instead.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use skysort_core::input::crc::Hasher;
use skysort_core::input::{CrcKind, Piece, Proof, Prover};
use tracing::debug;

use super::origin::Origin;
use super::stream::Shared;
use crate::store::{Crc, Head, Reader, Rereads, StoreError};

/// What boto3 and the AWS CLI upload in, unless they are told otherwise.
pub(super) const USUAL_PART_BYTES: u64 = 8 << 20;
/// How much of a second read is held at a time.
const SECOND_READ_BYTES: u64 = 32 << 10;

/// What the store has said of a file's checksums.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Checksums {
    crc: Option<Crc>,
    composite: Option<Crc>,
    other: bool,
    over_tls: bool,
}

impl Checksums {
    pub fn of_reader(reader: &Reader) -> Self {
        Self {
            crc: reader.crc(),
            composite: reader.composite().map(|composite| composite.crc),
            other: reader.other_checksum(),
            over_tls: reader.is_over_tls(),
        }
    }

    pub fn of_head(head: &Head) -> Self {
        Self {
            crc: head.crc,
            composite: head.composite.map(|composite| composite.crc),
            other: head.other_checksum,
            over_tls: false,
        }
    }

    /// These, for bytes that come from `reader`.
    pub fn read_by(self, reader: &Reader) -> Self {
        Self {
            over_tls: reader.is_over_tls(),
            ..self
        }
    }

    /// Whether the file of `piece` has a checksum of any kind: here, in its listing or in a manifest.
    pub fn cover(&self, piece: &Piece) -> bool {
        let is_listed = piece.crc.is_some() && !piece.is_whole();
        piece.proof.is_some() || is_listed || self.kind().is_some() || self.other
    }

    /// Whether only a second read can check the first.
    fn call_for_second_read(&self) -> bool {
        self.kind().is_none() && (self.other || !self.over_tls)
    }

    /// The kind of CRC, of the file or of its parts.
    fn kind(&self) -> Option<CrcKind> {
        self.crc.or(self.composite).map(|crc| crc.kind)
    }
}

/// Whether the store keeps a checksum of any kind of the file that has `head`.
pub(crate) fn has_checksum(head: &Head) -> bool {
    let checksums = Checksums::of_head(head);
    checksums.kind().is_some() || checksums.other
}

/// Whether the pieces of the file of `piece`, which is listed with no CRC, are read twice.
pub(crate) async fn is_read_twice(origin: &Origin, piece: &Piece) -> Result<bool, StoreError> {
    let open = origin.open(piece, piece.range.clone());
    let (head, reader) = futures::try_join!(origin.head(&piece.path), open)?;
    let checksums = head.as_ref().map(Checksums::of_head).unwrap_or_default();
    Ok(checksums.read_by(&reader).call_for_second_read())
}

/// The check of one read of a piece.
pub(super) struct Check {
    kind: CrcKind,
    hasher: Hasher,
    against: Reference,
}

enum Reference {
    /// Nothing here: the file's first piece brings in the file's CRC.
    FirstPiece,
    /// This CRC of the file.
    File(u64),
    /// This CRC of the parts' CRCs.
    Parts(u64),
    /// A second read of the file, whose other pieces count on a CRC that the store has not given
    /// after all.
    FileAgain,
    /// A second read of the piece.
    PieceAgain,
    /// What the job knows of the file. A piece that is not all of the file takes a read
    /// that is.
    Proof(Proof, Prover),
}

impl Check {
    /// Nothing if the file has no checksum, and TLS guards it.
    pub fn new(source: &Shared, piece: &Piece, checksums: Checksums) -> Option<Self> {
        if let Some(&proof) = piece.proof.as_deref() {
            return Some(Self::of_proof(source, piece, proof, checksums));
        }
        // All the pieces of a file must use one kind, and those that trust the listing have not
        // asked the store.
        let listed = piece.crc.filter(|_| !piece.is_whole());
        let Some(kind) = listed.or(checksums.kind()) else {
            return checksums.call_for_second_read().then(|| Self {
                kind: CrcKind::Crc64Nvme,
                hasher: Hasher::new(CrcKind::Crc64Nvme),
                against: Reference::PieceAgain,
            });
        };
        let against = match (checksums.crc, checksums.composite) {
            _ if piece.range.start > 0 => Reference::FirstPiece,
            (Some(crc), _) if crc.kind == kind => Reference::File(crc.value),
            (_, Some(crc)) if crc.kind == kind => Reference::Parts(crc.value),
            _ => Reference::FileAgain,
        };
        let hasher = match against {
            Reference::Parts(_) if piece.is_whole() => {
                Hasher::in_parts(kind, source.part_bytes.load(Relaxed))
            }
            _ => Hasher::new(kind),
        };
        Some(Self {
            kind,
            hasher,
            against,
        })
    }

    fn of_proof(source: &Shared, piece: &Piece, proof: Proof, checksums: Checksums) -> Self {
        let kind = CrcKind::Crc32;
        let against = match (proof, checksums.crc) {
            _ if piece.range.start > 0 => Reference::FirstPiece,
            // That takes no further read, but cannot tell a misread from damage.
            (Proof::Crc32(listed) | Proof::Rows(listed, ..), Some(crc))
                if !source.is_doubted && crc.kind == kind && crc.value == u64::from(listed) =>
            {
                Reference::File(crc.value)
            }
            _ => Reference::Proof(proof, Prover::new(proof)),
        };
        Self {
            kind,
            hasher: Hasher::new(kind),
            against,
        }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
        if let Reference::Proof(_, prover) = &mut self.against {
            prover.update(bytes);
        }
    }

    /// The piece's [residue](skysort_core::input::Evidence), or nothing if it is known to have been
    /// misread.
    pub async fn finish(self, source: &Shared, piece: &Piece) -> Result<Option<u64>, StoreError> {
        let read_again = |range| second_crc(source, piece, self.kind, range);
        let file_crc = match self.against {
            Reference::PieceAgain => {
                let again = read_again(piece.range.clone()).await?;
                return Ok((again == self.hasher.crc()).then_some(0));
            }
            // The guess at the size of its parts was right, which saves asking for them.
            Reference::Parts(composite)
                if piece.is_whole() && composite == self.hasher.composite() =>
            {
                return Ok(Some(0));
            }
            Reference::Parts(_) => match crc_from_parts(source, piece, self.kind).await? {
                Some(crc) => crc,
                None => read_again(0..piece.file_bytes).await?,
            },
            Reference::FileAgain => read_again(0..piece.file_bytes).await?,
            Reference::Proof(_, prover)
                if piece.is_whole() && prover.accepts(self.hasher.crc()) =>
            {
                return Ok(Some(0));
            }
            Reference::Proof(proof, _) => proven_crc(&source.origin, piece, proof).await?,
            Reference::File(crc) => crc,
            Reference::FirstPiece => 0,
        };
        let residue = file_crc
            ^ self
                .kind
                .shift(self.hasher.crc(), piece.file_bytes - piece.range.end);
        Ok((residue == 0 || !piece.is_whole()).then_some(residue))
    }
}

/// The CRC of the file of `piece`, if the store gives one of `kind` for each of its parts.
async fn crc_from_parts(
    source: &Shared,
    piece: &Piece,
    kind: CrcKind,
) -> Result<Option<u64>, StoreError> {
    let parts = source.origin.parts(piece).await?;
    let bytes: u64 = parts.iter().map(|part| part.bytes).sum();
    if bytes != piece.file_bytes || parts.iter().any(|part| part.crc.kind != kind) {
        return Ok(None);
    }
    if let [first, _, ..] = parts[..] {
        source.part_bytes.store(first.bytes, Relaxed);
    }
    Ok(Some(kind.join(
        parts.iter().map(|part| (part.crc.value, part.bytes)),
    )))
}

/// The CRC-32 of the file of `piece`, from a read that passes its `proof`.
async fn proven_crc(origin: &Origin, piece: &Piece, proof: Proof) -> Result<u64, StoreError> {
    let mut rereads = Rereads::none();
    loop {
        let mut prover = Prover::new(proof);
        let see = |bytes: &[u8]| prover.update(bytes);
        let crc = read_again(origin, piece, CrcKind::Crc32, 0..piece.file_bytes, see).await?;
        if prover.accepts(crc) {
            return Ok(crc);
        } else if !rereads.may_mend(crc) {
            break;
        }
    }
    let url = origin.url(&piece.path);
    let cause = "its checksum is not the one in the manifest beside it";
    let damage = match proof {
        Proof::Surveyed(_) => StoreError::Changed(url.clone()),
        _ => StoreError::Damaged(url.clone(), cause.to_owned()),
    };
    Err(rereads.blame(&url, damage))
}

/// The CRC of `range` to compare the first read with. If that was confirmed, so is this.
async fn second_crc(
    source: &Shared,
    piece: &Piece,
    kind: CrcKind,
    range: Range<u64>,
) -> Result<u64, StoreError> {
    let mut rereads = Rereads::none();
    loop {
        let crc = read_again(&source.origin, piece, kind, range.clone(), |_| {}).await?;
        if !source.is_doubted || rereads.has(&crc) || !rereads.may_mend(crc) {
            return Ok(crc);
        }
    }
}

/// The CRC of `range` of the file of `piece`, as another read gives it. `see` is shown its bytes.
pub(super) async fn read_again(
    origin: &Origin,
    piece: &Piece,
    kind: CrcKind,
    range: Range<u64>,
    mut see: impl FnMut(&[u8]),
) -> Result<u64, StoreError> {
    debug!(
        file = origin.url(&piece.path),
        ?range,
        "reading again, for want of a CRC"
    );
    let mut reader = origin.open(piece, range).await?;
    let mut hasher = Hasher::new(kind);
    let mut buffer = vec![0; SECOND_READ_BYTES as usize];
    while let bytes @ 1.. = reader.remaining().min(SECOND_READ_BYTES) as usize {
        reader.read_exact(&mut buffer[..bytes]).await?;
        hasher.update(&buffer[..bytes]);
        see(&buffer[..bytes]);
    }
    Ok(hasher.crc())
}
