//! Checking what was read against the CRC that the store keeps of a whole object.

use crc_fast::{CrcAlgorithm, Digest};
use skysort_core::input::CrcKind;

use super::Crc;

/// One reader's part in the check of an object that several may share.
///
/// A CRC is linear: the object's is the exclusive or of its pieces', each moved up by the bytes that follow it. The
/// first piece adds the store's own figure, so the residues of all the pieces cancel if they were all read right.
pub(crate) struct CrcCheck {
    crc: Crc,
    digest: Digest,
}

impl CrcCheck {
    pub fn new(crc: Crc) -> Self {
        Self {
            crc,
            digest: Digest::new(algorithm(crc.kind)),
        }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.digest.update(bytes);
    }

    /// The residue of a piece that starts at `offset` and is followed by `bytes_after` bytes.
    pub fn residue(self, offset: u64, bytes_after: u64) -> u64 {
        let moved = crc_fast::checksum_combine(
            algorithm(self.crc.kind),
            self.digest.finalize(),
            0,
            bytes_after,
        );
        if offset == 0 {
            moved ^ self.crc.value
        } else {
            moved
        }
    }
}

fn algorithm(kind: CrcKind) -> CrcAlgorithm {
    match kind {
        CrcKind::Crc32 => CrcAlgorithm::Crc32IsoHdlc,
        CrcKind::Crc32c => CrcAlgorithm::Crc32Iscsi,
        CrcKind::Crc64Nvme => CrcAlgorithm::Crc64Nvme,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn residues_cancel_only_if_every_piece_was_read_right() {
        let object: Vec<u8> = (0..5000_u32)
            .map(|number| (number * number % 251) as u8)
            .collect();
        for kind in [CrcKind::Crc32, CrcKind::Crc32c, CrcKind::Crc64Nvme] {
            let crc = Crc {
                kind,
                value: crc_fast::checksum(algorithm(kind), &object),
            };
            let residue = |read: &[u8], piece_bytes: usize| {
                read.chunks(piece_bytes)
                    .zip((0..).step_by(piece_bytes))
                    .fold(0, |sum, (piece, offset)| {
                        let mut check = CrcCheck::new(crc);
                        check.update(piece);
                        sum ^ check.residue(offset, read.len() as u64 - offset - piece.len() as u64)
                    })
            };
            for piece_bytes in [100, 1234, 5000] {
                assert_eq!(residue(&object, piece_bytes), 0);
                for at in [0, 2500, 4999] {
                    let mut misread = object.clone();
                    misread[at] ^= 4;
                    assert_ne!(residue(&misread, piece_bytes), 0);
                }
            }
        }
    }
}
