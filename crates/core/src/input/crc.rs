//! The arithmetic of checking a read against the store's CRCs, whether they are of a whole file or
//! of its parts.

use crc_fast::{CrcAlgorithm, Digest, checksum_combine};

use super::CrcKind;

impl CrcKind {
    /// The CRC of a file, from the `(crc, bytes)` of each of its parts.
    pub fn join(self, parts: impl IntoIterator<Item = (u64, u64)>) -> u64 {
        (parts.into_iter()).fold(0, |whole, (crc, bytes)| self.shift(whole, bytes) ^ crc)
    }

    /// What a piece with `crc` adds to the CRC of its file, by exclusive or, if `bytes_after` bytes
    /// follow it.
    pub fn shift(self, crc: u64, bytes_after: u64) -> u64 {
        match (crc, bytes_after) {
            (0, _) | (_, 0) => crc,
            _ => checksum_combine(self.algorithm(), crc, 0, bytes_after),
        }
    }

    fn algorithm(self) -> CrcAlgorithm {
        match self {
            Self::Crc32 => CrcAlgorithm::Crc32IsoHdlc,
            Self::Crc32c => CrcAlgorithm::Crc32Iscsi,
            Self::Crc64Nvme => CrcAlgorithm::Crc64Nvme,
        }
    }

    fn bytes(self) -> usize {
        match self {
            Self::Crc32 | Self::Crc32c => 4,
            Self::Crc64Nvme => 8,
        }
    }
}

/// Computes the CRC of some bytes, and the composite CRC that S3 would give them if they came in
/// parts of one size.
#[derive(Clone, Debug)]
pub struct Hasher {
    kind: CrcKind,
    part_bytes: u64,
    /// The `(crc, bytes)` of the parts before the present one.
    parts: Vec<(u64, u64)>,
    present: Digest,
}

impl Hasher {
    /// A hasher of bytes that are one part.
    pub fn new(kind: CrcKind) -> Self {
        Self::in_parts(kind, u64::MAX)
    }

    /// A hasher of bytes in parts of `part_bytes`, but for the last.
    pub fn in_parts(kind: CrcKind, part_bytes: u64) -> Self {
        Self {
            kind,
            part_bytes: part_bytes.max(1),
            parts: Vec::new(),
            present: Digest::new(kind.algorithm()),
        }
    }

    /// Takes in the next bytes.
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.present.get_amount() == self.part_bytes {
                self.parts.push((self.present.finalize(), self.part_bytes));
                self.present = Digest::new(self.kind.algorithm());
            }
            let room = self.part_bytes - self.present.get_amount();
            let (fits, rest) = bytes.split_at(room.min(bytes.len() as u64) as usize);
            self.present.update(fits);
            bytes = rest;
        }
    }

    /// The CRC of all the bytes.
    pub fn crc(&self) -> u64 {
        if self.parts.is_empty() {
            self.present.finalize()
        } else {
            self.kind.join(self.all_parts())
        }
    }

    /// The CRC of the parts' CRCs, each big-endian.
    pub fn composite(&self) -> u64 {
        let mut digest = Digest::new(self.kind.algorithm());
        for (crc, _) in self.all_parts() {
            digest.update(&crc.to_be_bytes()[8 - self.kind.bytes()..]);
        }
        digest.finalize()
    }

    fn all_parts(&self) -> impl Iterator<Item = (u64, u64)> {
        let last = (self.present.finalize(), self.present.get_amount());
        self.parts.iter().copied().chain([last])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KINDS: [CrcKind; 3] = [CrcKind::Crc32, CrcKind::Crc32c, CrcKind::Crc64Nvme];

    fn file() -> Vec<u8> {
        (0..5000_u32)
            .map(|number| (number * number % 251) as u8)
            .collect()
    }

    fn crc(kind: CrcKind, bytes: &[u8]) -> u64 {
        crc_fast::checksum(kind.algorithm(), bytes)
    }

    #[test]
    fn shifted_pieces_add_up_to_the_file_only_if_all_were_read_right() {
        for kind in KINDS {
            let sum = |read: &[u8], piece_bytes: usize| {
                let mut after = read.len() as u64;
                read.chunks(piece_bytes).fold(0, |sum, piece| {
                    after -= piece.len() as u64;
                    sum ^ kind.shift(crc(kind, piece), after)
                })
            };
            for piece_bytes in [100, 1234, 5000] {
                assert_eq!(sum(&file(), piece_bytes), crc(kind, &file()));
                for at in [0, 2500, 4999] {
                    let mut misread = file();
                    misread[at] ^= 4;
                    assert_ne!(sum(&misread, piece_bytes), crc(kind, &file()));
                }
            }
        }
    }

    #[test]
    fn parts_give_both_the_whole_and_the_composite() {
        for part_bytes in [1000, 1234, 5000, 6000] {
            for kind in KINDS {
                let mut hasher = Hasher::in_parts(kind, part_bytes as u64);
                file().chunks(700).for_each(|bytes| hasher.update(bytes));
                assert_eq!(hasher.crc(), crc(kind, &file()));
            }
            let mut hasher = Hasher::in_parts(CrcKind::Crc32, part_bytes as u64);
            hasher.update(&file());
            let crcs: Vec<_> = file()
                .chunks(part_bytes)
                .flat_map(|part| crc32fast::hash(part).to_be_bytes())
                .collect();
            assert_eq!(hasher.composite(), u64::from(crc32fast::hash(&crcs)));
        }
    }
}
